//! The receiving side of custody transfer: admission, per-partition queues and flow control.
//!
//! A state is admitted while there is room for it. Otherwise only its token is kept, and the state is requested
//! when there is room again. Each job has its own queue per partition. Queues take turns, and one gets only a share of
//! the memory, so a hot partition delays only the programs that need it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use meshvm_protocol::{Epoch, JobNumber, NodeId, Priority, ShardId, StopWait};
use meshvm_vm::State;
use rustc_hash::FxHashMap;

use super::arrival::{Arrival, ArrivalCause, ITEM_BYTES};
use super::run_queue::RunQueue;
use crate::context::Context;
use crate::flow::{Rank, Reservation};
use crate::io::{NEXT_TICK, Timestamp};
use crate::state::{JobFlags, Shard};
use crate::token::{AttemptId, FencingToken, ProgramKey, QueueKey, TransferId};
use crate::wire::Body;

/// After this many routing timeouts, the room for a requested state is released. The custodian will probe again.
const REQUEST_TIMEOUT_FACTOR: u32 = 4;
/// A queue may have this many times its share on request, because a state that must be rebuilt is slow to arrive.
const REQUEST_WINDOW_FACTOR: usize = 3;
/// What a request counts against a throttled priority, because the state may have to be rebuilt.
const REQUEST_GAS: u64 = 40_000;
/// One call of `request_states` skips at most this many queues of throttled jobs.
const THROTTLED_QUEUE_COUNT_MAX: usize = 64;

fn create_state_request(destination: ShardId, id: TransferId) -> Body {
    Body::StateRequest { destination, id, is_forwarded: false, committed_stop: None }
}

enum Progress {
    /// The state is at the custodian.
    Waiting {
        _reservation: Reservation,
    },
    Requested {
        deadline: Timestamp,
        _reservations: [Reservation; 2],
    },
    /// Queued, running or proposed.
    Admitted,
}

struct Admission {
    /// The node that has the state: the custodian or its delegate.
    holder: NodeId,
    source_epoch: Epoch,
    queue: QueueId,
    attempt: AttemptId,
    state_bytes: usize,
    progress: Progress,
}

type QueueId = (JobNumber, QueueKey);

#[derive(Default)]
struct Queue {
    /// While it is not empty, the queue is in `Inbox::runnable`.
    ready: VecDeque<Arrival>,
    /// Includes the parked arrivals.
    ready_bytes: usize,
    /// Tokens without state. May include transfers that have stopped waiting.
    waiting: VecDeque<TransferId>,
    requested_bytes: usize,
}

impl Queue {
    fn is_unused(&self) -> bool {
        self.ready_bytes == 0 && self.waiting.is_empty() && self.requested_bytes == 0
    }
}

/// A parked stop for whose state there was no room.
struct DroppedStop {
    id: TransferId,
    job: JobNumber,
    /// They still count against the share of the queue, because further states would only be dropped too.
    ready_bytes: usize,
    reservation: Reservation,
}

/// The stops that wait while a delegate or a long stop has their partition. They run before it is taken again.
#[derive(Default)]
struct ParkedStops {
    arrivals: Vec<Arrival>,
    dropped: Vec<DroppedStop>,
    /// Those that are queued again, and have not run yet.
    resumed_count: usize,
    /// Whether every stop of the partition is parked.
    is_acquired: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    admissions: FxHashMap<TransferId, Admission>,
    queues: FxHashMap<QueueId, Queue>,
    runnable: RunQueue,
    parked: FxHashMap<QueueKey, ParkedStops>,
    /// They are never reported as congested, because a state that waits at its sender reaches no delegate.
    pub delegated_queues: Vec<QueueKey>,
    /// For the launcher, which queues them again.
    pub suspended_launches: Vec<ProgramKey>,
    /// The queues whose `waiting` is not empty.
    starved: VecDeque<QueueId>,
    request_deadlines: VecDeque<(Timestamp, TransferId)>,
    /// By queue, the states of the plain stops that have recently met a lock. They count against the share of the
    /// queue, because further plain states would only meet that lock too, and be dropped.
    blocked_bytes: FxHashMap<QueueKey, usize>,
}

