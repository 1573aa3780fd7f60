# B368: a follower never caught up after two rejections arrived in reverse order

- **Found by:** simulator seed 1559 with `--replacements` on 1800d65.
- **Symptom:** One replica stayed behind for as long as its leader lasted, so the shard had two current disks.
- **Cause:** raft-rs lets a late rejection move the next index to or below the match index. If the repeated entries are lost,
  each probe then gets an acknowledgement that raft-rs ignores.
- **Fix:** Such an acknowledgement sends the next entries.
- **Test:** `follower_catches_up_after_its_rejections_arrive_in_reverse_order`.
