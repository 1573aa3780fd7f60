# B123: finished jobs kept their pooled heaps

- **Found by:** the independent test of programs.
- **Symptom:** An idle node held 1.4 GiB after 700 jobs.
- **Cause:** The module cache did not count idle heaps, and freed a module only for another one.
- **Fix:** It counts them, frees them after 1 s without a stop, and frees the module after a minute.
- **Test:** `unused_job_loses_its_heaps_and_then_its_module`.
- **Cost:** A job that has paused copies or loads its module again.
