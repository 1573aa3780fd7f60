# B650: a range tombstone covered live records

- **Symptom:** Seed 6 of the record files' model test lost a record in a merge of deltas. No commit has the bug.
- **Cause:** The writer keeps the last range of a batch of tombstones, so that the next batch can extend it. When the batch's last tombstones hid nothing and were dropped,
  it kept an earlier range. The cursor over the older records had already passed the live records after that range, so the next batch joined across them.
- **Fix:** A range is kept only if it ends where the batch ends (`delta_writer.rs`).
- **Tests:** `reads_and_pinned_sets_match_the_model`, and the planted bug `range-is-extended-past-dropped-tombstones`.
