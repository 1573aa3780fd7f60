//! Restarts beside a dead node. Most tests follow a counterexample of `meshvm-model`, up to the step that a rule forbids.

mod moves;

use meshvm_protocol::{AcceptanceOptions, DiskAcceptance, NodeState, PinState, RequestError};

use super::catch_up::draw_text;
use super::*;

const OWNER: NodeId = FIRST_LEADER;
const HOLDER: NodeId = CANDIDATE;
const THIRD_NODE: NodeId = VOTER;
const SHARD: ShardId = ShardId(1);
/// Longer than the default `pin_delay`.
const SETTLING_DURATION: Duration = Duration::from_secs(4);

fn contains_text(message: &PeerMessage, text: &str) -> bool {
    message.kind() == "consensus" && format!("{message:?}").contains(text)
}

fn has_pin_message(message: &PeerMessage, kind: &str) -> bool {
    contains_text(message, &format!("Pin({kind} {{"))
}

impl Cluster {
    fn start_with_host_locks() -> Self {
        Self::start_with_host_locks_and_config(Config::default())
    }

    fn start_with_host_locks_and_config(config: Config) -> Self {
        let mut cluster = Self { data_shard_count: 1, config, ..Self::default() };
        for (index, member) in (0..).zip(&mut cluster.members) {
            member.host_locks = Some(HostLocks { machine: index, directory: index });
        }
        cluster.found_shards();
        cluster
    }

    /// Also returns the disks with the pin records.
    fn start_pinned() -> (Self, [DiskImage; 3]) {
        let mut cluster = Self::start_with_host_locks();
        cluster.run_nodes(&[OWNER, HOLDER]);
        assert_eq!([OWNER, HOLDER].map(|id| cluster.get_holder(id)), [Some(HOLDER), Some(OWNER)]);
        let images = cluster.copy_disks();
        (cluster, images)
    }

    fn run_nodes(&mut self, nodes: &[NodeId]) {
        self.run_nodes_without(nodes, |_, _| false);
    }

    /// Returns the messages between `nodes` that `is_held` selects by sender and content.
    fn run_nodes_without(
        &mut self,
        nodes: &[NodeId],
        is_held: impl Fn(NodeId, &PeerMessage) -> bool,
    ) -> Vec<(NodeId, NodeId, PeerMessage)> {
        let is_connected = |sender, recipient| nodes.contains(&sender) && nodes.contains(&recipient);
        self.run_for(SETTLING_DURATION, |sender, recipient, message| {
            is_connected(sender, recipient) && !is_held(sender, message)
        });
        let messages = std::mem::take(&mut self.undelivered).into_iter();
        messages.filter(|&(sender, recipient, _)| is_connected(sender, recipient)).collect()
    }

    fn deliver_held_messages(&mut self, messages: Vec<(NodeId, NodeId, PeerMessage)>) {
        assert!(!messages.is_empty());
        for (sender, recipient, message) in messages {
            self.pass_input(recipient, Input::Message { sender, message });
        }
    }

    fn get_pin(&self, id: NodeId) -> Option<PinState> {
        self.get_recovery_state(id).pin
    }

    fn get_holder(&self, id: NodeId) -> Option<NodeId> {
        self.get_pin(id).map(|pin| pin.holder)
    }

    fn count_held_pins(&mut self, id: NodeId) -> u64 {
        self.get_member(id).node.as_ref().unwrap().get_status().gauges["held_pins"]
    }

    fn can_serve_with(&mut self, nodes: &[NodeId]) -> bool {
        self.run_nodes(nodes);
        nodes.iter().any(|&id| self.get_recovery_state(id).is_leader)
    }

    /// Starts the owner from `images`, and returns whether the holder's answer alone ends its rejoin.
    fn can_rejoin_from(&mut self, images: &[DiskImage; 3]) -> bool {
        self.restart_from_copy(OWNER, images);
        self.run_nodes(&[OWNER, HOLDER]);
        self.get_member(OWNER).node.as_ref().unwrap().get_status().counters["pinned_rejoins"] > 0
    }

