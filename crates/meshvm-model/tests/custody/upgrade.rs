//! A rolling upgrade passes an exhaustive search, and fails it when a rule is removed.

use meshvm_model::UpgradeDefect::*;
use meshvm_model::{ACTIVATION_STOPS_NO_MEMBER, OLD_RELEASE_GETS_NO_NEW_DATA, UpgradeModel};
use stateright::{Checker, Model};

#[test]
fn releases_stay_apart_unless_a_rule_is_removed() {
    let checker = UpgradeModel { defect: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
    for (defect, property) in [
        (NoMarkInFirstPhase, ACTIVATION_STOPS_NO_MEMBER),
        (NoJoinCheck, ACTIVATION_STOPS_NO_MEMBER),
        (NoMessageVersion, OLD_RELEASE_GETS_NO_NEW_DATA),
        (NoMarkAtAdoption, OLD_RELEASE_GETS_NO_NEW_DATA),
        (NoLoggedVersion, OLD_RELEASE_GETS_NO_NEW_DATA),
    ] {
        UpgradeModel { defect: Some(defect) }.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
