//! Old copies of two disks raise a generation of the mark that the history which they have lost has confirmed.

use meshvm_protocol::ReplicaRole;

use super::*;

fn contains_text(message: &PeerMessage, text: &str) -> bool {
    format!("{message:?}").contains(text)
}

fn is_rejoin_message(message: &PeerMessage) -> bool {
    contains_text(message, "Rejoin") || message.kind() == "admission"
}

fn is_unconfirmed(cluster: &Cluster, id: NodeId) -> bool {
    cluster.get_replica(id).is_unconfirmed
}

/// Restarts the first leader and the candidate from `images`. The voter answers them, but receives no mark.
fn restart_pair(cluster: &mut Cluster, images: &[DiskImage; 3]) {
    [FIRST_LEADER, CANDIDATE].into_iter().for_each(|id| cluster.restart_from_copy(id, images));
    cluster.run_until(
        |cluster| is_unconfirmed(cluster, FIRST_LEADER) && is_unconfirmed(cluster, CANDIDATE),
        |_, _, message| is_rejoin_message(message),
    );
}

/// Returns a cluster in which two replicas have lost a committed entry and are marked, and the old disk images. The
/// voter lacks the entry, and has a confirmation of the same generation from a delayed heartbeat.
fn reuse_confirmed_generation() -> (Cluster, [DiskImage; 3]) {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    restart_pair(&mut cluster, &old_images);
    cluster.run_for(Duration::from_secs(3), |sender, recipient, _| ![sender, recipient].contains(&VOTER));
    assert_eq!(cluster.get_replica(FIRST_LEADER).role, ReplicaRole::Leader);
    let lost_entry = cluster.get_recovery_state(CANDIDATE).last_entry;
    let is_heartbeat = |(sender, recipient, message): &(NodeId, NodeId, PeerMessage)| {
        (*sender, *recipient) == (CANDIDATE, VOTER) && contains_text(message, "Heartbeat")
    };
    let (sender, _, mut message) = std::mem::take(&mut cluster.undelivered).into_iter().rfind(is_heartbeat).unwrap();

    restart_pair(&mut cluster, &old_images);
    message.copy_process_ids(&cluster.last_batches[&(CANDIDATE, VOTER)]);
    cluster.pass_input(VOTER, Input::Message { sender, message });
    let states = [FIRST_LEADER, CANDIDATE, VOTER].map(|id| cluster.get_recovery_state(id));
    assert!(states.iter().all(|state| state.last_entry < lost_entry && state.mark_generation == 1), "{states:?}");
    assert!(!is_unconfirmed(&cluster, VOTER));
    (cluster, old_images)
}

fn assert_leader_awaits_audit(leader: NodeId) {
    let (mut cluster, _) = reuse_confirmed_generation();
    let end_time = cluster.now + Duration::from_secs(5);
    cluster.run_until(
        |cluster| {
            assert_ne!(cluster.get_replica(leader).role, ReplicaRole::Leader, "the shard serves without an audit");
            cluster.now >= end_time
        },
        |sender, _, message| {
            !contains_text(message, "Audit") && (sender == leader || !has_raft_message(message, "PreVote"))
        },
    );
    assert!(cluster.is_leader(leader));
    assert!(is_unconfirmed(&cluster, VOTER), "the voter could serve after the next election");
    // No other shard has evidence of the loss, so the audit confirms the shard.
    cluster.run_until(
        |cluster| [FIRST_LEADER, CANDIDATE, VOTER].into_iter().all(|id| !is_unconfirmed(cluster, id)),
        |_, _, _| true,
    );
}

#[test]
fn stale_confirmation_of_a_follower_does_not_confirm_its_leader() {
    assert_leader_awaits_audit(FIRST_LEADER);
}

#[test]
fn unconfirmed_vote_revokes_the_stale_confirmation_of_a_candidate() {
    assert_leader_awaits_audit(VOTER);
}

