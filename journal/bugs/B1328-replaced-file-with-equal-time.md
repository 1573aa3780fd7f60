# B1328: a file that was replaced during its import gave a mix of two versions

- **Found by:** independent testers.
- **Symptom:** Half of 600,000 rows came from each version.
- **Cause:** The version of a `file://` object was its size and modification time, and was compared before its bytes were read.
- **Fix:** From cluster version 5, the version of an input also has a hash of its change time and inode, which is compared after each read. The manual
  allows each node its own copy of a location, where those differ. So the version also identifies the directory of the location, and a node with
  another one compares the file with what it has first read itself.
- **Other callers:** Buckets have ETags. The files of backups have checksums. The client keeps one descriptor for each file.
- **Cost:** 22 more bytes for each file in the stored listing. A new hard link, owner or mode during an import fails it.
- **Test:** `input_that_is_replaced_by_one_of_equal_size_and_time_has_changed`.
- **Later:** B1476 has replaced the comparison across nodes, and the longer version.
