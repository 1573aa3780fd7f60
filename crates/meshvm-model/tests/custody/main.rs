//! The protocol passes an exhaustive search, and fails it when a mechanism is removed.

mod delegates;
mod forks;
mod founding;
mod installation;
mod late_batch;
mod log_tail;
mod range_move;
mod read_cache;
mod running_cut;
mod salvage;
mod upgrade;
mod watermarks;
mod writer_fence;

use meshvm_model::{
    CustodyModel, Defect, EACH_STOP_COMMITS_ONCE, GHOSTS_ARE_REBUILDABLE, RESULT_IS_REPORTED_ONCE,
    STATE_MATCHES_UNINTERRUPTED_RUN, find_stuck_state,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: CustodyModel = CustodyModel {
    stop_count: 3,
    fault_count_max: 1,
    network_capacity: 1,
    is_fetching: false,
    is_recovering: false,
    defect: None,
};
const FETCHING_MODEL: CustodyModel = CustodyModel { stop_count: 2, is_fetching: true, ..MODEL };
const RECOVERING_MODEL: CustodyModel = CustodyModel { stop_count: 2, fault_count_max: 0, is_recovering: true, ..MODEL };

fn assert_safe(model: CustodyModel) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_counterexample(defect: Defect, property: &'static str) {
    let (is_fetching, is_recovering) = (defect == Defect::NoVersionCheck, defect == Defect::NoIncarnationCheck);
    let model = CustodyModel { defect: Some(defect), is_fetching, is_recovering, ..MODEL };
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{defect:?} violates {property:?} in {} steps: {actions:?}", actions.len());
}

#[test]
fn protocol_is_safe() {
    assert_safe(MODEL);
    assert_safe(CustodyModel { stop_count: 2, fault_count_max: 2, ..MODEL });
    assert_safe(CustodyModel { stop_count: 2, network_capacity: 2, ..MODEL });
}

#[test]
fn fetch_is_safe_and_completes_without_its_delegate() {
    assert_safe(FETCHING_MODEL);
    assert_eq!(find_stuck_state(&CustodyModel { fault_count_max: 0, ..FETCHING_MODEL }), None);
}

#[test]
fn fetched_stop_commits_a_stale_read_without_the_version_check() {
    assert_counterexample(Defect::NoVersionCheck, STATE_MATCHES_UNINTERRUPTED_RUN);
}

#[test]
fn completion_stays_reachable() {
    assert_eq!(find_stuck_state(&CustodyModel { stop_count: 2, ..MODEL }), None);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn fetch_is_safe_within_larger_bounds() {
    assert_safe(CustodyModel { stop_count: 3, ..FETCHING_MODEL });
    assert_safe(CustodyModel { fault_count_max: 2, ..FETCHING_MODEL });
    assert_eq!(find_stuck_state(&FETCHING_MODEL), None);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn protocol_is_safe_within_larger_bounds() {
    assert_safe(CustodyModel { fault_count_max: 3, ..MODEL });
    assert_safe(CustodyModel { fault_count_max: 2, network_capacity: 2, ..MODEL });
    assert_eq!(find_stuck_state(&CustodyModel { fault_count_max: 2, ..MODEL }), None);
}

#[test]
#[ignore = "is slow; run it with --release after a change to the protocol"]
fn recovery_is_safe_within_larger_bounds() {
    assert_safe(CustodyModel { fault_count_max: 1, ..RECOVERING_MODEL });
    assert_safe(CustodyModel { is_fetching: true, ..RECOVERING_MODEL });
}

#[test]
fn stop_commits_twice_without_deduplication() {
    assert_counterexample(Defect::NoDeduplication, EACH_STOP_COMMITS_ONCE);
}

#[test]
fn zombie_commits_a_stale_read_without_the_epoch_check() {
    assert_counterexample(Defect::NoEpochCheck, STATE_MATCHES_UNINTERRUPTED_RUN);
}

#[test]
fn result_is_wrong_when_the_offer_precedes_the_commit() {
    assert_counterexample(Defect::OfferBeforeCommit, RESULT_IS_REPORTED_ONCE);
}

#[test]
fn state_is_lost_when_links_are_collected_early() {
    assert_counterexample(Defect::EarlyLinkCollection, GHOSTS_ARE_REBUILDABLE);
}

#[test]
fn input_is_lost_when_the_home_deletes_it_before_the_result() {
    assert_counterexample(Defect::EarlyInputDeletion, GHOSTS_ARE_REBUILDABLE);
}

#[test]
fn recovery_repeats_no_stop_and_no_result() {
    assert_safe(RECOVERING_MODEL);
}

#[test]
fn recovered_shard_repeats_a_stop_without_the_incarnation_check() {
    assert_counterexample(Defect::NoIncarnationCheck, EACH_STOP_COMMITS_ONCE);
}

#[test]
fn program_is_stuck_without_revival() {
    assert!(find_stuck_state(&CustodyModel { stop_count: 2, defect: Some(Defect::NoRevival), ..MODEL }).is_some());
}
