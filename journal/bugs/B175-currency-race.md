# B175: the error for mixed currencies named a valid row

- **Found by:** the independent test of the fixes to files. The fix of B76 had caused it.
- **Symptom:** The first USD row was refused because a later chunk had JPY.
- **Cause:** Whichever parser thread was first set the currency.
- **Fix:** CSV sets it in file order, before a block goes to a thread. JSON Lines and tables are parsed only in parallel, so
  their error may name a row of either currency.
- **Test:** `first_currency_in_file_order_is_that_of_the_column`.
- **Cost:** One sequential pass over each declared numeric column without a currency.
