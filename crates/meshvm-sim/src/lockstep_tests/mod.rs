//! Orders of events that random faults do not reach. Three nodes run in lockstep, and a test selects every message.

mod audits;
mod cached_cuts;
mod calls;
mod cancellations;
mod catch_up;
mod checkpoints;
mod combined_values;
mod elections;
mod feeds;
mod foundings;
mod full_disk_deletions;
mod full_disks;
mod installations;
mod job_ages;
mod late_batches;
mod late_transfers;
mod locks;
mod log_tails;
mod long_stops;
mod lost_cuts;
mod lost_disks;
mod lost_histories;
mod lost_jobs;
mod lost_states;
mod marks;
mod missing_nodes;
mod moves;
mod operations;
mod overlapping_runs;
mod overrides;
mod partition_copies;
mod pins;
mod programs;
mod purges;
mod rebuild_load;
mod receipts;
mod record_files;
mod remote_inputs;
mod replacements;
mod replica_problems;
mod requests;
mod schedules;
mod slow_disks;
mod slow_nodes;
mod snapshots;
mod stalled_loads;
mod tokens;
mod upgrades;
mod watermarks;

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_core::{
    Checkpoint, Config, Effects, HostLocks, Identity, Input, Lane, Log, Node, PeerMessage, RequestId, Startup,
    StopTask, Timestamp,
};
use meshvm_protocol::{
    ClusterId, ClusterMap, FoundingId, MembershipChange, NodeId, ReplicaRecoveryState, ReplicaStatus, Request,
    Response, ShardId, ShardRequest,
};

use crate::disk::{Disk, DiskImage};
use crate::membership::build_member;
use crate::pause_monitor::PauseMonitor;

/// In the order in which they campaign for the metadata shard.
const FIRST_LEADER: NodeId = NodeId(1);
const CANDIDATE: NodeId = NodeId(2);
const VOTER: NodeId = NodeId(3);
const JOINER: NodeId = NodeId(4);
const ALL_NODES: [NodeId; 3] = [FIRST_LEADER, CANDIDATE, VOTER];
const STEP_DURATION: Duration = Duration::from_millis(5);
const DISK_RESERVE_BYTES: u64 = 400_000;
const STEP_COUNT_MAX: usize = 2000;

#[derive(Default)]
struct Member {
    /// `None` while the node is paused.
    node: Option<Node>,
    disk: Disk,
    /// Without them, the node takes no part in pins.
    host_locks: Option<HostLocks>,
    /// Without it, the node does not measure its disk.
    disk_capacity: Option<u64>,
    pause_monitor: PauseMonitor,
    is_disk_stalled: bool,
    sync_duration: Duration,
    /// The start time and the log position of the sync in progress.
    pending_sync: Option<(Timestamp, u64)>,
    synced_position: u64,
    is_checkpoint_stalled: bool,
    /// At its next start.
    loses_log_after_checkpoint: bool,
    unwritten_checkpoint: Option<Checkpoint>,
    /// The long stops that wait for `run_tasks`.
    tasks: Vec<StopTask>,
}

#[derive(Default)]
struct Cluster {
    /// The last two run only in tests that start them.
    members: [Member; 5],
    /// Founders besides the three, which do not run.
    other_founders: Vec<meshvm_protocol::Member>,
    now: Duration,
    data_shard_count: u32,
    config: Config,
    start_count: u64,
    /// The messages between these nodes are lost.
    cut_link: Option<[NodeId; 2]>,
    /// What the merges after a checkpoint leave, as a value of `RecordWriter::measure_merge_backlog`.
    merge_backlog_max: usize,
    responses: BTreeMap<RequestId, Response>,
    undelivered: Vec<(NodeId, NodeId, PeerMessage)>,
    /// The last consensus message, by sender and recipient.
    last_batches: BTreeMap<(NodeId, NodeId), PeerMessage>,
}

/// The content of a message is private to the core, but not its description.
fn has_raft_message(message: &PeerMessage, kind: &str) -> bool {
    format!("{message:?}").contains(&format!("({:?}, Raft(RaftMessage {{ kind: {kind},", ShardId::METADATA))
}

