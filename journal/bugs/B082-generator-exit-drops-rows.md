# B82: Ctrl-C in a generator dropped the rows that it had yielded

- **Found by:** the independent test of connectors.
- **Symptom:** After `sys.exit()` or Ctrl-C, 0 of 5,000 rows were stored.
- **Cause:** A stop discarded the queued chunks of every source but a stream, and only an `Exception` waited for the import.
- **Fix:** An iterable ends by itself, like a feed, and each row is queued when it is encoded. Every exception gets the note
  with the count.
- **Test:** `test_rows_before_an_interruption_of_a_generator_are_stored`.
