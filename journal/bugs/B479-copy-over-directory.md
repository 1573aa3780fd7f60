# B479: A copy that is written over a data directory is not detected

- **Symptom:** After `cp -r`, `cp -a` or `rsync --inplace` over the stopped nodes' directories, the cluster was healthy with 100 of 200 confirmed records.
- **Cause:** The marker file held its creation time, which a write to an existing file keeps.
- **Fix:** `provenance.json` has the ctime of a separate, empty marker file. A file cannot hold its own ctime, because the write changes it.
  `rsync` skips a file that has not changed, so each start creates a marker with a new name, and a ctime of `wal/synced` after its mtime counts too.
  The earlier file `origin` was created without a sync of its directory, so a power cut could drop the verdict. The new file is replaced atomically and durably.
- **Tests:** `copy_is_detected_however_it_is_put_back`, `copies_that_are_written_over_the_directories_need_the_operator`.
- **Cost:** Four syncs at each start. `chown` and `chmod` change the ctime too (B635).
