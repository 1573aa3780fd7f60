# B54: `job changes` omits surviving changes after a recovery

**Found by** the independent test of the operator's tools.

**Symptom.** It listed 210 of 251 changes, with exit status 0.

**Cause.** Only a home has the ids of its programs, and the client took a change without an id for that of a later launch.

**Fix.** An abandoned job has no later launches, so such a change is listed with the id `null`.

**Test.** `changes_of_programs_whose_home_is_lost_are_listed` in `crates/meshvm/tests/export/history.rs`.

**Cost.** One more round of requests per job and retry.
