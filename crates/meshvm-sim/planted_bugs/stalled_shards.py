"""Planted bugs in the audit beside a stalled shard. journal/decisions/stalled-witnesses.md numbers the rules."""

from . import Bug, Edit

QUORUM_TEST = "stalled_shard_is_consistent_if_all_of_a_quorum_are_current_and_one_is_not_contradicted"
RETURN_TEST = "transfer_that_only_the_missing_disk_has_stalls_its_source_once_that_disk_returns"
JOB_TEST = "later_job_does_not_hide_a_lost_one_that_only_the_missing_node_knows"
MAP_TEST = "later_map_does_not_hide_a_lost_one_that_only_the_missing_node_has"


def plant_for_test(test_name: str, path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name)


BUGS = {
    # Rule 1
    "stalled-replica-reports-only-applied-entries": plant_for_test(
        "unapplied_entry_of_a_stalled_shard_contradicts_its_source",
        "raft/raft_log.rs",
        "for (id, data) in self.iter_unapplied() {",
        "for (id, data) in self.iter_unapplied().take(0) {",
    ),
    # Rule 2
    "old-disk-answers-for-a-stalled-shard": plant_for_test(
        "old_disk_does_not_answer_for_a_stalled_shard",
        "raft/rejoin.rs",
        "rejoin.obstacle.is_none() && !rejoin.is_copy",
        "rejoin.obstacle.is_none()",
    ),
    # Rule 3
    "one-replica-answers-for-a-stalled-shard": plant_for_test(
        QUORUM_TEST,
        "recovery/round.rs",
        "stall.voters.iter().map(get_stall)",
        "stall.voters.iter().take(1).map(get_stall)",
    ),
    # Rule 4
    "stalled-replica-ignores-contradictions": plant_for_test(
        "no_shard_serves_if_another_contradicts_both_replicas_of_a_stalled_one",
        "recovery/audit.rs",
        "stall.is_contradicted = true",
        "stall.is_contradicted = false",
    ),
    # Rule 5
    "stalled-shard-is-an-intact-witness": plant_for_test(
        "stalled_shard_is_no_intact_witness_for_a_shard_with_an_empty_disk",
        "recovery/round.rs",
        "self.leaderless_shards.extend(",
        "self.has_intact_witness = true; self.leaderless_shards.extend(",
    ),
    # Rule 6
    "stalled-shard-gets-offers": plant_for_test(
        "shards_with_all_their_disks_serve_and_keep_their_transfers_for_the_stalled_ones",
        "leader/custody/outbox.rs",
        "self.blocked_destinations.contains(&destination)",
        "self.blocked_destinations.contains(&destination) && false",
    ),
    "deferred-comparison-uses-the-current-ledger": plant_for_test(
        RETURN_TEST,
        "state/incarnation.rs",
        ".get(&destination).copied();",
        ".get(&destination).copied().filter(|_| false);",
    ),
    # Rule 8
    "watermarks-are-superseded-beside-a-missing-node": plant_for_test(
        "watermarks_of_the_missing_node_stall_a_shard_once_it_returns",
        "node/watermarks.rs",
        "&& replica.shard.ledger.deferred_comparisons.is_empty()",
        "",
    ),
    # Rule 9
    "stalled-replica-counts-without-its-verdict": plant_for_test(
        QUORUM_TEST, "recovery/round.rs", "all(|stall| stall.is_current)", "any(|stall| stall.is_current)"
    ),
    # Rule 10
    "resumed-shard-serves-before-it-was-heard": Bug(
        (Edit("node/messages.rs", "led_shards.push(shard);", "led_shards.extend(Some(shard).filter(|_| false));"),),
        test_name="resumed_shard_waits_for_the_others_to_hear_its_leader_while_further_shards_are_stalled",
    ),
    # Rule 11
    "shard-serves-beside-two-silent-members": plant_for_test(
        "no_shard_serves_while_a_second_member_is_silent",
        "recovery/round.rs",
        ".chain(silent_nodes)",
        ".chain(silent_nodes.take(0))",
    ),
    # Rule 12
    "provisional-witness-ends-an-audit": plant_for_test(
        "provisional_shard_is_awaited_again_once_all_leaders_have_answered",
        "recovery/round.rs",
        "self.unverified_shards.append(&mut self.provisional_shards);",
        "self.provisional_shards.clear();",
    ),
    # Rule 13
    "shard-serves-without-its-only-outside-peer": plant_for_test(
        "old_disks_do_not_serve_while_their_only_outside_peer_is_missing",
        "config.rs",
        "outside_peer_count_min: 1,",
        "outside_peer_count_min: 0,",
    ),
    # Rule 14
    "skipped-job-counts-as-assigned": plant_for_test(
        JOB_TEST, "leader/jobs/catalog/job_numbers.rs", ".filter(|_| is_provisional)", ".filter(|_| false)"
    ),
    "later-launch-hides-a-lost-job": plant_for_test(
        JOB_TEST, "state/incarnation.rs", ".truncate(JOB_SKIP_COUNT_MAX)", ".truncate(0)"
    ),
    # Rule 15
    "provisional-map-reuses-a-version": plant_for_test(
        MAP_TEST, "membership/authority.rs", "&& self.proposal.0 != replica.group.epoch() {", "&& false {"
    ),
    "restart-forgets-a-lost-map": plant_for_test(
        MAP_TEST, "node/startup.rs", "context.lost_map_version = self.lost_map_version;", ""
    ),
    "lost-map-is-not-reported": plant_for_test(
        MAP_TEST, "membership/mod.rs", "= context.lost_map_version {", "= context.lost_map_version.filter(|_| false) {"
    ),
}
