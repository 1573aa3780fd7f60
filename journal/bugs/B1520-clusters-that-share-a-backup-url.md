# B1520: a prune deletes files that the backup or the restore of another cluster needs

- **Found by:** reading, when backups at a URL were designed. The manual forbade the overlap.
- **Symptom:** A backup could succeed while another cluster's prune deleted its files. A restore could lose its restore point after it had begun to write.
- **Cause:** Only the catalog of one cluster excluded operations from each other.
- **Fix:** A backup fails unless its restore point alone has the highest number, a prune does not separate restore points with one number, and a restore pins its restore point. See [the decision](../decisions/url-backups.md#several-clusters).
- **What remains:** A restore that cannot write to the URL has no pin, and a prune of an earlier release ignores pins.
- **Other callers of the rule:** An export refuses a directory with the files of another one. Backups through the client lock their directory.
- **Cost:** Three more listings for each backup, and one copy of the manifest for each restore. Of two overlapping backups, one fails.
- **Test:** The first three of `crates/meshvm/tests/export/shared_urls.rs`.
