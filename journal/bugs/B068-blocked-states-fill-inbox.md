# B68: lock waiters deadlocked with their holders under memory pressure

- **Found by:** the independent test of execution, and the project itself.
- **Symptom:** No stop ran on a node, while thousands waited for locks.
- **Cause:** Blocked states could take half of the inbox. Memory pressure then shrank its limit below that, so it admitted no holder.
- **Fix:** Blocked states count only against their own pool. Its limit shrinks with the inbox, and states above it are dropped and
  requested again later. Stops that wait for a protected long stop use that pool too while it has room. A lock with one owner no
  longer allocates a tree node, which was most of the memory that locks did not count.
- **Test:** `waiting_states_do_not_exclude_their_holder_under_memory_pressure`.
- **Cost:** Blocked states no longer delay the start of programs on their node.
