//! The cost model, and the decisions that follow from it (journal/decisions/placement.md, remote-input.md and
//! delegates.md).
//!
//! Every cost is in bytes that a state could carry over one hop instead. A delegation that fails becomes a move, a move
//! is final, and an input that is carried stays so. Estimates therefore never send a state back and forth.

use std::ops::Range;
use std::time::Duration;

use meshvm_protocol::{JobNumber, Placement};
use meshvm_vm::MissingInput;
use rustc_hash::FxHashMap;

use super::load::NodeLoad;
use crate::context::Context;
use crate::io::Timestamp;
use crate::stop::{Runtime, STOP_OVERHEAD_GAS};
use crate::token::Transfer;
use crate::wire::{InputRange, PreparedStop};

/// A message with a system call of its own.
const MESSAGE_COST: f64 = 32_768.0;
/// However many requests share a system call, each costs this share of an unbatched one.
const BATCHED_COST_DIVISOR: usize = 16;
/// A request and its answer, each with many others in one system call.
const BATCHED_REQUEST_COST: usize = 2 * MESSAGE_COST as usize / BATCHED_COST_DIVISOR;
const GAS_COST: usize = 3;
/// A byte costs this many times as much between hosts as within one.
const HOST_CROSSING_FACTOR: usize = 24;
/// What one core can spend in a microsecond, within one host.
const COST_PER_MICROSECOND: usize = 1000;

/// A fetch sends a request, the records, the stop and the next token. A move sends the state.
const FETCH_MESSAGE_COUNT: f64 = 4.0;
/// The weight of one observation in a job's moving averages.
const SMOOTHING: f64 = 1.0 / 32.0;
/// The threshold changes only when the estimate differs from it by this fraction.
const DEAD_BAND: f64 = 0.25;
/// Moves teach nothing about copies, so each one ages the estimates, until a copy is tried again.
const AGING: f64 = 1.0 / 1024.0;
const PLANNER_LIFETIME: Duration = Duration::from_secs(10);

/// How a stop on a copy ended.
#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Committed {
        copy_bytes: usize,
    },
    /// The partition had locks, or the stop was too long or kept missing.
    Moved,
}

/// One node's estimates for one job.
pub(super) struct Planner {
    placement: Placement,
    copy_bytes: f64,
    failure_rate: f64,
    /// States above this size fetch.
    threshold_bytes: f64,
}

impl Planner {
    fn new(placement: Placement) -> Self {
        let mut planner = Self { placement, copy_bytes: 0.0, failure_rate: 0.0, threshold_bytes: 0.0 };
        planner.update_threshold();
        planner
    }

    /// Whether a state should stay on its node, and get a copy of its own.
    pub(super) fn plan_fetch(&mut self, state_bytes: usize, is_contended: bool) -> bool {
        self.choose_copy(!is_contended && state_bytes as f64 > self.threshold_bytes)
    }

    /// Whether a stop of a hot partition should run on a copy. The leader then saves receiving and sending it.
    pub(super) fn plan_delegation(&mut self, state_bytes: usize) -> bool {
        let saved_cost = (2 * state_bytes + BATCHED_REQUEST_COST) as f64;
        // A failure costs the delegate about as much as a success saves the leader.
        self.choose_copy(self.copy_bytes < (1.0 - 2.0 * self.failure_rate) * saved_cost)
    }

    fn choose_copy(&mut self, is_copy_cheaper: bool) -> bool {
        if self.placement != Placement::Auto {
            return self.placement == Placement::Fetch;
        }
        if !is_copy_cheaper {
            self.copy_bytes *= 1.0 - AGING;
            self.failure_rate *= 1.0 - AGING;
            self.update_threshold();
        }
        is_copy_cheaper
    }

    fn record_outcome(&mut self, outcome: Outcome) {
        let mut failure = 1.0;
        if let Outcome::Committed { copy_bytes } = outcome {
            self.copy_bytes += SMOOTHING * (copy_bytes as f64 - self.copy_bytes);
            failure = 0.0;
        }
        self.failure_rate += SMOOTHING * (failure - self.failure_rate);
        self.update_threshold();
    }

