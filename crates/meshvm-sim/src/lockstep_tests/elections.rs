//! Elections in which single messages are delayed.

use meshvm_core::STALL_TIMEOUT;
use meshvm_protocol::{CatalogRequest, JobRequest, RecordRequest};

use super::*;

/// How long peers refuse a process whose disk lacks its previous start.
const TAKEOVER_DURATION: Duration = Duration::from_millis(700);

#[test]
fn keepalives_prevent_an_election_until_the_stall_timeout() {
    let mut cluster = Cluster::elect_first_leader();
    let (epoch, start_time) = (cluster.get_replica(VOTER).epoch, cluster.now);
    cluster.get_member(FIRST_LEADER).node = None;
    while cluster.get_replica(VOTER).epoch == epoch && cluster.now < start_time + 2 * STALL_TIMEOUT {
        for id in [CANDIDATE, VOTER] {
            cluster.pass_input(id, Input::Message { sender: FIRST_LEADER, message: PeerMessage::create_keepalive() });
        }
        cluster.step_nodes(|_, _, _| true);
    }
    // The last heartbeat of an idle leader covers up to 200 ms more.
    assert!((cluster.now - start_time).abs_diff(STALL_TIMEOUT) < Duration::from_millis(300), "{:?}", cluster.now);
}

#[test]
fn leader_whose_disk_never_syncs_again_is_replaced_for_good() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.get_member(FIRST_LEADER).is_disk_stalled = true;
    let request = Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetRetention));
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
    cluster.run_until(|cluster| cluster.is_leader(CANDIDATE), |_, _, _| true);
    // The stalled node is the preferred replica, and still sends heartbeats.
    let (epoch, end_time) = (cluster.get_replica(CANDIDATE).epoch, cluster.now + 4 * STALL_TIMEOUT);
    cluster.run_until(|cluster| cluster.now >= end_time, |_, _, _| true);
    assert_eq!((cluster.is_leader(CANDIDATE), cluster.get_replica(CANDIDATE).epoch), (true, epoch));
}

#[test]
fn follower_with_a_long_timeout_replaces_an_outdated_candidate_at_once() {
    let mut cluster = Cluster::elect_first_leader();
    // Three long silences of one peer raise the voter's timeout to seconds.
    for _ in 0..3 {
        let end_time = cluster.now + Duration::from_millis(1500);
        cluster.run_until(
            |cluster| cluster.now >= end_time,
            |sender, recipient, _| (sender, recipient) != (CANDIDATE, VOTER),
        );
        cluster.run_until(|cluster| cluster.now >= end_time + Duration::from_millis(400), |_, _, _| true);
    }
    let request =
        Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetJob { name: "job".to_owned() }));
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
    cluster.run_until(
        |cluster| cluster.get_recovery_state(VOTER).last_entry > cluster.get_recovery_state(CANDIDATE).last_entry,
        |_, recipient, _| recipient != CANDIDATE,
    );
    let start_time = cluster.now;
    cluster.get_member(FIRST_LEADER).node = None;
    cluster.run_until(|cluster| cluster.is_leader(VOTER), |_, _, _| true);
    assert!(cluster.now - start_time < Duration::from_millis(700), "{:?}", cluster.now - start_time);
}

#[test]
fn candidate_requests_votes_once_it_has_synced_its_own() {
    let mut cluster = Cluster::elect_first_leader();
    let first_epoch = cluster.get_replica(VOTER).epoch;
    cluster.get_member(CANDIDATE).is_disk_stalled = true;
    cluster.get_member(FIRST_LEADER).node = None;
    cluster.run_until(|cluster| cluster.get_replica(CANDIDATE).epoch > first_epoch, |_, _, _| true);
    let epoch = cluster.get_replica(CANDIDATE).epoch;
    (0..4).for_each(|_| cluster.step_nodes(|_, _, _| true));
    assert_eq!(cluster.get_replica(VOTER).epoch, first_epoch, "the candidate's disk does not know {epoch:?}");
    cluster.get_member(CANDIDATE).is_disk_stalled = false;
    cluster.run_until(|cluster| cluster.is_leader(CANDIDATE), |_, _, _| true);
    assert_eq!(cluster.get_replica(CANDIDATE).epoch, epoch);
}

