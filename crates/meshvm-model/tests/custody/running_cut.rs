//! A backup finds the state of each running program in an exhaustive search, and fails to when a rule is removed.

use meshvm_model::RunningCutDefect::*;
use meshvm_model::{BACKUP_HAS_THE_STATE_OF_ITS_CUT, RunningCutModel, SAVED_STATE_IS_REBUILDABLE};
use stateright::{Checker, Model};

#[test]
fn backup_has_the_state_of_its_cut_unless_a_rule_is_removed() {
    let checker = RunningCutModel { defect: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
    for (defect, property) in [
        (NoLogAtDestination, BACKUP_HAS_THE_STATE_OF_ITS_CUT),
        (NoSelection, BACKUP_HAS_THE_STATE_OF_ITS_CUT),
        (EarlyListing, BACKUP_HAS_THE_STATE_OF_ITS_CUT),
        (NoClockCheck, BACKUP_HAS_THE_STATE_OF_ITS_CUT),
        (NoPinnedLinks, SAVED_STATE_IS_REBUILDABLE),
        (LatePin, SAVED_STATE_IS_REBUILDABLE),
    ] {
        RunningCutModel { defect: Some(defect) }.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
