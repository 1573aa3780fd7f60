# B348: a power cut during `cluster init` stalled the new cluster

- **Found by:** the independent test of the operator's tools.
- **Symptom:** In 5 of 79 kills, every shard waited for `accept-disks`, and the repeat was refused.
- **Cause:** Two nodes had stored their first vote. The third restarted blank, like a lost disk beside two restarts.
- **Fix:** The repeat accepts the disks if no member has data, which is also its condition for initializing them. A durable
  permission on every node would need a second phase, and would come back with a copy of that disk.
- **Test:** `init_completes_an_init_that_a_power_cut_has_interrupted`.
- **Cost:** One more request to each node at the end of `cluster init`.
