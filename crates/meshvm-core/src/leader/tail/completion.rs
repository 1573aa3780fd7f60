//! What a leader does once a command is committed.

use bytes::Bytes;
use meshvm_protocol::{JobNumber, NodeId, Response, ShardId};
use meshvm_vm::State;

use crate::io::RequestId;
use crate::metrics::ProgramEnd;
use crate::state::Decision;
use crate::token::{AttemptId, FencingToken, LinkLocation, ProgramKey, Transfer, TransferId};
use crate::wire::{Body, CommitQuery};

/// A transfer that a command consumes, and the node that offered it.
#[derive(Clone, Copy)]
pub(crate) struct Inbound {
    pub id: TransferId,
    pub holder: NodeId,
    pub transfer: Transfer,
}

impl Inbound {
    pub(crate) fn new(token: &FencingToken, holder: NodeId) -> Self {
        Self { id: token.id, holder, transfer: token.transfer }
    }
}

/// Who has the state that a stop produced.
pub(crate) enum Successor {
    /// With the node that was sent a preview of it.
    Local(State, Option<NodeId>),
    /// The holder of the stop's inbound transfer.
    Delegate(Inbound),
}

pub(crate) struct StopCompletion {
    pub inbound: Option<Inbound>,
    pub destination: ShardId,
    pub outbound: Transfer,
    pub successor: Successor,
    /// No stop has run (see `StopMode::Forwarded`).
    pub is_forwarded: bool,
    pub superseded_link: Option<LinkLocation>,
}

pub(crate) struct DecisionCompletion {
    pub inbound: Inbound,
    pub decision: Decision,
    pub is_final: bool,
    pub end: ProgramEnd,
    pub has_waited: bool,
}

#[derive(Default)]
pub(crate) enum Completion {
    #[default]
    Nothing,
    Respond(RequestId, Response),
    Send(NodeId, Box<Body>),
    RespondWithProgress(RequestId, JobNumber),
    Launch {
        /// `None` for a call, which waits for the result.
        request: Option<RequestId>,
        job: JobNumber,
        packed_inputs: Vec<Bytes>,
        new_count: u64,
    },
    Stop(StopCompletion),
    Result(Inbound, ProgramKey, ProgramEnd),
    /// With the parent.
    Fork(Inbound, ProgramKey),
    /// With the parent.
    ChildResult(Inbound, ProgramKey),
    /// With the number of launches.
    CancelLaunches(u64),
    /// With the parent.
    CancelChildren(ProgramKey),
    Wound(AttemptId),
    NotCommitted(CommitQuery, ShardId),
    Decision(DecisionCompletion),
    Release(Inbound),
}

impl Completion {
    /// Returns the program that the command starts or ends at its home.
    pub(super) fn get_home_program(&self) -> Option<ProgramKey> {
        match self {
            Self::Stop(StopCompletion { inbound: None, outbound, .. }) => Some(outbound.program),
            Self::Result(_, program, _) => Some(*program),
            Self::Decision(completion) => Some(completion.decision.program),
            _ => None,
        }
    }

    /// Returns the transfer that the command consumes.
    pub(super) fn get_inbound(&self) -> Option<&Inbound> {
        match self {
            Self::Stop(stop) => stop.inbound.as_ref(),
            Self::Result(inbound, ..)
            | Self::Fork(inbound, _)
            | Self::ChildResult(inbound, _)
            | Self::Release(inbound)
            | Self::Decision(DecisionCompletion { inbound, .. }) => Some(inbound),
            _ => None,
        }
    }
}
