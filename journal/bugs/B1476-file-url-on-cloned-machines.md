# B1476: every import of a `file://` URL failed on clones of one disk image

- **Found by:** an independent tester.
- **Symptom:** Unchanged files had "changed during the operation". It is a regression of B1328.
- **Cause:** An equal inode and creation time of the location's directory counted as one shared file system, so change times were compared across
  nodes.
- **Fix:** No node compares an inode or change time with another's, and the version is again the modification time. A task compares them between its
  own reads. The coordinator compares them before and after each parse, which on a shared file system covers the reads of all nodes. A hash of the
  content was rejected, because the listing would read the whole input.
- **Other callers:** Only imports and `run --inputs` read ranges.
- **Cost:** The coordinator opens each file twice more, and records one more step. A replacement of equal size and modification time can go unnoticed
  if the coordinator also changes during the operation, and no task reads both versions.
- **Test:** `node_reads_its_own_copy_of_a_file_in_an_identical_directory`.
