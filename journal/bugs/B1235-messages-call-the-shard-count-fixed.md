# B1235: Messages call the shard count fixed

- **Found by:** running the examples of the manual, before resharding was released.
- **Symptom:** After a reshard from 12 to 20 shards, `cluster up --shards 20` said that the cluster has 12. The help of `node start --shards`, and its error for another count, said that the count cannot change.
- **Cause:** `--shards` is part of the cluster id, so it must keep its first value. The messages took that value for the present count.
- **Fix:** They say that it is the count with which the cluster was created, and name `cluster reshard`.
- **Test:** `help_of_the_initial_shard_count_names_the_command_that_changes_it`, and the refusals of `--shards`, in `crates/meshvm/tests/cluster.rs`.
