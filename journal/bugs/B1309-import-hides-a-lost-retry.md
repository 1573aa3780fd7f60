# B1309: `job retry` repeats a lost retry whose writes an import has brought back

- **Found by:** an independent tester.
- **Symptom:** One recovery restarted the only shard on which a retry had written, and an import brought its records back. Another lost the retry in shard 0. `job retry` then ran the programs again without `--repeat-writes`.
- **Cause:** A shard listed the origin of a retry only if it had the history of a write. That is evidence only while no data shard has lost entries.
- **Fix:** `ListAllRetryOrigins` (cluster version 5) returns every origin, and the last recovery that has restarted the shard. An origin without a write counts too, so the failures are `unknown`. Every data shard commits each origin, so one intact shard has all. Without an intact one, a retry needs `--repeat-writes`.
- **Other options:** Treating every restart of a data shard as a lost retry needs no new request. But shard 0 shares its nodes with data shards, so nearly each of its recoveries would make all earlier failures `unknown`. Counting an origin without a write only after such a restart was tried and removed: for the same reason, no test cluster reached the other case.
- **Other callers of the rule:** All readers use `derive_lost_retries`. B991 and B992 cover `restore --overwrite`, and B1255 a purge.
- **What remains:** A restored copy counts as having no intact shard, but a later `restore --overwrite` into that copy replaces the record which says so.
- **Cost:** After a recovery of shard 0 and of all data shards, the retry of an earlier job needs `--repeat-writes`. So it does in a restored copy, and before version 5 is active, for a job that is older than a possible loss of catalog entries.
- **Tests:** `lost_retry_whose_writes_an_import_brings_back_does_not_run_again`, `retry_is_refused_if_every_shard_may_have_lost_an_earlier_one`.
