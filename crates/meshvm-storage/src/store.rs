//! The key-value store: LMDB, with a checksum of the key and the value behind each value.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use heed::types::Bytes;
use heed::{CommitOrAbort, Database, Env, EnvFlags, EnvOpenOptions, MdbError, RoTxn, RwTxn, WithoutTls};
use twox_hash::XxHash3_64;

use crate::files::{IoContext, create_directory, report_corruption, sync_directory};
use crate::store_verification::verify_snapshot;

const DATA_FILE: &str = "data.mdb";
const CHECKSUM_BYTES: usize = 4;
/// The map reserves address space only; the file grows with the data.
const MAP_BYTES: usize = 1 << 42;
/// Where the address space is limited, the map is halved down to this size.
const MAP_BYTES_MIN: usize = 1 << 28;
/// A store up to this size is read completely when it is opened. Larger ones are checked value by value, on use.
const VERIFIED_FILE_BYTES_MAX: u64 = 256 << 20;
/// The bytes that a transaction may put before its dirty pages are moved from the heap to the file.
const DIRTY_BYTES_MAX: usize = 16 << 20;
/// LMDB reserves two dirty-list entries per page of a new value, so this length needs all 2,048 of them.
const SPILL_VALUE_BYTES: usize = 4 << 20;
/// Longer than any key of a caller.
const SPILL_KEY: &[u8] = &[0xff; KEY_BYTES_MAX + 1];
const KEY_BYTES_MAX: usize = 1900;

/// Clones share the environment, which is closed when the last clone and the last snapshot are dropped.
#[derive(Clone)]
pub struct Store {
    environment: Env<WithoutTls>,
    database: Database<'static, Bytes, Bytes>,
    directory: Arc<Path>,
}

impl Store {
    /// Opens or creates the store in `directory`. The caller must hold the data directory's lock.
    pub fn open(directory: &Path) -> io::Result<Self> {
        create_directory(directory)?;
        let open_database = || {
            let environment = open_environment(directory)?;
            let opened = environment.open_databases_and_commit(environment.read_txn()?, |opener, transaction| {
                opener.open_database::<Bytes, Bytes>(transaction, None).map(CommitOrAbort::<_, ()>::Commit)
            })?;
            let database = opened.unwrap_commit().expect("the unnamed database always exists");
            Ok(Self { environment, database, directory: directory.into() })
        };
        let store = convert_result(open_database(), directory)?;
        store.check_file().add_context("verify", &directory.join(DATA_FILE))?;
        sync_directory(directory)?;
        Ok(store)
    }

    fn check_file(&self) -> io::Result<()> {
        let file = File::options().write(true).open(self.directory.join(DATA_FILE))?;
        let page_bytes = u64::from(self.environment.unnamed_database_stat().page_size);
        let used_bytes = (self.environment.info().last_page_number as u64).saturating_add(1).saturating_mul(page_bytes);
        // Free pages at the end may never have been written. If the file was truncated instead, the verification
        // below notices the zeros.
        let is_short = file.metadata()?.len() < used_bytes;
        if is_short {
            file.set_len(used_bytes)?;
        }
        // A commit may be visible without being durable, if the process crashed during it.
        file.sync_all()?;
        let snapshot = self.take_snapshot()?;
        if is_short || used_bytes <= VERIFIED_FILE_BYTES_MAX { verify_snapshot(&snapshot) } else { Ok(()) }
    }

    /// Returns a view of the last commit. Pages that later commits free are not reused while it exists.
    pub fn take_snapshot(&self) -> io::Result<StoreSnapshot> {
        Ok(StoreSnapshot {
            transaction: self.convert(self.environment.clone().static_read_txn())?,
            store: self.clone(),
        })
    }

    pub fn begin_transaction(&self) -> io::Result<StoreTransaction<'_>> {
        let transaction = self.convert(self.environment.write_txn())?;
        Ok(StoreTransaction { store: self, transaction, dirty_bytes: 0, written_bytes: 0 })
    }

    fn convert<T>(&self, result: heed::Result<T>) -> io::Result<T> {
        convert_result(result, &self.directory)
    }

    fn strip_checksum<'a>(&self, key: &[u8], stored: &'a [u8]) -> io::Result<&'a [u8]> {
        match stored.split_last_chunk() {
            Some((value, checksum)) if *checksum == compute_checksum(key, value) => Ok(value),
            _ => {
                let (directory, key) = (self.directory.display(), key[..key.len().min(KEY_BYTES_MAX)].escape_ascii());
                Err(report_corruption(format!("the store in {directory} has a wrong checksum at key \"{key}\"")))
            }
        }
    }
}

