# B204: One crash stalls shards, because a node that was rebuilt earlier rejoins again

Found by the independent test of the [fencing of processes](bug-replaced-machine-returns.md), which had caused it. A node returned empty and got shards with
other peers. When a later rebuild brought it to a former peer, that refused it. It rejoined all its shards, also those of the dead node, which stalled.

**Cause.** An empty disk started with generation 1, below the one that its former peers had logged.

**Fix.** Its first generation is the Unix time, so former peers admit it at once. The late rejoin remains possible if the node returns with an old copy
that lacks a restart, or with a clock that is behind the first start of the lost disk. `cluster accept-disks --without-node` then ends the stall without a loss.

**Test.** `empty_disk_outranks_all_earlier_processes_without_a_takeover`.

**Cost.** None.
