# B101: a leader whose reads hung kept its shard

- **Found by:** the project.
- **Symptom:** Programs that needed cold pages waited for ever, and the status was healthy.
- **Cause:** Only syncs and checkpoints were watched.
- **Fix:** If a load is awaited and none finishes for 10 s, the replicas resign, do not campaign, and report it. A saturated disk
  still finishes loads.
- **Test:** `leader_whose_reads_hang_is_replaced_until_they_return`.
- **Cost:** If the reads of all three replicas hang, the shard does not serve its cached records either.
