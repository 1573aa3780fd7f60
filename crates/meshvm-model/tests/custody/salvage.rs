//! The entries that a recovery applies pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::SalvageDefect::*;
use meshvm_model::{
    MovingSalvageDefect, MovingSalvageModel, QUORUM_SALVAGES_REPORTED_STOPS, SALVAGE_CONTRADICTS_NO_COMMIT,
    SALVAGE_KEEPS_REPORTED_ENTRIES, SalvageModel,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: SalvageModel = SalvageModel { epoch_count: 3, log_length_max: 2, defect: None };

#[test]
fn recovery_applies_the_reported_entries_and_no_replaced_one() {
    let checker = MODEL.checker().threads(4).spawn_dfs().join();
    println!("{MODEL:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_the_salvage_is_needed() {
    for (defect, property) in [
        (WholeLogCounts, SALVAGE_CONTRADICTS_NO_COMMIT),
        (EarlierEpochCounts, SALVAGE_CONTRADICTS_NO_COMMIT),
        (NoRejoin, SALVAGE_CONTRADICTS_NO_COMMIT),
        (ReceivedEntriesIgnored, SALVAGE_KEEPS_REPORTED_ENTRIES),
        (ReportBeforeCommitRecord, SALVAGE_KEEPS_REPORTED_ENTRIES),
    ] {
        let checker = SalvageModel { epoch_count: 4, defect: Some(defect), ..MODEL }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
    }
}

const MOVING_MODEL: MovingSalvageModel = MovingSalvageModel { epoch_count: 1, log_length_max: 4, defect: None };
const MOVING_MODEL_WITH_ELECTION: MovingSalvageModel =
    MovingSalvageModel { epoch_count: 2, log_length_max: 2, ..MOVING_MODEL };

fn assert_move_is_safe(model: MovingSalvageModel) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn recovery_during_a_move_applies_the_reported_stops_and_no_replaced_one() {
    assert_move_is_safe(MOVING_MODEL);
    assert_move_is_safe(MovingSalvageModel { log_length_max: 3, ..MOVING_MODEL_WITH_ELECTION });
}

#[test]
#[ignore = "37 million states"]
fn recovery_during_a_move_with_an_election_and_a_longer_log() {
    assert_move_is_safe(MovingSalvageModel { log_length_max: 4, ..MOVING_MODEL_WITH_ELECTION });
}

#[test]
fn each_rule_of_the_salvage_during_a_move_is_needed() {
    for (defect, property) in [
        (MovingSalvageDefect::NoBarrier, QUORUM_SALVAGES_REPORTED_STOPS),
        (MovingSalvageDefect::BarrierEndsWithMove, QUORUM_SALVAGES_REPORTED_STOPS),
        (MovingSalvageDefect::OutdatedConfiguration, QUORUM_SALVAGES_REPORTED_STOPS),
        (MovingSalvageDefect::EveryFollowerMarks, SALVAGE_CONTRADICTS_NO_COMMIT),
    ] {
        let model = if property == SALVAGE_CONTRADICTS_NO_COMMIT { MOVING_MODEL_WITH_ELECTION } else { MOVING_MODEL };
        let checker = MovingSalvageModel { defect: Some(defect), ..model }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
    }
}
