# B457: B422 remained for a job with another batch

- **Found by:** the independent test of the fixes to jobs and restores.
- **Symptom:** Rows with converted ids ran twice if another run of the job was alive, or if 0.1.0 was interrupted in a later
  batch.
- **Cause:** The check exempted a job with a live client, and only the first launch of 0.1.0 has known ids.
- **Fix:** The exemption is gone: see B458. The case of 0.1.0 is part of [the remainder of
  B422](B422-converted-ids-run-twice.md).
- **Test:** Those of B422. The reproducer with a live run shows the first case.
- **Resolution:** [That of B422](B422-converted-ids-run-twice.md#resolution).
