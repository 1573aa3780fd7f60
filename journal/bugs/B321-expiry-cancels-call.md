# B321: `job delete --older-than` cancelled a running call

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A call arrived after the list was made. Its job was deleted, and the program ended between a debit and its
  credit.
- **Cause:** The expiry compared only the catalog's heartbeat count, which a call does not change.
- **Fix:** The homes of a job with calls are asked again. A call can still arrive after that, and closing a job cancels its
  programs. So the expiry first seals the job: its homes refuse new programs, and the deletion waits for the others. That
  also covers a late launch of an interrupted run.
- **Test:** `call_after_the_list_keeps_its_job`, `call_that_overtakes_the_expiry_of_its_job_runs_to_its_end`.
- **Cost:** One more entry per shard for such a job, and a new request and command in format version 3. If `--older-than` or
  the retention completes an interrupted `job delete` of such a job, it waits for programs that were not yet cancelled.

## Not a bug: status 410 for a call that has run

With `job delete --older-than 1ms --outcome completed` in a loop, 3 of 443 calls got `job_deleted` under node faults although their
programs had run, and none of 479 without faults. Each had run once and to its end. The fault delays the response, the deletion removes
the result as requested, and the repeated request finds no job. Only keeping the results of a deleted job could answer it.