    fn change_locks(&mut self, id: NodeId, has_new_machine_lock: bool, has_new_directory_lock: bool) {
        let locks = self.get_member(id).host_locks.as_mut().unwrap();
        locks.machine += 100 * u64::from(has_new_machine_lock);
        locks.directory += 100 * u64::from(has_new_directory_lock);
    }

    fn request_acceptance(&mut self, id: NodeId, absent_nodes: &[NodeId], accepts_uncertain_tails: bool) -> Response {
        let absent_nodes = absent_nodes.iter().copied().collect();
        let options = AcceptanceOptions { absent_nodes, accepts_uncertain_tails, is_forced: false };
        let state = self.get_member(id).node.as_ref().unwrap().get_recovery_state().unwrap();
        let request = Request::AcceptDisks(DiskAcceptance::select_shards(&state, &options).unwrap());
        self.pass_input(id, Input::Request { id: RequestId(7), request });
        self.step_nodes(|_, _, _| false);
        self.responses.remove(&RequestId(7)).unwrap()
    }
}

#[test]
fn survivors_restart_in_turn_beside_a_dead_node_and_keep_every_write() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.get_member(THIRD_NODE).node = None;
    let partition = cluster.find_partition(SHARD);
    for (index, id) in [OWNER, HOLDER, HOLDER, OWNER].into_iter().enumerate() {
        let images = cluster.copy_disks();
        cluster.import_record(&partition, &index.to_string(), 0);
        let images = if index < 2 { images } else { cluster.copy_disks() };
        cluster.restart_from_copy(id, &images);
        assert!(cluster.can_serve_with(&[OWNER, HOLDER]));
        assert_eq!(cluster.count_records(SHARD), index + 1);
        assert_eq!(cluster.get_recovery_state(id).mark_generation, 0);
    }
    cluster.start_node(THIRD_NODE);
    cluster.run_nodes(&ALL_NODES);
    assert_eq!(ALL_NODES.map(|id| (cluster.get_pin(id), cluster.count_held_pins(id))), [(None, 0); 3]);
    assert!(cluster.can_serve_with(&[OWNER, THIRD_NODE]));
}

#[test]
fn old_disk_with_the_pin_record_takes_the_epoch_and_the_floor_of_the_holder() {
    let (mut cluster, images) = Cluster::start_pinned();
    let old_epoch = cluster.get_replica(HOLDER).epoch;
    assert!(cluster.can_rejoin_from(&images));
    let (epoch, last_entry) = (cluster.get_replica(HOLDER).epoch, cluster.get_recovery_state(HOLDER).last_entry);
    assert!(epoch > old_epoch);
    cluster.restart_from_copy(OWNER, &images);
    cluster.run_until(
        |cluster| cluster.get_recovery_state(OWNER).floor == last_entry,
        |sender, recipient, _| ![sender, recipient].contains(&THIRD_NODE),
    );
    assert!(cluster.get_recovery_state(OWNER).last_entry < last_entry);
    assert_eq!(cluster.get_replica(OWNER).epoch, epoch);
    assert_eq!(cluster.get_holder(OWNER), Some(HOLDER));
}

#[test]
fn pin_outlasts_a_checkpoint() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.pass_input(OWNER, Input::Request { id: RequestId(7), request: Request::CompactStore });
    cluster.run_nodes(&[OWNER, HOLDER]);
    assert!(cluster.get_member(OWNER).unwritten_checkpoint.is_some());
    cluster.write_checkpoints(&[OWNER]);
    assert!(cluster.can_rejoin_from(&cluster.copy_disks()));
}