/// Returns `None` if the stops of `job` must wait.
fn get_rank(job: JobNumber, shard: &Shard, context: &Context) -> Option<Rank> {
    let flags = &shard.ledger.job_flags;
    let may_write = context.memory.checkpoint_lag.has_quota(job)
        && (!context.space.is_paused(shard.id) || context.has_shard_room(shard.id, flags.get_space_use(job)));
    context.priorities.get_rank(flags.get_priority(job)).filter(|_| may_write)
}

/// A throttled priority leaves half of the inbox, where its stops wait long, to the higher ones.
fn has_inbox_room(priority: Priority, requested_bytes: usize, context: &Context) -> bool {
    let inbox = &context.memory.inbox;
    inbox.used() + requested_bytes < inbox.limit >> u8::from(context.priorities.is_throttled(priority))
}

impl Inbox {
    pub(crate) fn len(&self) -> usize {
        self.admissions.len()
    }

    pub(crate) fn has_runnable_stops(&self, shard: &Shard, context: &Context) -> bool {
        self.runnable.has_runnable_job(|job| get_rank(job, shard, context).is_some())
    }

    pub(crate) fn has_queued_stops(&self, priority: Priority, shard: &Shard) -> bool {
        self.runnable.has_runnable_job(|job| shard.ledger.job_flags.get_priority(job) == priority)
    }

    pub(crate) fn count_runnable_queues(&self, job: JobNumber) -> usize {
        self.runnable.count_queues(job)
    }

    /// Counts the work of a stop against the turn of its `job`.
    pub(crate) fn charge_gas(&mut self, job: JobNumber, gas: u64) {
        self.runnable.charge_gas(job, gas);
    }

    pub(crate) fn add_blocked_bytes(&mut self, key: QueueKey, state_bytes: usize) {
        *self.blocked_bytes.entry(key).or_default() += state_bytes;
    }

    pub(crate) fn reset_blocked_bytes(&mut self, key: QueueKey) {
        self.blocked_bytes.remove(&key);
    }

    pub(crate) fn reset_all_blocked_bytes(&mut self) {
        self.blocked_bytes.clear();
    }

    fn get_blocked_bytes(&self, key: QueueKey) -> usize {
        self.blocked_bytes.get(&key).copied().unwrap_or(0)
    }

    pub(crate) fn count_waiting_tokens(&self) -> usize {
        self.admissions.values().filter(|admission| !matches!(admission.progress, Progress::Admitted)).count()
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        if self.starved.is_empty() && self.runnable.is_empty() && self.suspended_launches.is_empty() {
            self.request_deadlines.front().map(|&(deadline, _)| deadline)
        } else {
            Some(NEXT_TICK)
        }
    }

    pub(crate) fn iter_transfers(&self) -> impl Iterator<Item = TransferId> {
        self.admissions.keys().copied()
    }

    /// Yields the first stop of each queue and the parked stops, with the times since which they wait.
    pub(crate) fn iter_waits(&self) -> impl Iterator<Item = (ProgramKey, Timestamp)> {
        let queued = self.queues.values().filter_map(|queue| queue.ready.front());
        let arrivals = queued.chain(self.parked.values().flat_map(|parked| &parked.arrivals));
        arrivals.filter(|arrival| !arrival.is_result()).map(|arrival| (arrival.get_program(), arrival.arrival_time))
    }

    pub(crate) fn list_holders(&self) -> BTreeSet<NodeId> {
        self.admissions.values().map(|admission| admission.holder).collect()
    }

