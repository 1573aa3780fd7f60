//! All records of one partition in one buffer.
//!
//! A scan through the memtables and the store misses the CPU cache several times per record. A scan of a copy reads
//! consecutive memory. Leaders and delegates cache copies.

use std::ops::{ControlFlow, Range};

use meshvm_vm::RecordBuffer;

use super::stored_table::EntryCursor;
use super::{Key, TableReader};
use crate::error::Result;

const PREFETCH_BYTES_MAX: usize = 16 << 10;

/// The default has an empty prefix, and so stores whole table keys.
#[derive(Clone, Debug, Default)]
pub(crate) struct PartitionCopy {
    /// Every table key starts with it, and `records` have the rest.
    prefix: Key,
    records: RecordBuffer,
}

impl PartitionCopy {
    pub(crate) fn new(prefix: &[u8]) -> Self {
        Self { prefix: Key::from_slice(prefix), records: RecordBuffer::default() }
    }

    /// Copies the keys with `prefix`, unless they take more than `bytes_max`. `scratch` is any reusable copy.
    pub(crate) fn read(
        reader: &TableReader<'_>,
        prefix: &[u8],
        bytes_max: usize,
        scratch: &mut Self,
    ) -> Result<Option<Self>> {
        scratch.records.clear();
        let mut fits = true;
        reader.scan(prefix, prefix, |key, value| {
            let value = value.expect_inline();
            fits = scratch.len() + key.len() + value.len() <= bytes_max;
            if !fits {
                return Ok(ControlFlow::Break(()));
            }
            scratch.records.push_record(&key[prefix.len()..], value, true);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(fits.then(|| Self { prefix: Key::from_slice(prefix), records: scratch.records.clone_with_slack() }))
    }

    /// For a record that is read once. `key` must follow all others.
    pub(super) fn push_record(&mut self, key: &[u8], value: &[u8]) {
        self.records.push_record(self.strip_prefix(key), value, false);
    }

    fn strip_prefix<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        key.strip_prefix(&self.prefix[..]).expect("a key of a PartitionCopy starts with its prefix")
    }

    pub(crate) fn len(&self) -> usize {
        self.records.measure_records(0..self.records.count_records())
    }

    /// See [`RecordBuffer::prefetch_records`].
    pub(crate) fn prefetch_records(&self, byte_count: usize) {
        self.records.prefetch_records(byte_count.min(PREFETCH_BYTES_MAX));
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.records.memory_bytes()
    }

    /// Returns the index of the first key that is not less than `first_key`.
    fn find_index(&self, first_key: &[u8]) -> usize {
        match first_key.strip_prefix(&self.prefix[..]) {
            Some(suffix) => self.records.find_key(suffix).unwrap_or_else(|index| index),
            None if first_key < &self.prefix[..] => 0,
            None => self.records.count_records(),
        }
    }

    /// Returns the indexes of the keys with `prefix` from `first_key` on, which must not be less than `prefix`.
    fn find_indexes(&self, prefix: &[u8], first_key: &[u8]) -> Range<usize> {
        let (start, count) = (self.find_index(first_key), self.records.count_records());
        start..match prefix.strip_prefix(&self.prefix[..]) {
            Some(suffix) => self.records.search_keys(start..count, |key| key.starts_with(suffix)),
            None if self.prefix.starts_with(prefix) => count,
            None => start,
        }
    }

    /// Deletes the keys from `start` up to, but without, `end`.
    pub(crate) fn remove_range(&mut self, start: &[u8], end: &[u8]) {
        let first_index = self.find_index(start);
        self.records.remove_records(first_index..self.find_index(end).max(first_index));
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let index = self.records.find_key(key.strip_prefix(&self.prefix[..])?).ok()?;
        Some(self.records.get_record(index).1)
    }

    /// Like [`Self::iter`], if the keys of the buffer are the record keys of the partition with `partition_prefix`.
    pub(super) fn select_records(
        &self,
        partition_prefix: &[u8],
        prefix: &[u8],
        first_key: &[u8],
    ) -> Option<(&RecordBuffer, Range<usize>)> {
        (self.prefix[..] == *partition_prefix).then(|| (&self.records, self.find_indexes(prefix, first_key)))
    }

    /// Iterates over the keys with `prefix` from `first_key` on, which must not be less than `prefix`. It yields them without
    /// the prefix of the copy.
    pub(super) fn iter<'a>(
        &'a self,
        prefix: &[u8],
        first_key: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.find_indexes(prefix, first_key).map(|index| self.records.get_record(index))
    }

    /// Like [`Self::iter`], with whole table keys.
    pub(super) fn create_cursor(&self, prefix: &[u8], first_key: &[u8]) -> impl EntryCursor + use<'_> {
        CopyCursor { copy: self, indexes: self.find_indexes(prefix, first_key), key: self.prefix.clone() }
    }

    /// Puts `value`, or deletes the key if there is none.
    pub(crate) fn write(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.records.write_record(self.strip_prefix(key), value);
    }
}

struct CopyCursor<'a> {
    copy: &'a PartitionCopy,
    indexes: Range<usize>,
    key: Key,
}

impl EntryCursor for CopyCursor<'_> {
    #[inline]
    fn read_next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let Some(index) = self.indexes.next() else { return Ok(None) };
        let (suffix, value) = self.copy.records.get_record(index);
        self.key.truncate(self.copy.prefix.len());
        self.key.extend_from_slice(suffix);
        Ok(Some((&self.key, value)))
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
            copy_prefix in vec(0..3u8, 0..3),
        ) {
            let writes = Vec::from_iter(writes.into_iter().map(|(key, value)| ([&copy_prefix[..], &key].concat(), value)));
            let (mut copy, mut layers) = (PartitionCopy::new(&copy_prefix), [Memtable::default(), Memtable::default()]);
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
