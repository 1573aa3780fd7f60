//! A node: it dispatches inputs to its replicas and schedules their work.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{
    ClusterMap, Configuration, Initialization, NodeId, NodeRecoveryState, NodeStatus, Request, RequestError, Response,
    ShardId, ShardRequest,
};

use crate::audit::Evidence;
use crate::balancer::ShardLoad;
use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::delegate::Delegate;
use crate::error::FatalError;
use crate::idle::IdleDetector;
use crate::io::{Effects, Input, RequestId, Timestamp};
use crate::leader::Leader;
use crate::membership::{Membership, MembershipMessage};
use crate::message::{Body, GroupMessage, Lane};
use crate::replica::Replica;
use crate::replication::RejoinAnswer;

/// The resolution of all timeouts while any is pending.
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// How long a congested queue gets tokens instead of states after its last complaint.
const CONGESTION_DURATION: Duration = Duration::from_millis(100);
/// The work that one step spends on queued stops, in gas.
const STEP_GAS: u64 = 400_000;
const BATCHING_DELAY_PER_TRANSFER: Duration = Duration::from_micros(5);
const BATCHING_DELAY_MAX: Duration = Duration::from_millis(4);

pub struct Node {
    replicas: BTreeMap<ShardId, Replica>,
    checkpointer: Checkpointer,
    delegate: Delegate,
    membership: Membership,
    idle_detector: IdleDetector,
    context: Context,
    /// What the last step asked the driver for.
    deadline: Timestamp,
    next_tick: Timestamp,
    next_heartbeat: Timestamp,
    /// The last shard that was first to run, so that shards take turns at the step's budget.
    last_first_shard: ShardId,
}

impl Node {
    pub(crate) fn new(replicas: BTreeMap<ShardId, Replica>, checkpointer: Checkpointer, context: Context) -> Self {
        let now = context.now;
        Self {
            replicas,
            checkpointer,
            delegate: Delegate::default(),
            membership: Membership::default(),
            idle_detector: IdleDetector::default(),
            context,
            deadline: now,
            next_tick: now,
            next_heartbeat: now,
            last_first_shard: ShardId::METADATA,
        }
    }

    /// Takes one input. The driver passes everything that is queued, then calls [`Node::step`].
    pub fn handle(&mut self, now: Timestamp, input: Input) -> Result<(), FatalError> {
        self.advance_clock(now);
        let context = &mut self.context;
        match input {
            Input::Message { sender, message } if context.map.members.contains_key(&sender) => {
                // A message that a timer repeats does not show that its sender receives anything.
                if message.lane() == Lane::Transfer
                    && !matches!(message.0, Body::Membership(_) | Body::FindLeader(_) | Body::AuditRequest(_))
                {
                    context.routes.record_message(sender, now);
                }
                self.handle_message(sender, message.0)?;
            }
            // The sender has joined in a later version of the map, or was removed.
            Input::Message { sender, message } => match message.0 {
                body @ Body::Membership(MembershipMessage::Map(_)) => self.handle_message(sender, body)?,
                _ if sender <= context.map.last_node => self.membership.send_map(sender, context),
                _ => self.membership.observe_node(sender, context),
            },
            Input::Request { id, request } => self.handle_request(id, request)?,
            Input::LogSynced(position) => context.record_sync(position),
            Input::CheckpointWritten(store) => self.checkpointer.finish(store, &mut self.replicas, context),
            Input::MemoryMeasured(bytes) => context.memory.scale_limits(context.config.memory_budget_bytes, bytes),
            Input::PeerUnreachable(node) => {
                self.replicas.values_mut().for_each(|replica| replica.group.suspect_node(node, context));
            }
        }
        Ok(())
    }

