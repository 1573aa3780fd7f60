//! An installation passes an exhaustive search, and fails it when a rule is removed.

use meshvm_model::InstallationDefect::*;
use meshvm_model::{INSTALLATION_IS_ONE_WRITE, InstallationModel};
use stateright::{Checker, Model};

#[test]
fn installation_is_one_write_unless_a_rule_is_removed() {
    InstallationModel { defect: None }.checker().spawn_bfs().join().assert_properties();
    for defect in
        [NoPositionCheck, ActiveMemtableHidesFile, FrozenMemtableHidesFile, FileAboveLaterWrites, EntryLacksFile]
    {
        let checker = InstallationModel { defect: Some(defect) }.checker().spawn_bfs().join();
        checker.assert_any_discovery(INSTALLATION_IS_ONE_WRITE);
    }
}
