//! Runs a program at its home, ahead of its real stops, to find the parts of its input that those will read
//! (journal/decisions/run-ahead.md).
//!
//! These runs use copies of the partitions that may be outdated, and their writes and results are discarded. Only parts of
//! the input leave them, and the input is immutable. So a run that is lost, late or wrong costs only time.
//! A home that is much slower than its neighbours passes its runs to them (journal/decisions/slow-homes.md).

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{NodeId, pack_quickly, unpack};
use meshvm_vm::{InputPart, State, read_summary};
use rustc_hash::FxHashMap;

use super::offers::predict_stop_node;
use super::planner::is_too_large_for_part;
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::stop::{DELEGATED_GAS_MAX, Ending, LoadedJob, RunningStop, Runtime, STOP_OVERHEAD_GAS};
use crate::store::{Key, PartitionCopy, TableReader, encode_write, keys, visit_writes};
use crate::token::{ProgramKey, QueueKey};
use crate::wire::{Body, PredictedStop, RunAheadMessage};

/// Copying a larger partition for each stop costs more than the wait for a part.
pub(crate) const RECORD_BYTES_MAX: usize = 8 << 10;
/// Sending a larger input would cost a slow node more than the rest of the run does.
const MOVED_INPUT_BYTES_MAX: usize = 96 << 10;
/// Nothing tells a run where its program is, so it ends before the two can be far apart.
const STOP_COUNT_MAX: u32 = 64;
/// A copy is used, and the answer to a request is awaited, for one to two of these intervals.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A node is saturated once it has had runnable stops for this long, and while it is the home of this many programs. They
/// keep it busy during each other's requests for parts, which take less CPU time than runs do.
const BACKLOG_DURATION: Duration = Duration::from_millis(20);
const SATURATING_PROGRAM_COUNT: u64 = 768;

struct Run {
    next_stop: PredictedStop,
    job: LoadedJob,
    input: Bytes,
    state: State,
    /// No stop on this node has shown yet whether predictions help the job.
    is_tentative: bool,
    /// This node is not the home, so `reservation` includes `input`, and the run does not move again.
    is_adopted: bool,
    reservation: Reservation,
}

impl Run {
    /// Each stop of a run passes this node twice, so a slow node's programs would end the job. The neighbours have the job's
    /// module once the run is no longer tentative.
    fn choose_successor(&self, context: &Context) -> Option<NodeId> {
        let ProgramKey { home, serial, .. } = self.next_stop.program;
        let seed = serial.wrapping_add(home.0.into());
        let may_move = !self.is_adopted && !self.is_tentative && self.input.len() <= MOVED_INPUT_BYTES_MAX;
        context.router.find_faster_neighbour(seed, context.now).filter(|_| may_move)
    }
}

struct Records {
    copy: PartitionCopy,
    _reservation: Reservation,
}

enum Progress {
    Requested(Vec<Run>),
    Received(Rc<Records>),
}

#[derive(Default)]
pub(crate) struct RunAhead {
    /// By the table key prefix of the partition, each with whether the next sweep removes it.
    partitions: FxHashMap<Key, (Progress, bool)>,
    /// Each with the time since which it waits.
    runnable: VecDeque<(Run, Rc<Records>, Timestamp)>,
    next_sweep: Timestamp,
    /// Present while each step leaves runnable stops.
    next_saturation_check: Option<Timestamp>,
    is_saturated: bool,
}

impl RunAhead {
    /// Ends a step. `count_programs` returns the unfinished programs whose homes the node leads.
    pub(crate) fn record_backlog(&mut self, has_backlog: bool, count_programs: impl FnOnce() -> u64, now: Timestamp) {
        if !has_backlog {
            (self.next_saturation_check, self.is_saturated) = (None, false);
        } else if now >= *self.next_saturation_check.get_or_insert(now + BACKLOG_DURATION) {
            self.next_saturation_check = Some(now + BACKLOG_DURATION);
            self.is_saturated = count_programs() >= SATURATING_PROGRAM_COUNT;
        }
    }

    /// Continues the `image` of stop 0 with `first_stop` if that may help. Returns whether the stop needs no preview.
    pub(crate) fn start_run(
        &mut self,
        first_stop: PredictedStop,
        job: &LoadedJob,
        image: &Bytes,
        input: &Bytes,
        context: &mut Context,
    ) -> bool {
        let is_useful = context.router.has_relays()
            && !self.is_saturated
            && job.prediction_score.recommends_run(context.routes.get_timeout(), context.now)
            && job.scanned_bytes.get() <= RECORD_BYTES_MAX;
        let Some(reservation) =
            context.memory.run_ahead.try_reserve(size_of::<Run>() + image.len()).filter(|_| is_useful)
        else {
            return false;
        };
        let state = State { image: image.clone(), ..State::default() };
        self.await_records(
            Run {
                next_stop: first_stop,
                job: job.clone(),
                input: input.clone(),
                state,
                is_tentative: true,
                is_adopted: false,
                reservation,
            },
            context,
        );
        job.prediction_score.get_points() > 0
    }

    /// Continues the run of a slower node.
    pub(crate) fn adopt_run(
        &mut self,
        next_stop: PredictedStop,
        job: LoadedJob,
        image: Bytes,
        input: Bytes,
        context: &mut Context,
    ) {
        if let Some(reservation) = context.memory.run_ahead.try_reserve(size_of::<Run>() + image.len() + input.len()) {
            context.counters.runs_adopted += 1;
            let state = State { image, ..State::default() };
            let run = Run { next_stop, job, input, state, is_tentative: false, is_adopted: true, reservation };
            self.await_records(run, context);
        }
    }

