# B1462: `export --output URL/x.jsonl` wrote Parquet

- **Found by:** a lead of independent testers, and then the tests below.
- **Symptom:** The directory `x.jsonl` had Parquet files.
- **Cause:** The default format did not depend on the URL, unlike that of a path.
- **Fix:** Without a format, `.jsonl` selects JSON Lines, and the extension of a format that the nodes do not write is refused.
- **Other callers:** The command line, Python and HTTP use `PartFormat::choose`.
- **Cost:** None.
- **Test:** `test_export_to_directory_markers_has_the_format_of_its_extension`.
