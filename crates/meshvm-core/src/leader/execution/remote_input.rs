//! Leaves a large launch input at its home, and reads the parts that a stop needs from there.
//!
//! Most of a state is often its input, of which a stop reads a few bytes. Such a program travels as its image alone. A
//! stop that meets a missing part is abandoned without effect, and runs again when the part has arrived. If that does
//! not pay, the stop requests the whole input, and the program carries it from then on, so the choice never bounces.
//!
//! The input is immutable and committed, so any replica of the home can serve it, at any time. Within one host, a
//! stop reads it from the memory of the home instead (`stop::shared_input`), and asks only if that fails.

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{INPUT_BYTES_MAX, JobNumber, Placement, ShardId, unpack};
use meshvm_vm::{InputPart, MissingInput};
use rustc_hash::FxHashMap;

use super::Executor;
use crate::context::Context;
use crate::error::Result;
use crate::flow::{Pool, Reservation};
use crate::io::{SharedFile, Timestamp};
use crate::leader::custody::{Arrival, ArrivalCause, Inbox};
use crate::leader::payloads::PayloadRequests;
use crate::leader::services::LeaderServices;
use crate::placement::{choose_input_range, estimate_input_request_cost};
use crate::state::{HomeJob, Shard};
use crate::stop::{PredictedParts, SharedInput};
use crate::token::{InputHash, InputReference, ProgramKey, TransferId};
use crate::wire::{InputRange, PayloadId};

const COUNT_INTERVAL: Duration = Duration::from_millis(100);
/// A launch that waits longer for its start is among many others, which are counted themselves.
const PLAN_DURATION: Duration = Duration::from_secs(1);
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

enum InputBytes {
    Private(Bytes),
    Shared(SharedInput),
}

/// An unpacked input at its home.
struct ResidentInput {
    bytes: InputBytes,
    hash: InputHash,
    _reservation: Reservation,
    /// `None` for an input that a request has cached.
    job_reservation: Option<(JobNumber, Reservation)>,
}

/// Copies a part, so that it does not keep `input` in memory.
fn select_range(input: &Bytes, range: InputRange) -> Option<Bytes> {
    range.map_or_else(|| Some(input.clone()), |range| input.get(convert_range(range)).map(Bytes::copy_from_slice))
}

fn convert_range((start, end): (u32, u32)) -> Range<usize> {
    start as usize..end as usize
}

impl ResidentInput {
    fn read_range(&self, range: InputRange) -> Option<Bytes> {
        match &self.bytes {
            InputBytes::Private(input) => select_range(input, range),
            InputBytes::Shared(input) => input.read_range(range.map_or(0..input.len(), convert_range)),
        }
    }
}

#[derive(Default)]
pub(crate) struct RemoteInputs {
    /// This node's file and this shard, if the nodes share their inputs.
    shared_file: Option<(Arc<dyn SharedFile>, ShardId)>,
    /// At the home, by serial.
    resident: FxHashMap<u64, ResidentInput>,
    /// At a stop, by the part that is on request.
    waits: FxHashMap<PayloadId, Arrival>,
    next_sweep: Timestamp,
    /// The unfinished programs of all jobs with this home, and when to count them again.
    unfinished_count: (u64, Timestamp),
    /// This home's share of the largest run that is launching, and the time at which that expires.
    planned_count: (u64, Timestamp),
}

impl RemoteInputs {
    pub(super) fn new(shard: ShardId, context: &Context) -> Self {
        let file = context.shared_files.as_ref().and_then(|files| files.open_file(context.node, context.now));
        Self { shared_file: file.map(|file| (file, shard)), ..Self::default() }
    }

