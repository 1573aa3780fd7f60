# B990: A cut outlasts a recovery

- **Found by:** reading, after [B807](B807-backup-repeats-a-cut-from-before-a-recovery.md).
- **Symptom:** A backup or an export that had begun before `cluster recover` went on reading its cut. A recovered shard served that cut without its lost writes, beside the results and
  the other shards' records from before the loss. A delayed `Open` request even opened the cut on a shard that had restarted empty.
- **Cause:** Open cuts are replicated state, and nothing tied them to an incarnation. B807 noticed a recovery only by the serials of running programs.
- **Fix:** The stored cuts name their incarnation, and a leader of another one drops them. `Open` names the incarnation that its client has seen, and a later shard ignores it. An operation then starts again with
  a new cut, and an export through the client fails and says why. The check of B807 is deleted.
- **Test:** `cut_from_before_a_recovery_cannot_be_read`.
