# B122: one stop on a partition with a long name took 2 GiB

- **Found by:** the independent tests of execution and of storage.
- **Symptom:** 420,000 small writes to a partition whose name has 512 bytes took 2 GiB on the leader.
- **Cause:** Each write stores the name, and the limit of 16 MiB did not count it.
- **Fix:** A second limit: writes times the name's length may be 32 MiB. Adding the name to the first limit would have refused programs
  with ordinary names that work today. The leader's write buffer also shrinks after each step.
- **Test:** `long_partition_name_limits_the_number_of_writes`. It fails with the second limit removed.
- **Cost:** With a name above 64 bytes, a stop can get `ValueError` sooner: at 512 bytes, after 65,536 writes.
