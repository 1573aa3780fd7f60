//! The fencing tokens of imports pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::WriterFenceDefect::*;
use meshvm_model::{LOWER_EPOCH_STORES_NOTHING, WriterFenceModel};
use stateright::{Checker, Model};

#[test]
fn lower_epoch_stores_nothing_unless_a_rule_is_removed() {
    WriterFenceModel { defect: None }.checker().spawn_bfs().join().assert_properties();
    for defect in [NoCheckAtOpening, OpenImportSurvives, NoCheckAfterWait, PartialFence] {
        let checker = WriterFenceModel { defect: Some(defect) }.checker().spawn_bfs().join();
        checker.assert_any_discovery(LOWER_EPOCH_STORES_NOTHING);
    }
}
