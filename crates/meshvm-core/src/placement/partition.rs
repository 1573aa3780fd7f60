//! A delegate's work on one partition: which stops wait for what, and the requests to the leader.
//!
//! The lists may name stops that have ended or are in another phase by now.

use std::collections::VecDeque;
use std::mem;

use meshvm_protocol::ShardId;

use super::holdings::{Holding, Holdings, Phase};
use super::planner::{get_copy_bytes_max, get_range_bytes_max};
use super::record_cache::{RecordCache, UnconfirmedWrites};
use crate::context::Context;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::store::get_whole_range;
use crate::token::{QueueKey, TransferId};
use crate::wire::{Batch, BatchBase, CopyRequest, CopyUpdate, CustodyMessage, DelegateRequest, UpdateCause};

/// The time during which the delegate has the grant.
pub(super) struct Turn {
    pub writes: UnconfirmedWrites,
    /// The cache must keep the granted contents until the turn ends.
    pub deferred_updates: Vec<(UpdateCause, CopyUpdate)>,
    pub stops: VecDeque<TransferId>,
    pub batch: Batch,
    pub batch_bytes: usize,
    pub total_bytes: usize,
    pub total_gas: u64,
}

struct PendingRead {
    number: u64,
    stops: Vec<TransferId>,
    deadline: Timestamp,
}

pub(super) struct Partition {
    pub shard: ShardId,
    pub queue: QueueKey,
    pub name: String,
    pub cache: RecordCache,
    pub runnable: VecDeque<TransferId>,
    /// For the next read. One read is pending at a time, so reads grow with the load.
    pub awaiting_records: Vec<TransferId>,
    pending_read: Option<PendingRead>,
    pub awaiting_grant: Vec<TransferId>,
    /// How many of `awaiting_grant` the leader has been told about, and when to tell it again.
    grant_request: Option<(usize, Timestamp)>,
    pub turn: Option<Turn>,
    /// Each with the time at which it is sent again.
    unconfirmed_batches: VecDeque<(Batch, Timestamp)>,
    reservation: Reservation,
}

pub(super) fn send_request(shard: ShardId, request: DelegateRequest, context: &mut Context) {
    context.send_to_leader(shard, CustodyMessage::Delegation(Box::new(request)));
}

impl Partition {
    pub(super) fn new(shard: ShardId, name: &str, context: &Context) -> Self {
        Self {
            shard,
            queue: QueueKey::hash(name.as_bytes()),
            name: name.to_owned(),
            cache: RecordCache::new(name),
            runnable: VecDeque::new(),
            awaiting_records: Vec::new(),
            pending_read: None,
            awaiting_grant: Vec::new(),
            grant_request: None,
            turn: None,
            unconfirmed_batches: VecDeque::new(),
            reservation: context.memory.diverted_states.reserve(size_of::<Self>()),
        }
    }

    pub(super) fn create_batch(&self, base: BatchBase, grant: u64, context: &mut Context) -> Batch {
        let (id, partition) = (context.draw_random(), self.name.clone());
        Batch { id, partition, base, grant, has_successor: false, stops: Vec::new() }
    }

    pub(super) fn send_batch(&mut self, batch: Batch, context: &mut Context) {
        if !batch.stops.is_empty() {
            self.unconfirmed_batches.push_back((batch.clone(), context.now + context.routes.get_timeout()));
        }
        send_request(self.shard, DelegateRequest::Commit(batch), context);
    }

    pub(super) fn handle_update(
        &mut self,
        cause: UpdateCause,
        update: &CopyUpdate,
        holdings: &mut Holdings,
        context: &mut Context,
    ) {
        if let Some(turn) = &mut self.turn {
            return turn.deferred_updates.push((cause, update.clone()));
        }
        self.cache.apply_update(update);
        match cause {
            UpdateCause::Read(number) => {
                if let Some(read) = self.pending_read.take_if(|read| read.number == number) {
                    self.charge_stops(&read.stops, update, holdings, context);
                    self.resume_stops(read.stops, holdings);
                }
            }
            UpdateCause::Grant(number) => {
                let is_latest = update.version == self.cache.get_version();
                let stops = if is_latest { mem::take(&mut self.awaiting_grant) } else { Vec::new() };
                self.grant_request = None;
                self.charge_stops(&stops, update, holdings, context);
                let batch = self.create_batch(BatchBase::Version(self.cache.get_version()), number, context);
                let (writes, deferred_updates) = (self.cache.begin_writes(), Vec::new());
                self.turn = Some(Turn {
                    writes,
                    deferred_updates,
                    stops: stops.into(),
                    batch,
                    batch_bytes: 0,
                    total_bytes: 0,
                    total_gas: 0,
                });
            }
        }
        self.reservation.resize(size_of::<Self>() + self.cache.memory_bytes());
    }

