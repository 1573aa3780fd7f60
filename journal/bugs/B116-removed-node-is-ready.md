# B116: a removed node was ready after a restart

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** It logged only that it listens, and `/readyz` was 200.
- **Cause:** The warning came only with a change of the map, and a node without replicas passed the readiness check.
- **Fix:** A node whose map lacks it is not ready, and says so at each start.
- **Test:** `a_removed_node_is_not_ready_after_a_restart`.
- **Cost:** None.
