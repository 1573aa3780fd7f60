//! Continues a program that was running when its backup was made.
//!
//! A restore stores its state at its new home, and launches it like any other program. Its stop 0 runs no code, but
//! forwards that state to the shard of its partition, and deletes it in the same command.

use meshvm_protocol::{Epoch, INPUT_BYTES_MAX, SuspendedState, unpack};
use meshvm_vm::State;

use super::StopRunner;
use crate::codec::decode;
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::leader::children::find_restored_state;
use crate::leader::custody::{Arrival, ArrivalCause, FinishedStop, propose_stop};
use crate::leader::tail::Successor;
use crate::state::link::IMAGE_BYTES_MAX;
use crate::state::{Shard, close_trace};
use crate::stop::{Ending, StopMode, Tracer};
use crate::store::Memtable;
use crate::token::{
    ChainSize, FencingToken, InputHash, InputReference, ProgramKey, Transfer, TransferId, TransferKind,
};
use crate::wire::PreparedStop;

/// Stands for the transfer in the cluster of the backup. Its chain is too long to continue, so the next link is a
/// checkpoint.
fn create_token(program: ProgramKey, stop_index: u32, input: InputReference, context: &Context) -> FencingToken {
    let transfer = Transfer {
        program,
        attempt: 0,
        stop_index,
        kind: TransferKind::Hop { input },
        queue: program.get_queue_key(),
        state_hash: 0,
        state_bytes: 0,
        chain: ChainSize { delta_count: u8::MAX, delta_bytes: 0 },
        link_index: 0,
        clock: 0,
    };
    let id = TransferId { source: program.home, sequence: 0 };
    FencingToken { id, source_epoch: Epoch(0), custodian: context.node, transfer }
}

impl StopRunner<'_> {
    /// Proposes the stop and returns `true`, if `arrival` is the launch of a program with a restored state.
    pub(super) fn forward_restored_state(
        &mut self,
        arrival: &Arrival,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        let ArrivalCause::Launch(program) = arrival.cause else { return Ok(false) };
        if !self.tail.resumed_jobs.contains(program.job) {
            return Ok(false);
        }
        let Some((key, stored)) = find_restored_state(program, shard)? else { return Ok(false) };
        if shard.ledger.find_parent(program).is_some() {
            self.tail.log_job_image(&key, stored, 0, context);
        }
        let SuspendedState { stop_index, packed_image, trace } = decode(stored)?;
        let unpack_part = |packed, bytes_max| {
            unpack(packed, bytes_max).map_err(|error| FatalError::ViolatedInvariant(format!("{program:?}: {error}")))
        };
        let image = unpack_part(&packed_image, IMAGE_BYTES_MAX)?;
        // A launch with a malformed input has not run before the backup.
        let input = unpack(&arrival.state.input, INPUT_BYTES_MAX).unwrap_or_default();
        let input = InputReference::AtHome(InputHash::compute(&input));
        let (token, mut trailer) = (create_token(program, stop_index, input, context), trace.to_vec());
        close_trace(&mut trailer, 0);
        let tracer =
            Tracer { inbound: Some((&token, &trailer)), epoch: self.tail.epoch, context, mode: StopMode::Forwarded };
        let ending = Ending::Hopped(State { image, ..State::default() });
        let (mut stop, state) = PreparedStop::new(program, &tracer, input, ending, None);
        stop.superseded_link = None;

        let mut writes = Memtable::default();
        writes.delete(key);
        let successor = Successor::Local(state, None);
        let stop = FinishedStop { inbound: None, stop, writes, footprint: None, successor, is_forwarded: true };
        context.counters.programs_resumed += 1;
        propose_stop(stop, self.tail, shard, context).map(|()| true)
    }
}
