//! Adds the reads of children to those of their parent, which each of them has inherited.
//!
//! A child's log is compared with the parent's entry by entry. The writes of all children to a record or a range that the
//! parent has read add up, in any order, like the parent's own. A child's own `get` replaces that sum. Where the `get`s of
//! children have seen different versions, no version matches the merged entry, so the parent must read the record again.

use std::collections::BTreeMap;

use super::entry::{Entry, Subject};
use super::{EVICTED_COUNT_MAX, KeyRange, LogRecord, ReadSet, RecordKind, compact_log};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::limits::READ_SET_BYTES_MAX;

/// A join carries this much of the children's logs. The parent could not keep more anyway.
const JOINED_BYTES_MAX: usize = 4 * READ_SET_BYTES_MAX;
/// The cost of each byte of a log, which covers the trees that hold its entries.
const BYTE_GAS: usize = 2;
/// The digest of no version, except by a hash collision.
const CONFLICTING_DIGEST: u64 = u64::MAX;

fn iter_records(mut log: &[u8]) -> impl Iterator<Item = Result<LogRecord<'_>>> {
    std::iter::from_fn(move || {
        let record = (!log.is_empty()).then(|| LogRecord::take(&mut log))?;
        log = if record.is_some() { log } else { &[] };
        Some(record.ok_or_else(new_corruption_error))
    })
}

fn append_marker(partition_hash: u64, kind: RecordKind, log: &mut Vec<u8>) {
    LogRecord { partition_hash, kind, entries: &[] }.append_to(log);
}

/// The logs of the children of one call, in the order of their indexes.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ChildLogs {
    logs: Vec<bytes::Bytes>,
    byte_count: usize,
    evicted_count: usize,
}

impl ChildLogs {
    /// Beyond `JOINED_BYTES_MAX`, keeps only which partitions `log` has.
    pub(crate) fn push(&mut self, log: bytes::Bytes) {
        self.byte_count += log.len();
        if self.byte_count <= JOINED_BYTES_MAX {
            // `log` can be a slice of the child's whole outcome.
            return self.logs.extend((!log.is_empty()).then(|| bytes::Bytes::copy_from_slice(&log)));
        }
        let mut markers = Vec::new();
        for record in iter_records(&log).take((EVICTED_COUNT_MAX + 1).saturating_sub(self.evicted_count)) {
            self.evicted_count += 1;
            match record {
                Ok(record) if record.kind != RecordKind::AllEvicted && self.evicted_count <= EVICTED_COUNT_MAX => {
                    append_marker(record.partition_hash, RecordKind::Evicted, &mut markers)
                }
                _ => append_marker(0, RecordKind::AllEvicted, &mut markers),
            }
        }
        self.logs.extend((!markers.is_empty()).then(|| markers.into()));
    }
}

/// The latest version of each entry of one partition.
#[derive(Default)]
struct Entries {
    /// By the hash of the key, the sequence number and the digest.
    gets: BTreeMap<u64, (u64, u64)>,
    /// By sequence number.
    scans: BTreeMap<u64, (KeyRange, u64)>,
    scan_count: u64,
}

impl Entries {
    fn decode<'a>(records: impl Iterator<Item = LogRecord<'a>>) -> Result<Self> {
        let mut entries = Self::default();
        for LogRecord { kind, entries: mut bytes, .. } in records {
            if kind == RecordKind::Evicted {
                entries = Self::default();
            }
            while !bytes.is_empty() {
                let Entry { sequence_number, subject, digest } =
                    Entry::take(&mut bytes).ok_or_else(new_corruption_error)?;
                entries.scan_count = entries.scan_count.max(sequence_number);
                match subject {
                    Subject::Key(key_hash) => drop(entries.gets.insert(key_hash, (sequence_number, digest))),
                    Subject::Range(range) => drop(entries.scans.insert(sequence_number, (range, digest))),
                }
            }
        }
        Ok(entries)
    }
}

