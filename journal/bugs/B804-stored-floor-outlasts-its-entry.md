# B804: A stored floor outlasts the only copy of an uncommitted entry

- **Found by:** the simulator, seed 1305 at the commit "Correct two features of the model of pins".
- **Symptom:** No replica of a shard can be elected, although no commit is lost. Only `cluster recover`, which abandons all running programs, ends that.
- **Cause:** A leader restarts with an uncommitted entry that only it has, and its floor includes that entry. A checkpoint stores the floor, and the log then loses its end, with the entry.
  If the other two replicas restart before they have elected a leader, they adopt that floor.
- **Fix:** The vote stores only the floor that comes from answers and configurations. The floor in memory is unchanged, so a replica still counts as caught up only once it has applied its own last entry. The model of pins never had the own entry in its floor.
- **Cost:** If that entry was committed and its second disk has lost it too, the stored floor was evidence of the loss. That evidence existed only after a checkpoint between a restart and the next commit. The shard is now marked, as without such a checkpoint.
- **Test:** `uncommitted_entry_that_its_only_disk_has_lost_prevents_no_election`.
- **Second reading:** `RejoinModel` now has the stored floor, and logs that lose their end behind a checkpoint's vote. No commit is lost in an unmarked shard, and one is if the answers are not stored
  (`stored_floor_needs_the_answers_but_not_the_own_last_entry`).
