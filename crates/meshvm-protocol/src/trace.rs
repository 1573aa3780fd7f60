//! The trace of a program: a few bytes per stop, which travel with its state and are stored with its result.
//!
//! A trace is its start time followed by its entries. No result, gas charge or VM image depends on it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, LockWait, NodeId, ShardId};

/// A trace that exceeds this length loses its middle.
const TRACE_BYTES_MAX: usize = 4096;
/// The length of the beginning and of the end that then remain, at least.
const KEPT_BYTES: usize = 1024;
const MICROSECONDS_PER_TICK: i64 = 100;
const START_TIME_BYTES: usize = size_of::<u64>();

/// A committed stop, or the arrival of the result at the home shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceEntry<'a> {
    pub stop_index: u32,
    /// The node that executed the stop.
    pub node: NodeId,
    /// The epoch in which the stop's shard committed it.
    pub epoch: Epoch,
    /// The epoch of the previous stop's shard when it handed the program on; 0 for stop 0.
    pub source_epoch: Epoch,
    /// The program's total at the end of the stop.
    pub gas_used: u64,
    /// The program's total at the end of the stop.
    pub write_count: u64,
    #[serde(borrow)]
    pub exit: StopExit<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopExit<'a> {
    /// To this partition.
    Hop(&'a str),
    /// The program has ended, and its result goes to the home shard.
    Finish,
    /// The entry records that the home shard has stored the result.
    Store,
}

/// Appends `entry`, made at `unix_microseconds`, to the trace that is `buffer[start..]`, which may be empty.
pub fn append_trace_entry(buffer: &mut Vec<u8>, start: usize, unix_microseconds: u64, entry: &TraceEntry<'_>) {
    if buffer.len() == start {
        buffer.extend_from_slice(&unix_microseconds.to_le_bytes());
    }
    let start_time = buffer[start..].first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
    // The clocks of two nodes differ, so the offset is signed.
    let offset = unix_microseconds.wrapping_sub(start_time) as i64 / MICROSECONDS_PER_TICK;
    postcard::to_io(&(offset, entry), &mut *buffer).expect("an entry is serializable");
    if buffer.len() - start > TRACE_BYTES_MAX {
        let length = buffer.len() - start;
        let ends: Vec<_> = iterate_entries(&buffer[start..]).map(|(.., rest_length)| length - rest_length).collect();
        let gap_start = ends.iter().find(|&&end| end >= KEPT_BYTES);
        let gap_end = ends.iter().rfind(|&&end| length - end >= KEPT_BYTES);
        if let Some((gap_start, gap_end)) = gap_start.zip(gap_end).filter(|(gap_start, gap_end)| gap_start < gap_end) {
            buffer.drain(start + gap_start..start + gap_end);
        }
    }
}

/// Returns the entries of `trace` with their Unix times in microseconds, up to the first malformed one.
pub fn read_trace(trace: &[u8]) -> impl Iterator<Item = (u64, TraceEntry<'_>)> {
    iterate_entries(trace).map(|(time, entry, _)| (time, entry))
}

/// Also yields the number of bytes after each entry.
fn iterate_entries(trace: &[u8]) -> impl Iterator<Item = (u64, TraceEntry<'_>, usize)> {
    let (start_time, mut rest) = trace.split_first_chunk().unwrap_or((&[0; START_TIME_BYTES], &[]));
    std::iter::from_fn(move || {
        let ((offset, entry), after) = postcard::take_from_bytes::<(i64, TraceEntry<'_>)>(rest).ok()?;
        rest = after;
        Some((
            u64::from_le_bytes(*start_time).wrapping_add_signed(offset.wrapping_mul(MICROSECONDS_PER_TICK)),
            entry,
            rest.len(),
        ))
    })
}

/// The steps by which a client finds a program. They read a leader's state without a quorum, and change nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TraceRequest {
    /// To the home shard. Searches one page of the unfinished programs, from `first_serial`, and returns `Unfinished`.
    FindUnfinished { program_id: String, first_serial: u64 },
    /// To the home shard. Searches one page of the results, from `first_index`. Returns `Finished`, `NextIndex` or
    /// `NotFound`.
    FindResult { program_id: String, first_index: u64 },
    /// To any shard. Returns `Transfer` with the latest that it holds of these programs, or `NotFound`.
    FindTransfer { home: ShardId, serials: Vec<u64> },
    /// Returns `Link` or `NotFound`.
    ReadLink { home: ShardId, serial: u64, index: u64 },
    /// To the destination of a transfer. Returns `Wait`, or `NotFound` if the shard has committed it.
    DescribeWait { source: ShardId, sequence: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TraceResponse {
    /// If the job has the program, the serials of the unfinished programs, of any job, that have its id.
    Unfinished {
        serials: Vec<u64>,
        is_queued: bool,
        next_serial: Option<u64>,
    },
    Finished {
        packed_outcome: Bytes,
        trace: Bytes,
    },
    NextIndex(u64),
    Transfer(TransferLocation),
    /// The trace after the link's stop is the first `kept_bytes` of the trace of `previous`, followed by `suffix`.
    Link {
        previous: Option<(ShardId, u64)>,
        kept_bytes: usize,
        suffix: Bytes,
    },
    Wait(StopWait),
    NotFound,
}

/// An entry of a shard's outbox. A later transfer of a program compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferLocation {
    pub attempt: u32,
    pub stop_index: u32,
    pub serial: u64,
    pub source: ShardId,
    pub link_index: u64,
    pub destination: ShardId,
    pub sequence: u64,
}

/// What a transfer is waiting for at its destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopWait {
    /// The destination has not seen it.
    Delivery,
    /// The destination has no room for the state, or has requested it.
    State,
    /// The job's module is being fetched.
    Module,
    /// The stop has requested a part of the program's input from the home shard.
    Input,
    /// The partition is running another stop, or is about to. This many more are ahead in its queue.
    Partition(u64),
    Lock(LockWait),
    /// The stop is long, and has used this much of the program's gas in total.
    Execution(u64),
    /// The stop was abandoned, because too many long stops were running.
    Memory,
    /// The stop has run, and its record is being replicated.
    Commit,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_trace_is_bounded_and_keeps_its_beginning_and_its_end() {
        for partition in ["p".to_owned(), "p".repeat(crate::PARTITION_BYTES_MAX)] {
            let mut buffer = b"image".to_vec();
            for stop_index in 0..1000 {
                let (node, epoch, exit) = (NodeId(1), Epoch(2), StopExit::Hop(&partition));
                let entry =
                    TraceEntry { stop_index, node, epoch, source_epoch: epoch, gas_used: 5, write_count: 0, exit };
                append_trace_entry(&mut buffer, 5, 900_000 - 100 * u64::from(stop_index), &entry);
                assert!(buffer.len() - 5 <= TRACE_BYTES_MAX && buffer.starts_with(b"image"));
            }
            let entries: Vec<_> = read_trace(&buffer[5..]).map(|(time, entry)| (time, entry.stop_index)).collect();
            assert!(entries.starts_with(&[(900_000, 0), (899_900, 1)]));
            assert!(entries.ends_with(&[(800_200, 998), (800_100, 999)]));
            assert_eq!(entries.windows(2).filter(|pair| pair[1].1 != pair[0].1 + 1).count(), 1);
        }
    }
}
