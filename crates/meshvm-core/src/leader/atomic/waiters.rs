//! Stops that have met a lock.
//!
//! A waiter depends on one blocker at a time: the nearest older waiter, or else a holder. So a release examines only
//! the stops that it can unblock. A waiter waits for older owners only, and wounds younger holders, so there is no
//! deadlock. It keeps its claims until it has run to an end, so younger stops cannot starve it. A plain stop
//! waits only for holders, as the next in age, so plain stops and atomic programs take turns at a contended lock.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{JobNumber, LOCK_WAIT_COUNT_MAX, LockWait, ShardId};
use meshvm_vm::State;
use rustc_hash::FxHashMap;

use super::Participant;
use super::participant::{Release, describe_access};
use crate::context::Context;
use crate::flow::{Memory, Reservation};
use crate::io::Timestamp;
use crate::leader::custody::{Arrival, ArrivalCause, Inbox};
use crate::leader::tail::Tail;
use crate::locks::{Access, Owner, merge_scans};
use crate::state::JobFlags;
use crate::stop::AccessTracker;
use crate::token::{AttemptId, FencingToken, ProgramKey, TransferId, measure_state};
use crate::wire::CustodyMessage;

/// Queries are repeated after this, in case they or their answers were lost.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// A report names the jobs of this many holders per lock.
const REPORTED_HOLDER_COUNT_MAX: usize = 16;
/// Each blocked run of a stop adds at most this many claims, or as many as the stop has. So a stop that meets one holder
/// on many keys claims few of them, and one that meets many holders soon has all its claims.
const FIRST_CLAIM_COUNT_MAX: usize = 256;
/// So many stops can wait for each holder although the memory for locks is full. Without a claim, readers could starve a stop.
const GUARANTEED_WAITER_COUNT: usize = 16;

/// Blocked states have a pool of their own, because their blockers need the inbox. It shrinks with the inbox.
fn get_blocked_bytes_max(memory: &Memory) -> usize {
    memory.blocked_states.limit + memory.inbox.limit / 2
}

enum Phase {
    Blocked {
        blocker: Option<AttemptId>,
        /// Without room for it, the state is requested again later.
        arrival: Option<Box<(ArrivalCause, State, Reservation)>>,
    },
    /// On its way to the executor, or running.
    Woken,
}

struct Waiter {
    owner: Owner,
    token: FencingToken,
    claims: Vec<Access>,
    phase: Phase,
    /// The holders whose homes the waiter queries while it is blocked, and whether it wounds them.
    queried_holders: BTreeMap<Owner, bool>,
    /// Whether the attempt has locks, on any shard, and so can be wounded.
    has_locks: bool,
    must_abort: bool,
    start_time: Timestamp,
    reservation: Reservation,
}

impl Waiter {
    /// Whether the stop will end its program without accessing a record.
    fn must_end(&self, job_flags: &JobFlags) -> bool {
        self.must_abort || job_flags.is_cancelled(self.token.transfer.program.job)
    }
}

#[derive(Default)]
pub(crate) struct Waiters {
    waiters: FxHashMap<AttemptId, Waiter>,
    /// By blocker. May include waiters that have another blocker by now.
    dependents: FxHashMap<AttemptId, Vec<AttemptId>>,
    /// The attempts whose homes were queried in this interval, and whether with a wound.
    recent_queries: FxHashMap<AttemptId, bool>,
    next_queries: Timestamp,
}

impl Waiters {
    pub(crate) fn len(&self) -> usize {
        self.waiters.len()
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.waiters.is_empty() || !self.recent_queries.is_empty()).then_some(self.next_queries)
    }

    /// The owner as which the stop has waited, if it has.
    pub(crate) fn get_owner(&self, id: AttemptId) -> Option<Owner> {
        self.waiters.get(&id).map(|waiter| waiter.owner)
    }

    pub(crate) fn must_abort(&self, id: AttemptId) -> bool {
        self.waiters.get(&id).is_some_and(|waiter| waiter.must_abort)
    }
}

