//! Requests the part of an input that a stop will read while the stop before it is still committing
//! (journal/decisions/input-previews.md).
//!
//! The previous shard sends the state at once, and the token alone after the commit. A trial run on the state finds the part.
//! The run has no effect, the input is immutable, and the token names the hashes of both. So a preview that is lost, late or
//! never committed costs only time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{NodeId, ShardId};
use meshvm_vm::{InputPart, State};
use rustc_hash::FxHashMap;

use super::StopRunner;
use crate::context::Context;
use crate::error::Result;
use crate::flow::{Pool, Reservation};
use crate::io::Timestamp;
use crate::leader::custody::{Arrival, ArrivalCause};
use crate::placement::{choose_input_range, pack_state};
use crate::state::{Shard, strip_trace};
use crate::stop::{RunningStop, STOP_OVERHEAD_GAS};
use crate::token::{InputHash, InputReference, ProgramKey, Transfer, TransferKind, hash_state, measure_state};
use crate::wire::{Body, CustodyMessage, PayloadId};

/// The receiver holds a preview outside its inbox, whose limits would protect it from larger ones.
const IMAGE_BYTES_MAX: usize = 8 << 10;
/// A preview is kept for one to two of these intervals.
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

enum Progress {
    Queued,
    Requested(PayloadId),
    Received(InputPart),
}

struct Preview {
    state: State,
    input_hash: InputHash,
    progress: Progress,
    is_old: bool,
    reservation: Reservation,
}

impl Preview {
    /// Whether the trial run has lacked a range that none of the predicted `parts` overlaps.
    fn contradicts_parts(&self, parts: &[InputPart]) -> bool {
        let get_range = |part: &InputPart| part.offset..part.offset + part.bytes.len();
        let range = match &self.progress {
            Progress::Requested(PayloadId::InputPart { range: Some((start, end)), .. }) => {
                *start as usize..*end as usize
            }
            Progress::Received(part) => get_range(part),
            _ => return false,
        };
        parts.iter().map(get_range).all(|predicted| predicted.end <= range.start || range.end <= predicted.start)
    }
}

#[derive(Default)]
pub(crate) struct Previews {
    /// By home and serial.
    programs: FxHashMap<(ShardId, u64), Preview>,
    queue: VecDeque<ProgramKey>,
    next_sweep: Timestamp,
}

impl Previews {
    pub(crate) fn insert(&mut self, program: ProgramKey, input_hash: InputHash, state: State, pool: &Pool) {
        if let Some(reservation) = pool.try_reserve(size_of::<Preview>() + measure_state(&state)) {
            let preview = Preview { state, input_hash, progress: Progress::Queued, is_old: false, reservation };
            self.programs.insert((program.home, program.serial), preview);
            self.queue.push_back(program);
        }
    }

    /// Returns the state that `transfer` names, if its preview has arrived.
    pub(crate) fn find_state(&self, transfer: &Transfer) -> Option<State> {
        let Preview { state, input_hash, .. } = self.programs.get(&(transfer.program.home, transfer.program.serial))?;
        let has_same_input = transfer.get_input() == InputReference::AtHome(*input_hash);
        (has_same_input && hash_state(state) == transfer.state_hash).then(|| state.clone())
    }

