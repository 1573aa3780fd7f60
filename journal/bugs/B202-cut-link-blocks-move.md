# B202: a move across a cut link never ended

- **Found by:** the independent test of the recovery fixes.
- **Symptom:** Beside one cut link, `node drain` and `node remove` did not end. The fix of B184 caused this.
- **Cause:** The planner chose a target that the leader could not reach. Before, that target was wrongly marked dead, which
  planned the move again.
- **Fix:** A report of a silent node that answers counts as a cut link, until a probe passes it. The planner replaces a target
  that has a cut link to a voter, if another node can take the replica. Forgetting a link after two rebuild timeouts failed: a
  simulated cluster stayed unbalanced after its faults had ended.
- **Test:** `a_drain_avoids_a_target_that_the_leaders_cannot_reach`.
- **Cost:** Such a move waits for half the rebuild timeout. One probe per second and cut link.
