"""Planted bugs in the rules that keep a disk from filling up."""

from . import Bug, Edit

IMPORT_TEST = "import_is_refused_at_the_reserve_of_any_replica_until_space_returns"
LAUNCH_TEST = "full_disk_admits_only_repeated_launches_and_programs_that_only_delete"
PAUSE_TEST = "running_program_pauses_at_half_the_reserve_and_then_continues_or_is_cancelled"
CATCH_UP_TEST = "replica_that_has_missed_more_than_fits_catches_up_once_space_returns"
CANCELLATION_TEST = "copy_is_cancelled_if_its_node_loses_the_space"
HALF_RESERVE_TEST = "new_jobs_and_undos_are_refused_below_half_the_reserve"
TWICE_TEST = "merge_into_the_base_stores_few_new_records_twice"
MODEL_TEST = "reads_and_pinned_sets_match_the_model"
SPACE = "context/disk_space.rs"
UNMEASURED_CHECKPOINT = Edit("node/checkpoint_plan.rs", "if overhead_bytes +", "if true || overhead_bytes +")


def plant_for_test(test_name: str, path: str, old: str, new: str = "") -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name)


def plant_for_process_test(test_name: str, path: str, old: str, new: str = "") -> Bug:
    targets = ("--package", "meshvm", "--test", "operations")
    return Bug((Edit(path, old, new),), test_name=f"full_disks::{test_name}", test_targets=targets)


def plant_in_merge(test_name: str, old: str, new: str = "") -> Bug:
    targets = ("--package", "meshvm-sorted-files", "--test", "engine")
    return Bug((Edit("merge.rs", old, new, "meshvm-sorted-files"),), test_name=test_name, test_targets=targets)


