# B1175: the floor of a learner stalls its shard after the loss of the leader's disk

- **Found by:** the simulator, in 2 of about 13,000 seeds, on two commits.
- **Symptom:** One disk is lost during a move, and another voter restarts. The shard then "waits for a candidate with log index N" until `cluster recover`, although it has every committed entry.
  Shards whose audit needs it wait too, which was the whole cluster in one seed.
- **Cause:** The joiner took the leader's last entry as its floor. That entry was uncommitted, and on the leader's disk alone. Since [B766](B766-floor-of-a-learner.md), each voter that rejoins adopts a learner's floor.
- **Fix:** A leader that has committed an entry of its epoch tells its learner the last entry that is committed, or that the learner has acknowledged (`find_learner_position`).
  None of that leader's later entries can have been committed with the learner's help. If a later leader has promoted the learner, that leader's answer has the position.
- **Test:** `floor_of_a_learner_omits_an_entry_that_only_the_leader_has`. In the model of pins, a leader now tells a learner no position at all, which is the weaker rule.
- **Open:** A learner still takes the uncommitted entries of a follower as its floor. The same stall needs an entry that only this follower has, and then the loss of its disk. No seed has shown it.
