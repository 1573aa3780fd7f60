//! Founding, the rejoin rule and the audit pass an exhaustive search, and fail it when a mechanism is removed.

use meshvm_model::{
    COMMITS_ARE_PERMANENT, CONFIRMATION_FOLLOWS_MARK, ConfirmationCluster, ConfirmationDefect, ConfirmationModel,
    DelayedConfirmationDefect, DelayedConfirmationModel, DiskLosses, EVIDENT_ROLLBACK_STALLS, MOVE_TOLERATES_ITS_HOST,
    MoveDefect, MoveModel, ONE_PROCESS_COUNTS, REJOIN_KEEPS_COMMITS, RejoinAction, RejoinCluster, RejoinDefect,
    RejoinModel, ReplacementDefect, ReplacementModel, search_stuck_state,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: RejoinModel = RejoinModel {
    epoch_max: 2,
    entry_count_max: 2,
    fault_count_max: 2,
    disk_losses: DiskLosses::BeyondPromise,
    has_marks: false,
    has_delayed_votes: false,
    has_founding_losses: false,
    has_checkpoints: false,
    defect: None,
};
const DELAYING_MODEL: RejoinModel = RejoinModel { epoch_max: 1, has_delayed_votes: true, ..MODEL };

const MARKING_MODEL: RejoinModel = RejoinModel { disk_losses: DiskLosses::Unrestricted, has_marks: true, ..MODEL };
const CONFIRMATION_MODEL: ConfirmationModel =
    ConfirmationModel { transfer_count_max: 2, has_intact_shard: true, has_operator: true, defect: None };
const THREE_NODE_MODEL: ConfirmationModel =
    ConfirmationModel { transfer_count_max: 1, has_intact_shard: false, ..CONFIRMATION_MODEL };

const REPLACEMENT_MODEL: ReplacementModel =
    ReplacementModel { replacement_count_max: 1, peer_restart_count_max: 1, generation_max: 3, defect: None };
/// Two new processes rejoin at the same time, and reach the peers in any order.
const RACING_MODEL: ReplacementModel =
    ReplacementModel { replacement_count_max: 2, peer_restart_count_max: 0, ..REPLACEMENT_MODEL };

fn assert_safe(model: RejoinModel) {
    let checker = model.checker().symmetry().threads(2).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_counterexample(model: RejoinModel) {
    let checker = model.checker().symmetry().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let actions = checker.assert_any_discovery(COMMITS_ARE_PERMANENT).into_actions();
    println!("{model:?} loses a commit after {} states: {actions:?}", checker.unique_state_count());
}

fn find_stuck_state(model: RejoinModel) -> Option<RejoinCluster> {
    search_stuck_state(&model, RejoinAction::is_protocol_step, RejoinCluster::can_elect_leader)
}

#[test]
fn no_commit_is_lost_silently() {
    assert_safe(MODEL);
    assert_safe(DELAYING_MODEL);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn no_commit_is_lost_silently_within_larger_bounds() {
    assert_safe(RejoinModel { epoch_max: 2, ..DELAYING_MODEL });
    assert_safe(RejoinModel { fault_count_max: 3, ..MODEL });
    assert_safe(RejoinModel { fault_count_max: 3, ..MARKING_MODEL });
    assert_safe(RejoinModel { epoch_max: 3, entry_count_max: 3, ..MODEL });
}

#[test]
fn only_losses_beyond_the_promise_stall_the_shard() {
    let model = RejoinModel { epoch_max: 1, entry_count_max: 1, ..MODEL };
    assert_eq!(find_stuck_state(RejoinModel { disk_losses: DiskLosses::WithinPromise, ..model }), None);
    assert!(find_stuck_state(model).is_some());
}

#[test]
fn two_lost_disks_lose_a_commit_without_the_nonce_of_a_vote() {
    assert_counterexample(RejoinModel { defect: Some(RejoinDefect::NoVoteNonce), ..DELAYING_MODEL });
}

#[test]
fn old_copies_lose_a_commit_only_in_a_marked_shard() {
    assert_safe(MARKING_MODEL);
    assert_counterexample(RejoinModel { has_marks: false, ..MARKING_MODEL });
    assert_counterexample(RejoinModel { defect: Some(RejoinDefect::NoMarkInVote), ..MARKING_MODEL });
}

#[test]
fn initialization_loses_no_commit_only_if_a_new_shard_waits_for_all_disks() {
    let model = RejoinModel { has_founding_losses: true, epoch_max: 1, ..MODEL };
    assert_safe(model);
    assert_counterexample(RejoinModel { defect: Some(RejoinDefect::EarlyFirstCommit), ..model });
}

#[test]
fn rollback_with_evidence_stalls() {
    for model in [CONFIRMATION_MODEL, THREE_NODE_MODEL] {
        let checker = model.checker().spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn current_disks_need_the_operator_only_if_no_shard_is_intact() {
    let is_finished = |cluster: &ConfirmationCluster| cluster.is_serving() || cluster.has_lost_entries();
    let can_stall = |model: ConfirmationModel| search_stuck_state(&model, |_| true, is_finished).is_some();
    assert!(!can_stall(ConfirmationModel { has_operator: false, ..CONFIRMATION_MODEL }));
    assert!(can_stall(ConfirmationModel { has_operator: false, ..THREE_NODE_MODEL }));
    assert!(!can_stall(THREE_NODE_MODEL));
}

#[test]
fn each_rule_of_the_audit_is_needed() {
    use ConfirmationDefect::*;
    for defect in [Timeout, AnyReplicaAnswers, NoIntactWitness, NoBarrier, NoOutboundCheck, NoInboundCheck] {
        let model = if defect == NoIntactWitness { THREE_NODE_MODEL } else { CONFIRMATION_MODEL };
        let checker =
            ConfirmationModel { defect: Some(defect), ..model }.checker().finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_dfs().join().assert_any_discovery(EVIDENT_ROLLBACK_STALLS);
    }
}

#[test]
fn each_mechanism_is_needed() {
    use RejoinDefect::*;
    for defect in [OneAnswer, NoFloor, NoEpochAdoption, NoLossCount, NoPermission, NoEntryCheck, NoDataCheck] {
        assert_counterexample(RejoinModel { defect: Some(defect), ..MODEL });
    }
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn reused_generation_loses_a_commit_without_any_one_rule_against_stale_confirmations() {
    let model = RejoinModel { fault_count_max: 3, ..MARKING_MODEL };
    assert_counterexample(RejoinModel { defect: Some(RejoinDefect::AnyPeerConfirms), ..model });
    assert_counterexample(RejoinModel { defect: Some(RejoinDefect::NoRevocationByAnswer), ..model });
    assert_counterexample(RejoinModel { epoch_max: 3, defect: Some(RejoinDefect::NoRevocationByVote), ..model });
}

#[test]
fn one_process_of_a_node_counts_towards_quorums() {
    for model in [REPLACEMENT_MODEL, RACING_MODEL] {
        let checker = model.checker().threads(2).spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn one_process_of_a_node_counts_towards_quorums_within_larger_bounds() {
    for model in [
        ReplacementModel { peer_restart_count_max: 2, ..REPLACEMENT_MODEL },
        ReplacementModel { peer_restart_count_max: 1, ..RACING_MODEL },
    ] {
        let checker = model.checker().threads(6).spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_against_superseded_processes_is_needed() {
    use ReplacementDefect::*;
    for defect in [NoOrder, VolatileTable, NoTableInAnswer, SupersededAnswerCounts, NoRepeatedRejoin, NoConfirmingRound]
    {
        let model = match defect {
            NoOrder => RACING_MODEL,
            VolatileTable | NoConfirmingRound => {
                ReplacementModel { peer_restart_count_max: 2, generation_max: 2, ..REPLACEMENT_MODEL }
            }
            _ => REPLACEMENT_MODEL,
        };
        let checker =
            ReplacementModel { defect: Some(defect), ..model }.checker().finish_when(HasDiscoveries::AnyFailures);
        let actions = checker.spawn_bfs().join().assert_any_discovery(ONE_PROCESS_COUNTS).into_actions();
        println!("{defect:?}: {actions:?}");
    }
}

#[test]
fn move_tolerates_the_loss_of_its_source_and_destination_only_with_every_rule() {
    use MoveDefect::*;
    let search = |defect| MoveModel { entry_count_max: 5, defect }.checker().spawn_dfs().join();
    search(None).assert_properties();
    for (defect, property) in [
        (CountsLostDisks, MOVE_TOLERATES_ITS_HOST),
        (MajorityOfFour, MOVE_TOLERATES_ITS_HOST),
        (IgnoresSuccessor, REJOIN_KEEPS_COMMITS),
        (RemovesAnyVoter, REJOIN_KEEPS_COMMITS),
    ] {
        search(Some(defect)).assert_any_discovery(property);
    }
}

#[test]
fn delayed_message_confirms_no_later_mark_only_if_both_of_its_processes_are_checked() {
    use DelayedConfirmationDefect::*;
    let search = |defect| DelayedConfirmationModel { restart_count_max: 2, defect }.checker().spawn_dfs().join();
    search(None).assert_properties();
    for defect in [NoSenderCheck, NoRecipientCheck] {
        search(Some(defect)).assert_any_discovery(CONFIRMATION_FOLLOWS_MARK);
    }
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn stored_floor_needs_the_answers_but_not_the_own_last_entry() {
    assert_safe(RejoinModel { has_checkpoints: true, fault_count_max: 3, ..MODEL });
    assert_safe(RejoinModel { has_checkpoints: true, ..MARKING_MODEL });
    assert_counterexample(RejoinModel { fault_count_max: 3, defect: Some(RejoinDefect::NoStoredFloor), ..MODEL });
}
