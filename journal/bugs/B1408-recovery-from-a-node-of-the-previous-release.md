# B1408: `cluster recover` reports a retention as off that an old survivor keeps

- **Found by:** an independent tester, with processes of two releases.
- **Symptom:** The survivor of shard 0 had the previous release. The report said that the retention was off, and the retention then deleted a job.
- **Cause:** The survivor's node ends the operations and turns the retention off (B1300, B1403), but the client reported that without knowing the node's release.
- **Fix:** Before any change, the command refuses a survivor of shard 0 whose installed version is below 5. The override names the process that was checked.
- **Other callers of the rule:** A command that is killed after the override has completed the recovery, so its repeat was refused without a word of those effects. That refusal now names the retention and the ended operations.
- **Cost:** The operator restarts one node with the new release first.
- **Test:** `recovery_refuses_a_survivor_of_the_metadata_shard_with_the_previous_release`, `recovery_does_not_bring_back_a_retention_that_was_turned_off`.