    /// Solves `move cost = fetch cost + failure rate * move cost` for the state size.
    fn update_threshold(&mut self) {
        let fetch_cost = self.copy_bytes + FETCH_MESSAGE_COUNT * MESSAGE_COST;
        let estimate = fetch_cost / (1.0 - self.failure_rate).max(0.001) - MESSAGE_COST;
        if (estimate - self.threshold_bytes).abs() > DEAD_BAND * self.threshold_bytes.min(estimate) {
            self.threshold_bytes = estimate;
        }
    }
}

/// By job, with the time of the last use.
#[derive(Default)]
pub(crate) struct Planners(FxHashMap<JobNumber, (Planner, Timestamp)>);

impl Planners {
    /// Returns `None` unless the node has the job's module.
    pub(super) fn get(&mut self, job: JobNumber, runtime: &Runtime, now: Timestamp) -> Option<&mut Planner> {
        let placement = runtime.modules.get_placement(job)?;
        let (planner, last_use) = self.0.entry(job).or_insert_with(|| (Planner::new(placement), now));
        *last_use = now;
        Some(planner)
    }

    /// Whether the transfer of `stop` should go to a shard that runs the next stop on its cache.
    pub(crate) fn plan_cached_stop(&mut self, stop: &PreparedStop, runtime: &Runtime, context: &Context) -> bool {
        let (transfer, job) = (&stop.outbound, stop.outbound.program.job);
        let assignment = context.assignments.get(stop.destination, transfer.queue);
        assignment.is_some_and(|assignment| assignment.is_cached() && assignment.jobs.contains(&job))
            && transfer.is_plain_hop()
            && context.memory.diverted_states.is_below_limit()
            && self
                .get(job, runtime, context.now)
                .is_some_and(|planner| planner.plan_delegation(transfer.state_bytes as usize))
    }

    pub(crate) fn record_outcome(&mut self, job: JobNumber, outcome: Outcome) {
        self.0.entry(job).and_modify(|(planner, _)| planner.record_outcome(outcome));
    }

    pub(super) fn expire_planners(&mut self, now: Timestamp) {
        self.0.retain(|_, (_, last_use)| now - *last_use < PLANNER_LIFETIME);
    }
}

const COPY_BYTES_MAX: usize = 256 << 10;

/// A delegate copies a larger partition by keys and ranges.
pub(crate) fn get_copy_bytes_max(context: &Context) -> usize {
    COPY_BYTES_MAX.min(context.config.memory_budget_bytes / 512)
}

/// Returns how much of a range to request for a stop that has lacked records `miss_count` times. A scan's limit is unknown.
pub(super) fn get_range_bytes_max(miss_count: u32, context: &Context) -> usize {
    get_copy_bytes_max(context) >> (2 * 4u32.saturating_sub(miss_count))
}

/// A stop counts for at most this much of a partition's load, because delegates gain nothing from few large stops.
const STOP_MICROSECONDS_MAX: usize = 1000;
/// Each delegate adds a round trip to the time that a stop waits for its turn.
const DELEGATE_COUNT_MAX: usize = 20;
/// The node of a hot partition leads this share more stops than a typical one, or delegates would only add work.
const HOT_NODE_EXCESS: f64 = 0.5;
/// A stop that writes to a cached partition is committed twice, and runs at the leader.
const READ_MOSTLY_WRITE_SHARE_MAX: f64 = 1.0 / 16.0;
/// Its writes then go to every node, and this many of those copies cost as much as one stop on a cache saves.
const WRITE_COPIES_PER_STOP: f64 = 8.0;
/// A partition stays hot, or read-mostly, until it misses the thresholds by this factor.
const HYSTERESIS_FACTOR: f64 = 2.0;
/// The weight of one interval in a partition's moving averages.
const LOAD_SMOOTHING: f64 = 0.25;
/// Copies on all nodes must pay for themselves within this many seconds.
const BROADCAST_SECONDS_MAX: f64 = 2.0;