#[test]
fn vote_for_an_earlier_start_elects_no_second_leader() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    let is_vote = |message: &PeerMessage| has_raft_message(message, "VoteResponse");
    cluster.run_until(
        |cluster| cluster.undelivered.last().is_some_and(|(.., message)| is_vote(message)),
        |sender, recipient, message| ![sender, recipient].contains(&FIRST_LEADER) && !is_vote(message),
    );
    let (sender, recipient, message) = cluster.undelivered.pop().unwrap();
    assert_eq!((sender, recipient), (VOTER, CANDIDATE));
    let (mut vote, epoch) = (message, cluster.get_replica(CANDIDATE).epoch);

    // No disk knows the epoch after this.
    cluster.restart_from_copy(CANDIDATE, &old_images);
    cluster.get_member(VOTER).disk = Disk::default();
    cluster.start_node(VOTER);
    cluster.run_isolated(Duration::from_secs(2));
    assert!(cluster.get_replica(CANDIDATE).epoch < epoch && !cluster.is_leader(FIRST_LEADER));

    // The candidate campaigns in that epoch again, and is paused before anybody hears of it.
    cluster.run_until(
        |cluster| cluster.get_replica(CANDIDATE).epoch == epoch,
        |sender, _, message| {
            !has_raft_message(message, "Vote") && (sender == CANDIDATE || !has_raft_message(message, "PreVote"))
        },
    );
    let candidate = cluster.get_member(CANDIDATE).node.take();
    cluster.run_until(|cluster| cluster.is_leader(FIRST_LEADER), |_, _, _| true);
    assert_eq!(cluster.get_replica(FIRST_LEADER).epoch, epoch);

    cluster.get_member(CANDIDATE).node = candidate;
    vote.copy_process_ids(&cluster.last_batches[&(VOTER, CANDIDATE)]);
    cluster.pass_input(CANDIDATE, Input::Message { sender, message: vote });
    for _ in 0..4 {
        cluster.step_nodes(|_, _, _| false);
        assert!(!cluster.is_leader(CANDIDATE), "{epoch:?} has two leaders");
    }
}

/// In an earlier epoch, it would follow a leader whose entries never reach the floor.
#[test]
fn replica_adopts_the_epoch_of_a_floor_that_all_disks_have_lost() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    let (first_epoch, end_time) = (cluster.get_replica(VOTER).epoch, cluster.now + Duration::from_secs(5));
    cluster.start_node(FIRST_LEADER);
    cluster.run_until(|cluster| cluster.now >= end_time, |_, _, _| true);
    let lost_epoch = cluster.get_replica(VOTER).epoch;
    assert!(lost_epoch > first_epoch);

    // The first leader learns the voter's position before that is lost too, and reports it to the candidate.
    cluster.restart_from_copy(FIRST_LEADER, &old_images);
    cluster.run_for(Duration::from_millis(200) + TAKEOVER_DURATION, |sender, recipient, _| {
        ![sender, recipient].contains(&CANDIDATE)
    });
    [CANDIDATE, VOTER].into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
    cluster.run_for(Duration::from_millis(200), |sender, recipient, _| [sender, recipient].contains(&CANDIDATE));
    let (floor_epoch, _) = cluster.get_recovery_state(CANDIDATE).floor;
    assert_eq!((floor_epoch, cluster.get_replica(CANDIDATE).epoch), (lost_epoch, lost_epoch));
}

/// The checkpoint has the vote, but not the entry. A floor with that entry would exclude every candidate.
#[test]
fn uncommitted_entry_that_its_only_disk_has_lost_prevents_no_election() {
    let mut cluster = Cluster::elect_first_leader();
    let request = ShardRequest::Catalog(CatalogRequest::GetJob { name: "job".to_owned() });
    let request = Request::Shard(ShardId::METADATA, request);
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
    cluster.run_isolated(4 * STEP_DURATION);
    let lost_entry = cluster.get_recovery_state(FIRST_LEADER).last_entry;
    assert!(lost_entry > cluster.get_recovery_state(VOTER).last_entry);

    cluster.start_node(FIRST_LEADER);
    let is_delivered = |_, _, message: &PeerMessage| !has_raft_message(message, "PreVote");
    cluster.run_until(|cluster| cluster.get_recovery_state(FIRST_LEADER).floor == lost_entry, is_delivered);
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(3), request: Request::CompactStore });
    cluster.run_until(|cluster| cluster.members[0].unwritten_checkpoint.is_some(), is_delivered);
    cluster.write_checkpoints(&[FIRST_LEADER]);
    cluster.get_member(FIRST_LEADER).loses_log_after_checkpoint = true;

    ALL_NODES.into_iter().for_each(|id| cluster.start_node(id));
    assert!(cluster.get_recovery_state(FIRST_LEADER).last_entry < lost_entry);
    cluster.run_until(|cluster| cluster.get_replica(VOTER).leader.is_some(), |_, _, _| true);
}

