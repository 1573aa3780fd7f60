//! All records of one partition in one buffer.
//!
//! A scan through the memtables and the store misses the CPU cache several times per record. A scan of a copy reads
//! consecutive memory. Leaders and delegates cache copies.

use std::hint::black_box;
use std::ops::{ControlFlow, Range};

use meshvm_document::{DocumentIndex, build_document_index};
use smallvec::SmallVec;

use super::TableReader;
use crate::error::Result;

type KeyLength = u16;
const HEADER_BYTES: usize = size_of::<DocumentIndex>() + size_of::<KeyLength>();
const CACHE_LINE_BYTES: usize = 64;
const PREFETCH_BYTES_MAX: usize = 16 << 10;

/// A table key, its value, and the index that `RecordVisitor::visit_indexed_record` takes.
pub(crate) type IndexedRecord<'a> = (&'a [u8], &'a [u8], &'a DocumentIndex);

#[derive(Clone, Debug, Default)]
pub(crate) struct PartitionCopy {
    /// In key order: the value's `DocumentIndex` or zeros, the length of the table key, the key, the value.
    records: Vec<u8>,
    ends: SmallVec<[u32; 20]>,
}

impl PartitionCopy {
    /// Copies the keys with `prefix`, unless they take more than `bytes_max`. `scratch` is any reusable copy.
    pub(crate) fn read(
        reader: &TableReader<'_>,
        prefix: &[u8],
        bytes_max: usize,
        scratch: &mut Self,
    ) -> Result<Option<Self>> {
        scratch.records.clear();
        scratch.ends.clear();
        let mut fits = true;
        reader.scan(prefix, prefix, |key, value| {
            let value = value.expect_inline();
            fits = scratch.records.len() + key.len() + value.len() <= bytes_max;
            if !fits {
                return Ok(ControlFlow::Break(()));
            }
            scratch.push_indexed_record(key, value, &build_document_index(value));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(fits.then(|| {
            // The slack lets a few values grow in place.
            let mut records = Vec::with_capacity(scratch.records.len() + scratch.records.len() / 16);
            records.extend_from_slice(&scratch.records);
            Self { records, ends: SmallVec::from_slice(&scratch.ends) }
        }))
    }

    /// For a record that is read once. `key` must follow all others.
    pub(super) fn push_record(&mut self, key: &[u8], value: &[u8]) {
        self.push_indexed_record(key, value, &DocumentIndex::default());
    }

    fn push_indexed_record(&mut self, key: &[u8], value: &[u8], document_index: &DocumentIndex) {
        self.records.extend_from_slice(document_index);
        self.records.extend_from_slice(&(key.len() as KeyLength).to_le_bytes());
        self.records.extend_from_slice(key);
        self.records.extend_from_slice(value);
        self.ends.push(self.records.len() as u32);
    }

    pub(crate) fn len(&self) -> usize {
        self.records.len()
    }

    /// Loads up to `byte_count` bytes into the CPU cache. These loads overlap, unlike those of a search or a decoder.
    pub(crate) fn prefetch_records(&self, byte_count: usize) {
        let records = &self.records[..byte_count.min(self.records.len()).min(PREFETCH_BYTES_MAX)];
        black_box(records.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.records.capacity() + size_of_val(&self.ends[..])
    }

    /// Deletes the keys from `start` up to, but without, `end`.
    pub(crate) fn remove_range(&mut self, start: &[u8], end: &[u8]) {
        let first_index = self.search(0, |key| key < start);
        let end_index = self.search(first_index, |key| key < end);
        if first_index < end_index {
            let removed_bytes = self.records.drain(self.get_start(first_index)..self.get_start(end_index)).len();
            self.ends.drain(first_index..end_index);
            self.ends[first_index..].iter_mut().for_each(|end| *end -= removed_bytes as u32);
        }
    }

    fn get_start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)
    }

    fn get_range(&self, index: usize) -> Range<usize> {
        self.get_start(index)..self.ends[index] as usize
    }

    #[inline]
    fn get_record(&self, index: usize) -> IndexedRecord<'_> {
        let (header, rest) =
            self.records[self.get_range(index)].split_first_chunk::<HEADER_BYTES>().expect("a record has a header");
        let [document_index @ .., low, high] = header;
        let (key, value) = rest.split_at(KeyLength::from_le_bytes([*low, *high]).into());
        (key, value, document_index)
    }

