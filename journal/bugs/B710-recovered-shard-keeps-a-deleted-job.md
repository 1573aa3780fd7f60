# B710: A recovered shard keeps the keys of a deleted job

- **Found by:** the simulator. `restore_after_a_recovery_loads_lost_results` fails with `NothingLeaks` if it uses `list_neighbors(4)`.
- **Symptom:** After all jobs are deleted, the recovered shard still stores a `ProgramIdBlock` of one. It costs disk space; no wrong answer is known.
- **Cause, from the schedule:** The job was deleted while the surviving replica was cut off. The catalog has it as deleted, so nothing repeats the purge.
- **Fix:** After its report, `cluster recover` repeats the purge of each deleted job on the shards that it has restarted.
- **Limit:** The command cannot be repeated once the cluster is recovered, so the keys remain if it is killed during those purges. So do those of a job without writes that the catalog has forgotten.
- **Test:** `recovered_shard_keeps_no_key_of_a_deleted_job`.