    /// Divides the size of `update` among the stops that needed it. The whole copy of a hot partition serves later stops too.
    fn charge_stops(&self, stops: &[TransferId], update: &CopyUpdate, holdings: &mut Holdings, context: &Context) {
        if self.cache.is_partial() || context.assignments.get(self.shard, self.queue).is_none() {
            for &id in stops {
                holdings
                    .stops
                    .entry((self.shard, id))
                    .and_modify(|holding| holding.copy_bytes += update.writes.len() / stops.len());
            }
        }
    }

    fn resume_stops(&mut self, stops: Vec<TransferId>, holdings: &mut Holdings) {
        for id in stops {
            if let Some(holding) = holdings.stops.get_mut(&(self.shard, id))
                && matches!(holding.phase, Phase::AwaitingRecords)
            {
                holding.phase = Phase::Runnable;
                self.runnable.push_back(id);
            }
        }
    }

    fn iter_holdings<'a>(
        &self,
        stops: &'a [TransferId],
        holdings: &'a Holdings,
    ) -> impl Iterator<Item = &'a Holding> + use<'a> {
        let shard = self.shard;
        stops.iter().filter_map(move |&id| holdings.stops.get(&(shard, id)).map(Box::as_ref))
    }

    fn build_request(&self, stops: &[TransferId], holdings: &Holdings, context: &Context) -> CopyRequest {
        if !self.cache.is_partial() {
            return self
                .cache
                .build_request(&self.name, [(&get_whole_range(), get_copy_bytes_max(context))].into_iter());
        }
        let ranges = self.iter_holdings(stops, holdings).flat_map(|holding| {
            holding.reads.ranges.iter().map(|range| (range, get_range_bytes_max(holding.miss_count, context)))
        });
        self.cache.build_request(&self.name, ranges)
    }

    /// Requests what the stops have begun to wait for.
    pub(super) fn send_requests(&mut self, holdings: &Holdings, context: &mut Context) {
        let deadline = context.now + context.routes.get_timeout();
        let requested_count = self.grant_request.map_or(0, |(count, _)| count);
        if self.turn.is_none() && requested_count < self.awaiting_grant.len() {
            if requested_count == 0 || self.cache.is_partial() {
                let request = self.build_request(&self.awaiting_grant[requested_count..], holdings, context);
                send_request(self.shard, DelegateRequest::Grant(request), context);
            }
            self.grant_request.get_or_insert((0, deadline)).0 = self.awaiting_grant.len();
        }
        if self.pending_read.is_none() && !self.awaiting_records.is_empty() {
            let (number, stops) = (context.draw_random(), mem::take(&mut self.awaiting_records));
            let mut request = self.build_request(&stops, holdings, context);
            // A trial can do with outdated records.
            request.cached_ranges.clear();
            send_request(self.shard, DelegateRequest::ReadCopy(number, request), context);
            self.pending_read = Some(PendingRead { number, stops, deadline });
        }
    }

    fn is_unconfirmed(&self, batch: &Batch, holdings: &Holdings) -> bool {
        let mut holdings = batch.stops.iter().rev().filter_map(|stop| holdings.stops.get(&(self.shard, stop.token.id)));
        holdings.any(|holding| matches!(holding.phase, Phase::Proposed { batch_id, .. } if batch_id == batch.id))
    }

    pub(super) fn drop_confirmed_batches(&mut self, holdings: &Holdings) {
        while self.unconfirmed_batches.front().is_some_and(|(batch, _)| !self.is_unconfirmed(batch, holdings)) {
            self.unconfirmed_batches.pop_front();
        }
    }

    pub(super) fn cancel_grant_request(&mut self) {
        (self.awaiting_grant, self.grant_request) = (Vec::new(), None);
    }

    pub(super) fn expire_requests(&mut self, now: Timestamp) {
        self.grant_request = None;
        self.pending_read.iter_mut().for_each(|read| read.deadline = now);
        self.unconfirmed_batches.iter_mut().for_each(|(_, deadline)| *deadline = now);
    }

    /// Repeats what has stayed unanswered. A batch is sent again instead of run again: its stops may be committed, and
    /// a second run would not have the hashes of the first.
    pub(super) fn repeat_requests(&mut self, holdings: &Holdings, context: &mut Context) {
        let now = context.now;
        self.grant_request.take_if(|(_, deadline)| *deadline <= now);
        self.awaiting_records
            .extend(self.pending_read.take_if(|read| read.deadline <= now).into_iter().flat_map(|read| read.stops));
        while let Some((batch, _)) = self.unconfirmed_batches.pop_front_if(|(_, deadline)| *deadline <= now) {
            if self.is_unconfirmed(&batch, holdings) {
                context.counters.batches_repeated += 1;
                self.send_batch(batch, context);
            }
        }
        self.send_requests(holdings, context);
    }

    /// `stops` are all stops of the partition.
    pub(super) fn evict_records(&mut self, stops: &[TransferId], holdings: &Holdings, context: &Context) {
        let reads = self.iter_holdings(stops, holdings).flat_map(|holding| holding.reads.ranges.iter().cloned());
        self.cache.evict_ranges(get_copy_bytes_max(context), || reads.collect());
        self.reservation.resize(size_of::<Self>() + self.cache.memory_bytes());
    }
}
