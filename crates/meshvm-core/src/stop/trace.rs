//! Appends the entry of one stop to a program's trace (see `state::trailer`).

use bytes::Bytes;
use meshvm_protocol::{Epoch, ShardId, StopExit, TraceEntry, Usage, append_trace_entry};

use crate::context::Context;
use crate::state::{close_trace, split_trace};
use crate::token::FencingToken;

/// How a shard has handled a hop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StopMode {
    /// It has run the stop on its own partition. The time is measured only for a long stop.
    Direct { running_us: Option<u64> },
    /// This shard has run the stop on its node's cache of the partition.
    Cached(ShardId),
    /// It could not use that cache, and passes the unchanged state to the shard of the partition.
    Forwarded,
    /// The home hands a parked parent on, with the results of its children.
    Joined,
}

impl StopMode {
    pub(crate) const INLINE: Self = Self::Direct { running_us: None };
}

/// Adds one entry to the trace with which a program arrived.
pub(crate) struct Tracer<'a> {
    /// The inbound token and the image or outcome that came with it; `None` for stop 0.
    pub inbound: Option<(&'a FencingToken, &'a [u8])>,
    /// The epoch of the leader that commits the entry.
    pub epoch: Epoch,
    pub context: &'a Context,
    pub mode: StopMode,
}

impl Tracer<'_> {
    /// Returns `body` followed by the extended trace.
    pub(crate) fn append_to(&self, body: &[u8], usage: Usage, exit: StopExit<'_>) -> Bytes {
        /// Above the length of an entry with a short partition name.
        const ENTRY_CAPACITY: usize = 64;
        let (token, trace) = self.inbound.map_or((None, &[][..]), |(token, image)| (Some(token), split_trace(image).1));
        let entry = TraceEntry {
            stop_index: token.map_or(0, |token| match self.mode {
                StopMode::Joined => token.transfer.stop_index,
                _ => token.transfer.get_next_stop_index(),
            }),
            node: self.context.node,
            epoch: self.epoch,
            source_epoch: token.map_or(Epoch(0), |token| token.source_epoch),
            gas_used: usage.gas_used,
            write_count: usage.write_count,
            exit,
            running_us: if let StopMode::Direct { running_us } = self.mode { running_us } else { None },
            caching_shard: if let StopMode::Cached(shard) = self.mode { Some(shard) } else { None },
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