    pub(super) fn store_part(&mut self, payload: PayloadId, bytes: &Bytes) {
        if let PayloadId::InputPart { home, serial, range: Some((start, _)), .. } = payload
            && let Some(preview) = self.programs.get_mut(&(home, serial))
            && matches!(preview.progress, Progress::Requested(requested) if requested == payload)
        {
            preview.reservation.grow(bytes.len());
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
/// Returns its receiver.
pub(super) fn send_preview(
    arrival: &Arrival,
    destination: ShardId,
    outbound: &Transfer,
    state: &State,
    context: &mut Context,
) -> Option<NodeId> {
    if context.router.has_relays()
        && let TransferKind::Hop { input: InputReference::AtHome(input_hash) } = outbound.kind
        && (arrival.input_request_count > 0 || matches!(arrival.cause, ArrivalCause::Launch(_)))
        && !arrival.is_predicted
        && state.image.len() <= IMAGE_BYTES_MAX
        && context.assignments.get(destination, outbound.queue).is_none()
        && !context.congestion.contains(outbound.queue)
    {
        let receiver = context.get_presumed_leader(destination);
        let state = pack_state(state.clone(), receiver, context);
        // A preview has no answer, so it starts no search for another leader.
        let message = CustodyMessage::Preview { program: outbound.program, input_hash, state };
        context.send(receiver, Body::Custody(destination, message));
        return Some(receiver);
    }
    None
}

impl StopRunner<'_> {
    /// Runs the next preview, and returns the work done, in gas; 0 if none was queued.
    pub(super) fn run_next_preview(&mut self, shard: &Shard, context: &mut Context) -> Result<u64> {
        let Some(ProgramKey { job, home, serial }) = self.executor.previews.queue.pop_front() else { return Ok(0) };
        let runtime = &mut self.services.runtime;
        let mut gas = 0;
        if let Some(preview) = self.executor.previews.programs.get_mut(&(home, serial))
            && matches!(preview.progress, Progress::Queued)
            && runtime.modules.request_turn(job)
            && let Some(job) = runtime.modules.find_job(job, shard)?
            && let state = (State { image: strip_trace(&preview.state.image), ..preview.state.clone() })
            && let Ok(mut stop) = RunningStop::resume(&job, &state, runtime)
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

    /// Gives `arrival` the parts that its home has predicted, or the one that its preview has requested. Returns `None`
    /// if it must wait for that part.
    pub(super) fn apply_preview(&mut self, mut arrival: Arrival, context: &mut Context) -> Option<Arrival> {
        let ProgramKey { job, home, serial } = arrival.get_program();
        let preview = self.executor.previews.programs.remove(&(home, serial));
        if let ArrivalCause::Transfer { token, .. } = &arrival.cause
            && let Some(parts) = self.services.runtime.predicted_parts.take_parts(&token.transfer)
        {
            if !preview.as_ref().is_some_and(|preview| preview.contradicts_parts(&parts)) {
                context.counters.stops_predicted += 1;
                arrival.add_predicted_parts(parts);
                return Some(arrival);
            } else if let Some(job) = self.services.runtime.modules.get(job) {
                job.prediction_score.record_misprediction();
            }
        }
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
            Some(Progress::Queued) | None => {}
        }
        Some(arrival)
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::JobNumber;

    use super::*;
    use crate::token::ChainSize;

    /// A deposed leader's run of the same stop may have sent the preview.
    #[test]
    fn token_takes_only_the_preview_that_has_its_hashes() {
        let program = ProgramKey { job: JobNumber(1), home: ShardId(2), serial: 3 };
        let [state, other_state] = ["image", "imagE"].map(|image| State { image: image.into(), ..State::default() });
        let [input_hash, other_hash] = [b"input", b"inpuT"].map(|input| InputHash::compute(input));
        let transfer = Transfer {
            program,
            attempt: 0,
            stop_index: 1,
            kind: TransferKind::Hop { input: InputReference::AtHome(input_hash) },
            queue: program.get_queue_key(),
            state_hash: hash_state(&state),
            state_bytes: 5,
            chain: ChainSize::default(),
            link_index: 9,
            clock: 0,
        };
        let (mut previews, pool) = (Previews::default(), Pool::new(1 << 20));
        for (preview_state, preview_hash, expected) in
            [(&other_state, input_hash, None), (&state, other_hash, None), (&state, input_hash, Some(&state))]
        {
            previews.insert(program, preview_hash, preview_state.clone(), &pool);
            assert_eq!(previews.find_state(&transfer).as_ref(), expected);
        }
    }
}
