# B56: `job undo` does not end while another job keeps writing

**Found by** the independent test of the operator's tools.

**Symptom.** The undo of one write ran until an unrelated job was cancelled.

**Cause.** A revert needs a plan that includes the whole tail. Each request advanced the plan by 4 MiB and took one commit, and
other jobs' values counted twice. A writer could append more per commit.

**Fix.** The end cannot be fixed in advance, because a revert would then overwrite later writes. Instead the leader keeps the
request for up to 0.5 s and advances the plan in each of its steps, without waiting for commits. A step runs a bounded amount of
gas, whatever the disk's latency. Values of other jobs count an eighth of what they did, since they are only decompressed.

**Test.** `undo_ends_although_more_than_a_page_is_written_between_its_requests` in `crates/meshvm/tests/export/history.rs`.

**Cost.** While a plan catches up, it takes a larger share of the core's thread than before.
