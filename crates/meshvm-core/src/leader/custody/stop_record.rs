//! Proposes the log records of stops and results, and acts on them once they are committed.

use bytes::Bytes;
use meshvm_protocol::Status;

use super::Custody;
use crate::context::Context;
use crate::error::Result;
use crate::leader::services::LeaderServices;
use crate::leader::tail::{Completion, Inbound, Proposal, StopCompletion, Successor, Tail};
use crate::metrics::ProgramEnd;
use crate::state::{Command, Shard, StopRecord, split_trace};
use crate::store::{LinkId, Memtable, keys};
use crate::token::{LinkLocation, ProgramKey, measure_state};
use crate::wire::{Acknowledgement, Body, CommittedStop, CustodyMessage, DelegateMessage, PreparedStop};

/// A stop that has run to its end, here or at a delegate.
pub(crate) struct FinishedStop {
    /// `None` for stop 0.
    pub inbound: Option<Inbound>,
    pub stop: PreparedStop,
    pub writes: Memtable,
    /// An atomic stop has this instead of `writes`.
    pub footprint: Option<Bytes>,
    pub successor: Successor,
    pub is_forwarded: bool,
}

pub(crate) fn propose_stop(
    FinishedStop { inbound, stop, writes, footprint, successor, is_forwarded }: FinishedStop,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<()> {
    let PreparedStop { destination, mut outbound, link, superseded_link } = stop;
    outbound.clock = tail.get_cuts().clock.max(inbound.map_or(0, |inbound| inbound.transfer.clock));
    context.counters.link_bytes_proposed += link.len() as u64;
    let state_bytes = if let Successor::Local(state, _) = &successor { measure_state(state) } else { 0 };
    let write_bytes = 2 * writes.memory_bytes() + footprint.as_ref().map_or(0, Bytes::len);
    let held_bytes = size_of::<Completion>() + state_bytes + link.len() + write_bytes;
    let reservation = Some(context.memory.uncommitted_stops.reserve(held_bytes));
    let completion =
        Completion::Stop(StopCompletion { inbound, destination, outbound, successor, is_forwarded, superseded_link });
    tail.propose(Proposal { writes, completion, reservation, decision_clock: None }, shard, context, |entry, writes| {
        Command::Stop(StopRecord {
            inbound: inbound.map(|inbound| inbound.id),
            destination,
            outbound,
            writes,
            link: entry.add_payload(&link),
            footprint: footprint.as_ref().map(|footprint| entry.add_payload(footprint)),
        })
    })
}

/// `writes` are empty, or have the combined value of the job. An entry logs only the last such value. Without `inbound`, the
/// result replaces the queued launch.
pub(crate) fn propose_result(
    inbound: Option<Inbound>,
    (program, status): (ProgramKey, Status),
    packed_outcome: &Bytes,
    writes: Memtable,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<()> {
    let held_bytes = size_of::<Completion>() + packed_outcome.len() + 2 * writes.memory_bytes();
    let reservation = Some(context.memory.uncommitted_stops.reserve(held_bytes));
    let value_bytes = (!writes.is_empty()).then(|| writes.memory_bytes());
    let end = ProgramEnd::new(status, split_trace(packed_outcome).1, context.get_unix_time());
    let proposal =
        Proposal { writes, completion: Completion::Result(inbound, program, end), reservation, decision_clock: None };
    tail.propose(proposal, shard, context, |entry, _| {
        let outcome = entry.add_payload(packed_outcome);
        match inbound {
            Some(inbound) => Command::Result { inbound: inbound.id, program, status, outcome },
            None => Command::LocalResult { program, status, outcome },
        }
    })?;
    if let Some(value_bytes) = value_bytes {
        tail.defer_write(keys::encode_combined_value(program.job), value_bytes);
    }
    Ok(())
}

impl Custody {
    pub(crate) fn complete_stop(
        &mut self,
        mut stop: StopCompletion,
        sequence: u64,
        link_index: u64,
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        stop.outbound.link_index = link_index;
        let key = (stop.destination, sequence);
        let is_delegated = matches!(stop.successor, Successor::Delegate(_));
        match stop.successor {
            Successor::Local(state, preview_node) => {
                self.outbox.offer(key, stop.outbound, state, preview_node, services, context)
            }
            Successor::Delegate(Inbound { id, holder, .. }) => {
                context.counters.fetched_stops_committed += 1;
                let token = self.outbox.delegate(key, stop.outbound, Some((holder, id)), context);
                let committed = CommittedStop { inbound: id, destination: stop.destination, token };
                self.delegated_stops.entry(holder).or_default().push(committed);
            }
        }
        if let Some(LinkLocation { shard, index }) = stop.superseded_link {
            let ProgramKey { home, serial, .. } = stop.outbound.program;
            context.send_to_leader(shard, CustodyMessage::DropLink(LinkId { index, home, serial }));
        }
        let Some(inbound) = stop.inbound else { return };
        context.counters.stops_committed += u64::from(!stop.is_forwarded);
        // A delegate gets the next token instead of an acknowledgement.
        let holder = if is_delegated { context.get_presumed_leader(inbound.id.source) } else { inbound.holder };
        self.acknowledge_inbound(Inbound { holder, ..inbound }, context);
    }

    /// Sends each delegate the next tokens of its committed stops.
    pub(crate) fn confirm_delegated_stops(&mut self, context: &mut Context) {
        for (delegate, stops) in self.delegated_stops.drain() {
            context.send(delegate, Body::Delegate(self.shard, DelegateMessage::Committed(stops)));
        }
    }

    /// Tells the custodian, and its delegate if there is one, that this shard has committed the transfer.
    pub(crate) fn acknowledge_inbound(&mut self, inbound: Inbound, context: &mut Context) {
        self.inbox.remove_admission(inbound.id);
        let acknowledgement = Acknowledgement { destination: self.shard, id: inbound.id };
        let custodian = context.get_presumed_leader(inbound.id.source);
        context.add_acknowledgement(custodian, acknowledgement);
        if inbound.holder != custodian {
            context.add_acknowledgement(inbound.holder, acknowledgement);
        }
    }
}
