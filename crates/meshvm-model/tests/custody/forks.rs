//! The fork and the join pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::forks::ForkDefect::*;
use meshvm_model::forks::*;
use meshvm_model::search_stuck_state;
use stateright::{Checker, Model};

#[test]
fn tree_runs_exactly_once_unless_a_rule_is_removed() {
    ForkModel { defect: None }.checker().spawn_bfs().join().assert_properties();
    for (defect, property) in [
        (ForkIsNotConsumed, EACH_WRITE_APPLIES_ONCE),
        (JoinKeepsParent, EACH_WRITE_APPLIES_ONCE),
        (JoinAfterLastIndex, PARENT_FOLLOWS_CHILDREN),
        (CancelledChildIsIgnored, COMPLETED_TREE_HAS_ALL_WRITES),
        (ChildResultIsReported, TREE_HAS_ONE_RESULT),
    ] {
        ForkModel { defect: Some(defect) }.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}

#[test]
fn tree_can_always_finish_unless_a_rule_is_removed() {
    for defect in [None, Some(ParentKeepsSlot), Some(NoJoinAfterElection)] {
        let stuck = search_stuck_state(&ForkModel { defect }, ForkAction::is_protocol_step, ForkCluster::is_finished);
        assert_eq!(stuck.is_some(), defect.is_some(), "{defect:?}: {stuck:?}");
    }
}
