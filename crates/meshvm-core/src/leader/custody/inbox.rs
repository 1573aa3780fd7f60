//! The receiving side of custody transfer: admission, per-partition queues and flow control.
//!
//! A state is admitted while there is room for it. Otherwise only its token is kept, and the state is requested
//! when there is room again. Queues take turns, and one queue gets only a share of the memory, so a hot partition
//! delays only the programs that need it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use meshvm_protocol::{Epoch, NodeId, ShardId, StopWait};
use meshvm_vm::{InputPart, State};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::flow::Reservation;
use crate::io::{NEXT_TICK, Timestamp};
use crate::token::{AttemptId, FencingToken, InputReference, ProgramKey, QueueKey, TransferId, measure_state};
use crate::wire::Body;

/// After this many routing timeouts, the room for a requested state is released. The custodian will probe again.
const REQUEST_TIMEOUT_FACTOR: u32 = 4;
/// A queue may have this many times its share on request, because a state that must be rebuilt is slow to arrive.
const REQUEST_WINDOW_FACTOR: usize = 3;
/// The memory of a queued item beyond its state.
const ITEM_BYTES: usize = 192;
/// How far into a queue an atomic stop looks for a position ahead of plain stops.
const OVERTAKING_DEPTH_MAX: usize = 64;

#[derive(Clone, Copy)]
pub(crate) enum Origin {
    /// Stop 0 of a launch that this shard stores.
    Launch(ProgramKey),
    Transfer {
        token: FencingToken,
        holder: NodeId,
    },
}

/// A stop that can run.
pub(crate) struct Arrival {
    pub origin: Origin,
    pub state: State,
    pub input: InputReference,
    /// How often the stop has missed a part of an input that `state` does not carry.
    pub input_request_count: usize,
    reservation: Reservation,
}

impl Arrival {
    pub(crate) fn new(origin: Origin, state: State, context: &Context) -> Self {
        Self {
            origin,
            reservation: context.memory.inbox.reserve(ITEM_BYTES + measure_state(&state)),
            state,
            input: match origin {
                Origin::Launch(_) => InputReference::Absent,
                Origin::Transfer { token, .. } => token.transfer.get_input(),
            },
            input_request_count: 0,
        }
    }

    pub(crate) fn add_input_part(&mut self, part: InputPart) {
        self.reservation.grow(part.bytes.len());
        self.state.input_parts.push(part);
        self.input_request_count += 1;
    }

    pub(crate) fn set_input(&mut self, input: Bytes) {
        self.reservation.grow(input.len());
        (self.state.input, self.state.input_parts) = (input, Vec::new());
    }

    pub(crate) fn get_program(&self) -> ProgramKey {
        match self.origin {
            Origin::Launch(program) => program,
            Origin::Transfer { token, .. } => token.transfer.program,
        }
    }

    pub(crate) fn is_transfer(&self, id: TransferId) -> bool {
        matches!(self.origin, Origin::Transfer { token, .. } if token.id == id)
    }

    /// The id under which the stop can wait for a lock. Stop 0 cannot.
    pub(crate) fn get_attempt_id(&self) -> AttemptId {
        match self.origin {
            Origin::Launch(program) => program.get_attempt_id(0),
            Origin::Transfer { token, .. } => token.transfer.get_attempt_id(),
        }
    }

    pub(crate) fn get_queue_key(&self) -> QueueKey {
        match self.origin {
            Origin::Launch(program) => program.get_queue_key(),
            Origin::Transfer { token, .. } => token.transfer.queue,
        }
    }
}

enum Progress {
    /// The state is at the custodian.
    Waiting {
        _reservation: Reservation,
    },
    Requested {
        deadline: Timestamp,
        _reservation: Reservation,
    },
    /// Queued, running or proposed.
    Admitted,
}

struct Admission {
    /// The node that has the state: the custodian or its delegate.
    holder: NodeId,
    source_epoch: Epoch,
    queue: QueueKey,
    attempt: AttemptId,
    state_bytes: usize,
    progress: Progress,
}

/// Tokens without state. Atomic programs may hold the lock for which the plain ones wait, so the two kinds take turns.
#[derive(Default)]
struct WaitingTokens {
    /// The plain ones, then the atomic ones.
    lists: [VecDeque<TransferId>; 2],
    last_index: usize,
}

