# B1500: `--inputs-from` takes an arbitrary part of a later run

- **Found by:** an independent tester.
- **Symptom:** The downstream job had 38 of the 200 ids of a run that had joined the upstream job, and succeeded although one of that run's programs failed.
- **Cause:** A stream of results may include later launches, and `read_result_inputs` took all of it.
- **Fix:** As in [B1319](B1319-combined-value-has-part-of-a-later-run.md), the results are read again until the job's version is unchanged. A call does not change the version. So a read that has the result of a later call is repeated too, and the fifth such read is refused.
- **Cost:** The command waits for later runs, and can fail beside a steady stream of calls.
- **Test:** `inputs_from_a_job_have_all_of_a_later_run_or_are_refused`.