    /// Handles an offer whose token is valid and unconsumed. With `blocks_others`, the program may have locks or claims
    /// for which other stops wait, so its token is kept even beyond the limit.
    pub(crate) fn admit(
        &mut self,
        token: FencingToken,
        state: Option<State>,
        holder: NodeId,
        blocks_others: bool,
        priority: Priority,
        context: &mut Context,
    ) {
        let (key, state_bytes) =
            ((token.transfer.program.job, token.transfer.queue), token.transfer.state_bytes as usize);
        let attempt = token.transfer.get_attempt_id();
        let ready_bytes = self.queues.get(&key).map_or(0, |queue| queue.ready_bytes);
        // Atomic programs have a larger share, because they hold locks while they wait.
        let used_bytes =
            if attempt.is_atomic() { ready_bytes / 2 } else { ready_bytes + self.get_blocked_bytes(key.1) };
        let mut has_capacity = has_inbox_room(priority, 0, context) && used_bytes < context.memory.partition_limit;
        let mut is_known = false;
        if let Some(admission) = self.admissions.get_mut(&token.id) {
            // A custodian's probe does not displace its delegate, which has the state.
            let has_moved = admission.source_epoch != token.source_epoch;
            if has_moved || holder != token.custodian {
                (admission.holder, admission.source_epoch) = (holder, token.source_epoch);
            }
            match admission.progress {
                Progress::Admitted => {
                    context.counters.duplicate_offers += 1;
                    return;
                }
                Progress::Requested { .. } if state.is_some() || has_moved => {
                    has_capacity = true;
                    self.remove_admission(token.id);
                }
                _ => is_known = true,
            }
        }
        let progress = match state {
            Some(state) if has_capacity => {
                self.enqueue(Arrival::new(ArrivalCause::Transfer { token, holder }, state, context));
                Progress::Admitted
            }
            _ => {
                context.counters.states_deferred += u64::from(state.is_some());
                let is_congested = !has_capacity || self.queues.get(&key).is_some_and(|queue| queue.waiting.len() > 1);
                if is_congested && !self.delegated_queues.contains(&key.1) {
                    context.report_congestion(holder, key.1);
                }
                // Beyond the limit the token is dropped, and the custodian's next probe brings it back.
                let pool = &context.memory.waiting_tokens;
                if is_known
                    || !(blocks_others || pool.is_below_limit() || has_capacity && !self.queues.contains_key(&key))
                {
                    return;
                }
                let queue = self.queues.entry(key).or_default();
                if queue.waiting.is_empty() {
                    self.starved.push_back(key);
                }
                queue.waiting.push_back(token.id);
                Progress::Waiting { _reservation: pool.reserve(ITEM_BYTES) }
            }
        };
        self.admissions.insert(
            token.id,
            Admission { holder, source_epoch: token.source_epoch, queue: key, attempt, state_bytes, progress },
        );
    }

    /// Requests the state of an admitted transfer again, because it was dropped.
    pub(crate) fn request_again(&mut self, id: TransferId, context: &Context) {
        self.queue_request(id, context.memory.waiting_tokens.reserve(ITEM_BYTES));
    }

    fn queue_request(&mut self, id: TransferId, reservation: Reservation) {
        let Some(admission) = self.admissions.get_mut(&id) else { return };
        admission.progress = Progress::Waiting { _reservation: reservation };
        let queue = self.queues.entry(admission.queue).or_default();
        if queue.waiting.is_empty() {
            self.starved.push_back(admission.queue);
        }
        queue.waiting.push_front(id);
    }

    /// Admits a decision, or a transfer whose stop has already run, at a delegate.
    pub(crate) fn admit_without_state(&mut self, token: FencingToken, holder: NodeId) {
        self.remove_admission(token.id);
        let (source_epoch, queue, attempt) =
            (token.source_epoch, (token.transfer.program.job, token.transfer.queue), token.transfer.get_attempt_id());
        self.admissions.insert(
            token.id,
            Admission { holder, source_epoch, queue, attempt, state_bytes: 0, progress: Progress::Admitted },
        );
    }

    pub(crate) fn is_admitted(&self, id: TransferId) -> bool {
        self.admissions.get(&id).is_some_and(|admission| matches!(admission.progress, Progress::Admitted))
    }

    /// Describes a transfer that is neither consumed nor held by the executor or a lock.
    pub(crate) fn describe_wait(&self, id: TransferId) -> StopWait {
        match self.admissions.get(&id) {
            None => StopWait::Delivery,
            Some(Admission { progress: Progress::Admitted, queue, .. }) => {
                if self.parked.get(&queue.1).is_some_and(|parked| parked.dropped.iter().any(|stop| stop.id == id)) {
                    return StopWait::State;
                }
                let mut ready = self
                    .queues
                    .get(queue)
                    .into_iter()
                    .flat_map(|queue| &queue.ready)
                    .chain(self.parked.get(&queue.1).into_iter().flat_map(|parked| &parked.arrivals));
                let position = ready.position(|arrival| arrival.is_transfer(id));
                position.map_or(StopWait::Commit, |position| StopWait::Partition(position as u64))
            }
            Some(_) => StopWait::State,
        }
    }

