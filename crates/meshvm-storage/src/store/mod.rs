//! The key-value store: LMDB, with the integrity checks that LMDB lacks (journal/storage.md).
//!
//! A damaged page can make LMDB return wrong bytes, skip keys, or crash. `entry` detects the first two on every
//! read, and `fault_handler` the third. `page_hashes` detects a page that is intact but outdated.

mod data_file;
mod entry;
mod fault_handler;
mod page_hashes;
mod snapshot;
mod transaction;
mod writeback;

use std::ffi::{CStr, CString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use heed::types::Bytes;
use heed::{CommitOrAbort, Env, EnvFlags, EnvOpenOptions, MdbError, WithoutTls};

use self::data_file::{Commit, verify_free_pages};
use self::entry::Summary;
use self::fault_handler::FaultScope;
pub use self::fault_handler::{FaultAction, handle_store_faults};
use self::page_hashes::PageHashes;
pub use self::snapshot::StoreSnapshot;
pub use self::transaction::StoreTransaction;
use crate::files::{IoContext, create_directory, report_corruption, sync_directory};

const DATA_FILE: &str = "data.mdb";
/// Exists if a process has crashed inside LMDB.
const FAULT_MARKER_FILE: &str = "crashed";
/// The map reserves address space only; the file grows with the data.
const MAP_BYTES: usize = 1 << 42;
/// Where the address space is limited, the map is halved down to this size.
const MAP_BYTES_MIN: usize = 1 << 28;
/// The values of a store up to this size are verified when it is opened, so that damage does not wait for its first
/// use.
const VERIFIED_FILE_BYTES_MAX: u64 = 256 << 20;
/// The capacity of LMDB's cursors. A deletion trusts a greater depth, and overwrites the thread's stack.
const TREE_DEPTH_MAX: u32 = 32;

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
}

struct StorePaths {
    directory: Box<Path>,
    fault_marker: Box<CStr>,
}

impl Store {
    /// Opens or creates the store in `directory`, and reads all pages of its tree. The caller must hold the data
    /// directory's lock.
    pub fn open(directory: &Path) -> io::Result<Self> {
        create_directory(directory)?;
        let fault_marker = directory.join(FAULT_MARKER_FILE);
        if fault_marker.try_exists().add_context("inspect", &fault_marker)? {
            let directory = directory.display();
            return Err(report_corruption(format!("a damaged page of the store in {directory} crashed the node")));
        }
        let fault_marker = CString::new(fault_marker.as_os_str().as_bytes())?.into();
        let paths = Arc::new(StorePaths { directory: directory.into(), fault_marker });
        let data_path = directory.join(DATA_FILE);
        let (environment, database) = paths.call_lmdb(|| {
            // LMDB reports a wrong page size or page count as a failure of the system.
            if data_path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
                Commit::read(&File::open(&data_path)?)?;
            }
            open_database(directory)
        })?;
        let file = Arc::new(File::open(&data_path).add_context("open", &data_path)?);
        // A commit may be visible without being durable, if the process crashed during it.
        file.sync_all().add_context("sync", &data_path)?;
        sync_directory(directory)?;
        let store = Self { environment, database, paths, file, page_hashes: Arc::default() };
        store.paths.call_lmdb(|| store.verify_pages())?;
        // From here on only the pages that a commit has changed are read, and their neighbors would evict others.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&*store.file, 0, None, rustix::fs::Advice::Random);
        if store.environment.real_disk_size().is_ok_and(|file_bytes| file_bytes <= VERIFIED_FILE_BYTES_MAX) {
            store.take_snapshot()?.scan(&[])?.try_for_each(|entry| entry.map(drop))?;
        }
        Ok(store)
    }

    fn verify_pages(&self) -> heed::Result<()> {
        verify_free_pages(&self.file, Commit::read(&self.file)?)?;
        let transaction = self.environment.read_txn()?;
        if transaction.id() > 0 {
            let summary = Summary::read(transaction.id() as u64, self.database, &transaction)?;
            *self.lock_page_hashes() = Arc::new(PageHashes::default().advance(&self.file, summary)?);
        }
        Ok(())
    }

    fn lock_page_hashes(&self) -> MutexGuard<'_, Arc<PageHashes>> {
        self.page_hashes.lock().unwrap_or_else(PoisonError::into_inner)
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
        let _scope = FaultScope::enter(&self.fault_marker);
        operation().map_err(convert_error).add_context("use the store in", &self.directory)
    }
}

fn convert_error(error: heed::Error) -> io::Error {
    match error {
        heed::Error::Io(error) => error,
        heed::Error::Mdb(MdbError::MapFull | MdbError::ReadersFull | MdbError::TxnFull) => {
            io::Error::other(error.to_string())
        }
        // The others mean damage or invalid arguments, and the arguments are checked before.
        heed::Error::Mdb(_) => report_corruption(error.to_string()),
        _ => io::Error::other(error.to_string()),
    }
}

fn open_database(directory: &Path) -> heed::Result<(Env<WithoutTls>, Database)> {
    let environment = open_environment(directory)?;
    let opened = environment.open_databases_and_commit(environment.read_txn()?, |opener, transaction| {
        opener.open_database::<Bytes, Bytes>(transaction, None).map(CommitOrAbort::<_, ()>::Commit)
    })?;
    let database = opened.unwrap_commit().expect("the unnamed database always exists");
    let depth = environment.unnamed_database_stat().depth;
    if depth > TREE_DEPTH_MAX {
        return Err(
            report_corruption(format!("the tree has {depth} levels, but at most {TREE_DEPTH_MAX} exist")).into()
        );
    }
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
