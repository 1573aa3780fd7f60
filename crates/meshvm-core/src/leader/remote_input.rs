//! Leaves a large launch input at its home, and reads the parts that a stop needs from there.
//!
//! Most of a state is often its input, of which a stop reads a few bytes. Such a program travels as its image alone. A
//! stop that meets a missing part is abandoned without effect, and runs again when the part has arrived. If that does not
//! pay, the stop requests the whole input, and the program carries it from then on, so the choice never bounces.
//!
//! The input is immutable and committed, so any replica of the home can serve it, at any time.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Placement, ShardId};
use meshvm_vm::{InputPart, MissingInput};
use rustc_hash::FxHashMap;

use super::Leader;
use super::inbox::{Arrival, Origin};
use crate::context::Context;
use crate::io::Timestamp;
use crate::memory::Reservation;
use crate::message::{InputRange, PayloadId};
use crate::state::Shard;
use crate::token::ProgramKey;

/// A smaller input is cheaper to carry than to ask for.
const INPUT_BYTES_MIN: usize = 8 << 10;
/// In a larger cluster, the two extra messages of a stop rarely share a packet or even a connection with others.
const NODE_COUNT_MAX: usize = 64;
/// Requests are widened to multiples of this, and by this much, because reads tend to be close together.
const PART_ALIGNMENT: usize = 128;
const PART_COUNT_MAX: usize = 3;
/// Running one unit of gas again costs about as much as carrying this many bytes over one hop.
const BYTES_PER_GAS: u64 = 3;
const REQUEST_COUNT_MAX: u32 = 6;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

struct Wait {
    arrival: Arrival,
    range: InputRange,
    next_request: Timestamp,
    request_count: u32,
}

#[derive(Default)]
pub(super) struct RemoteInputs {
    /// At the home, by serial: the unpacked inputs, counted against the node and against their job.
    resident: FxHashMap<u64, (Bytes, Reservation, Option<Reservation>)>,
    /// At a stop, by home and serial.
    waits: FxHashMap<(ShardId, u64), Wait>,
    next_sweep: Timestamp,
}

impl RemoteInputs {
    pub(super) fn needs_tick(&self) -> bool {
        !self.waits.is_empty()
    }

    /// Takes `input` out of the state that a plain program's stop 0 has produced, if it should stay at the home.
    pub(super) fn leave_at_home(&mut self, program: ProgramKey, input: &mut Bytes, context: &mut Context) {
        if input.len() >= INPUT_BYTES_MIN
            && context.map.members.len() <= NODE_COUNT_MAX
            && context.modules.get(program.job).is_some_and(|job| job.placement == Placement::Auto)
            && let Some(reservation) = context.memory.resident_inputs.try_reserve(input.len())
        {
            let job_reservation =
                context.modules.get_resident_inputs(program.job).map(|pool| pool.reserve(input.len()));
            self.resident.insert(program.serial, (mem::take(input), reservation, job_reservation));
        }
    }

    pub(super) fn release(&mut self, serial: u64) {
        self.resident.remove(&serial);
    }
}

impl Leader {
    pub(crate) fn get_resident_input(&self, serial: u64) -> Option<Bytes> {
        self.remote_inputs.resident.get(&serial).map(|(input, ..)| input.clone())
    }

    /// Keeps an input that was read back from the disk.
    pub(crate) fn cache_input(&mut self, serial: u64, input: &Bytes, context: &Context) {
        if let Some(reservation) = context.memory.resident_inputs.try_reserve(input.len()) {
            self.remote_inputs.resident.insert(serial, (input.clone(), reservation, None));
        }
    }

    /// Sets `arrival` aside until it has what it was `missing` after `gas` units of work.
    pub(super) fn request_input(&mut self, arrival: Arrival, missing: MissingInput, gas: u64, context: &mut Context) {
        let MissingInput { range, input_length } = missing;
        let takes_whole = arrival.input_parts.len() == PART_COUNT_MAX
            || range.len() > input_length / 4
            || gas * BYTES_PER_GAS > input_length as u64;
        let range = if takes_whole {
            context.counters.inputs_requested += 1;
            None
        } else {
            context.counters.input_parts_requested += 1;
            let end = (range.end + PART_ALIGNMENT).next_multiple_of(PART_ALIGNMENT).min(input_length);
            Some(((range.start / PART_ALIGNMENT * PART_ALIGNMENT) as u32, end as u32))
        };
        let ProgramKey { home, serial, .. } = arrival.get_program();
        let mut wait = Wait { arrival, range, next_request: context.now, request_count: 0 };
        wait.send_request(self.shard, context);
        self.remote_inputs.waits.insert((home, serial), wait);
    }

    pub(super) fn handle_input_part(&mut self, home: ShardId, serial: u64, range: InputRange, bytes: Bytes) {
        let waits = &mut self.remote_inputs.waits;
        let is_expected = waits.get(&(home, serial)).is_some_and(|wait| wait.range == range);
        let Some(Wait { mut arrival, .. }) = is_expected.then(|| waits.remove(&(home, serial))).flatten() else {
            return;
        };
        arrival.grow(bytes.len());
        match range {
            Some((start, _)) => arrival.input_parts.push(InputPart { offset: start as usize, bytes }),
            None => arrival.state.input = bytes,
        }
        self.inbox.enqueue_first(arrival);
    }

    pub(super) fn tick_remote_inputs(&mut self, shard: &Shard, context: &mut Context) {
        // A late request may have cached the input of a program whose result was already proposed.
        if context.now >= self.remote_inputs.next_sweep {
            self.remote_inputs.next_sweep = context.now + SWEEP_INTERVAL;
            self.remote_inputs.resident.retain(|serial, _| !shard.ledger.finished_serials.contains(serial));
        }
        self.remote_inputs.waits.retain(|_, wait| {
            if context.now >= wait.next_request {
                wait.send_request(self.shard, context);
            }
            let is_given_up = wait.request_count > REQUEST_COUNT_MAX;
            // The memory goes to programs that can run. The custodian will offer this one again.
            if is_given_up && let Origin::Transfer { token, .. } = wait.arrival.origin {
                self.inbox.forget(token.id);
            }
            !is_given_up
        });
    }
}

impl Wait {
    fn send_request(&mut self, reply_to: ShardId, context: &mut Context) {
        let ProgramKey { home, serial, .. } = self.arrival.get_program();
        context.request_payload(home, PayloadId::InputPart { home, serial, range: self.range }, reply_to);
        (self.next_request, self.request_count) = (context.now + context.routes.get_timeout(), self.request_count + 1);
    }
}
