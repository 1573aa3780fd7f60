# B99: an upload expired at a low rebuild rate

- **Found by:** the independent test of membership changes and network faults, and that of storage.
- **Symptom:** With `--rebuild-rate 1MiB` and records of 4 MB, a rebuild restarted for ever.
- **Cause:** The receiver was silent while it waited for its rate or for a checkpoint, and the source dropped the upload after 10
  s. It also dropped the log that a receiver with a slow last checkpoint needed.
- **Fix:** The receiver sends keepalives until the snapshot is durable.
- **Test:** `upload_outlasts_the_pauses_of_a_low_rate`, `source_keeps_the_log_but_not_the_store_until_the_snapshot_is_durable`.
- **Cost:** The source keeps its log for as long as the transfer makes progress (B203).
