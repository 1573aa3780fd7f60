//! A node: it dispatches inputs to its replicas and schedules their work.

mod admission;
mod checkpoint;
mod checkpoint_plan;
mod driver_interface;
mod forwarding;
mod founding;
mod health;
mod idle;
mod inspection;
mod messages;
mod mtu_check;
mod prefetch;
mod requests;
mod scheduling;
mod shutdown;
mod startup;
mod timeouts;
mod timers;
mod watermarks;
mod worker_interface;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, Configuration, FoundingId, NodeId, ShardId};

use self::admission::Admission;
pub use self::checkpoint::Checkpoint;
use self::checkpoint::{Checkpointer, replace_store};
pub use self::driver_interface::{Effects, Input};
use self::idle::IdleDetector;
pub use self::inspection::{LedgerContents, WatermarkContents};
use self::mtu_check::MtuCheck;
use self::prefetch::Delivery;
pub use self::startup::Startup;
use self::timers::{Timer, TimerQueue};
use self::worker_interface::WorkerQueue;
pub use self::worker_interface::{NodeCall, PinStatus, WorkerEvent};
use crate::context::Context;
use crate::error::FatalError;
use crate::io::{LogPosition, SharedFiles, Timestamp, find_earliest};
use crate::leader::{Leader, LeaderServices};
use crate::membership::{Membership, decode_map};
use crate::raft::RaftServices;
use crate::recovery::Auditor;
use crate::replica::Replica;
use crate::routing::Gateway;
use crate::store::{LinkId, LoadQueue, keys, policy};

const BATCHING_DELAY_PER_TRANSFER: Duration = Duration::from_micros(5);
const BATCHING_DELAY_MAX: Duration = Duration::from_millis(4);

pub struct Node {
    replicas: BTreeMap<ShardId, Replica>,
    checkpointer: Checkpointer,
    raft_services: RaftServices,
    services: LeaderServices,
    membership: Membership,
    auditor: Auditor,
    admission: Admission,
    /// For a new founding.
    suggested_founding: FoundingId,
    /// From the last `Request::Initialize`.
    requested_founding: Option<FoundingId>,
    /// The peers whose last messages had another founding, or a later lineage that conflicts with this node's.
    foreign_peers: BTreeSet<NodeId>,
    gateway: Gateway,
    worker_queue: WorkerQueue,
    idle_detector: IdleDetector,
    mtu_check: MtuCheck,
    /// When the driver first asked for a graceful stop.
    shutdown_start: Option<Timestamp>,
    /// Each with the number of its loads so far.
    delayed_deliveries: LoadQueue<(Delivery, u8)>,
    context: Context,
    /// What the last step asked the driver for.
    deadline: Timestamp,
    timers: TimerQueue,
    /// The last shard that was first to run, so that shards take turns at the step's budget.
    last_first_shard: ShardId,
    /// The same for the workers.
    last_task_shard: ShardId,
}

impl Node {
    pub(crate) fn new(
        replicas: BTreeMap<ShardId, Replica>,
        checkpointer: Checkpointer,
        raft_services: RaftServices,
        context: Context,
    ) -> Self {
        let (now, mut timers) = (context.now, TimerQueue::default());
        timers.schedule_timer(Timer::Heartbeat, Some(now));
        Self {
            replicas,
            checkpointer,
            raft_services,
            services: LeaderServices::default(),
            membership: Membership::default(),
            auditor: Auditor::default(),
            admission: Admission::default(),
            suggested_founding: FoundingId::from_process(context.config.clock_origin + now.0, context.boot_id),
            requested_founding: None,
            foreign_peers: BTreeSet::new(),
            gateway: Gateway::new(context.boot_id),
            worker_queue: WorkerQueue::default(),
            idle_detector: IdleDetector::default(),
            mtu_check: MtuCheck::default(),
            shutdown_start: None,
            context,
            delayed_deliveries: LoadQueue::default(),
            deadline: now,
            timers,
            last_first_shard: ShardId::METADATA,
            last_task_shard: ShardId::METADATA,
        }
    }

