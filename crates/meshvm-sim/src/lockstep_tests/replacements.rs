//! Two processes run as the voter.

use meshvm_core::FatalError;
use meshvm_protocol::{CatalogRequest, CatalogResponse, ReplicaRole};

use super::*;

const SETTLING_DURATION: Duration = Duration::from_secs(3);

/// Returns the old machine, which is cut off.
fn replace_voter(cluster: &mut Cluster, is_copy: bool) -> Member {
    let images = if is_copy { cluster.copy_disks() } else { Default::default() };
    let old_member = std::mem::take(cluster.get_member(VOTER));
    cluster.restart_from_copy(VOTER, &images);
    cluster.run_for(SETTLING_DURATION, |_, _, _| true);
    assert_eq!(cluster.get_replica(VOTER).role, ReplicaRole::Follower);
    old_member
}

/// Runs the cluster and the old machine, and returns the error of the latter. Of the messages between `peers` and the
/// voter, the old machine gets and sends those that `is_passed` selects.
fn run_with_old_member(
    cluster: &mut Cluster,
    old_member: &mut Member,
    peers: &[NodeId],
    is_passed: impl Fn(&PeerMessage) -> bool,
    is_connected: impl Fn(NodeId, NodeId) -> bool,
) -> Result<(), FatalError> {
    let end_time = cluster.now + SETTLING_DURATION;
    while cluster.now < end_time {
        cluster.step_nodes(|_, _, _| false);
        let messages = std::mem::take(&mut cluster.undelivered);
        for (sender, recipient, message) in messages.iter().cloned() {
            if is_connected(sender, recipient) {
                cluster.pass_input(recipient, Input::Message { sender, message });
            }
        }
        let is_passed = |peer, message: &PeerMessage| peers.contains(&peer) && is_passed(message);
        let messages =
            messages.iter().filter(|(sender, recipient, message)| *recipient == VOTER && is_passed(*sender, message));
        step_detached_member(cluster, old_member, messages, is_passed)?;
    }
    Ok(())
}

/// Runs one step of a process of the voter that `cluster` does not hold. `is_passed` selects the messages that it sends.
fn step_detached_member<'a>(
    cluster: &mut Cluster,
    Member { node, disk, .. }: &mut Member,
    messages: impl Iterator<Item = &'a (NodeId, NodeId, PeerMessage)>,
    is_passed: impl Fn(NodeId, &PeerMessage) -> bool,
) -> Result<(), FatalError> {
    let (node, now, mut effects) = (node.as_mut().unwrap(), Timestamp(cluster.now), Effects::default());
    for (sender, _, message) in messages.cloned() {
        node.handle(now, Input::Message { sender, message })?;
    }
    node.step(now, &mut effects)?;
    disk.sync_log(disk.end(), true);
    node.handle(now, Input::LogSynced(disk.end()))?;
    for (recipient, message) in effects.messages {
        if is_passed(recipient, &message) {
            cluster.pass_input(recipient, Input::Message { sender: VOTER, message });
        }
    }
    Ok(())
}

#[test]
fn superseded_process_forms_no_quorum_with_a_peer_that_has_restarted_or_lost_its_disk() {
    for (is_copy, restarts, is_wiped) in [(false, false, false), (true, true, false), (false, true, true)] {
        let mut cluster = Cluster::elect_first_leader();
        let mut old_member = replace_voter(&mut cluster, is_copy);
        let is_consensus = |message: &PeerMessage| message.kind() == "consensus";
        if restarts {
            let images = if is_wiped { Default::default() } else { cluster.copy_disks() };
            // Only the old machine answers for the voter.
            cluster.start_node(CANDIDATE);
            cluster.restart_from_copy(FIRST_LEADER, &images);
            let is_connected = |sender, recipient| sender != VOTER && recipient != VOTER;
            let peers = [FIRST_LEADER, CANDIDATE];
            run_with_old_member(&mut cluster, &mut old_member, &peers, is_consensus, is_connected).unwrap();
            let problem = cluster.get_replica(FIRST_LEADER).problem.unwrap_or_default();
            assert!(problem.contains("restarted, and waits for node 3"), "is_wiped is {is_wiped}: {problem}");
        }
        let applied_index = cluster.get_replica(FIRST_LEADER).applied_index;
        let request = Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetRetention));
        cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
        let is_connected = |sender, recipient| sender != FIRST_LEADER && recipient != FIRST_LEADER;
        run_with_old_member(&mut cluster, &mut old_member, &[FIRST_LEADER], is_consensus, is_connected).unwrap();
        assert_eq!(cluster.get_replica(FIRST_LEADER).applied_index, applied_index);
    }
}

