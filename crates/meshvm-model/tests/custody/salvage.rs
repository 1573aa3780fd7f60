//! The entries that a recovery applies pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::SalvageDefect::*;
use meshvm_model::{SALVAGE_CONTRADICTS_NO_COMMIT, SALVAGE_KEEPS_REPORTED_ENTRIES, SalvageModel};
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
