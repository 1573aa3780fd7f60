//! The entries of a read set for one partition.
//!
//! An entry has the digest that its record or range would have if only the program itself had written since the read.
//! It is encoded as a varint of its sequence number and its kind, the key's hash or the range, and the digest.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry as MapEntry;
use std::ops::Bound::{Excluded, Included, Unbounded};

use rustc_hash::FxHashMap;

use super::key_range::{Bound, KeyRange};
use super::{hash_key, take_hash};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::limits::READ_SET_BYTES_MAX;
use crate::packing::{append_serialized, take_serialized};

const GET_GAS: usize = 4;
/// The cost of searching one layer of scans.
const LAYER_GAS: usize = 20;
const GET_BYTES: usize = 17;
/// Bounds the memory of a stop. The hop would evict a partition with that many reads anyway.
const STOP_READ_BYTES_MAX: usize = 4 * READ_SET_BYTES_MAX;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Read {
    pub digest: u64,
    /// Whether this stop has made or validated the read, so that `digest` is that of the stored records.
    pub is_current: bool,
    /// Whether the log lacks this version of the entry.
    is_changed: bool,
    /// The number of scans of the partition up to and including this read.
    sequence_number: u64,
}

#[derive(Debug)]
struct Scan {
    range: KeyRange,
    read: Read,
}

#[derive(Debug, Default)]
pub(crate) struct PartitionReads {
    /// Whether reads of earlier stops have been forgotten.
    pub is_evicted: bool,
    /// Whether reads of this stop have been forgotten.
    pub(super) has_overflowed: bool,
    /// With the hashes of their keys, in the order of insertion, which makes the encoding deterministic.
    gets: Vec<(u64, Read)>,
    get_indexes: FxHashMap<u64, usize>,
    /// The ranges of one layer are disjoint, and indexed by their start.
    scan_layers: Vec<BTreeMap<Bound, Scan>>,
    scan_count: u64,
    /// About the encoded length of the entries that this stop has added.
    added_bytes: usize,
}

/// The scan of `layer` whose range contains `key`.
fn find_scan<'a>(layer: &'a mut BTreeMap<Bound, Scan>, key: &[u8]) -> Option<&'a mut Scan> {
    let (_, scan) = layer.range_mut::<[u8], _>((Unbounded, Included(key))).next_back()?;
    (key < &scan.range.end[..]).then_some(scan)
}

impl PartitionReads {
    pub(super) fn get_buffer_bytes(&self) -> usize {
        self.gets.capacity() * size_of::<(u64, Read)>()
            + self.get_indexes.capacity() * size_of::<(u64, usize)>()
            + self.scan_layers.iter().map(|layer| layer.len() * size_of::<(Bound, Scan)>()).sum::<usize>()
    }

    pub(super) fn clear(&mut self) {
        self.gets.clear();
        self.get_indexes.clear();
        self.scan_layers.clear();
        (self.is_evicted, self.has_overflowed, self.scan_count, self.added_bytes) = (false, false, 0, 0);
    }

    pub(crate) fn record_get(&mut self, heap: &Heap, key: &str, digest: u64) -> Result<()> {
        self.limit_added_bytes();
        let (read, previous_count) = (self.new_read(digest), self.gets.len());
        self.insert_get(heap, hash_key(key.as_bytes()), read)?;
        self.added_bytes += (self.gets.len() - previous_count) * GET_BYTES;
        Ok(())
    }

    pub(crate) fn record_scan(&mut self, heap: &Heap, range: KeyRange, digest: u64) -> Result<()> {
        self.limit_added_bytes();
        self.scan_count += 1;
        self.added_bytes += range.measure_entry();
        self.insert_scan(heap, Scan { range, read: self.new_read(digest) })
    }

    fn new_read(&self, digest: u64) -> Read {
        Read { digest, is_current: true, is_changed: true, sequence_number: self.scan_count }
    }

    /// Beyond the limit, forgets the current reads. They need no check in this stop, and the hop evicts the partition.
    fn limit_added_bytes(&mut self) {
        if self.added_bytes > STOP_READ_BYTES_MAX {
            self.gets.retain(|(_, read)| !read.is_current);
            self.get_indexes = self.gets.iter().enumerate().map(|(index, (key_hash, _))| (*key_hash, index)).collect();
            self.scan_layers.iter_mut().for_each(|layer| layer.retain(|_, scan| !scan.read.is_current));
            (self.has_overflowed, self.added_bytes) = (true, 0);
        }
    }

    fn insert_get(&mut self, heap: &Heap, key_hash: u64, read: Read) -> Result<()> {
        heap.charge(GET_GAS)?;
        match self.get_indexes.entry(key_hash) {
            MapEntry::Occupied(entry) => self.gets[*entry.get()].1 = read,
            MapEntry::Vacant(entry) => {
                entry.insert(self.gets.len());
                self.gets.push((key_hash, read));
            }
        }
        Ok(())
    }

