# B261: writers that waited for one long stop stalled every shard of their node

- **Found by:** the independent test of histories under load.
- **Symptom:** 8 jobs of 300 programs with 64 KB each wrote a record that a protected long stop had read. Programs on other partitions
  then had no result after 30 s, also after `job cancel`.
- **Cause:** Once the pool of blocked states was full, a parked state stayed in the inbox, limited only per job and partition.
- **Fix:** Such a state is dropped, and requested again when the protection ends or a waiting job is cancelled. It still counts against
  its queue's share, so further states wait at their senders.
- **A regression of that:** With its inbox empty, the leader then requested 53 MB at once from one node, whose link queues 32 MiB. The
  dropped states came after 25 s, because the long waits had raised the timeouts. So a node requests at most a fortieth of its budget from one peer.
  A twentieth still lost states, since a link counts a batch until all of it is written.
- **Test:** `writers_that_wait_for_a_long_stop_leave_the_inbox_to_other_jobs`.
- **Cost:** The state is sent twice, and the next protected run does not wait for it.
