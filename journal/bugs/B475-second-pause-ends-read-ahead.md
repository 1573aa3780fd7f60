# B475: after two pauses of its node, a killed HTTP feed overwrites later writes

- **Found by:** the independent test of the fix of B464, which has brought it back. 0.2.0 has it too.
- **Symptom:** A feed of 2 MB/s on a link of 20 Mbit/s was killed during its node's second pause. It replaced 1,000 of 1,000
  later writes.
- **Cause:** Only the first stall extends a read-ahead beyond 1 s.
- **Fix:** Extending it after every stall was the fix of B441. That starved live feeds under repeated pauses (B464), which
  needs no killed client, and which 0.2.0 does not have. Not tried: extending it after a stall of several seconds.

**Resolution:** a [fencing token](../decisions/import-fencing-token.md). Without one, the manual states the behavior as a contract. Test: `read_ahead_after_a_second_stall_ends_before_a_backlog_on_a_slow_link`.
