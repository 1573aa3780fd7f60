# B94: the rows of a slow generator waited for 512 KiB

- **Found by:** the independent test of connectors.
- **Symptom:** 0 of 100 rows after 10 s.
- **Cause:** Only the producer could send a block, and it was inside the generator.
- **Fix:** The consumer takes a partial block after 0.3 s.
- **Test:** `test_row_of_a_slow_generator_is_stored_before_the_next_one_arrives`.
- **Cost:** One uncontended lock and one copy for each row.
