# B105: one cut link stopped log truncation

- **Found by:** the independent test of storage.
- **Symptom:** Both ends of a cut link kept every byte of their logs.
- **Cause:** A follower without a leader had an unapplied entry. Each checkpoint logged it again, but its index kept the first
  position.
- **Fix:** The index moves to the copies when the checkpoint ends, because only then are they durable.
- **Test:** `unapplied_entry_behind_a_cut_link_does_not_retain_the_log`.
- **Cost:** None.
