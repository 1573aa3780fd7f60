# B1337: `feed delete` on full disks ends every node, and again at each start

- **Found by:** an independent tester, with a feed that retained the history of a deleted job.
- **Symptom:** That of B1336.
- **Cause:** That of B1336. `release_blocks` also rewrote 1 MiB of blocks per tick, whatever the free space.
- **Fix:** That of B1336. The maintenance of feeds also follows the rules of a deletion: its steps shrink with the free space, and wait for checkpoints and followers.
- **Other callers of the same rule:** the purge of jobs, and the cancellation of ranges.
- **Cost:** None above half the reserve, apart from smaller steps below the reserve.
- **Test:** `job_and_feed_with_scattered_history_are_deleted_on_full_disks`.
