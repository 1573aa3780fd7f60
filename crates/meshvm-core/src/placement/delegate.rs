//! Takes states, passes them to the work on their partition, and sends them on once their stop is committed.
//!
//! A delegate has no authority: it forwards tokens unchanged, and continues only if the committed token names its own
//! bytes. If it fails, the custodian's probe finds the transfer undelivered, and the custodian sends the state again.
//! The leader commits only one of the two.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{JobNumber, NodeId, ShardId};
use meshvm_vm::{InputPart, State, read_summary};
use rustc_hash::{FxHashMap, FxHashSet};

use super::holdings::{HOLDING_TIMEOUT, Holding, HoldingKey, Holdings, Phase, is_fenced};
use super::offers::Destination;
use super::partition::{Partition, send_request};
use super::planner::{Outcome, Planners};
use super::read_caches::ReadCaches;
use super::read_set::ReadSet;
use super::runs::{FAILURE_COUNT_MAX, PartitionRunner};
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::state::split_trace;
use crate::stop::Runtime;
use crate::token::{FencingToken, QueueKey, TransferId, hash_state, measure_state};
use crate::wire::{Body, CommittedStop, DelegateMessage, DelegateRequest, PayloadId, Rejection, Renewal, UpdateCause};

const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the share of the CPU time that sweeps take.
const SWEEP_INTERVAL_PER_STOP: Duration = Duration::from_micros(10);
const RENEWAL_INTERVAL_MAX: Duration = Duration::from_secs(2);

type PartitionKey = (ShardId, QueueKey);

#[derive(Default)]
pub(crate) struct Delegate {
    pub caches: ReadCaches,
    holdings: Holdings,
    partitions: FxHashMap<PartitionKey, Partition>,
    /// The partitions that may have stops to run or requests to send.
    due_partitions: BTreeSet<PartitionKey>,
    /// The jobs whose definition was requested since the last sweep.
    requested_jobs: FxHashSet<JobNumber>,
    next_sweep: Timestamp,
}

impl Delegate {
    pub(crate) fn get_planners(&mut self) -> &mut Planners {
        &mut self.holdings.planners
    }

    /// Asks the job's planner whether this node should keep the state of a committed transfer.
    pub(crate) fn plan_fetch(
        &mut self,
        shard: ShardId,
        token: &FencingToken,
        runtime: &Runtime,
        context: &Context,
    ) -> bool {
        let transfer = &token.transfer;
        transfer.is_plain_hop()
            && context.get_presumed_leader(shard) != context.node
            && context.memory.delegated_states.is_below_limit()
            && self.holdings.planners.get(transfer.program.job, runtime, context.now).is_some_and(|planner| {
                // The delegates of a hot partition wait for each other, so there must be few.
                let is_contended = context.assignments.get(shard, transfer.queue).is_some()
                    || context.congestion.contains(transfer.queue);
                planner.plan_fetch(transfer.state_bytes as usize, is_contended)
            })
    }

    /// Keeps a state for which `plan_fetch` has returned `true`.
    pub(crate) fn begin_fetch(
        &mut self,
        shard: ShardId,
        token: FencingToken,
        state: State,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        let reservation = context.memory.delegated_states.reserve(0);
        self.add_holding(shard, create_holding(token, state, None, reservation, context), runtime, context);
    }

    /// Takes an offer that was on its way from `sender` to the leader of a hot partition.
    fn handle_offer(
        &mut self,
        sender: NodeId,
        shard: ShardId,
        token: FencingToken,
        state: State,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        let transfer = &token.transfer;
        if sender != context.node && hash_state(&state) != transfer.state_hash {
            context.counters.fenced_states += 1;
            return;
        }
        if !context.has_shard(token.id.source) {
            return;
        }
        context.routes.learn_leader(token.id.source, token.source_epoch, token.custodian, &context.map);
        if let Some(holding) = self.holdings.stops.get_mut(&(shard, token.id)) {
            context.counters.duplicate_offers += 1;
            if token.source_epoch > holding.token.source_epoch && holding.token.transfer == *transfer {
                holding.token = token;
            }
            return;
        }
        let (job, previous_delegate) = (transfer.program.job, (sender != token.custodian).then_some(sender));
        let planner = self.holdings.planners.get(job, runtime, context.now);
        if planner.is_none() && self.requested_jobs.insert(job) {
            context.request_payload(transfer.program.home, PayloadId::JobDefinition(job), None);
        }
        if transfer.is_plain_hop()
            && context.get_presumed_leader(shard) != context.node
            && planner.is_some_and(|planner| planner.plan_delegation(transfer.state_bytes as usize))
            && let Some(reservation) = context.memory.diverted_states.try_reserve(0)
        {
            self.add_holding(
                shard,
                create_holding(token, state, previous_delegate, reservation, context),
                runtime,
                context,
            );
        } else {
            self.holdings.forward_state(
                Destination::at_leader(shard),
                token,
                state,
                previous_delegate,
                runtime,
                context,
            );
        }
    }

