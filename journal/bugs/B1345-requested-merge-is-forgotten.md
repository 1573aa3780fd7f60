# B1345: `cluster compact` never returns beside an import

- **Found by:** an independent tester, with an import of a URL during the command.
- **Symptom:** The command still waited 100 s after the last import.
- **Cause:** An installed file changed the base, so the merger dropped its merge, and had already cleared the request.
- **Fix:** A dropped merge renews its request.
- **Other callers of the same rule:** the merges that a full disk requests, which waited for the same table.
- **Cost:** None.
- **Test:** `requested_merge_begins_again_after_a_file_has_joined_the_base`.
