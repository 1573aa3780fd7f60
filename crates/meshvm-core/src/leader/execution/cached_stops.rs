//! Runs stops that write nothing on the node's cache of another shard's partition, and commits them in this shard's log
//! (journal/decisions/read-caches.md).
//!
//! Such a hop is an ordinary transfer, whose destination is this shard. Its stop may use the cache once a request that left
//! after its arrival is answered. If it cannot, this shard commits a transfer to the shard of the partition instead.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::ShardId;
use meshvm_vm::{State, read_summary};
use rustc_hash::FxHashMap;

use super::StopRunner;
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::custody::{Arrival, ArrivalCause};
use crate::locks::Footprint;
use crate::placement::{CacheKey, CopyRun, Outcome, ReadCache, ReadSet, RunOutcome, estimate_stop_cost};
use crate::state::{Shard, strip_trace};
use crate::stop::{Ending, LoadedJob, StopMode};
use crate::token::{InputReference, ProgramKey, TransferId};
use crate::wire::{JobLoad, PreparedStop};

const MISS_COUNT_MAX: u32 = 6;
/// After this many routing timeouts, a state waits in the outbox instead, where flow control counts it.
const TIMEOUT_FACTOR: u32 = 3;
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Progress {
    /// The stop needs the response to a request with a higher sequence.
    sequence: u64,
    deadline: Timestamp,
    miss_count: u32,
}

#[derive(Default)]
pub(super) struct CachedStops {
    /// By home and serial.
    programs: FxHashMap<(ShardId, u64), Progress>,
    /// By `Progress::sequence`, each with its deadline and the ranges that it has requested. No map is empty.
    waits: BTreeMap<CacheKey, BTreeMap<u64, (Arrival, Timestamp, ReadSet)>>,
    next_sweep: Timestamp,
}

impl CachedStops {
    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.waits.is_empty()).then_some(self.next_sweep)
    }

    pub(super) fn is_waiting(&self, id: TransferId) -> bool {
        self.waits.values().flat_map(BTreeMap::values).any(|(arrival, ..)| arrival.is_transfer(id))
    }

    /// Must precede the proposal of each stop, because a refresh serves only the hop that preceded it.
    pub(super) fn remove_program(&mut self, program: ProgramKey) {
        if !self.programs.is_empty() {
            self.programs.remove(&(program.home, program.serial));
        }
    }
}

/// Returns the shard and the name of the partition that `image` has hopped to, unless that is `shard`.
pub(super) fn find_foreign_partition<'a>(
    arrival: &Arrival,
    image: &'a [u8],
    shard: &Shard,
    context: &Context,
) -> Option<(ShardId, &'a str)> {
    arrival.is_hop().then_some(())?;
    let name = read_summary(image).ok()?.partition;
    Some((context.map.locate_partition(name), name)).filter(|&(owner, _)| owner != shard.id)
}

/// Whether a run before the response would probably find records or a part of the input to request meanwhile.
fn needs_trial(arrival: &Arrival, cache: &ReadCache) -> bool {
    let lacks_input = matches!(arrival.input, InputReference::AtHome(_))
        && arrival.state.input.is_empty()
        && arrival.input_request_count == 0;
    cache.is_partial() || lacks_input && cache.reads_inputs && !cache.is_empty()
}