    fn await_records(&mut self, run: Run, context: &mut Context) {
        let Ok(summary) = read_summary(&run.state.image) else { return };
        match self.partitions.entry(keys::encode_record(summary.partition, "")) {
            Entry::Occupied(entry) => match &mut entry.into_mut().0 {
                Progress::Requested(runs) => runs.push(run),
                Progress::Received(records) => self.runnable.push_back((run, records.clone(), context.now)),
            },
            Entry::Vacant(entry) => {
                let shard = context.map.locate_partition(summary.partition);
                let (partition_prefix, scanned_bytes) =
                    (Bytes::copy_from_slice(entry.key()), run.job.scanned_bytes.get());
                let request = RunAheadMessage::RecordsRequest { shard, partition_prefix, scanned_bytes };
                context.send(context.get_presumed_leader(shard), Body::RunAhead(request));
                entry.insert((Progress::Requested(vec![run]), false));
            }
        }
    }

    /// Takes the answer of `encode_records`. Without records, the runs that need them end.
    pub(crate) fn store_records(&mut self, prefix: &[u8], records: Option<Bytes>, context: &Context) -> Result<()> {
        let Some((prefix, (Progress::Requested(runs), _))) = self.partitions.remove_entry(prefix) else {
            return Ok(());
        };
        let Some(records) = records.and_then(|records| unpack(&records, RECORD_BYTES_MAX).ok()) else { return Ok(()) };
        let (mut copy, mut key) = (PartitionCopy::new(&prefix), prefix.clone());
        visit_writes(&records, |suffix, value| {
            key.truncate(prefix.len());
            key.extend_from_slice(suffix);
            copy.write(&key, value);
        })?;
        let pool = &context.memory.run_ahead_records;
        let records = Rc::new(Records { _reservation: pool.reserve(copy.memory_bytes()), copy });
        self.runnable.extend(runs.into_iter().map(|run| (run, records.clone(), context.now)));
        if pool.is_below_limit() {
            self.partitions.insert(prefix, (Progress::Received(records), false));
        }
        Ok(())
    }

    pub(crate) fn has_runnable_stops(&self) -> bool {
        !self.runnable.is_empty()
    }

    /// Runs stops until they have done `gas_max` units of work, and returns that work.
    pub(crate) fn run_stops(&mut self, gas_max: u64, runtime: &mut Runtime, context: &mut Context) -> Result<u64> {
        let mut gas = 0;
        while gas < gas_max
            && let Some((run, records, queue_time)) = self.runnable.pop_front()
        {
            context.router.record_queue_delay(context.now - queue_time);
            gas += STOP_OVERHEAD_GAS + self.run_stop(run, &records.copy, runtime, context)?;
        }
        Ok(gas)
    }

    fn run_stop(
        &mut self,
        mut run: Run,
        copy: &PartitionCopy,
        runtime: &mut Runtime,
        context: &mut Context,
    ) -> Result<u64> {
        let Ok(mut stop) = RunningStop::resume(&run.job, &run.state, runtime) else { return Ok(0) };
        stop.observe_input(run.input.clone());
        let ending = stop.run_slice(TableReader::from_copy(copy), None, context)?;
        let (ranges, gas) = (stop.take_input_reads(), stop.slice_gas_used);
        stop.into_writes(runtime);
        context.counters.stops_run_ahead += 1;
        let (Some(ending), Ok(summary)) = (ending, read_summary(&run.state.image)) else { return Ok(gas) };
        // The real stop will take the whole input, and its program will carry that.
        if ranges.iter().any(|range| is_too_large_for_part(range, run.input.len())) {
            return Ok(gas);
        }
        // Also without parts, so that the stop does not request what the next one will be sent.
        let parts = ranges.into_iter().map(|range| InputPart::new(range.start, run.input.slice(range))).collect();
        let (shard, queue) =
            (context.map.locate_partition(summary.partition), QueueKey::hash(summary.partition.as_bytes()));
        let node = predict_stop_node(shard, queue, run.next_stop.program, context);
        context.send(node, Body::RunAhead(RunAheadMessage::InputParts(run.next_stop, parts)));
        let points = run.job.prediction_score.get_points();
        run.is_tentative &= points <= 0;
        if let Ending::Hopped(state) = ending
            && !(run.is_tentative && points < 0)
            && run.next_stop.stop_index < STOP_COUNT_MAX
            && gas <= DELEGATED_GAS_MAX
            && !self.is_saturated
            && context.memory.run_ahead.is_below_limit()
        {
            run.next_stop.stop_index += 1;
            if let Some(node) = run.choose_successor(context) {
                let message = RunAheadMessage::Run { next_stop: run.next_stop, image: state.image, input: run.input };
                context.send(node, Body::RunAhead(message));
                return Ok(gas);
            }
            let input_bytes = if run.is_adopted { run.input.len() } else { 0 };
            run.reservation.resize(size_of::<Run>() + state.image.len() + input_bytes);
            self.await_records(Run { state, ..run }, context);
        }
        Ok(gas)
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.partitions.retain(|_, (_, is_old)| !mem::replace(is_old, true));
        }
    }
}

/// Returns the records with `prefix` for `RunAheadMessage::Records`.
pub(crate) fn encode_records(reader: &TableReader<'_>, prefix: &[u8]) -> Result<Option<Bytes>> {
    let (mut records, mut fits) = (Vec::with_capacity(RECORD_BYTES_MAX), true);
    reader.scan(prefix, prefix, |key, value| {
        let value = value.expect_inline();
        fits = value.len() <= RECORD_BYTES_MAX && {
            encode_write(&key[prefix.len()..], Some(value), &mut records);
            records.len() <= RECORD_BYTES_MAX
        };
        Ok(if fits { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(fits.then(|| pack_quickly(&records)))
}
