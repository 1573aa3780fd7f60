//! The part of a table that checkpoints have stored: its records in sorted files, and its other keys in the store.

use std::borrow::Cow;
use std::cell::Cell;
use std::io;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

use meshvm_sorted_files::{Cursor, Error, FileSet, ReadMode, Record, SortedFile};

use super::{StoreState, TableId, keys};
use crate::error::{FatalError, Result};
use crate::io::{LoadSequence, StoreCursor, StoreView};

#[derive(Clone)]
pub(super) struct StoredTable {
    id: TableId,
    view: Rc<dyn StoreView>,
    pub records: FileSet,
    read_mode: Cell<ReadMode>,
    last_load: Cell<Option<LoadSequence>>,
    /// Present within `call_if_resident`: whether a read has failed.
    has_missed: Cell<Option<bool>>,
}

impl StoredTable {
    pub(super) fn new(id: TableId, store: &StoreState) -> Self {
        let records = store.record_files.tables.get(&id).map(|files| files.set.clone()).unwrap_or_default();
        Self {
            id,
            view: store.view.clone(),
            records,
            read_mode: ReadMode::Blocking.into(),
            last_load: None.into(),
            has_missed: None.into(),
        }
    }

    /// Within `read`, a read of records that are not resident fails, and starts the load that this returns.
    pub(super) fn call_without_blocking<T>(&self, read: impl FnOnce() -> T) -> Result<T, LoadSequence> {
        self.read_mode.set(ReadMode::NonBlocking);
        let result = read();
        self.read_mode.set(ReadMode::Blocking);
        self.last_load.take().map_or(Ok(result), Err)
    }

    /// Like [`Self::call_without_blocking`], but starts no load.
    pub(super) fn call_if_resident<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        self.has_missed.set(Some(false));
        let result = self.call_without_blocking(read).ok();
        let has_missed = self.has_missed.take() == Some(true);
        result.filter(|_| !has_missed)
    }

    #[cold]
    fn handle_error(&self, error: Error) -> FatalError {
        let Error::NotResident(ranges) = error else { return error.into() };
        match self.has_missed.get() {
            Some(_) => self.has_missed.set(Some(true)),
            None => self.last_load.set(Some(self.view.load_file_ranges(ranges))),
        }
        io::Error::from(io::ErrorKind::WouldBlock).into()
    }

    /// Returns the records with those of `newer_file` on top.
    #[inline]
    fn overlay_file(&self, newer_file: Option<&Arc<SortedFile>>) -> Cow<'_, FileSet> {
        newer_file.map_or(Cow::Borrowed(&self.records), |file| Cow::Owned(self.records.add_file(file.clone())))
    }

    pub(super) fn get_record(&self, key: &[u8], newer_file: Option<&Arc<SortedFile>>) -> Result<Option<Record>> {
        self.overlay_file(newer_file).get(key, self.read_mode.get()).map_err(|error| self.handle_error(error))
    }

    pub(super) fn scan_records(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        newer_file: Option<&Arc<SortedFile>>,
    ) -> RecordCursor<'_> {
        RecordCursor {
            table: self,
            cursor: self.overlay_file(newer_file).scan(prefix, first_key, self.read_mode.get()),
        }
    }

    /// Reads `bytes_max`, or up to their end, from `offset` in the concatenation of all files.
    pub(super) fn read_file_bytes(&self, mut offset: u64, bytes_max: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for file in self.records.iter_files() {
            let file_bytes = file.get_reference().byte_count;
            while offset < file_bytes && bytes.len() < bytes_max {
                let part = file.read_bytes(offset, bytes_max - bytes.len(), self.read_mode.get());
                let mut part = part.map_err(|error| self.handle_error(error))?;
                offset += part.len() as u64;
                bytes.append(&mut part);
            }
            offset = offset.saturating_sub(file_bytes);
        }
        Ok(bytes)
    }

    /// `key` is not that of a record.
    pub(super) fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        self.view.get(&self.id.build_store_key(key))
    }

    /// Yields the keys with `prefix`, other than records, from `first_key` on.
    pub(super) fn scan(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        reads_values: bool,
    ) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        let [store_prefix, first_key] = [prefix, first_key].map(|key| self.id.build_store_key(key));
        let cursor: StoreCursor<'_> =
            if reads_values { self.view.scan(&first_key)? } else { self.view.scan_keys(&first_key)? };
        let entries = cursor.take_while(move |entry| !matches!(entry, Ok((key, _)) if !key.starts_with(&store_prefix)));
        Ok(entries.map(|entry| entry.map(|(key, value)| (&key[TableId::PREFIX_BYTES..], value))))
    }

    /// See [`StoreView::prefetch`]. With a `bytes_max` of 0, a `first_key` that equals `prefix` is the only key.
    pub(super) fn prefetch_range(&self, prefix: &[u8], first_key: &[u8], bytes_max: usize) -> Option<LoadSequence> {
        if !keys::is_record(prefix) {
            let [first_key, prefix] = [first_key.max(prefix), prefix].map(|key| self.id.build_store_key(key));
            return self.view.prefetch(&first_key, &prefix, bytes_max);
        }
        // The read that follows reports any other error.
        let ranges = if bytes_max == 0 && prefix == first_key {
            let Err(Error::NotResident(ranges)) = self.records.check_residency(first_key) else {
                return None;
            };
            ranges
        } else {
            self.records.find_missing_ranges(prefix, first_key, bytes_max).ok()?
        };
        (!ranges.is_empty()).then(|| self.view.load_file_ranges(ranges))
    }
}

/// Keys and values in ascending key order. An entry is valid only until the next read.
pub(super) trait EntryCursor {
    fn read_next(&mut self) -> Result<Option<(&[u8], &[u8])>>;
}

pub(super) struct RecordCursor<'a> {
    table: &'a StoredTable,
    cursor: Cursor,
}

impl EntryCursor for RecordCursor<'_> {
    #[inline]
    fn read_next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let record = self.cursor.read_next().map_err(|error| self.table.handle_error(error))?;
        Ok(record.map(|record| (record.get_key(), record.get_value())))
    }
}

/// Adapts a function whose entries outlive the scan.
struct BorrowingCursor<'a, F>(F, PhantomData<&'a [u8]>);

impl<'a, F: FnMut() -> Result<Option<(&'a [u8], &'a [u8])>>> EntryCursor for BorrowingCursor<'a, F> {
    #[inline]
    fn read_next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        (self.0)()
    }
}

pub(super) fn create_cursor<'a>(read_next: impl FnMut() -> Result<Option<(&'a [u8], &'a [u8])>>) -> impl EntryCursor {
    BorrowingCursor(read_next, PhantomData)
}
