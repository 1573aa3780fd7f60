//! Writes that keep the chain of keys intact.
//!
//! Each write first verifies its position, so that it cannot turn damage into a valid chain. Writes in ascending key
//! order are the cheapest: all that fall between two stored keys share one lookup and one update of the later key.

use std::io::{self, Write};
use std::ops::{Bound, Range};
use std::sync::Arc;

use heed::RwTxn;

use super::entry::{
    Entry, NO_KEY_HASH, SUMMARY_KEY, Summary, TRAILER_BYTES, Trailer, build_patch_key, compute_checksum, hash_key,
    report_damage,
};
use super::page_hashes::PageVerifier;
use super::residency::{READ_AHEAD_BYTES, find_leaf_end};
use super::snapshot::LEAST_KEY;
use super::writeback::Writeback;
use super::{DATA_FILE, Store};

const KEY_BYTES_MAX: usize = 1900;
/// LMDB keeps at most 1,024 dirty entries on the heap, so values up to this length take at most 48 MiB there.
const SMALL_VALUE_BYTES_MAX: usize = 48 << 10;
/// The bytes beyond that length that a transaction may put before its dirty pages are moved to the file. That needs a
/// run of free pages, so doing it for small values too makes the file grow (journal/decisions/memory-budget.md).
const DIRTY_BYTES_MAX: usize = 8 << 20;
/// LMDB reserves two dirty-list entries per page of a new value, so a value of this many needs all 1,024 of them.
const SPILL_PAGE_COUNT: usize = 512;
const SPILL_KEY: &[u8] = &[0xff; SUMMARY_KEY.len() + 1];
/// The successors of a gap are displaced whenever this much more has been inserted into it.
const DISPLACEMENT_INTERVAL_BYTES: usize = 16 << 10;
const DISPLACED_BYTES_MAX: usize = 1 << 20;
/// The chain verifies a patch entry. A compacted copy has none, and must have the same sum of checksums.
const PATCH_CHECKSUM: u32 = 0;

/// A range of keys that has no entry, and the entry that ends it.
struct Gap {
    /// Exclusive.
    start: Vec<u8>,
    /// Of the last entry before the gap.
    previous_key_hash: u32,
    next_key: Vec<u8>,
    /// As it is stored. Its hash of the previous key is updated when the gap is closed.
    next_trailer: Trailer,
    is_next_large: bool,
    has_next_patch_entry: bool,
    /// Since the last displacement.
    inserted_bytes: usize,
}

impl Gap {
    fn new(start: Vec<u8>, previous_key_hash: u32, next: &Entry<'_>) -> Self {
        Self {
            start,
            previous_key_hash,
            next_key: next.key.to_vec(),
            next_trailer: next.trailer,
            is_next_large: next.is_large(),
            has_next_patch_entry: next.has_patch_entry,
            inserted_bytes: 0,
        }
    }
}

/// Changes that become visible and durable together. Dropping the transaction discards them, which is all that may
/// follow an error.
///
/// A large transaction must pass over each key range once. LMDB cannot spill a page that the transaction has changed
/// and later emptied, and fails once it has 1,024 of them.
pub struct StoreTransaction<'a> {
    store: &'a Store,
    transaction: RwTxn<'a>,
    summary: Summary,
    /// Of the previous commit.
    pages: PageVerifier,
    /// Behind the last write.
    gap: Option<Gap>,
    /// The keys and stored values that follow `gap`, and are out of the tree while it is being filled.
    displaced_entries: Vec<(Vec<u8>, Vec<u8>)>,
    /// Keys whose leaf was requested last.
    requested_keys: Range<Vec<u8>>,
    writeback: Writeback,
    dirty_bytes: usize,
    written_bytes: u64,
}

impl<'a> StoreTransaction<'a> {
    pub(super) fn new(store: &'a Store) -> heed::Result<Self> {
        let transaction = store.environment.write_txn()?;
        let transaction_id = transaction.id() as u64;
        let writeback = Writeback::open(&store.paths.directory.join(DATA_FILE))?;
        let pages = PageVerifier::new(store.lock_page_hashes().clone(), store.database, &transaction)?;
        let mut this = Self {
            store,
            transaction,
            summary: Summary::default(),
            pages,
            gap: None,
            displaced_entries: Vec::new(),
            requested_keys: Range::default(),
            writeback,
            dirty_bytes: 0,
            written_bytes: 0,
        };
        if transaction_id > 1 {
            this.summary = Summary::read(transaction_id - 1, store.database, &this.transaction)?;
        } else {
            this.write_entry(SUMMARY_KEY, &[], NO_KEY_HASH)?;
        }
        this.summary.transaction_id = transaction_id;
        Ok(this)
    }

