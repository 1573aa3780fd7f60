# B993: Old disks serve while the nodes with the evidence are missing

- **Found by:** the second reading of the simulator's check of rollbacks, before any release.
- **Symptom:** After two disks had gone back, a shard served without confirmed writes while several nodes were cut off, or while the only other node of four was. Before the [audit beside a stalled shard](../decisions/stalled-witnesses.md) it waited for them.
- **Cause:** A round needed two replicas of each shard, however many nodes that left out.
- **Fix:** One node may be missing, all other members must answer, and one of those must be a peer of the shard's voters without being one (rules 11 and 13).
- **Tests:** `no_shard_serves_while_a_second_member_is_silent`, `old_disks_do_not_serve_while_their_only_outside_peer_is_missing` and `only_one_node_may_be_silent_or_awaited`.

## The remainder

- **Found by:** independent testers, on five node processes. Four returned with block-level snapshots and the fifth stayed down. After 5 s, the repeat of a call that had returned 3 ran again and returned 2.
- **Cause:** The fix above still let shards serve without one node, which had the only evidence.
- **Fix and cost:** [The mechanism is deleted](../decisions/waiting-for-a-missing-node.md), and with it the simulator's excuse for a missing node and the tests that are named above.
- **Other callers of the same rule:** Only `accept-disks --force` and `cluster recover` now confirm a shard without all leaders.
- **Tests:** `old_disks_do_not_serve_while_the_only_node_with_evidence_is_missing`, `shards_wait_for_a_node_that_is_missing_after_a_power_cut_and_one_command_resumes_them`, and for the data of version 4
  `deferred_comparison_of_version_4_stalls_its_shard_until_the_node_returns`, `deferred_comparison_of_version_4_finds_a_transfer_that_only_the_missing_disk_has` and `transfer_that_waits_for_a_deferred_comparison_hides_no_lost_one`.
