# B73: after a restart, a node's atomic programs starved older ones

- **Found by:** the independent test of execution.
- **Symptom:** Audits lost every conflict to deposits that had started up to 45 s later.
- **Cause:** The priority clock restarts at 0, and a home saw no priority from the conflicts of its programs on other nodes.
- **Fix:** Each query about an attempt carries the youngest priority of the conflict, and a waiter that wounds queries its own home too.
  So a lagging home catches up at its first conflict. A wall clock would have made this depend on clock skew.
- **Test:** `home_with_a_lagging_priority_clock_wounds_a_program_only_once`.
- **Cost:** One more message for a waiter that wounds and has no locks.
