//! Copies a store into a new file, which then replaces it. LMDB never shrinks a file.
//!
//! The copy proceeds in key order and in steps. Between the steps, writes to the keys that are already copied go to
//! both files. The reads are verified, so the copy cannot turn damage into a valid store.

use std::cell::OnceCell;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use meshvm_protocol::SpaceUse;

use super::{DATA_FILE, HASH_FILE, Store};
use crate::files::{IoContext, sync_directory};
use crate::free_space::{check_space, measure_disk_space};

const DIRECTORY_PREFIX: &str = "compaction-";

/// heed refuses to open a path twice, and knows a compacted store by the path of its copy.
static NEXT_DIRECTORY_INDEX: AtomicU64 = AtomicU64::new(1);

pub(super) struct Compaction {
    pub(super) target: Store,
    /// The keys before this one are copied. `None` once all are.
    next_key: Option<Vec<u8>>,
    /// An error of `target`, which ends only the compaction.
    pub(super) failure: OnceCell<io::Error>,
    /// The keys that the copy lacks.
    omitted_ranges: Vec<Range<Vec<u8>>>,
    directory: PathBuf,
}

/// Deletes the copies that a crash has left in `store_directory`.
pub(super) fn remove_incomplete_copies(store_directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(store_directory).add_context("list", store_directory)? {
        let entry = entry.add_context("list", store_directory)?;
        if entry.file_name().to_string_lossy().starts_with(DIRECTORY_PREFIX) {
            fs::remove_dir_all(entry.path()).add_context("remove", &entry.path())?;
        }
    }
    Ok(())
}

impl Compaction {
    pub(super) fn begin(source: &Store, omitted_ranges: Vec<Range<Vec<u8>>>) -> io::Result<Self> {
        // With omitted keys the size of the copy is unknown, and each step checks for its own space.
        if omitted_ranges.is_empty() {
            // The copy must not make the node refuse new data, unless it does so already.
            let is_full = !measure_disk_space(&source.paths.directory)?.has_room(SpaceUse::NewData, 0);
            let usage = if is_full { SpaceUse::Reclamation } else { SpaceUse::NewData };
            check_space("a compaction", &source.paths.directory, usage, source.measure_size().used_bytes)?;
        }
        let index = NEXT_DIRECTORY_INDEX.fetch_add(1, Ordering::Relaxed);
        let directory = source.paths.directory.join(format!("{DIRECTORY_PREFIX}{index}"));
        let target = Store::open_with_limit(&directory, source.verified_bytes_max)?;
        Ok(Self { target, next_key: Some(Vec::new()), failure: OnceCell::new(), omitted_ranges, directory })
    }

    pub(super) fn has_copied(&self, key: &[u8]) -> bool {
        self.next_key.as_ref().is_none_or(|next_key| key < &next_key[..])
    }

    pub(super) fn has_ended(&self) -> bool {
        self.next_key.is_none() || self.failure.get().is_some()
    }

    /// Copies about `bytes_max` more. Returns only the errors of `source`.
    pub(super) fn copy_entries(&mut self, source: &Store, bytes_max: usize) -> io::Result<()> {
        let Some(first_key) = self.next_key.as_ref().filter(|_| !self.has_ended()) else { return Ok(()) };
        let (snapshot, mut entries) = (source.take_snapshot()?, Vec::new());
        self.next_key = snapshot.visit_entries(first_key, bytes_max, |entry| entries.push(entry))?;
        let find_range =
            |key: &[u8]| self.omitted_ranges.iter().find(|range| (&range.start[..]..&range.end[..]).contains(&key));
        entries.retain(|(key, _)| find_range(key).is_none());
        if let Some(range) = self.next_key.as_deref().and_then(find_range) {
            self.next_key = Some(range.end.clone());
        }
        let write_entries = || {
            let byte_count = entries.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
            check_space("a compaction", &source.paths.directory, SpaceUse::Reclamation, byte_count)?;
            let mut transaction = self.target.begin_transaction()?;
            entries.into_iter().try_for_each(|(key, value)| transaction.put(key, value))?;
            transaction.commit()
        };
        if let Err(error) = write_entries() {
            self.failure = error.into();
        }
        Ok(())
    }

    /// Fails unless the copy is complete and, if it omits no keys, equals `source`.
    pub(super) fn verify_copy(&mut self, source: &Store) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        let [expected, actual] = [source, &self.target].map(|store| store.lock_page_hashes().checksum_sum);
        if self.omitted_ranges.is_empty() && expected != actual {
            return Err(io::Error::other(format!("the copied entries add up to {actual}, not to {expected}")));
        }
        Ok(())
    }

    /// Replaces the files of `source`, which must not be written again, even after an error.
    pub(super) fn install_copy(self, source: &Store) -> io::Result<Store> {
        let directory = &source.paths.directory;
        for name in [DATA_FILE, HASH_FILE] {
            let path = self.directory.join(name);
            fs::rename(&path, directory.join(name)).add_context("move", &path)?;
        }
        sync_directory(directory)?;
        sync_directory(&self.directory)?;
        self.target.relocate(directory)
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        // The next start removes what remains.
        let _ = fs::remove_dir_all(&self.directory);
    }
}
