//! Requests the part of an input that a stop will read while the stop before it is still committing
//! (journal/input-previews.md).
//!
//! The previous shard sends a copy of the state, without a token. A trial run on it finds the part. The run has no effect,
//! and the input is immutable, so a preview that is lost, late or never committed costs only time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::ShardId;
use meshvm_vm::{InputPart, State};
use rustc_hash::FxHashMap;

use super::StopRunner;
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::leader::custody::{Arrival, Origin};
use crate::placement::choose_input_range;
use crate::state::{Shard, strip_trace};
use crate::stop::{RunningStop, STOP_OVERHEAD_GAS};
use crate::token::{InputHash, InputReference, ProgramKey, Transfer, TransferKind, measure_state};
use crate::wire::{Body, CustodyMessage, OfferedState, PayloadId};

/// Sending a larger image twice costs more than the wait.
const IMAGE_BYTES_MAX: usize = 8 << 10;
/// A preview is kept for one to two of these intervals.
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

enum Progress {
    Queued(State),
    Requested(PayloadId),
    Received(InputPart),
}

struct Preview {
    input_hash: InputHash,
    progress: Progress,
    is_old: bool,
    reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct Previews {
    /// By home and serial.
    programs: FxHashMap<(ShardId, u64), Preview>,
    queue: VecDeque<ProgramKey>,
    next_sweep: Timestamp,
}

impl Previews {
    pub(crate) fn insert(&mut self, program: ProgramKey, input_hash: InputHash, state: State, context: &Context) {
        if let Some(reservation) = context.memory.previews.try_reserve(size_of::<Preview>() + measure_state(&state)) {
            let preview = Preview { input_hash, progress: Progress::Queued(state), is_old: false, reservation };
            self.programs.insert((program.home, program.serial), preview);
            self.queue.push_back(program);
        }
    }

    pub(super) fn store_part(&mut self, payload: PayloadId, bytes: &Bytes) {
        if let PayloadId::InputPart { home, serial, range: Some((start, _)), .. } = payload
            && let Some(preview) = self.programs.get_mut(&(home, serial))
            && matches!(preview.progress, Progress::Requested(requested) if requested == payload)
        {
            preview.reservation.resize(size_of::<Preview>() + bytes.len());
            preview.progress = Progress::Received(InputPart::new(start as usize, bytes.clone()));
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.programs.is_empty() || !self.queue.is_empty()).then_some(self.next_sweep)
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.programs.retain(|_, preview| !std::mem::replace(&mut preview.is_old, true));
            self.queue.drain(..self.queue.len().saturating_sub(self.programs.len()));
        }
    }
}

/// Sends a preview of `state`, which the stop of `arrival` has produced, if the next stop will probably need a part.
pub(super) fn send_preview(
    arrival: &Arrival,
    destination: ShardId,
    outbound: &Transfer,
    state: &State,
    context: &mut Context,
) {
    if context.router.has_relays()
        && let TransferKind::Hop { input: InputReference::AtHome(input_hash) } = outbound.kind
        && (arrival.input_request_count > 0 || matches!(arrival.origin, Origin::Launch(_)))
        && state.image.len() <= IMAGE_BYTES_MAX
        && context.assignments.get(destination, outbound.queue).is_none()
        && !context.congestion.contains(outbound.queue)
    {
        let state = State { image: strip_trace(&state.image), ..state.clone() };
        let state = OfferedState::new(state, context.config.spans_hosts && context.config.compresses_transfers);
        // A preview has no answer, so it starts no search for another leader.
        let message = CustodyMessage::Preview { program: outbound.program, input_hash, state };
        context.send(context.get_presumed_leader(destination), Body::Custody(destination, message));
    }
}

impl StopRunner<'_> {
    /// Runs the next preview, and returns the work done, in gas; 0 if none was queued.
    pub(super) fn run_next_preview(&mut self, shard: &Shard, context: &mut Context) -> Result<u64> {
        let Some(ProgramKey { job, home, serial }) = self.executor.previews.queue.pop_front() else { return Ok(0) };
        let runtime = &mut self.services.runtime;
        let mut gas = 0;
        if let Some(preview) = self.executor.previews.programs.get_mut(&(home, serial))
            && let Progress::Queued(state) = &preview.progress
            && let Some(job) = runtime.modules.find_job(job, shard)?
            && job.long_stop_counts.iter().all(|count| count.get() == 0)
            && let Ok(mut stop) = RunningStop::resume(&job, state, runtime)
        {
            let reader = self.tail.read_partition(&stop.partition_prefix, job.scanned_bytes.get(), shard, context)?;
            stop.run_slice(reader, None, context)?;
            gas = stop.slice_gas_used;
            if let range @ Some(_) =
                stop.get_missing_input().and_then(|missing| choose_input_range(missing, 0, gas, context))
            {
                let payload = PayloadId::InputPart { home, serial, range, input_hash: Some(preview.input_hash) };
                context.counters.input_parts_prefetched += 1;
                self.payloads.request_payload(home, payload, context);
                preview.progress = Progress::Requested(payload);
            }
            stop.into_writes(runtime);
        }
        Ok(STOP_OVERHEAD_GAS + gas)
    }

    /// Gives `arrival` the part that its preview has requested. Returns `None` if it must wait for that part.
    pub(super) fn apply_preview(&mut self, mut arrival: Arrival, context: &mut Context) -> Option<Arrival> {
        let ProgramKey { home, serial, .. } = arrival.get_program();
        let preview = self.executor.previews.programs.remove(&(home, serial));
        match preview
            .filter(|preview| {
                arrival.input == InputReference::AtHome(preview.input_hash) && arrival.state.input.is_empty()
            })
            .map(|preview| preview.progress)
        {
            Some(Progress::Received(part)) => arrival.add_input_part(part),
            Some(Progress::Requested(payload)) => {
                self.executor.remote_inputs.wait_for_part(payload, arrival, self.payloads, context);
                return None;
            }
            Some(Progress::Queued(_)) | None => {}
        }
        Some(arrival)
    }
}