#[allow(unsafe_code)]
fn open_environment(directory: &Path) -> heed::Result<Env<WithoutTls>> {
    let mut map_bytes = MAP_BYTES;
    loop {
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        // SAFETY: the flag affects only prefetching. The mapped file changes only through LMDB's copy-on-write
        // transactions, because the data directory's lock keeps other nodes out.
        match unsafe { options.map_size(map_bytes).flags(EnvFlags::NO_READ_AHEAD).open(directory) } {
            Err(heed::Error::Io(error)) if error.kind() == io::ErrorKind::OutOfMemory && map_bytes > MAP_BYTES_MIN => {
                map_bytes /= 2;
            }
            result => return result,
        }
    }
}

fn convert_result<T>(result: heed::Result<T>, directory: &Path) -> io::Result<T> {
    let result = result.map_err(|error| match error {
        heed::Error::Io(error) => error,
        heed::Error::Mdb(
            MdbError::Corrupted | MdbError::PageNotFound | MdbError::Invalid | MdbError::VersionMismatch,
        ) => report_corruption(error.to_string()),
        _ => io::Error::other(error.to_string()),
    });
    result.add_context("use the store in", directory)
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    // On records of 200 bytes this is several times faster than a CRC.
    ((XxHash3_64::oneshot(key).rotate_left(16) ^ XxHash3_64::oneshot(value)) as u32).to_le_bytes()
}

/// An immutable view. It may move between threads.
pub struct StoreSnapshot {
    transaction: RoTxn<'static, WithoutTls>,
    store: Store,
}

impl StoreSnapshot {
    pub fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        let stored = self.store.convert(self.store.database.get(&self.transaction, key))?;
        stored.map(|stored| self.store.strip_checksum(key, stored)).transpose()
    }

    /// Returns the entries from `first_key` on, in ascending key order.
    pub fn scan(&self, first_key: &[u8]) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        let start = if first_key.is_empty() { Bound::Unbounded } else { Bound::Included(first_key) };
        let entries = self.store.convert(self.store.database.range(&self.transaction, &(start, Bound::Unbounded)))?;
        Ok(entries.map(|entry| {
            let (key, stored) = self.store.convert(entry)?;
            Ok((key, self.store.strip_checksum(key, stored)?))
        }))
    }

    pub(crate) fn count_entries(&self) -> io::Result<u64> {
        self.store.convert(self.store.database.len(&self.transaction))
    }
}

/// Changes that become visible and durable together. Dropping the transaction discards them.
pub struct StoreTransaction<'a> {
    store: &'a Store,
    transaction: RwTxn<'a>,
    dirty_bytes: usize,
    written_bytes: u64,
}

impl StoreTransaction<'_> {
    /// `key` has 1 to 1,900 bytes.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        if !(1..=KEY_BYTES_MAX).contains(&key.len()) {
            let message = format!("a store key has {} bytes, but must have 1 to {KEY_BYTES_MAX}", key.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        if self.dirty_bytes > DIRTY_BYTES_MAX {
            self.store.convert(self.spill_dirty_pages())?;
        }
        let length = value.len() + CHECKSUM_BYTES;
        self.dirty_bytes += key.len() + length;
        self.written_bytes += (key.len() + length) as u64;
        self.store.convert(self.store.database.put_reserved(&mut self.transaction, key, length, |space| {
            space.write_all(value)?;
            space.write_all(&compute_checksum(key, value))
        }))
    }

    /// LMDB limits dirty pages by count, and a value of any length counts as one. It has no call that spills them,
    /// but does so before it stores a value that might not fit in the list. That value never reaches the file.
    fn spill_dirty_pages(&mut self) -> heed::Result<()> {
        self.dirty_bytes = 0;
        self.store.database.put(&mut self.transaction, SPILL_KEY, &vec![0; SPILL_VALUE_BYTES])?;
        self.store.database.delete(&mut self.transaction, SPILL_KEY).map(drop)
    }

    pub fn delete(&mut self, key: &[u8]) -> io::Result<()> {
        self.store.convert(self.store.database.delete(&mut self.transaction, key)).map(drop)
    }

    pub fn delete_prefix(&mut self, prefix: &[u8]) -> io::Result<()> {
        let successor = prefix
            .iter()
            .rposition(|&byte| byte != u8::MAX)
            .map(|index| [&prefix[..index], &[prefix[index] + 1]].concat());
        let start = if prefix.is_empty() { Bound::Unbounded } else { Bound::Included(prefix) };
        let range = (start, successor.as_deref().map_or(Bound::Unbounded, Bound::Excluded));
        self.store.convert(self.store.database.delete_range(&mut self.transaction, &range)).map(drop)
    }

    /// Returns, once the changes are durable, the total length of the keys and values that were put.
    pub fn commit(self) -> io::Result<u64> {
        self.store.convert(self.transaction.commit())?;
        Ok(self.written_bytes)
    }
}
