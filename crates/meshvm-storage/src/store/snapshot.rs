//! Verified reads of one commit.

use std::io;
use std::ops::Bound;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use heed::{RoTxn, WithoutTls};

use super::Store;
use super::entry::{Entry, SUMMARY_KEY, Summary};
use super::fault_handler::FaultScope;
use super::page_hashes::PageVerifier;
use super::residency::READ_AHEAD_BYTES;
use crate::PageLoader;

/// LMDB refuses the empty key, so no key is less than this.
pub(super) const LEAST_KEY: &[u8] = &[0];

const PAGE_BYTES_MIN: usize = 4096;
/// A value that was read this recently is still in the page cache, so it has not changed.
const VERIFICATION_LIFETIME: Duration = Duration::from_millis(100);

/// An immutable view. It may move between threads.
pub struct StoreSnapshot {
    transaction: RoTxn<'static, WithoutTls>,
    /// `None` before the first commit.
    summary: Option<Summary>,
    pages: PageVerifier,
    /// The address of a large value. Many scans can end at one such value without using it.
    last_verified: Mutex<Option<(usize, Instant)>>,
    store: Store,
}

impl StoreSnapshot {
    pub(super) fn new(store: Store) -> heed::Result<Self> {
        let (page_hashes, transaction) = {
            let page_hashes = store.lock_page_hashes();
            (page_hashes.clone(), store.environment.clone().static_read_txn()?)
        };
        let id = transaction.id() as u64;
        let summary = (id > 0).then(|| Summary::read(id, store.database, &transaction)).transpose()?;
        let pages = PageVerifier::new(page_hashes, store.database, &transaction)?;
        Ok(Self { transaction, summary, pages, last_verified: Mutex::default(), store })
    }

    fn verify_checksum(&self, entry: &Entry<'_>) -> heed::Result<()> {
        if !entry.is_large() {
            return entry.verify_checksum();
        }
        let (address, now) = (entry.value.as_ptr().addr(), Instant::now());
        let mut last_verified = self.last_verified.lock().unwrap_or_else(PoisonError::into_inner);
        if last_verified
            .is_none_or(|(last_address, time)| last_address != address || now - time > VERIFICATION_LIFETIME)
        {
            entry.verify_checksum()?;
            *last_verified = Some((address, now));
        }
        Ok(())
    }

    pub fn get_page_bytes(&self) -> u64 {
        // The verifier of a store without a commit has no page size.
        self.pages.page_bytes.max(PAGE_BYTES_MIN) as u64
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        if self.summary.is_none() || !(LEAST_KEY..SUMMARY_KEY).contains(&key) {
            return Ok(None);
        }
        let entry = self.store.paths.call_lmdb(|| {
            let (database, transaction) = (self.store.database, &self.transaction);
            let found = database.get_greater_than_or_equal_to(transaction, key)?;
            let entry = Entry::parse_unverified(found, database, transaction)?;
            if entry.key == key { self.verify_checksum(&entry) } else { entry.verify_key(database, transaction) }?;
            entry.check_lower_bound(key, database, transaction)?;
            self.pages.verify_entry(&entry, &mut None)?;
            Ok(entry)
        })?;
        Ok((entry.key == key).then_some(entry.value))
    }

    /// If a scan from `first_key` over up to `bytes_max` of the keys with `prefix` would wait for the disk, submits a
    /// load and returns its sequence number. A further call may find that the loaded pages refer to missing ones.
    pub fn prefetch(&self, first_key: &[u8], prefix: &[u8], bytes_max: usize, loader: &PageLoader) -> Option<u64> {
        let _scope = FaultScope::enter(&self.store.paths.hash_file);
        let ranges = self.store.find_missing_ranges(&self.pages, first_key, prefix, bytes_max);
        (!ranges.is_empty()).then(|| loader.submit(self.store.file.clone(), ranges))
    }

    /// Scans about `bytes_max` from `first_key` with read-ahead, and returns the next key, if there is one.
    pub(super) fn visit_entries<'a>(
        &'a self,
        first_key: &[u8],
        bytes_max: usize,
        mut visit: impl FnMut((&'a [u8], &'a [u8])),
    ) -> io::Result<Option<Vec<u8>>> {
        let mut visited_bytes = 0;
        for entry in self.scan_with_read_ahead(first_key)? {
            let (key, value) = entry?;
            if visited_bytes >= bytes_max {
                return Ok(Some(key.to_vec()));
            }
            visited_bytes += key.len() + value.len();
            visit((key, value));
        }
        Ok(None)
    }

    /// Like [`Self::scan`], for a long scan of pages that may not be in the page cache.
    pub fn scan_with_read_ahead(
        &self,
        first_key: &[u8],
    ) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        let (mut visited_bytes, mut requested_bytes) = (0, 0);
        Ok(self.scan(first_key)?.map(move |entry| {
            let (key, value) = entry?;
            if visited_bytes >= requested_bytes {
                requested_bytes = visited_bytes + READ_AHEAD_BYTES / 2;
                self.store.paths.call_lmdb(|| Ok(self.store.read_ahead(&self.pages, key, READ_AHEAD_BYTES)))?;
            }
            visited_bytes += key.len() + value.len();
            Ok((key, value))
        }))
    }

    /// Returns the entries from `first_key` on, in ascending key order. An error is the last item.
    pub fn scan(&self, first_key: &[u8]) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        self.scan_entries(first_key, true)
    }

    /// Like [`Self::scan`], but it reads only the last page of a value above 4 KiB. Only the length of such a value is verified.
    pub fn scan_keys(
        &self,
        first_key: &[u8],
    ) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        self.scan_entries(first_key, false)
    }

    fn scan_entries(
        &self,
        first_key: &[u8],
        verifies_large_values: bool,
    ) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        let (Store { database, paths, .. }, first_key) = (&self.store, first_key.clamp(LEAST_KEY, SUMMARY_KEY));
        let mut verified_page = None;
        let parse_entry = move |found| {
            let entry = Entry::parse_unverified(found, *database, &self.transaction)?;
            if verifies_large_values || !entry.is_large() {
                self.verify_checksum(&entry)?;
            }
            heed::Result::Ok(entry)
        };
        let (mut cursor, mut first_entry) = paths.call_lmdb(|| {
            let mut cursor = database.range(&self.transaction, &(Bound::Included(first_key), Bound::Unbounded))?;
            let first_entry = self.summary.map(|_| parse_entry(cursor.next().transpose()?)).transpose()?;
            if let Some(entry) = &first_entry {
                entry.check_lower_bound(first_key, *database, &self.transaction)?;
                self.pages.verify_entry(entry, &mut verified_page)?;
            }
            Ok((cursor, first_entry))
        })?;
        // `None` before the first entry, and after the end.
        let mut previous_key_hash = None;
        Ok(std::iter::from_fn(move || {
            let result = match previous_key_hash.take() {
                None => Ok(first_entry.take()?),
                Some(expected_hash) => paths.call_lmdb(|| {
                    let entry = parse_entry(cursor.next().transpose()?)?;
                    self.pages.verify_entry(&entry, &mut verified_page)?;
                    entry.check_previous_key(expected_hash).map(|()| entry)
                }),
            };
            if let Ok(entry) = &result {
                previous_key_hash = Some((entry.key != SUMMARY_KEY).then_some(entry.key_hash)?);
            }
            Some(result.map(|entry| (entry.key, entry.value)))
        }))
    }
}
