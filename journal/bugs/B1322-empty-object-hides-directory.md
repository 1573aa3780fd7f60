# B1322: an empty object with the name of a directory hid its files

- **Found by:** independent testers.
- **Symptom:** `import s3://data/parcels/` stored nothing and succeeded, beside an empty object `parcels`. With a permission only for `parcels/*`, it
  failed (B1378).
- **Cause:** The object at the URL was taken without a listing, and a `StorageUrl` has no final slash.
- **Fix:** The nodes ask for both the object and the listing, and either may be denied. Files below the URL take precedence over an empty object. An
  object with content beside them is refused, because a stored URL cannot say which was meant.
- **Other callers:** `run --inputs` uses the same listing. An export took such a marker for a file, and was refused.
- **Cost:** One more listing for a single object.
- **Test:** `test_key_that_no_file_system_has_hides_no_rows` and `test_import_needs_no_permission_outside_its_url`.
