//! Reads that merge layers of memtables over the store, or over a copy of one partition.

use std::ops::{ControlFlow, Deref, Range};
use std::sync::Arc;

use meshvm_sorted_files::{Record, SortedFile};
use meshvm_vm::RecordBuffer;
use smallvec::SmallVec;

use super::gaps::{GapFinder, Jump, LayerGaps};
use super::installed_files::{find_hidden_records, iter_overlapping_keys};
use super::pages::PageCache;
use super::stored_table::{EntryCursor, StoredTable, create_cursor};
use super::{GapCache, Memtable, PartitionCopy, ValueRef, keys};
use crate::error::Result;

/// The value of a record, which may own the decoded block that holds it.
pub(crate) enum RecordValue<'a> {
    Borrowed(&'a [u8]),
    Decoded(Record),
}

impl Deref for RecordValue<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(value) => value,
            Self::Decoded(record) => record.get_value(),
        }
    }
}

#[derive(Clone, Copy)]
enum Base<'a> {
    /// Without `has_records`, the table has deferred writes or awaits files, and reading a record is a bug.
    Store {
        table: &'a StoredTable,
        has_records: bool,
        newer_file: Option<&'a Arc<SortedFile>>,
    },
    Copy(&'a PartitionCopy),
    Pages(&'a PageCache<'a>),
}