#[test]
fn old_machine_stops_also_after_its_own_restarts_or_while_the_new_one_is_cut_off() {
    for (is_copy, start_count, is_connected) in [(false, 0, true), (false, 3, true), (true, 3, true), (true, 0, false)]
    {
        let mut cluster = Cluster::elect_first_leader();
        let mut old_member = replace_voter(&mut cluster, is_copy);
        for _ in 0..=start_count {
            let peers = [FIRST_LEADER, CANDIDATE];
            let result = run_with_old_member(&mut cluster, &mut old_member, &peers, |_| true, |_, _| is_connected);
            assert!(matches!(result, Err(FatalError::Superseded(_))), "{result:?}");
            std::mem::swap(cluster.get_member(VOTER), &mut old_member);
            cluster.start_node(VOTER);
            std::mem::swap(cluster.get_member(VOTER), &mut old_member);
        }
    }
}

/// The two machines of the voter. The new one runs outside `Cluster` too, so that either may stop.
struct Rivals {
    cluster: Cluster,
    /// The old machine, and then the new one.
    machines: [Member; 2],
    refusal_count: usize,
}

impl Rivals {
    /// The first leader has admitted only the old machine, and the candidate the new one.
    fn replace_during_partition() -> Self {
        let mut cluster = Cluster::elect_first_leader();
        let old_machine = std::mem::take(cluster.get_member(VOTER));
        cluster.config.clock_origin = Duration::from_secs(1000);
        cluster.start_node(VOTER);
        cluster.cut_link = Some([FIRST_LEADER, CANDIDATE]);
        let machines = [old_machine, std::mem::take(cluster.get_member(VOTER))];
        let mut rivals = Self { machines, cluster, refusal_count: 0 };
        rivals.run_for(SETTLING_DURATION, [&[FIRST_LEADER], &[CANDIDATE]]);
        rivals
    }

    /// Each machine exchanges messages with its `peers`.
    fn run_for(&mut self, duration: Duration, peers: [&[NodeId]; 2]) {
        let end_time = self.cluster.now + duration;
        while self.cluster.now < end_time {
            self.cluster.step_nodes(|_, recipient, _| recipient != VOTER);
            let messages = std::mem::take(&mut self.cluster.undelivered);
            self.refusal_count += messages.iter().filter(|(.., message)| message.is_for_every_process()).count();
            for (machine, peers) in self.machines.iter_mut().zip(peers) {
                let messages = messages.iter().filter(|(sender, ..)| peers.contains(sender));
                let is_passed = |recipient, _: &PeerMessage| peers.contains(&recipient);
                if machine.node.is_some()
                    && let Err(error) = step_detached_member(&mut self.cluster, machine, messages, is_passed)
                {
                    assert!(matches!(error, FatalError::Superseded(_)), "{error:?}");
                    machine.node = None;
                }
            }
        }
    }

    fn list_running_machines(&self) -> [bool; 2] {
        self.machines.each_ref().map(|machine| machine.node.is_some())
    }
}

#[test]
fn only_the_old_machine_stops_when_each_peer_has_admitted_another_one() {
    let (first, second, both): (&[_], &[_], &[_]) = (&[FIRST_LEADER], &[CANDIDATE], &[FIRST_LEADER, CANDIDATE]);
    for (milliseconds, early_peers) in [(0, [both, both]), (1000, [first, both]), (1000, [both, second])] {
        let mut rivals = Rivals::replace_during_partition();
        rivals.run_for(Duration::from_millis(milliseconds), early_peers);
        rivals.cluster.cut_link = None;
        rivals.run_for(2 * SETTLING_DURATION, [both, both]);
        assert_eq!(rivals.list_running_machines(), [false, true], "early_peers is {early_peers:?}");
        let replicas = rivals.machines[1].node.as_ref().unwrap().get_status().replicas;
        assert!(replicas.iter().all(|replica| replica.problem.is_none()), "{replicas:?}");
    }
}

