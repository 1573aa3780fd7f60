//! A partition that another thread reads page by page, on demand.

use std::cell::{Cell, RefCell};
use std::ops::{ControlFlow, Range};

use elsa::FrozenVec;
use rangemap::RangeMap;

use super::keys;
use super::keys::Key;
use super::memtable::Memtable;
use super::partition_copy::PartitionCopy;
use super::reader::TableReader;
use crate::error::Result;

/// The page after a miss at an arbitrary key. Consecutive pages double.
const PAGE_BYTES_MIN: usize = 32 << 10;
const CACHE_BYTES_MAX: usize = 32 << 20;

/// All records within `range`.
pub struct RecordPage {
    pub(super) range: Range<Key>,
    /// With an empty prefix.
    pub(super) records: PartitionCopy,
}

impl RecordPage {
    /// Copies about `bytes_max` of the partition of `first_key`, and at least one record.
    pub(crate) fn read(reader: &TableReader<'_>, first_key: Key, bytes_max: usize) -> Result<Self> {
        let prefix = keys::get_partition_prefix(&first_key).expect("a page starts at a record key");
        let (mut records, mut end) = (PartitionCopy::default(), keys::get_prefix_end(prefix));
        reader.scan(prefix, &first_key, |key, value| {
            if records.len() >= bytes_max {
                end = key.into();
                return Ok(ControlFlow::Break(()));
            }
            records.push_record(key, value.expect_inline());
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(Self { range: first_key..end, records })
    }

    fn remove_hidden_records(&mut self, layers: &[&Memtable]) {
        let Range { start, end } = &self.range;
        if layers.iter().any(|layer| layer.iter_from(start).next().is_some_and(|(key, _)| key < &end[..])) {
            let records = std::mem::take(&mut self.records);
            let prefix = keys::get_partition_prefix(start).expect("a page starts at a record key");
            for (key, value) in records.iter(prefix, start) {
                if layers.iter().all(|layer| layer.get(key).is_none()) {
                    self.records.push_record(key, value);
                }
            }
        }
    }
}

/// Its pages are from different times, so whoever reads it must validate the reads afterwards.
pub(crate) struct PageCache<'a> {
    pages: FrozenVec<Box<RecordPage>>,
    page_indexes: RefCell<RangeMap<Key, usize>>,
    byte_count: Cell<usize>,
    /// Takes the first key and the size. After `None`, the remaining records appear absent.
    request_page: &'a dyn Fn(Key, usize) -> Option<RecordPage>,
}

impl<'a> PageCache<'a> {
    pub(crate) fn new(request_page: &'a dyn Fn(Key, usize) -> Option<RecordPage>) -> Self {
        Self { pages: FrozenVec::new(), page_indexes: RefCell::default(), byte_count: Cell::new(0), request_page }
    }

    pub(crate) fn add_page(&self, page: RecordPage) -> &RecordPage {
        self.byte_count.set(self.byte_count.get() + size_of::<RecordPage>() + page.records.memory_bytes());
        self.page_indexes.borrow_mut().insert(page.range.clone(), self.pages.len());
        self.pages.push_get(Box::new(page))
    }

    pub(crate) fn clear_if_full(&mut self) {
        if self.byte_count.get() > CACHE_BYTES_MAX {
            *self = Self::new(self.request_page);
        }
    }

    /// A new page omits the records that `layers` hide, as they must in all later reads. Otherwise one scan could retain
    /// any number of them, which no gas pays for.
    pub(super) fn get_page(&self, key: &[u8], layers: &[&Memtable]) -> Option<&RecordPage> {
        let key = Key::from_slice(key);
        if let Some(&index) = self.page_indexes.borrow().get(&key) {
            return self.pages.get(index);
        }
        let previous_bytes =
            self.pages.last().filter(|page| page.range.end == key).map_or(0, |page| page.records.len());
        let mut page = (self.request_page)(key, (2 * previous_bytes).max(PAGE_BYTES_MIN))?;
        page.remove_hidden_records(layers);
        Some(self.add_page(page))
    }

    /// Iterates over the keys with `prefix` from `first_key` on, which must not be less than `prefix`.
    pub(super) fn iter<'b>(
        &'b self,
        prefix: &[u8],
        first_key: &[u8],
        layers: &[&Memtable],
    ) -> impl Iterator<Item = (&'b [u8], &'b [u8])> {
        let mut next_key = Key::from_slice(first_key);
        let end = keys::get_prefix_end(prefix);
        std::iter::from_fn(move || {
            let page = if next_key < end { self.get_page(&next_key, layers)? } else { return None };
            Some(page.records.iter(prefix, &std::mem::replace(&mut next_key, page.range.end.clone())))
        })
        .flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_does_not_retain_the_records_that_its_stop_has_deleted() {
        let prefix = keys::encode_record("partition", "");
        let (mut records, mut writes) = (PartitionCopy::default(), Memtable::default());
        for index in 0..100 {
            records.push_record(&keys::extend(&prefix, &[index]), &[0; 100_000]);
            if index != 50 {
                writes.delete(keys::extend(&prefix, &[index]));
            }
        }
        let request_page = |key, bytes_max| RecordPage::read(&TableReader::from_copy(&records), key, bytes_max).ok();
        let (pages, mut record_count) = (PageCache::new(&request_page), 0);
        let count_record = |_: &[u8], _: crate::store::ValueRef<'_>| {
            record_count += 1;
            Ok(ControlFlow::Continue(()))
        };
        TableReader::from_pages(&pages).overlay([&writes]).scan(&prefix, &[], count_record).unwrap();
        assert_eq!(record_count, 1);
        assert!(pages.byte_count.get() < 1_000_000, "{}", pages.byte_count.get());
    }
}
