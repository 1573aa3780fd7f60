//! The resources that all replicas of a node share.

mod outgoing;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId, Response, ShardId};
use meshvm_vm::Machine;
use rustc_hash::FxHashMap;
use twox_hash::XxHash3_64;

use self::outgoing::Receipts;
use crate::config::{Config, Identity};
use crate::flow::{Memory, Pacer, Throttle};
use crate::io::{LogPosition, RequestId, Timestamp};
use crate::leader::FinishedPrograms;
use crate::locks::draw_next_priority;
use crate::metrics::Counters;
use crate::placement::FetchPlan;
use crate::raft::{Balancer, FailoverPriority, Liveness};
use crate::routing::{Router, Routes};
use crate::stop::ModuleCache;
use crate::store::{SharedLog, Tables};
use crate::token::QueueKey;
use crate::wire::{Body, GroupMessage, PeerMessage};

/// A contended lock queries the homes of its holders, so every node hears of it about this often.
const LOCK_WAIT_MEMORY: Duration = Duration::from_millis(500);

pub(crate) struct Context {
    pub node: NodeId,
    pub boot_id: u64,
    pub map: ClusterMap,
    pub config: Config,
    pub now: Timestamp,
    pub log: SharedLog,
    /// Every log record before this position is durable.
    pub synced_position: LogPosition,
    /// The last time at which a sync finished or nothing was waiting for one.
    last_sync_progress: Timestamp,
    pub tables: Tables,
    pub memory: Memory,
    pub counters: Counters,
    pub liveness: Liveness,
    /// The node skips heartbeats (see `idle`).
    pub is_idle: bool,
    pub balancer: Balancer,
    pub pacer: Pacer,
    pub routes: Routes,
    pub router: Router,
    pub modules: ModuleCache,
    pub finished_programs: FinishedPrograms,
    /// Reused by the stops that finish within one slice.
    pub spare_machine: Option<Box<Machine>>,
    /// Queues of other leaders that get tokens instead of states, until the given time.
    pub congested_queues: FxHashMap<QueueKey, Timestamp>,
    /// By custodian node. They are sent with the next tick, in one message each.
    pub receipts: BTreeMap<NodeId, Receipts>,
    /// Messages from this node to itself.
    pub local_messages: VecDeque<Body>,
    /// From the leaders to the node's delegate.
    pub fetch_plans: Vec<FetchPlan>,
    pub snapshot_download_count: usize,
    pub snapshot_throttle: Throttle,
    consensus_batches: BTreeMap<NodeId, (Vec<(ShardId, GroupMessage)>, usize)>,
    messages: Vec<(NodeId, PeerMessage)>,
    responses: Vec<(RequestId, Response)>,
    random_count: u64,
    /// A Lamport clock, so that priorities follow the order in which programs started, on any node.
    last_priority: u64,
    /// When a stop last met a lock here, or met one of an attempt that has its home here.
    pub last_lock_wait: Option<Timestamp>,
    pub failover_priority: FailoverPriority,
}

impl Context {
    pub(crate) fn new(identity: Identity, config: Config, log: SharedLog, tables: Tables, now: Timestamp) -> Self {
        Self {
            node: identity.node,
            boot_id: identity.boot_id,
            routes: Routes::new(&identity.map),
            router: Router::new(identity.node, &identity.map, &config),
            map: identity.map,
            now,
            synced_position: log.end(),
            last_sync_progress: now,
            log,
            tables,
            memory: Memory::new(config.memory_budget_bytes),
            counters: Counters::default(),
            liveness: Liveness::new(identity.node, &config, now),
            is_idle: false,
            balancer: Balancer::default(),
            pacer: Pacer::default(),
            modules: ModuleCache::default(),
            finished_programs: FinishedPrograms::default(),
            spare_machine: None,
            congested_queues: FxHashMap::default(),
            receipts: BTreeMap::new(),
            local_messages: VecDeque::new(),
            fetch_plans: Vec::new(),
            snapshot_download_count: 0,
            snapshot_throttle: Throttle::new(config.snapshot_bytes_per_second),
            consensus_batches: BTreeMap::new(),
            messages: Vec::new(),
            responses: Vec::new(),
            random_count: 0,
            last_priority: 0,
            last_lock_wait: None,
            failover_priority: FailoverPriority::default(),
            config,
        }
    }

    pub(crate) fn has_shard(&self, shard: ShardId) -> bool {
        !self.map.get_replicas(shard).is_empty()
    }

    /// `shard` must exist.
    pub(crate) fn get_presumed_leader(&self, shard: ShardId) -> NodeId {
        self.routes.get(shard, &self.map).leader
    }

    pub(crate) fn record_sync(&mut self, position: LogPosition) {
        self.synced_position = self.synced_position.max(position);
        self.last_sync_progress = self.now;
    }

    /// Moves the clock forward. During `pause` the node could not notice syncs.
    pub(crate) fn set_clock(&mut self, now: Timestamp, pause: Duration) {
        self.now = now;
        self.last_sync_progress =
            if self.synced_position >= self.log.end() { now } else { self.last_sync_progress + pause };
    }

    /// How long log records have been waiting without any sync finishing.
    pub(crate) fn get_sync_delay(&self) -> Duration {
        self.now - self.last_sync_progress
    }

    pub(crate) fn needs_tick(&self) -> bool {
        self.failover_priority.get_start(self.now).is_some()
            || self.routes.has_watches()
            || !self.receipts.is_empty()
            || !self.congested_queues.is_empty()
    }

    pub(crate) fn draw_random(&mut self) -> u64 {
        self.random_count += 1;
        XxHash3_64::oneshot_with_seed(self.boot_id, &self.random_count.to_le_bytes())
    }

    /// Returns a pseudorandom duration below `bound`.
    pub(crate) fn draw_jitter(&mut self, bound: Duration) -> Duration {
        bound * (self.draw_random() % 1024) as u32 / 1024
    }

    /// Returns a priority that is younger than all that this node has seen.
    pub(crate) fn draw_priority(&mut self) -> u64 {
        self.last_priority = draw_next_priority(self.last_priority, self.node);
        self.last_priority
    }

    /// Whether latency matters more than CPU, because the stops behind a lock wait for each commit of its holder.
    pub(crate) fn has_recent_lock_wait(&self) -> bool {
        self.last_lock_wait.is_some_and(|time| self.now - time < LOCK_WAIT_MEMORY)
    }

    pub(crate) fn observe_priority(&mut self, priority: u64) {
        self.last_priority = self.last_priority.max(priority);
    }
}
