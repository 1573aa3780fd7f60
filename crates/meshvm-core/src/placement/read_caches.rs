//! A node's caches of read-mostly partitions, and the requests that refresh them (journal/decisions/read-caches.md).
//!
//! A cache has only committed contents, and never goes back to an earlier version. So once a request that left after a hop
//! is answered, the cache has every write that precedes the hop. Sequences order the hops and requests of this process.

use std::collections::BTreeMap;
use std::mem;

use meshvm_protocol::{NodeId, ShardId};
use meshvm_vm::State;

use super::copy_run::{CopyRun, run_on_copy};
use super::partition::send_request;
use super::planner::{get_copy_bytes_max, get_range_bytes_max};
use super::read_set::ReadSet;
use super::record_cache::{Coverage, RecordCache};
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::stop::{LoadedJob, Runtime};
use crate::store::{KeyRange, get_whole_range};
use crate::token::{QueueKey, Transfer};
use crate::wire::{
    Body, CacheReader, CustodyMessage, DelegateMessage, DelegateRequest, JobLoad, RefreshRequest, RefreshResponse,
    RelayHeader,
};

/// A cache is dropped when no stop has used it for this many routing timeouts.
const LIFETIME_FACTOR: u32 = 4;

/// The shard of the partition, and the partition.
pub(crate) type CacheKey = (ShardId, QueueKey);

pub(crate) struct ReadCache {
    name: String,
    records: RecordCache,
    /// The highest cut clock of the responses.
    pub clock: u32,
    /// The highest sequence of a request that was answered with the contents.
    pub refreshed_sequence: u64,
    /// The same for a refusal.
    pub refused_sequence: u64,
    /// Whether the last stop requested a part of its input.
    pub reads_inputs: bool,
    is_request_due: bool,
    /// The last request, unless it is answered, and when to repeat it.
    pending_request: Option<(u64, Timestamp)>,
    missing_ranges: Vec<(KeyRange, usize)>,
    loads: Vec<JobLoad>,
    /// The size of the missing ranges that have arrived since the last stop.
    fetched_bytes: usize,
    last_use: Timestamp,
    reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct ReadCaches {
    caches: BTreeMap<CacheKey, ReadCache>,
    /// The highest cut clock of the stops that have hopped to a cache.
    clock: u32,
    /// The requests that this step is merging, each with the header that it will have.
    merged_requests: Vec<(RelayHeader, ShardId, RefreshRequest)>,
}

fn add_load(loads: &mut Vec<JobLoad>, load: JobLoad) {
    let Some(total) = loads.iter_mut().find(|total| total.job == load.job) else { return loads.push(load) };
    total.stop_count = total.stop_count.saturating_add(load.stop_count);
    total.cost_microseconds = total.cost_microseconds.saturating_add(load.cost_microseconds);
}

impl ReadCache {
    fn new(name: &str, context: &Context) -> Self {
        Self {
            name: name.to_owned(),
            records: RecordCache::new(name),
            clock: 0,
            refreshed_sequence: 0,
            refused_sequence: 0,
            reads_inputs: true,
            is_request_due: false,
            pending_request: None,
            missing_ranges: Vec::new(),
            loads: Vec::new(),
            fetched_bytes: 0,
            last_use: context.now,
            reservation: context.memory.diverted_states.reserve(size_of::<Self>()),
        }
    }

    pub(crate) fn is_partial(&self) -> bool {
        self.records.is_partial()
    }

    /// Whether the cache has neither the whole partition nor the knowledge that it is too large.
    pub(crate) fn is_empty(&self) -> bool {
        self.records.get_coverage(&[]) == Coverage::Missing
    }

    pub(crate) fn run_stop(
        &self,
        job: &LoadedJob,
        hop: (&State, &Transfer),
        runtime: &mut Runtime,
        context: &Context,
    ) -> Result<CopyRun> {
        run_on_copy(job, hop, &self.records, None, runtime, context)
    }

    /// Adds the `reads` of a stop that has lacked records `miss_count` times to the next request.
    pub(crate) fn request_ranges(&mut self, reads: &ReadSet, miss_count: u32, context: &Context) {
        self.missing_ranges
            .extend(reads.ranges.iter().map(|range| (range.clone(), get_range_bytes_max(miss_count, context))));
    }

    /// Counts a stop for the partition's leader, and returns the bytes that were fetched for it.
    pub(crate) fn record_stop(&mut self, load: JobLoad) -> usize {
        add_load(&mut self.loads, load);
        mem::take(&mut self.fetched_bytes)
    }

    fn build_request(&mut self, (shard, queue): CacheKey, clock: u32, context: &mut Context) -> RefreshRequest {
        let mut ranges = mem::take(&mut self.missing_ranges);
        if self.is_empty() {
            let bytes_max = context.assignments.get(shard, queue).and_then(|assignment| assignment.cache_bytes_max);
            ranges = vec![(get_whole_range(), bytes_max.unwrap_or(0))];
        }
        let mut copy = self.records.build_request(&self.name, ranges.iter().map(|(range, bytes)| (range, *bytes)));
        copy.cached_ranges = Vec::from_iter((!self.is_empty()).then(get_whole_range));
        let reader =
            CacheReader { node: context.node, boot_id: context.boot_id, sequence: context.allocate_sequence() };
        self.pending_request = Some((reader.sequence, context.now + context.routes.get_timeout()));
        self.is_request_due = false;
        RefreshRequest { readers: vec![reader], copy, clock, loads: mem::take(&mut self.loads) }
    }