impl Participant {
    /// Makes a stop wait whose `conflicts` were blocked. It has released its partition.
    pub(crate) fn block_stop(
        &mut self,
        arrival: Arrival,
        AccessTracker { mut owner, conflicts, .. }: AccessTracker,
        has_locks: bool,
        inbox: &mut Inbox,
        tail: &Tail,
        context: &mut Context,
    ) {
        let ArrivalCause::Transfer { token, .. } = arrival.cause else { unreachable!("stop 0 accesses no records") };
        context.counters.lock_waits += 1;

        let memory = &context.memory;
        let has_room = memory.locks.is_below_limit() || {
            let blocker = conflicts.iter().find_map(|access| self.locks.find_other_holder(access, owner));
            let dependents = blocker.and_then(|blocker| self.waiters.dependents.get(&blocker.id));
            dependents.map_or(0, Vec::len) < GUARANTEED_WAITER_COUNT
        };
        if !owner.id.is_atomic() && !has_room && self.waiters.get_owner(owner.id).is_none() {
            // The custodian's next probe brings it back. Atomic programs are limited when they start.
            return inbox.remove_admission(token.id);
        }
        let conflicts: Vec<_> = merge_scans(conflicts.into_iter()).collect();
        if !owner.id.is_atomic() {
            let holder = conflicts.iter().filter_map(|access| self.locks.find_youngest_holder(access)).max();
            let new_owner = Owner::follow(holder.expect("only holders block a plain stop"), owner.id);
            owner = self.waiters.get_owner(owner.id).unwrap_or(new_owner);
        }
        let waiter = self.waiters.waiters.entry(owner.id).or_insert_with(|| Waiter {
            owner,
            token,
            claims: Vec::new(),
            phase: Phase::Woken,
            queried_holders: BTreeMap::new(),
            has_locks,
            must_abort: false,
            start_time: context.now,
            reservation: memory.locks.reserve(2 * size_of::<Waiter>()),
        });
        let claim_count_max = waiter.claims.len() + waiter.claims.len().max(FIRST_CLAIM_COUNT_MAX);
        for access in conflicts {
            if waiter.claims.len() < claim_count_max
                && self.locks.add_claim(access.clone(), owner, token.transfer.queue)
            {
                waiter.reservation.grow(access.memory_bytes());
                waiter.claims.push(access);
            }
        }
        let state_bytes = measure_state(&arrival.state);
        if !owner.id.is_atomic() {
            inbox.add_blocked_bytes(token.transfer.queue, state_bytes);
        }
        let pool = &memory.blocked_states;
        let reservation = (pool.used() < get_blocked_bytes_max(memory)).then(|| pool.reserve(state_bytes));
        let arrival = reservation.map(|reservation| Box::new((arrival.cause, arrival.state, reservation)));
        waiter.phase = Phase::Blocked { blocker: None, arrival };
        self.examine_waiter(owner.id, inbox, tail, context);
    }

    /// Requests the states for which there is room, except those of woken waiters that a new lock has blocked again.
    pub(crate) fn request_states(&mut self, inbox: &mut Inbox, tail: &Tail, context: &mut Context) {
        let is_blocked = |id| {
            self.waiters.waiters.get(&id).is_some_and(|waiter| {
                !waiter.must_end(tail.get_job_flags())
                    && waiter.claims.iter().any(|access| self.locks.is_blocked(access, waiter.owner))
            })
        };
        for id in inbox.request_states(tail.shard, is_blocked, tail.get_job_flags(), context) {
            let waiter = self.waiters.waiters.get_mut(&id).expect("a blocked stop is a waiter");
            waiter.phase = Phase::Blocked { blocker: None, arrival: None };
            self.examine_waiter(id, inbox, tail, context);
        }
    }