    /// Takes one input. The driver passes everything that is queued, then calls [`Node::step`].
    pub fn handle(&mut self, now: Timestamp, input: Input) -> Result<(), FatalError> {
        self.advance_clock(now);
        let context = &mut self.context;
        match input {
            Input::Message { sender, message } => self.receive_message(sender, message)?,
            Input::Request { id, request } => self.handle_request(id, request)?,
            Input::LogSynced(position) => {
                if position > context.disk.synced_position {
                    self.raft_services.health.record_sync(context.disk.log.0.borrow().get_last_sync_time());
                }
                context.disk.record_sync(position, context.now)
            }
            Input::StealMeasured(percent) => self.raft_services.health.record_steal(percent, context.now),
            Input::ThreadInterrupted(duration) => self.raft_services.health.record_interruption(duration, context.now),
            Input::CheckpointWritten(store) => {
                self.checkpointer.finish(store, &mut self.replicas, &self.raft_services, context)
            }
            Input::TaskFinished(result) => self.handle_task_result(*result),
            Input::Call(call) => self.run_call(call)?,
            Input::StoreReplaced(store) => replace_store(store, &mut self.replicas, context),
            Input::PagesLoaded(load) => self.handle_loaded_pages(load)?,
            Input::MemoryMeasured(bytes) => {
                let record_file_bytes = context.disk.tables.store.record_files.heap_bytes;
                context.memory.scale_limits(context.config.memory_budget_bytes, record_file_bytes, bytes)
            }
            Input::DiskMeasured { space, other_key_bytes } => context.record_disk_space(space, other_key_bytes),
            Input::ConsensusProgress(node, byte_count) => {
                self.raft_services.health.record_progress(byte_count, context.now);
                self.raft_services.liveness.record_progress(node, context.now);
                self.replicas.values_mut().for_each(|replica| replica.group.extend_leader_contact(node, context.now));
                self.answer_delayed_mtu_probes(node);
            }
            Input::TransferProgress(node, duration) => {
                context.router.record_progress(node, context.now);
                context.routes.raise_hop_latency(duration);
            }
            Input::TransferRefused(node) => context.router.record_loss(node, context.now),
            Input::PeerUnreachable(node) => {
                context.router.record_loss(node, context.now);
                self.replicas.values_mut().for_each(|replica| replica.group.suspect_node(node, context));
            }
        }
        Ok(())
    }

    /// Does a bounded amount of work, appends to `effects`, and returns the latest time for the next call.
    pub fn step(&mut self, now: Timestamp, effects: &mut Effects) -> Result<Timestamp, FatalError> {
        self.advance_clock(now);
        self.context.disk.sync_deferral.set_phase(self.context.router.get_proposal_phase());
        self.fire_timers()?;
        for replica in self.replicas.values_mut() {
            replica.advance(&mut self.services, &self.raft_services, &mut self.context)?;
        }
        self.handle_local_messages()?;
        let has_more_work = self.run_programs(&mut effects.tasks)?;
        for replica in self.replicas.values_mut() {
            if let Some(leader) = &mut replica.leader {
                leader.finish_step(&mut replica.group, &mut self.context);
            }
            replica.advance(&mut self.services, &self.raft_services, &mut self.context)?;
        }
        self.update_timeline();
        let context = &mut self.context;
        if let Some(checkpoint) = self.checkpointer.poll(&mut self.replicas, &self.raft_services, context) {
            effects.checkpoint = Some(checkpoint);
        }
        context.update_own_shortage();
        let has_lag_ended = self.checkpointer.update_lag(&mut self.replicas, context);
        self.return_responses(effects);
        self.drain_worker_events(&mut effects.worker_events);
        let first_index = effects.messages.len();
        self.context.drain_messages(&mut effects.messages);
        for (recipient, message) in &mut effects.messages[first_index..] {
            message.founding = self.context.founding;
            message.cluster_version = self.context.cluster_version;
            self.attach_disk_evidence(*recipient, &mut message.body);
        }

        let work_deadline = (has_more_work || has_lag_ended || self.context.has_local_messages()).then_some(now);
        self.schedule_timers();
        let has_deferred_records = self.get_due_log_end() < self.context.disk.log.end();
        let router_deadline = self.context.router.get_deadline(has_deferred_records, now);
        self.deadline = find_earliest([work_deadline, self.timers.get_deadline(), router_deadline]).unwrap_or(now);
        Ok(self.deadline)
    }

    /// The driver starts a sync if the previous one ends before this position. Any later records may wait for another step.
    pub fn get_due_log_end(&self) -> LogPosition {
        self.context.disk.get_due_log_end()
    }

    /// Call before the first input. The process must hold `locks` for as long as the node exists.
    pub fn set_host_locks(&mut self, locks: crate::HostLocks) {
        self.context.host_locks = Some(locks);
    }

    /// Call before the first input if the disk is a copy. Beside another restart, its shards then need an intact witness.
    pub fn distrust_disk(&mut self) {
        self.replicas.values_mut().for_each(|replica| replica.group.distrust_disk());
    }

    /// Whether every replica has all that it may have acknowledged before the start.
    pub fn has_caught_up(&self) -> bool {
        self.replicas.values().all(|replica| replica.group.has_caught_up(&self.context))
    }

    /// `key` must be the same on all nodes, and unknown to clients without the admin role.
    pub fn set_receipt_key(&mut self, key: [u8; 32]) {
        self.context.receipt_key = key;
    }

