# B178: replacing an export lost its ACL, or failed in a sticky directory

- **Found by:** the independent test of the fixes to files. The fix of B148 had caused it.
- **Symptom:** A whole export was discarded, or became readable by the group. Hard links kept the old contents.
- **Cause:** A rename replaces the inode.
- **Fix:** If that would change the owner, a link or an ACL, the finished export is copied into the existing file.
- **Test:** `export_replaces_its_file_only_when_it_is_complete`, with a hard link.
- **Cost:** A failure during that last copy leaves a part of the export.
- **Later:** B482 copies the owner and the attributes to the new file, and reserves the space before it overwrites one.