    /// Keeps `input`, unless `pool` is full.
    fn insert_input(&mut self, serial: u64, input: &Bytes, pool: &Pool) -> Option<&mut ResidentInput> {
        let (mut reservation, hash) = (pool.try_reserve(input.len())?, InputHash::compute(input));
        // Dropping an earlier copy would free the slot of the new one.
        self.release(serial);
        let shared =
            self.shared_file.clone().and_then(|(file, home)| SharedInput::write(file, home, serial, input, hash));
        shared.iter().for_each(|shared| reservation.resize(shared.memory_bytes()));
        let bytes = shared.map_or_else(|| InputBytes::Private(input.clone()), InputBytes::Shared);
        Some(self.resident.entry(serial).or_insert(ResidentInput {
            bytes,
            hash,
            _reservation: reservation,
            job_reservation: None,
        }))
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.resident.is_empty()).then_some(self.next_sweep)
    }

    /// A late request may have cached the input of a program whose result was already proposed. The inputs of a paused
    /// job are read from the log again when it is resumed.
    pub(super) fn sweep_cache(&mut self, shard: &Shard, now: Timestamp) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            let (ledger, is_paused) = (&shard.ledger, |job: &JobNumber| shard.ledger.job_flags.is_paused(*job));
            let has_paused_job = ledger.jobs.keys().any(is_paused);
            self.resident.retain(|serial, input| {
                !ledger.finished_serials.contains(serial)
                    && !input.job_reservation.as_ref().map_or(has_paused_job, |(job, _)| is_paused(job))
            });
        }
    }

    pub(super) fn wait_for_part(
        &mut self,
        payload: PayloadId,
        arrival: Arrival,
        payloads: &mut PayloadRequests,
        context: &mut Context,
    ) {
        payloads.request_payload(arrival.get_program().home, payload, context);
        self.waits.insert(payload, arrival);
    }

    /// Continues the stops whose predicted parts have arrived before the ones that they have requested.
    pub(crate) fn resume_predicted_stops(
        &mut self,
        predicted_parts: &PredictedParts,
        inbox: &mut Inbox,
        payloads: &mut PayloadRequests,
    ) {
        let is_predicted = |payload: &PayloadId, arrival: &mut Arrival| {
            matches!(payload, PayloadId::InputPart { range: Some(_), .. })
                && matches!(&arrival.cause, ArrivalCause::Transfer { token, .. } if predicted_parts.has_parts(&token.transfer))
        };
        for (payload, arrival) in self.waits.extract_if(is_predicted) {
            payloads.end_request(payload);
            inbox.enqueue_first(arrival);
        }
    }

    pub(crate) fn handle_failed_request(&mut self, payload: PayloadId, inbox: &mut Inbox) {
        if let Some(arrival) = self.waits.remove(&payload) {
            inbox.evict_arrival(arrival);
        }
    }

    pub(crate) fn is_waiting(&self, id: TransferId) -> bool {
        self.waits.values().any(|arrival| arrival.is_transfer(id))
    }

    /// Records that a run is launching `planned_count` programs on all shards.
    pub(crate) fn expect_programs(&mut self, planned_count: u64, context: &Context) {
        let home_count = planned_count / u64::from(context.map.data_shard_count());
        if home_count >= self.get_planned_count(context.now) {
            self.planned_count = (home_count, context.now + PLAN_DURATION);
        }
    }

    fn get_planned_count(&self, now: Timestamp) -> u64 {
        if now < self.planned_count.1 { self.planned_count.0 } else { 0 }
    }

    /// Takes `input` out of the state that a plain program's stop 0 has produced, if it should stay at the home.
    pub(crate) fn leave_at_home(
        &mut self,
        program: ProgramKey,
        input: &mut Bytes,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &Context,
    ) -> InputReference {
        let is_shareable = self.shared_file.is_some() && SharedInput::LENGTHS.contains(&input.len());
        if (is_shareable
            || input.len() >= estimate_input_request_cost(self.count_unfinished(program, shard, context.now), context))
            && services.runtime.modules.get(program.job).is_some_and(|job| job.placement == Placement::Auto)
            && let Some(resident) = self.insert_input(program.serial, input, &context.memory.resident_inputs)
        {
            let job_pool = &services.quotas.get_usage(program.job).resident_inputs;
            resident.job_reservation = Some((program.job, job_pool.reserve(mem::take(input).len())));
            return InputReference::AtHome(resident.hash);
        }
        InputReference::Absent
    }

    /// Returns the unfinished or planned programs of this home.
    /// Those of other jobs than `program`'s are counted periodically.
    fn count_unfinished(&mut self, program: ProgramKey, shard: &Shard, now: Timestamp) -> u64 {
        let count = |job: &HomeJob| job.progress.launched_count - job.progress.finished_count();
        if now >= self.unfinished_count.1 {
            self.unfinished_count = (shard.ledger.count_active_programs(), now + COUNT_INTERVAL);
        }
        self.unfinished_count.0.max(count(&shard.ledger.jobs[&program.job])).max(self.get_planned_count(now))
    }

    pub(crate) fn has_input(&self, serial: u64) -> bool {
        self.resident.contains_key(&serial)
    }

    pub(crate) fn release(&mut self, serial: u64) {
        self.resident.remove(&serial);
    }
}