    /// Wakes the waiter, or chooses its blocker.
    fn examine_waiter(&mut self, id: AttemptId, inbox: &mut Inbox, tail: &Tail, context: &mut Context) {
        let Some(waiter) = self.waiters.waiters.get_mut(&id) else { return };
        let must_end = waiter.must_end(tail.get_job_flags());
        let Phase::Blocked { blocker, arrival } = &mut waiter.phase else { return };
        let (owner, claims, locks) = (waiter.owner, &waiter.claims, &self.locks);
        let claimant = claims.iter().filter_map(|access| locks.find_older_claimant(access, owner)).max();
        let find_holder = |access| locks.find_other_holder(access, owner);
        let Some(next_blocker) = claimant.or_else(|| claims.iter().find_map(find_holder)).filter(|_| !must_end) else {
            match arrival.take().map(|arrival| *arrival) {
                Some((cause, state, _)) => inbox.enqueue(Arrival::new(cause, state, context)),
                None => inbox.request_again(waiter.token.id, context),
            }
            if !id.is_atomic() {
                inbox.reset_blocked_bytes(waiter.token.transfer.queue);
            }
            waiter.phase = Phase::Woken;
            return;
        };
        if blocker.replace(next_blocker.id) != Some(next_blocker.id) {
            self.waiters.dependents.entry(next_blocker.id).or_default().push(id);
        }
        waiter.queried_holders.clear();
        if claimant.is_none() {
            waiter.queried_holders.insert(next_blocker, false);
            let younger_holders = claims.iter().flat_map(|access| locks.iter_younger_holders(access, owner));
            waiter.queried_holders.extend(younger_holders.map(|holder| (holder, true)));
        }
        self.send_queries(id, tail.shard, context);
    }

    fn send_queries(&mut self, id: AttemptId, reply_to: ShardId, context: &mut Context) {
        let Some(waiter) = self.waiters.waiters.get_mut(&id) else { return };
        waiter.queried_holders.retain(|holder, _| self.locks.get_holder(holder.id).is_some());
        let holders = waiter.queried_holders.iter().map(|(holder, &wounds)| (holder.id, wounds));
        let priority = waiter.queried_holders.keys().copied().fold(waiter.owner, Ord::max).priority;
        let queries_own_home = waiter.has_locks || (id.is_atomic() && priority > waiter.owner.priority);
        for (attempt, wounds) in queries_own_home.then_some((id, false)).into_iter().chain(holders) {
            if self.waiters.recent_queries.get(&attempt).is_none_or(|&has_wounded| wounds && !has_wounded) {
                self.waiters.recent_queries.insert(attempt, wounds);
                context
                    .send_to_leader(attempt.home, CustodyMessage::AttemptQuery { attempt, wounds, priority, reply_to });
            }
        }
    }

    /// Call when `blocker` has released its locks or claims.
    pub(crate) fn notify_dependents(
        &mut self,
        blocker: AttemptId,
        inbox: &mut Inbox,
        tail: &Tail,
        context: &mut Context,
    ) {
        for id in self.waiters.dependents.remove(&blocker).unwrap_or_default() {
            if let Some(Waiter { phase: Phase::Blocked { blocker: current, .. }, .. }) =
                self.waiters.waiters.get_mut(&id)
                && current.take_if(|current| *current == blocker).is_some()
            {
                self.examine_waiter(id, inbox, tail, context);
            }
        }
    }

    /// Drops the claims of a stop that has run to an end, and returns whether it had waited.
    pub(crate) fn remove_waiter(
        &mut self,
        id: AttemptId,
        inbox: &mut Inbox,
        tail: &Tail,
        context: &mut Context,
    ) -> bool {
        let Some(Waiter { owner, token, claims, .. }) = self.waiters.waiters.remove(&id) else { return false };
        claims.into_iter().for_each(|access| self.locks.remove_claim(access, owner, token.transfer.queue));
        self.notify_dependents(id, inbox, tail, context);
        true
    }

    /// The home has committed that `attempt` will abort.
    pub(crate) fn handle_aborted_attempt(
        &mut self,
        attempt: AttemptId,
        inbox: &mut Inbox,
        tail: &Tail,
        context: &mut Context,
    ) {
        self.releases.push_back(Release { attempt, commit_clock: None, inbound: None, prefetch: Default::default() });
        if let Some(waiter) = self.waiters.waiters.get_mut(&attempt) {
            waiter.must_abort = true;
            self.examine_waiter(attempt, inbox, tail, context);
        }
    }