    fn add_holding(&mut self, shard: ShardId, mut holding: Box<Holding>, runtime: &mut Runtime, context: &mut Context) {
        if let Some(parts) = runtime.predicted_parts.take_parts(&holding.token.transfer) {
            holding.reservation.grow(parts.iter().map(|part| part.bytes.len()).sum());
            holding.state.input_parts.extend(parts);
            holding.input_request_count += 1;
        }
        context.counters.fetches_started += 1;
        let (id, key) = (holding.token.id, (shard, holding.token.transfer.queue));
        let name = read_summary(split_trace(&holding.state.image).0).ok().map(|summary| summary.partition);
        // A hop to a cache needs no delegate. Of two partitions with one queue key, only the first gets a copy.
        let partition = name.filter(|name| context.map.locate_partition(name) == shard).and_then(|name| {
            Some(self.partitions.entry(key).or_insert_with(|| Partition::new(shard, name, context)))
                .filter(|partition| partition.name == name)
        });
        self.holdings.stops.insert((shard, id), holding);
        match partition {
            Some(partition) => {
                partition.runnable.push_back(id);
                self.due_partitions.insert(key);
            }
            None => self.holdings.move_to_leader((shard, id), runtime, context),
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        sender: NodeId,
        shard: ShardId,
        message: DelegateMessage,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        match message {
            _ if !context.has_shard(shard) => {}
            DelegateMessage::Assignment { leader, epoch, queue, assignment, dimension_count } => {
                let create_body = |dimension_count| {
                    let assignment = assignment.clone();
                    Body::Delegate(
                        shard,
                        DelegateMessage::Assignment { leader, epoch, queue, assignment, dimension_count },
                    )
                };
                context.router.broadcast(dimension_count, create_body, context.now);
                context.routes.learn_leader(shard, epoch, leader, &context.map);
                if context.get_presumed_leader(shard) == leader {
                    context.assignments.insert(shard, queue, assignment, context.now);
                }
            }
            DelegateMessage::Offer(token, state) => {
                self.handle_offer(sender, shard, token, state.unpack(), runtime, context)
            }
            DelegateMessage::Update(cause, update) => {
                let key = (shard, QueueKey::hash(update.partition.as_bytes()));
                // A grant must be returned even if its stops are gone.
                if let UpdateCause::Grant(_) = cause {
                    self.partitions.entry(key).or_insert_with(|| Partition::new(shard, &update.partition, context));
                }
                if let Some(partition) =
                    self.partitions.get_mut(&key).filter(|partition| partition.name == update.partition)
                {
                    partition.handle_update(cause, &update, &mut self.holdings, context);
                    self.due_partitions.insert(key);
                }
            }
            DelegateMessage::Refreshed(response) => self.caches.handle_response(sender, shard, *response, context),
            DelegateMessage::GrantRefused(queue) => {
                let is_refused = |key: HoldingKey, holding: &Holding, _: &Context| {
                    (key.0, holding.token.transfer.queue) == (shard, queue)
                        && matches!(holding.phase, Phase::AwaitingGrant)
                };
                self.move_states(is_refused, runtime, context);
                self.partitions.entry((shard, queue)).and_modify(Partition::cancel_grant_request);
            }
            DelegateMessage::Rejected { queue, batch_id, version, stops } => {
                self.partitions.entry((shard, queue)).and_modify(|partition| partition.cache.observe_version(version));
                for (id, rejection) in stops {
                    self.handle_rejection((shard, id), batch_id, rejection, runtime, context);
                }
            }
            DelegateMessage::Superseded(ids) => {
                ids.into_iter().for_each(|id| self.holdings.remove_unproposed((shard, id)))
            }
            DelegateMessage::Committed(stops) => {
                stops.into_iter().for_each(|stop| self.continue_program(shard, stop, runtime, context))
            }
            DelegateMessage::PayloadResponse { payload: PayloadId::JobDefinition(job), data } => {
                runtime.modules.get(job).or_else(|| runtime.modules.load_encoded(job, &data));
            }
            DelegateMessage::PayloadResponse { payload, data } => self.handle_input_part(payload, data),
        }
    }

    fn handle_rejection(
        &mut self,
        key: HoldingKey,
        rejected_batch_id: u64,
        rejection: Rejection,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        let Some(holding) = self.holdings.stops.get_mut(&key) else { return };
        if !matches!(holding.phase, Phase::Proposed { batch_id, .. } if batch_id == rejected_batch_id) {
            return;
        }
        holding.failure_count += 1;
        match rejection {
            Rejection::Consumed => drop(self.holdings.remove_consumed(key, context)),
            Rejection::Fenced if is_fenced(&holding.token, context) => drop(self.holdings.stops.remove(&key)),
            Rejection::Outdated | Rejection::Fenced if holding.failure_count <= FAILURE_COUNT_MAX => {
                self.resume_stop(key)
            }
            _ => self.holdings.move_to_leader(key, runtime, context),
        }
    }

    fn handle_input_part(&mut self, payload: PayloadId, bytes: Bytes) {
        if let PayloadId::InputPart { range, .. } = payload
            && let Some(key) = self.holdings.input_requests.remove(&payload)
            && let Some(holding) = self.holdings.stops.get_mut(&key)
            && matches!(holding.phase, Phase::AwaitingInput { payload: expected, .. } if expected == payload)
        {
            holding.reservation.grow(bytes.len());
            holding.input_request_count += 1;
            match range {
                Some((start, _)) => holding.state.input_parts.push(InputPart::new(start as usize, bytes)),
                None => (holding.state.input, holding.state.input_parts) = (bytes, Vec::new()),
            }
            self.resume_stop(key);
        }
    }

    fn resume_stop(&mut self, (shard, id): HoldingKey) {
        let holding = self.holdings.stops.get_mut(&(shard, id)).expect("the caller has found the stop");
        let key = (shard, holding.token.transfer.queue);
        holding.phase = Phase::Runnable;
        self.partitions.get_mut(&key).expect("a partition outlives its stops").runnable.push_back(id);
        self.due_partitions.insert(key);
    }

    fn continue_program(&mut self, shard: ShardId, stop: CommittedStop, runtime: &mut Runtime, context: &mut Context) {
        let CommittedStop { inbound, destination, token } = stop;
        let Some(holding) = self.holdings.remove_consumed((shard, inbound), context) else { return };
        self.due_partitions.insert((shard, holding.token.transfer.queue));
        // Another run of the stop may be the committed one.
        if let Phase::Proposed { next_state, .. } = holding.phase
            && hash_state(&next_state) == token.transfer.state_hash
            && context.has_shard(destination)
        {
            let outcome = Outcome::Committed { copy_bytes: holding.copy_bytes };
            self.holdings.planners.record_outcome(token.transfer.program.job, outcome);
            if self.plan_fetch(destination, &token, runtime, context) {
                self.begin_fetch(destination, token, next_state, runtime, context);
            } else {
                self.holdings.forward_state(Destination::new(destination), token, next_state, None, runtime, context);
            }
        }
    }

    /// Runs stops for about `gas_max`, and returns the work done. Turns come first, because other delegates wait for
    /// them. The trial runs leave half of `gas_max` to the node's leaders. `led_shard` is one of those.
    pub(crate) fn run_stops(
        &mut self,
        gas_max: u64,
        led_shard: Option<ShardId>,
        runtime: &mut Runtime,
        context: &mut Context,
    ) -> Result<u64> {
        let (mut gas, holdings) = (0, &mut self.holdings);
        for key in &self.due_partitions {
            let Some(partition) = self.partitions.get_mut(key) else { continue };
            PartitionRunner { partition, holdings, runtime, led_shard, gas: &mut gas }.run_turn(gas_max, context)?;
        }
        // The batch of a turn leaves when the step ends.
        gas = if gas > 0 { gas_max } else { 0 };
        for key in mem::take(&mut self.due_partitions) {
            let Some(partition) = self.partitions.get_mut(&key) else { continue };
            PartitionRunner { partition, holdings, runtime, led_shard, gas: &mut gas }
                .run_trials(gas_max / 2, context)?;
            partition.send_requests(holdings, context);
            partition.drop_confirmed_batches(holdings);
            if partition.turn.is_some() || !partition.runnable.is_empty() {
                self.due_partitions.insert(key);
            }
        }
        Ok(gas)
    }

    pub(crate) fn has_runnable_stops(&self) -> bool {
        !self.due_partitions.is_empty()
    }

    pub(crate) fn holds_grant(&self) -> bool {
        self.due_partitions.iter().any(|key| self.partitions.get(key).is_some_and(|partition| partition.turn.is_some()))
    }

    pub(crate) fn count_stops(&self) -> usize {
        self.holdings.stops.len()
    }

    /// Sends the state that `destination` has requested, and returns `false` if this delegate does not have it.
    pub(crate) fn resend_state(
        &mut self,
        destination: ShardId,
        id: TransferId,
        runtime: &mut Runtime,
        context: &mut Context,
    ) -> bool {
        self.holdings.resend_state((destination, id), runtime, context)
    }

    pub(crate) fn acknowledge(&mut self, destination: ShardId, id: TransferId, context: &mut Context) {
        self.holdings.acknowledge((destination, id), context);
    }

    /// The new leaders of `shards` know no grant, and accept no batch of an earlier epoch.
    pub(crate) fn handle_route_changes(&mut self, shards: &[ShardId], context: &mut Context) {
        context.assignments.remove_delegates(shards);
        self.caches.repeat_requests(shards);
        for partition in self.partitions.values_mut().filter(|partition| shards.contains(&partition.shard)) {
            partition.expire_requests(context.now);
            self.next_sweep = context.now;
        }
        for (_, holding) in self.holdings.stops.iter_mut().filter(|((shard, _), _)| shards.contains(shard)) {
            holding.next_renewal = context.now;
        }
    }

    fn move_states(
        &mut self,
        is_selected: impl Fn(HoldingKey, &Holding, &Context) -> bool,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        let stops = self.holdings.stops.iter().filter(|&(&key, holding)| is_selected(key, holding, context));
        for key in Vec::from_iter(stops.map(|(&key, _)| key)) {
            self.holdings.move_to_leader(key, runtime, context);
        }
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.holdings.stops.is_empty()).then_some(self.next_sweep)
    }

