# B1463: a symbolic link that was replaced after its check led out of a `file://` location

- **Found by:** reading; the manual stated it as a limit.
- **Symptom:** Someone who can write to the location could make a node read, write or delete a file outside it.
- **Cause:** The node checked the resolved path, and `LocalFileSystem` then resolved it again.
- **Fix:** The node opens the resolved path one component at a time with `O_NOFOLLOW`, and reads, renames and deletes relative to those descriptors.
  `RESOLVE_BENEATH` was rejected, because it refuses absolute links within the location.
- **Other callers:** Imports, exports, backups and restores all use `Store`. Listings still go by path, so in such a race a message may show a name
  from outside.
- **Cost:** One `openat` for each component.
- **Test:** `no_access_follows_a_link_that_has_replaced_a_part_of_its_resolved_path`.