/// Otherwise the replica would acknowledge the leader's entries up to its own commit index without having them.
#[test]
fn lost_entries_are_detected_on_a_disk_that_is_put_back_during_an_election() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    // A rejoin would detect the loss of entries that all three replicas have had.
    for request_index in 2..10 {
        let request =
            Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetJob { name: "job".to_owned() }));
        let applied_index = cluster.get_replica(VOTER).applied_index;
        cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(request_index), request });
        cluster.run_until(
            |cluster| cluster.get_replica(VOTER).applied_index > applied_index,
            |sender, recipient, _| ![sender, recipient].contains(&CANDIDATE),
        );
    }
    let current_images = cluster.copy_disks();

    [FIRST_LEADER, CANDIDATE, VOTER].into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
    let old_entry = cluster.get_recovery_state(CANDIDATE).last_entry;
    cluster.run_until(|cluster| cluster.get_recovery_state(CANDIDATE).last_entry > old_entry, |_, _, _| true);

    cluster.start_node(FIRST_LEADER);
    cluster.restart_from_copy(VOTER, &current_images);
    let is_detected = |cluster: &Cluster| {
        cluster.get_recovery_state(VOTER).holds_lost_entries && cluster.get_recovery_state(CANDIDATE).has_seen_loss
    };
    cluster.run_until(is_detected, |_, _, _| true);
}

/// Both histories have the same ids and the same last entry, so Raft would take the logs for equal.
#[test]
fn disk_of_another_history_is_detected_behind_an_equal_entry() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    let [(lost_images, lost_entry), (_, last_entry)] = [1, 2].map(|days| {
        [FIRST_LEADER, CANDIDATE, VOTER].into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
        let duration = Some(Duration::from_secs(days * 86_400));
        let retention = ShardRequest::Catalog(CatalogRequest::SetRetention(meshvm_protocol::RetentionSetting {
            duration,
            version: 1,
        }));
        for request in [
            retention,
            ShardRequest::Catalog(CatalogRequest::GetRetention),
            ShardRequest::Catalog(CatalogRequest::GetRetention),
        ] {
            cluster.run_for(Duration::from_secs(3), |_, _, _| true);
            let request = Request::Shard(ShardId::METADATA, request);
            cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(cluster.now.as_secs()), request });
        }
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        (cluster.copy_disks(), cluster.get_recovery_state(VOTER).last_entry)
    });
    assert_eq!(lost_entry, last_entry);
    cluster.restart_from_copy(VOTER, &lost_images);
    let is_detected = |cluster: &Cluster| {
        cluster.get_recovery_state(VOTER).holds_lost_entries && cluster.get_recovery_state(CANDIDATE).has_seen_loss
    };
    cluster.run_until(is_detected, |_, _, _| true);
}

#[test]
fn leader_stays_while_its_heartbeats_wait_behind_a_long_message() {
    let mut cluster = Cluster::elect_first_leader();
    let is_delivered = |sender, _, _: &PeerMessage| sender != FIRST_LEADER;
    for _ in 0..50 {
        [CANDIDATE, VOTER].into_iter().for_each(|id| cluster.pass_input(id, Input::ConsensusProgress(FIRST_LEADER, 0)));
        cluster.run_for(STALL_TIMEOUT / 20, is_delivered);
    }
    assert_eq!(cluster.get_replica(CANDIDATE).leader, Some(FIRST_LEADER));
    cluster.run_until(|cluster| cluster.is_leader(CANDIDATE) || cluster.is_leader(VOTER), is_delivered);
}

/// The messages of `FIRST_LEADER` wait for 20 s behind one that makes progress.
fn simulate_long_message(cluster: &mut Cluster) {
    for part_count in 1..=200 {
        [CANDIDATE, VOTER]
            .into_iter()
            .for_each(|id| cluster.pass_input(id, Input::ConsensusProgress(FIRST_LEADER, part_count << 18)));
        cluster.run_for(STALL_TIMEOUT / 20, |sender, _, _| sender != FIRST_LEADER);
    }
    for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
        cluster.pass_input(recipient, Input::Message { sender, message });
    }
    cluster.run_for(STALL_TIMEOUT, |_, _, _| true);
}

