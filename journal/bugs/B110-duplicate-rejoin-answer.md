# B110: A delayed duplicate of a rejoin answer stalls a shard that has lost nothing

The project's own find, left open in [unconfirmed shards](../decisions/unconfirmed-shards.md#a-current-disk-that-counted-as-old). A current disk counted as an old
copy, and a cluster with one data shard waited for `cluster accept-disks`.

**Cause.** A peer that looked old was asked again, but a duplicate of its first answer passed for the second.

**Fix.** Queries and answers carry a round number. A restarted peer is old only if it lacks an entry that was known to be on all disks before that round began.

**Test.** `delayed_duplicate_of_an_answer_does_not_make_a_peer_an_old_copy`.

**Cost.** None. Such a peer [answers twice](B025-replaced-machine-returns.md) anyway.
