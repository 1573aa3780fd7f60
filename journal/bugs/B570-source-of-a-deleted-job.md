# B570: during a deletion, the source of a job was reported as never stored

- **Found by:** the simulator with the production client, in 2 of its first 100 seeds.
- **Symptom:** `job source` said that release 0.1.0 or a caller without source had created the job.
- **Cause:** The deletion removed the source between the read of the job's record and the read of the source.
- **Fix:** If the source is missing, the client reads the record again, as the other readers do since [B371](B371-trace-during-deletion.md).
- **Test:** The job rounds of the simulator read the source during a deletion.