    fn apply_response(&mut self, sequence: u64, response: &RefreshResponse, context: &Context) {
        self.pending_request.take_if(|(pending_sequence, _)| *pending_sequence <= sequence);
        let Some(update) = response.update.as_ref().filter(|update| update.partition == self.name) else {
            self.refused_sequence = self.refused_sequence.max(sequence);
            return;
        };
        (self.refreshed_sequence, self.clock) = (self.refreshed_sequence.max(sequence), self.clock.max(response.clock));
        if update.version == self.records.get_version() && update.replaced_ranges.is_empty() && !update.is_too_large {
            return;
        }
        self.records.apply_update(update);
        self.records.remove_outdated_ranges();
        if self.is_partial() && !update.replaced_ranges.is_empty() {
            self.fetched_bytes += update.writes.len();
        }
        self.records.evict_ranges(get_copy_bytes_max(context), || update.replaced_ranges.iter().cloned().collect());
        self.reservation.resize(size_of::<Self>() + self.records.memory_bytes());
    }
}

impl ReadCaches {
    pub(crate) fn get(&self, key: CacheKey) -> Option<&ReadCache> {
        self.caches.get(&key)
    }

    /// Returns `None` if another partition with the same key has the cache.
    pub(crate) fn open_cache(&mut self, key: CacheKey, name: &str, context: &Context) -> Option<&mut ReadCache> {
        let cache = self.caches.entry(key).or_insert_with(|| ReadCache::new(name, context));
        cache.last_use = context.now;
        (cache.name == name).then_some(cache)
    }

    /// Has the step send a request for a stop whose shard has the cut clock `clock`. Returns a sequence that is below that
    /// of the request, and above those of all earlier ones.
    pub(crate) fn request_refresh(&mut self, key: CacheKey, clock: u32, context: &mut Context) -> u64 {
        self.clock = self.clock.max(clock);
        self.caches.entry(key).and_modify(|cache| cache.is_request_due = true);
        context.allocate_sequence()
    }

    /// Takes a message that this node is to relay, and returns it unless it will leave as part of a merged request.
    pub(crate) fn merge_request(&mut self, header: RelayHeader, body: Body, context: &Context) -> Option<Body> {
        let Body::Custody(shard, CustodyMessage::Delegation(request)) = body else { return Some(body) };
        let request = match *request {
            DelegateRequest::Refresh(request) if request.copy.missing_ranges.is_empty() => request,
            _ => return Some(Body::Custody(shard, CustodyMessage::Delegation(request))),
        };
        let merged = self.merged_requests.iter_mut().find(|(other_header, _, other)| {
            (other_header.destination, other.copy.base.epoch) == (header.destination, request.copy.base.epoch)
                && other.copy.partition == request.copy.partition
        });
        if let Some((merged_header, _, merged)) = merged {
            // The response goes to the last node that has merged requests.
            merged_header.source = context.node;
            merged_header.relay_count = merged_header.relay_count.max(header.relay_count);
            (merged.copy.base, merged.clock) =
                (merged.copy.base.min(request.copy.base), merged.clock.max(request.clock));
            merged.readers.extend(request.readers);
            request.loads.into_iter().for_each(|load| add_load(&mut merged.loads, load));
        } else {
            self.merged_requests.push((header, shard, request));
        }
        None
    }

    /// Ends the step.
    pub(crate) fn send_requests(&mut self, context: &mut Context) {
        for (&key, cache) in self.caches.iter_mut().filter(|(_, cache)| cache.is_request_due) {
            // A second request would fetch the whole partition again.
            if !cache.is_empty() || cache.pending_request.is_none() {
                send_request(key.0, DelegateRequest::Refresh(cache.build_request(key, self.clock, context)), context);
            }
        }
        for (header, shard, request) in self.merged_requests.drain(..) {
            let message = CustodyMessage::Delegation(Box::new(DelegateRequest::Refresh(request)));
            context.forward(header, Body::Custody(shard, message));
        }
    }

    pub(super) fn handle_response(
        &mut self,
        leader: NodeId,
        shard: ShardId,
        mut response: RefreshResponse,
        context: &mut Context,
    ) {
        for reader in mem::take(&mut response.readers) {
            if reader.node != context.node && context.map.members.contains_key(&reader.node) {
                let response = Box::new(RefreshResponse { readers: vec![reader], ..response.clone() });
                let header = RelayHeader { source: leader, destination: reader.node, relay_count: 0 };
                context.forward(header, Body::Delegate(shard, DelegateMessage::Refreshed(response)));
            } else if (reader.node, reader.boot_id) == (context.node, context.boot_id)
                && let Some(cache) = self.caches.get_mut(&(shard, response.queue))
            {
                cache.apply_response(reader.sequence, &response, context);
                if response.update.is_none() {
                    context.assignments.remove(shard, response.queue);
                }
            }
        }
    }

    /// Asks the new leaders of `shards`.
    pub(super) fn repeat_requests(&mut self, shards: &[ShardId]) {
        for (_, cache) in self.caches.iter_mut().filter(|((shard, _), _)| shards.contains(shard)) {
            cache.is_request_due |= cache.pending_request.take().is_some();
        }
    }

    pub(super) fn handle_timeouts(&mut self, context: &Context) {
        let lifetime = LIFETIME_FACTOR * context.routes.get_timeout();
        self.caches.retain(|_, cache| {
            cache.is_request_due |= cache.pending_request.take_if(|(_, deadline)| *deadline <= context.now).is_some();
            context.now - cache.last_use < lifetime
        });
    }
}
