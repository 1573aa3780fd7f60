# B991: A restore brings back the writes of a retry without its origin

- **Found by:** reading.
- **Symptom:** A recovery restarted the only shard on which a retry had written, and `restore --overwrite` brought the writes back. A second recovery took shard 0 back to before the retry.
  The job's programs then counted as failed, and `job retry` applied their writes again without `--repeat-writes`.
- **Cause:** A surviving write implies a surviving origin only within one log. A backup had just the origins of retries from before a recovery, because its catalog has the others.
- **Fix:** A backup has the origin of every retry in its catalog, and a restore stores those on all data shards before any record.
- **Test:** `retry_whose_origin_was_lost_with_its_writes_does_not_run_again_after_their_restore`.
