//! The read set: a digest of each `get` and `scan` of a program, by which `put` detects the change of another writer.
//!
//! It is a self-contained byte string outside the heap: a log of [`LogRecord`]s, to which a stop appends at most one, with
//! the entries of its partition that it has added or changed. So consecutive images share all earlier bytes. Compaction
//! leaves one record per partition, and evicts partitions beyond the limit (journal/decisions/vm-read-set.md).

mod entry;
mod gets;
mod key_range;
mod merge;
mod own_writes;
mod partition;
mod scans;

use meshvm_document::hash_bytes;
use rustc_hash::FxHashMap;

pub(crate) use self::key_range::KeyRange;
pub(crate) use self::merge::ChildLogs;
pub(crate) use self::partition::{LastRead, PartitionReads, ScannedRange};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::limits::READ_SET_BYTES_MAX;
use crate::packing::{append_varint, take_varint};

/// With more evicted partitions, all partitions count as evicted.
const EVICTED_COUNT_MAX: usize = 1 << 16;
/// The length of a record without entries.
const EMPTY_RECORD_BYTES: usize = size_of::<u64>() + 1;
/// Fewer repeated bytes are not worth a compaction.
const REPEATED_BYTES_MIN: usize = 256;
/// The cost of carrying the log through a stop, which copies it three times and visits each record.
const CARRIED_BYTES_PER_GAS: usize = 32;
/// A stop indexes the entries of earlier stops after this many searches through them, which cost about as much.
const LINEAR_SEARCH_COUNT_MAX: usize = 16;

/// A `get` or a `scan`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Read {
    /// The digest that its record or range would have if only the program itself had written since.
    pub digest: u64,
    /// Whether this stop has made or validated the read, so that no other writer has changed its records.
    pub is_current: bool,
    /// Whether the log lacks this version of the entry.
    is_changed: bool,
    /// The number of scans of the partition up to and including this read. Each stop of a child counts as one.
    sequence_number: u64,
    /// The children of one call read in no particular order. So this read replaces none of theirs, which have this many
    /// sequence numbers up to its own. Zero if no such read can cover the same key.
    concurrent_count: u32,
}

impl Read {
    /// The sequence number that precedes those of the reads that are concurrent with this one, if there are any.
    pub(crate) fn get_concurrency_floor(&self) -> Option<u64> {
        (self.concurrent_count > 0).then(|| self.sequence_number.saturating_sub(self.concurrent_count.into()))
    }

    fn add_own_write(&mut self, difference: u64) {
        self.digest = self.digest.wrapping_add(difference);
        self.is_changed |= difference != 0;
    }
}

/// The digest of one record. That of a missing record is zero, and that of a range is the wrapping sum of its records'.
///
/// With a sum or XOR instead of the product, a range would keep its digest, always or too often, when two records exchange
/// their values. States store the results, so this function is part of their format.
#[inline]
pub(crate) fn compute_digest(key: &[u8], document: &[u8]) -> u64 {
    let product = u128::from(hash_bytes(key)) * u128::from(hash_bytes(document));
    (product >> u64::BITS) as u64 ^ product as u64
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordKind {
    /// The first entries of a partition.
    Initial,
    /// Entries that may replace those of earlier records.
    Repeated,
    /// The earlier entries of the partition are forgotten.
    Evicted,
    /// The earlier entries of any partition may be forgotten.
    AllEvicted,
}

const RECORD_KINDS: [RecordKind; 4] =
    [RecordKind::Initial, RecordKind::Repeated, RecordKind::Evicted, RecordKind::AllEvicted];

/// Encoded as the hash, a varint of the length and the kind, and the entries.
#[derive(Clone, Copy)]
struct LogRecord<'a> {
    partition_hash: u64,
    kind: RecordKind,
    entries: &'a [u8],
}

impl<'a> LogRecord<'a> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let partition_hash = take_hash(bytes)?;
        let length_and_kind = take_varint(bytes)? as usize;
        let entries = bytes.split_off(..length_and_kind / RECORD_KINDS.len())?;
        Some(Self { partition_hash, kind: RECORD_KINDS[length_and_kind % RECORD_KINDS.len()], entries })
    }

    fn append_to(self, log: &mut Vec<u8>) {
        log.extend_from_slice(&self.partition_hash.to_le_bytes());
        append_varint((self.entries.len() * RECORD_KINDS.len() + self.kind as usize) as u64, log);
        log.extend_from_slice(self.entries);
    }
}

#[inline]
fn take_hash(bytes: &mut &[u8]) -> Option<u64> {
    bytes.split_off(..size_of::<u64>())?.try_into().ok().map(u64::from_le_bytes)
}

#[derive(Debug, Default)]
pub(crate) struct ReadSet {
    pub log: Vec<u8>,
    /// Whether the program is a child. Its own reads then have higher sequence numbers than all that it has inherited.
    pub is_inherited: bool,
    /// The entries of the current partition, once the stop has needed them.
    current: PartitionReads,
    /// `None` until then.
    statistics: Option<LogStatistics>,
    entry_buffer: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default)]
struct LogStatistics {
    has_current_partition: bool,
    /// The length of the `Repeated` records, which bounds what a compaction frees.
    repeated_bytes: usize,
    evicted_count: usize,
}

impl ReadSet {
    pub(crate) fn get_buffer_bytes(&self) -> usize {
        self.log.capacity() + self.entry_buffer.capacity() + self.current.get_buffer_bytes()
    }

    pub(crate) fn clear(&mut self) {
        self.log.clear();
        self.current.clear();
        (self.statistics, self.is_inherited) = (None, false);
    }

