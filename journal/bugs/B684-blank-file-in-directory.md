# B684: a blank CSV file in a directory was refused

- **Symptom:** An empty `.csv.gz`, or a file with only a line break, ended the import of its directory, although an empty file is skipped.
- **Cause:** Only the length on disk was tested.
- **Fix:** A file of a list whose decoded text is blank has no rows.
- **Test:** `files_without_text_in_a_directory_have_no_rows`.
