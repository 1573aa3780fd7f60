# B315: a leader with a stalled log kept a shard whose job was paced

- **Found by:** simulator seed 9540 on 876a22a.
- **Symptom:** The launches of that shard were refused for ever.
- **Cause:** They waited for a sync before they reached the log, and a leader without a new entry does not resign.
- **Fix:** A leader proposes its probe entry whenever its log is stalled.
- **Test:** `leader_without_new_entries_is_replaced_if_its_log_is_stalled`.