impl WaitingTokens {
    fn len(&self) -> usize {
        self.lists.iter().map(VecDeque::len).sum()
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn has_atomic(&self) -> bool {
        !self.lists[1].is_empty()
    }

    fn get_list(&mut self, attempt: AttemptId) -> &mut VecDeque<TransferId> {
        &mut self.lists[usize::from(attempt.is_atomic())]
    }

    fn take_next(&mut self) -> Option<TransferId> {
        self.last_index ^= 1;
        self.lists[self.last_index].pop_front().or_else(|| self.lists[self.last_index ^ 1].pop_front())
    }
}

/// The progress of a `try_acquire` that has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Acquisition {
    AfterStops(usize),
    Available,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Arrival>,
    ready_bytes: usize,
    /// May include transfers that have stopped waiting.
    waiting: WaitingTokens,
    requested_bytes: usize,
    /// The queue is in `runnable`, one of its stops is running, or it is held for a delegate.
    is_active: bool,
    acquisition: Option<Acquisition>,
}

impl Queue {
    /// An atomic program holds its locks while it is queued, so it goes between the first two adjacent plain stops.
    fn find_position(&self, arrival: &Arrival) -> usize {
        let is_plain = |arrival: &Arrival| !arrival.get_attempt_id().is_atomic();
        let depth = if is_plain(arrival) { 0 } else { self.ready.len().min(OVERTAKING_DEPTH_MAX) };
        let position = (1..depth).find(|&index| is_plain(&self.ready[index - 1]) && is_plain(&self.ready[index]));
        position.unwrap_or(self.ready.len())
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    admissions: FxHashMap<TransferId, Admission>,
    queues: FxHashMap<QueueKey, Queue>,
    runnable: VecDeque<QueueKey>,
    /// They are never reported as congested, because a state that waits at its sender reaches no delegate.
    pub delegated_queues: Vec<QueueKey>,
    /// The queues whose `waiting` is not empty.
    starved: VecDeque<QueueKey>,
    request_deadlines: VecDeque<(Timestamp, TransferId)>,
    /// By queue, the states of the plain stops that have recently met a lock. They count against the share of the
    /// queue, because further plain states would only meet that lock too, and be dropped.
    blocked_bytes: FxHashMap<QueueKey, usize>,
}

impl Inbox {
    pub(crate) fn len(&self) -> usize {
        self.admissions.len()
    }

    pub(crate) fn count_runnable(&self) -> usize {
        self.runnable.len()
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
        if self.starved.is_empty() {
            self.request_deadlines.front().map(|&(deadline, _)| deadline)
        } else {
            Some(NEXT_TICK)
        }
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
        context: &mut Context,
    ) {
        let (key, state_bytes) = (token.transfer.queue, token.transfer.state_bytes as usize);
        let attempt = token.transfer.get_attempt_id();
        let ready_bytes = self.queues.get(&key).map_or(0, |queue| queue.ready_bytes);
        // Atomic programs have a share of their own, because they hold locks while they wait.
        let used_bytes = if attempt.is_atomic() { ready_bytes / 2 } else { ready_bytes + self.get_blocked_bytes(key) };
        let mut has_capacity = context.memory.inbox.is_below_limit() && used_bytes < context.memory.partition_limit;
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
                self.enqueue(Arrival::new(Origin::Transfer { token, holder }, state, context));
                Progress::Admitted
            }
            _ => {
                context.counters.states_deferred += u64::from(state.is_some());
                let is_congested = !has_capacity || self.queues.get(&key).is_some_and(|queue| queue.waiting.len() > 1);
                if is_congested && !self.delegated_queues.contains(&key) {
                    context.report_congestion(holder, key);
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
                queue.waiting.get_list(attempt).push_back(token.id);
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
        let Some(admission) = self.admissions.get_mut(&id) else { return };
        admission.progress = Progress::Waiting { _reservation: context.memory.waiting_tokens.reserve(ITEM_BYTES) };
        let queue = self.queues.entry(admission.queue).or_default();
        if queue.waiting.is_empty() {
            self.starved.push_back(admission.queue);
        }
        queue.waiting.get_list(admission.attempt).push_front(id);
    }

    /// Admits a decision, or a transfer whose stop has already run, at a delegate.
    pub(crate) fn admit_without_state(&mut self, token: FencingToken, holder: NodeId) {
        self.remove_admission(token.id);
        let (source_epoch, queue, attempt) =
            (token.source_epoch, token.transfer.queue, token.transfer.get_attempt_id());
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
                let mut ready = self.queues.get(queue).into_iter().flat_map(|queue| &queue.ready);
                let position = ready.position(|arrival| arrival.is_transfer(id));
                position.map_or(StopWait::Commit, |position| StopWait::Partition(position as u64))
            }
            Some(_) => StopWait::State,
        }
    }

    /// Takes the queue for a delegate, until `release`. If that fails, the queue stops after the stops that are ready now,
    /// and the caller must try again until it succeeds.
    pub(crate) fn try_acquire(&mut self, key: QueueKey) -> bool {
        let queue = self.queues.entry(key).or_default();
        if queue.is_active && queue.acquisition != Some(Acquisition::Available) {
            queue.acquisition.get_or_insert(Acquisition::AfterStops(queue.ready.len()));
            return false;
        }
        (queue.is_active, queue.acquisition) = (true, None);
        true
    }

