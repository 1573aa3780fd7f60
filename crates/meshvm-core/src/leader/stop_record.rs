//! Turns the end of a stop into its log record, and acts on the record once it is committed.

use bytes::Bytes;
use meshvm_protocol::{NodeId, Outcome, ProgramResult, ShardId, Status};
use meshvm_vm::State;

use super::Leader;
use super::inbox::{Arrival, Origin};
use super::proposals::{Completion, Inbound, StopCompletion};
use crate::context::Context;
use crate::message::{Acknowledgement, CustodyMessage};
use crate::state::link::{Predecessor, build_link};
use crate::state::{Command, StopRecord, encode_writes};
use crate::store::{LinkId, Memtable};
use crate::token::{FencingToken, QueueKey, Transfer, TransferKind, hash_state, measure_state};

/// A chain that a checkpoint replaces is collected at once if its links may be this large, or if the program has
/// made this many stops. Other links wait for the program's result, which costs no message per link.
const EARLY_COLLECTION_BYTES_MIN: usize = 8 << 10;
const EARLY_COLLECTION_STOP_COUNT_MIN: u32 = 64;

pub(super) enum Ending {
    Hopped { state: State, destination: ShardId, queue: QueueKey },
    Finished(Outcome),
}

impl Leader {
    /// Returns the size of the new image.
    pub(super) fn propose_stop(
        &mut self,
        arrival: Arrival,
        writes: Memtable,
        ending: Ending,
        context: &mut Context,
    ) -> usize {
        let program = arrival.get_program();
        let (token, inbound) = match arrival.origin {
            Origin::Launch(_) => (None, None),
            Origin::Transfer { token, custodian } => (Some(token), Some(Inbound { id: token.id, custodian })),
        };
        let (state, destination, queue, kind) = match ending {
            Ending::Hopped { state, destination, queue } => {
                let kind = TransferKind::Hop { has_input: !state.input.is_empty() };
                (state, destination, queue, kind)
            }
            Ending::Finished(outcome) => {
                let state = State { image: ProgramResult::pack_outcome(&outcome), input: Bytes::new() };
                (state, program.home, program.get_queue_key(), TransferKind::Result(outcome.status))
            }
        };
        let (state_bytes, image_bytes) = (measure_state(&state), state.image.len());
        let hop_token = token.filter(|_| matches!(kind, TransferKind::Hop { .. }));
        let predecessor = hop_token.map(|token| Predecessor {
            shard: token.id.source,
            image: &arrival.state.image,
            chain: token.transfer.chain,
        });
        let (link, chain) = build_link(predecessor, &state.image, state_bytes);
        let stop_index = token.map_or(0, |token| token.transfer.stop_index.saturating_add(1));
        let outbound = Transfer {
            program,
            stop_index,
            kind,
            queue,
            state_hash: hash_state(&state),
            state_bytes: state_bytes as u32,
            chain,
        };

        let is_worth_collecting =
            arrival.state.image.len() >= EARLY_COLLECTION_BYTES_MIN || stop_index >= EARLY_COLLECTION_STOP_COUNT_MIN;
        let superseded_link = hop_token.filter(|_| chain.delta_count == 0 && is_worth_collecting).map(|token| {
            (
                token.id.source,
                LinkId { home: program.home, serial: program.serial, stop_index: token.transfer.stop_index },
            )
        });

        context.counters.link_bytes_proposed += link.len() as u64;
        let batch = self.proposals.open_batch();
        let held_bytes = size_of::<StopCompletion>() + state_bytes + link.len() + 2 * writes.memory_bytes();
        batch.reservations.push(context.memory.uncommitted_stops.reserve(held_bytes));
        let record = StopRecord {
            inbound: token.map(|token| token.id),
            destination,
            outbound,
            writes: encode_writes(&writes, &mut self.write_buffer),
            link: batch.entry.add_payload(&link),
        };
        let completion = StopCompletion { inbound, destination, outbound, state, superseded_link };
        batch.add(&Command::Stop(record), Completion::Stop(completion));
        batch.overlay.absorb(writes);
        image_bytes
    }

    pub(super) fn complete_stop(&mut self, stop: StopCompletion, sequence: u64, context: &mut Context) {
        if let Some(inbound) = stop.inbound {
            context.counters.stops_committed += 1;
            self.acknowledge_inbound(inbound, context);
        }
        self.outbox.offer((stop.destination, sequence), stop.outbound, stop.state, context);
        if let Some((shard, link)) = stop.superseded_link {
            context.send_to_leader(shard, CustodyMessage::DropLink(link));
        }
    }

    pub(super) fn propose_result(
        &mut self,
        token: FencingToken,
        custodian: NodeId,
        status: Status,
        packed_outcome: &Bytes,
        context: &Context,
    ) {
        let batch = self.proposals.open_batch();
        batch
            .reservations
            .push(context.memory.uncommitted_stops.reserve(size_of::<Completion>() + packed_outcome.len()));
        let outcome = batch.entry.add_payload(packed_outcome);
        let command = Command::Result { inbound: token.id, program: token.transfer.program, status, outcome };
        batch.add(&command, Completion::Result(Inbound { id: token.id, custodian }));
    }

    /// Tells the custodian that this shard has committed the transfer.
    pub(super) fn acknowledge_inbound(&mut self, inbound: Inbound, context: &mut Context) {
        let custodian = self.inbox.forget(inbound.id).unwrap_or(inbound.custodian);
        let acknowledgement = Acknowledgement { destination: self.shard, id: inbound.id };
        context.receipts.entry(custodian).or_default().acknowledgements.push(acknowledgement);
    }
}
