//! Connects the core's `Log` and `StoreView` to `meshvm-storage`, and writes checkpoints in the background.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshvm_core::{Checkpoint, FatalError, Log, LogPosition, LogReader, StoreCursor, StoreView, StoreWrite};
use meshvm_storage::{LogAppender, Store, StoreSnapshot};

use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;

/// The core appends through one clone, and the driver submits through another after each step.
#[derive(Clone)]
pub(crate) struct SharedLog(pub(crate) Rc<RefCell<LogAppender>>);

impl LogReader for SharedLog {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes> {
        self.0.borrow().reader().read(position, length)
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

    fn get_last_sync_time(&self) -> Duration {
        Duration::from_micros(self.0.borrow().statistics().last_sync_microseconds.load(Ordering::Relaxed))
    }

    fn discard_before(&mut self, position: LogPosition) {
        self.0.borrow_mut().discard_before(position);
    }
}

struct BackgroundLogReader(meshvm_storage::LogReader);

impl LogReader for BackgroundLogReader {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes> {
        self.0.read(position, length)
    }
}

pub(crate) struct SnapshotView(pub(crate) StoreSnapshot);

impl StoreView for SnapshotView {
    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        self.0.get(key)
    }

    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        Ok(Box::new(self.0.scan(first_key)?))
    }
}

/// Dropping it abandons the checkpoint in progress and waits for its thread.
pub(crate) struct CheckpointWriter {
    task: Arc<CheckpointTask>,
    thread: Option<JoinHandle<()>>,
}

struct CheckpointTask {
    store: Store,
    log: BackgroundLogReader,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    is_cancelled: AtomicBool,
}

impl CheckpointWriter {
    pub(crate) fn new(store: Store, log: meshvm_storage::LogReader, inbox: Inbox, metrics: Arc<Metrics>) -> Self {
        let task = CheckpointTask { store, log: BackgroundLogReader(log), inbox, metrics, is_cancelled: false.into() };
        Self { task: Arc::new(task), thread: None }
    }

    pub(crate) fn start(&mut self, checkpoint: Checkpoint) -> io::Result<()> {
        self.join_thread();
        let task = self.task.clone();
        let write =
            move || task.inbox.push(task.write(checkpoint).map_or_else(Event::Failure, Event::CheckpointWritten));
        self.thread = Some(thread::Builder::new().name("checkpoint".into()).spawn(write)?);
        Ok(())
    }

    fn join_thread(&mut self) {
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for CheckpointWriter {
    fn drop(&mut self) {
        self.task.is_cancelled.store(true, Ordering::Relaxed);
        self.join_thread();
    }
}

impl CheckpointTask {
    fn write(&self, checkpoint: Checkpoint) -> Result<StoreSnapshot, FatalError> {
        let start = Instant::now();
        let mut transaction = self.store.begin_transaction().map_err(FatalError::Io)?;
        checkpoint.write_to(&self.log, &mut |write| match write {
            _ if self.is_cancelled.load(Ordering::Relaxed) => Err(io::Error::other("the node is stopping")),
            StoreWrite::Put { key, value } => transaction.put(key, value),
            StoreWrite::Delete { key } => transaction.delete(key),
            StoreWrite::DeletePrefix { prefix } => transaction.delete_prefix(prefix),
        })?;
        let written_bytes = transaction.commit().map_err(FatalError::Io)?;
        self.metrics.checkpoint_bytes_written.add(written_bytes as usize);
        tracing::debug!("wrote a checkpoint of {written_bytes} bytes in {:?}", start.elapsed());
        self.store.take_snapshot().map_err(FatalError::Io)
    }
}
