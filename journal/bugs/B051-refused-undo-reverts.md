# B51: a refused undo has reverted records

**Found by** the independent test of concurrent commands.

**Symptom.** `job undo` said that the job cannot be undone after it had reverted 86 of 100 records.

**Cause.** The client checked the history before it closed the job. A stop that exceeded the limit in between made only its own
shard refuse.

**Fix.** It checks again after closing the job. It also counts the unfinished programs again after the first check, which can take
long.

**Test.** `undo_reverts_nothing_if_a_stop_exceeds_the_limit_during_its_check` in `crates/meshvm/tests/export/history.rs`.

**Cost.** Two more rounds of requests. A job that the second check refuses stays closed.