    /// Does a bounded amount of work, appends to `effects`, and returns the latest time for the next call.
    pub fn step(&mut self, now: Timestamp, effects: &mut Effects) -> Result<Timestamp, FatalError> {
        self.advance_clock(now);
        if now >= self.next_tick || now >= self.next_heartbeat {
            self.tick()?;
        }
        for replica in self.replicas.values_mut() {
            replica.advance(&mut self.context)?;
        }
        self.handle_local_messages()?;
        let has_more_work = self.run_programs()?;
        for replica in self.replicas.values_mut() {
            if let Some(leader) = &mut replica.leader {
                leader.finish_step(&mut replica.group, &mut self.context);
            }
            replica.advance(&mut self.context)?;
        }
        let context = &mut self.context;
        for plan in std::mem::take(&mut context.fetch_plans) {
            self.delegate.begin_fetch(plan, context);
        }
        if let Some(checkpoint) = self.checkpointer.poll(&mut self.replicas, context) {
            effects.checkpoint = Some(checkpoint);
        }
        context.drain_effects(effects);

        self.deadline = if has_more_work || !context.local_messages.is_empty() {
            now
        } else if context.needs_tick() || self.replicas.values().any(|replica| replica.needs_tick(context)) {
            self.next_tick.min(self.next_heartbeat)
        } else {
            self.next_heartbeat
        };
        Ok(self.deadline)
    }

    /// How long the driver should collect inputs and effects before it passes them on. The delay is a fraction of the
    /// CPU time that the transfers in flight need anyway, so an idle node has none (journal/batching.md).
    pub fn get_batching_delay(&self) -> Duration {
        if self.context.has_recent_lock_wait() {
            return Duration::ZERO;
        }
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        let transfer_count: usize = leaders.map(Leader::count_transfers).sum();
        (BATCHING_DELAY_PER_TRANSFER * transfer_count as u32).min(BATCHING_DELAY_MAX)
    }

    /// Whether the node has recently led a shard with many times the stops of its others.
    pub fn leads_hot_shard(&self) -> bool {
        self.context.balancer.is_shedding()
    }

    /// The latest version that the node knows. The driver finds the addresses of peers in it.
    pub fn map(&self) -> &ClusterMap {
        &self.context.map
    }

    /// The configuration in effect on each replica, which may not be committed yet.
    pub fn iter_configurations(&self) -> impl Iterator<Item = (ShardId, Configuration)> {
        self.replicas.iter().map(|(&shard, replica)| (shard, *replica.group.get_effective_configuration()))
    }

    /// A moving average of the time from an offer to its acknowledgement. It is high on an overloaded machine.
    pub fn get_hop_latency(&self) -> Duration {
        self.context.routes.get_hop_latency()
    }

