# B410: A recovery was refused for ever because of a member that no longer exists

- **Found by:** the simulator, with `--beyond-promise --seed 2159` on dde33b2.
- **Symptom:** All founders lost their disks. A delayed message then named node 5, whose join had committed but which had
  never started. `cluster recover` asked for the address of node 5 each time. On real processes,
  it showed when a joined node was killed after the empty founders had heard it, and before they had its map.
- **Cause:** A node remembers the highest id that it has heard of until it restarts. The refusal named only the way out that
  needs the member.
- **Fix:** The refusal stays, because a member that is only down may have the last copy of some shards, and no node can tell
  it from a lost one. A timeout would drop those copies. The error now lists the nodes that remember the member, and says to
  restart them if it is lost too. The simulated operator does so only if the member has no machine.
- **Test:** `recovery_names_the_nodes_that_remember_a_lost_member` follows the error in lockstep. A version with real
  processes was removed: it needed that short interval, and missed it in about one run of five.
