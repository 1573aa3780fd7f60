# B217: a replaced export inherited its directory's ACL

- **Found by:** the second independent test of the fixes to files. The fix of B148 had caused it.
- **Symptom:** Another user could read the export, and `user.*` attributes were lost.
- **Cause:** The check of B178 looked only for an ACL of the old file.
- **Fix:** Any extended attribute of either file selects the copy in place.
- **Test:** `export_keeps_the_extended_attributes_of_its_file`.