    /// `key` has 1 to 1,900 bytes, and does not start with 16 bytes of 0xff.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        if !(1..=KEY_BYTES_MAX).contains(&key.len()) || key >= SUMMARY_KEY {
            let message = format!("a store key of {} bytes is reserved, or not 1 to {KEY_BYTES_MAX} long", key.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.written_bytes += (key.len() + value.len() + TRAILER_BYTES) as u64;
        self.store.paths.call_lmdb(|| {
            let mut gap = self.open_gap(key)?;
            let (key_hash, checksum) = self.write_entry(key, value, gap.previous_key_hash)?;
            self.summary.add_entry(checksum);
            if gap.next_key == key {
                self.unregister_next_entry(&gap)?;
            } else {
                key.clone_into(&mut gap.start);
                gap.inserted_bytes += key.len() + value.len();
                if gap.inserted_bytes >= DISPLACEMENT_INTERVAL_BYTES {
                    gap.inserted_bytes = 0;
                    self.displace_successors(key)?;
                }
                self.gap = Some(Gap { previous_key_hash: key_hash, ..gap });
            }
            Ok(())
        })
    }

    pub fn delete(&mut self, key: &[u8]) -> io::Result<()> {
        self.delete_while(key, |stored_key| stored_key == key)
    }

    pub fn delete_prefix(&mut self, prefix: &[u8]) -> io::Result<()> {
        self.delete_while(prefix, |stored_key| stored_key.starts_with(prefix))
    }

    /// Returns, once the changes are durable, the total length of the entries that were put.
    pub fn commit(mut self) -> io::Result<u64> {
        self.store.paths.call_lmdb(|| {
            let gap = self.open_gap(SUMMARY_KEY)?;
            self.write_entry(SUMMARY_KEY, &self.summary.encode(), gap.previous_key_hash)?;
            // A damaged branch page can send a write to another leaf than the lookup, and so duplicate a key.
            if self.store.database.len(&self.transaction)?.checked_sub(1) != Some(self.summary.entry_count) {
                return Err(report_damage("the entry count is wrong", SUMMARY_KEY));
            }
            let mut page_hashes = self.store.lock_page_hashes();
            self.transaction.commit()?;
            let next_hashes = page_hashes.advance(&self.store.file)?;
            next_hashes.check_summary(self.summary)?;
            self.store.lock_earlier_hashes().push(Arc::downgrade(&page_hashes));
            *page_hashes = Arc::new(next_hashes);
            drop(page_hashes);
            self.store.save_hashes();
            Ok(self.written_bytes)
        })
    }

    /// Starts to read the leaf that a write of `key` changes, and returns the number of requests to the device.
    pub(super) fn request_leaf(&mut self, key: &[u8]) -> usize {
        if (&*self.requested_keys.start..&*self.requested_keys.end).contains(&key) {
            return 0;
        }
        key.clone_into(&mut self.requested_keys.start);
        find_leaf_end(&self.pages, key).unwrap_or(SUMMARY_KEY).clone_into(&mut self.requested_keys.end);
        self.store.read_ahead(&self.pages, key, 0)
    }

    /// Removes the entries that follow `key` in its leaf. LMDB splits a leaf in the middle unless the new key is its
    /// last, so otherwise a run of ascending keys would leave every leaf half empty.
    fn displace_successors(&mut self, key: &[u8]) -> heed::Result<()> {
        let (database, first_index) = (self.store.database, self.displaced_entries.len());
        let mut displaced_bytes: usize = self.displaced_entries.iter().map(|(_, stored)| stored.len()).sum();
        let page_bytes = database.stat(&self.transaction)?.page_size as usize;
        let mut entries = database.range(&self.transaction, &(Bound::Included(key), Bound::Unbounded))?;
        let address = Entry::parse(entries.next().transpose()?, database, &self.transaction)?.key.as_ptr().addr();
        for entry in entries {
            let (next_key, stored) = entry?;
            displaced_bytes += stored.len();
            if next_key.as_ptr().addr().abs_diff(address) >= page_bytes || displaced_bytes > DISPLACED_BYTES_MAX {
                break;
            }
            self.displaced_entries.push((next_key.to_vec(), stored.to_vec()));
        }
        for (next_key, _) in &self.displaced_entries[first_index..] {
            database.delete(&mut self.transaction, next_key)?;
        }
        Ok(())
    }

    /// Must precede any access to the entry that ends the gap.
    fn restore_successors(&mut self) -> heed::Result<()> {
        let mut entries = self.displaced_entries.drain(..);
        entries.try_for_each(|(key, stored)| self.store.database.put(&mut self.transaction, &key, &stored))
    }