/// The contract when the holder dies before the release.
#[test]
fn owner_commits_with_the_third_node_only_after_the_operator_has_released_it() {
    for has_restarted in [false, true] {
        let (mut cluster, images) = Cluster::start_pinned();
        assert!(!has_restarted || cluster.can_rejoin_from(&images));
        cluster.request_acceptance(OWNER, &[HOLDER], false);
        assert_eq!(cluster.get_holder(OWNER), Some(HOLDER), "the holder is still heard");

        cluster.get_member(HOLDER).node = None;
        let entries = [OWNER, THIRD_NODE].map(|id| cluster.get_recovery_state(id).last_entry);
        assert!(!cluster.can_serve_with(&[OWNER, THIRD_NODE]));
        assert_eq!([OWNER, THIRD_NODE].map(|id| cluster.get_recovery_state(id).last_entry), entries);
        assert_eq!(cluster.get_holder(OWNER), Some(HOLDER));
        assert!(cluster.get_replica(OWNER).problem.unwrap().contains("--without-node 2"));
        cluster.request_acceptance(OWNER, &[HOLDER], false);
        assert!(cluster.can_serve_with(&[OWNER, THIRD_NODE]));
    }
}

#[test]
fn owner_takes_no_other_holder_before_the_release() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.run_nodes(&[OWNER, THIRD_NODE]);
    assert_eq!(cluster.get_holder(THIRD_NODE), Some(OWNER));
    assert_eq!(cluster.get_holder(OWNER), Some(HOLDER));
}

#[test]
fn delayed_pin_counts_neither_after_its_release_nor_after_a_restart() {
    for restarted_node in [None, Some(HOLDER), Some(OWNER)] {
        let mut cluster = Cluster::start_with_host_locks();
        let is_pin = |sender, message: &PeerMessage| sender == OWNER && has_pin_message(message, "Pin");
        let messages = cluster.run_nodes_without(&[OWNER, HOLDER], is_pin);
        let images = cluster.copy_disks();
        if restarted_node == Some(OWNER) {
            cluster.start_node(OWNER);
        }
        cluster.run_nodes_without(&ALL_NODES, is_pin);
        if restarted_node == Some(HOLDER) {
            cluster.start_node(HOLDER);
            cluster.run_nodes(&ALL_NODES);
        }
        assert_eq!(cluster.get_pin(OWNER), None);
        cluster.deliver_held_messages(messages);
        assert_eq!(cluster.count_held_pins(HOLDER), 0, "{restarted_node:?}");
        assert!(!cluster.can_rejoin_from(&images));
    }
}

#[test]
fn acknowledgement_of_an_earlier_release_does_not_count() {
    let (mut cluster, _) = Cluster::start_pinned();
    let first_pin = cluster.get_pin(OWNER);
    let is_acknowledgement = |sender, message: &PeerMessage| sender == HOLDER && has_pin_message(message, "Released");
    let messages = cluster.run_nodes_without(&ALL_NODES, is_acknowledgement);
    assert_eq!(cluster.get_pin(OWNER), first_pin);
    cluster.run_nodes_without(&[OWNER, HOLDER], is_acknowledgement);
    cluster.run_nodes(&[OWNER, HOLDER]);
    let second_pin = cluster.get_pin(OWNER);
    assert!(second_pin.is_some() && second_pin != first_pin);
    cluster.deliver_held_messages(messages);
    assert_eq!(cluster.get_pin(OWNER), second_pin);
}

#[test]
fn pin_serves_only_a_disk_with_its_record_and_is_dropped_for_any_other() {
    for disk_index in 0..3 {
        let mut cluster = Cluster::start_with_host_locks();
        let unpinned_images = cluster.copy_disks();
        cluster.run_nodes(&[OWNER, HOLDER]);
        let earlier_pin_images = cluster.copy_disks();
        cluster.run_nodes(&ALL_NODES);
        cluster.run_nodes(&[OWNER, HOLDER]);
        let images = cluster.copy_disks();
        assert_eq!(cluster.count_held_pins(HOLDER), 2);
        assert!(!cluster.can_rejoin_from(&[Default::default(), unpinned_images, earlier_pin_images][disk_index]));
        assert_eq!(cluster.count_held_pins(HOLDER), 0);
        assert!(!cluster.can_rejoin_from(&images));
        assert!(cluster.can_serve_with(&ALL_NODES));
    }
}

