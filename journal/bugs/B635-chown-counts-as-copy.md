# B635: A chown counts as a copy, and `rsync -r --inplace` does not

- **Symptom:** After `chown -R`, `chmod -R g+rw` or `cp -al` on the directories of three stopped nodes, every shard waited for `cluster accept-disks`.
  Kubernetes does that at each mount with `fsGroup` and its default policy, and so do many container entry points.
  And with one node of three down, `rsync -r --inplace` of two live snapshots gave a healthy cluster with 0 of 300 confirmed records.
- **Cause:** The marker's ctime was the only evidence against a snapshot of the same process. Any change of an inode's attributes sets it, and `rsync` skips an unchanged marker.
- **Fix:** The log renames an empty file, its write stamp, to the mtime of `wal/synced`, at most every 100 ms and before it reports the sync. A copy cannot undo a rename.
  Two stamps, or one that was created after the time in its name, show a copy. A changed ctime is accepted only if the marker has its creation time and mtime, and the stamp matches the log.
- **Rejected:** Accepting a changed ctime if the owner or mode has changed. `chown` to the same owner changes neither, and a `chown` after a restore would hide the restore.
- **Remainder:** A snapshot from less than 100 ms before the last sync can have the current name. The ctime showed such a `cp -a`; now only the watermarks do.
- **Power cuts (from reading):** A lost rename leaves an earlier name, which is valid, and a start syncs the deletion of the old stamp before it creates one. A stamp that is later than the durable mtime
  of `wal/synced`, as with `lazytime`, is only unverified. That makes an intact directory a copy only together with a `chown` or `chmod`.
- **Cost:** In a loop of small writes and syncs on a loaded ext4 disk, the median `fstat` and rename took 84 to 91 µs in three runs, against 20 to 22 µs for the empty step. At ten per second that is below 0.1% of the log's time.
- **Tests:** `change_of_owner_mode_or_link_count_is_no_copy`, `copy_of_the_same_process_is_detected_with_or_without_a_change_of_owner`, `change_of_owner_and_mode_needs_no_operator`.