    pub(crate) fn enqueue(&mut self, arrival: Arrival) {
        self.open_queue(&arrival).push_back(arrival);
    }

    /// Like `enqueue`, for a stop that has already had its turn.
    pub(crate) fn enqueue_first(&mut self, arrival: Arrival) {
        self.open_queue(&arrival).push_front(arrival);
    }

    /// Returns the list to which the caller must add `arrival`.
    fn open_queue(&mut self, arrival: &Arrival) -> &mut VecDeque<Arrival> {
        let key = (arrival.get_program().job, arrival.get_queue_key());
        let queue = self.queues.entry(key).or_default();
        queue.ready_bytes += arrival.memory_bytes();
        if queue.ready.is_empty() {
            self.runnable.push_queue(key);
        }
        &mut queue.ready
    }

    pub(crate) fn take_next(&mut self, shard: &Shard, context: &Context) -> Option<Arrival> {
        loop {
            let mut arrival = self.runnable.take_next(
                !context.priorities.has_only_normal_work(),
                |job| get_rank(job, shard, context),
                |key| {
                    let Entry::Occupied(mut entry) = self.queues.entry(key) else {
                        unreachable!("runnable queues exist")
                    };
                    let queue = entry.get_mut();
                    let arrival = queue.ready.pop_front().expect("runnable queues have an arrival");
                    queue.ready_bytes -= arrival.memory_bytes();
                    let has_more = !queue.ready.is_empty();
                    if queue.is_unused() {
                        entry.remove();
                    }
                    (arrival, has_more)
                },
            )?;
            let Some(parked) = self.parked.get_mut(&arrival.get_queue_key()) else { return Some(arrival) };
            parked.resumed_count -= usize::from(std::mem::take(&mut arrival.was_parked));
            if !parked.is_acquired {
                self.remove_idle_partition(arrival.get_queue_key());
                return Some(arrival);
            }
            self.park_arrival(arrival);
        }
    }

    /// Keeps `arrival`, within the share of its queue, until `unpark_partition`.
    pub(crate) fn park_arrival(&mut self, arrival: Arrival) {
        let partition = arrival.get_queue_key();
        self.queues.entry((arrival.get_program().job, partition)).or_default().ready_bytes += arrival.memory_bytes();
        self.parked.entry(partition).or_default().arrivals.push(arrival);
    }

    /// Like `park_arrival`, for a stop that may wait for long, and so must not keep other jobs out of the inbox.
    pub(crate) fn park_writer(&mut self, mut arrival: Arrival, context: &Context) {
        let memory = &context.memory;
        match arrival.cause {
            // An outdated long stop would lose the protection of its next run.
            ArrivalCause::Transfer { token, .. }
                if !memory.blocked_states.is_below_limit() && arrival.conflict_count == 0 =>
            {
                if !memory.waiting_tokens.is_below_limit() {
                    return self.evict_arrival(arrival);
                }
                let (job, partition) = (token.transfer.program.job, arrival.get_queue_key());
                let (ready_bytes, reservation) = (arrival.memory_bytes(), memory.waiting_tokens.reserve(ITEM_BYTES));
                self.queues.entry((job, partition)).or_default().ready_bytes += ready_bytes;
                let stop = DroppedStop { id: token.id, job, ready_bytes, reservation };
                self.parked.entry(partition).or_default().dropped.push(stop);
            }
            _ => {
                arrival.move_to_pool(&memory.blocked_states);
                self.park_arrival(arrival);
            }
        }
    }

