# B562: a backup has the results of a deleted job

- **Symptom:** A recovery lost the purge of a deleted job on one shard. Later backups had and counted that job's results, and the values
  of its history.
- **Cause:** A data shard does not know that the catalog has deleted the job.
- **Fix:** The client reads the catalog of the cut first. It drops the entries of deleted jobs, and keeps only the keys of their history,
  as a purge does.
- **Limit:** The shard itself keeps that data, unreadable, until a `job delete` finds no earlier job.
- **Test:** `backup_omits_a_deleted_job_whose_purge_a_shard_has_lost`.
