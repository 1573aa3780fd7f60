//! The records of a shard, as immutable sorted files: one base and a few deltas.
//!
//! The crate has no threads or clocks, and reaches files only through a [`Directory`]. Its caller:
//!
//! 1. opens one [`FileStore`] per node, and a [`FileSet`] from each shard's committed [`FileList`];
//! 2. gets an [`Edit`] from a [`DeltaWriter`] or a [`Merger`], whose files are durable by then;
//! 3. calls [`FileSet::apply_edit`], and commits the new set's list;
//! 4. drops the old set, and calls [`FileStore::remove_unreferenced_files`].
//!
//! A list has the hash of each file's footer, and a footer the hash of each block. So a read returns either what was
//! written or [`Error::Damaged`]. `docs/architecture/record-files.md` describes the format.

mod block;
mod cache;
mod codec;
mod cursor;
mod delta_writer;
mod directory;
mod edit;
mod error;
mod file;
mod file_set;
mod file_store;
mod filter;
mod footer;
mod installation;
mod keys;
mod merge;
#[cfg(test)]
mod mutation_tests;
mod options;
mod record_counter;
mod run;
mod run_cursor;
mod run_writer;
mod transfer;
mod untrusted;

pub use self::block::{Block, Record, RecordRef, VALUE_BYTES_MAX};
pub use self::cursor::Cursor;
pub use self::delta_writer::DeltaWriter;
pub use self::directory::{Directory, MemoryDirectory, MemoryFile, OsDirectory, OsFile, ReadableFile, WritableFile};
pub use self::edit::Edit;
pub use self::error::{Error, FileRange, Result};
pub use self::file::{FileReference, ReadMode, SortedFile};
pub use self::file_set::{FileList, FileSet, scan_files};
pub use self::file_store::FileStore;
pub use self::installation::MemoryRunWriter;
pub use self::keys::KEY_BYTES_MAX;
pub use self::merge::{MergeStep, Merger};
pub use self::options::Options;
pub use self::record_counter::RecordCounter;
pub use self::run::Run;
pub use self::run_writer::RunWriter;
pub use self::transfer::IncomingFile;

/// No critical section of this crate leaves its data inconsistent if it panics.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
