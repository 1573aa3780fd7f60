# B1005: Long stops go on while their shard is paused, and all nodes exit

- **Found by:** reading where the pause is checked, and then 4,000 programs that each exceed a slice and write 200 KB, on three nodes with disks of 300 MiB.
- **Symptom:** All three nodes exited with full disks 11 s after the launch.
- **Cause:** The pause held only the inbox. About a thousand stops had already moved from there to the queues of the workers.
- **Fix:** A paused shard starts no task. The tasks that are running end, so at most one stop per worker is written after the pause.
- **Test:** `paused_shard_gives_no_queued_stop_to_a_worker`.