/// Answers a request at any replica of the home, unless its input has another hash than `expected_hash`. Only the leader
/// has `inputs`, and so a cache.
pub(crate) fn read_input_part(
    mut inputs: Option<&mut RemoteInputs>,
    serial: u64,
    range: InputRange,
    expected_hash: Option<InputHash>,
    read_packed_input: impl FnOnce() -> Result<Option<Bytes>>,
    cache_pool: &Pool,
) -> Result<Option<Bytes>> {
    let is_expected = |hash: InputHash| {
        let is_expected = expected_hash.is_none_or(|expected_hash| expected_hash == hash);
        if !is_expected {
            tracing::error!(serial, "the launch input does not have the hash that its program's token names");
        }
        is_expected
    };
    if let Some(inputs) = &mut inputs
        && let Some(resident) = inputs.resident.get(&serial)
        && let Some(part) = resident.read_range(range)
    {
        let part = is_expected(resident.hash).then_some(part);
        // A program that takes its whole input needs it here no longer.
        if range.is_none() {
            inputs.release(serial);
        }
        return Ok(part);
    }
    let Some(input) = read_packed_input()?.and_then(|packed| unpack(&packed, INPUT_BYTES_MAX).ok()) else {
        return Ok(None);
    };
    let resident =
        inputs.filter(|_| range.is_some()).and_then(|inputs| inputs.insert_input(serial, &input, cache_pool));
    let hash = resident.map_or_else(|| InputHash::compute(&input), |resident| resident.hash);
    Ok(select_range(&input, range).filter(|_| is_expected(hash)))
}

impl Executor {
    pub(crate) fn get_remote_inputs(&mut self) -> &mut RemoteInputs {
        &mut self.remote_inputs
    }

    /// Sets `arrival` aside until it has what it was `missing` after `gas` units of work.
    pub(crate) fn request_input(
        &mut self,
        arrival: Arrival,
        missing: MissingInput,
        gas: u64,
        is_contended: bool,
        payloads: &mut PayloadRequests,
        context: &mut Context,
    ) {
        // On a partition with locks, each further round trip could lose the stop its turn, or prolong that turn.
        let range = choose_input_range(missing, arrival.input_request_count, gas, context).filter(|_| !is_contended);
        context.counters.inputs_requested += u64::from(range.is_none());
        context.counters.input_parts_requested += u64::from(range.is_some());
        let ProgramKey { home, serial, .. } = arrival.get_program();
        let payload = PayloadId::InputPart { home, serial, range, input_hash: arrival.input.get_hash() };
        self.remote_inputs.wait_for_part(payload, arrival, payloads, context);
    }

    pub(crate) fn handle_input_part(
        &mut self,
        payload: PayloadId,
        bytes: Bytes,
        inbox: &mut Inbox,
        payloads: &mut PayloadRequests,
    ) {
        let PayloadId::InputPart { range, .. } = payload else { return };
        payloads.end_request(payload);
        self.previews.store_part(payload, &bytes);
        if let Some(mut arrival) = self.remote_inputs.waits.remove(&payload) {
            match range {
                Some((start, _)) => arrival.add_input_part(InputPart::new(start as usize, bytes)),
                None => arrival.set_input(bytes),
            }
            inbox.enqueue_first(arrival);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn home_serves_only_the_input_that_the_token_names() {
        let (mut inputs, pool) = (RemoteInputs::default(), Pool::new(1000));
        let read_packed_input = || Ok(Some(meshvm_protocol::pack(b"input")));
        let [hash, other_hash] = [b"input", b"inpuT"].map(|input| Some(InputHash::compute(input)));
        // The first request fills the cache, and a request for the whole input empties it.
        for (range, input_hash, expected) in [
            (Some((1, 3)), other_hash, None),
            (Some((1, 3)), other_hash, None),
            (Some((1, 3)), hash, Some("np")),
            (Some((1, 3)), None, Some("np")),
            (None, other_hash, None),
            (None, other_hash, None),
            (None, hash, Some("input")),
        ] {
            let part = read_input_part(Some(&mut inputs), 7, range, input_hash, read_packed_input, &pool).unwrap();
            assert_eq!(part, expected.map(Bytes::from));
        }
    }
}
