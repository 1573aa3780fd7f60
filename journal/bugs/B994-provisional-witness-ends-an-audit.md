# B994: A provisional witness ends an audit

- **Found by:** reading, before any release. No run has shown a wrong answer from it.
- **Symptom:** When a stalled shard had a leader again, a shard could be confirmed for good before another one on the same disks had been compared with that leader, and contradicted.
- **Cause:** A shard that lacked a leader's answer reported itself as consistent to every node but that leader's.
- **Fix:** Its answer says that it is provisional, and counts only while the asking round lacks a leader too ([rule 12](../decisions/stalled-witnesses.md#review-of-the-code)).
- **Test:** `provisional_shard_is_awaited_again_once_all_leaders_have_answered`.
