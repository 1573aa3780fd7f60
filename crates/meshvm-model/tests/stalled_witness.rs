//! The replicas of a stalled shard can answer an audit, but only with every rule.

use meshvm_model::search_stuck_state;
use meshvm_model::stalled_witness::{
    CONTRADICTED_SHARD_EXCHANGES_NOTHING, CURRENT_SHARD_IS_NOT_CONTRADICTED, DiskCondition,
    EVIDENCE_PREVENTS_CONFIRMATION, LOST_TRANSFER_DOES_NOT_RUN, StalledWitnessAction, StalledWitnessCluster,
    StalledWitnessDefect, StalledWitnessModel, WATERMARKS_STALL_THE_SHARD,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: StalledWitnessModel =
    StalledWitnessModel { has_intact_shard: true, configuration_max: 0, damaged_disk_count_max: 1, defect: None };
const TWO_SHARD_MODEL: StalledWitnessModel = StalledWitnessModel { has_intact_shard: false, ..MODEL };
const MOVING_MODEL: StalledWitnessModel =
    StalledWitnessModel { configuration_max: 1, damaged_disk_count_max: 0, ..TWO_SHARD_MODEL };

fn assert_safe(model: StalledWitnessModel) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn rollback_is_detected_before_the_confirmation_or_before_the_first_exchange() {
    [TWO_SHARD_MODEL, MODEL, MOVING_MODEL].into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn rollback_is_detected_within_larger_bounds() {
    assert_safe(StalledWitnessModel { damaged_disk_count_max: 3, ..MODEL });
    assert_safe(StalledWitnessModel { configuration_max: 3, ..MOVING_MODEL });
    assert_safe(StalledWitnessModel { configuration_max: 1, ..MODEL });
}

#[test]
fn each_rule_is_needed() {
    use StalledWitnessDefect::*;
    let early_defects = [DiskCondition::Blank, DiskCondition::Old].map(DiskCounts);
    let early_defects = early_defects.into_iter().chain([
        OnlyAppliedEntries,
        OneAnswer,
        IgnoresMove,
        NoBarrier,
        CountsAsIntactWitness,
        NoOwnVerdict,
    ]);
    let late_defects = [NoDeferredComparison, ComparesCurrentLedger, NoFence];
    for (defect, property) in (early_defects.map(|defect| (defect, EVIDENCE_PREVENTS_CONFIRMATION)))
        .chain(late_defects.map(|defect| (defect, CONTRADICTED_SHARD_EXCHANGES_NOTHING)))
        .chain([NoSecondWatermarkCheck, EarlySupersession].map(|defect| (defect, WATERMARKS_STALL_THE_SHARD)))
        .chain([
            (OffersPass, CURRENT_SHARD_IS_NOT_CONTRADICTED),
            (ConsistentWhileDeferring, LOST_TRANSFER_DOES_NOT_RUN),
        ])
    {
        let model = match defect {
            IgnoresMove => StalledWitnessModel { configuration_max: 2, ..MOVING_MODEL },
            NoBarrier => StalledWitnessModel { damaged_disk_count_max: 2, ..MODEL },
            _ => TWO_SHARD_MODEL,
        };
        let checker = StalledWitnessModel { defect: Some(defect), ..model }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
    }
}

#[test]
fn shard_with_intact_disks_serves_without_the_missing_node_and_finishes_its_audit_with_it() {
    let is_confirmed = |cluster: &StalledWitnessCluster| {
        cluster.is_confirmed() || cluster.has_damaged_disk() || !cluster.has_missing_node()
    };
    let can_stall = |model| search_stuck_state(&model, StalledWitnessAction::is_audit_step, is_confirmed).is_some();
    let model = StalledWitnessModel { damaged_disk_count_max: 0, ..MODEL };
    assert!(!can_stall(model));
    assert!(!can_stall(MOVING_MODEL));
    assert!(can_stall(StalledWitnessModel { defect: Some(StalledWitnessDefect::OnlyLeaderAnswers), ..model }));

    let is_finished = |cluster: &StalledWitnessCluster| cluster.has_finished_audit() || cluster.has_damaged_disk();
    assert_eq!(search_stuck_state(&model, StalledWitnessAction::is_audit_step_or_return, is_finished), None);
}
