# B450: An open call waited for ever after a rollback

- **Found by:** the independent test of histories, as a lead.
- **Symptom:** Two disks went back while a `call` was open. Its program then finished, and the call had not returned 15 s
  later.
- **Cause:** The client passes back the indexes of the results that the leader has searched for it. After the rollback, its
  own result took one of them.
- **Fix:** The indexes come with the history id of [B34](B034-result-stream-after-rollback.md), and a leader with another id
  searches again. The call then returned its result on real processes. A call has no receipts, so it does not stall the
  shard.
- **Remainder:** If the rollback has also lost the call's job, the open call launches its program again under the old job number. The next job
  gets that number, is refused, and lists the call's result (1 of 1 runs). That belongs to [B36](B036-restored-directories.md): the catalog's
  responses have no receipts either. No fix was attempted.
  An expected failure with real processes showed it in 10 of 11 runs, and is not kept: in the other run, it ended after 240 s without the symptom.
- **Test:** `call_searches_again_after_a_rollback`, and the planted bug `call-trusts-a-search-of-another-history`.
- **Cost:** In a cluster that has had overlapping restarts, a change of the leader makes each pending call search the results
  of its job again, as a repeated call does. Two messages of wire format 3 have one more field.
