//! Pins lose no commit, need each of their rules, and let a shard survive restarts beside a dead node.

use meshvm_model::pins::DelayedPart::Request;
use meshvm_model::pins::DiskSource::{Empty, FirstPin, Initial, Intact, LastPin, Uncertain};
use meshvm_model::pins::PinAction::{self, *};
use meshvm_model::pins::PinFeature::{self, *};
use meshvm_model::pins::PinRequest::{self, Append, Campaign, Pin, Query, Release, Vote};
use meshvm_model::pins::{
    EPOCH_HAS_ONE_LEADER, NO_COMMIT_IS_LOST, NO_EPOCH_IS_REUSED, PinBudget, PinCluster, PinDefect, PinModel,
};
use meshvm_model::search_stuck_state;
use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Elections, entries, pins, releases, restarts and delayed messages.
type Counts = [u8; 6];

fn create_model(counts: Counts, features: &'static [PinFeature]) -> PinModel {
    let [election_count, entry_count, pin_count, release_count, restart_count, delayed_message_count] = counts;
    let budget =
        PinBudget { election_count, entry_count, pin_count, release_count, restart_count, delayed_message_count };
    PinModel { budget, features, defect: None }
}

fn assert_safe(counts: Counts, features: &'static [PinFeature], thread_count: usize) {
    let checker = create_model(counts, features).checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(thread_count).spawn_dfs().join();
    println!("{counts:?} {features:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Returns `None` if the model does not permit one of `actions`.
fn apply_actions(model: &PinModel, cluster: PinCluster, actions: &[PinAction]) -> Option<PinCluster> {
    actions.iter().try_fold(cluster, |cluster, action| {
        let mut permitted_actions = Vec::new();
        model.actions(&cluster, &mut permitted_actions);
        permitted_actions.contains(action).then(|| model.next_state(&cluster, *action).unwrap_or(cluster))
    })
}

/// The properties that `actions` violate at any point, from any initial state.
fn list_violations(model: &PinModel, actions: &[PinAction]) -> Vec<&'static str> {
    let prefixes = (0..=actions.len()).map(|length| &actions[..length]);
    let apply_prefix =
        |prefix| model.init_states().into_iter().filter_map(move |cluster| apply_actions(model, cluster, prefix));
    let clusters: Vec<_> = prefixes.flat_map(apply_prefix).collect();
    let invariants = model.properties().into_iter().filter(|property| property.expectation == Expectation::Always);
    let violated = invariants.filter(|property| clusters.iter().any(|cluster| !(property.condition)(model, cluster)));
    violated.map(|property| property.name).collect()
}

/// A search takes minutes to find some of the counterexamples again, so the tests replay them.
#[track_caller]
fn assert_counterexample(defect: PinDefect, features: &'static [PinFeature], property: &str, steps: &[&[PinAction]]) {
    let (model, actions) = (create_model([2, 1, 2, 1, 3, 1], features), steps.concat());
    assert_eq!(list_violations(&model, &actions), [""; 0], "without {defect:?}");
    let violations = list_violations(&PinModel { defect: Some(defect), ..model }, &actions);
    assert!(violations.contains(&property), "{defect:?} violates {violations:?}, expected {property:?}");
}

const fn send(request: PinRequest, sender: usize, recipient: usize) -> PinAction {
    Exchange(request, sender, recipient)
}

const PIN: &[PinAction] = &[send(Pin, 0, 1)];
const RELEASE: &[PinAction] = &[send(Release, 0, 1)];
/// Node 2 leads, and commits an entry with node 0.
const COMMIT_WITHOUT_HOLDER: &[PinAction] = &[Propose(2), send(Append, 2, 0)];
const ROLL_BACK: &[PinAction] = &[Restart(0, LastPin), send(Query, 0, 1)];
const DELAY_PIN: &[PinAction] = &[Delay(Request, Pin, 0, 1)];
const DELIVER_TO_HOLDER: &[PinAction] = &[Deliver { message: 0, process: 1 }];

#[test]
fn pins_are_safe() {
    assert_safe([1, 1, 1, 1, 1, 0], &[UncertainDisks], 2);
    assert_safe([0, 1, 1, 1, 1, 1], &[], 2);
    assert_safe([0, 1, 1, 1, 2, 0], &[Overlap, ReturningDisks], 2);
}

#[test]
fn pins_are_safe_with_a_move_or_a_replaced_machine() {
    assert_safe([0, 0, 1, 1, 1, 0], &[Move], 2);
    assert_safe([0, 1, 1, 0, 2, 0], &[Replacement], 2);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn pins_are_safe_within_larger_bounds() {
    assert_safe([1, 1, 1, 1, 1, 1], &[], 4);
    assert_safe([1, 1, 1, 1, 2, 0], &[ReturningDisks, UncertainDisks], 4);
    assert_safe([0, 1, 2, 1, 2, 0], &[ReturningDisks], 4);
    assert_safe([0, 1, 1, 1, 2, 1], &[], 4);
    assert_safe([0, 1, 2, 1, 2, 1], &[], 4);
    assert_safe([0, 1, 1, 1, 3, 0], &[Overlap, ReturningDisks], 4);
    assert_safe([0, 1, 1, 1, 3, 0], &[ReusedGenerations], 4);
    assert_safe([0, 1, 1, 0, 2, 1], &[Replacement], 4);
    assert_safe([1, 1, 1, 1, 2, 0], &[Replacement, Overlap, ReturningDisks], 4);
    assert_safe([0, 1, 1, 0, 3, 0], &[Replacement, ReusedGenerations], 4);
    assert_safe([1, 0, 1, 0, 3, 0], &[Replacement, Overlap, ReturningDisks], 4);
    assert_safe([0, 1, 1, 0, 3, 0], &[Replacement, Overlap, ReturningDisks], 4);
    assert_safe([0, 0, 1, 1, 1, 1], &[Move], 4);
    assert_safe([1, 1, 1, 1, 1, 0], &[Move], 4);
    assert_safe([0, 1, 1, 1, 2, 0], &[Move], 4);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn pins_are_safe_with_two_elections_in_a_move_or_an_audit_that_detects_nothing() {
    assert_safe([2, 0, 1, 0, 1, 0], &[Move], 4);
    assert_safe([1, 1, 1, 1, 2, 0], &[Replacement, Overlap, ReturningDisks, SingleLossIsSilent], 4);
    assert_safe([0, 1, 1, 0, 3, 0], &[Replacement, Overlap, ReturningDisks, SingleLossIsSilent], 4);
}

#[test]
fn each_rule_for_pins_and_releases_is_needed() {
    use PinDefect::*;
    let assert_lost_commit = |defect, steps| assert_counterexample(defect, &[], NO_COMMIT_IS_LOST, steps);
    assert_lost_commit(PinnedProcessUsesThirdNode, &[PIN, COMMIT_WITHOUT_HOLDER, ROLL_BACK]);
    assert_lost_commit(
        NewHolderWithoutRelease,
        &[PIN, &[Exchange(Pin, 0, 2)], COMMIT_WITHOUT_HOLDER, &[Restart(0, FirstPin), Exchange(Query, 0, 1)]],
    );
    const RESTART_HOLDER: &[PinAction] = &[Restart(1, Intact), send(Query, 1, 0), send(Query, 1, 2)];
    assert_lost_commit(
        PinNamesNoHolderProcess,
        &[DELAY_PIN, RELEASE, RESTART_HOLDER, DELIVER_TO_HOLDER, COMMIT_WITHOUT_HOLDER, ROLL_BACK],
    );
    const REJOIN: &[PinAction] = &[Restart(0, Intact), send(Query, 0, 1), send(Query, 0, 2)];
    assert_lost_commit(SupersededPinCounts, &[DELAY_PIN, REJOIN, DELIVER_TO_HOLDER, COMMIT_WITHOUT_HOLDER, ROLL_BACK]);
    assert_lost_commit(PinHasNoSequence, &[DELAY_PIN, RELEASE, DELIVER_TO_HOLDER, COMMIT_WITHOUT_HOLDER, ROLL_BACK]);
    const DELAY_RELEASE: &[PinAction] = &[Delay(Request, Release, 0, 1)];
    assert_lost_commit(ReleaseNeedsNoAcknowledgement, &[PIN, DELAY_RELEASE, COMMIT_WITHOUT_HOLDER, ROLL_BACK]);
    assert_lost_commit(
        AcknowledgementHasNoSequence,
        &[PIN, DELAY_RELEASE, PIN, DELIVER_TO_HOLDER, COMMIT_WITHOUT_HOLDER, ROLL_BACK],
    );
}

#[test]
fn each_rule_for_the_rejoin_is_needed() {
    use PinDefect::*;
    let assert_lost_commit = |defect, steps| assert_counterexample(defect, &[ReturningDisks], NO_COMMIT_IS_LOST, steps);
    const WIPE: &[PinAction] = &[Restart(0, Empty), send(Query, 0, 1)];
    const RESTART: &[PinAction] = &[Restart(0, Intact), send(Query, 0, 1)];
    assert_lost_commit(OneAnswerWithoutPin, &[COMMIT_WITHOUT_HOLDER, WIPE]);
    assert_lost_commit(DiskNeedsNoPinRecord, &[COMMIT_WITHOUT_HOLDER, PIN, WIPE]);
    assert_lost_commit(RefusedPinStays, &[PIN, WIPE, &[Exchange(Query, 0, 2)], COMMIT_WITHOUT_HOLDER, ROLL_BACK]);
    assert_lost_commit(SuccessorStartsUnpinned, &[PIN, RESTART, COMMIT_WITHOUT_HOLDER, ROLL_BACK]);
    assert_lost_commit(NoFloor, &[PIN, &[Propose(1), Exchange(Append, 1, 0)], ROLL_BACK, RELEASE]);
    let steps = [PIN, &[send(Campaign, 1, 0)], ROLL_BACK, RELEASE, &[send(Campaign, 2, 0)]];
    assert_counterexample(NoEpochAdoption, &[], NO_EPOCH_IS_REUSED, &steps);
    assert_counterexample(NoEpochAdoption, &[], EPOCH_HAS_ONE_LEADER, &steps);
}

/// Process 3 is the replacement.
#[test]
fn each_rule_against_replaced_machines_is_needed() {
    use PinDefect::*;
    let assert_lost_commit = |defect, steps: &[&[PinAction]]| {
        assert_counterexample(defect, &[Replacement, Overlap, ReturningDisks], NO_COMMIT_IS_LOST, steps)
    };
    let replace_owner = [Replace(0, Intact), send(Query, 3, 1), Propose(1), send(Append, 1, 3)];
    assert_lost_commit(PinIsUsableFromAnotherHost, &[PIN, &replace_owner, &[Restart(1, Initial)], RELEASE]);
    let replace_third_node = [Replace(2, Empty), send(Query, 3, 0), send(Query, 3, 1)];
    let commit_with_replacement = [send(Campaign, 1, 3), Propose(1), send(Append, 1, 3)];
    assert_lost_commit(NoProcessTable, &[PIN, &replace_third_node, ROLL_BACK, RELEASE, &commit_with_replacement]);
    let release_at_replacement = [Replace(1, Intact), send(Release, 0, 3)];
    assert_lost_commit(ReleaseByAnotherHost, &[PIN, &release_at_replacement, COMMIT_WITHOUT_HOLDER, ROLL_BACK]);

    let rejoin = [send(Query, 3, 0), send(Query, 3, 2)];
    let commit = [Propose(2), send(Append, 2, 3)];
    assert_lost_commit(HolderMayChangeItsHost, &[PIN, &[Replace(1, Intact)], &rejoin, &commit, ROLL_BACK]);
    let pin_at_replacement = [Replace(1, Empty), send(Query, 3, 0), send(Pin, 0, 3)];
    let forget_replacement = [Restart(0, Initial), send(Query, 0, 1), send(Query, 0, 2)];
    let put_disk_back = [Restart(0, LastPin), send(Query, 0, 3), send(Query, 3, 2)];
    let commit_with_old_machine = [Propose(1), send(Append, 1, 0)];
    assert_lost_commit(
        RejoiningHolderAcceptsPin,
        &[&pin_at_replacement, &forget_replacement, &commit_with_old_machine, &put_disk_back, &rejoin],
    );
    let (restarts, confirm) = ([Restart(0, Initial), Replace(1, Empty)], [send(Append, 2, 3), Confirm(2, 3)]);
    assert_lost_commit(NewHostNeedsNoOperator, &[PIN, &restarts, &rejoin, &rejoin, &confirm, &commit, ROLL_BACK]);
}

/// The owner restarts on its intact disk while process 3 replaces the holder. No operator stops the old machine.
#[test]
fn rejoining_owner_must_refuse_a_new_host_of_its_logged_holder() {
    use PinDefect::*;
    let features = &[Replacement, Overlap, ReturningDisks, SingleLossIsSilent];
    let restarts = [Replace(1, Intact), Restart(0, Intact)];
    let rejoin = [send(Query, 3, 0), send(Query, 3, 2)];
    let commit = [send(Append, 2, 3), Confirm(2, 3), Propose(2), send(Append, 2, 3)];
    let steps = [PIN, &restarts, &rejoin, &rejoin, &commit, ROLL_BACK];
    assert_counterexample(HolderIsNotLogged, features, NO_COMMIT_IS_LOST, &steps);

    let rejoin_owner = [send(Query, 0, 3), send(Query, 0, 2)];
    let steps = [PIN, &restarts, &rejoin_owner, &rejoin_owner, &rejoin, &[send(Append, 2, 0)], &commit, ROLL_BACK];
    assert_counterexample(AnswerFromAnotherHostCounts, features, NO_COMMIT_IS_LOST, &steps);
}

/// Process 3 is the learner, and the holder is the leaving voter.
#[test]
fn each_rule_for_moves_is_needed() {
    use PinDefect::*;
    let promote = [AdvanceMove(2), send(Append, 2, 3), send(Campaign, 3, 0), send(Vote, 3, 2)];
    let steps = [PIN, &promote[..3], ROLL_BACK, &promote[3..]];
    assert_counterexample(PinnedFollowerAcceptsLearner, &[Move], NO_EPOCH_IS_REUSED, &steps);
    let steps = [&[send(Campaign, 0, 1)], PIN, &promote, ROLL_BACK];
    assert_counterexample(PinnedLeaderVotesForLearner, &[Move], NO_EPOCH_IS_REUSED, &steps);

    let remove_holder = [AdvanceMove(2), send(Append, 2, 3)];
    let rejoin_without_holder = [Restart(0, Intact), send(Query, 0, 2), send(Query, 0, 3)];
    let ending = [&remove_holder[..], &rejoin_without_holder, COMMIT_WITHOUT_HOLDER, ROLL_BACK, RELEASE].concat();
    let commit_with_holder = [AdvanceMove(2), send(Append, 2, 1), send(Append, 2, 3)];
    let steps = [PIN, &commit_with_holder, &ending];
    assert_counterexample(HolderKeepsPinWithoutQuorum, &[Move], NO_COMMIT_IS_LOST, &steps);
    let commit_with_owner = [AdvanceMove(2), send(Append, 2, 0)];
    assert_counterexample(PinWithoutQuorum, &[Move], NO_COMMIT_IS_LOST, &[&commit_with_owner, PIN, &ending]);
}

/// The owner or the holder helps to commit the joint configuration that removes the holder, and then loses that entry.
#[test]
fn neither_owner_nor_holder_may_be_behind_its_floor() {
    for (defect, node) in [(PinDefect::PinBehindFloor, 0), (PinDefect::HolderBehindFloor, 1)] {
        let commit_joint_configuration = [AdvanceMove(2), send(Append, 2, node), send(Append, 2, 3)];
        let lose_entry =
            [Restart(node, Initial), send(Query, node, 1 - node), send(Query, node, 2), send(Query, node, 3)];
        let remove_holder = [AdvanceMove(2), send(Append, 2, 3)];
        let rejoin_without_holder = [Restart(0, Intact), send(Query, 0, 2), send(Query, 0, 3)];
        let steps = [
            &commit_joint_configuration,
            &lose_entry[..],
            PIN,
            &remove_holder,
            &rejoin_without_holder,
            COMMIT_WITHOUT_HOLDER,
            ROLL_BACK,
            RELEASE,
        ];
        assert_counterexample(defect, &[Move, UnappliedConfiguration], NO_COMMIT_IS_LOST, &steps);
    }
}

#[test]
fn forced_release_needs_the_end_of_the_holder() {
    let steps = [PIN, &[ForceRelease(0)], COMMIT_WITHOUT_HOLDER, ROLL_BACK];
    assert_counterexample(
        PinDefect::OperatorFreesBesideRunningHolder,
        &[ForcedRelease, ReturningDisks],
        NO_COMMIT_IS_LOST,
        &steps,
    );
}

/// The contract about clones that have the host id of a running node.
#[test]
fn locks_must_exclude_each_other() {
    let steps = [PIN, &[Replace(1, Intact), send(Release, 0, 3)], COMMIT_WITHOUT_HOLDER, ROLL_BACK];
    assert_counterexample(PinDefect::CloneHasSameLock, &[Replacement], NO_COMMIT_IS_LOST, &steps);
}

#[test]
fn pins_are_safe_with_forced_releases_and_moving_volumes() {
    assert_safe([0, 1, 1, 1, 2, 0], &[ForcedRelease, ReturningDisks], 2);
    assert_safe([0, 1, 1, 0, 2, 0], &[Replacement, MovingVolumes], 2);
    assert_safe([0, 0, 1, 1, 1, 0], &[Move, UnappliedConfiguration], 2);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after a change to the protocol"]
fn pins_are_safe_with_forced_releases_and_moving_volumes_within_larger_bounds() {
    assert_safe([1, 1, 1, 1, 2, 0], &[ForcedRelease, Replacement, Overlap, ReturningDisks], 4);
    assert_safe([0, 1, 1, 1, 2, 1], &[ForcedRelease, ReturningDisks], 4);
    assert_safe([0, 1, 2, 1, 2, 0], &[Replacement, MovingVolumes, ReturningDisks], 4);
}

#[test]
fn restart_beside_a_dead_node_ends_whatever_is_delayed() {
    let model = create_model([0, 0, 2, 0, 2, 1], &[DeadNode]);
    let is_query = |action: &PinAction| matches!(action, Exchange(Query, ..));
    assert_eq!(search_stuck_state(&model, is_query, |cluster| !cluster.has_rejoining_process()), None);
}

/// The other survivor wins an election after the restart, and commits an entry.
fn restart_survivor(model: &PinModel, cluster: PinCluster, node: usize, restart: PinAction) -> PinCluster {
    let (peer, commit_count) = (1 - node, cluster.count_commits());
    let rejoin = [restart, send(Query, node, peer)];
    let cluster = apply_actions(model, cluster, &rejoin).expect("the pin permits the restart");
    let cluster = apply_actions(model, cluster.clone(), &[send(Campaign, peer, node)]).unwrap_or(cluster);
    let cluster = apply_actions(model, cluster, &[Propose(peer), send(Append, peer, node)]).expect("the peer leads");
    assert_eq!(cluster.count_commits(), commit_count + 1);
    apply_actions(model, cluster, &[send(Pin, peer, node)]).expect("the peer pins itself again")
}

#[test]
fn shard_commits_after_each_of_four_restarts_of_either_survivor() {
    let model = create_model([4, 4, 6, 0, 4, 0], &[DeadNode, UncertainDisks]);
    let pin_both = |cluster| apply_actions(&model, cluster, &[send(Pin, 0, 1), send(Pin, 1, 0)]).unwrap();
    let (mut clusters, mut sources) = (Vec::from_iter(model.init_states().into_iter().map(pin_both)), Vec::new());
    for _ in 0..4 {
        for cluster in std::mem::take(&mut clusters) {
            let mut restarted_nodes = [false; 2];
            for (action, _) in model.next_steps(&cluster) {
                if let Restart(node, source) = action {
                    clusters.push(restart_survivor(&model, cluster.clone(), node, action));
                    restarted_nodes[node] = true;
                    sources.push(source);
                }
            }
            assert_eq!(restarted_nodes, [true; 2]);
        }
    }
    assert!([Intact, LastPin, Uncertain].iter().all(|source| sources.contains(source)));
}

#[test]
fn pinned_survivors_replace_the_dead_voter_and_restart_during_that_move() {
    let model = create_model([3, 3, 5, 1, 3, 0], &[DeadNode, Move]);
    let cluster = model.init_states().into_iter().find(|cluster| cluster.get_leaving_voter() == Some(2)).unwrap();
    let mut cluster = apply_actions(&model, cluster, &[send(Pin, 0, 1), send(Pin, 1, 0), send(Append, 0, 3)]).unwrap();
    for (node, leader) in [(0, 1), (1, 0)] {
        cluster = restart_survivor(&model, cluster, node, Restart(node, Intact));
        cluster = apply_actions(&model, cluster, &[AdvanceMove(leader), send(Append, leader, node)]).unwrap();
    }
    assert!(cluster.has_finished_move(0));
    let cluster = apply_actions(&model, cluster, &[RELEASE, &[Propose(0), send(Append, 0, 3)]].concat()).unwrap();
    assert_eq!(cluster.count_commits(), 5);
}