    /// The entries of the partition of the current stop.
    #[inline]
    pub(crate) fn load_partition(&mut self, heap: &Heap) -> Result<&mut PartitionReads> {
        if self.statistics.is_none() {
            self.statistics = Some(self.replay_log(heap)?);
            self.current.scan_count += u64::from(self.is_inherited);
        }
        Ok(&mut self.current)
    }

    /// See [`PartitionReads::record_write`]. The partition must have been loaded.
    pub(crate) fn record_write(&mut self, key: &str, old_digest: u64, new_digest: u64) {
        self.current.record_write(key, old_digest, new_digest);
    }

    fn replay_log(&mut self, heap: &Heap) -> Result<LogStatistics> {
        let (mut statistics, mut bytes) = (LogStatistics::default(), &self.log[..]);
        while !bytes.is_empty() {
            let record = LogRecord::take(&mut bytes).ok_or_else(new_corruption_error)?;
            match record.kind {
                RecordKind::Initial => {}
                RecordKind::Repeated => statistics.repeated_bytes += EMPTY_RECORD_BYTES + record.entries.len(),
                RecordKind::Evicted => statistics.evicted_count += 1,
                RecordKind::AllEvicted => self.current.is_evicted = true,
            }
            if record.partition_hash == heap.partition_hash {
                statistics.has_current_partition = true;
                apply_record(heap, record, &mut self.current)?;
            }
        }
        Ok(statistics)
    }

    /// Adds the changes of the stop to the log. Returns the previous length of the log, or `None` after a compaction.
    /// That rewrites the image, so it waits for garbage in proportion to `image_bytes`.
    pub(crate) fn finish_stop(&mut self, heap: &Heap, image_bytes: usize) -> Result<Option<usize>> {
        let previous_length = self.log.len();
        heap.charge(previous_length / CARRIED_BYTES_PER_GAS)?;
        let Some(statistics) = self.statistics else { return Ok(Some(previous_length)) };
        self.entry_buffer.clear();
        let kind = if self.current.has_overflowed {
            RecordKind::Evicted
        } else {
            self.current.encode_changes(heap, &mut self.entry_buffer)?;
            if statistics.has_current_partition { RecordKind::Repeated } else { RecordKind::Initial }
        };
        if kind == RecordKind::Evicted || !self.entry_buffer.is_empty() {
            LogRecord { partition_hash: heap.partition_hash, kind, entries: &self.entry_buffer }
                .append_to(&mut self.log);
        }
        // The margin of a quarter amortizes the compactions of a full log.
        let is_full = self.log.len() - statistics.evicted_count * EMPTY_RECORD_BYTES > READ_SET_BYTES_MAX / 4 * 5;
        if is_full || statistics.repeated_bytes > self.log.len() / 2 + REPEATED_BYTES_MIN.max(image_bytes / 8) {
            self.log = compact_log(heap, &self.log)?;
            return Ok(None);
        }
        Ok(Some(previous_length))
    }
}

fn apply_record(heap: &Heap, record: LogRecord<'_>, reads: &mut PartitionReads) -> Result<()> {
    if record.kind == RecordKind::Evicted {
        reads.clear();
        reads.is_evicted = true;
    }
    reads.decode_entries(heap, record.entries)
}

/// Keeps the entries of the most recently used partitions that fit into [`READ_SET_BYTES_MAX`], and evicts the others.
#[cold]
fn compact_log(heap: &Heap, mut log: &[u8]) -> Result<Vec<u8>> {
    heap.charge(log.len())?;
    let (mut records_by_partition, mut are_all_evicted) = (FxHashMap::<u64, (usize, Vec<_>)>::default(), false);
    while !log.is_empty() {
        let record = LogRecord::take(&mut log).ok_or_else(new_corruption_error)?;
        if record.kind == RecordKind::AllEvicted {
            are_all_evicted = true;
            continue;
        }
        let (age, records) = records_by_partition.entry(record.partition_hash).or_default();
        *age = log.len();
        records.push(record);
    }
    let mut partitions: Vec<_> = records_by_partition.into_iter().collect();
    partitions.sort_unstable_by_key(|(_, (age, _))| *age);

    let (mut retained, mut evicted_hashes, mut free_bytes) = (Vec::new(), Vec::new(), READ_SET_BYTES_MAX);
    for (partition_hash, (_, records)) in partitions {
        let (mut reads, mut entries) = (PartitionReads::default(), Vec::new());
        records.into_iter().try_for_each(|record| apply_record(heap, record, &mut reads))?;
        reads.encode_entries(heap, &mut entries)?;
        let remaining_bytes = free_bytes.checked_sub(EMPTY_RECORD_BYTES + entries.len());
        if reads.is_evicted || remaining_bytes.is_none() {
            evicted_hashes.push(partition_hash);
        }
        if let Some(remaining_bytes) = remaining_bytes.filter(|_| !entries.is_empty()) {
            free_bytes = remaining_bytes;
            retained.push((partition_hash, entries));
        }
    }

    let mut log = Vec::new();
    if are_all_evicted || evicted_hashes.len() > EVICTED_COUNT_MAX {
        LogRecord { partition_hash: 0, kind: RecordKind::AllEvicted, entries: &[] }.append_to(&mut log);
        evicted_hashes.clear();
    }
    for partition_hash in evicted_hashes.into_iter().rev() {
        LogRecord { partition_hash, kind: RecordKind::Evicted, entries: &[] }.append_to(&mut log);
    }
    for (partition_hash, entries) in retained.into_iter().rev() {
        LogRecord { partition_hash, kind: RecordKind::Initial, entries: &entries }.append_to(&mut log);
    }
    Ok(log)
}
