# B113: a drain did not end if the new node was slow

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** With syncs of 120 ms, a learner stayed 340 to 510 entries behind and was never promoted.
- **Cause:** Promotion needed a lag of at most 64 entries at any rate.
- **Fix:** A learner that is at most 2 s behind is promoted too. A leader that is about to be removed hands over to a voter that
  is current.
- **Test:** `drain_under_load_ends_although_the_new_node_is_always_behind`.
- **Cost:** None.