#[test]
fn leader_stays_while_its_mtu_probes_wait_behind_a_long_message() {
    let mut cluster = Cluster::elect_first_leader();
    let epoch = cluster.get_replica(FIRST_LEADER).epoch;
    simulate_long_message(&mut cluster);
    assert_eq!(cluster.get_replica(FIRST_LEADER).epoch, epoch);
}

#[test]
fn receiver_of_a_long_message_keeps_its_leaderships() {
    let mut cluster = Cluster::elect_first_leader();
    let election_count = cluster.sum_counter("elections_started");
    simulate_long_message(&mut cluster);
    assert_eq!(cluster.sum_counter("elections_started"), election_count, "a leadership has moved");
}

#[test]
fn lagging_leader_resigns_if_its_acknowledgements_wait_behind_a_backlog() {
    let mut cluster = Cluster::initialize(3, Config::default());
    let request = Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetRetention));
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
    for is_replaced in [false, true] {
        for _ in 0..35 {
            for sender in [CANDIDATE, VOTER] {
                cluster.pass_input(FIRST_LEADER, Input::ConsensusProgress(sender, 256 << 10));
            }
            cluster.run_for(STALL_TIMEOUT / 20, |_, recipient, message| {
                recipient != FIRST_LEADER || message.kind() != "consensus"
            });
        }
        assert_eq!(cluster.is_leader(CANDIDATE) || cluster.is_leader(VOTER), is_replaced);
    }
}

#[test]
fn leaders_stay_while_all_nodes_send_long_messages() {
    let mut cluster = Cluster::initialize(3, Config::default());
    let election_count = cluster.sum_counter("elections_started");
    for part_count in 1..=200 {
        for recipient in ALL_NODES {
            for sender in ALL_NODES.into_iter().filter(|&sender| sender != recipient) {
                cluster.pass_input(recipient, Input::ConsensusProgress(sender, part_count << 18));
            }
        }
        cluster.run_for(STALL_TIMEOUT / 20, |_, _, message| message.lane() != meshvm_core::Lane::Consensus);
    }
    for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
        cluster.pass_input(recipient, Input::Message { sender, message });
    }
    cluster.run_for(STALL_TIMEOUT, |_, _, _| true);
    assert_eq!(cluster.sum_counter("elections_started"), election_count, "B312: a leadership has moved");
}

/// Gives each shard of `FIRST_LEADER` an entry. For `duration`, the consensus lanes that `is_slow` selects by sender
/// and recipient deliver only parts of a frame, at intervals of `part_interval`.
fn simulate_backlog(
    cluster: &mut Cluster,
    duration: Duration,
    part_interval: Duration,
    is_slow: impl Fn(NodeId, NodeId) -> bool,
) {
    for shard in (0..=cluster.data_shard_count).map(ShardId) {
        let request = match shard {
            ShardId::METADATA => ShardRequest::Catalog(CatalogRequest::GetRetention),
            _ => ShardRequest::Records(RecordRequest::OpenImport { nonce: cluster.now.as_secs() }),
        };
        let (id, request) =
            (RequestId(cluster.now.as_millis() as u64 + u64::from(shard.0)), Request::Shard(shard, request));
        cluster.pass_input(FIRST_LEADER, Input::Request { id, request });
    }
    let end_time = cluster.now + duration;
    while cluster.now < end_time {
        for (sender, recipient) in ALL_NODES.into_iter().flat_map(|sender| ALL_NODES.map(|node| (sender, node))) {
            if sender != recipient && is_slow(sender, recipient) {
                cluster.pass_input(recipient, Input::ConsensusProgress(sender, 256 << 10));
            }
        }
        cluster.run_for(part_interval, |sender, recipient, message| {
            !is_slow(sender, recipient) || message.lane() != Lane::Consensus
        });
    }
}

#[test]
fn leader_with_a_slow_outbound_link_is_replaced_and_does_not_return_at_once() {
    let mut cluster = Cluster::initialize(3, Config::default());
    simulate_backlog(&mut cluster, Duration::from_secs(16), STALL_TIMEOUT / 20, |sender, _| sender == FIRST_LEADER);
    assert!(cluster.is_leader(CANDIDATE) || cluster.is_leader(VOTER), "the shard has no other leader");
    (0..10).for_each(|_| cluster.run_for(STALL_TIMEOUT, |_, _, _| true));
    assert!(!cluster.is_leader(FIRST_LEADER));
    (0..30).for_each(|_| cluster.run_for(STALL_TIMEOUT, |_, _, _| true));
    assert!(cluster.is_leader(FIRST_LEADER));
}

