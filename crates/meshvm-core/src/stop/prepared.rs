//! Turns the end of a stop into its link and its outbound transfer.

use meshvm_protocol::{AttemptSummary, Outcome, ProgramResult, StopExit, Usage};
use meshvm_vm::{State, Summary, read_output, read_summary};

use super::{Attempt, StopMode, Tracer};
use crate::state::link::{Predecessor, build_link};
use crate::token::{InputReference, ProgramKey, QueueKey, Transfer, TransferKind, hash_state, measure_state};
use crate::wire::PreparedStop;

/// A chain that a checkpoint replaces is collected at once if its links may be this large, or if the program has
/// made this many stops. Other links wait for the program's result, which costs no message per link.
const EARLY_COLLECTION_BYTES_MIN: usize = 8 << 10;
const EARLY_COLLECTION_STOP_COUNT_MIN: u32 = 64;
/// The deltas of a chain that ends in a result may add up to this.
const RESULT_CHAIN_BYTES_MAX: usize = 32 << 10;

pub(crate) enum Ending {
    Hopped(State),
    Finished(Outcome),
}

fn summarize(state: &State) -> Summary<'_> {
    read_summary(&state.image).expect("the VM reads the image that it wrote")
}

impl Ending {
    pub(crate) fn get_usage(&self) -> Usage {
        match self {
            Self::Hopped(state) => summarize(state).usage,
            Self::Finished(outcome) => outcome.usage,
        }
    }

    pub(crate) fn read_output(&self) -> String {
        match self {
            Self::Hopped(state) => read_output(&state.image).unwrap_or_default(),
            Self::Finished(outcome) => outcome.output.clone(),
        }
    }
}

impl PreparedStop {
    /// `input` is that of the inbound state. Also returns the outbound state.
    pub(crate) fn new(
        program: ProgramKey,
        tracer: &Tracer<'_>,
        input: InputReference,
        ending: Ending,
        mut attempt: Option<Attempt>,
    ) -> (Self, State) {
        let (inbound, map, usage) = (tracer.inbound, &tracer.context.map, ending.get_usage());
        let is_forwarded = tracer.mode == StopMode::Forwarded;
        let is_joined = tracer.mode == StopMode::Joined;
        let stop_index = inbound.map_or(0, |(token, _)| {
            if is_forwarded || is_joined { token.transfer.stop_index } else { token.transfer.get_next_stop_index() }
        });
        let (mut state, destination, queue, kind, inbound) = match ending {
            Ending::Hopped(state) => {
                let input = input.derive_next(&state.input);
                let (destination, queue, kind) = match summarize(&state) {
                    Summary { child_count: Some(_), .. } => {
                        (program.home, program.get_queue_key(), TransferKind::Fork { input })
                    }
                    Summary { has_partition: false, .. } => {
                        (program.home, program.get_queue_key(), TransferKind::Join { input })
                    }
                    Summary { partition, .. } => (
                        map.locate_partition(partition),
                        QueueKey::hash(partition.as_bytes()),
                        TransferKind::Hop { input },
                    ),
                };
                (state, destination, queue, kind, inbound)
            }
            Ending::Finished(mut outcome) => {
                if let Some(attempt) = &mut attempt {
                    attempt.total_gas = attempt.total_gas.saturating_add(outcome.usage.gas_used);
                    outcome.attempts =
                        Some(AttemptSummary { attempt_count: attempt.number, total_gas_used: attempt.total_gas });
                }
                let state = State { image: ProgramResult::pack_outcome(&outcome), ..State::default() };
                // A result continues a chain of small links, so that it need not log the trace again.
                let inbound = inbound.filter(|(_, image)| image.len() < EARLY_COLLECTION_BYTES_MIN);
                (state, program.home, program.get_queue_key(), TransferKind::Result(outcome.status), inbound)
            }
        };
        let is_result = matches!(kind, TransferKind::Result(_));
        let exit = match kind {
            _ if is_forwarded => StopExit::Forward,
            TransferKind::Hop { .. } if is_joined => StopExit::Join(Some(summarize(&state).partition)),
            TransferKind::Hop { .. } => StopExit::Hop(summarize(&state).partition),
            TransferKind::Join { .. } => StopExit::Join(None),
            TransferKind::Fork { .. } => {
                let Summary { fork_count, child_count, .. } = summarize(&state);
                StopExit::Fork { call_index: fork_count - 1, child_count: child_count.unwrap_or(0) }
            }
            _ => StopExit::Finish,
        };
        let atomic_image = attempt.as_ref().map(|attempt| attempt.append_to(&state.image));
        state.image = tracer.append_to(atomic_image.as_deref().unwrap_or(&state.image), usage, exit);
        let state_bytes = measure_state(&state);
        let predecessor =
            inbound.map(|(token, image)| Predecessor { link: token.get_link(), image, chain: token.transfer.chain });
        let allowance_bytes = if is_result { RESULT_CHAIN_BYTES_MAX } else { state_bytes };
        let (link, chain) = build_link(predecessor, &state.image, allowance_bytes);
        let is_long_program = stop_index >= EARLY_COLLECTION_STOP_COUNT_MIN;
        let superseded_link = inbound
            .filter(|(_, image)| {
                chain.delta_count == 0 && (is_long_program || image.len() >= EARLY_COLLECTION_BYTES_MIN)
            })
            .map(|(token, _)| token.get_link());
        let state_hash = hash_state(&state);
        let outbound = Transfer {
            program,
            attempt: attempt.map_or(0, |attempt| attempt.number),
            stop_index,
            kind,
            queue,
            state_hash,
            state_bytes: state_bytes as u32,
            chain,
            link_index: 0,
            clock: 0,
        };
        (Self { destination, outbound, link, superseded_link }, state)
    }
}
