# B324: a repeated call returned a replaced result while its job was deleted

- **Found by:** the independent check of clients' records against the promises.
- **Symptom:** A call whose retry had completed reported `aborted`.
- **Cause:** A deletion purges the retries first. A purged retry has no launches, so the first result seemed to be the
  latest.
- **Fix:** Before it returns the first result of a job that has retries, the call confirms that the job is not being deleted.
- **Test:** `call_does_not_return_a_replaced_result_while_its_job_is_deleted`.
- **Cost:** One more read of the catalog for such a call.