    /// Also renews tokens and frees the copies that are no longer needed.
    pub(crate) fn handle_timeouts(&mut self, runtime: &mut Runtime, context: &mut Context) {
        let now = context.now;
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_INTERVAL + SWEEP_INTERVAL_PER_STOP * self.holdings.stops.len() as u32;
        self.requested_jobs.clear();
        context.assignments.expire_assignments(now);
        self.caches.handle_timeouts(context);
        let is_overdue = |(shard, _), holding: &Holding, context: &Context| match holding.phase {
            Phase::AwaitingInput { deadline, .. } => deadline <= now,
            // The leader of an assigned partition is committing stops, and would be no faster with the states.
            _ => {
                now - holding.arrival_time >= HOLDING_TIMEOUT
                    && context.assignments.get(shard, holding.token.transfer.queue).is_none()
            }
        };
        self.move_states(is_overdue, runtime, context);
        let holdings = &mut self.holdings;
        holdings.expire_ghosts(context);
        holdings.planners.expire_planners(now);
        holdings.input_requests.retain(|_, key| holdings.stops.contains_key(key));

        let (mut stops, mut renewals) = (FxHashMap::<_, Vec<_>>::default(), BTreeMap::<_, Vec<_>>::new());
        for (&(shard, id), holding) in &mut holdings.stops {
            stops.entry((shard, holding.token.transfer.queue)).or_default().push(id);
            if holding.next_renewal <= now {
                let interval =
                    (2 * (now - holding.arrival_time)).clamp(context.routes.get_timeout_min(), RENEWAL_INTERVAL_MAX);
                holding.next_renewal = now + interval;
                renewals.entry(shard).or_default().push(Renewal {
                    id,
                    source_epoch: holding.token.source_epoch,
                    interval,
                });
            }
        }
        renewals
            .into_iter()
            .for_each(|(shard, transfers)| send_request(shard, DelegateRequest::Renew(transfers), context));
        self.partitions.retain(|key, partition| {
            let stops = stops.get(key).map_or(&[][..], Vec::as_slice);
            partition.evict_records(stops, holdings, context);
            if stops.is_empty() {
                partition.cancel_grant_request();
            } else {
                partition.repeat_requests(holdings, context);
            }
            !stops.is_empty()
                || partition.turn.is_some()
                || context.assignments.get(key.0, key.1).is_some() && context.memory.diverted_states.is_below_limit()
        });
    }
}

fn create_holding(
    token: FencingToken,
    state: State,
    previous_delegate: Option<NodeId>,
    mut reservation: Reservation,
    context: &Context,
) -> Box<Holding> {
    reservation.grow(size_of::<Holding>() + measure_state(&state));
    Box::new(Holding {
        token,
        state,
        phase: Phase::Runnable,
        previous_delegate,
        reads: ReadSet::default(),
        copy_bytes: 0,
        miss_count: 0,
        failure_count: 0,
        input_request_count: 0,
        arrival_time: context.now,
        next_renewal: context.now + context.routes.get_timeout_min(),
        reservation,
    })
}
