//! The rules for the id of a founding pass an exhaustive search, and fail it when one is removed.

use meshvm_model::{FOUNDERS_AGREE, FOUNDINGS_STAY_SEPARATE, FoundingDefect, FoundingModel};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn foundings_stay_separate_only_with_every_rule() {
    use FoundingDefect::*;
    let model = FoundingModel { restart_count_max: 2, initialization_count_max: 2, defect: None };
    let find_counterexample = |defect, property| {
        let checker = FoundingModel { defect: Some(defect), ..model }.checker();
        checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join().assert_any_discovery(property)
    };
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
    for defect in [NoComparison, ObservedIdIsReused, NoRepeatedRejoin, PermissionIsKept] {
        find_counterexample(defect, FOUNDINGS_STAY_SEPARATE);
    }
    for defect in [BoundNodeChanges, EarlierAnswersCount] {
        find_counterexample(defect, FOUNDERS_AGREE);
    }
}
