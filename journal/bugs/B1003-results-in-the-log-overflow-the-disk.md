# B1003: Large results fill the disks, and all nodes exit

- **Found by:** a job without writes, of 4,000 programs that each return 180 KB, on three nodes with disks of 300 MiB.
- **Symptom:** All three nodes exited with "No space left on device" one second after the launch.
- **Cause:** The estimate of the pending bytes counted the memtables. Results, inputs and links stay in the log, and a memtable only refers to them. During one slow
  checkpoint the log grew to 200 MiB, and the next checkpoint had no room for its copy.
- **Fix:** The log that no checkpoint has taken counts as pending, and towards the size at which a checkpoint is due.
  The same job now pauses with 29 to 44 MiB free, and `job delete` frees its space.
- **Rejected:** Counting the lengths of those values. It adds work to each write of a memtable, and misses the entries that a follower has not applied. The log is an upper
  bound, apart from its compression. Its price is that records count twice, so that a nearly full disk gets more frequent checkpoints.
- **Test:** `results_leave_room_for_their_copy_while_a_checkpoint_is_slow`.
