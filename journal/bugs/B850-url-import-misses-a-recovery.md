# B850: an import of a URL succeeds without the rows that a recovery has lost

A stored task output stood for a shard's rows for ever. If `cluster recover` restarted that shard while the import waited for another, the import went on and reported success:
15,200 of 20,000 records were stored. That order is the usual one, because the outage that needs the recovery also stops the import. An import through the client checks its receipts at its end.

The coordinator now compares each shard's count of installed records with that of its task. The check is not a stored step, so the next coordinator repeats it.

Test: `test_import_fails_if_a_recovery_has_lost_a_shard_that_it_had_finished`.
