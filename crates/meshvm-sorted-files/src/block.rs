//! The uncompressed form of a block: the number of entries, their headers with prefix-compressed keys, their values.

use std::sync::Arc;

use crate::keys::{KEY_BYTES_MAX, count_shared_bytes};

pub const VALUE_BYTES_MAX: usize = 32 << 20;
/// Bounds the memory that the keys of a decoded block can take.
pub(crate) const ENTRY_COUNT_MAX: usize = 1024;
const HEADER_BYTES_MIN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Put = 0,
    Delete = 1,
    /// Deletes the keys of older runs from the entry's key up to its value, exclusively.
    DeleteRange = 2,
    /// A `Put` whose block has not been read. It is never stored.
    UnreadPut = 3,
}

pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Reads at most 28 bits.
#[inline]
pub(crate) fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[derive(Default)]
pub(crate) struct BlockBuilder {
    headers: Vec<u8>,
    values: Vec<u8>,
    pub entry_count: usize,
    /// The size of the whole keys and the values.
    pub record_bytes: usize,
    largest_entry_bytes: usize,
}

impl BlockBuilder {
    pub(crate) fn push(&mut self, previous_key: &[u8], key: &[u8], kind: Kind, value: &[u8]) {
        let shared_length = if self.entry_count == 0 { 0 } else { count_shared_bytes(previous_key, key) };
        write_varint(&mut self.headers, value.len() << 2 | kind as usize);
        write_varint(&mut self.headers, shared_length);
        write_varint(&mut self.headers, key.len() - shared_length);
        self.headers.extend_from_slice(&key[shared_length..]);
        self.values.extend_from_slice(value);
        self.entry_count += 1;
        self.record_bytes += key.len() + value.len();
        self.largest_entry_bytes = self.largest_entry_bytes.max(key.len() - shared_length + value.len());
    }

    /// Returns a value of `Footer::largest_entry_shares`.
    pub(crate) fn compute_largest_entry_share(&self) -> u8 {
        let entry_bytes = self.headers.len() + self.values.len();
        (255 * (self.largest_entry_bytes + HEADER_BYTES_MIN)).div_ceil(entry_bytes) as u8
    }

    /// Appends the block to `output`, and starts the next one.
    pub(crate) fn finish(&mut self, output: &mut Vec<u8>) {
        write_varint(output, self.entry_count);
        output.append(&mut self.headers);
        output.append(&mut self.values);
        (self.entry_count, self.record_bytes, self.largest_entry_bytes) = (0, 0, 0);
    }
}

#[derive(Clone, Copy)]
struct Entry {
    key_start: u32,
    key_length: u16,
    kind: Kind,
    /// Relative to `Block::values_start`.
    value_start: u32,
    value_end: u32,
}

/// A decoded block. It has at least one entry.
pub struct Block {
    bytes: Vec<u8>,
    values_start: usize,
    keys: Vec<u8>,
    entries: Vec<Entry>,
}

impl Block {
    /// Inverts [`BlockBuilder::finish`].
    pub(crate) fn decode(bytes: Vec<u8>) -> Option<Self> {
        let mut input = &bytes[..];
        let entry_count = read_varint(&mut input).filter(|count| (1..=ENTRY_COUNT_MAX).contains(count))?;
        let (mut keys, mut entries) = (Vec::new(), Vec::with_capacity(entry_count));
        let (mut previous_start, mut value_start) = (0, 0);
        for _ in 0..entry_count {
            let (tag, shared_length) = (read_varint(&mut input)?, read_varint(&mut input)?);
            let suffix_length = read_varint(&mut input)?;
            let kind = *[Kind::Put, Kind::Delete, Kind::DeleteRange].get(tag & 3)?;
            let (key_start, key_length, value_end) = (keys.len(), shared_length + suffix_length, value_start + tag / 4);
            // The start of a range can be the successor of a key.
            if shared_length > key_start - previous_start || key_length > KEY_BYTES_MAX + 1 || value_end > bytes.len() {
                return None;
            }
            if key_start == 0 {
                keys.reserve((key_length + 4) * entry_count);
            }
            keys.extend_from_within(previous_start..previous_start + shared_length);
            keys.extend_from_slice(input.split_off(..suffix_length)?);
            entries.push(Entry {
                key_start: key_start as u32,
                key_length: key_length as u16,
                kind,
                value_start: value_start as u32,
                value_end: value_end as u32,
            });
            (previous_start, value_start) = (key_start, value_end);
        }
        let values_start = bytes.len() - input.len();
        (input.len() == value_start).then_some(Self { bytes, values_start, keys, entries })
    }

    /// Stands for the block of the large value of `key`.
    pub(crate) fn create_unread(key: &[u8]) -> Self {
        let entry =
            Entry { key_start: 0, key_length: key.len() as u16, kind: Kind::UnreadPut, value_start: 0, value_end: 0 };
        Self { bytes: Vec::new(), values_start: 0, keys: key.to_vec(), entries: vec![entry] }
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        let Entry { key_start, key_length, .. } = self.entries[index];
        &self.keys[key_start as usize..key_start as usize + usize::from(key_length)]
    }

    #[inline]
    pub fn get_value(&self, index: usize) -> &[u8] {
        let Entry { value_start, value_end, .. } = self.entries[index];
        &self.bytes[self.values_start + value_start as usize..self.values_start + value_end as usize]
    }

    #[inline]
    pub(crate) fn get_kind(&self, index: usize) -> Kind {
        self.entries[index].kind
    }

    #[inline]
    pub(crate) fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Whether the entry affects only keys that are less than `key`.
    #[inline]
    pub(crate) fn is_before(&self, index: usize, key: &[u8]) -> bool {
        if self.get_kind(index) == Kind::DeleteRange { self.get_value(index) <= key } else { self.get_key(index) < key }
    }

    /// Returns the index of the first entry from `start` on that is not before `key`, or the number of entries.
    pub(crate) fn find_entry(&self, start: usize, key: &[u8]) -> usize {
        find_partition_point(start..self.entries.len(), |index| self.is_before(index, key))
    }

    /// Returns the index of the entry of `key`, or of a range tombstone that includes it.
    pub(crate) fn find_covering_entry(&self, key: &[u8]) -> Option<usize> {
        Some(self.find_entry(0, key)).filter(|&index| index < self.entries.len() && self.get_key(index) <= key)
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.keys.capacity() + size_of_val(&self.entries[..])
    }
}

/// Like `slice::partition_point`, for a range of indices.
#[inline]
pub(crate) fn find_partition_point(indices: std::ops::Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut end) = (indices.start, indices.end);
    while start < end {
        let middle = start.midpoint(end);
        if is_before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}

/// A record that borrows from a cursor. A clone of `block` keeps its key and value alive.
#[derive(Clone, Copy)]
pub struct RecordRef<'a> {
    pub block: &'a Arc<Block>,
    pub index: usize,
}

impl<'a> RecordRef<'a> {
    #[inline]
    pub fn get_key(self) -> &'a [u8] {
        self.block.get_key(self.index)
    }

    #[inline]
    pub fn get_value(self) -> &'a [u8] {
        self.block.get_value(self.index)
    }

    pub fn to_record(self) -> Record {
        Record { block: self.block.clone(), index: self.index }
    }
}

/// A record that keeps its block alive.
#[derive(Clone)]
pub struct Record {
    pub block: Arc<Block>,
    pub index: usize,
}

impl Record {
    #[inline]
    pub fn get_key(&self) -> &[u8] {
        self.block.get_key(self.index)
    }

    #[inline]
    pub fn get_value(&self) -> &[u8] {
        self.block.get_value(self.index)
    }
}