/// The links of the old machine to the candidate are up for a few messages only.
#[test]
fn exactly_one_machine_stops_whenever_the_partition_returns() {
    let (first, second, both): (&[_], &[_], &[_]) = (&[FIRST_LEADER], &[CANDIDATE], &[FIRST_LEADER, CANDIDATE]);
    for milliseconds in (0..700).step_by(50) {
        let mut rivals = Rivals::replace_during_partition();
        rivals.run_for(Duration::from_millis(milliseconds), [both, second]);
        rivals.run_for(2 * SETTLING_DURATION, [first, both]);
        let [is_old_running, is_new_running] = rivals.list_running_machines();
        assert_ne!(is_old_running, is_new_running, "the link was up for {milliseconds} ms");
    }
}

/// Both peers then refuse the old machine for a process that has stopped because of it.
/// A peer that has admitted the other machine passes a claim on as a refusal, which also reaches the claimant.
#[test]
fn refusal_that_passes_a_claim_on_causes_no_further_claim() {
    let both: &[_] = &[FIRST_LEADER, CANDIDATE];
    let mut rivals = Rivals::replace_during_partition();
    rivals.refusal_count = 0;
    rivals.run_for(SETTLING_DURATION, [both, both]);
    assert_eq!(rivals.list_running_machines(), [false, true]);
    // Heartbeats cause about 10. If claims and refusals answer each other, there are over 100.
    assert!(rivals.refusal_count < 30, "the peers have sent {} refusals", rivals.refusal_count);
}

#[test]
fn machine_that_has_stopped_the_other_one_does_not_stop_for_its_silence() {
    let (first, second, both): (&[_], &[_], &[_]) = (&[FIRST_LEADER], &[CANDIDATE], &[FIRST_LEADER, CANDIDATE]);
    let mut rivals = Rivals::replace_during_partition();
    rivals.run_for(2 * SETTLING_DURATION, [first, both]);
    assert_eq!(rivals.list_running_machines(), [true, false]);
    // The first leader learns the stopped process from the candidate's rejoin answer.
    rivals.cluster.cut_link = None;
    rivals.cluster.start_node(FIRST_LEADER);
    rivals.run_for(SETTLING_DURATION, [&[], &[]]);
    rivals.run_for(Duration::from_millis(350), [first, &[]]);
    rivals.run_for(SETTLING_DURATION, [second, &[]]);
    assert_eq!(rivals.list_running_machines(), [true, false]);
}

#[test]
fn only_process_of_a_node_does_not_stop_for_the_delayed_messages_of_its_predecessor() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.start_node(VOTER);
    cluster.run_for(SETTLING_DURATION, |sender, _, _| sender != VOTER);
    cluster.restart_from_copy(VOTER, &Default::default());
    for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
        cluster.pass_input(recipient, Input::Message { sender, message });
        cluster.run_for(Duration::from_millis(50), |_, _, _| true);
    }
    cluster.run_until(|cluster| cluster.get_replica(VOTER).role == ReplicaRole::Follower, |_, _, _| true);
}

