# B1403: a recovery brings back a retention that was turned off

- **Found by:** an independent tester, on processes.
- **Symptom:** The surviving replica of shard 0 had missed `job retention off`. After the recovery, the earlier retention deleted a job with its results.
- **Cause:** A recovery kept every setting, although this one deletes data by itself.
- **Fix:** The override of shard 0 turns the retention off, with a version above all earlier ones. `cluster recover` says so before and after.
- **Other callers of the rule:** A removed location or a deleted feed can return too, and the same notice names them. They stay, because the restore that follows a recovery needs its location, the recovery has revoked
  all named tokens, and a feed deletes nothing of a user's.
- **Cost:** The operator sets the retention again.
- **Test:** `recovery_does_not_bring_back_a_retention_that_was_turned_off`.
