# B363, B364, B367: A run kept its receipts of lost launches

- **Found by:** the independent test of the fixes of replication, in that of [B34](B034-result-stream-after-rollback.md).
- **Symptom:** After a rollback of two disks, `run --detach` exited with 0 although 30 of 100 launches were lost (B363). A run whose job had another client's
  program waited for ever (B364). The shard served in both cases. With several shards, a run exited with 0 after it had written a result that a finished home then lost (B367).
- **Cause:** A client sent its receipts only after a page had shown too low a count. A detached run reads no page, and the other program filled the count. A finished home is not read again.
- **Fix:** Whenever a receipt has a new epoch, the client sends those of the earlier ones, and fails if the leader answers that one is lost.
  It also sends them if the metadata shard has lost its submission. That error came first in 2 of 20 runs of two tests, and left the shard serving.
  And before a run or a result stream succeeds, it verifies the receipts of all its homes.
- **Tests:** `job_results_fails_if_a_finished_home_has_lost_a_result`, `shard_stalls_if_it_has_lost_a_launch_of_a_detached_run` and `shard_stalls_if_it_has_lost_a_launch_of_a_shared_job`.
- **Cost:** Each run and result stream ends with one more request per home, and needs all of them to serve then.
  After a change of a home's leader, each open run or result stream sends it one more request, or one per launch in flight.