pub(crate) struct TableReader<'a> {
    base: Base<'a>,
    /// The oldest first.
    layers: SmallVec<[&'a Memtable; 8]>,
    gap_caches: SmallVec<[LayerGaps<'a>; 2]>,
}

impl<'a> TableReader<'a> {
    pub(super) fn from_store(table: &'a StoredTable, has_records: bool) -> Self {
        Self {
            base: Base::Store { table, has_records, newer_file: None },
            layers: SmallVec::new(),
            gap_caches: SmallVec::new(),
        }
    }

    /// Sees only the records of one partition.
    pub(crate) fn from_copy(copy: &'a PartitionCopy) -> Self {
        Self { base: Base::Copy(copy), layers: SmallVec::new(), gap_caches: SmallVec::new() }
    }

    /// Sees only the records of one partition.
    pub(crate) fn from_pages(pages: &'a PageCache<'a>) -> Self {
        Self { base: Base::Pages(pages), layers: SmallVec::new(), gap_caches: SmallVec::new() }
    }

    /// Adds newer layers, the oldest first.
    pub(crate) fn overlay<'b>(&self, layers: impl IntoIterator<Item = &'b Memtable>) -> TableReader<'b>
    where
        'a: 'b,
    {
        let mut reader = TableReader {
            base: self.base,
            layers: SmallVec::from_slice(&self.layers[..]),
            gap_caches: SmallVec::from_slice(&self.gap_caches[..]),
        };
        reader.layers.extend(layers.into_iter().filter(|layer| !layer.is_empty()));
        reader
    }

    /// Lets scans of records use `cache`, which describes the base and the layers so far.
    pub(crate) fn with_gap_cache(mut self, cache: &'a GapCache) -> Self {
        self.gap_caches.push((cache, self.layers.len()));
        self
    }

    /// Adds a file above those of the store, and below all layers. A layer must have its [`Self::find_hidden_records`].
    #[inline]
    pub(crate) fn overlay_file(mut self, file: Option<&'a Arc<SortedFile>>) -> Self {
        if let (Base::Store { newer_file, .. }, Some(_)) = (&mut self.base, file) {
            *newer_file = file;
            self.gap_caches.clear();
        }
        self
    }

    /// Returns the records of `file` that a layer would hide.
    pub(crate) fn find_hidden_records(&self, file: &Arc<SortedFile>) -> Result<Memtable> {
        find_hidden_records(file, iter_overlapping_keys(self.layers.iter().copied(), file))
    }

    pub(crate) fn is_backed_by_store(&self) -> bool {
        matches!(self.base, Base::Store { .. })
    }

    /// For any key but that of a record.
    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'a>>> {
        assert!(!keys::is_record(key), "record {key:?} must be read with get_record");
        Ok(match (self.layers.iter().rev().find_map(|layer| layer.get(key)), self.base) {
            (Some(value), _) => value,
            (None, Base::Store { table, .. }) => table.get(key)?.map(ValueRef::Inline),
            (None, Base::Pages(_) | Base::Copy(_)) => None,
        })
    }

    fn check_records(&self) {
        assert!(!matches!(self.base, Base::Store { has_records: false, .. }), "the table cannot read its records");
    }

    pub(crate) fn get_record(&self, key: &[u8]) -> Result<Option<RecordValue<'a>>> {
        self.check_records();
        let value = match (self.layers.iter().rev().find_map(|layer| layer.get(key)), self.base) {
            (Some(value), _) => value.map(ValueRef::expect_inline),
            (None, Base::Store { table, newer_file, .. }) => {
                return Ok(table.get_record(key, newer_file)?.map(RecordValue::Decoded));
            }
            (None, Base::Pages(pages)) => pages.get_page(key, &self.layers).and_then(|page| page.records.get(key)),
            (None, Base::Copy(copy)) => copy.get(key),
        };
        Ok(value.map(RecordValue::Borrowed))
    }

    pub(crate) fn get_inline(&self, key: &[u8]) -> Result<Option<&'a [u8]>> {
        Ok(self.get(key)?.map(ValueRef::expect_inline))
    }

    /// Whether [`Self::scan`] would visit any key.
    pub(crate) fn has_key(&self, prefix: &[u8], first_key: &[u8]) -> Result<bool> {
        let mut has_key = false;
        self.scan(prefix, first_key, |_, _| {
            has_key = true;
            Ok(ControlFlow::Break(()))
        })?;
        Ok(has_key)
    }

    /// What [`Self::scan`] would visit, if that is a part of a copy of the partition with `partition_prefix`, and no layer has a
    /// key in it.
    pub(crate) fn select_copied_records(
        &self,
        partition_prefix: &[u8],
        prefix: &[u8],
        first_key: &[u8],
    ) -> Option<(&'a RecordBuffer, Range<usize>)> {
        let (Base::Copy(copy), first_key) = (self.base, first_key.max(prefix)) else { return None };
        let has_key =
            |layer: &&Memtable| layer.iter_from(first_key).next().is_some_and(|(key, _)| key.starts_with(prefix));
        (!self.layers.iter().any(has_key)).then(|| copy.select_records(partition_prefix, prefix, first_key))?
    }

    /// Visits, in order, the keys that start with `prefix` and are not less than `first_key`. They must be either all
    /// records or none.
    pub(crate) fn scan(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        visit: impl FnMut(&[u8], ValueRef<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        self.scan_entries(prefix, first_key, true, visit)
    }

    /// Like `scan`, without reading the large values in the store. `visit` gets the length of each value that is not in the log.
    pub(crate) fn scan_keys(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        mut visit: impl FnMut(&[u8], usize) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        self.scan_entries(prefix, first_key, false, |key, value| {
            visit(key, if let ValueRef::Inline(data) = value { data.len() } else { 0 })
        })
    }

    #[inline]
    fn scan_entries(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        reads_values: bool,
        mut visit: impl FnMut(&[u8], ValueRef<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut gap_finder = GapFinder::new(if keys::is_record(prefix) { &self.gap_caches } else { &[] });
        let mut jump: Option<Jump<'a>> = None;
        loop {
            let (first_key, base_key, base_layer_count) = match &jump {
                None => (first_key.max(prefix), first_key.max(prefix), 0),
                Some(Jump { key, gap_end, layer_count }) => (*key, &gap_end[..], *layer_count),
            };
            let get_first_key = |layer_index| if layer_index < base_layer_count { base_key } else { first_key };
            let next_jump = match self.base {
                Base::Store { table, newer_file, .. } if keys::is_record(prefix) => {
                    self.check_records();
                    self.merge(
                        prefix,
                        get_first_key,
                        table.scan_records(prefix, base_key, newer_file),
                        &mut gap_finder,
                        &mut visit,
                    )?
                }
                Base::Store { table, .. } => {
                    assert!(!prefix.is_empty() || base_key >= &keys::get_record_end()[..], "the scan includes records");
                    let mut entries = table.scan(prefix, base_key, reads_values)?;
                    let cursor = create_cursor(|| Ok(entries.next().transpose()?));
                    self.merge(prefix, get_first_key, cursor, &mut gap_finder, &mut visit)?
                }
                Base::Pages(pages) => {
                    let mut records = pages.iter(prefix, base_key, &self.layers);
                    self.merge(
                        prefix,
                        get_first_key,
                        create_cursor(|| Ok(records.next())),
                        &mut gap_finder,
                        &mut visit,
                    )?
                }
                Base::Copy(copy) => {
                    let cursor = copy.create_cursor(prefix, base_key);
                    self.merge(prefix, get_first_key, cursor, &mut gap_finder, &mut visit)?
                }
            };
            if next_jump.is_none() {
                return Ok(());
            }
            jump = next_jump;
        }
    }

    /// Visits keys until the scan ends, or reaches a gap that it can jump over.
    fn merge<'k>(
        &self,
        prefix: &[u8],
        get_first_key: impl Fn(usize) -> &'k [u8],
        mut base: impl EntryCursor,
        gap_finder: &mut GapFinder<'a, '_>,
        mut visit: impl FnMut(&[u8], ValueRef<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Jump<'a>>> {
        // Each cursor is a layer's next slot, the rest and its index. Newer layers come first, so they win ties.
        let mut cursors: SmallVec<[_; 4]> = SmallVec::new();
        for (layer_index, layer) in self.layers.iter().enumerate().rev() {
            let mut rest = layer.iter_from(get_first_key(layer_index)).take_while(|(key, _)| key.starts_with(prefix));
            cursors.extend(rest.next().map(|head| (head, rest, layer_index)));
        }
        let mut stored = base.read_next()?;
        loop {
            let recent = cursors.iter().map(|(head, _, index)| (*head, *index)).min_by_key(|((key, _), _)| *key);
            while let Some((key, value)) = stored {
                let order = recent.map(|((recent_key, _), _)| key.cmp(recent_key));
                if order.is_some_and(|order| order.is_gt()) {
                    break;
                }
                if order.is_some_and(|order| order.is_lt()) {
                    gap_finder.pass_record();
                }
                if order.is_none_or(|order| order.is_lt()) && visit(key, ValueRef::Inline(value))?.is_break() {
                    return Ok(None);
                }
                stored = base.read_next()?;
            }
            let Some(((key, value), layer_index)) = recent else { return Ok(None) };
            if let Some(value) = value {
                gap_finder.pass_record();
                if visit(key, value)?.is_break() {
                    return Ok(None);
                }
            } else if let Some(jump) = gap_finder.pass_tombstone(key, layer_index) {
                return Ok(Some(jump));
            }
            cursors.retain(|(head, rest, _)| head.0 != key || rest.next().map(|next| *head = next).is_some());
        }
    }
}
