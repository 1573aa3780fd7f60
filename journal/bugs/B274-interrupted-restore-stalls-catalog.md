# B274: an interrupted restore and a restart stall shard 0

**Found by** the independent test of the operator's tools.

**Symptom.** Shard 0 waited for `cluster recover`, and the repeat timed out.

**Cause.** The data shards took the incarnation of the backup first. After a restart, a shard that is behind serves nothing, and
the repeat needs shard 0 before it sends the incarnation.

**Fix.** The metadata shard takes it first. While that shard is loading, the incarnation is the first request of a repeat to the
data shards.

**Test.** `restore_that_is_interrupted_between_two_incarnations_completes_after_a_restart` in
`crates/meshvm/tests/export/restore_repeats.rs` checks the repeat. No test interrupts the command itself between these requests.

**Cost.** After such a restart, data shards are stalled until the repeat.