impl StopRunner<'_> {
    /// Changes the destination of `stop`, which is about to be proposed, if the next stop should run on a cache.
    pub(super) fn divert_to_cache(&mut self, stop: &mut PreparedStop, context: &Context) -> bool {
        let program = stop.outbound.program;
        if !self.services.delegate.get_planners().plan_cached_stop(stop, &self.services.runtime, context) {
            return false;
        }
        // The leader of a hot partition has enough to do.
        stop.destination =
            if self.hot_partitions.iter_queues().next().is_some() { program.home } else { self.tail.shard };
        true
    }

    fn request_refresh(
        &mut self,
        key: CacheKey,
        program: ProgramKey,
        miss_count: u32,
        context: &mut Context,
    ) -> Progress {
        let sequence = self.services.delegate.caches.request_refresh(key, self.tail.get_cuts().clock, context);
        let deadline = context.now + TIMEOUT_FACTOR * context.routes.get_timeout();
        let progress = Progress { sequence, deadline, miss_count };
        self.executor.cached_stops.programs.insert((program.home, program.serial), progress);
        progress
    }

    /// Returns the work done, in gas.
    pub(super) fn run_cached_stop(
        &mut self,
        arrival: Arrival,
        (owner, name): (ShardId, &str),
        job: &LoadedJob,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<u64> {
        let (key, program) = ((owner, arrival.get_queue_key()), arrival.get_program());
        if self.services.delegate.caches.open_cache(key, name, context).is_none() {
            return self.forward_hop(arrival, shard, context);
        }
        let progress = self.executor.cached_stops.programs.get(&(program.home, program.serial)).copied();
        let progress = progress.unwrap_or_else(|| self.request_refresh(key, program, 0, context));
        let cache = self.services.delegate.caches.open_cache(key, name, context).expect("the cache has this name");
        let is_refreshed = cache.refreshed_sequence > progress.sequence;
        if !is_refreshed && (cache.refused_sequence > progress.sequence || progress.deadline <= context.now) {
            return self.forward_hop(arrival, shard, context);
        }
        if !is_refreshed && !needs_trial(&arrival, cache) {
            return self.wait_for_refresh(key, arrival, progress, ReadSet::default(), shard, context);
        }
        let ArrivalCause::Transfer { token, .. } = &arrival.cause else { unreachable!("stop 0 has no partition") };
        let CopyRun { outcome, gas, reads, .. } =
            cache.run_stop(job, (&arrival.state, &token.transfer), &mut self.services.runtime, context)?;
        let further_gas = match outcome {
            RunOutcome::MissingInput(missing) => {
                self.executor.request_input(arrival, missing, gas, false, self.payloads, context);
                0
            }
            RunOutcome::MissingRecords
                if progress.miss_count < MISS_COUNT_MAX
                    && let Some(reads) = ReadSet::try_reserve(reads, context) =>
            {
                cache.request_ranges(&reads, progress.miss_count + 1, context);
                let progress = self.request_refresh(key, program, progress.miss_count + 1, context);
                self.wait_for_refresh(key, arrival, progress, reads, shard, context)?
            }
            RunOutcome::Finished { writes, .. } if writes.is_empty() && !is_refreshed => {
                context.counters.trial_runs += 1;
                self.wait_for_refresh(key, arrival, progress, ReadSet::default(), shard, context)?
            }
            RunOutcome::Finished { ending, writes, is_current: true } if writes.is_empty() => {
                let ArrivalCause::Transfer { token, .. } = arrival.cause else {
                    unreachable!("stop 0 has no partition")
                };
                let cost_microseconds = estimate_stop_cost(&token.transfer, gas, arrival.input_request_count, context);
                let copy_bytes = cache.record_stop(JobLoad { job: program.job, stop_count: 1, cost_microseconds });
                cache.reads_inputs = arrival.input_request_count > 0;
                // The stop must not be in a cut that lacks the writes which it has read.
                self.tail.advance_cut_clock(cache.clock, context);
                self.services.delegate.get_planners().record_outcome(program.job, Outcome::Committed { copy_bytes });
                context.counters.cached_stops_proposed += 1;
                let ending = (ending, StopMode::Cached(shard.id));
                self.propose_ending(arrival, None, Footprint::default(), ending, shard, context)? as u64 / 8
            }
            _ => {
                self.services.delegate.get_planners().record_outcome(program.job, Outcome::Moved);
                self.forward_hop(arrival, shard, context)?
            }
        };
        Ok(gas + further_gas)
    }

    fn wait_for_refresh(
        &mut self,
        key: CacheKey,
        mut arrival: Arrival,
        progress: Progress,
        requested_ranges: ReadSet,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<u64> {
        if !context.memory.diverted_states.is_below_limit() {
            return self.forward_hop(arrival, shard, context);
        }
        arrival.move_to_pool(&context.memory.diverted_states);
        self.executor
            .cached_stops
            .waits
            .entry(key)
            .or_default()
            .insert(progress.sequence, (arrival, progress.deadline, requested_ranges));
        Ok(0)
    }

    /// Proposes the transfer of the unchanged state to the shard of its partition, and returns the work done.
    fn forward_hop(&mut self, arrival: Arrival, shard: &Shard, context: &mut Context) -> Result<u64> {
        context.counters.cached_hops_forwarded += 1;
        let ending = Ending::Hopped(State { image: strip_trace(&arrival.state.image), ..arrival.state.clone() });
        Ok(self.propose_ending(arrival, None, Footprint::default(), (ending, StopMode::Forwarded), shard, context)?
            as u64
            / 8)
    }

    /// Queues the stops whose request is answered or overdue.
    pub(crate) fn resume_cached_stops(&mut self, context: &Context) {
        let CachedStops { waits, next_sweep, .. } = &mut self.executor.cached_stops;
        let is_sweep_due = context.now >= *next_sweep;
        if is_sweep_due {
            *next_sweep = context.now + SWEEP_INTERVAL;
        }
        waits.retain(|&key, waits| {
            let cache = self.services.delegate.caches.get(key);
            let answered_sequence = cache.map_or(0, |cache| cache.refreshed_sequence.max(cache.refused_sequence));
            let end = if is_sweep_due { u64::MAX } else { answered_sequence };
            let resumed = waits.extract_if(..end, |&sequence, (_, deadline, _)| {
                sequence < answered_sequence || *deadline <= context.now
            });
            resumed.for_each(|(_, (arrival, ..))| self.inbox.enqueue(arrival));
            !waits.is_empty()
        });
    }
}
