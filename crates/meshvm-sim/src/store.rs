//! A node's store, in memory, and its record files, which the production code writes to a simulated directory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_core::{
    Checkpoint, FatalError, LoadSequence, RecordWriter, StoreCursor, StoreSink, StoreState, StoreView, StoreWrite,
};
use meshvm_sorted_files::{FileRange, MemoryDirectory, Options};
use rand::Rng;

use crate::disk::Disk;
use crate::read_monitor::MonitoredDirectory;

const KEY_BYTES_MAX: usize = 1600;
/// The simulated disks are about a hundred times smaller than the smallest real ones.
const PAGE_BYTES: u64 = 1024;
const TABLE_PREFIX_BYTES: usize = 5;
/// A crash interrupts the writes of record files after at most 2 to this power operations.
const CRASH_OPERATION_EXPONENT_MAX: u32 = 7;

type StoreEntries = BTreeMap<Bytes, Bytes>;

#[derive(Default)]
pub(crate) struct StoreImage {
    entries: Rc<StoreEntries>,
    /// The size of their keys and values.
    entry_bytes: u64,
    pub(crate) directory: MemoryDirectory,
}

impl StoreImage {
    pub(crate) fn measure_entries(&self) -> u64 {
        self.entry_bytes
    }
}

/// The size of the pages of `old_entries` that `new_entries` change. The real store copies those, unless it only empties them.
#[cfg(test)]
fn measure_copied_pages(old_entries: &StoreEntries, new_entries: &StoreEntries) -> u64 {
    let (mut pages, mut offset) = (BTreeMap::<u64, (bool, bool)>::new(), 0);
    for (key, value) in old_entries {
        let (is_changed, is_kept) = pages.entry(offset / PAGE_BYTES).or_default();
        let new_value = new_entries.get(key);
        (*is_changed, *is_kept) = (*is_changed || new_value != Some(value), *is_kept || new_value.is_some());
        offset += (key.len() + value.len()) as u64;
    }
    PAGE_BYTES * pages.values().filter(|&&page| page == (true, true)).count() as u64
}

impl Clone for StoreImage {
    fn clone(&self) -> Self {
        Self { entries: self.entries.clone(), entry_bytes: self.entry_bytes, directory: self.directory.copy() }
    }
}

impl Disk {
    /// Opens the record files, and removes the unused ones.
    pub(crate) fn open_record_files(&self) -> Result<(), FatalError> {
        let directory = Arc::new(MonitoredDirectory(self.get_record_directory(), self.0.borrow().reads.clone()));
        let writer = RecordWriter::open(directory, Options::create_small(), &self.view_entries())?;
        writer.remove_unused_files()?;
        self.0.borrow_mut().record_writer = Some(writer);
        Ok(())
    }

    pub(crate) fn get_record_directory(&self) -> MemoryDirectory {
        self.0.borrow().image.store.directory.clone()
    }

    fn view_entries(&self) -> Store {
        Store { entries: self.0.borrow().image.store.entries.clone(), disk: self.clone() }
    }

    pub(crate) fn view_store(&self) -> StoreState {
        let record_files = self.use_record_writer(|writer| writer.get_committed_files());
        if self.0.borrow().page_cache.is_some() {
            self.get_record_directory().evict_pages();
        }
        StoreState { view: Rc::new(self.view_entries()), record_files }
    }

    pub(crate) fn use_record_writer<T>(&self, operation: impl FnOnce(&mut RecordWriter) -> T) -> T {
        let mut writer = self.0.borrow_mut().record_writer.take().expect("the store is open");
        let result = operation(&mut writer);
        self.0.borrow_mut().record_writer = Some(writer);
        result
    }

