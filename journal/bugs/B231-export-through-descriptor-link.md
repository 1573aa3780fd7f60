# B231: an export through a link to `/dev/stdout` replaced the open file

- **Found by:** the independent test of the fixes to files, as a lead.
- **Symptom:** The command failed after it had replaced the file to which stdout was redirected, and later output to stdout
  was lost.
- **Cause:** The fix that replaces an export at its end recognized descriptors by the spelling of the path.
- **Fix:** `is_descriptor` follows the links.
- **Test:** `export_through_a_link_to_a_descriptor_writes_the_open_file`.