    pub fn get_status(&self) -> NodeStatus {
        let (context, memory) = (&self.context, &self.context.memory);
        let sum = |measure: fn(&Replica) -> u64| self.replicas.values().map(measure).sum::<u64>();
        let gauges = [
            (
                "ghost_bytes",
                (memory.moving_ghosts.used() + memory.waiting_ghosts.used() + memory.delegated_states.used()) as u64,
            ),
            ("inbox_bytes", (memory.inbox.used() + memory.requested_states.used()) as u64),
            ("uncommitted_bytes", (memory.uncommitted_stops.used() + memory.uncommitted_requests.used()) as u64),
            ("suspended_stop_bytes", memory.suspended_stops.used() as u64),
            ("memtable_bytes", memory.memtable_bytes as u64),
            ("unsynced_log_bytes", context.log.end() - context.synced_position),
            ("outbox_length", sum(|replica| replica.shard.ledger.count_unacknowledged())),
            ("stored_links", sum(|replica| replica.shard.ledger.count_links())),
            (
                "waiting_tokens",
                sum(|replica| replica.leader.as_ref().map_or(0, |leader| leader.count_waiting_tokens() as u64)),
            ),
            ("stored_footprints", sum(|replica| replica.shard.ledger.footprint_count)),
            ("lock_bytes", (memory.locks.used() + memory.blocked_states.used()) as u64),
            ("blocked_stops", sum(|replica| replica.leader.as_ref().map_or(0, Leader::count_blocked_stops))),
            ("stored_cuts", sum(|replica| replica.leader.as_ref().map_or(0, Leader::count_stored_cuts))),
            ("map_version", context.map.version),
            ("led_shards", sum(|replica| replica.leader.is_some().into())),
        ];
        NodeStatus {
            node: context.node,
            replicas: self.replicas.values().map(|replica| replica.get_status(context)).collect(),
            counters: context.counters.to_map(),
            gauges: gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    }

    fn get_initialization(&self) -> Initialization {
        let context = &self.context;
        let has_data =
            |replica: &Replica| replica.shard.ledger.has_data() || replica.group.entries().has_unapplied_data();
        Initialization {
            cluster_id: context.map.cluster_id,
            boot_id: context.boot_id,
            is_complete: self.replicas.values().all(|replica| replica.group.has_durable_vote(context)),
            has_data: context.map.version > 0 || self.replicas.values().any(has_data),
        }
    }

    fn advance_clock(&mut self, now: Timestamp) {
        if now > self.context.now {
            let pause = self.context.liveness.record_step(now, self.deadline);
            self.context.set_clock(now, pause.unwrap_or_default());
            if let Some(pause) = pause {
                self.replicas.values_mut().for_each(|replica| replica.group.discount_pause(pause));
            }
        }
    }

    fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), FatalError> {
        let response = match request {
            Request::GetClusterMap => Response::ClusterMap(self.context.map.clone()),
            Request::GetNodeStatus => Response::NodeStatus(self.get_status()),
            Request::GetInitialization => Response::Initialization(self.get_initialization()),
            Request::Initialize { boot_id } => {
                // A delayed request must not reach a later process, whose disk may have been emptied.
                if boot_id == self.context.boot_id {
                    self.replicas.values_mut().for_each(|replica| replica.group.permit_initialization());
                }
                Response::Initialization(self.get_initialization())
            }
            Request::GetRecoveryState => {
                let (replicas, context) = (self.replicas.values(), &self.context);
                Response::RecoveryState(NodeRecoveryState {
                    boot_id: context.boot_id,
                    map_version: context.map.version,
                    last_observed_node: self.membership.last_observed_node,
                    replicas: replicas.map(|replica| replica.get_recovery_state(context)).collect::<Result<_, _>>()?,
                })
            }
            Request::OverrideShard(request) => match self.replicas.get_mut(&request.shard) {
                Some(replica) => replica.override_shard(request, &mut self.context)?,
                None => Response::Error(RequestError::Invalid(format!("the node has no shard {}", request.shard))),
            },
            Request::Checkpoint => {
                self.checkpointer.request(id);
                return Ok(());
            }
            Request::Shard(ShardId::METADATA, ShardRequest::ChangeMembership(change))
                if self.replicas.get(&ShardId::METADATA).is_some_and(|replica| replica.leader.is_some()) =>
            {
                let replica = self.replicas.get_mut(&ShardId::METADATA).expect("the node leads the shard");
                self.membership.authority.handle_request(change, replica, &mut self.context)
            }
            Request::Shard(shard, request) => match self.replicas.get_mut(&shard) {
                Some(replica) => return replica.handle_request(id, request, &mut self.context),
                None if self.context.has_shard(shard) => {
                    let map = &self.context.map;
                    let leader = Some(self.context.routes.get(shard, map).leader)
                        .filter(|&leader| map.get_replica_set(shard).has_node(leader))
                        .or(Some(map.get_replicas(shard)[0]));
                    Response::Error(RequestError::NotLeader { shard, leader })
                }
                None => Response::Error(RequestError::Invalid(format!("the cluster has no shard {shard}"))),
            },
        };
        self.context.respond(id, response);
        Ok(())
    }

