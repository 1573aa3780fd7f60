//! The trace of a program: a few bytes per stop, which travel with its state and are stored with its result.
//!
//! A trace is its start time followed by its entries. No result, gas charge or VM image depends on it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ChildSummary, Epoch, LockWait, NodeId, ProgramPath, ShardId};

/// A trace that exceeds this length loses its middle, except for the slowest stops there.
const TRACE_BYTES_MAX: usize = 4096;
/// The length of the beginning and of the end that then remain, at least.
const KEPT_BYTES: usize = 1024;
const SLOWEST_STOP_COUNT: usize = 8;
/// Fits one stop between the longest partition names.
const SLOWEST_STOP_BYTES_MAX: usize = 1200;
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
    /// Measured only for long stops.
    #[serde(skip)]
    pub running_us: Option<u64>,
    /// The shard that committed the stop, if it ran on a cache and so not at the shard of its partition.
    #[serde(skip)]
    pub caching_shard: Option<ShardId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopExit<'a> {
    /// To this partition.
    Hop(&'a str),
    /// The program has ended, and its result goes to the home shard.
    Finish,
    /// The entry records that the home shard has stored the result.
    Store,
    /// Encodes the `running_us` of the next entry, so that other entries pay nothing. `read_trace` never yields it.
    RunningTime(u64),
    /// The same for `caching_shard`.
    CachingShard(ShardId),
    /// A shard has passed the program on instead of running the next entry's stop on its cache. This entry has the
    /// `source_epoch` of that stop, and `read_trace` never yields it.
    Forward,
    /// As the first entry: the partitions of the stops do not show their shards. `read_trace` never yields it.
    UnknownShards,
    /// The stop has called `map_parallel`, and the program goes to its home.
    Fork { call_index: u32, child_count: u32 },
    /// The home has handed the program on, to this partition if it has one. The entry has the index of the stop that
    /// forked, and its totals include the children.
    Join(Option<&'a str>),
}

/// Returns the finished `trace` for a cluster that may have another shard count than the one which made it.
pub fn mark_unknown_shards(trace: Bytes) -> Bytes {
    let Some((start_time, entries)) = trace.split_at_checked(START_TIME_BYTES).filter(|_| !has_unknown_shards(&trace))
    else {
        return trace;
    };
    let (stop_index, node, epoch, source_epoch, gas_used, write_count, running_us, caching_shard) = Default::default();
    let exit = StopExit::UnknownShards;
    let entry =
        TraceEntry { stop_index, node, epoch, source_epoch, gas_used, write_count, exit, running_us, caching_shard };
    [start_time, &postcard::to_stdvec(&(0_i64, entry)).expect("an entry is serializable"), entries].concat().into()
}

pub fn has_unknown_shards(trace: &[u8]) -> bool {
    let first_entry = postcard::from_bytes::<(i64, TraceEntry<'_>)>(trace.get(START_TIME_BYTES..).unwrap_or_default());
    first_entry.is_ok_and(|(_, entry)| entry.exit == StopExit::UnknownShards)
}

/// Appends `entry`, made at `unix_microseconds`, to the trace that is `buffer[start..]`, which may be empty.
pub fn append_trace_entry(buffer: &mut Vec<u8>, start: usize, unix_microseconds: u64, entry: &TraceEntry<'_>) {
    if buffer.len() == start {
        buffer.extend_from_slice(&unix_microseconds.to_le_bytes());
    }
    let start_time = buffer[start..].first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
    // The clocks of two nodes differ, so the offset is signed.
    let offset = unix_microseconds.wrapping_sub(start_time) as i64 / MICROSECONDS_PER_TICK;
    let prefixes = [entry.running_us.map(StopExit::RunningTime), entry.caching_shard.map(StopExit::CachingShard)];
    for entry in prefixes.into_iter().flatten().map(|exit| TraceEntry { exit, ..*entry }).chain([*entry]) {
        postcard::to_io(&(offset, entry), &mut *buffer).expect("an entry is serializable");
    }
    if buffer.len() - start > TRACE_BYTES_MAX {
        let shortened = shorten_trace(&buffer[start..]);
        buffer.splice(start.., shortened);
    }
}

/// Keeps the beginning, the end and the slowest stops. A stop needs the entry before it, which has its partition and start.
fn shorten_trace(trace: &[u8]) -> Vec<u8> {
    let mut end = START_TIME_BYTES;
    let locate_entry = |(time, entry, rest_length): (u64, TraceEntry<'_>, usize)| {
        (time, entry.stop_index, std::mem::replace(&mut end, trace.len() - rest_length)..end)
    };
    let entries: Vec<_> = iterate_entries(trace).map(locate_entry).collect();
    let mut is_kept: Vec<_> =
        entries.iter().map(|(.., range)| range.start < KEPT_BYTES || trace.len() - range.end < KEPT_BYTES).collect();
    let kept_bytes: usize =
        entries.iter().zip(&is_kept).filter(|(_, is_kept)| **is_kept).map(|((.., range), _)| range.len()).sum();
    let mut free_bytes = TRACE_BYTES_MAX.saturating_sub(START_TIME_BYTES + kept_bytes).min(SLOWEST_STOP_BYTES_MAX);
    let mut stops: Vec<_> = (1..entries.len()).filter(|&index| entries[index - 1].1 + 1 == entries[index].1).collect();
    stops.sort_by_key(|&index| std::cmp::Reverse(entries[index].0.saturating_sub(entries[index - 1].0)));
    for index in stops.into_iter().take(SLOWEST_STOP_COUNT) {
        let added_bytes: usize =
            (index - 1..=index).filter(|&index| !is_kept[index]).map(|index| entries[index].2.len()).sum();
        if added_bytes <= free_bytes {
            free_bytes -= added_bytes;
            is_kept[index - 1..=index].fill(true);
        }
    }
    let kept_entries = entries.into_iter().zip(is_kept).filter(|(_, is_kept)| *is_kept);
    trace[..START_TIME_BYTES].iter().chain(kept_entries.flat_map(|((.., range), _)| &trace[range])).copied().collect()
}

/// Returns the entries of `trace` with their Unix times in microseconds, up to the first malformed one.
pub fn read_trace(trace: &[u8]) -> impl Iterator<Item = (u64, TraceEntry<'_>)> {
    iterate_entries(trace).map(|(time, entry, _)| (time, entry))
}

/// Also yields the number of bytes after each entry.
fn iterate_entries(trace: &[u8]) -> impl Iterator<Item = (u64, TraceEntry<'_>, usize)> {
    let (start_time, mut rest) = trace.split_first_chunk().unwrap_or((&[0; START_TIME_BYTES], &[]));
    std::iter::from_fn(move || {
        let (mut running_us, mut caching_shard, mut source_epoch) = (None, None, None);
        let (offset, entry) = loop {
            let (offset, entry): (i64, TraceEntry<'_>);
            ((offset, entry), rest) = postcard::take_from_bytes(rest).ok()?;
            match entry.exit {
                StopExit::RunningTime(time) => running_us = Some(time),
                StopExit::CachingShard(shard) => caching_shard = Some(shard),
                StopExit::Forward => source_epoch = Some(entry.source_epoch),
                StopExit::UnknownShards => {}
                StopExit::Hop(_) | StopExit::Finish | StopExit::Store | StopExit::Fork { .. } | StopExit::Join(_) => {
                    break (offset, entry);
                }
            }
        };
        let source_epoch = source_epoch.unwrap_or(entry.source_epoch);
        let entry = TraceEntry { running_us, caching_shard, source_epoch, ..entry };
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
    /// To a home shard. Returns `Time` with that of the job's latest result, or `NotFound`.
    GetLastResultTime,
    /// To a home shard. Returns `Traces`: a page of the results from `first_index`; empty at the end.
    ReadTraces { first_index: u64 },
    /// To a home shard. Returns `Running`: the first few launches that have started and have no result.
    ListRunning,
    /// To the home shard of the tree.
    Tree(TreeRequest),
}

/// Each may also return `NotFound`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeRequest {
    /// Returns `Finished` or `Unfinished`.
    FindChild(ProgramPath),
    /// Returns `Parked` if one of these programs waits for its children.
    FindParked { serials: Vec<u64> },
    /// Returns `Children` with up to 100 of those of the program, preferably those that have not completed.
    ListChildren(ProgramPath),
    /// Returns `ChildTraces`: a page of the finished children of the job; empty at the end.
    ReadChildTraces { start_after: Option<ProgramPath> },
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
    /// In Unix microseconds.
    Time(u64),
    /// Pairs of a program id and its trace.
    Traces(Vec<(String, Bytes)>),
    Running(Vec<String>),
    Parked {
        trace: Bytes,
        child_count: u32,
        unfinished_count: u32,
    },
    Children(Vec<ChildSummary>),
    ChildTraces(Vec<(ProgramPath, Bytes)>),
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
    /// Records of the stop are being read from the disk.
    Disk,
    /// The job is paused, and the destination has dropped the state.
    Resume,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_trace_is_bounded_and_keeps_its_beginning_its_end_and_its_slowest_stop() {
        for partition in ["p".to_owned(), "p".repeat(crate::PARTITION_BYTES_MAX)] {
            let mut buffer = b"image".to_vec();
            // The clock runs backwards, except in stop 400.
            let get_time = |index: u32| 900_000 - 100 * u64::from(index) + if index >= 400 { 5000 } else { 0 };
            for stop_index in 0..1000 {
                let (node, epoch, exit) = (NodeId(1), Epoch(2), StopExit::Hop(&partition));
                let entry = TraceEntry {
                    stop_index,
                    node,
                    epoch,
                    source_epoch: epoch,
                    gas_used: 5,
                    write_count: 0,
                    exit,
                    running_us: (stop_index == 400).then_some(7),
                    caching_shard: None,
                };
                append_trace_entry(&mut buffer, 5, get_time(stop_index), &entry);
                assert!(buffer.len() - 5 <= TRACE_BYTES_MAX && buffer.starts_with(b"image"));
            }
            let entries: Vec<_> = read_trace(&buffer[5..]).map(|(time, entry)| (entry.stop_index, time)).collect();
            assert!(entries.is_sorted());
            let times = read_trace(&buffer[5..]).filter_map(|(_, entry)| Some((entry.stop_index, entry.running_us?)));
            assert!(times.eq([(400, 7)]));
            for index in [0, 1, 399, 400, 998, 999] {
                assert!(entries.contains(&(index, get_time(index))), "stop {index} is missing");
            }
        }
    }
}
