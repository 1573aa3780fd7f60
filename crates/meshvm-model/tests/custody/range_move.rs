//! Two moves of a range pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::RangeMoveDefect::*;
use meshvm_model::{
    FENCED_WRITER_STORES_NOTHING, HOP_RUNS_ONCE, OWNER_HAS_ALL_WRITES, OWNER_HAS_HISTORY, RANGE_HAS_ONE_OWNER,
    RangeMoveAction, RangeMoveModel, RangeMoveState, search_stuck_state,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: RangeMoveModel =
    RangeMoveModel { programs: &[true], fault_count_max: 1, has_importer: false, defect: None };
const PLAIN_MODEL: RangeMoveModel = RangeMoveModel { programs: &[false], ..MODEL };
const IMPORTING_MODEL: RangeMoveModel = RangeMoveModel { programs: &[], has_importer: true, ..MODEL };

fn assert_safe(model: RangeMoveModel) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn two_moves_keep_every_write() {
    [MODEL, PLAIN_MODEL, IMPORTING_MODEL].into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "a large search"]
fn two_moves_keep_every_write_of_several_writers() {
    assert_safe(RangeMoveModel { programs: &[false, true], ..MODEL });
    assert_safe(RangeMoveModel { fault_count_max: 2, ..MODEL });
    assert_eq!(search_stuck_state(&MODEL, RangeMoveAction::is_protocol_step, RangeMoveState::is_finished), None);
}

#[test]
fn each_rule_of_a_move_is_needed() {
    for (model, defect, property) in [
        (PLAIN_MODEL, NoFreeze, OWNER_HAS_ALL_WRITES),
        (PLAIN_MODEL, NoFenceBeforeReport, RANGE_HAS_ONE_OWNER),
        (IMPORTING_MODEL, NoFenceBeforeCopy, OWNER_HAS_ALL_WRITES),
        (IMPORTING_MODEL, NoFenceBeforeEpochs, FENCED_WRITER_STORES_NOTHING),
        (MODEL, NoWaitForLocks, OWNER_HAS_ALL_WRITES),
        (MODEL, NoWaitForRemainder, OWNER_HAS_ALL_WRITES),
        (PLAIN_MODEL, NoPositionCheck, OWNER_HAS_ALL_WRITES),
        (PLAIN_MODEL, NoReportVersion, OWNER_HAS_ALL_WRITES),
        (PLAIN_MODEL, EarlyAdoption, RANGE_HAS_ONE_OWNER),
        (PLAIN_MODEL, ReaddressedHop, HOP_RUNS_ONCE),
        (PLAIN_MODEL, HistoryNotCopied, OWNER_HAS_HISTORY),
        (IMPORTING_MODEL, WriterEpochNotCopied, FENCED_WRITER_STORES_NOTHING),
    ] {
        let checker = RangeMoveModel { defect: Some(defect), ..model }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{defect:?} does not violate {property:?}");
    }
}

#[test]
fn late_hop_ends_only_if_the_former_owner_forwards_it() {
    let find_stuck_state =
        |model| search_stuck_state(&model, RangeMoveAction::is_protocol_step, RangeMoveState::is_finished);
    assert_eq!(find_stuck_state(RangeMoveModel { fault_count_max: 0, ..MODEL }), None);
    assert!(find_stuck_state(RangeMoveModel { fault_count_max: 0, defect: Some(NoForwarding), ..MODEL }).is_some());
}