    pub(crate) fn write_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), FatalError> {
        self.commit(|writer, sink| checkpoint.write_to(self, writer, sink))?;
        self.0.borrow_mut().make_synced_log_durable();
        if checkpoint.is_partial() {
            self.0.borrow_mut().record_partial_checkpoint();
        }
        Ok(())
    }

    /// Like `write_checkpoint`. Returns the most bytes that the disk has held meanwhile.
    #[cfg(test)]
    pub(crate) fn write_measured_checkpoint(&self, checkpoint: &Checkpoint) -> Result<u64, FatalError> {
        let old_store = self.view_entries();
        let old_bytes = self.0.borrow().image.store.measure_entries();
        self.write_checkpoint(checkpoint)?;
        let image = &self.0.borrow().image;
        let freed_bytes = old_bytes.saturating_sub(image.store.measure_entries());
        Ok(image.measure_bytes() + freed_bytes + measure_copied_pages(&old_store.entries, &image.store.entries))
    }

    /// Removes the unused files and merges about `work_bytes`. Returns whether that has changed the store.
    pub(crate) fn merge_files(&self, work_bytes: usize, is_urgent: bool) -> Result<bool, FatalError> {
        let needs_commit = self.use_record_writer(|writer| {
            writer.remove_unused_files()?;
            writer.run_merge_step(work_bytes).map(|_| writer.needs_commit(is_urgent))
        })?;
        if needs_commit {
            self.commit(RecordWriter::commit_lists)?;
        }
        Ok(needs_commit)
    }

    /// Does a random part of the work that precedes the next commit, as a process that crashes does.
    pub(crate) fn interrupt_store_work(&self, checkpoint: Option<&Checkpoint>, random: &mut impl Rng) {
        let operation_count_max = 1 << random.random_range(0..=CRASH_OPERATION_EXPONENT_MAX);
        self.get_record_directory().fail_after(Some(random.random_range(0..operation_count_max)));
        // Any error is the crash.
        let _ = self.use_record_writer(|writer| {
            writer.remove_unused_files()?;
            match checkpoint {
                Some(checkpoint) => checkpoint.write_to(self, writer, &mut |_| Err(io::ErrorKind::Interrupted.into())),
                None => writer.run_merge_step(usize::MAX).and_then(|_| writer.remove_unused_files()).map(drop),
            }
        });
    }

    fn commit(
        &self,
        write: impl FnOnce(&mut RecordWriter, &mut StoreSink<'_>) -> Result<(), FatalError>,
    ) -> Result<(), FatalError> {
        let mut entries = StoreEntries::clone(&self.0.borrow().image.store.entries);
        let mut last_keys = BTreeMap::<Vec<u8>, Vec<u8>>::new();
        let report_misuse = |description| Err(self.0.borrow_mut().report_misuse(description));
        let mut sink = |write: StoreWrite<'_>| {
            // The real store fails a large transaction that passes over a key range twice.
            if let StoreWrite::Put { key, .. } | StoreWrite::Delete { key } = write {
                let table = key[..key.len().min(TABLE_PREFIX_BYTES)].to_vec();
                if let Some(previous_key) = last_keys.insert(table, key.to_vec()).filter(|previous| **previous >= *key)
                {
                    return report_misuse(format!("store key {key:?} follows {previous_key:?}"));
                }
            }
            match write {
                StoreWrite::Put { key, .. } if !(1..=KEY_BYTES_MAX).contains(&key.len()) => {
                    return report_misuse(format!("store key of {} bytes", key.len()));
                }
                StoreWrite::Put { key, value } => {
                    entries.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
                }
                StoreWrite::Delete { key } => drop(entries.remove(key)),
                StoreWrite::DeletePrefix { prefix } => entries.retain(|key, _| !key.starts_with(prefix)),
                StoreWrite::Commit => {
                    let store = &mut self.0.borrow_mut().image.store;
                    store.entry_bytes = entries.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
                    store.entries = Rc::new(std::mem::take(&mut entries));
                }
            }
            Ok(())
        };
        self.use_record_writer(|writer| write(writer, &mut sink))
    }
}

struct Store {
    entries: Rc<StoreEntries>,
    disk: Disk,
}

impl StoreView for Store {
    fn prefetch(&self, first_key: &[u8], _: &[u8], _: usize) -> Option<LoadSequence> {
        self.disk.0.borrow_mut().prefetch_range(first_key)
    }

    fn get_page_bytes(&self) -> u64 {
        PAGE_BYTES
    }

    fn load_file_ranges(&self, ranges: Vec<FileRange>) -> LoadSequence {
        for FileRange { file, range } in ranges {
            // The read that waits for this load reports any error.
            let _ = file.read_at(range.start, &mut vec![0; (range.end - range.start) as usize]);
        }
        let mut state = self.disk.0.borrow_mut();
        state.last_load += 1;
        state.last_load
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        self.disk.0.borrow().reads.begin_read()?;
        Ok(self.entries.get(key).map(|value| &value[..]))
    }

    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        let entries = self.entries.range::<[u8], _>((Bound::Included(first_key), Bound::Unbounded));
        Ok(Box::new(
            entries.map(|(key, value)| self.disk.0.borrow().reads.begin_read().map(|()| (&key[..], &value[..]))),
        ))
    }
}