#[test]
fn pin_serves_only_a_process_that_shares_a_lock_with_its_owner() {
    for (has_new_machine_lock, has_new_directory_lock) in [(true, false), (false, true), (true, true)] {
        let (mut cluster, images) = Cluster::start_pinned();
        cluster.change_locks(OWNER, has_new_machine_lock, has_new_directory_lock);
        let is_displaced = has_new_machine_lock && has_new_directory_lock;
        assert_eq!(cluster.can_rejoin_from(&images), !is_displaced);
        if is_displaced {
            // Until now, the holder's own pin has kept it from answering.
            cluster.request_acceptance(HOLDER, &[], false);
            assert!(!cluster.can_rejoin_from(&images));
        }
    }
}

#[test]
fn holder_that_restarts_with_an_empty_disk_on_its_machine_needs_no_operator() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.change_locks(HOLDER, false, true);
    cluster.restart_from_copy(HOLDER, &Default::default());
    assert!(!cluster.can_serve_with(&[OWNER, HOLDER]));
    assert!(cluster.can_serve_with(&ALL_NODES));
}

#[test]
fn holder_on_another_machine_neither_releases_nor_rejoins_without_the_operator() {
    for has_owner_restarted in [false, true] {
        let (mut cluster, _) = Cluster::start_pinned();
        cluster.change_locks(HOLDER, true, true);
        cluster.start_node(HOLDER);
        if has_owner_restarted {
            cluster.start_node(OWNER);
        }
        assert!(!cluster.can_serve_with(&ALL_NODES));
        assert!(cluster.get_pin(OWNER).is_some_and(|pin| pin.is_holder_displaced));
        assert_eq!(cluster.get_recovery_state(HOLDER).awaited_nodes, [OWNER]);
        assert!(cluster.get_replica(OWNER).problem.unwrap().contains("switch its earlier machine off"));
        cluster.request_acceptance(OWNER, &[], false);
        assert!(cluster.can_serve_with(&ALL_NODES));
    }
}

#[test]
fn replica_behind_its_floor_neither_pins_itself_nor_holds_a_pin() {
    let mut cluster = Cluster::start_with_host_locks();
    cluster.restart_from_copy(HOLDER, &Default::default());
    let has_entries = |_, message: &PeerMessage| contains_text(message, "entries: [(");
    cluster.run_nodes_without(&ALL_NODES, has_entries);
    cluster.run_nodes_without(&[OWNER, HOLDER], has_entries);
    let state = cluster.get_recovery_state(HOLDER);
    assert!(state.last_entry < state.floor, "{state:?}");
    assert_eq!([OWNER, HOLDER].map(|id| (cluster.get_pin(id), cluster.count_held_pins(id))), [(None, 0); 2]);
    cluster.run_nodes(&[OWNER, HOLDER]);
    assert_eq!(cluster.get_holder(OWNER), Some(HOLDER));
}

#[test]
fn pinned_survivors_replace_the_dead_voter_and_release_their_pins() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.get_member(THIRD_NODE).node = None;
    cluster.add_joiner();
    cluster.request_change(MembershipChange::SetState(THIRD_NODE, NodeState::Removing));
    for _ in 0..3 {
        cluster.run_nodes(&[OWNER, HOLDER, JOINER]);
        cluster.write_checkpoints(&[OWNER, HOLDER, JOINER]);
    }
    assert_eq!(cluster.get_recovery_state(OWNER).configuration.voters, [OWNER, HOLDER, JOINER]);
    assert!(cluster.can_serve_with(&[OWNER, JOINER]));
}

