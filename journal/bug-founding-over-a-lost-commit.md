# B136: `cluster init` founds a shard that has lost its first commit

The project's own find, by the model, which then excluded the case. Two founders committed a write and lost their disks while `cluster init` still ran.
The third had no entry, so the shard started again without the write.

**Cause.** A shard served before anything on the third disk showed that it had begun.

**Fix.** A new shard serves only once all three disks have an entry. Until then its replicas count as recovering, so `cluster init` and `cluster wait` wait for that.

**What stays.** After the loss of every disk, `cluster init` founds an empty cluster with the old id. The nodes then have the same files and arguments as new
ones, so nothing can refuse the command. A surviving node of the old cluster is the only evidence. Its later map stalls the new metadata shard, which is
right: that cluster has lost data. `--cluster-name` starts a different one.
A second reader agreed that the command cannot be refused. A random founding nonce would give the new cluster another id; that was not attempted.
The expected failure is `initialization_does_not_reuse_the_id_of_a_cluster_that_has_lost_all_disks`.

**Tests.** `initialization_loses_no_commit_only_if_a_new_shard_waits_for_all_disks` in the model, and
`initialization_does_not_found_a_shard_that_has_lost_a_confirmed_write`.

**Cost.** A node that fails before `cluster init` has returned stalls its shards until it is back.
