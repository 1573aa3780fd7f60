# B1313: every local user can read a backup at a `file://` URL

- **Found by:** an independent tester.
- **Symptom:** With the umask 022, the files had the mode 0644 and the directories 0755.
- **Cause:** The store of a `file://` location left the modes to the umask.
- **Fix:** It creates files with 0600 and directories with 0700. In a directory with the set-group-ID bit it adds the group's permissions, because another user often reads an export.
- **Other callers of the rule:** Exports to a URL had the same modes. The client's backups and output files were private already, and temporary files have no name.
- **Cost:** Other users need that bit to read new exports. Existing files keep their modes, also those that later backups share.
- **Test:** `only_the_owner_can_read_backups_and_exports_unless_their_directory_is_shared_with_its_group`.