/// Returns the microseconds that the stop after `transfer` takes on one node, if it makes `request_count` requests for input or
/// records and each of its runs uses `gas`.
pub(crate) fn estimate_stop_cost(transfer: &Transfer, gas: u64, request_count: usize, context: &Context) -> u32 {
    let byte_cost = if context.config.spans_hosts { HOST_CROSSING_FACTOR } else { 1 };
    // The two offers have acknowledgements, and a request's answer leads to another run.
    let request_cost = (2 + request_count) * (BATCHED_REQUEST_COST + size_of::<Transfer>() * byte_cost);
    let run_cost = (1 + request_count) * (STOP_OVERHEAD_GAS + gas) as usize * GAS_COST;
    let cost = transfer.state_bytes as usize * byte_cost + request_cost + run_cost;
    (cost / COST_PER_MICROSECOND).min(STOP_MICROSECONDS_MAX) as u32
}

#[derive(Clone, Copy, Default)]
pub(crate) struct PartitionLoad {
    /// What the stops would take of the leader's core.
    pub core_share: f64,
    /// Per second.
    pub stop_rate: f64,
    /// The stops per second that write.
    pub write_rate: f64,
}

fn get_tolerance(is_established: bool) -> f64 {
    if is_established { HYSTERESIS_FACTOR } else { 1.0 }
}

impl PartitionLoad {
    pub(crate) fn add_sample(&mut self, sample: Self) {
        self.core_share += LOAD_SMOOTHING * (sample.core_share - self.core_share);
        self.stop_rate += LOAD_SMOOTHING * (sample.stop_rate - self.stop_rate);
        self.write_rate += LOAD_SMOOTHING * (sample.write_rate - self.write_rate);
    }

    pub(crate) fn is_hot(&self, was_hot: bool, node_load: &NodeLoad, context: &Context) -> bool {
        let tolerance = get_tolerance(was_hot);
        self.core_share * tolerance >= context.config.delegate_core_share
            && (self.is_read_mostly(was_hot, context)
                || node_load.own_stop_count >= (1.0 + HOT_NODE_EXCESS / tolerance) * node_load.typical_stop_count)
    }

    /// One is spare, because the load shows only the stops that the present delegates can run.
    pub(crate) fn count_delegates(&self, context: &Context) -> usize {
        ((self.core_share / context.config.delegate_core_share).ceil() as usize + 1).min(DELEGATE_COUNT_MAX)
    }

    pub(crate) fn is_read_mostly(&self, was_read_mostly: bool, context: &Context) -> bool {
        let write_share_max = READ_MOSTLY_WRITE_SHARE_MAX.min(WRITE_COPIES_PER_STOP / context.map.members.len() as f64);
        self.write_rate <= write_share_max * self.stop_rate * get_tolerance(was_read_mostly)
    }

    /// Returns the size up to which a read-mostly partition is cached whole.
    pub(crate) fn get_cache_bytes_max(&self, context: &Context) -> usize {
        let byte_cost = if context.config.spans_hosts { HOST_CROSSING_FACTOR } else { 1 };
        let saved_cost = BROADCAST_SECONDS_MAX * self.core_share * 1e6 * COST_PER_MICROSECOND as f64;
        (saved_cost as usize / byte_cost / context.map.members.len()).min(get_copy_bytes_max(context))
    }
}

/// Above this many programs in flight per pair of nodes, requests share their system calls.
const UNBATCHED_PROGRAM_COUNT: f64 = 0.5;
/// A program must save at least this many batched requests per hop, which also pays for running a short stop again.
const INPUT_COST_FACTOR_MIN: usize = 2;
/// Through relays, a smaller input than this share of an unbatched request has fewer bytes than the records and parts of
/// `RunAhead` (journal/decisions/cost-between-hosts.md).
const RELAYED_COST_DIVISOR: usize = 32;
/// Requests are widened to multiples of this, and by this much, because reads tend to be close together.
const PART_ALIGNMENT: usize = 128;
/// Through relays they are widened by only this much.
const RELAYED_PART_MARGIN: usize = 64;
/// Bounds the round trips of one stop. On a contended partition, each run may need another part.
const PART_COUNT_MAX: usize = 7;

/// Whether each byte of a state crosses several hosts, while previews and `RunAhead` hide the latency of its parts.
fn relays_between_hosts(context: &Context) -> bool {
    context.config.spans_hosts && context.router.has_relays()
}