    pub(crate) fn unpark_partition(&mut self, partition: QueueKey) {
        let Some(parked) = self.parked.get_mut(&partition) else { return };
        let dropped = std::mem::take(&mut parked.dropped);
        parked.resumed_count += parked.arrivals.len();
        for mut arrival in std::mem::take(&mut parked.arrivals).into_iter().rev() {
            self.queues.entry((arrival.get_program().job, partition)).or_default().ready_bytes -=
                arrival.memory_bytes();
            arrival.was_parked = true;
            self.enqueue_first(arrival);
        }
        for DroppedStop { id, job, ready_bytes, reservation } in dropped.into_iter().rev() {
            self.queues.entry((job, partition)).or_default().ready_bytes -= ready_bytes;
            self.queue_request(id, reservation);
            self.remove_if_unused((job, partition));
        }
        self.remove_idle_partition(partition);
    }

    /// The other stops of such a partition are parked again when they run.
    pub(crate) fn unpark_cancelled_stops(&mut self, is_cancelled: impl Fn(JobNumber) -> bool) {
        let has_cancelled_stop = |parked: &ParkedStops| {
            let jobs = parked.arrivals.iter().map(|arrival| arrival.get_program().job);
            !parked.is_acquired && jobs.chain(parked.dropped.iter().map(|stop| stop.job)).any(&is_cancelled)
        };
        let partitions: Vec<_> =
            self.parked.iter().filter(|(_, parked)| has_cancelled_stop(parked)).map(|(&key, _)| key).collect();
        partitions.into_iter().for_each(|partition| self.unpark_partition(partition));
    }

    /// Whether stops that were parked are still to run.
    pub(crate) fn has_resumed_stops(&self, partition: QueueKey) -> bool {
        self.parked.get(&partition).is_some_and(|parked| parked.resumed_count > 0)
    }

    /// Parks all stops of `partition`, for a delegate, until `release`. Fails while the stops of the last time are queued.
    pub(crate) fn try_acquire(&mut self, partition: QueueKey) -> bool {
        let parked = self.parked.entry(partition).or_default();
        parked.is_acquired = parked.resumed_count == 0;
        parked.is_acquired
    }

    pub(crate) fn release(&mut self, partition: QueueKey) {
        self.parked.entry(partition).or_default().is_acquired = false;
        self.unpark_partition(partition);
    }

    fn remove_idle_partition(&mut self, partition: QueueKey) {
        if self.parked.get(&partition).is_some_and(|parked| {
            !parked.is_acquired && parked.resumed_count + parked.arrivals.len() + parked.dropped.len() == 0
        }) {
            self.parked.remove(&partition);
        }
    }

    fn remove_if_unused(&mut self, key: QueueId) {
        if self.queues.get(&key).is_some_and(Queue::is_unused) {
            self.queues.remove(&key);
        }
    }

    /// Removes a transfer that is committed or evicted.
    pub(crate) fn remove_admission(&mut self, id: TransferId) {
        if let Some(admission) = self.admissions.remove(&id)
            && let Progress::Requested { .. } = admission.progress
            && let Some(queue) = self.queues.get_mut(&admission.queue)
        {
            queue.requested_bytes -= admission.state_bytes;
            self.remove_if_unused(admission.queue);
        }
    }

    /// Frees the memory of `arrival`, and leaves it to its custodian's next probe. Nobody would offer a launch again, so
    /// that is queued instead.
    pub(crate) fn evict_arrival(&mut self, arrival: Arrival) {
        match arrival.cause {
            ArrivalCause::Transfer { token, .. } => self.remove_admission(token.id),
            ArrivalCause::Launch(_) => self.enqueue(arrival),
        }
    }

    /// Forgets a stop of a paused job. Its custodian offers it again once the job is resumed.
    pub(crate) fn suspend_arrival(&mut self, arrival: Arrival) {
        match arrival.cause {
            ArrivalCause::Transfer { token, .. } => self.remove_admission(token.id),
            ArrivalCause::Launch(program) => self.suspended_launches.push(program),
        }
    }