    /// Repeats the queries, ends the waiters of cancelled and paused jobs, and drops the states for which there is no room
    /// any more. It searches no claims, because a blocker notifies its dependents.
    pub(crate) fn handle_timeouts(&mut self, inbox: &mut Inbox, tail: &Tail, context: &mut Context) {
        if context.now >= self.waiters.next_queries {
            self.waiters.next_queries = context.now + QUERY_INTERVAL;
            self.waiters.recent_queries.clear();
            inbox.reset_all_blocked_bytes();
            let ids: Vec<_> = self.waiters.waiters.keys().copied().collect();
            for id in ids {
                let waiter = self.waiters.waiters.get_mut(&id).expect("only the current waiter is removed");
                if tail.get_job_flags().suspends(&waiter.token.transfer) {
                    // Its claims would block other jobs. A stop that is woken is suspended when it runs.
                    if let Phase::Blocked { .. } = waiter.phase {
                        inbox.remove_admission(waiter.token.id);
                    }
                    self.remove_waiter(id, inbox, tail, context);
                    continue;
                }
                let must_end = waiter.must_end(tail.get_job_flags());
                let Phase::Blocked { arrival, .. } = &mut waiter.phase else { continue };
                let bytes_max = get_blocked_bytes_max(&context.memory) + waiter.token.transfer.state_bytes as usize;
                arrival.take_if(|_| context.memory.blocked_states.used() > bytes_max);
                if must_end {
                    self.examine_waiter(id, inbox, tail, context);
                } else {
                    self.send_queries(id, tail.shard, context);
                }
            }
        }
    }

    /// Yields the stops that a lock blocks, with the times at which they first met one.
    pub(crate) fn iter_waits(&self) -> impl Iterator<Item = (ProgramKey, Timestamp)> {
        let blocked = self.waiters.waiters.values().filter(|waiter| matches!(waiter.phase, Phase::Blocked { .. }));
        blocked.map(|waiter| (waiter.token.transfer.program, waiter.start_time))
    }

    /// Returns the locks with the most waiting stops of `job`.
    pub(crate) fn list_lock_waits(&self, job: JobNumber) -> Vec<LockWait> {
        let mut waits: BTreeMap<_, (&Access, u64)> = BTreeMap::new();
        for waiter in self.waiters.waiters.values().filter(|waiter| waiter.token.transfer.program.job == job) {
            if let Some(access) = self.find_blocked_claim(waiter) {
                waits.entry(access.get_key()).or_insert((access, 0)).1 += 1;
            }
        }
        let mut waits: Vec<_> = waits.into_values().collect();
        waits.sort_by_key(|&(_, waiting_count)| std::cmp::Reverse(waiting_count));
        waits
            .into_iter()
            .take(LOCK_WAIT_COUNT_MAX)
            .filter_map(|(access, count)| self.describe_lock(access, count))
            .collect()
    }

    /// Returns the lock for which the transfer `id` waits.
    pub(crate) fn find_lock_wait(&self, id: TransferId) -> Option<LockWait> {
        let waiter = self.waiters.waiters.values().find(|waiter| waiter.token.id == id)?;
        self.describe_lock(self.find_blocked_claim(waiter)?, 1)
    }

    fn find_blocked_claim<'a>(&self, waiter: &'a Waiter) -> Option<&'a Access> {
        // The last of equal keys is the strongest access, which conflicts with the most holders.
        waiter.claims.iter().rfind(|access| self.locks.is_blocked(access, waiter.owner))
    }

    fn describe_lock(&self, access: &Access, waiting_count: u64) -> Option<LockWait> {
        let (partition, key) = describe_access(access)?;
        let holders =
            self.locks.iter_conflicting_holders(access, REPORTED_HOLDER_COUNT_MAX).take(REPORTED_HOLDER_COUNT_MAX);
        let holder_jobs = holders.filter_map(|owner| Some(self.locks.get_holder(owner.id)?.job)).collect();
        Some(LockWait { partition, key, is_prefix: matches!(access, Access::Scan(_)), waiting_count, holder_jobs })
    }
}
