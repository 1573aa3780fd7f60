# B467: An import verified its receipt only after its timeout

- **Found by:** the independent test of the fix of [B411](B411-open-import-after-rollback.md).
- **Symptom:** Two disks went back to a snapshot from while `import -` was open. After its next row, the shard served without
  the lost rows for 120 s, and for good if the import was killed.
- **Cause:** The shard still had the import, and answered `Busy` to a batch whose predecessors it lacked. The client repeated
  the batch, and verified its receipt only after the failure.
- **Fix:** While batches wait without an acknowledgement, the client verifies its last receipt every 2 s. The shard serves
  until then.
- **Test:** `open_import_stalls_a_shard_that_waits_for_its_lost_rows`.
- **Cost:** One small request and one empty commit per 2 s for each shard on which a batch waits, as for a lock or on a slow
  link.
- **Measured:** 38 MB at 2 Mbit/s to 32 nodes take 215 to 238 s (3 runs), and took 219 to 232 s before (2 runs), on debug builds.
