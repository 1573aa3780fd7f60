//! The key-value store: LMDB, with the integrity checks that LMDB lacks (journal/decisions/storage.md).
//!
//! A damaged page can make LMDB return wrong bytes, skip keys, or crash. `entry` detects the first two on every
//! read. After a crash, `fault_handler` restarts the process, and `data_file` finds the page. `page_hashes` detects a
//! page that is intact but outdated.

mod batch;
mod compaction;
mod data_file;
mod entry;
mod fault_handler;
mod free_pages;
mod hash_file;
mod page_hashes;
mod reader_table;
mod residency;
mod snapshot;
mod transaction;
mod writeback;
mod writer;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use heed::types::Bytes;
use heed::{CommitOrAbort, Env, EnvFlags, EnvOpenOptions, MdbError, WithoutTls};

pub use self::batch::WriteBatch;
use self::compaction::remove_incomplete_copies;
use self::data_file::{Commit, list_free_pages};
use self::entry::Summary;
use self::fault_handler::FaultScope;
pub use self::fault_handler::{FaultAction, handle_store_faults};
use self::hash_file::{read_hashes, write_hashes};
use self::page_hashes::{HashTable, PageHashes};
use self::reader_table::open_with_table_in_memory;
use self::residency::ResidencyCache;
pub use self::snapshot::StoreSnapshot;
pub use self::transaction::StoreTransaction;
pub use self::writer::{CompactionProgress, StoreWriter};
use crate::files::{
    IoContext, build_write_options, create_directory, disable_read_ahead, report_corruption, sync_directory,
};

const DATA_FILE: &str = "data.mdb";
const HASH_FILE: &str = "page-hashes";
/// A file system that has less space available counts as full.
const AVAILABLE_BYTES_MIN: u64 = 16 << 20;
/// The map reserves address space only; the file grows with the data.
const MAP_BYTES: usize = 1 << 42;
/// Where the address space is limited, the map is halved down to this size.
const MAP_BYTES_MIN: usize = 1 << 28;
/// A store up to this size is verified when it is opened, and a larger one by its [`StoreWriter`].
const VERIFIED_BYTES_MAX: u64 = 16 << 20;

type Database = heed::Database<'static, Bytes, Bytes>;

/// Clones share the environment, which is closed when the last clone and the last snapshot are dropped.
#[derive(Clone)]
pub struct Store {
    environment: Env<WithoutTls>,
    database: Database,
    paths: Arc<StorePaths>,
    file: Arc<File>,
    /// Of the last commit. The lock is held during a commit.
    page_hashes: Arc<Mutex<Arc<PageHashes>>>,
    /// Of the earlier commits. Each snapshot holds those of its own.
    earlier_hashes: Arc<Mutex<Vec<Weak<PageHashes>>>>,
    /// What the hash file holds.
    saved_hashes: Arc<Mutex<HashTable>>,
    residency: Arc<ResidencyCache>,
    verified_bytes_max: u64,
}

struct StorePaths {
    directory: Box<Path>,
    /// Is emptied after a crash or an error, so that the next start reads the whole tree.
    hash_file: File,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreSize {
    pub file_bytes: u64,
    /// The pages that hold entries.
    pub used_bytes: u64,
    /// The pages that the last commit has written.
    pub written_bytes: u64,
}

impl Store {
    /// Opens or creates the store in `directory`. The caller must hold the data directory's lock.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::open_with_limit(directory, VERIFIED_BYTES_MAX)
    }

