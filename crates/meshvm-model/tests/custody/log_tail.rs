//! The rules for the end of the log pass an exhaustive search, and fail it when one is removed.

use meshvm_model::LogTailDefect::*;
use meshvm_model::{
    INTACT_DISK_HAS_SYNCED_ENTRY, INTACT_LEADER_SALVAGES_RELEASED_ENTRY, LogTailModel, POWER_CUT_NEEDS_NO_OPERATOR,
    REMAINING_DISKS_HAVE_RELEASED_ENTRY, SERVING_SHARD_HAS_RELEASED_ENTRY,
};
use stateright::{Checker, Model};

#[test]
fn one_sync_per_group_commit_keeps_every_released_entry() {
    let checker = LogTailModel { defect: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_the_log_tail_is_needed() {
    for (defect, property) in [
        (NoIntendedEnd, INTACT_DISK_HAS_SYNCED_ENTRY),
        (NoIntendedEnd, SERVING_SHARD_HAS_RELEASED_ENTRY),
        (VolatileVerdict, SERVING_SHARD_HAS_RELEASED_ENTRY),
        (UncertainCountsAsBlank, POWER_CUT_NEEDS_NO_OPERATOR),
        (UncertainServesBesideBlank, SERVING_SHARD_HAS_RELEASED_ENTRY),
        (UncertainServesWithoutNode, REMAINING_DISKS_HAVE_RELEASED_ENTRY),
        (ReleaseWithoutCommitRecord, SERVING_SHARD_HAS_RELEASED_ENTRY),
        (ReleaseWithoutCommitRecord, INTACT_LEADER_SALVAGES_RELEASED_ENTRY),
    ] {
        let checker = LogTailModel { defect: Some(defect) }.checker().spawn_bfs().join();
        println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
    }
}
