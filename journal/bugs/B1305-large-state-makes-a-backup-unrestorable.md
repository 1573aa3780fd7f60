# B1305: one large parent makes a backup impossible to restore

- **Found by:** an independent tester.
- **Symptom:** Each restore failed with "the batch of states has 26056563 bytes", after it had begun to write.
- **Cause:** `load_states` applied the limit of a batch to a batch of one state. A parent has up to 8 MiB of variables, 16 MiB of items and 1 MiB of reads.
- **Fix:** The limit excludes the last state. The backups that were refused can now be restored.
- **Other callers of the rule:** The loads of results, children and combined values already excluded their last item. A page of history has 1 MiB and one write of up to 8 MiB, a page of the catalog 1 MiB and one module of up to 8 MiB, and
  a batch of launches 1 MiB, one input and one module. All are below the limit of 24 MiB.
- **Cost:** None.
- **Test:** `backup_with_everything_at_its_limit_is_restored_from_a_directory_and_from_a_url`.
