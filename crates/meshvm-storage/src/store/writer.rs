//! The one writer of a store. Between its batches, it can verify and compact the store in steps.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::compaction::Compaction;
use super::{Store, WriteBatch};

const REMOVAL_STEP_BYTES: usize = 8 << 20;

pub enum CompactionProgress {
    Running,
    /// The store has a new file with the same entries. The old file is freed once its snapshots are dropped.
    Finished,
    /// The store is unchanged.
    Failed(io::Error),
}

pub struct StoreWriter {
    store: Store,
    /// The entries from this key on have not been verified since the store was opened.
    unverified_key: Option<Vec<u8>>,
    compaction: Option<Compaction>,
    /// Closing a deleted file takes long, so the thread that drops the last snapshot must not be the one that does it.
    replaced_stores: Vec<Store>,
}

impl StoreWriter {
    pub fn new(store: Store) -> Self {
        let unverified_key = store.is_large().then(Vec::new);
        Self { store, unverified_key, compaction: None, replaced_stores: Vec::new() }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn begin_batch(&self) -> io::Result<WriteBatch<'_>> {
        WriteBatch::new(&self.store, self.compaction.as_ref())
    }

    pub fn is_verified(&self) -> bool {
        self.unverified_key.is_none()
    }

    /// Reads about `bytes_max` more entries, so that damage does not wait for its first use.
    pub fn verify_entries(&mut self, bytes_max: usize) -> io::Result<()> {
        if let Some(first_key) = &self.unverified_key {
            self.unverified_key = self.store.take_snapshot()?.visit_entries(first_key, bytes_max, |_| {})?;
        }
        Ok(())
    }

    pub fn is_compacting(&self) -> bool {
        self.compaction.is_some()
    }

    /// Frees the space of the unfinished copy, if there is one.
    pub fn abandon_compaction(&mut self) {
        self.compaction = None;
    }

    /// Returns the space of the free pages to the file system. Returns `false` if a snapshot of an earlier commit prevents that.
    pub fn release_free_pages(&mut self) -> io::Result<bool> {
        self.store.punch_free_pages()
    }

    /// Begins or continues a compaction, and copies about `bytes_max` of entries. An error is one of the store itself.
    pub fn advance_compaction(&mut self, bytes_max: usize) -> io::Result<CompactionProgress> {
        let mut compaction = match self.compaction.take().map_or_else(|| Compaction::begin(&self.store, Vec::new()), Ok)
        {
            Ok(compaction) => compaction,
            Err(error) => return Ok(CompactionProgress::Failed(error)),
        };
        compaction.copy_entries(&self.store, bytes_max)?;
        if !compaction.has_ended() {
            self.compaction = Some(compaction);
            return Ok(CompactionProgress::Running);
        }
        if let Err(error) = compaction.verify_copy(&self.store) {
            return Ok(CompactionProgress::Failed(error));
        }
        let store = compaction.install_copy(&self.store)?;
        self.replaced_stores.push(std::mem::replace(&mut self.store, store));
        self.unverified_key = None;
        Ok(CompactionProgress::Finished)
    }

    /// Deletes the keys in `ranges` atomically, by a compaction that skips them, so its time follows the other keys.
    pub fn remove_key_ranges(&mut self, ranges: Vec<Range<Vec<u8>>>) -> io::Result<()> {
        self.compaction = Some(Compaction::begin(&self.store, ranges)?);
        loop {
            match self.advance_compaction(REMOVAL_STEP_BYTES)? {
                CompactionProgress::Running => {}
                CompactionProgress::Finished => break,
                CompactionProgress::Failed(error) => return Err(error),
            }
        }
        self.close_replaced_files();
        Ok(())
    }

    /// Frees the replaced files that no snapshot uses, and returns whether any remain.
    pub fn close_replaced_files(&mut self) -> bool {
        self.replaced_stores.retain(|store| Arc::strong_count(&store.file) > 1);
        !self.replaced_stores.is_empty()
    }
}
