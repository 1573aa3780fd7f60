//! Connects the core's `Log` and `StoreView` to `meshvm-storage`.

use std::cell::RefCell;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use meshvm_core::{LoadSequence, Log, LogPosition, LogReader, StoreCursor, StoreState, StoreView};
use meshvm_sorted_files::{FileRange, OsFile};
use meshvm_storage::{LogAppender, PageLoader, StoreSnapshot};

use crate::store_files::CommittedStore;

/// The core appends through one clone, and the driver submits through another after each step. The path
/// is that of the data directory.
#[derive(Clone)]
pub(crate) struct SharedLog(pub(crate) Rc<RefCell<LogAppender>>, pub(crate) PageLoader, pub(crate) PathBuf);

impl LogReader for SharedLog {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes> {
        self.0.borrow().reader().read(position, length)
    }

    fn prefetch(&self, position: LogPosition, length: usize) -> Option<LoadSequence> {
        self.0.borrow().reader().prefetch(position, length, &self.1)
    }
}

impl Log for SharedLog {
    fn append(&mut self, header: &[u8], payload: Bytes) -> LogPosition {
        self.0.borrow_mut().append(header, payload)
    }

    fn append_uncached(&mut self, header: &[u8], payload: Bytes) -> LogPosition {
        self.0.borrow_mut().append_uncached(header, payload)
    }

    fn end(&self) -> LogPosition {
        self.0.borrow().end()
    }

    fn has_uncertain_tail(&self) -> bool {
        self.0.borrow().has_uncertain_tail()
    }

    fn clear_uncertain_tail(&mut self) {
        self.0.borrow_mut().clear_uncertain_tail();
    }

    fn get_last_sync_time(&self) -> Duration {
        Duration::from_micros(self.0.borrow().statistics().last_sync_microseconds.load(Ordering::Relaxed))
    }

    fn discard_before(&mut self, position: LogPosition) {
        self.0.borrow_mut().discard_before(position);
    }

    fn raise_format_version(&mut self, version: u32) -> io::Result<()> {
        meshvm_storage::raise_format_version(&self.2, version)
    }
}

pub(crate) struct BackgroundLogReader(pub(crate) meshvm_storage::LogReader);

impl LogReader for BackgroundLogReader {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes> {
        self.0.read(position, length)
    }
}

impl CommittedStore {
    pub(crate) fn into_state(self, loader: &PageLoader) -> StoreState {
        StoreState { view: Rc::new(SnapshotView(self.0, loader.clone())), record_files: self.1 }
    }
}

struct SnapshotView(StoreSnapshot, PageLoader);

impl StoreView for SnapshotView {
    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        self.0.get(key)
    }

    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        Ok(Box::new(self.0.scan(first_key)?))
    }

    fn prefetch(&self, first_key: &[u8], prefix: &[u8], bytes_max: usize) -> Option<LoadSequence> {
        self.0.prefetch(first_key, prefix, bytes_max, &self.1)
    }

    fn scan_keys(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        Ok(Box::new(self.0.scan_keys(first_key)?))
    }

    fn get_page_bytes(&self) -> u64 {
        self.0.get_page_bytes()
    }

    fn load_file_ranges(&self, ranges: Vec<FileRange>) -> LoadSequence {
        let submit_load = |FileRange { file, range }| {
            let file: Arc<OsFile> = Arc::downcast(file).expect("the record files are in an OsDirectory");
            self.1.submit_lazily(move || file.open_descriptor(), vec![range])
        };
        ranges.into_iter().map(submit_load).last().expect("a load has a range")
    }
}
