# B250: after a recovery, the retry of a retry wrote twice without `--repeat-writes`

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A balance of 200 instead of 100.
- **Cause:** Only the lost result showed the first write. Both kinds of retry had the mistake.
- **Fix:** A program whose earlier result is lost counts as having written, unless the later retries recorded that none had.
- **Test:** `retries_outlive_the_lost_programs_that_they_have_replaced`.