impl Cluster {
    fn get_member(&mut self, id: NodeId) -> &mut Member {
        &mut self.members[id.0 as usize - 1]
    }

    fn get_replica(&self, id: NodeId) -> ReplicaStatus {
        self.get_shard_replica(id, ShardId::METADATA)
    }

    fn get_shard_replica(&self, id: NodeId, shard: ShardId) -> ReplicaStatus {
        let status = self.members[id.0 as usize - 1].node.as_ref().unwrap().get_status();
        status.replicas.into_iter().find(|replica| replica.shard == shard).unwrap()
    }

    fn get_recovery_state(&self, id: NodeId) -> ReplicaRecoveryState {
        let state = self.members[id.0 as usize - 1].node.as_ref().unwrap().get_recovery_state().unwrap();
        state.replicas.into_iter().find(|replica| replica.shard == ShardId::METADATA).unwrap()
    }

    fn copy_disks(&self) -> [DiskImage; 3] {
        std::array::from_fn(|index| self.members[index].disk.0.borrow().image.clone())
    }

    fn restart_from_copy(&mut self, id: NodeId, images: &[DiskImage; 3]) {
        self.get_member(id).disk.0.borrow_mut().image = images[id.0 as usize - 1].clone();
        self.start_node(id);
    }

    fn is_leader(&self, id: NodeId) -> bool {
        self.get_replica(id).leader == Some(id)
    }

    fn build_map(&self) -> ClusterMap {
        let members = (1..=3).map(build_member).chain(self.other_founders.clone());
        let mut map = ClusterMap::new(ClusterId(1), members.collect(), Some(self.data_shard_count)).unwrap();
        map.activated_version = meshvm_protocol::INSTALLED_CLUSTER_VERSION;
        map
    }

    fn start_node(&mut self, id: NodeId) {
        self.start_with_map(id, self.build_map());
    }

    fn start_with_map(&mut self, id: NodeId, map: ClusterMap) {
        self.start_count += 1;
        let config = self.config.clone();
        let (identity, now) = (Identity { node: id, boot_id: self.start_count, map }, Timestamp(self.now));
        let member = self.get_member(id);
        let mut startup = Startup::new(identity, config, member.disk.open_store().unwrap()).unwrap();
        if std::mem::take(&mut member.loses_log_after_checkpoint) {
            member.disk.0.borrow_mut().image.drop_records_from(startup.replay_position());
        }
        for (position, record) in member.disk.list_records(startup.replay_position()).unwrap() {
            startup.replay_record(position, record).unwrap();
        }
        member.node = Some(startup.finish(Box::new(member.disk.clone()), now).unwrap());
        member.node.iter_mut().zip(member.host_locks).for_each(|(node, locks)| node.set_host_locks(locks));
        (member.is_disk_stalled, member.pending_sync) = (false, None);
    }

    fn pass_input(&mut self, id: NodeId, input: Input) {
        let now = Timestamp(self.now);
        self.get_member(id).node.iter_mut().zip([input]).for_each(|(node, input)| node.handle(now, input).unwrap());
    }

