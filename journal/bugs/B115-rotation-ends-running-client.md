# B115: the rotation of credentials ended a running command

- **Found by:** the independent test of access control.
- **Symptom:** A `run` that was launching exited with 2 at step 3, or at its next connection.
- **Cause:** A client read its files once.
- **Fix:** It reads them again when their inode, length or time changes.
- **Test:** `credentials_rotate_one_node_at_a_time`.
- **Cost:** Two `stat` calls for each request of a client with credentials.