    /// Deletes the entries from `first_key` on, up to the first that fails `is_deleted`.
    fn delete_while(&mut self, first_key: &[u8], is_deleted: impl Fn(&[u8]) -> bool) -> io::Result<()> {
        let Store { database, paths, .. } = self.store;
        paths.call_lmdb(|| {
            let mut gap = self.open_gap(first_key.clamp(LEAST_KEY, SUMMARY_KEY))?;
            let mut deleted_bytes = 0;
            while gap.next_key != SUMMARY_KEY && is_deleted(&gap.next_key) {
                self.restore_successors()?;
                if !database.delete(&mut self.transaction, &gap.next_key)? {
                    return Err(report_damage("an entry cannot be deleted", &gap.next_key));
                }
                self.writeback.poll();
                self.unregister_next_entry(&gap)?;
                let next = database.get_greater_than(&self.transaction, &gap.next_key)?;
                let next = Entry::parse_without_large_value(next, *database, &self.transaction)?;
                next.check_previous_key(hash_key(&gap.next_key))?;
                self.pages.verify_committed_leaf(&next)?;
                deleted_bytes += next.key.len() + if next.is_large() { 0 } else { next.value.len() };
                if deleted_bytes >= READ_AHEAD_BYTES / 2 {
                    deleted_bytes = 0;
                    self.store.read_ahead(&self.pages, next.key, READ_AHEAD_BYTES);
                }
                gap = Gap::new(gap.next_key, gap.previous_key_hash, &next);
            }
            self.gap = Some(gap);
            Ok(())
        })
    }

    /// Returns the gap that contains `key` or ends with it. The caller puts it back or overwrites its `next_key`.
    fn open_gap(&mut self, key: &[u8]) -> heed::Result<Gap> {
        if self.gap.as_ref().is_some_and(|gap| *key <= *gap.start || *key >= *gap.next_key) {
            self.restore_successors()?;
        }
        match self.gap.take() {
            Some(gap) if *gap.start < *key && *key <= *gap.next_key => return Ok(gap),
            Some(gap) => self.close_gap(gap)?,
            None => {}
        }
        let next = Entry::find_lower_bound(key, self.store.database, &self.transaction)?;
        self.pages.verify_committed_leaf(&next)?;
        Ok(Gap::new(key.to_vec(), next.trailer.previous_key_hash, &next))
    }

    fn close_gap(&mut self, gap: Gap) -> heed::Result<()> {
        let (database, previous_key_hash) = (self.store.database, gap.previous_key_hash);
        if previous_key_hash == gap.next_trailer.previous_key_hash {
            return Ok(());
        }
        if gap.is_next_large {
            if !gap.has_next_patch_entry {
                self.summary.add_entry(PATCH_CHECKSUM);
            }
            let patch_key = self.verify_patch_leaf(&gap.next_key)?;
            let patch = Trailer { previous_key_hash, checksum: PATCH_CHECKSUM };
            return database.put(&mut self.transaction, &patch_key, &patch.encode());
        }
        let found = database.get(&self.transaction, &gap.next_key)?.map(|stored| (&gap.next_key[..], stored));
        let value = Entry::parse(found, database, &self.transaction)?.value.to_vec();
        self.write_entry(&gap.next_key, &value, previous_key_hash).map(drop)
    }

    /// Call when the entry that ends `gap` is overwritten or deleted.
    fn unregister_next_entry(&mut self, gap: &Gap) -> heed::Result<()> {
        self.summary.remove_entry(gap.next_trailer.checksum);
        if gap.has_next_patch_entry {
            self.summary.remove_entry(PATCH_CHECKSUM);
            let patch_key = self.verify_patch_leaf(&gap.next_key)?;
            self.store.database.delete(&mut self.transaction, &patch_key)?;
        }
        Ok(())
    }

    /// Must precede a change of the patch entry of `key`. Returns the key of that entry.
    fn verify_patch_leaf(&self, key: &[u8]) -> heed::Result<Vec<u8>> {
        let (database, patch_key) = (self.store.database, build_patch_key(key));
        let found = database.get_lower_than_or_equal_to(&self.transaction, &patch_key)?;
        self.pages.verify_committed_leaf(&Entry::parse_unverified(found, database, &self.transaction)?)?;
        Ok(patch_key)
    }

    /// Returns the hash of `key`, and the checksum.
    fn write_entry(&mut self, key: &[u8], value: &[u8], previous_key_hash: u32) -> heed::Result<(u32, u32)> {
        if self.dirty_bytes > DIRTY_BYTES_MAX {
            self.spill_dirty_pages()?;
        }
        self.writeback.poll();
        let (key_hash, length) = (hash_key(key), value.len() + TRAILER_BYTES);
        let checksum = compute_checksum(key_hash, value);
        self.dirty_bytes += length.saturating_sub(SMALL_VALUE_BYTES_MAX);
        self.store.database.put_reserved(&mut self.transaction, key, length, |space| {
            space.write_all(value)?;
            space.write_all(&Trailer { previous_key_hash, checksum }.encode())
        })?;
        Ok((key_hash, checksum))
    }

    /// LMDB limits dirty pages by count, and a value of any length counts as one. It has no call that spills them,
    /// but does so before it stores a value that might not fit in the list. That value never reaches the file.
    fn spill_dirty_pages(&mut self) -> heed::Result<()> {
        self.dirty_bytes = 0;
        let page_bytes = self.store.database.stat(&self.transaction)?.page_size as usize;
        self.store.database.put(&mut self.transaction, SPILL_KEY, &vec![0; SPILL_PAGE_COUNT * page_bytes])?;
        self.store.database.delete(&mut self.transaction, SPILL_KEY).map(drop)
    }
}
