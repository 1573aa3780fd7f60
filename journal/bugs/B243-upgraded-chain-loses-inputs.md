# B243: retention deleted the inputs of an `--inputs-from` job that the upgrade had interrupted

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Its repeat failed for ever.
- **Cause:** 0.2.0 did not record the input job.
- **Fix:** An interrupted job of 0.2.0 keeps every earlier completed job that has as many results as it has inputs.
- **Test:** `interrupted_job_of_format_version_2_keeps_the_job_of_its_inputs`.
- **Cost:** Unrelated jobs of that size stay until the interrupted job is completed or deleted.
