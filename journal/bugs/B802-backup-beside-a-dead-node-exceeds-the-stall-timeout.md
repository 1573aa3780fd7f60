# B802: A backup beside a dead node exceeds the simulator's stall timeout

- **Found by:** the simulator, seed 1071 at the commit "Record the design and the costs of backups at a URL".
- **Symptom:** A backup to a URL succeeds after 31 s, and the run is reported as stalled while its clients are deleting their jobs. No wrong answer is known.
- **Cause, from the schedule:** The last 10 s are the coordinator's wait for the dead node's tasks. The 20 s before that are not explained; an import was as slow.
- **Fix:** Open.
