//! Proposes the log records of stops and results, and acts on them once they are committed.

use bytes::Bytes;
use meshvm_protocol::Status;

use super::inbox::{Arrival, Origin};
use crate::context::Context;
use crate::leader::Leader;
use crate::leader::tail::{Completion, Inbound, StopCompletion, Successor};
use crate::locks::Footprint;
use crate::state::{Command, StopRecord};
use crate::stop::{Attempt, Ending, PreparedStop, Tracer};
use crate::store::{LinkId, Memtable, encode_writes};
use crate::token::{LinkLocation, ProgramKey, TransferKind, measure_state};
use crate::wire::{Acknowledgement, Body, CustodyMessage, FetchMessage};

impl Leader {
    /// Proposes a stop that ran here, and returns the size of its new image. A plain stop's `footprint` has only
    /// writes.
    pub(crate) fn propose_ending(
        &mut self,
        arrival: Arrival,
        mut attempt: Option<Attempt>,
        mut footprint: Footprint,
        mut ending: Ending,
        context: &mut Context,
    ) -> usize {
        let (writes, footprint) = match &mut attempt {
            Some(attempt) => {
                (Memtable::default(), self.grant_locks(&arrival, attempt, footprint, &mut ending, context))
            }
            None => (std::mem::take(&mut footprint.writes), None),
        };
        let has_waited = self.remove_waiter(arrival.get_attempt_id(), context);
        if let Some(attempt) = &mut attempt {
            attempt.has_waited |= has_waited;
        }
        let (predecessor, inbound) = match &arrival.origin {
            Origin::Launch(_) => (None, None),
            Origin::Transfer { token, holder } => {
                (Some((token, &arrival.state.image[..])), Some(Inbound { id: token.id, holder: *holder }))
            }
        };
        let tracer = Tracer { inbound: predecessor, epoch: self.epoch, context };
        let (stop, state) = PreparedStop::new(arrival.get_program(), &tracer, arrival.input, ending, attempt);
        let image_bytes = state.image.len();
        if !writes.is_empty() {
            self.fetches.invalidate(arrival.get_queue_key());
        }
        self.propose_stop(inbound, stop, writes, footprint, Successor::Local(state), context);
        image_bytes
    }

    pub(crate) fn propose_stop(
        &mut self,
        inbound: Option<Inbound>,
        stop: PreparedStop,
        writes: Memtable,
        footprint: Option<Bytes>,
        successor: Successor,
        context: &mut Context,
    ) {
        let PreparedStop { destination, mut outbound, link, superseded_link } = stop;
        outbound.clock = self.cuts.clock;
        context.counters.link_bytes_proposed += link.len() as u64;
        let state_bytes = if let Successor::Local(state) = &successor { measure_state(state) } else { 0 };
        let write_bytes = 2 * writes.memory_bytes() + footprint.as_ref().map_or(0, Bytes::len);
        let held_bytes = size_of::<Completion>() + state_bytes + link.len() + write_bytes;
        let batch = self.proposals.open_batch();
        batch.reservations.push(context.memory.uncommitted_stops.reserve(held_bytes));
        let record = StopRecord {
            inbound: inbound.map(|inbound| inbound.id),
            destination,
            outbound,
            writes: encode_writes(&writes, &mut self.write_buffer),
            link: batch.entry.add_payload(&link),
            footprint: footprint.as_ref().map(|footprint| batch.entry.add_payload(footprint)),
        };
        let completion = StopCompletion { inbound, destination, outbound, successor, superseded_link };
        batch.add(&Command::Stop(record), Completion::Stop(completion));
        self.proposals.expose_writes(writes, context);
    }

    pub(crate) fn complete_stop(
        &mut self,
        mut stop: StopCompletion,
        sequence: u64,
        link_index: u64,
        context: &mut Context,
    ) {
        stop.outbound.link_index = link_index;
        let key = (stop.destination, sequence);
        match stop.successor {
            Successor::Local(state) => {
                if matches!(stop.outbound.kind, TransferKind::Hop { input } if !input.is_carried())
                    && context.congested_queues.contains_key(&stop.outbound.queue)
                    && context.get_presumed_leader(stop.destination) != context.node
                {
                    self.prefetcher.enqueue(key);
                }
                self.outbox.offer(key, stop.outbound, state, context)
            }
            Successor::Delegate(Inbound { id, holder }) => {
                context.counters.fetched_stops_committed += 1;
                let next_token = self.outbox.delegate(key, stop.outbound, context);
                let message = FetchMessage::Committed { destination: stop.destination, token: next_token };
                context.send(holder, Body::Fetch { shard: self.shard, id, message });
            }
        }
        let Some(inbound) = stop.inbound else { return };
        context.counters.stops_committed += 1;
        self.acknowledge_inbound(inbound, context);
        if let Some(LinkLocation { shard, index }) = stop.superseded_link {
            let ProgramKey { home, serial, .. } = stop.outbound.program;
            context.send_to_leader(shard, CustodyMessage::DropLink(LinkId { index, home, serial }));
        }
    }

    pub(crate) fn propose_result(
        &mut self,
        inbound: Inbound,
        program: ProgramKey,
        status: Status,
        packed_outcome: &Bytes,
        context: &Context,
    ) {
        let held_bytes = size_of::<Completion>() + packed_outcome.len();
        let batch = self.proposals.open_batch();
        batch.reservations.push(context.memory.uncommitted_stops.reserve(held_bytes));
        let outcome = batch.entry.add_payload(packed_outcome);
        batch.add(&Command::Result { inbound: inbound.id, program, status, outcome }, Completion::Result(inbound));
    }

    /// Tells the custodian, and its delegate if there is one, that this shard has committed the transfer.
    pub(crate) fn acknowledge_inbound(&mut self, inbound: Inbound, context: &mut Context) {
        self.inbox.remove_admission(inbound.id);
        let acknowledgement = Acknowledgement { destination: self.shard, id: inbound.id };
        let custodian = context.get_presumed_leader(inbound.id.source);
        context.receipts.entry(custodian).or_default().acknowledgements.push(acknowledgement);
        if inbound.holder != custodian {
            context.receipts.entry(inbound.holder).or_default().acknowledgements.push(acknowledgement);
        }
    }
}
