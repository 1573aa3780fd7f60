//! Founding and the rejoin rule pass an exhaustive search, and fail it when a mechanism is removed.

use meshvm_model::{
    COMMITS_ARE_PERMANENT, DiskLosses, RejoinAction, RejoinCluster, RejoinDefect, RejoinModel, search_stuck_state,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: RejoinModel = RejoinModel {
    epoch_max: 2,
    entry_count_max: 2,
    fault_count_max: 2,
    disk_losses: DiskLosses::BeyondPromise,
    has_delayed_votes: false,
    defect: None,
};
const DELAYING_MODEL: RejoinModel = RejoinModel { epoch_max: 1, has_delayed_votes: true, ..MODEL };

fn assert_safe(model: RejoinModel) {
    let checker = model.checker().symmetry().threads(2).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_counterexample(model: RejoinModel) {
    let checker = model.checker().symmetry().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let actions = checker.assert_any_discovery(COMMITS_ARE_PERMANENT).into_actions();
    println!("{model:?} loses a commit after {} states: {actions:?}", checker.unique_state_count());
}

fn find_stuck_state(model: RejoinModel) -> Option<RejoinCluster> {
    search_stuck_state(&model, RejoinAction::is_protocol_step, RejoinCluster::can_elect_leader)
}

#[test]
fn no_commit_is_lost_silently() {
    assert_safe(MODEL);
    assert_safe(DELAYING_MODEL);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn no_commit_is_lost_silently_within_larger_bounds() {
    assert_safe(RejoinModel { epoch_max: 2, ..DELAYING_MODEL });
    assert_safe(RejoinModel { fault_count_max: 3, ..MODEL });
    assert_safe(RejoinModel { epoch_max: 3, entry_count_max: 3, ..MODEL });
}

#[test]
fn only_losses_beyond_the_promise_stall_the_shard() {
    let model = RejoinModel { epoch_max: 1, entry_count_max: 1, ..MODEL };
    assert_eq!(find_stuck_state(RejoinModel { disk_losses: DiskLosses::WithinPromise, ..model }), None);
    assert!(find_stuck_state(model).is_some());
}

#[test]
fn one_lost_disk_and_one_restart_lose_a_commit_without_the_nonce_of_a_vote() {
    let model = RejoinModel { defect: Some(RejoinDefect::NoVoteNonce), ..DELAYING_MODEL };
    assert_counterexample(RejoinModel { disk_losses: DiskLosses::WithinPromise, ..model });
}

#[test]
fn two_old_copies_can_lose_a_commit() {
    assert_counterexample(RejoinModel { disk_losses: DiskLosses::Unrestricted, ..MODEL });
}

#[test]
fn each_mechanism_is_needed() {
    use RejoinDefect::*;
    for defect in [OneAnswer, NoFloor, NoEpochAdoption, NoLossCount, NoPermission, NoEntryCheck, NoDataCheck] {
        assert_counterexample(RejoinModel { defect: Some(defect), ..MODEL });
    }
}
