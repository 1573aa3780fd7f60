# B186: a slow link carried large entries many times

- **Found by:** the project, while fixing B96.
- **Symptom:** A follower that caught up from the log at 30 Mbit/s had received 260 MB after 70 s, and still lacked some of 144
  MB.
- **Cause:** A leader sent the unacknowledged append again at every heartbeat.
- **Fix:** It sends an append without entries, whose answer shows whether the earlier ones are lost.
- **Test:** `slow_link_carries_each_missed_entry_once`.
- **Cost:** A lost append can take one more round trip.