    pub(crate) fn enqueue(&mut self, arrival: Arrival) {
        self.insert_arrival(arrival, Queue::find_position);
    }

    /// Like `enqueue`, for a stop that has already had its turn.
    pub(crate) fn enqueue_first(&mut self, arrival: Arrival) {
        self.insert_arrival(arrival, |_, _| 0);
    }

    fn insert_arrival(&mut self, arrival: Arrival, find_position: impl FnOnce(&Queue, &Arrival) -> usize) {
        let key = arrival.get_queue_key();
        let queue = self.queues.entry(key).or_default();
        queue.ready_bytes += measure_state(&arrival.state);
        queue.ready.insert(find_position(queue, &arrival), arrival);
        if !queue.is_active {
            queue.is_active = true;
            self.runnable.push_back(key);
        }
    }

    /// Takes the next stop to run. Its queue runs nothing else until `release`.
    pub(crate) fn take_next(&mut self) -> Option<Arrival> {
        let queue = self.queues.get_mut(&self.runnable.pop_front()?).expect("runnable queues exist");
        let arrival = queue.ready.pop_front().expect("runnable queues have an arrival");
        queue.ready_bytes -= measure_state(&arrival.state);
        if let Some(Acquisition::AfterStops(count)) = &mut queue.acquisition {
            *count -= 1;
        }
        Some(arrival)
    }

    pub(crate) fn release(&mut self, key: QueueKey) {
        let queue = self.queues.get_mut(&key).expect("active queues exist");
        if queue.acquisition == Some(Acquisition::AfterStops(0)) {
            queue.acquisition = Some(Acquisition::Available);
            return;
        }
        queue.is_active = !queue.ready.is_empty();
        if queue.is_active {
            self.runnable.push_back(key);
        } else {
            self.remove_if_unused(key);
        }
    }

    fn remove_if_unused(&mut self, key: QueueKey) {
        if let Entry::Occupied(entry) = self.queues.entry(key)
            && let queue = entry.get()
            && !queue.is_active
            && queue.waiting.is_empty()
            && queue.requested_bytes == 0
        {
            entry.remove();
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
        match arrival.origin {
            Origin::Transfer { token, .. } => self.remove_admission(token.id),
            Origin::Launch(_) => self.enqueue(arrival),
        }
    }

    /// Requests the states of waiting tokens, one per queue in turn, while there is room. Returns the stops that were
    /// skipped, and admitted without their state, because `is_blocked` says that they would only meet a lock.
    pub(crate) fn request_states(
        &mut self,
        shard: ShardId,
        is_blocked: impl Fn(AttemptId) -> bool,
        context: &mut Context,
    ) -> Vec<AttemptId> {
        let (mut full_queue_count, mut blocked) = (0, Vec::new());
        while full_queue_count < self.starved.len()
            && context.memory.can_request_state()
            && let Some(key) = self.starved.pop_front()
        {
            let blocked_bytes = self.get_blocked_bytes(key);
            let queue = self.queues.get_mut(&key).expect("starved queues exist");
            let blocked_bytes = if queue.waiting.has_atomic() { 0 } else { blocked_bytes };
            if queue.ready_bytes + blocked_bytes + queue.requested_bytes / REQUEST_WINDOW_FACTOR
                >= context.memory.partition_limit
            {
                full_queue_count += 1;
            } else if let Some(id) = queue.waiting.take_next() {
                full_queue_count = 0;
                let admission = self.admissions.get_mut(&id);
                let mut admission =
                    admission.filter(|admission| matches!(admission.progress, Progress::Waiting { .. }));
                if let Some(admission) = admission.take_if(|admission| is_blocked(admission.attempt)) {
                    admission.progress = Progress::Admitted;
                    blocked.push(admission.attempt);
                } else if let Some(admission) = admission {
                    let deadline = context.now + context.routes.get_timeout() * REQUEST_TIMEOUT_FACTOR;
                    let reservation = context.memory.requested_states.reserve(ITEM_BYTES + admission.state_bytes);
                    admission.progress = Progress::Requested { deadline, _reservation: reservation };
                    queue.requested_bytes += admission.state_bytes;
                    self.request_deadlines.push_back((deadline, id));
                    context.counters.states_requested += 1;
                    context.send(admission.holder, Body::StateRequest { destination: shard, id, is_forwarded: false });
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

    pub(crate) fn expire_requests(&mut self, now: Timestamp) {
        while let Some((_, id)) = self.request_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            let progress = self.admissions.get(&id).map(|admission| &admission.progress);
            if matches!(progress, Some(Progress::Requested { deadline, .. }) if *deadline <= now) {
                self.remove_admission(id);
            }
        }
    }
}
