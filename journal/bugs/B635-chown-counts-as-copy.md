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

## The fix of the remainder

- **Found by:** independent testers. After `cp -r COPY/wal/* DIRECTORY/wal/` on three stopped nodes, the cluster was healthy without two calls, and one ran again.
- **Cause:** The stamp was compared only with an mtime, which `cp` advances. A missing stamp counted as good, and the name changed only every 100 ms.
- **Fix:** The name also has the synced end of the log, and changes with every group commit, before its report. A log whose header ends before that position is a copy, and so is one with records but no stamp.
  The header is compared, not the records, so a torn group commit stays only uncertain.
- **Rejected:** A rename only when the log becomes idle or closes. It misses a copy from the last 0.1 s before a SIGKILL. A flag "busy" that makes every changed ctime count misses `cp -r wal/*`, and needs the operator after a kill and a `chown`.
- **Other callers of the same rule:** The store has no stamp. An old store beside a current log replays that log, or is reported as damaged.
- **Remainder:** The rename is not synced. After a power cut that loses it, a copy from those last seconds that is written over the directory can pass. To sync the directory would add a journal commit to every group commit.
- **Cost:** One rename per group commit. A C loop of the same system calls alternated with and without it, on ext4 without a journal at a load average of 80. In three runs, the median rename took 21, 23 and 27 µs,
  and the median commit 283, 359 and 429 µs instead of 252, 340 and 381. Whole hops were not measured.
- **Tests:** `copy_of_the_same_process_is_detected_with_or_without_a_change_of_owner`, `copies_without_their_write_stamps_need_the_operator`, `stamp_of_version_4_and_unfinished_segment_are_no_copy`.
