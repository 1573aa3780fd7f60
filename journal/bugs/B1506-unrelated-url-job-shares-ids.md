# B1506: an unnamed run "shares program ids" with an unrelated job of a URL

- **Found by:** an independent tester, as a lead.
- **Symptom:** A run without `--job-id` was refused beside a running job of its program that had none of its ids.
- **Cause:** The client has no ids of a URL, so it took every id for shared. It also took a job for sharing all ids if the nodes needed more than 1.5 s to record them.
- **Fix:** An `input_check` operation compares the rows with the job's launches, and with the ids of its open submissions. A run waits for as long as the nodes are listing the ids of a job.
- **What remains:** Each task reads all ids of the open submissions, because a restore can have put a list on another shard. So beyond a million of them, the run is still refused.
- **Cost:** One more read of the files per unfinished job of the program.
- **Test:** `unnamed_run_of_a_url_is_refused_only_if_it_shares_an_id`. No test has the slow listing.
