# B322: retention deleted the inputs of a 0.2.0 `--inputs-from` run that had launched all its programs

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Its repeat after the upgrade failed for ever.
- **Cause:** [The fix of B243](B243-upgraded-chain-loses-inputs.md) looked only at open submissions.
- **Fix:** Closed ones count while the run has not reported its end.
- **Test:** `job_of_format_version_2_that_waits_for_results_keeps_the_job_of_its_inputs`.