    /// Returns the first index from `start` on whose key fails `is_before`.
    fn search(&self, start: usize, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let mut range = start..self.ends.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            range = if is_before(self.get_record(middle).0) { middle + 1..range.end } else { range.start..middle };
        }
        range.start
    }

    fn find(&self, key: &[u8]) -> (usize, bool) {
        let index = self.search(0, |other| other < key);
        (index, index < self.ends.len() && self.get_record(index).0 == key)
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let (index, exists) = self.find(key);
        exists.then(|| self.get_record(index).1)
    }

    /// Iterates over the keys with `prefix` from `first_key` on, which must not be less than `prefix`.
    pub(super) fn iter<'a>(
        &'a self,
        prefix: &[u8],
        first_key: &[u8],
    ) -> impl Iterator<Item = IndexedRecord<'a>> + use<'a> {
        let start = self.search(0, |key| key < first_key);
        (start..self.search(start, |key| key.starts_with(prefix))).map(|index| self.get_record(index))
    }

    /// Puts `value`, or deletes the key if there is none.
    pub(crate) fn write(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (index, exists) = self.find(key);
        let start = self.get_start(index);
        let old_end = if exists { self.ends.remove(index) as usize } else { start };
        let new_end = start + value.map_or(0, |value| HEADER_BYTES + key.len() + value.len());
        if new_end != old_end {
            let old_length = self.records.len();
            let new_length = old_length + new_end - old_end;
            self.records.resize(old_length.max(new_length), 0);
            self.records.copy_within(old_end..old_length, new_end);
            self.records.truncate(new_length);
            self.ends[index..].iter_mut().for_each(|end| *end = *end + new_end as u32 - old_end as u32);
        }
        if let Some(value) = value {
            let (header, rest) = self.records[start..new_end].split_at_mut(HEADER_BYTES);
            let (document_index, key_length) = header.split_at_mut(size_of::<DocumentIndex>());
            document_index.copy_from_slice(&build_document_index(value));
            key_length.copy_from_slice(&(key.len() as KeyLength).to_le_bytes());
            rest[..key.len()].copy_from_slice(key);
            rest[key.len()..].copy_from_slice(value);
            self.ends.insert(index, new_end as u32);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::store::Memtable;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// The first writes go to the copy, and the others to two layers above it.
        #[test]
        fn layered_reads_match_a_sorted_map(
            writes in vec((vec(0..3u8, 1..4), option::of(vec(any::<u8>(), 0..20))), 0..90),
            prefix in vec(0..3u8, 0..3),
            first_key in vec(0..3u8, 0..4),
        ) {
            let (mut copy, mut layers) = (PartitionCopy::default(), [Memtable::default(), Memtable::default()]);
            let mut expected = BTreeMap::new();
            for (index, (key, value)) in writes.iter().enumerate() {
                match index.checked_sub(50) {
                    None => copy.write(key, value.as_deref()),
                    Some(offset) => layers[offset / 20].write(key, value.as_deref()),
                }
                expected.insert(&key[..], value.as_deref());
            }
            let reader = TableReader::from_copy(&copy).overlay(&layers);
            for (key, value) in &expected {
                let actual = reader.get_record(key).unwrap();
                prop_assert_eq!(actual.as_deref(), *value);
            }
            let mut scanned = Vec::new();
            reader.scan(&prefix, &first_key, |key, value| {
                scanned.push((key.to_vec(), value.expect_inline().to_vec()));
                Ok(ControlFlow::Continue(()))
            }).unwrap();
            expected.retain(|key, value| value.is_some() && key.starts_with(&prefix) && **key >= first_key[..]);
            prop_assert_eq!(scanned, Vec::from_iter(expected.iter().map(|(key, value)| (key.to_vec(), value.unwrap().to_vec()))));
        }
    }
}
