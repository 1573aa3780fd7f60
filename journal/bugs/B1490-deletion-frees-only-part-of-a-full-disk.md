# B1490: After `job delete` on a full disk, a node keeps up to 70% of the job's space

- **Found by:** an independent tester, with one job that filled three disks of 256 MiB.
- **Symptom:** 75 s after the deletion, `data.mdb` took 69 to 141 MiB instead of 2 MiB, and the next jobs were refused. The previous release freed it.
- **Cause:** A full disk tries a compaction every 10 s, and each failure postponed the ordinary automatic compaction by an hour. The [holes](../decisions/space-admission.md) that are punched midway through the deletion
  ended the full state, so neither kind of compaction ran.
- **Fix:** A compaction that failed for lack of space is retried after 10 s, and an idle store thread wakes for that. Other failures still wait for an hour.
- **Other callers of the same rule:** a failed `cluster compact` sets the same time, and has the same fix.
- **Cost:** A node whose store needs a compaction that does not fit logs a warning every 10 s instead of every hour, as a full node already did. Such an attempt ends at the check of the space, before it copies anything.
- **Test:** `compaction_that_lacked_space_is_retried_at_the_reclamation_interval`. It covers the interval; the whole scenario needs a small file system.