#[test]
fn stale_confirmation_in_one_rejoin_answer_does_not_cancel_the_mark_in_another() {
    let (mut cluster, old_images) = reuse_confirmed_generation();
    cluster.restart_from_copy(CANDIDATE, &old_images);
    cluster.run_until(
        |cluster| cluster.get_recovery_state(CANDIDATE).mark_generation == 1,
        |_, _, message| is_rejoin_message(message),
    );
    let state = cluster.get_recovery_state(CANDIDATE);
    assert_eq!((state.mark_generation, state.is_unconfirmed), (1, true));
}

#[test]
fn delayed_confirmation_from_the_leader_of_a_lost_history_does_not_cancel_the_mark() {
    for restarted_nodes in [&[FIRST_LEADER, CANDIDATE][..], &[FIRST_LEADER, CANDIDATE, VOTER]] {
        let mut cluster = Cluster::elect_first_leader();
        let old_images = cluster.copy_disks();
        // The lost history has more restarts, so only the voter's disk can show that its processes have ended.
        for _ in 0..2 {
            let images = cluster.copy_disks();
            restart_pair(&mut cluster, &images);
            cluster.run_for(Duration::from_secs(3), |sender, recipient, _| ![sender, recipient].contains(&VOTER));
        }
        assert_eq!(cluster.get_replica(FIRST_LEADER).role, ReplicaRole::Leader);
        let message = cluster.last_batches[&(FIRST_LEADER, CANDIDATE)].clone();

        restarted_nodes.iter().for_each(|&id| cluster.restart_from_copy(id, &old_images));
        cluster.run_until(|cluster| is_unconfirmed(cluster, CANDIDATE), |_, _, message| is_rejoin_message(message));
        cluster.pass_input(CANDIDATE, Input::Message { sender: FIRST_LEADER, message });
        assert!(is_unconfirmed(&cluster, CANDIDATE), "restarted_nodes is {restarted_nodes:?}");
    }
}

#[test]
fn peer_that_has_caught_up_since_its_answer_is_no_old_copy() {
    check_peer_that_catches_up(false);
}

#[test]
fn delayed_duplicate_of_an_answer_does_not_make_a_peer_an_old_copy() {
    check_peer_that_catches_up(true);
}

fn check_peer_that_catches_up(has_duplicates: bool) {
    let mut cluster = Cluster::elect_first_leader();
    let shard = ShardId(1);
    let leader = cluster.find_leader(shard).unwrap();
    let mut followers = [FIRST_LEADER, CANDIDATE, VOTER].into_iter().filter(|&id| id != leader);
    let (first, second) = (followers.next().unwrap(), followers.next().unwrap());
    let cut_from_leader = |follower| {
        move |sender, recipient, _: &PeerMessage| {
            ![(sender, recipient), (recipient, sender)].contains(&(follower, leader))
        }
    };
    // The first follower misses an entry, and the second one answers it before its own restart.
    cluster.get_member(first).node = None;
    cluster.import_record(&cluster.find_partition(shard), "key", 1);
    cluster.start_node(first);
    cluster.run_for(Duration::from_millis(30), cut_from_leader(first));
    // The first one answers without that entry, and then catches up. Only after that does the leader answer.
    cluster.start_node(second);
    let first_answer = std::cell::OnceCell::new();
    cluster.run_for(Duration::from_millis(if has_duplicates { 3000 } else { 600 }), |sender, recipient, message| {
        if (sender, recipient) == (first, second) && contains_text(message, "RejoinAnswer") {
            first_answer.get_or_init(|| message.clone());
        }
        cut_from_leader(second)(sender, recipient, message)
    });
    for _ in (0..200).filter(|_| has_duplicates) {
        cluster.pass_input(second, Input::Message { sender: first, message: first_answer.get().unwrap().clone() });
        cluster.step_nodes(|sender, recipient, _| (sender, recipient) != (first, second));
    }
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    for id in [leader, first, second] {
        let replica = cluster.get_shard_replica(id, shard);
        assert!(!replica.is_unconfirmed && replica.problem.is_none(), "{replica:?}");
    }
}
