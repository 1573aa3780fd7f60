//! The validation of import batches passes an exhaustive search, and fails it when a rule is removed.

use meshvm_model::LateBatchDefect::*;
use meshvm_model::{LATER_WRITE_SURVIVES, LateBatchModel};
use stateright::{Checker, Model};

const MODEL: LateBatchModel = LateBatchModel { applied_index_max: 6, defect: None };

#[test]
fn late_batch_overwrites_no_later_write_unless_a_rule_is_removed() {
    MODEL.checker().spawn_bfs().join().assert_properties();
    for defect in [NoWriteCheck, NoCoverageCheck, RefusalBeforeCommit, WriteIndexBeforeArrival] {
        let checker = LateBatchModel { defect: Some(defect), ..MODEL }.checker().spawn_bfs().join();
        checker.assert_any_discovery(LATER_WRITE_SURVIVES);
    }
}
