//! A stop whose state is at the leader.

use bytes::Bytes;
use meshvm_protocol::NodeId;
use meshvm_vm::{InputPart, State};

use crate::context::Context;
use crate::flow::{Pool, Reservation};
use crate::io::Timestamp;
use crate::state::{JobFlags, StartDeadline};
use crate::token::{
    AttemptId, FencingToken, InputReference, ProgramKey, QueueKey, TransferId, TransferKind, measure_state,
};

/// The memory of a queued item beyond its state.
pub(super) const ITEM_BYTES: usize = 192;

#[derive(Clone, Copy)]
pub(crate) enum ArrivalCause {
    /// Stop 0 of a launch that this shard stores.
    Launch(ProgramKey),
    Transfer {
        token: FencingToken,
        holder: NodeId,
    },
}

/// A stop that can run.
pub(crate) struct Arrival {
    pub cause: ArrivalCause,
    pub state: State,
    pub input: InputReference,
    /// How often the stop has missed a part of an input that `state` does not carry.
    pub input_request_count: usize,
    /// Whether the home runs the program ahead, and so sends the parts of the input by itself.
    pub is_predicted: bool,
    /// How often a write has outdated a run of the stop on a worker.
    pub conflict_count: u8,
    /// How often the stop has waited for the disk.
    pub load_count: u8,
    pub arrival_time: Timestamp,
    /// Only for stop 0 of a call.
    pub start_deadline: Option<StartDeadline>,
    pub(super) was_parked: bool,
    reservation: Reservation,
}

impl Arrival {
    pub(crate) fn new(cause: ArrivalCause, state: State, context: &Context) -> Self {
        Self {
            cause,
            reservation: context.memory.inbox.reserve(ITEM_BYTES + measure_state(&state)),
            state,
            input: match cause {
                ArrivalCause::Launch(_) => InputReference::Absent,
                ArrivalCause::Transfer { token, .. } => token.transfer.get_input(),
            },
            input_request_count: 0,
            is_predicted: false,
            conflict_count: 0,
            load_count: 0,
            arrival_time: context.now,
            start_deadline: None,
            was_parked: false,
        }
    }

    /// Whether dropping the arrival loses nothing that an earlier run of the stop has obtained.
    pub(crate) fn is_unchanged(&self) -> bool {
        self.conflict_count == 0
            && self.input_request_count == 0
            && (self.input.is_carried() || self.state.input.is_empty())
    }

    pub(crate) fn has_missed_start_deadline(&self, context: &Context) -> bool {
        self.start_deadline.is_some_and(|deadline| deadline.has_passed(context.get_unix_time()))
    }

    /// Whether the stop must wait for its job to be resumed. A call expires during a pause too.
    pub(crate) fn is_suspended(&self, job_flags: &JobFlags, context: &Context) -> bool {
        match &self.cause {
            ArrivalCause::Launch(program) => {
                job_flags.is_paused(program.job) && !self.has_missed_start_deadline(context)
            }
            ArrivalCause::Transfer { token, .. } => job_flags.suspends(&token.transfer),
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        ITEM_BYTES + measure_state(&self.state)
    }

    /// Counts the state against `pool` instead of its present one.
    pub(crate) fn move_to_pool(&mut self, pool: &Pool) {
        self.reservation = pool.reserve(self.memory_bytes());
    }

    pub(crate) fn add_input_part(&mut self, part: InputPart) {
        self.reservation.grow(part.bytes.len());
        self.state.input_parts.push(part);
        self.input_request_count += 1;
    }

    pub(crate) fn add_predicted_parts(&mut self, parts: Vec<InputPart>) {
        self.reservation.grow(parts.iter().map(|part| part.bytes.len()).sum());
        self.state.input_parts.extend(parts);
        self.is_predicted = true;
    }

    /// Whether the stop has needed a part of its input that the previous one did not pass on.
    pub(crate) fn has_received_part(&self) -> bool {
        self.state.input_parts.iter().any(InputPart::is_new)
    }

    pub(crate) fn set_input(&mut self, input: Bytes) {
        self.reservation.grow(input.len());
        (self.state.input, self.state.input_parts) = (input, Vec::new());
    }

    pub(crate) fn get_program(&self) -> ProgramKey {
        match self.cause {
            ArrivalCause::Launch(program) => program,
            ArrivalCause::Transfer { token, .. } => token.transfer.program,
        }
    }

    /// Whether the stop is at a partition.
    pub(crate) fn is_hop(&self) -> bool {
        matches!(self.cause, ArrivalCause::Transfer { token, .. } if matches!(token.transfer.kind, TransferKind::Hop { .. }))
    }

    /// Whether the arrival is the result of a program, at its home.
    pub(crate) fn is_result(&self) -> bool {
        matches!(self.cause, ArrivalCause::Transfer { token, .. } if matches!(token.transfer.kind, TransferKind::Result(_)))
    }

    pub(crate) fn is_transfer(&self, id: TransferId) -> bool {
        matches!(self.cause, ArrivalCause::Transfer { token, .. } if token.id == id)
    }

    /// The id under which the stop can wait for a lock. Stop 0 cannot.
    pub(crate) fn get_attempt_id(&self) -> AttemptId {
        match self.cause {
            ArrivalCause::Launch(program) => program.get_attempt_id(0),
            ArrivalCause::Transfer { token, .. } => token.transfer.get_attempt_id(),
        }
    }

    pub(crate) fn get_queue_key(&self) -> QueueKey {
        match self.cause {
            ArrivalCause::Launch(program) => program.get_queue_key(),
            ArrivalCause::Transfer { token, .. } => token.transfer.queue,
        }
    }
}
