# B520: A follower acknowledges an entry that it cannot salvage

- **Found by:** reading `process_ready`.
- **Symptom:** If a follower took an append, and then a later epoch or the hint that its leader was unreachable within the same step, it logged a plain entry and still acknowledged it.
  The leader could release that entry while only its own disk could salvage it in `cluster recover`.
- **Cause:** The author was taken from Raft's state when the entries were logged, not when they arrived.
- **Fix:** The replica keeps the epoch and the sender of the last append, and logs pending entries before an append of another leader.
- **Test:** `follower_can_salvage_an_entry_whose_epoch_or_leader_it_drops_within_the_same_step`.