    fn handle_message(&mut self, sender: NodeId, body: Body) -> Result<(), FatalError> {
        let (replicas, context) = (&mut self.replicas, &mut self.context);
        match body {
            Body::Custody(shard, _) | Body::PayloadRequest { shard, .. } | Body::FindLeader(shard)
                if !replicas.contains_key(&shard) =>
            {
                self.membership.redirect_sender(sender, shard, context)
            }
            Body::Membership(message) => self.membership.handle_message(sender, message, replicas, context)?,
            Body::Consensus { boot_id, map_version, is_shedding, is_idle, messages } => {
                context.balancer.record_peer(sender, is_shedding);
                self.membership.compare_versions(sender, map_version, context);
                if context.liveness.record_message(sender, boot_id, is_idle, context.now) {
                    replicas.values_mut().for_each(|replica| replica.group.reset_progress(sender));
                }
                for (shard, message) in messages {
                    if let Some(replica) = replicas.get_mut(&shard) {
                        replica.handle_group_message(sender, message, context);
                    } else if let GroupMessage::RejoinQuery { nonce, .. } = message
                        && context.has_shard(shard)
                    {
                        let answer =
                            RejoinAnswer::describe_absence(nonce, context.map.get_replica_set(shard).configuration);
                        context.send_to_group(sender, shard, GroupMessage::RejoinAnswer(Box::new(answer)));
                    }
                }
            }
            Body::Custody(shard, message) => {
                if let Some(replica) = replicas.get_mut(&shard) {
                    replica.handle_custody_message(sender, message, context)?;
                }
            }
            Body::PayloadRequest { shard, reply_to, payload } => {
                if let Some(replica) = replicas.get_mut(&shard) {
                    replica.serve_payload(sender, reply_to, payload, context)?;
                }
            }
            Body::Receipts { acknowledgements, congested_queues } => {
                for acknowledgement in acknowledgements {
                    self.delegate.acknowledge(acknowledgement.destination, acknowledgement.id);
                    if let Some(Replica { leader: Some(leader), .. }) = replicas.get_mut(&acknowledgement.id.source) {
                        leader.handle_acknowledgement(acknowledgement, context);
                    }
                }
                let expiry = context.now + CONGESTION_DURATION;
                context.congested_queues.extend(congested_queues.into_iter().map(|queue| (queue, expiry)));
            }
            Body::StateRequest { destination, id, is_forwarded } => {
                if self.delegate.resend_state(destination, id, context) {
                    return Ok(());
                }
                match replicas.get_mut(&id.source).and_then(|replica| replica.leader.as_mut()) {
                    Some(leader) => leader.handle_state_request(destination, id.sequence, context),
                    // This node is a former delegate or custodian. The receiver is keeping room for the state.
                    None if !is_forwarded => {
                        context.route(id.source, Body::StateRequest { destination, id, is_forwarded: true })
                    }
                    None => {}
                }
            }
            Body::Fetch { shard, id, message } => self.delegate.handle_message(shard, id, message, context)?,
            Body::FindFinished(homes) => {
                let mut serials = Vec::new();
                for home in homes {
                    let Some(replica) = replicas.get(&home) else {
                        self.membership.redirect_sender(sender, home, context);
                        continue;
                    };
                    serials.push((home, replica.shard.ledger.finished_serials.clone()));
                    if replica.leader.is_none() {
                        context.send(sender, replica.create_redirect(context));
                    }
                }
                context.send(sender, Body::Finished(serials));
            }
            Body::Finished(serials) => {
                serials.into_iter().for_each(|(home, serials)| context.finished_programs.update(home, serials))
            }
            Body::AuditRequest(shard) => {
                let evidence = replicas.values().map(|replica| Evidence::collect(&replica.shard, shard));
                context.send(sender, Body::AuditResponse(shard, evidence.collect()));
            }
            Body::AuditResponse(shard, evidence) => {
                if let Some(replica) = replicas.get_mut(&shard) {
                    replica.handle_evidence(sender, &evidence, context)?;
                }
            }
            Body::FindLeader(shard) => {
                if let Some(replica) = replicas.get(&shard) {
                    context.send(sender, replica.create_redirect(context));
                }
            }
            Body::Redirect { shard, .. } if !context.has_shard(shard) => {}
            Body::Redirect { shard, leader: None, .. } => {
                context.routes.refute_leader(shard, sender, &context.map, context.now)
            }
            Body::Redirect { shard, epoch, leader: Some(leader) } => {
                self.membership.observe_node(leader, context);
                context.routes.learn_leader(shard, epoch, leader, &context.map);
                if let Some(replica) = replicas.get_mut(&shard).filter(|replica| replica.group.is_leader()) {
                    replica.group.observe_epoch(epoch);
                    replica.check_leadership(context);
                }
            }
            Body::SnapshotRequest { shard, index, start_after } => {
                if let Some(replica) = replicas.get_mut(&shard).filter(|replica| replica.group.has_peer(sender)) {
                    replica.snapshots.drop_uploads_before(replica.group.entries().compacted());
                    replica.snapshots.serve_request(sender, index, start_after, &replica.shard, context)?;
                }
            }
            Body::SnapshotChunk(shard, chunk) => {
                if let Some(replica) = replicas.get_mut(&shard) {
                    replica.handle_snapshot_chunk(sender, chunk, context);
                }
            }
        }
        Ok(())
    }

