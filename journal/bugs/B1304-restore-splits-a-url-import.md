# B1304: a restore and an import of a URL leave a mix of both

- **Found by:** an independent tester, on processes, after a design review had suspected it.
- **Symptom:** `restore --overwrite` ran between the installations of two shards. It reverted one, the import overwrote the other, and both commands succeeded.
- **Cause:** A restore closed the imports of clients, but no installation. A data shard also refused to close an installation during a restore.
- **Fix:** Shard 0 begins no restore while an import is running, waits while one is aborting, and starts no import while a restore is incomplete. A data shard always accepts the closing of an installation.
- **Other callers of the rule:** Exports and backups read a cut, and the launches of a sweep are refused like those of any run.
- **Cost:** A restore must wait for the import, or cancel it.
- **Test:** `restore_and_import_exclude_each_other`, and the planted bug `restore-begins-beside-an-import`.
