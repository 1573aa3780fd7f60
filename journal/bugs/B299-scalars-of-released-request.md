# B299: a request's scalars fill the state if they were read some hops earlier

- **Found by:** the independent test of the fixes to the VM and to execution.
- **Symptom:** A false `MemoryError` for a request of 900,000 ints and 1.5 MB of other state.
- **Cause:** A census found no reference from a decoded list of scalars to the input and released it, so the fix of B7 could not
  return the list to it.
- **Fix:** A census keeps the input while containers that were decoded from it take over 64 KiB, the same bound as for referenced parts.
- **Test:** `scalars_that_were_read_several_hops_earlier_stay_in_the_input`.
- **Cost:** A program that keeps a request list of over 8,192 scalars has its input until it drops that list, and each census traverses the
  state once more.
