# B304, B313: feeds that share a record starved programs, and their rows lagged

- **Found by:** the independent test of the fix to imports. Regressions of B235.
- **Symptom:** 8 `import --merge -` feeds with a round trip of 50 ms wrote one record. Programs that used it had no result after 20 s
  (B304). Rows lagged by 1.4 s, and by 5.3 s with 32 feeds (B313).
- **Cause:** Each batch outdates the next. The call that woke the writers also refused the next batch, which protected the key again.
  Some batch was always deferred, and preceded the protected run of a long stop.
- **Fix of B304:** A deferred, outdated batch waits until the woken stops have run. A batch that arrived after a stop was outdated, and
  waited only for another import, does not precede that stop. A worker's result waits for a refused batch and is not discarded,
  unless the leader has more results than the node has workers. Short writers now end within 0.12 s, and long stops within 3.7 s,
  with 8 or 32 feeds.
- **Tests:** `writer_runs_between_the_batches_of_conflicting_imports` and `long_writer_runs_between_the_batches_of_conflicting_imports`.
- **Cost:** A result can stay in memory, outside the pools, while a refused batch protects its keys.
- **Cause of B313:** A confirmed batch outdated every other, so batches on one key committed one per round trip. Neither the order above
  nor `ConfirmBatch` (B306) reduced the lag.
- **Fix of B313:** The promise concerns writes that begin after a client's death, and a batch has begun when it is refused. So its writes
  get the index of that refusal, and all waiting batches are refused at one index, after the woken writers have run. `LateBatchModel` has
  the rule. The oldest field of the record is 0.5 s old with 8 or 32 feeds (1.5 s and 5.3 s before), on debug nodes.
- **Tests of B313:** `conflicting_batches_share_a_round_trip` and `confirmed_batch_outdates_a_batch_that_was_refused_before_it_arrived`.
- **Cost of B313:** 64 KiB more per shard that has had an import. Writers wait for the slowest client of a group.
