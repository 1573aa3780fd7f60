//! The store and the record files of a node, which one transaction changes together.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use meshvm_core::{
    FatalError, LegacyRecords, LoadSequence, RecordFiles, RecordWriter, StoreCursor, StoreSink, StoreView, StoreWrite,
};
use meshvm_sorted_files::{FileRange, Options, OsDirectory};
use meshvm_storage::{DataDirectory, Store, StoreSnapshot, StoreWriter};
use rustix::process::{Resource, getrlimit};

/// The cache of decoded blocks has this fraction of the memory budget.
const BLOCK_CACHE_DIVISOR: usize = 16;
/// Record files keep at most this fraction of the permitted descriptors: half of what the listener reserves for files.
const DESCRIPTOR_DIVISOR: u64 = 8;

pub(crate) struct StoreFiles {
    pub(crate) keys: StoreWriter,
    pub(crate) records: RecordWriter,
}

/// The content of a [`meshvm_core::StoreState`], on its way to the core's thread.
pub(crate) struct CommittedStore(pub(crate) StoreSnapshot, pub(crate) RecordFiles);

/// For the scans at the start, which may wait for the disk.
struct SequentialView(StoreSnapshot);

impl StoreView for SequentialView {
    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        self.0.get(key)
    }

    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        Ok(Box::new(self.0.scan_with_read_ahead(first_key)?))
    }

    fn load_file_ranges(&self, _: Vec<FileRange>) -> LoadSequence {
        unreachable!("only the core's tables read without blocking")
    }
}

impl StoreFiles {
    /// Also converts the records of an earlier format version.
    pub(crate) fn open(directory: &DataDirectory, memory_budget_bytes: usize) -> Result<Self, FatalError> {
        let keys = StoreWriter::new(Store::open(&directory.store_path())?);
        let options = Options { cache_bytes: memory_budget_bytes / BLOCK_CACHE_DIVISOR, ..Options::default() };
        let view = SequentialView(keys.store().take_snapshot()?);
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTOR_DIVISOR;
        let directory = OsDirectory::open(&directory.records_path())?.with_descriptor_limit(descriptor_count as usize);
        let records = RecordWriter::open(Arc::new(directory), options, &view)?;
        let mut files = Self { keys, records };
        if let Some(legacy_records) = LegacyRecords::find(&view)? {
            files.convert_records(&legacy_records, view)?;
        }
        Ok(files)
    }

    fn convert_records(&mut self, legacy_records: &LegacyRecords, view: SequentialView) -> Result<(), FatalError> {
        let (start, old_bytes) = (Instant::now(), self.keys.store().measure_size().file_bytes);
        tracing::info!("converting the store of {old_bytes} bytes to the format of this release");
        self.commit(|records, sink| legacy_records.convert(&view, records, sink))?;
        drop(view);
        self.keys.remove_key_ranges(legacy_records.list_key_ranges())?;
        let new_bytes = self.measure_file_bytes();
        tracing::info!("converted the store from {old_bytes} to {new_bytes} bytes in {:.1?}", start.elapsed());
        Ok(())
    }

    /// Applies what `write` passes to its sink, and returns the total length of the entries that it has put.
    pub(crate) fn commit(
        &mut self,
        write: impl FnOnce(&mut RecordWriter, &mut StoreSink<'_>) -> Result<(), FatalError>,
    ) -> Result<u64, FatalError> {
        let (mut open_batch, mut entry_bytes) = (None, 0);
        write(&mut self.records, &mut |write| {
            let batch = match &mut open_batch {
                Some(batch) => batch,
                None => open_batch.insert(self.keys.begin_batch()?),
            };
            match write {
                StoreWrite::Put { key, value } => batch.put(key, value),
                StoreWrite::Delete { key } => batch.delete(key),
                StoreWrite::DeletePrefix { prefix } => batch.delete_prefix(prefix),
                StoreWrite::Commit => {
                    open_batch.take().expect("a batch is open").commit().map(|bytes| entry_bytes += bytes)
                }
            }
        })?;
        Ok(entry_bytes)
    }

    pub(crate) fn take_snapshot(&self) -> io::Result<CommittedStore> {
        Ok(CommittedStore(self.keys.store().take_snapshot()?, self.records.get_committed_files()))
    }

    /// The size of the store's file and of the committed record files.
    pub(crate) fn measure_file_bytes(&self) -> u64 {
        self.keys.store().measure_size().file_bytes + self.records.get_committed_files().get_byte_count()
    }
}
