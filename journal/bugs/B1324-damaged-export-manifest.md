# B1324: a damaged manifest turned off the checks of an export

- **Found by:** independent testers.
- **Symptom:** With a manifest of zeros and one file missing, 182 of 200 records were imported, with exit status 0.
- **Cause:** Every parse error but an early end was taken for the file of another tool.
- **Fix:** A manifest must be valid if the files beside it have the names of an export, or if its text has a NUL or the member `xxh3`. Its entries
  must add up to its totals. A byte order mark is accepted.
- **Other callers:** The manifests of backups fail on any parse error.
- **Cost:** None.
- **Test:** The cases "manifest of zeros", "manifest with a byte order mark", "manifest without an entry", "only a damaged manifest" of
  `test_every_route_has_the_expected_outcome`.