    /// Adds `scan` to the first layer that has room, and removes the earlier scans within its range.
    fn insert_scan(&mut self, heap: &Heap, scan: Scan) -> Result<()> {
        let (KeyRange { start, end, .. }, mut free_index) = (&scan.range, None);
        heap.charge(LAYER_GAS)?;
        // The repeat of a scan that overlaps no other, as in a program that polls.
        if let [layer] = &mut self.scan_layers[..]
            && let Some(other) = layer.get_mut(start).filter(|other| other.range.end == *end)
        {
            if other.read.is_changed {
                self.added_bytes = self.added_bytes.saturating_sub(other.range.measure_entry());
            }
            other.read = scan.read;
            return Ok(());
        }
        for (index, layer) in self.scan_layers.iter_mut().enumerate() {
            let mut replaced_starts = Vec::new();
            for (other_start, other) in layer.range::<[u8], _>((Included(&start[..]), Excluded(&end[..]))) {
                heap.charge(LAYER_GAS)?;
                if other.range.end <= *end && other.read.sequence_number <= scan.read.sequence_number {
                    replaced_starts.push(other_start.clone());
                }
            }
            heap.charge(LAYER_GAS)?;
            for replaced in replaced_starts.iter().filter_map(|start| layer.remove(start)) {
                if replaced.read.is_changed {
                    self.added_bytes = self.added_bytes.saturating_sub(replaced.range.measure_entry());
                }
            }
            let last = layer.range::<[u8], _>((Unbounded, Excluded(&end[..]))).next_back();
            free_index = free_index.or(last.is_none_or(|(_, other)| other.range.end <= *start).then_some(index));
        }
        let index = free_index.unwrap_or_else(|| {
            self.scan_layers.push(BTreeMap::new());
            self.scan_layers.len() - 1
        });
        self.scan_layers[index].insert(scan.range.start.clone(), scan);
        self.scan_layers.retain(|layer| !layer.is_empty());
        Ok(())
    }

    /// The `get` of `key`, and the scans that cover it, with their ranges.
    fn iterate_covering_reads(&mut self, key: &str) -> impl Iterator<Item = (&mut Read, Option<&KeyRange>)> {
        let get = self.get_indexes.get(&hash_key(key.as_bytes())).map(|index| (&mut self.gets[*index].1, None));
        let scans = self.scan_layers.iter_mut().filter_map(|layer| find_scan(layer, key.as_bytes()));
        get.into_iter().chain(scans.map(|scan| (&mut scan.read, Some(&scan.range))))
    }

    /// The last read of `key`, and its range if it is a scan. The gas also covers [`Self::record_write`].
    pub(crate) fn find_last_read(&mut self, heap: &Heap, key: &str) -> Result<Option<(&mut Read, Option<&KeyRange>)>> {
        heap.charge(GET_GAS + 2 * LAYER_GAS * self.scan_layers.len())?;
        Ok(self.iterate_covering_reads(key).max_by_key(|(read, range)| (read.sequence_number, range.is_none())))
    }

    /// Follows the program's own write of `key`, which thereby neither causes nor hides a conflict.
    pub(crate) fn record_write(&mut self, key: &str, old_digest: u64, new_digest: u64) {
        for (read, _) in self.iterate_covering_reads(key) {
            read.digest = read.digest.wrapping_sub(old_digest).wrapping_add(new_digest);
            read.is_changed = true;
        }
    }

    pub(super) fn encode_changes(&self, output: &mut Vec<u8>) {
        self.encode_selected(|read| read.is_changed, output);
    }

    pub(super) fn encode_entries(&self, output: &mut Vec<u8>) {
        self.encode_selected(|_| true, output);
    }

    fn encode_selected(&self, is_selected: impl Fn(&Read) -> bool, output: &mut Vec<u8>) {
        for (key_hash, read) in self.gets.iter().filter(|(_, read)| is_selected(read)) {
            append_serialized(&(read.sequence_number << 1), output);
            output.extend_from_slice(&key_hash.to_le_bytes());
            output.extend_from_slice(&read.digest.to_le_bytes());
        }
        for Scan { range, read } in self.scan_layers.iter().flat_map(BTreeMap::values) {
            if is_selected(read) {
                append_serialized(&(read.sequence_number << 1 | 1), output);
                range.append_to(output);
                output.extend_from_slice(&read.digest.to_le_bytes());
            }
        }
    }

    /// Adds the entries of `bytes`, which replace earlier ones.
    pub(super) fn decode_entries(&mut self, heap: &Heap, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let number_and_kind: u64 = take_serialized(&mut bytes).ok_or_else(new_corruption_error)?;
            let sequence_number = number_and_kind >> 1;
            let take_read = |bytes: &mut &[u8]| {
                let digest = take_hash(bytes).ok_or_else(new_corruption_error);
                digest.map(|digest| Read { digest, is_current: false, is_changed: false, sequence_number })
            };
            self.scan_count = self.scan_count.max(sequence_number);
            if number_and_kind & 1 == 0 {
                let key_hash = take_hash(&mut bytes).ok_or_else(new_corruption_error)?;
                self.insert_get(heap, key_hash, take_read(&mut bytes)?)?;
            } else {
                let range = KeyRange::take(&mut bytes).ok_or_else(new_corruption_error)?;
                self.insert_scan(heap, Scan { range, read: take_read(&mut bytes)? })?;
            }
        }
        Ok(())
    }
}
