# B852: an import reads a damaged export without an error

Only an import of the export's own URL read `_manifest.json`, and it compared only names and sizes. These were imported in silence: a file with changed bytes, any damage beside a truncated
manifest, in a parent directory or in a local copy, and a file that the manifest lacks. The last can be the late upload of an abandoned cut, which brings deleted records back.

The manifest now has a checksum of each file, and every import applies each manifest that it lists. Skipping an unlisted file would lose the rows of one that a user has added, so it is refused.

Test: `test_damaged_export_is_refused_at_any_depth_also_through_the_client`.
