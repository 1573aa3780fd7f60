"""Planted bugs in change feeds."""

from . import Bug, Edit, plant, plant_in_recovery

PAGES = "leader/feeds/pages.rs"
TESTS = "lockstep_tests::feeds::"
RETENTION_TEST = "retention_ignores_a_jump_of_the_clock_and_then_refuses_the_snapshot_and_the_history"


def plant_for_test(path: str, old: str, new: str, test_name: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=TESTS + test_name)


BUGS = {
    "feed-begins-with-its-table": plant_in_recovery(
        "leader/feeds/membership.rs", "Some(placeholder) if !feed.definition.has_snapshot", "Some(placeholder) if false"
    ),
    "feed-repeats-writes-of-snapshot": plant(PAGES, "_ if write.clock < first_clock => None,", ""),
    "feed-accepts-expired-snapshot": plant_for_test(
        PAGES,
        "phase: SnapshotPhase::Stored { .. }, block_count,",
        "phase: SnapshotPhase::Stored { .. } | SnapshotPhase::Expired, block_count,",
        RETENTION_TEST,
    ),
    "feed-clock-counts-jumps": plant_for_test(
        "leader/tail/feeds.rs", ".min(Self::STEP_MAX)", ".max(Self::STEP_MAX * 0)", RETENTION_TEST
    ),
    "purge-ignores-feeds": plant("leader/history/purge.rs", "if is_in_feed ||", "if (is_in_feed && false) ||"),
    "feed-omits-corrections": plant_for_test(
        PAGES,
        "position < *end",
        "position < *end && false",
        "sum_after_the_snapshot_includes_a_delayed_add_of_the_snapshot",
    ),
    "feed-ignores-pending-decisions": plant_for_test(
        PAGES,
        "locks.iter_holders().next().is_some()",
        "locks.iter_holders().next().is_some() && false",
        "read_waits_for_the_decision_of_a_finished_program",
    ),
    "feed-ignores-block-checksum": plant_for_test(
        "leader/feeds/blocks.rs",
        "block.get_end() == end",
        "block.position == end.position",
        "cursor_is_refused_after_all_disks_went_back_in_time",
    ),
    "feed-installs-late-table": plant_for_test(
        "leader/feeds/membership.rs",
        "(table.generation, table.version) > (feeds.generation, feeds.version)",
        "true",
        "late_table_does_not_restore_a_deleted_feed",
    ),
}
