# B1404: a backup that is open when a restore begins gets that restore's history

- **Found by:** an independent tester, on processes.
- **Symptom:** The backup had no job, but the history of another backup's job. After its restore, a new job got that number, and its undo wrote records that it had never touched.
- **Cause:** Only a restore of records waited for open backups. A loaded history precedes every cut, and has no before-images.
- **Fix:** No shard enters a restore of jobs while it has an open cut of jobs. It already opened no cut while it was loading.
- **Other callers of the rule:** This also covers restored children, start deadlines and the lists of sweeps.
- **Cost:** The restore waits until the backup has read the jobs.
- **Test:** `restore_of_jobs_waits_on_each_shard_until_a_backup_has_read_the_jobs`.