    /// Lets stops read launch inputs from the memory of their homes. Call it before the first input.
    pub fn set_shared_files(&mut self, files: Rc<dyn SharedFiles>) {
        self.context.shared_files = Some(files);
    }

    /// Updates [`crate::Config::clock_origin`], which changes when the system's clock is set.
    pub fn set_clock_origin(&mut self, clock_origin: Duration) {
        self.context.config.clock_origin = clock_origin;
    }

    /// How long the driver should collect inputs and effects before it passes them on. The delay is a fraction of the
    /// CPU time that the transfers in flight need anyway, so an idle node has none (journal/decisions/batching.md).
    pub fn get_batching_delay(&self) -> Duration {
        if self.is_latency_critical() {
            return Duration::ZERO;
        }
        if self.context.config.spans_hosts {
            return self.context.router.get_round_duration(self.context.now);
        }
        (BATCHING_DELAY_PER_TRANSFER * self.count_transfers() as u32).min(BATCHING_DELAY_MAX)
    }

    /// Whether the driver should pass on each [`crate::PeerMessage::is_urgent`] at once, also within the batching delay.
    pub fn awaits_urgent_message(&self) -> bool {
        self.services.delegate.count_stops() > 0 && self.context.assignments.has_grantee(self.context.node)
            || self.replicas.values().filter_map(|replica| replica.leader.as_ref()).any(Leader::awaits_batch)
    }

    /// Whether other nodes wait for the next steps, so that the driver should postpone its other work.
    pub fn holds_grant(&self) -> bool {
        self.services.delegate.holds_grant()
    }

    fn get_failover_start(&self) -> Option<Timestamp> {
        self.raft_services.failover_priority.get_start(self.context.now)
    }

    fn count_transfers(&self) -> usize {
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        leaders.map(Leader::count_transfers).sum::<usize>() + self.services.delegate.count_stops()
    }

    /// Whether the node leads a partition that has delegates.
    pub fn leads_hot_shard(&self) -> bool {
        self.replicas.values().filter_map(|replica| replica.leader.as_ref()).any(Leader::has_hot_partition)
    }

    /// The latest version that the node knows. The driver finds the addresses of peers in it.
    pub fn map(&self) -> &ClusterMap {
        &self.context.map
    }

    /// Returns the nodes with which a busy node exchanges its hops, unless the cluster has only one host.
    pub fn list_remote_neighbours(&self) -> Vec<NodeId> {
        if self.context.config.spans_hosts { self.context.router.list_neighbours(self.context.now) } else { Vec::new() }
    }

    /// The configuration in effect on each replica, which may not be committed yet.
    pub fn iter_configurations(&self) -> impl Iterator<Item = (ShardId, Configuration)> {
        self.replicas.iter().map(|(&shard, replica)| (shard, *replica.group.get_effective_configuration()))
    }

    /// Returns the map that the node's replica of the metadata shard has applied. The node adopts it at its next heartbeat.
    pub fn decode_applied_map(&self) -> Result<Option<ClusterMap>, FatalError> {
        let encoded = self.replicas.get(&ShardId::METADATA).and_then(|replica| replica.shard.ledger.map.as_ref());
        encoded.map(|encoded| decode_map(&encoded.data)).transpose()
    }

    /// Returns a key that a data shard stores for a job or an export, so that the simulator can find leaks.
    pub fn find_temporary_key(&self) -> Result<Option<(ShardId, Vec<u8>)>, FatalError> {
        let mut found = None;
        for (&shard, replica) in self.replicas.iter().filter(|(shard, _)| **shard != ShardId::METADATA) {
            replica.shard.table.scan_links(LinkId::default(), |link| {
                found = Some((shard, keys::encode_link(link).to_vec()));
                ControlFlow::Break(())
            })?;
            for prefix in policy::iter_prefixes(|policy| policy.purge != policy::Purge::Kept) {
                replica.shard.table.read().scan(&prefix, &prefix, |key, _| {
                    found = Some((shard, key.to_vec()));
                    Ok(ControlFlow::Break(()))
                })?;
            }
        }
        Ok(found)
    }

    fn is_latency_critical(&self) -> bool {
        self.services.contention.has_recent_lock_wait(self.context.now) || self.get_failover_start().is_some()
    }

    fn advance_clock(&mut self, now: Timestamp) {
        if now > self.context.now {
            let pause = self.raft_services.liveness.record_step(now, self.deadline);
            self.context.set_clock(now, pause.unwrap_or_default());
            if let Some(pause) = pause {
                for replica in self.replicas.values_mut() {
                    replica.group.discount_pause(pause);
                    replica.snapshots.discount_pause(pause);
                }
            }
            self.context.router.advance_schedule(self.context.config.spans_hosts && !self.is_latency_critical(), now);
        }
    }
}
