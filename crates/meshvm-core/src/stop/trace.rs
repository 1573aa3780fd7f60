//! The last trailer of every image and outcome that travels: the program's trace, then its length.
//!
//! It is hashed and rebuilt with the state. A link logs only the entry that its stop appended.

use bytes::Bytes;
use meshvm_protocol::{Epoch, StopExit, TraceEntry, Usage, append_trace_entry};

use crate::context::Context;
use crate::token::FencingToken;

type Length = u16;

/// Returns what precedes the trace, and the trace. Both are empty for the empty image of a launch.
pub(crate) fn split_trace(bytes: &[u8]) -> (&[u8], &[u8]) {
    let Some((rest, length)) = bytes.split_last_chunk() else { return (&[], &[]) };
    rest.split_at(rest.len().saturating_sub(Length::from_le_bytes(*length).into()))
}

pub(crate) fn strip_trace(bytes: &Bytes) -> Bytes {
    bytes.slice(..split_trace(bytes).0.len())
}

/// Ends the trace that is `buffer[start..]`.
pub(crate) fn close_trace(buffer: &mut Vec<u8>, start: usize) {
    buffer.extend_from_slice(&((buffer.len() - start) as Length).to_le_bytes());
}

/// Adds one entry to the trace with which a program arrived.
pub(crate) struct Tracer<'a> {
    /// The inbound token and the image or outcome that came with it; `None` for stop 0.
    pub inbound: Option<(&'a FencingToken, &'a [u8])>,
    /// The epoch of the leader that commits the entry.
    pub epoch: Epoch,
    pub context: &'a Context,
}

impl Tracer<'_> {
    /// Returns `body` followed by the extended trace.
    pub(crate) fn append_to(&self, body: &[u8], usage: Usage, exit: StopExit<'_>) -> Bytes {
        /// Above the length of an entry with a short partition name.
        const ENTRY_CAPACITY: usize = 64;
        let (token, trace) = self.inbound.map_or((None, &[][..]), |(token, image)| (Some(token), split_trace(image).1));
        let entry = TraceEntry {
            stop_index: token.map_or(0, |token| token.transfer.get_next_stop_index()),
            node: self.context.node,
            epoch: self.epoch,
            source_epoch: token.map_or(Epoch(0), |token| token.source_epoch),
            gas_used: usage.gas_used,
            write_count: usage.write_count,
            exit,
        };
        let mut buffer = Vec::with_capacity(body.len() + trace.len() + ENTRY_CAPACITY);
        buffer.extend_from_slice(body);
        buffer.extend_from_slice(trace);
        let unix_time = self.context.config.clock_origin + self.context.now.0;
        append_trace_entry(&mut buffer, body.len(), unix_time.as_micros() as u64, &entry);
        close_trace(&mut buffer, body.len());
        buffer.into()
    }

    /// Returns what the home shard stores as the result.
    pub(crate) fn finish_trace(&self, packed_outcome: &[u8]) -> Bytes {
        self.append_to(packed_outcome, Usage::default(), StopExit::Store)
    }
}