    /// Like [`Self::open`]. If the store exceeds `verified_bytes_max` and the hashes of its last commit were saved, it
    /// reads only those and the list of free pages.
    pub fn open_with_limit(directory: &Path, verified_bytes_max: u64) -> io::Result<Self> {
        create_directory(directory)?;
        remove_incomplete_copies(directory)?;
        let (data_path, hash_path) = (directory.join(DATA_FILE), directory.join(HASH_FILE));
        let hash_file = build_write_options().read(true).open(&hash_path).add_context("open", &hash_path)?;
        // Without a file system journal, a directory entry that is durable before its inode is invalid.
        hash_file.sync_all().add_context("sync", &hash_path)?;
        let paths = Arc::new(StorePaths { directory: directory.into(), hash_file });
        let (mut page_hashes, mut saved_hashes) = (PageHashes::default(), HashTable::default());
        let (environment, database) = paths.call_lmdb(|| {
            if !Self::exists(directory)? {
                // A header that a full disk has cut short would look like damage at the next start.
                return open_database(directory).inspect_err(|_| _ = fs::remove_file(&data_path));
            }
            // LMDB may crash on a malformed page, so it gets the file only after these walks.
            let file = File::open(&data_path)?;
            let commit = Commit::read(&file)?;
            list_free_pages(&file, commit)?;
            match read_hashes(&paths.hash_file, commit).filter(|_| commit.get_file_bytes() > verified_bytes_max) {
                Some(hashes) => (saved_hashes, page_hashes) = (hashes.table.clone(), hashes),
                None => page_hashes = page_hashes.advance(&file)?,
            }
            open_database(directory)
        })?;
        let file = Arc::new(File::open(&data_path).add_context("open", &data_path)?);
        // A commit may be visible without being durable, if the process crashed during it.
        file.sync_all().add_context("sync", &data_path)?;
        sync_directory(directory)?;
        let store = Self {
            environment,
            database,
            paths,
            file,
            page_hashes: Arc::new(Mutex::new(Arc::new(page_hashes))),
            earlier_hashes: Arc::default(),
            saved_hashes: Arc::new(Mutex::new(saved_hashes)),
            residency: Arc::new(ResidencyCache::new()),
            verified_bytes_max,
        };
        store.paths.call_lmdb(|| store.verify_summary())?;
        // From here on only the pages that a commit has changed are read, and their neighbors would evict others.
        disable_read_ahead(&store.file);
        if !store.is_large() {
            store.take_snapshot()?.visit_entries(&[], usize::MAX, |_| {})?;
        }
        store.truncate_file()?;
        store.save_hashes();
        Ok(store)
    }

    /// Returns this store after its files have moved to `directory`.
    fn relocate(&self, directory: &Path) -> io::Result<Self> {
        let paths = StorePaths { directory: directory.into(), hash_file: self.paths.hash_file.try_clone()? };
        Ok(Self { paths: Arc::new(paths), ..self.clone() })
    }

    fn is_large(&self) -> bool {
        self.measure_size().file_bytes > self.verified_bytes_max
    }

    /// Blocks during a commit.
    pub fn measure_size(&self) -> StoreSize {
        let hashes = self.lock_page_hashes();
        hashes.commit.map_or_else(StoreSize::default, |commit| StoreSize {
            file_bytes: commit.get_file_bytes(),
            used_bytes: commit.get_used_bytes(),
            written_bytes: hashes.written_bytes,
        })
    }

    fn save_hashes(&self) {
        if !self.is_large() {
            return;
        }
        let mut saved_hashes = self.saved_hashes.lock().unwrap_or_else(PoisonError::into_inner);
        let hashes = self.lock_page_hashes().clone();
        match write_hashes(&self.paths.hash_file, &hashes, &std::mem::take(&mut saved_hashes)) {
            Ok(()) => *saved_hashes = hashes.table.clone(),
            Err(error) => tracing::warn!("the next start reads the whole store, because {HASH_FILE} failed: {error}"),
        }
    }

    /// Whether the store in `directory` has been large enough to save its page hashes, which takes a checkpoint.
    pub(crate) fn has_saved_hashes(directory: &Path) -> bool {
        directory.join(HASH_FILE).metadata().is_ok_and(|file| file.len() > 0)
    }

