# B232: the gas of an `add` under a shared lock matched no serial order

- **Found by:** reading the code (lead L6), and confirmed on three nodes.
- **Symptom:** Three atomic programs that add 2^31 to a counter of 0 used 837, 839 and 839 gas one after the other. At once, and with
  `--gas 837`, all three completed, although two are exhausted in every serial order.
- **Cause:** `add` decoded and encoded the record, and paid for its length, which depends on its ints. A program sees those without
  the pending adds of others, to any field.
- **Fix:** An `add` to an existing int field replaces that int in the encoded record, without the heap. It pays for each field and
  for the bytes other than the int fields' values, which no shared add changes.
- **Not built:** Sharing the lock only while no int can change its encoded length would make a counter near 0 exclusive.
- **Remainder:** The limits of 16 MiB on the writes of a stop and of an attempt count the record's length as the program saw it, which can
  differ by 8 bytes for each field with pending adds. Counting 9 bytes per int would refuse programs that work with 0.2.0, and
  counting 1 would let a log entry exceed its bound.
- **Test:** `gas_of_add_does_not_depend_on_the_ints_of_its_record`.
  `write_limit_does_not_depend_on_the_ints_of_a_record` is expected to fail.
- **Cost:** Such an `add` takes a little less gas than before.