#[test]
fn holder_drops_the_pin_when_a_move_ends_its_quorum_with_the_owner() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.get_member(THIRD_NODE).node = None;
    cluster.add_joiner();
    cluster.request_change(MembershipChange::SetState(HOLDER, NodeState::Draining));
    let count_leaving_replicas = |cluster: &Cluster| {
        let node = cluster.members[1].node.as_ref().unwrap();
        node.iter_configurations()
            .filter(|(_, configuration)| configuration.get_leaving_voter() == Some(HOLDER))
            .count() as u64
    };
    while count_leaving_replicas(&cluster) == 0 {
        assert!(cluster.now < Duration::from_secs(120), "the holder is not leaving: {:?}", cluster.get_map());
        cluster.step_nodes(|_, _, message| !has_pin_message(message, "Release"));
        cluster.write_checkpoints(&[OWNER, HOLDER, JOINER]);
    }
    assert_eq!(cluster.count_held_pins(HOLDER), 2 - count_leaving_replicas(&cluster));
}

#[test]
fn node_accepts_an_uncertain_disk_without_a_peer_only_if_the_request_says_so() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.get_member(THIRD_NODE).node = None;
    cluster.get_member(OWNER).disk.0.borrow_mut().image.has_uncertain_tail = true;
    cluster.start_node(OWNER);
    assert!(!cluster.can_serve_with(&[OWNER, HOLDER]));
    let response = cluster.request_acceptance(OWNER, &[THIRD_NODE], false);
    assert!(
        matches!(&response, Response::Error(RequestError::Invalid(text)) if text.contains("--accept-uncertain")),
        "{response:?}"
    );
    assert_eq!(cluster.get_recovery_state(OWNER).awaited_nodes, [THIRD_NODE]);
    assert!(matches!(cluster.request_acceptance(OWNER, &[THIRD_NODE], true), Response::Done));
    assert_eq!(cluster.get_recovery_state(OWNER).awaited_nodes, []);
}

#[test]
fn rejoining_holder_offers_and_holds_no_pin() {
    let mut cluster = Cluster::start_with_host_locks();
    let is_pin = |sender, message: &PeerMessage| sender == OWNER && has_pin_message(message, "Pin");
    let messages = cluster.run_nodes_without(&[OWNER, HOLDER], is_pin);
    let images = cluster.copy_disks();
    cluster.restart_from_copy(HOLDER, &Default::default());
    let offers = cluster
        .run_nodes_without(&[OWNER, HOLDER], |sender, message| sender == HOLDER && has_pin_message(message, "Offer"));
    assert!(offers.is_empty());
    cluster.deliver_held_messages(messages);
    assert_eq!(cluster.count_held_pins(HOLDER), 0);
    assert!(!cluster.can_rejoin_from(&images));
}

#[test]
fn old_disk_learns_from_the_holder_that_the_third_node_was_replaced() {
    let (mut cluster, images) = Cluster::start_pinned();
    let old_machine = std::mem::take(cluster.get_member(THIRD_NODE));
    cluster.start_node(THIRD_NODE);
    cluster.run_nodes_without(&ALL_NODES, |_, message| has_pin_message(message, "Release"));
    assert_ne!(cluster.get_recovery_state(THIRD_NODE).floor, Default::default(), "the new machine has not rejoined");
    assert!(cluster.can_rejoin_from(&images));

    cluster.get_member(HOLDER).node = None;
    cluster.run_nodes(&[OWNER]);
    cluster.request_acceptance(OWNER, &[HOLDER], false);
    assert_eq!(cluster.get_pin(OWNER), None);
    *cluster.get_member(THIRD_NODE) = old_machine;
    assert!(!cluster.can_serve_with(&[OWNER, THIRD_NODE]));
}

