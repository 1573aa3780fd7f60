# B299: a request's scalars fill the state if they were read some hops earlier (open)

- **Found by:** the independent test of the fixes to the VM and to execution.
- **Symptom:** A false `MemoryError` for a request of 900,000 ints and 1.5 MB of other state.
- **Cause:** By reading: a census finds no reference from a decoded list of scalars to the input and releases it, so the fix
  of B7 cannot return the list to it.
- **Fix:** Not attempted.
- **Test:** `scalars_that_were_read_several_hops_earlier_stay_in_the_input` is expected to fail.
