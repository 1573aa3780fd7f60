# B342, B343: feeds starved a stop or an import with several of their keys

- **Found by:** the independent test of ordinary use. Regressions of B235.
- **Symptom:** Two feeds with a round trip of 100 ms updated each of 16 records. A stop that wrote all 16 had no result after 30 s (B343),
  and an import of them neither ended nor timed out (B342).
- **Cause:** Such a writer needed an instant at which none of its keys was protected, and new protections began meanwhile. The import's
  refusal named another key each time, which its client took for progress.
- **Fix:** Once a protection blocks any writer, the shard drains: no protection begins until all have ended and the woken stops have run.
  The waiting batches are then admitted or refused together. An undo, which does not queue, ignores these protections. A batch's timeout
  names no key. The stop and the import now end within 0.2 s.
- **Not built:** Without protections, a batch beside a steady writer of its keys is outdated forever. Claims for each waiter need an age
  for stops, workers' results and batches alike.
- **Tests:** `writer_of_several_keys_runs_between_overlapping_protections` and
  `batch_with_several_keys_is_admitted_between_overlapping_protections`.
- **Cost:** During a drain, the outdated batches of all imports of the shard wait for its slowest client. Current batches of other keys do not.