    /// The size of the pages that hold entries, or 0 if that is unknown. It does not open the store.
    pub(crate) fn read_used_bytes(directory: &Path) -> u64 {
        let commit = File::open(directory.join(DATA_FILE)).and_then(|file| Commit::read(&file));
        commit.map_or(0, |commit| commit.get_used_bytes())
    }

    pub(crate) fn exists(directory: &Path) -> io::Result<bool> {
        let data_path = directory.join(DATA_FILE);
        match data_path.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            metadata => Ok(metadata.add_context("inspect", &data_path)?.len() > 0),
        }
    }

    fn verify_summary(&self) -> heed::Result<()> {
        let transaction = self.environment.read_txn()?;
        if transaction.id() > 0 {
            self.lock_page_hashes().check_summary(Summary::read(
                transaction.id() as u64,
                self.database,
                &transaction,
            )?)?;
        }
        Ok(())
    }

    fn lock_page_hashes(&self) -> MutexGuard<'_, Arc<PageHashes>> {
        self.page_hashes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Keeps only those that a snapshot holds.
    fn lock_earlier_hashes(&self) -> MutexGuard<'_, Vec<Weak<PageHashes>>> {
        let mut hashes = self.earlier_hashes.lock().unwrap_or_else(PoisonError::into_inner);
        hashes.retain(|hashes| hashes.strong_count() > 0);
        hashes
    }

    /// Returns a view of the last commit, and blocks during one. Pages that later commits free are not reused while the
    /// view exists.
    pub fn take_snapshot(&self) -> io::Result<StoreSnapshot> {
        self.paths.call_lmdb(|| StoreSnapshot::new(self.clone()))
    }

    pub fn begin_transaction(&self) -> io::Result<StoreTransaction<'_>> {
        self.paths.call_lmdb(|| StoreTransaction::new(self))
    }
}

impl StorePaths {
    /// Everything that may touch an unverified page must run in `operation`.
    fn call_lmdb<T>(&self, operation: impl FnOnce() -> heed::Result<T>) -> io::Result<T> {
        let _scope = FaultScope::enter(&self.hash_file);
        operation().map_err(|error| self.handle_error(error)).add_context("use the store in", &self.directory)
    }

    /// A damaged page can cause any error, and only the walk of the whole tree can prove that.
    #[cold]
    fn handle_error(&self, error: heed::Error) -> io::Error {
        let error = self.convert_error(error);
        if !matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            let _ = self.hash_file.set_len(0);
        }
        error
    }

    #[cold]
    fn convert_error(&self, error: heed::Error) -> io::Error {
        use MdbError::{Corrupted, CursorFull, Invalid, PageNotFound, VersionMismatch};
        match error {
            // LMDB reports a short write as `EIO`.
            heed::Error::Io(error) if error.raw_os_error() == Some(libc::EIO) && self.is_disk_full() => {
                io::Error::from_raw_os_error(libc::ENOSPC)
            }
            heed::Error::Io(error) => error,
            // Only these describe the content of the file.
            heed::Error::Mdb(Corrupted | CursorFull | Invalid | PageNotFound | VersionMismatch) => {
                report_corruption(error.to_string())
            }
            _ => io::Error::other(error.to_string()),
        }
    }

    fn is_disk_full(&self) -> bool {
        rustix::fs::statvfs(&*self.directory)
            .is_ok_and(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize) < AVAILABLE_BYTES_MIN)
    }
}

fn open_database(directory: &Path) -> heed::Result<(Env<WithoutTls>, Database)> {
    let environment = open_with_table_in_memory(directory, || open_environment(directory))?;
    let opened = environment.open_databases_and_commit(environment.read_txn()?, |opener, transaction| {
        opener.open_database::<Bytes, Bytes>(transaction, None).map(CommitOrAbort::<_, ()>::Commit)
    })?;
    let database = opened.unwrap_commit().expect("the unnamed database always exists");
    Ok((environment, database))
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
