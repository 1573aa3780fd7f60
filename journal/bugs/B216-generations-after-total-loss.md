# B216: After the recovery of a total loss, one directory that returns stalls every shard

Found by the independent test of recovery, and caused by the [fencing of processes](B025-replaced-machine-returns.md). The returned disk refused both live
peers. They rejoined together, which marked every shard until `cluster accept-disks`.

**Cause.** Empty disks began again with generation 1, which was not above that of the dead processes in the returned disk's table.

**Fix and test.** Those of [B204](B204-late-takeover.md): an empty disk's first generation is the Unix time. The reproducer then passed 4 of 4 runs. One random
sequence in 38 had the same stall without a total loss, and was not examined.

**Cost.** None.

**Check of the test.** `empty_disk_outranks_all_earlier_processes_without_a_takeover` fails when an empty disk begins with
generation 1.
