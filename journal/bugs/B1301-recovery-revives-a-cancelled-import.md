# B1301: a recovery resumes a cancelled import

- **Found by:** an independent tester, on processes.
- **Symptom:** After `cluster recover`, a cancelled import went on to succeed, and overwrote later writes on shards that had lost nothing.
- **Cause:** As for B1300. The surviving replica of shard 0 lacked the cancellation.
- **Fix:** The override makes the import abort. It counts as committed, because the lost entries may have committed it, so its cleanup closes its installations.
- **What remains:** An import that the surviving replica lacks altogether has no record, so nothing closes its installations. Its tasks end within 10 s, but a node that is paused across the recovery
  could still deliver a part. That is known by reading. Fencing it needs the incarnation in each part.
- **Other callers of the rule:** See B1300.
- **Cost:** An import that really was running fails, and needs another id.
- **Test:** `recovery_of_the_metadata_shard_ends_its_unfinished_operations`, and the planted bug `recovery-revives-operations`.
