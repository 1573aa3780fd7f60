# B450: An open call waited for ever after a rollback

- **Found by:** the independent test of histories, as a lead.
- **Symptom:** Two disks went back while a `call` was open. Its program then finished, and the call had not returned 15 s
  later.
- **Cause:** The client passes back the indexes of the results that the leader has searched for it. After the rollback, its
  own result took one of them.
- **Fix:** The indexes come with the history id of [B34](B034-result-stream-after-rollback.md), and a leader with another id
  searches again. The call then returned its result on real processes. A call has no receipts, so it does not stall the
  shard.
- **Second symptom:** If the rollback had also lost the call's job, the open call launched its program again under the old job
  number. The next job got that number, and listed the call's result.
- **Second fix:** Job numbers are not reused, and the call fails with an unknown outcome. See [the decision](../decisions/job-identity.md). Tests: `lost_jobs.rs` in the
  lockstep tests, and `call_whose_job_a_rollback_has_lost_fails_and_leaves_no_result`.
- **Test:** `call_searches_again_after_a_rollback`, and the planted bug `call-trusts-a-search-of-another-history`.
- **Cost:** In a cluster that has had overlapping restarts, a change of the leader makes each pending call search the results
  of its job again, as a repeated call does. Two messages of wire format 3 have one more field.
