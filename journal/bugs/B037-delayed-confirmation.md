# B37: A delayed message cancels the mark of an unconfirmed shard

The project's own find, left open in [unconfirmed shards](../decisions/unconfirmed-shards.md#reused-generations). Two old disks raised a generation that their lost
history had confirmed. A heartbeat that the leader of that history had sent before its restart then confirmed the mark, without an audit.

**Cause.** A replica could not tell a message of its current leader from one of an earlier process of that node.

**Fix.** A consensus message names its [sender's process](B025-replaced-machine-returns.md) and its recipient's. A node ignores it if the sender is
superseded and, except for rejoin queries, if it is meant for an earlier process. The second rule also holds if all three disks are old. So the
set of random ids in every message, which that entry proposed, was not needed.

**Test.** `delayed_confirmation_from_the_leader_of_a_lost_history_does_not_cancel_the_mark`. The earlier rules against stale confirmations and votes stay,
and their tests now give the delayed message current process ids. `delayed_confirmation.rs` in `meshvm-model` shows that both checks are needed.

**Cost.** None beyond that of the process ids.
