# B1542: A call ignores a changed parameters file

- **Found by:** an independent tester.
- **Symptom:** A long-lived client went on computing with the old parameters after the file had changed, where a new client was refused.
- **Cause:** The client caches a job's definition by the hash of the call's options, which had the file's path. The program and its modules were in that hash by content.
- **Fix:** Each call reads the file before it looks at the cache.
- **Test:** `test_call_notices_a_change_of_its_parameters_file`.
