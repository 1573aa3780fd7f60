# B1477: `import - < rows.jsonl.gz` failed without a writable `TMPDIR`

- **Found by:** an independent tester.
- **Symptom:** The error blamed standard input. It is a regression of B1466.
- **Cause:** A redirected file was copied to a temporary file for its verification.
- **Fix:** It is verified through a duplicate of the descriptor, at any size. A temporary file that cannot be created has its directory in the error.
- **Other callers:** An HTTP body, and a redirected file whose offset is not 0, are still copied.
- **Cost:** A redirected file above 64 MiB is now decompressed twice, like a named one.
- **Test:** `test_redirected_compressed_file_needs_no_temporary_directory`.
