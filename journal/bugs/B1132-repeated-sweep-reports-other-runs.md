# B1132: A repeated sweep reports the results of other runs

- **Symptom:** A sweep in a job whose other runs have ids with its prefix also wrote their results, and their failures made its exit status 1. A run of a URL wrote all results of the job.
- **Cause:** The nodes list the ids, so the client selected results by the prefix alone.
- **Fix:** If the job has other launches when the run begins, the client reads its stored id lists, and selects by their hashes.
- **Limit:** A run that joins the job later is not noticed. Reading the ids always would cost every large sweep 16 bytes per program or more, and asking the catalog per page would make the results depend on shard 0.
- **Test:** `repeated_sweep_has_no_result_of_another_run_with_its_prefix`.
