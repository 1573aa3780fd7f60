# B1206: the log did not shrink with a small `--checkpoint-log-size`

**Symptom.** After a cluster with `--checkpoint-log-size 16MiB` had grown from 3 to 9 nodes, each first node had a store of 23 MiB, and a log of up to about 100 MiB. They kept 0.64 of their disk space in one run, and 0.45 in another.

**Cause.** Only whole segments are freed, and a segment had 64 MiB whatever that setting was.

**Fix.** A segment has at most `--checkpoint-log-size`, and at least 1 MiB. The default of 1 GiB is not affected.

**Test.** `checkpoints_free_the_log_if_their_interval_is_less_than_the_default_segment`.
