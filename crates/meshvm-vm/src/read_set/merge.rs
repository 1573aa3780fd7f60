//! Adds the reads of children to those of their parent, which each of them has inherited.
//!
//! A child's log is compared with the parent's entry by entry. The writes of all children to a record or a range that the
//! parent has read add up, in any order, like the parent's own. A child's own `get` replaces that sum. Where the `get`s of
//! children have seen different versions, no version matches the merged entry, so the parent must read the record again.
//! The versions within a range cannot be compared. So from VM version 2 on, the scans of different children are *concurrent*
//! with each other and with the `get`s, and a write checks all of them that cover its key.

use std::collections::BTreeMap;

use super::entry::{Entry, Subject};
use super::scans::{Scan, Scans};
use super::{EVICTED_COUNT_MAX, LogRecord, Read, ReadSet, RecordKind, compact_log};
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
    /// By the hash of the key.
    gets: BTreeMap<u64, Read>,
    /// By sequence number.
    scans: BTreeMap<u64, Scan>,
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
                let Entry { subject, read } = Entry::take(&mut bytes).ok_or_else(new_corruption_error)?;
                entries.scan_count = entries.scan_count.max(read.sequence_number);
                match subject {
                    Subject::Key(key_hash) => drop(entries.gets.insert(key_hash, read)),
                    Subject::Range(range) => drop(entries.scans.insert(read.sequence_number, Scan { range, read })),
                }
            }
        }
        Ok(entries)
    }
}

/// Returns the encoded entries that `children` add to, or change in, those of the `parent`.
fn merge_partition(heap: &Heap, parent: &Entries, children: impl Iterator<Item = Result<Entries>>) -> Result<Vec<u8>> {
    let (mut own_gets, mut inherited_gets, mut inherited_scans) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    // The own scans of each child that has read anything.
    let mut own_scans = Vec::new();
    // The reads of each child are numbered after those of the previous one.
    let mut offset = 0_u64;
    for child in children {
        let (child, mut child_scans) = (child?, Vec::new());
        let renumber = |read: Read| Read { sequence_number: read.sequence_number.saturating_add(offset), ..read };
        for (key_hash, read) in child.gets {
            if read.sequence_number > parent.scan_count {
                let merged = own_gets.entry(key_hash).or_insert(read);
                let digest = if merged.digest == read.digest { read.digest } else { CONFLICTING_DIGEST };
                *merged = Read { digest, ..renumber(read) };
            } else if let Some(inherited) = parent.gets.get(&key_hash).filter(|other| other.digest != read.digest) {
                let sum = inherited_gets.entry(key_hash).or_insert(*inherited);
                sum.add_own_write(read.digest.wrapping_sub(inherited.digest));
            }
        }
        for (number, Scan { range, read }) in child.scans {
            if number > parent.scan_count {
                child_scans.push(Scan { range, read: renumber(read) });
            } else if let Some(inherited) = parent.scans.get(&number).filter(|other| other.read.digest != read.digest) {
                let sum = inherited_scans.entry(number).or_insert_with(|| inherited.clone());
                sum.read.add_own_write(read.digest.wrapping_sub(inherited.read.digest));
            }
        }
        own_scans.extend((child.scan_count > parent.scan_count).then_some(child_scans));
        offset = offset.saturating_add(child.scan_count.saturating_sub(parent.scan_count));
    }
    let own_scans = if heap.vm_version >= 2 && own_scans.len() > 1 {
        mark_concurrent(heap, parent.scan_count, own_scans, own_gets.values_mut())?
    } else {
        own_scans.into_iter().flatten().collect()
    };
    let mut encoded = Vec::new();
    inherited_gets.append(&mut own_gets);
    for (key_hash, read) in inherited_gets {
        Entry::append_get(key_hash, &read, &mut encoded);
    }
    for Scan { range, read } in inherited_scans.into_values().chain(own_scans) {
        Entry::append_scan(&range, &read, &mut encoded);
    }
    Ok(encoded)
}

/// Returns the distinct scans of several children, numbered after `floor`, and numbers `gets` after those. Each read that
/// can share a key with another one gets its `concurrent_count`.
fn mark_concurrent<'a>(
    heap: &Heap,
    floor: u64,
    scans_by_child: Vec<Vec<Scan>>,
    gets: impl Iterator<Item = &'a mut Read>,
) -> Result<Vec<Scan>> {
    let mut scans = Vec::new();
    for mut child_scans in scans_by_child {
        if child_scans.len() > 1 {
            // The scans of one child do have an order.
            let mut ordered = Scans::default();
            child_scans.into_iter().try_for_each(|scan| ordered.insert_decoded(heap, scan))?;
            ordered.retain(heap, |_| true)?;
            child_scans = ordered.iterate().cloned().collect();
        }
        scans.append(&mut child_scans);
    }
    let compare = |first: &Scan, second: &Scan| {
        let [first, second] = [first, second].map(|scan| (&scan.range.start, &scan.range.end, scan.read.digest));
        first.cmp(&second)
    };
    scans.sort_by(compare);
    scans.dedup_by(|first, second| compare(first, second).is_eq());
    // The index of the scan with the largest end so far.
    let mut widest_index = 0;
    for index in 0..scans.len() {
        let range = &scans[index].range;
        let is_overlapping = (index > 0 && range.start < scans[widest_index].range.end)
            || scans.get(index + 1).is_some_and(|next| next.range.start < range.end);
        if range.end > scans[widest_index].range.end {
            widest_index = index;
        }
        let read = &mut scans[index].read;
        read.sequence_number = floor.saturating_add(index as u64 + 1);
        read.concurrent_count = if is_overlapping { index as u32 + 1 } else { 0 };
    }
    if let Some(last) = scans.last() {
        for read in gets {
            (read.sequence_number, read.concurrent_count) = (last.read.sequence_number, scans.len() as u32);
        }
    }
    Ok(scans)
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
            // The read of one child must not hide a read that its sibling has forgotten.
            if (are_all_evicted && heap.vm_version >= 2)
                || child_records.iter().any(|(_, record)| record.kind == RecordKind::Evicted)
            {
                append_marker(partition_hash, RecordKind::Evicted, &mut appended);
                continue;
            }
            let kind = if parent_records.is_empty() { RecordKind::Initial } else { RecordKind::Repeated };
            let children = child_records.chunk_by(|first, second| first.0 == second.0);
            let children = children.map(|records| Entries::decode(records.iter().map(|(_, record)| *record)));
            let entries = merge_partition(heap, &Entries::decode(parent_records.into_iter())?, children)?;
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
