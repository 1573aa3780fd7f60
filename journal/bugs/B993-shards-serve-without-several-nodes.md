# B993: Old disks serve while the nodes with the evidence are missing

- **Found by:** the second reading of the simulator's check of rollbacks, before any release.
- **Symptom:** After two disks had gone back, a shard served without confirmed writes while several nodes were cut off, or while the only other node of four was. Before the [audit beside a stalled shard](../decisions/stalled-witnesses.md) it waited for them.
- **Cause:** A round needed two replicas of each shard, however many nodes that left out.
- **Fix:** One node may be missing, all other members must answer, and one of those must be a peer of the shard's voters without being one (rules 11 and 13).
- **Tests:** `no_shard_serves_while_a_second_member_is_silent`, `old_disks_do_not_serve_while_their_only_outside_peer_is_missing` and `only_one_node_may_be_silent_or_awaited`.