    /// Handles the messages that the node has sent to itself so far, and the route changes.
    fn handle_local_messages(&mut self) -> Result<(), FatalError> {
        for body in std::mem::take(&mut self.context.local_messages) {
            self.handle_message(self.context.node, body)?;
        }
        let changed_shards = self.context.routes.take_changed();
        if !changed_shards.is_empty() {
            for leader in self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut()) {
                leader.handle_route_changes(&changed_shards, &mut self.context);
            }
        }
        Ok(())
    }

    fn tick(&mut self) -> Result<(), FatalError> {
        let context = &mut self.context;
        let now = context.now;
        self.next_tick = now + TICK_INTERVAL;
        for replica in self.replicas.values_mut() {
            replica.tick(context)?;
        }
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + context.config.heartbeat_interval;
            if self.idle_detector.is_heartbeat_due(&self.replicas, context) {
                self.replicas.values_mut().for_each(|replica| replica.send_heartbeats(context));
            }
            let loads = self.replicas.values().map(|Replica { shard, leader, .. }| ShardLoad {
                shard: shard.id,
                stop_count: shard.stop_count,
                is_led: leader.is_some(),
            });
            context.balancer.update(loads, context.config.hot_stop_rate, now);
            self.delegate.expire(context);
            self.membership.tick(&mut self.replicas, context)?;
            context.routes.age_hop_latency();
            context.memory.link_count = self.replicas.values().map(|replica| replica.shard.ledger.count_links()).sum();
        }
        for (shard, node) in context.routes.poll_watches(&context.map, now) {
            context.send(node, Body::FindLeader(shard));
        }
        let led_replicas = self.replicas.values().filter(|replica| replica.leader.is_some());
        let homes = led_replicas.flat_map(|replica| replica.shard.ledger.link_counts.keys().copied());
        let get_leader = |home| context.routes.get(home, &context.map).leader;
        for homes in context.finished_programs.poll(homes, get_leader, context.counters.stops_committed, now) {
            homes.iter().for_each(|&home| context.watch_leader(home));
            context.route(homes[0], Body::FindFinished(homes));
        }
        context.congested_queues.retain(|_, expiry| *expiry > now);
        context.send_receipts();
        Ok(())
    }

    /// Gives the step's budget to the leaders in turn, and returns whether more stops could run now.
    fn run_programs(&mut self) -> Result<bool, FatalError> {
        let context = &mut self.context;
        context.pacer.begin_step(
            self.replicas.values_mut().filter_map(|replica| replica.shard.last_stop_job.take()),
            context.now,
        );
        let mut leaders: Vec<_> = self.replicas.values_mut().filter_map(Replica::get_working_leader).collect();
        let first_index = leaders.partition_point(|(_, shard)| shard.id <= self.last_first_shard);
        leaders.rotate_left(first_index);
        self.last_first_shard = leaders.first().map_or(ShardId::METADATA, |(_, shard)| shard.id);

        let mut has_started_programs = false;
        for (leader, shard) in &mut leaders {
            has_started_programs |= leader.start_programs(shard, context)?;
        }
        let mut gas = 0;
        loop {
            let gas_before_round = gas;
            for (leader, shard) in &mut leaders {
                if gas < STEP_GAS && context.memory.can_run_stop() {
                    gas += leader.run_next_stop(shard, context)?;
                }
            }
            if gas == gas_before_round {
                break;
            }
        }
        for (leader, shard) in &mut leaders {
            if !context.memory.can_run_stop() || leader.run_suspended_stop(shard, context)? {
                break;
            }
        }
        let has_runnable_stops = leaders.iter().any(|(leader, _)| leader.has_runnable_stops(context));
        Ok(has_started_programs || (has_runnable_stops && context.memory.can_run_stop()))
    }
}