/// After a rebuild, the new machine may share its shards only with nodes that have never heard the old one.
#[test]
fn running_process_is_not_displaced_by_an_unknown_old_machine_or_by_an_empty_founder() {
    let configure_clock = |seconds| Config { clock_origin: Duration::from_secs(seconds), ..Config::default() };
    for (clock_seconds, restart_count) in [(0, 1), (0, 4), (2000, 0)] {
        let mut other_cluster = Cluster::initialize(1, configure_clock(clock_seconds));
        for _ in 0..restart_count {
            other_cluster.start_node(VOTER);
            other_cluster.run_for(SETTLING_DURATION, |_, _, _| true);
        }
        other_cluster.start_node(VOTER);
        let mut cluster = Cluster::initialize(1, configure_clock(1000));
        while cluster.now < other_cluster.now {
            cluster.step_nodes(|_, _, _| true);
        }
        let peers = [FIRST_LEADER, CANDIDATE];
        let result = run_with_old_member(&mut cluster, other_cluster.get_member(VOTER), &peers, |_| true, |_, _| true);
        assert!(matches!(result, Err(FatalError::Superseded(_))), "{result:?}");
    }
}

/// A former peer may first hear the node much later, when a takeover would stall the shards of a dead node.
#[test]
fn empty_disk_outranks_all_earlier_processes_without_a_takeover() {
    for (clock_seconds, expected_role) in [(1000, ReplicaRole::Follower), (0, ReplicaRole::Recovering)] {
        let mut cluster = Cluster::elect_first_leader();
        cluster.config.clock_origin = Duration::from_secs(clock_seconds);
        cluster.restart_from_copy(VOTER, &Default::default());
        cluster.run_for(SETTLING_DURATION, |_, _, message| message.kind() != "admission");
        assert_eq!(cluster.get_replica(VOTER).role, expected_role);
    }
}

/// An overloaded process sends keepalives, which do not say that they are not from its predecessor.
#[test]
fn old_disk_takes_over_although_its_process_sends_keepalives() {
    let mut cluster = Cluster::elect_first_leader();
    let images = cluster.copy_disks();
    for _ in 0..2 {
        cluster.start_node(VOTER);
        cluster.run_for(SETTLING_DURATION, |_, _, _| true);
    }
    cluster.restart_from_copy(VOTER, &images);
    let end_time = cluster.now + SETTLING_DURATION;
    while cluster.now < end_time {
        for peer in [FIRST_LEADER, CANDIDATE] {
            cluster.pass_input(peer, Input::Message { sender: VOTER, message: PeerMessage::create_keepalive() });
        }
        cluster.step_nodes(|_, _, _| true);
    }
    assert_eq!(cluster.get_replica(VOTER).role, ReplicaRole::Follower);
}

#[test]
fn clones_of_two_running_nodes_on_other_hosts_form_no_second_quorum() {
    assert!(!do_two_quorums_commit(true));
}

/// The contract: to the clones and the first leader this is a restart of two nodes, and to the originals the failure of one.
#[test]
fn clones_of_two_running_nodes_with_their_host_ids_form_a_second_quorum() {
    assert!(do_two_quorums_commit(false));
}

fn do_two_quorums_commit(has_other_host_ids: bool) -> bool {
    let mut cluster = Cluster::elect_first_leader();
    let commit_setting = |cluster: &mut Cluster, day_count: u64| {
        cluster.run_for(SETTLING_DURATION, |_, _, _| true);
        let duration = Some(Duration::from_secs(86_400 * day_count));
        let request = ShardRequest::Catalog(CatalogRequest::SetRetention(meshvm_protocol::RetentionSetting {
            duration,
            version: 1,
        }));
        let response = cluster.find_leader(ShardId::METADATA).map(|_| cluster.call_shard(ShardId::METADATA, request));
        matches!(response, Some(Response::Catalog(CatalogResponse::Retention(setting))) if setting.duration == duration)
    };
    let (images, cloned_nodes) = (cluster.copy_disks(), [CANDIDATE, VOTER]);
    let originals = cloned_nodes.map(|id| (id, std::mem::take(cluster.get_member(id))));
    cloned_nodes.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    for id in cloned_nodes.into_iter().filter(|_| has_other_host_ids) {
        cluster.get_member(id).node.as_mut().unwrap().distrust_disk();
    }
    let have_clones_committed = commit_setting(&mut cluster, 1);

    cluster.get_member(FIRST_LEADER).node = None;
    originals.into_iter().for_each(|(id, member)| *cluster.get_member(id) = member);
    assert!(commit_setting(&mut cluster, 2), "the originals do not commit");
    have_clones_committed
}
