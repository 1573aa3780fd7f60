//! What every layer of a node needs. The state of one layer is in `RaftServices` or `LeaderServices` instead.

mod disk_space;
mod outgoing;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, FoundingId, NodeId, RecoveryHistory, ShardId};
use twox_hash::XxHash3_64;

pub(crate) use self::disk_space::EntryAdmission;
use self::disk_space::SpaceTracker;
use self::outgoing::Outgoing;
use crate::config::{Config, Identity};
use crate::flow::{Congestion, Memory, Pool, PriorityScheduler};
use crate::io::{LogPosition, SharedFiles, Timestamp};
use crate::metrics::{Counters, Distributions};
use crate::routing::{Assignments, Router, Routes};
use crate::store::Disk;
use crate::wire::ProcessId;

/// One request may name all read sets of a node, and a leader answers it in one step.
const READ_SETS_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Context {
    pub node: NodeId,
    pub boot_id: u64,
    pub process: ProcessId,
    /// Without them, the process neither has nor holds a pin.
    pub host_locks: Option<crate::wire::HostLocks>,
    /// See `raft::processes`. The table is durable once the log is synced up to `processes_position`.
    pub processes: BTreeMap<NodeId, ProcessId>,
    pub processes_position: LogPosition,
    /// This process has led a shard that was once unconfirmed (see `raft::mark`).
    pub has_seen_mark: bool,
    /// Authenticates receipts. It is zero without credentials, where every client is an admin.
    pub receipt_key: [u8; 32],
    /// See `node::founding`.
    pub founding: Option<FoundingId>,
    /// See `recovery::history`.
    pub recovery_history: RecoveryHistory,
    /// This process has learned of a recovery.
    pub has_seen_recovery: bool,
    pub start_time: Timestamp,
    pub map: ClusterMap,
    /// The node produces nothing that a later version has added. It may be ahead of the map's (see `membership::versions`).
    pub cluster_version: u32,
    pub config: Config,
    pub now: Timestamp,
    pub disk: Disk,
    pub space: SpaceTracker,
    /// Present if all nodes are on one host.
    pub shared_files: Option<Rc<dyn SharedFiles>>,
    pub memory: Memory,
    /// The keys and ranges that stops need of partial copies.
    pub read_sets: Pool,
    pub counters: Counters,
    pub distributions: Distributions,
    pub routes: Routes,
    pub router: Router,
    pub assignments: Assignments,
    pub congestion: Congestion,
    pub priorities: PriorityScheduler,
    outgoing: Outgoing,
    random_count: u64,
    last_sequence: u64,
}

impl Context {
    pub(crate) fn new(identity: Identity, config: Config, disk: Disk, now: Timestamp) -> Self {
        Self {
            node: identity.node,
            boot_id: identity.boot_id,
            process: ProcessId { generation: 1, boot_id: identity.boot_id },
            host_locks: None,
            processes: BTreeMap::new(),
            processes_position: 0,
            recovery_history: RecoveryHistory::default(),
            has_seen_recovery: false,
            founding: None,
            start_time: now,
            routes: Routes::new(&identity.map),
            router: Router::new(identity.node, &identity.map, &config),
            has_seen_mark: false,
            receipt_key: [0; 32],
            map: identity.map,
            cluster_version: meshvm_protocol::FIRST_CLUSTER_VERSION,
            now,
            disk,
            space: SpaceTracker::default(),
            shared_files: None,
            memory: Memory::new(config.memory_budget_bytes),
            read_sets: Pool::new((config.memory_budget_bytes / 16).min(READ_SETS_BYTES_MAX)),
            counters: Counters::default(),
            distributions: Distributions::default(),
            assignments: Assignments::default(),
            congestion: Congestion::default(),
            priorities: PriorityScheduler::default(),
            outgoing: Outgoing::default(),
            random_count: 0,
            last_sequence: 0,
            config,
        }
    }

    pub(crate) fn with_saved_processes(mut self, processes: BTreeMap<NodeId, ProcessId>) -> Self {
        self.processes = processes;
        // With the clock, an empty disk outranks the machine that it replaces also at nodes that have never heard that.
        let saved_generation = self.processes.get(&self.node).map(|process| process.generation);
        self.process.generation = saved_generation.unwrap_or(self.config.clock_origin.as_secs()) + 1;
        self
    }

    pub(crate) fn get_process(&self, node: NodeId) -> ProcessId {
        self.processes.get(&node).copied().unwrap_or_default()
    }

    /// A process never loses what it has applied, and a shard that loses entries is marked.
    pub(crate) fn get_history_id(&self) -> meshvm_protocol::HistoryId {
        self.has_seen_mark.then_some(self.boot_id)
    }

    pub(crate) fn get_unix_time(&self) -> Duration {
        self.config.clock_origin + self.now.0
    }

    pub(crate) fn has_shard(&self, shard: ShardId) -> bool {
        !self.map.get_replicas(shard).is_empty()
    }

    /// `shard` must exist.
    pub(crate) fn get_presumed_leader(&self, shard: ShardId) -> NodeId {
        self.routes.get(shard, &self.map).leader
    }

    /// Moves the clock forward. During `pause` the node did not run.
    pub(crate) fn set_clock(&mut self, now: Timestamp, pause: Duration) {
        self.now = now;
        self.disk.advance_clock(now, pause);
    }

    /// Returns a number above all earlier ones of this process.
    pub(crate) fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    /// Whether a read, a sync or a checkpoint hangs.
    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.disk.is_load_stalled(self.now)
            || self.disk.get_sync_delay(self.now) >= crate::wire::STALL_TIMEOUT
            || self.memory.is_checkpoint_stalled(self.now)
    }

    pub(crate) fn draw_random(&mut self) -> u64 {
        self.random_count += 1;
        XxHash3_64::oneshot_with_seed(self.boot_id, &self.random_count.to_le_bytes())
    }

    /// Returns a pseudorandom duration below `bound`.
    pub(crate) fn draw_jitter(&mut self, bound: Duration) -> Duration {
        bound * (self.draw_random() % 1024) as u32 / 1024
    }
}
