//! Atomic programs pass an exhaustive search, and fail it when a mechanism is removed.

use meshvm_model::Mode::{Add, Read, Write};
use meshvm_model::{
    AtomicAction, AtomicCluster, AtomicDefect, AtomicModel, HISTORY_IS_SERIALIZABLE, search_stuck_state,
};
use stateright::{Checker, Model};

/// Opposite transfers with a plain stop; write skew; check-then-pay; adds with an auditor.
fn list_models(defect: Option<AtomicDefect>) -> impl Iterator<Item = AtomicModel> {
    let workloads = [
        vec![vec![(0, Write), (1, Write)], vec![(1, Write), (0, Write)], vec![(0, Write)]],
        vec![vec![(0, Read), (1, Write)], vec![(1, Read), (0, Write)]],
        vec![vec![(0, Read), (1, Add), (0, Write)], vec![(0, Read), (1, Add), (0, Write)]],
        vec![vec![(0, Add), (1, Add)], vec![(1, Read), (0, Read)], vec![(1, Add)]],
    ];
    workloads.into_iter().map(move |programs| AtomicModel { programs, fault_count_max: 2, defect })
}

fn can_get_stuck(model: &AtomicModel) -> bool {
    search_stuck_state(model, AtomicAction::is_protocol_step, AtomicCluster::is_finished).is_some()
}

#[test]
fn histories_are_serializable_and_every_lock_can_be_released() {
    for model in list_models(None) {
        assert!(!can_get_stuck(&model), "{model:?}");
        let checker = model.checker().threads(4).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_safety_defect_has_a_counterexample() {
    use AtomicDefect::*;
    for defect in [NoReadLocks, WoundIsIgnored, AnswerBeforeCommit, NoAttemptFencing, PlainStopsIgnoreLocks] {
        let find_counterexample =
            |model: AtomicModel| model.checker().spawn_dfs().join().discovery(HISTORY_IS_SERIALIZABLE);
        assert!(list_models(Some(defect)).find_map(find_counterexample).is_some(), "{defect:?}");
    }
}

#[test]
fn programs_deadlock_without_wounds() {
    assert!(list_models(Some(AtomicDefect::NoWounds)).all(|model| can_get_stuck(&model)));
}