    fn step_nodes(&mut self, is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool) {
        self.now += STEP_DURATION;
        for sender in (1..=self.members.len() as u32).map(NodeId) {
            let (now, mut effects) = (Timestamp(self.now), Effects::default());
            let Member {
                node: Some(node),
                disk,
                disk_capacity,
                pause_monitor,
                is_disk_stalled,
                sync_duration,
                pending_sync,
                synced_position,
                tasks,
                unwritten_checkpoint,
                ..
            } = self.get_member(sender)
            else {
                continue;
            };
            if let Some(capacity_bytes) = *disk_capacity {
                let used_bytes = disk.0.borrow().image.measure_bytes();
                assert!(used_bytes <= capacity_bytes, "node {sender} uses {used_bytes} of {capacity_bytes} bytes");
                let measurement = disk.measure_space(capacity_bytes, DISK_RESERVE_BYTES, |image, space| {
                    pause_monitor.check_growth(sender, image, space, unwritten_checkpoint.is_some())
                });
                node.handle(now, measurement).unwrap();
            }
            node.step(now, &mut effects).unwrap();
            *unwritten_checkpoint = effects.checkpoint.or(unwritten_checkpoint.take());
            tasks.append(&mut effects.tasks);
            let (start_time, position) =
                pending_sync.take().filter(|_| !sync_duration.is_zero()).unwrap_or((now, disk.end()));
            if !*is_disk_stalled && now - start_time >= *sync_duration {
                disk.sync_log(position, true);
                disk.0.borrow_mut().last_sync_duration = now - start_time;
                node.handle(now, Input::LogSynced(position)).unwrap();
                *synced_position = position;
            } else if position != *synced_position {
                *pending_sync = Some((start_time, position));
            }
            self.responses.extend(effects.responses);
            for (recipient, message) in effects.messages {
                if self.cut_link.is_some_and(|nodes| nodes.contains(&sender) && nodes.contains(&recipient)) {
                    continue;
                }
                if message.kind() == "consensus" {
                    self.last_batches.insert((sender, recipient), message.clone());
                }
                if is_delivered(sender, recipient, &message) {
                    self.pass_input(recipient, Input::Message { sender, message });
                } else {
                    self.undelivered.push((sender, recipient, message));
                }
            }
        }
    }

    #[track_caller]
    fn run_until(
        &mut self,
        is_done: impl Fn(&Self) -> bool,
        is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool,
    ) {
        for _ in 0..STEP_COUNT_MAX {
            if is_done(self) {
                return;
            }
            self.step_nodes(&is_delivered);
        }
        panic!("the condition does not hold after {STEP_COUNT_MAX} steps");
    }

    #[track_caller]
    fn run_for(&mut self, duration: Duration, is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool) {
        let end_time = self.now + duration;
        self.run_until(|cluster| cluster.now >= end_time, is_delivered);
    }

    fn write_checkpoints(&mut self, nodes: &[NodeId]) {
        for &id in nodes {
            let Member { disk, unwritten_checkpoint, is_checkpoint_stalled, disk_capacity, .. } = self.get_member(id);
            if let Some(checkpoint) = unwritten_checkpoint.take_if(|_| !*is_checkpoint_stalled) {
                if let Some(capacity_bytes) = *disk_capacity {
                    let used_bytes = disk.write_measured_checkpoint(&checkpoint).unwrap();
                    assert!(
                        used_bytes <= capacity_bytes,
                        "a checkpoint of node {id} needs {used_bytes} of {capacity_bytes} bytes"
                    );
                } else {
                    disk.write_checkpoint(&checkpoint).unwrap();
                }
                let store = disk.view_store();
                self.pass_input(id, Input::CheckpointWritten(store));
                self.run_merges(id, self.merge_backlog_max);
            }
        }
    }

    /// Merges while the backlog exceeds `backlog_max`, and removes the unused files.
    fn run_merges(&mut self, id: NodeId, backlog_max: usize) {
        let disk = self.get_member(id).disk.clone();
        while disk.use_record_writer(|writer| writer.has_merge_work() && writer.measure_merge_backlog() > backlog_max) {
            if disk.merge_files(usize::MAX, true).unwrap() {
                self.pass_input(id, Input::StoreReplaced(disk.view_store()));
            }
        }
        disk.use_record_writer(|writer| writer.remove_unused_files()).unwrap();
    }

    fn run_isolated(&mut self, duration: Duration) {
        self.run_for(duration, |_, _, _| false);
    }

    fn elect_first_leader() -> Self {
        Self::initialize(1, Config::default())
    }

    fn initialize(data_shard_count: u32, config: Config) -> Self {
        let mut cluster = Self { data_shard_count, config, ..Self::default() };
        cluster.found_shards();
        cluster
    }

    fn found_shards(&mut self) {
        for id in [FIRST_LEADER, CANDIDATE, VOTER] {
            self.start_node(id);
            let request = Request::Initialize { boot_id: self.start_count, founding: FoundingId(1) };
            self.pass_input(id, Input::Request { id: RequestId(1), request });
        }
        self.run_until(|cluster| cluster.now >= Duration::from_secs(3), |_, _, _| true);
        assert!(self.is_leader(FIRST_LEADER));
    }
}
