# B1331: A forked child gets its parent's buffered rows

- **Found by:** an independent tester.
- **Symptom:** Both processes got the rest of a block of changes, and its cursor.
- **Cause:** Only the native call compared the process id, and a buffered row needs no call.
- **Fix:** A forked child empties the buffers of all iterators, so its first read reaches the call. A comparison for each row would cost a system call.
- **Test:** `test_forked_child_gets_no_row_that_its_parent_has_buffered`.
