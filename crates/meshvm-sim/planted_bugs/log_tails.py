"""Planted bugs in the segment header, and in the rules for a log whose last group commit is incomplete."""

from . import Bug, Edit

LOCKSTEP_TESTS = ("--package", "meshvm-sim", "--lib")
LOG_TESTS = ("--package", "meshvm-storage", "--test", "log")
PROCESS_TESTS = ("--package", "meshvm", "--test", "disk_failures")
BLANK_TEST = "uncertain_disk_beside_a_blank_one_needs_the_operator_despite_a_witness"
CATCH_UP_TEST = "disk_is_uncertain_until_all_its_replicas_have_caught_up"
VERDICT_TEST = "uncertain_verdict_outlasts_restarts_and_segments_until_it_is_cleared"
DROPPED_WRITES_TEST = "logs_that_lose_their_unsynced_writes_are_uncertain_until_they_have_caught_up"


def plant_in_core(test_name: str, path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name, test_targets=LOCKSTEP_TESTS)


def plant_in_log(test_name: str, path: str, old: str, new: str, test_targets: tuple[str, ...] = LOG_TESTS) -> Bug:
    return Bug((Edit(f"log/{path}", old, new, "meshvm-storage"),), test_name=test_name, test_targets=test_targets)


BUGS = {
    "import-without-commit-record": plant_in_core(
        "acknowledged_import_survives_damage_to_the_last_group_commit_of_all_disks",
        "state/command.rs",
        "Self::Write(writes) => !writes.0.is_empty(),",
        "Self::Write(_) => false,",
    ),
    "launch-without-commit-record": plant_in_core(
        "acknowledged_launch_survives_damage_to_the_last_group_commit_of_all_disks",
        "state/command.rs",
        "Self::Acknowledge(_) | Self::CollectLinks(_) => false,",
        "Self::Acknowledge(_) | Self::CollectLinks(_) | Self::Launch { .. } => false,",
    ),
    "uncertain-disk-counts-as-intact": plant_in_core(
        BLANK_TEST, "raft/rejoin.rs", "peer != node && get_disk(peer).has_uncertain_tail", "peer != node && false"
    ),
    "uncertain-disk-counts-as-lost": plant_in_core(
        "torn_group_commits_on_all_disks_need_no_operator",
        "raft/rejoin.rs",
        "is_suspect((node, get_disk(node))) && has_uncertain_peer(node)",
        "has_uncertain_peer(node)",
    ),
    "uncertainty-ends-after-one-shard": plant_in_core(
        CATCH_UP_TEST, "node/watermarks.rs", "if has_caught_up { context.disk.log", "if true { context.disk.log"
    ),
    "uncertainty-never-ends": plant_in_core(
        CATCH_UP_TEST, "node/watermarks.rs", "if has_caught_up { context.disk.log", "if false { context.disk.log"
    ),
    "without-node-accepts-uncertain-disk": Bug(
        (
            Edit("disk_acceptance.rs", "!options.accepts_uncertain_tails", "false", "meshvm-protocol"),
            Edit("recovery/audit.rs", "!request.accepts_uncertain_tails", "false"),
        ),
        test_name=DROPPED_WRITES_TEST,
        test_targets=PROCESS_TESTS,
    ),
    "header-has-no-intended-end": plant_in_log(
        DROPPED_WRITES_TEST, "writer.rs", "intended_end: self.position,", "intended_end: start,", PROCESS_TESTS
    ),
    "replay-ignores-intended-end": plant_in_log(
        "power_cut_that_drops_any_sectors_of_a_sync_keeps_the_earlier_records",
        "replay.rs",
        "|| position < self.header.intended_end",
        "",
    ),
    "uncertain-verdict-is-volatile": plant_in_log(
        VERDICT_TEST, "replay.rs", "from_synced_end(position, is_uncertain)", "from_synced_end(position, false)"
    ),
    "header-stays-open-after-sync": plant_in_log(
        "damage_to_the_last_synced_record_is_reported",
        "writer.rs",
        "SegmentHeader::from_synced_end(self.position, self.is_uncertain).write_to(&self.segment)?;",
        "",
    ),
    "invalid-header-counts-as-intact": plant_in_log(
        "damaged_header_makes_the_tail_uncertain_and_loses_no_record",
        "segment_header.rs",
        "Self { is_uncertain: true, ..spare }",
        "Self { is_uncertain: false, ..spare }",
    ),
    "zeroed-segment-counts-as-uncertain": plant_in_log(
        "zeroed_segment_is_reported_although_the_replay_starts_after_the_sync_marker",
        "replay.rs",
        "if header.is_uncertain && synced_end > last_segment.start {",
        "if false {",
    ),
    "sync-marker-misses-a-segment": plant_in_log(
        "any_missing_segment_is_reported",
        "writer.rs",
        "if start == self.segment.start {",
        "if start == self.segment.start && start == 0 {",
    ),
    "sync-marker-is-not-synced": plant_in_log(
        "first_group_commit_of_a_segment_syncs_the_sync_marker",
        "writer.rs",
        "self.sync_marker.sync_position(self.position)?;",
        "self.sync_marker.advance_position(self.position)?;",
        PROCESS_TESTS,
    ),
    "idle-log-is-not-synced": plant_in_log(
        "idle_log_syncs_its_header_once",
        "writer.rs",
        "self.header_sync_time = Some(start + duration + HEADER_SYNC_DELAY);",
        "",
    ),
}
