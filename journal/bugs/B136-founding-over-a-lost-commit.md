# B136: `cluster init` founds a shard that has lost its first commit

The project's own find, by the model, which then excluded the case. Two founders committed a write and lost their disks while `cluster init` still ran.
The third had no entry, so the shard started again without the write.

**Cause.** A shard served before anything on the third disk showed that it had begun.

**Fix.** A new shard serves only once all three disks have an entry. Until then its replicas count as recovering, so `cluster init` and `cluster wait` wait for that.

**After the loss of every disk,** the nodes have the same files and arguments as new ones, so nothing can refuse `cluster init`. The new cluster has
[its own founding id](B206-directory-returns-after-restore.md), so no node, import or scan of the old one takes it for theirs
(`initialization_does_not_reuse_the_id_of_a_cluster_that_has_lost_all_disks`). The `cluster_id` still names the members, since nodes need it before the founding.

**Tests.** `initialization_loses_no_commit_only_if_a_new_shard_waits_for_all_disks` in the model, and
`initialization_does_not_found_a_shard_that_has_lost_a_confirmed_write`.

**Cost.** A node that fails before `cluster init` has returned stalls its shards until it is back.
