# B232: the gas of an `add` under a shared lock matched no serial order

- **Found by:** reading the code, and confirmed on three nodes.
- **Symptom:** Three atomic programs that add 2^31 to a counter of 0 used 837, 839 and 839 gas one after the other. At once, and with
  `--gas 837`, all three completed, although two are exhausted in every serial order.
- **Cause:** `add` decoded and encoded the record, and paid for its length, which depends on its ints. A program sees those without
  the pending adds of others, to any field.
- **Fix:** An `add` to an existing int field replaces that int in the encoded record, without the heap. It pays for each field and
  for the bytes other than the int fields' values, which no shared add changes.
- **Not built:** Sharing the lock only while no int can change its encoded length would make a counter near 0 exclusive.
- **Remainder:** The limits of 16 MiB on the writes of a stop and of an attempt count the record's length as the program saw it, which can
  differ by 8 bytes for each field with pending adds. Counting 9 bytes per int would refuse programs that work with 0.2.0.
- **Failed attempt:** Both limits counted 1 byte for each int field of a record with a pending add. That only moved the boundary,
  because an `add` to a record above 512 KiB is a write, which counts in full. On three nodes, two atomic programs each added 1 to a field
  of 127 in 40 records of exactly 512 KiB. In sequence the second failed, and at once both completed. One attempt also committed
  40 MiB, while `ENTRY_BYTES_MAX` and the leaders' memory assume 16 MiB.
- **Not built:** An exact fix repeats an attempt that comes near a limit with exclusive locks for its adds, also those of its earlier
  stops. That needs a new reason for an abort, and a flag and a second size in the attempt's stored state.
- **Test:** `gas_of_add_does_not_depend_on_the_ints_of_its_record`.
- **Cost:** Such an `add` takes a little less gas than before.
- **Fix of the remainder:** In an atomic program, each int field of a record with an `add` counts as 9 bytes, in both limits and in the threshold of 512 KiB. That is an upper
  bound, so `ENTRY_BYTES_MAX` holds. It refuses programs within 8 bytes per int and `add` of 16 MiB. Tests:
  `write_limit_of_an_atomic_program_does_not_depend_on_the_ints_of_a_record` and `size_of_an_attempt_does_not_depend_on_the_ints_that_it_adds_to`.
- **Fix of a second remainder:** An `add` that takes the exclusive lock, because pending amounts could overflow, counted its real length. It now counts
  like a shared one (the case `exclusive` of the last test). A `get` after it in the same stop still saves the bytes of one read lock.
