# B171: IP addresses beside a `0` became ints

- **Found by:** the independent test of the fixes to files.
- **Symptom:** 10120130140 in a semicolon file.
- **Cause:** The fix of B86 required every cell to be an address.
- **Fix:** Only the cells with a dot count.
- **Test:** `dotted_code_is_not_read_as_an_integer`.
