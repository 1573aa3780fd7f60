# B54: `job changes` omits surviving changes after a recovery

**Found by** the independent test of the operator's tools.

**Symptom.** It listed 210 of 251 changes, with exit status 0.

**Cause.** Only a home has the ids of its programs, and the client took a change without an id for that of a later launch.

**Fix.** An abandoned job has no later launches, so such a change is listed with the id `null`.

**Test.** `shard_restarts_from_a_lagging_replica_and_runs_nothing_twice` in `crates/meshvm/tests/recovery/main.rs` counts the
changes.

**Cost.** One more round of requests per job and retry.
