# B403: a `cp -r` copy that was made under 0.2.0 counts as the original

- **Found by:** the independent test of the fixes to receipts and HTTP imports.
- **Symptom:** After an upgrade and further writes, the cluster served on those copies with 100 of 200 confirmed records.
- **Cause:** A directory of 0.2.0 has no `origin`, and `cp -r` gives its files ordinary times.
- **Fix:** The first record said that none exists. A second reader showed that the files of a copy are written one after
  another. Now a directory without `origin` is a copy if it has saved page hashes, as a store above 16 MiB does, and the last
  write in `wal` or `store` does not follow the creation of the other. No original is like that, because both exist before
  the first checkpoint. With 40 MB from 0.2.0, with and without a compaction, 3 of 3 clusters of originals served and 3 of 3
  clusters of copies waited for `accept-disks`; before, those served. The attempt failed for small stores. Without a
  checkpoint, the store of an original is also written before its log: 6 of 6 small originals had no two files with
  overlapping intervals, like their copies. The length of the log's interval would tell most apart, but that is a guess about
  the speed of a disk and of a node's life, and a wrong one stalls an ordinary upgrade. A copier that works in parallel, and
  a directory of 0.1.0, are not detected either.
- **Test:** `plain_copy_of_a_large_store_without_a_marker_is_detected_in_either_order` and
  `directory_that_a_node_may_have_written_is_no_copy`.  The tests of the formats now give the files of their unpacked fixtures
  one later modification time.
- **Cost:** Directories that were moved with `cp -r`, and have not served since, can need `cluster accept-disks` at the
  upgrade, as after `cp -a`.
- **Later:** A copy from before the upgrade lacks every [watermark](../decisions/watermarks.md), so any node that has run since the
  upgrade exposes it, whatever its size. In format version 4, a log without `provenance.json` is a copy
  (`plain_copies_without_a_provenance_need_the_operator`). What remains is the return of all nodes to such copies, which is the
  contract of B36. Counting every directory of 0.1.0 and 0.2.0 as a copy was rejected: each upgrade from those would stall until
  `accept-disks`, and an operator who runs that command as a routine step accepts an old copy too. So `has_sequential_writes` stays,
  and runs once, at the migration.