/// The holder's answer waits for its disk, so the restarted owner hears the holder, and still lacks that answer.
#[test]
fn rejoin_without_a_holder_that_is_still_heard_keeps_the_pin() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.get_member(HOLDER).is_disk_stalled = true;
    cluster.start_node(OWNER);
    cluster.run_nodes(&ALL_NODES);
    assert_eq!(cluster.get_recovery_state(OWNER).awaited_nodes, [HOLDER]);
    cluster.request_acceptance(OWNER, &[HOLDER], false);
    assert_eq!(cluster.get_holder(OWNER), Some(HOLDER));
    assert_eq!(cluster.get_recovery_state(OWNER).awaited_nodes, [HOLDER]);

    cluster.get_member(HOLDER).node = None;
    cluster.run_nodes(&[OWNER, THIRD_NODE]);
    cluster.request_acceptance(OWNER, &[HOLDER], false);
    assert!(cluster.can_serve_with(&[OWNER, THIRD_NODE]));
}

/// The contract about clones. It takes a silent third node, a clone of the holder beside its original, and an old disk.
#[test]
fn clone_with_the_locks_of_a_running_holder_loses_a_write_only_if_the_owner_is_rolled_back() {
    for (is_rolled_back, expected_record_count) in [(false, None), (true, Some(0))] {
        let (mut cluster, images) = Cluster::start_pinned();
        let original = std::mem::take(cluster.get_member(HOLDER));
        cluster.get_member(HOLDER).host_locks = original.host_locks;
        cluster.restart_from_copy(HOLDER, &images);
        assert!(cluster.can_serve_with(&ALL_NODES));
        cluster.import_record(&cluster.find_partition(SHARD), "key", 0);

        *cluster.get_member(HOLDER) = original;
        cluster.restart_from_copy(OWNER, &if is_rolled_back { images } else { cluster.copy_disks() });
        cluster.get_member(THIRD_NODE).node = None;
        let record_count = cluster.can_serve_with(&[OWNER, HOLDER]).then(|| cluster.count_records(SHARD));
        assert_eq!(record_count, expected_record_count);
    }
}

#[test]
fn recovery_releases_the_pin_of_a_holder_on_another_machine() {
    let (mut cluster, _) = Cluster::start_pinned();
    cluster.import_record(&cluster.find_partition(SHARD), "key", 0);
    for id in [HOLDER, THIRD_NODE] {
        cluster.change_locks(id, true, true);
        cluster.restart_from_copy(id, &Default::default());
    }
    lost_disks::recover_running_nodes(&mut cluster);
    assert_eq!(cluster.get_pin(OWNER), None);
    assert_eq!(cluster.count_records(SHARD), 1);
}

/// The source is replaced without the wait for its silence, because during a move a live voter can be excluded.
#[test]
fn pin_ends_a_download_from_an_excluded_source() {
    let pin_delay = Duration::from_millis(700);
    let config = Config { checkpoint_log_bytes: 10_000, retained_log_bytes: 1, pin_delay, ..Config::default() };
    let mut cluster = Cluster::start_with_host_locks_and_config(config);
    let (source, receiver) = (cluster.find_leader(SHARD).unwrap(), cluster.find_follower());
    let paused_node = cluster.get_member(receiver).node.take();
    cluster.import_texts((0..3).map(|index| vec![(index, draw_text(index, 20_000))]));
    cluster.get_member(receiver).node = paused_node;
    let is_chunk = |message: &PeerMessage| format!("{message:?}").contains("Chunk(");
    cluster.run_until(
        |cluster| cluster.undelivered.iter().any(|(_, _, message)| is_chunk(message)),
        |_, _, message| !is_chunk(message),
    );

    let expected_index = cluster.get_shard_replica(source, SHARD).applied_index;
    cluster.get_member(source).node = None;
    cluster.run_for(2 * pin_delay, |_, _, _| true);
    assert!(cluster.get_shard_replica(receiver, SHARD).applied_index >= expected_index);
}
