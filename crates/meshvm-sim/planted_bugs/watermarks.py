"""Planted bugs in the evidence that a disk has gone back in time, and in what a follower can salvage."""

from . import Bug, Edit, plant_in_audit

TRACKER = "raft/watermarks.rs"
OUTLAST_TEST = "watermarks_outlast_a_power_cut_and_later_processes_of_the_old_disks"
UNSYNCED_TEST = "power_cut_that_drops_unsynced_records_needs_no_operator"


def plant_for_test(test_name: str, path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name, test_targets=("--package", "meshvm-sim", "--lib"))


BUGS = {
    "audit-ignores-old-disks": plant_in_audit(
        "recovery/audit.rs",
        ".map(|voters| count_old_disks(voters))",
        ".map(|voters| count_old_disks(voters).min(0))",
    ),
    "watermarks-are-not-relayed": plant_for_test(
        "peer_of_one_old_disk_exposes_both", "node/watermarks.rs", "if watermark.is_some() {", "if false {"
    ),
    "rejoin-drops-relayed-watermarks": plant_for_test(
        "rejoin_returns_the_watermarks_that_the_old_disk_has_relayed",
        TRACKER,
        "in evidence.peer_watermarks {",
        "in evidence.peer_watermarks.into_iter().take(0) {",
    ),
    "latest-watermark-only": plant_for_test(
        OUTLAST_TEST, TRACKER, "!has_caught_up || other >= process", "other >= process"
    ),
    "watermarks-are-not-logged": plant_for_test(
        OUTLAST_TEST, TRACKER, "self.changed_nodes.is_empty() || now < self.next_log_time", "true"
    ),
    "timeline-without-end-positions": plant_for_test(
        OUTLAST_TEST,
        "wire/watermark.rs",
        "*end_position = position.min(*end_position)",
        "drop((end_position, position))",
    ),
    "supersession-before-confirmation": plant_for_test(
        OUTLAST_TEST, "node/watermarks.rs", "&& replica.group.has_applied_confirmation()", ""
    ),
    "supersession-after-one-shard": plant_for_test(
        "shard_that_is_accepted_does_not_erase_the_evidence_for_another",
        "node/watermarks.rs",
        "self.replicas.values().all(is_current)",
        "self.replicas.values().any(is_current)",
    ),
    "no-supersession": plant_for_test(
        "power_cut_after_two_rebuilds_needs_no_operator",
        "node/watermarks.rs",
        "self.replicas.values().all(is_current)",
        "false && self.replicas.values().all(is_current)",
    ),
    "watermark-before-timeline-sync": plant_for_test(UNSYNCED_TEST, TRACKER, "&& self.is_timeline_durable(disk)", ""),
    "watermark-of-unsynced-position": plant_for_test(UNSYNCED_TEST, TRACKER, "disk.synced_position.min(end)", "end"),
    "rejoin-ignores-watermarks": plant_for_test(
        "old_disk_beside_a_restart_needs_the_operator_on_three_nodes",
        TRACKER,
        "self.detect_rollback(&evidence.watermarks, disk);",
        "let _ = disk;",
    ),
    "old-disk-needs-no-witness": plant_for_test(
        "old_disk_beside_a_restart_needs_the_operator_on_three_nodes",
        "node/messages.rs",
        "if self.raft_services.watermarks.timeline.is_rolled_back {",
        "if false {",
    ),
    "silent-voter-counts-as-current": plant_for_test(
        "voter_that_fails_after_its_rejoin_is_judged_by_its_timeline",
        "recovery/rollback_check.rs",
        "raft_services.watermarks.may_be_rolled_back(node, &check.watermarks)",
        "false",
    ),
    "salvage-mark-needs-current-leader": plant_for_test(
        "follower_can_salvage_an_entry_whose_epoch_or_leader_it_drops_within_the_same_step",
        "raft/salvage.rs",
        "self.last_appender?;",
        "(self.epoch(), self.get_last_leader().filter(|&leader| leader != context.node)?);",
    ),
}