/// Returns the encoded entries that `children` add to, or change in, those of the `parent`.
fn merge_partition(parent: &Entries, children: impl Iterator<Item = Result<Entries>>) -> Result<Vec<u8>> {
    let (mut own_gets, mut inherited_gets, mut scans) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    // The reads of each child follow those of the previous one.
    let mut offset = 0_u64;
    for child in children {
        let child = child?;
        for (key_hash, (number, digest)) in child.gets {
            if number > parent.scan_count {
                let (last_number, common_digest) = own_gets.entry(key_hash).or_insert((0, digest));
                *last_number = number.saturating_add(offset);
                if *common_digest != digest {
                    *common_digest = CONFLICTING_DIGEST;
                }
            } else if let Some(inherited) = parent.gets.get(&key_hash).filter(|inherited| inherited.1 != digest) {
                let (_, sum) = inherited_gets.entry(key_hash).or_insert(*inherited);
                *sum = sum.wrapping_add(digest.wrapping_sub(inherited.1));
            }
        }
        for (number, (range, digest)) in child.scans {
            if number > parent.scan_count {
                scans.insert(number.saturating_add(offset), (range, digest));
            } else if let Some(inherited) = parent.scans.get(&number).filter(|inherited| inherited.1 != digest) {
                let (_, sum) = scans.entry(number).or_insert_with(|| inherited.clone());
                *sum = sum.wrapping_add(digest.wrapping_sub(inherited.1));
            }
        }
        offset = offset.saturating_add(child.scan_count.saturating_sub(parent.scan_count));
    }
    let mut encoded = Vec::new();
    inherited_gets.append(&mut own_gets);
    for (key_hash, (sequence_number, digest)) in inherited_gets {
        Entry::append_get(sequence_number, key_hash, digest, &mut encoded);
    }
    for (sequence_number, (range, digest)) in scans {
        Entry::append_scan(sequence_number, &range, digest, &mut encoded);
    }
    Ok(encoded)
}

impl ReadSet {
    /// Must precede all accesses of the stop. Returns whether it has compacted the log; otherwise it has only appended.
    pub(crate) fn merge_children(&mut self, heap: &Heap, children: &ChildLogs) -> Result<bool> {
        if children.logs.is_empty() {
            return Ok(false);
        }
        heap.charge(BYTE_GAS * (self.log.len() + children.logs.iter().map(|log| log.len()).sum::<usize>()))?;
        // By partition, the records of the parent, and those of the children with their positions in `children`.
        let mut partitions = BTreeMap::<u64, (Vec<_>, Vec<_>)>::new();
        let (mut appended, mut are_all_evicted) = (Vec::new(), false);
        for (position, log) in children.logs.iter().enumerate() {
            for record in iter_records(log) {
                match record? {
                    LogRecord { kind: RecordKind::AllEvicted, .. } => are_all_evicted = true,
                    record => partitions.entry(record.partition_hash).or_default().1.push((position, record)),
                }
            }
        }
        for record in iter_records(&self.log) {
            let record = record?;
            partitions.entry(record.partition_hash).and_modify(|(parent_records, _)| parent_records.push(record));
        }
        if are_all_evicted {
            append_marker(0, RecordKind::AllEvicted, &mut appended);
        }
        for (partition_hash, (parent_records, child_records)) in partitions {
            if child_records.iter().any(|(_, record)| record.kind == RecordKind::Evicted) {
                append_marker(partition_hash, RecordKind::Evicted, &mut appended);
                continue;
            }
            let kind = if parent_records.is_empty() { RecordKind::Initial } else { RecordKind::Repeated };
            let children = child_records.chunk_by(|first, second| first.0 == second.0);
            let children = children.map(|records| Entries::decode(records.iter().map(|(_, record)| *record)));
            let entries = merge_partition(&Entries::decode(parent_records.into_iter())?, children)?;
            if !entries.is_empty() {
                LogRecord { partition_hash, kind, entries: &entries }.append_to(&mut appended);
            }
        }
        self.log.append(&mut appended);
        let is_full = self.log.len() > READ_SET_BYTES_MAX;
        if is_full {
            self.log = compact_log(heap, &self.log)?;
        }
        Ok(is_full)
    }

    /// Ends the last stop of a child, and returns its log without the first `inherited_bytes`, unless that has been
    /// compacted since.
    pub(crate) fn finish_child(&mut self, heap: &Heap, inherited_bytes: usize) -> Vec<u8> {
        match self.finish_stop(heap, 0) {
            Ok(previous_length) => {
                self.log.get(previous_length.map_or(0, |_| inherited_bytes)..).unwrap_or(&self.log).to_vec()
            }
            Err(_) => {
                let mut log = Vec::new();
                append_marker(0, RecordKind::AllEvicted, &mut log);
                log
            }
        }
    }
}