    /// Requests the states of waiting tokens, one per queue in turn, while there is room. Returns the stops that were
    /// skipped, and admitted without their state, because `is_blocked` says that they would only meet a lock.
    pub(crate) fn request_states(
        &mut self,
        shard: ShardId,
        is_blocked: impl Fn(AttemptId) -> bool,
        job_flags: &JobFlags,
        context: &mut Context,
    ) -> Vec<AttemptId> {
        let (mut full_queue_count, mut throttled_count, mut blocked) = (0, 0, Vec::new());
        while full_queue_count < self.starved.len()
            && throttled_count < THROTTLED_QUEUE_COUNT_MAX
            && context.memory.can_request_state()
            && let Some(key) = self.starved.pop_front()
        {
            let blocked_bytes = self.get_blocked_bytes(key.1);
            let queue = self.queues.get_mut(&key).expect("starved queues exist");
            let next_admission = queue.waiting.front().and_then(|id| self.admissions.get(id));
            let is_plain = next_admission.is_some_and(|admission| !admission.attempt.is_atomic());
            let blocked_bytes = if is_plain { blocked_bytes } else { 0 };
            let priority = job_flags.get_priority(key.0);
            if context.priorities.get_rank(priority).is_none() {
                (full_queue_count, throttled_count) = (full_queue_count + 1, throttled_count + 1);
            } else if queue.ready_bytes + blocked_bytes + queue.requested_bytes / REQUEST_WINDOW_FACTOR
                >= context.memory.partition_limit
                || next_admission.is_some_and(|admission| !context.memory.can_request_state_from(admission.holder))
                || (queue.ready_bytes + queue.requested_bytes > 0
                    && !has_inbox_room(priority, context.memory.requested_states.used(), context))
            {
                full_queue_count += 1;
            } else if let Some(id) = queue.waiting.pop_front() {
                full_queue_count = 0;
                let admission = self.admissions.get_mut(&id);
                let mut admission =
                    admission.filter(|admission| matches!(admission.progress, Progress::Waiting { .. }));
                if let Some(admission) = admission.take_if(|admission| is_blocked(admission.attempt)) {
                    admission.progress = Progress::Admitted;
                    blocked.push(admission.attempt);
                } else if let Some(admission) = admission {
                    let deadline = context.now + context.routes.get_timeout() * REQUEST_TIMEOUT_FACTOR;
                    let node_pool = context.memory.requested_states_by_node.entry(admission.holder).or_default();
                    let pools = [&context.memory.requested_states, node_pool];
                    let reservations = pools.map(|pool| pool.reserve(ITEM_BYTES + admission.state_bytes));
                    admission.progress = Progress::Requested { deadline, _reservations: reservations };
                    queue.requested_bytes += admission.state_bytes;
                    self.request_deadlines.push_back((deadline, id));
                    context.counters.states_requested += 1;
                    context.priorities.charge_gas(priority, REQUEST_GAS);
                    context.send(admission.holder, create_state_request(shard, id));
                }
            }
            if queue.waiting.is_empty() {
                self.remove_if_unused(key);
            } else {
                self.starved.push_back(key);
            }
        }
        blocked
    }

    /// Requests the states again whose request or answer may have been lost at one of `lost_nodes`.
    pub(crate) fn repeat_requests(&self, shard: ShardId, lost_nodes: &[NodeId], context: &mut Context) {
        for &(time, id) in &self.request_deadlines {
            if let Some(Admission { holder, progress: Progress::Requested { deadline, .. }, .. }) =
                self.admissions.get(&id)
                && *deadline == time
                && context.router.may_pass_nodes(*holder, lost_nodes)
            {
                context.send(*holder, create_state_request(shard, id));
            }
        }
    }

    /// Call for a probe. If its state is on request, the custodian takes its answer for lost, or has not had the request.
    pub(crate) fn repeat_probed_request(&self, shard: ShardId, token: &FencingToken, context: &mut Context) {
        if let Some(Admission { holder, source_epoch, progress: Progress::Requested { .. }, .. }) =
            self.admissions.get(&token.id)
            && *source_epoch == token.source_epoch
        {
            context.send(*holder, create_state_request(shard, token.id));
        }
    }

    pub(crate) fn expire_requests(&mut self, now: Timestamp) {
        while let Some((_, id)) = self.request_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            let progress = self.admissions.get(&id).map(|admission| &admission.progress);
            if matches!(progress, Some(Progress::Requested { deadline, .. }) if *deadline <= now) {
                self.remove_admission(id);
            }
        }
    }
}
