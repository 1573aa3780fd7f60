# B805: A pin starves a snapshot, and the shard stalls

- **Found by:** the simulator, `--undo --late-requests --seed 20043` with a backup, at the commit "Move a task away from a node that writes no checkpoint".
- **Symptom:** One node dies during a move, and a shard serves nothing until it returns. One replica reports "copying a snapshot" throughout.
- **Cause:** The two lasting voters of a joint configuration pin each other, which also excludes the live voter that has led. One of them was copying a snapshot from that node, and now dropped its chunks.
  The source stayed alive, and each repeated request restarted the timeout for its replacement. So the replica ignored the new leader's offer, and that leader could commit nothing.
- **Fix:** A replica cancels a download whose source its pin excludes.
- **Test:** `pin_ends_a_download_from_an_excluded_source`.
- **Open:** Such pins still depose a healthy leader that is leaving or joining. The shard paused for 2 s in this seed.