#[test]
fn leader_stays_while_its_own_load_fills_a_link_as_fast_as_the_others() {
    const BYTES_PER_STEP: isize = 50;
    let mut cluster = Cluster::initialize(1, Config::default());
    let (shard, election_count) = (ShardId(1), cluster.sum_counter("elections_started"));
    let leader = cluster.find_leader(shard).unwrap();
    let mut links = BTreeMap::<_, (isize, std::collections::VecDeque<PeerMessage>)>::new();
    for step_index in 0..6000 {
        for number in (20 * step_index..).take(20) {
            let request = Request::Shard(
                shard,
                ShardRequest::Jobs(JobRequest::CancelJob { job: meshvm_protocol::JobNumber(number) }),
            );
            cluster.pass_input(leader, Input::Request { id: RequestId(number), request });
        }
        cluster.step_nodes(|_, _, message| message.lane() != Lane::Consensus);
        cluster.write_checkpoints(&ALL_NODES);
        for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
            links.entry((sender, recipient)).or_default().1.push_back(message);
        }
        for (&(sender, recipient), (credit_bytes, queue)) in &mut links {
            *credit_bytes = (*credit_bytes).min(0) + BYTES_PER_STEP;
            while let Some(message) = queue.pop_front_if(|_| *credit_bytes > 0) {
                *credit_bytes -= postcard::to_stdvec(&message).unwrap().len() as isize;
                cluster.pass_input(recipient, Input::Message { sender, message });
            }
            if !queue.is_empty() {
                cluster.pass_input(recipient, Input::ConsensusProgress(sender, 256 << 10));
            }
        }
        let has_moved = cluster.sum_counter("elections_started") > election_count;
        assert!(!has_moved, "B398: a leadership has moved");
    }
}

#[test]
fn leaders_stay_while_all_links_have_backlogs_of_small_entries() {
    let mut cluster = Cluster::initialize(3, Config::default());
    let election_count = cluster.sum_counter("elections_started");
    simulate_backlog(&mut cluster, Duration::from_secs(30), STALL_TIMEOUT / 20, |_, _| true);
    for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
        cluster.pass_input(recipient, Input::Message { sender, message });
    }
    cluster.run_for(STALL_TIMEOUT, |_, _, _| true);
    assert_eq!(cluster.sum_counter("elections_started"), election_count);
}

#[test]
fn leader_stays_while_packet_loss_delays_one_part_of_a_long_message() {
    let mut cluster = Cluster::initialize(3, Config::default());
    let election_count = cluster.sum_counter("elections_started");
    simulate_backlog(&mut cluster, Duration::from_secs(3), Duration::from_secs(3), |sender, _| sender == FIRST_LEADER);
    assert_eq!(cluster.sum_counter("elections_started"), election_count, "B312: an election has started");
}

/// For `duration`, `FIRST_LEADER` receives no entries, although another leader has some for it.
fn simulate_inbound_backlog(cluster: &mut Cluster, duration: Duration) {
    let shard = (1..=3).map(ShardId).find(|&shard| cluster.find_leader(shard) == Some(CANDIDATE)).unwrap();
    let request = Request::Shard(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
    cluster.pass_input(CANDIDATE, Input::Request { id: RequestId(2), request });
    simulate_backlog(cluster, duration, STALL_TIMEOUT / 20, |_, recipient| recipient == FIRST_LEADER);
}

#[test]
fn leader_commits_while_the_entries_of_other_shards_wait_on_its_inbound_link() {
    let mut cluster = Cluster::initialize(3, Config::default());
    simulate_inbound_backlog(&mut cluster, Duration::from_secs(1));
    let applied_index = cluster.get_replica(FIRST_LEADER).applied_index;
    simulate_backlog(&mut cluster, Duration::from_secs(1), STALL_TIMEOUT / 20, |_, recipient| {
        recipient == FIRST_LEADER
    });
    assert!(cluster.get_replica(FIRST_LEADER).applied_index > applied_index);
}

#[test]
fn node_with_a_slow_inbound_link_leads_nothing_after_seven_seconds() {
    let mut cluster = Cluster::initialize(3, Config::default());
    simulate_inbound_backlog(&mut cluster, Duration::from_secs(7));
    assert!(!cluster.is_leader(FIRST_LEADER), "B303: the slow node still leads");
}