BUGS = {
    "new-job-ignores-a-full-disk": plant_for_process_test(
        HALF_RESERVE_TEST, "leader/requests/catalog.rs", "if may_add_job &&", "if false && may_add_job &&"
    ),
    "undo-ignores-a-full-disk": plant_for_process_test(
        HALF_RESERVE_TEST,
        "leader/requests/jobs.rs",
        "if request.mode == UndoMode::Revert { check_disk_space(shard.id, SpaceUse::Programs, context)?; }",
    ),
    "restore-ignores-a-full-disk": plant_for_process_test(
        "restore_of_jobs_without_records_is_refused",
        "leader/requests/operations.rs",
        "check_disk_space(shard.id, SpaceUse::NewData, context)?;",
    ),
    "import-ignores-a-full-disk": plant_for_test(
        IMPORT_TEST, "leader/records/imports.rs", "check_disk_space(shard.id, SpaceUse::NewData, context)?;"
    ),
    "leader-ignores-the-disks-of-followers": plant_for_test(
        IMPORT_TEST, SPACE, ".chain(peers)", ".chain(peers.filter(|_| !IS_PLANTED))"
    ),
    "full-disk-outlives-its-node": plant_for_test(
        "full_disk_of_a_dead_replica_refuses_nothing", SPACE, "now - *time < ESTIMATE_LIFETIME", "now >= *time"
    ),
    "launch-ignores-a-full-disk": plant_for_test(
        LAUNCH_TEST, "leader/jobs/launches.rs", "if only_deletes {", "if true {"
    ),
    "stops-ignore-a-full-disk": plant_for_test(
        PAUSE_TEST, "leader/custody/inbox.rs", "!context.space.is_paused(shard.id)", "true"
    ),
    "long-stops-ignore-a-full-disk": plant_for_test(
        "paused_shard_gives_no_queued_stop_to_a_worker",
        "node/scheduling.rs",
        "!context.space.is_paused(shard)",
        "shard.0 < u32::MAX",
    ),
    "full-disk-pauses-a-cancelled-job": plant_for_test(
        PAUSE_TEST, "state/mod.rs", "(false, true) => SpaceUse::Cancellation", "(false, true) => SpaceUse::Programs"
    ),
    "follower-appends-to-a-full-disk": plant_for_test(
        CATCH_UP_TEST, "raft/group.rs", "|| context.admit_entries(", "|| false && context.admit_entries("
    ),
    "leader-appends-to-a-full-disk": plant_for_test(
        "leader_without_space_resigns_and_the_others_serve",
        "leader/tail/mod.rs",
        "match context.admit_entries(byte_count as u64, || true) {",
        "match EntryAdmission::Admitted {",
    ),
    "checkpoint-ignores-copied-pages": plant_for_test(
        "bound_of_scattered_deletions_has_a_page_per_key",
        "store/checkpoint_size.rs",
        "self.measure_entry(page_bytes) + PAGE_COUNT_PER_WRITE * page_bytes",
        "self.measure_entry(page_bytes)",
    ),
    "checkpoint-is-not-measured": Bug((UNMEASURED_CHECKPOINT,), test_name="nearly_full_node_starts_serves_and_deletes"),
    "deletion-is-not-divided": Bug(
        (
            UNMEASURED_CHECKPOINT,
            Edit(SPACE, "limits.fold(bytes_max as u64, u64::min)", "limits.fold(bytes_max as u64, u64::max)"),
        ),
        test_name="job_and_feed_with_scattered_history_are_deleted_on_full_disks",
    ),
    "entry-awaits-a-checkpoint-that-is-not-due": plant_for_test(
        "large_entry_waits_only_for_a_checkpoint_that_is_due", SPACE, "&& (frozen_bytes > 0 ||", "&& (true ||"
    ),
    "partial-checkpoint-stores-keys-that-a-replay-reads": plant_for_test(
        "restart_after_a_partial_checkpoint_loses_and_revives_no_key",
        "store/checkpoint_size.rs",
        "!self.is_new && keys::may_be_stored_early(self.key)",
        "!self.is_new && !keys::is_record(self.key)",
    ),
    "partial-checkpoint-stores-new-keys": plant_for_test(
        "restart_after_a_partial_checkpoint_loses_and_revives_no_key",
        "store/checkpoint_size.rs",
        "!self.is_new && keys::may_be_stored_early(self.key)",
        "keys::may_be_stored_early(self.key)",
    ),
    "queued-programs-get-stops-on-a-full-disk": plant_for_test(
        "queued_programs_are_deleted_in_less_space_than_their_stops_would_take",
        "leader/jobs/launcher.rs",
        "if may_cancel_ranges(",
        "if false && may_cancel_ranges(",
    ),
    "joins-ignore-a-full-disk": plant_for_test(
        "joins_wait_for_disk_space_unless_their_job_is_cancelled",
        "leader/children/joins.rs",
        "context.has_shard_room(",
        "true || context.has_shard_room(",
    ),
    "disk-estimate-omits-the-entries-of-a-step": plant_for_test(
        "follower_counts_the_entries_that_arrive_in_one_step", SPACE, "+ 2 * self.memory.unlogged_bytes"
    ),
    "disk-estimate-omits-the-values-in-the-log": plant_for_test(
        "results_leave_room_for_their_copy_while_a_checkpoint_is_slow", SPACE, "as u64 + log_bytes", "as u64"
    ),
    "snapshot-fills-the-disk": Bug(
        (
            Edit("raft/snapshot.rs", "|| !context.has_disk_room(SpaceUse::Snapshot, 0)", ""),
            Edit("raft/snapshot.rs", "let has_room = reservations", "let has_room = true || reservations"),
        ),
        test_name=CATCH_UP_TEST,
    ),
    "snapshots-share-the-free-space": plant_for_test(
        "snapshots_that_fit_only_one_at_a_time_are_all_copied",
        "raft/snapshot.rs",
        "missing_bytes + reservations.values().sum::<u64>()",
        "0",
    ),
    "purge-reads-all-results-in-one-step": plant_for_test(
        "step_of_a_purge_reads_a_bounded_part_of_the_results", "leader/jobs/purge.rs", "read_bytes > BATCH_BYTES ||"
    ),
    "queued-children-get-stops-on-a-full-disk": plant_for_test(
        "wide_tree_is_cancelled_on_full_disks",
        "leader/jobs/cancellations.rs",
        "if serials.is_empty() {",
        "if serials.is_empty() || parent.is_some() {",
    ),
    "merge-keeps-its-deltas": plant_in_merge(
        TWICE_TEST, "let mut end_key = self.next_key.clone();", "let mut end_key = vec![];"
    ),
    "merge-lets-an-older-delta-hide-the-base": plant_in_merge(MODEL_TEST, "end_key.clone_from(&file.first_key);"),
    "requested-merge-is-forgotten": plant_in_merge(
        "requested_merge_begins_again_after_a_file_has_joined_the_base", "|merge| merge.is_requested", "|_| false"
    ),
    "placement-ignores-disk-space": plant_for_test(
        "copy_starts_only_if_it_leaves_more_than_the_reserve",
        "membership/placement.rs",
        "self.capacity.has_room(node, SpaceUse::NewReplica, byte_count)",
        "self.capacity.has_room(node, SpaceUse::NewReplica, 0)",
    ),
    "copy-continues-without-disk-space": plant_for_test(
        CANCELLATION_TEST, "membership/placement.rs", "planner.cancel_copies_without_room(shard);"
    ),
}