/// Returns what one request per hop costs if each home has `unfinished_count` programs. A larger input stays at its home.
pub(crate) fn estimate_input_request_cost(unfinished_count: u64, context: &Context) -> usize {
    let program_count = unfinished_count * u64::from(context.map.data_shard_count());
    // With relays, the requests of all of a node's programs leave in the same rounds, on few connections.
    let channel_count =
        context.map.members.len().pow(if context.router.has_relays() && unfinished_count > 1 { 1 } else { 2 });
    let programs_per_channel = program_count as f64 / channel_count as f64;
    let unbatched_bytes = context.config.input_request_cost_bytes;
    let bytes = unbatched_bytes as f64 * (UNBATCHED_PROGRAM_COUNT / programs_per_channel).min(1.0);
    let bytes_min = match relays_between_hosts(context) {
        true => unbatched_bytes / RELAYED_COST_DIVISOR,
        false => INPUT_COST_FACTOR_MIN * unbatched_bytes / BATCHED_COST_DIVISOR,
    };
    (bytes as usize).max(bytes_min).max(1)
}

pub(super) fn is_too_large_for_part(range: &Range<usize>, input_length: usize) -> bool {
    range.len() > input_length / 4
}

/// Returns what a stop should request that has received `part_count` parts and meets `missing` after `gas` units of work.
pub(crate) fn choose_input_range(missing: MissingInput, part_count: usize, gas: u64, context: &Context) -> InputRange {
    let MissingInput { range, input_length } = missing;
    let request_bytes = context.config.input_request_cost_bytes / BATCHED_COST_DIVISOR + gas as usize * GAS_COST;
    let (byte_cost, start, end) = match relays_between_hosts(context) {
        true => (HOST_CROSSING_FACTOR, range.start, range.end + RELAYED_PART_MARGIN),
        false => (
            1,
            range.start / PART_ALIGNMENT * PART_ALIGNMENT,
            (range.end + PART_ALIGNMENT).next_multiple_of(PART_ALIGNMENT),
        ),
    };
    let is_part_cheaper = part_count < PART_COUNT_MAX
        && !is_too_large_for_part(&range, input_length)
        && (part_count + 1) * request_bytes <= input_length * byte_cost;
    is_part_cheaper.then_some((start as u32, end.min(input_length) as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUCCESS: Outcome = Outcome::Committed { copy_bytes: 3000 };

    /// Returns, for each hop, whether it fetched. `is_contended` gives the load by hop index.
    fn plan_hops(state_bytes: usize, hop_count: usize, is_contended: impl Fn(usize) -> bool) -> Vec<bool> {
        let mut planner = Planner::new(Placement::Auto);
        let plan_hop = |index| {
            let is_fetch = planner.plan_fetch(state_bytes, false);
            if is_fetch {
                planner.record_outcome(if is_contended(index) { Outcome::Moved } else { SUCCESS });
            }
            is_fetch
        };
        (0..hop_count).map(plan_hop).collect()
    }

    #[test]
    fn small_states_move_and_large_states_fetch() {
        assert!(plan_hops(30_000, 1000, |_| false).iter().all(|&is_fetch| !is_fetch));
        assert!(plan_hops(500_000, 1000, |_| false).iter().all(|&is_fetch| is_fetch));
    }

    #[test]
    fn contention_stops_most_fetches_and_they_resume_after_it() {
        let plans = plan_hops(500_000, 20_000, |index| index < 10_000);
        let count_fetches = |plans: &[bool]| plans.iter().filter(|&&is_fetch| is_fetch).count();
        assert!(count_fetches(&plans[..10_000]) < 1500, "{}", count_fetches(&plans[..10_000]));
        assert_eq!(count_fetches(&plans[11_000..]), 9000);
    }

    #[test]
    fn fast_load_swings_do_not_change_the_plan() {
        for period in [1, 4, 16] {
            assert!(
                plan_hops(500_000, 10_000, |index| index / period % 2 == 0).iter().all(|&is_fetch| is_fetch),
                "{period}"
            );
        }
    }
}
