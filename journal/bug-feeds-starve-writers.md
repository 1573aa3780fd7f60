# B304, B313: feeds that share a record starved programs, and their rows lag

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
- **B313 is open:** Batches on one key still commit one per round trip. Neither this order nor `ConfirmBatch` (B306) reduced the lag:
  1.4 to 1.7 s, and 5.3 s. Refusing all waiting batches together cannot help, since the first confirmed one outdates the others.
  Giving a confirmed write the index of its arrival might. That changes the rule of `LateBatchModel`, and was not tried.
  `conflicting_batches_share_a_round_trip` is the expected failure.
