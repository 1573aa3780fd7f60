//! The thread that writes checkpoints. Between them, it compacts and verifies the store in steps.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshvm_core::{Checkpoint, FatalError, StoreWrite};
use meshvm_protocol::{ClusterResponse, RequestError, Response};
use meshvm_storage::{CompactionProgress, Store, StoreSize, StoreWriter};

use crate::clients::Responder;
use crate::disk::BackgroundLogReader;
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;

const COMPACTION_STEP_BYTES: usize = 8 << 20;
const VERIFICATION_STEP_BYTES: usize = 1 << 20;
/// After a step of each kind, the thread pauses for this multiple of its duration.
const COMPACTION_PAUSE_FACTOR: u32 = 1;
const VERIFICATION_PAUSE_FACTOR: u32 = 19;
/// For this long after a checkpoint, the store keeps the free pages that further checkpoints of its size need.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// LMDB reuses the pages that a commit frees only two commits later.
const RESERVED_CHECKPOINT_COUNT: u64 = 3;
const RECLAIMED_BYTES_MIN: u64 = 32 << 20;
const COMPACTION_RETRY_INTERVAL: Duration = Duration::from_secs(3600);
const CLOSE_INTERVAL: Duration = Duration::from_millis(100);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);

enum Task {
    Checkpoint(Box<Checkpoint>),
    Compaction(Responder),
}

/// Dropping it abandons the work in progress and waits for the thread.
pub(crate) struct StoreThread {
    tasks: Option<mpsc::Sender<Task>>,
    flags: Arc<Flags>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Flags {
    is_cancelled: AtomicBool,
    is_writing: AtomicBool,
}

impl StoreThread {
    pub(crate) fn start(
        store: Store,
        log: BackgroundLogReader,
        inbox: Inbox,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        let ((tasks, receiver), flags, now) = (mpsc::channel(), Arc::<Flags>::default(), Instant::now());
        metrics.record_store_size(store.measure_size());
        let mut worker = Worker {
            writer: StoreWriter::new(store),
            log,
            inbox,
            metrics,
            flags: flags.clone(),
            responders: Vec::new(),
            reserve: (u64::MAX, now + IDLE_TIMEOUT),
            next_automatic_compaction: now,
        };
        let run = move || worker.run(&receiver).unwrap_or_else(|error| worker.inbox.push(Event::Failure(error)));
        Ok(Self { tasks: Some(tasks), flags, thread: Some(thread::Builder::new().name("store".into()).spawn(run)?) })
    }

    pub(crate) fn write_checkpoint(&self, checkpoint: Checkpoint) {
        self.submit_task(Task::Checkpoint(Box::new(checkpoint)));
    }

    pub(crate) fn compact_store(&self, responder: Responder) {
        self.submit_task(Task::Compaction(responder));
    }

    /// A sync of the log may then wait for the store's pages too.
    pub(crate) fn is_writing(&self) -> bool {
        self.flags.is_writing.load(Ordering::Relaxed)
    }

    fn submit_task(&self, task: Task) {
        // A thread that has ended has reported its failure.
        let _ = self.tasks.as_ref().map(|tasks| tasks.send(task).is_ok());
    }
}

impl Drop for StoreThread {
    fn drop(&mut self) {
        self.flags.is_cancelled.store(true, Ordering::Relaxed);
        self.tasks = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Whether the free pages beyond `reserved_bytes` pay for copying the used ones.
fn needs_compaction(size: StoreSize, reserved_bytes: u64) -> bool {
    (size.file_bytes - size.used_bytes).saturating_sub(reserved_bytes) >= RECLAIMED_BYTES_MIN.max(size.used_bytes / 2)
}

struct Worker {
    writer: StoreWriter,
    log: BackgroundLogReader,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    flags: Arc<Flags>,
    /// They wait for the end of a compaction.
    responders: Vec<Responder>,
    /// The bytes of free pages that checkpoints are expected to reuse, and until when.
    reserve: (u64, Instant),
    next_automatic_compaction: Instant,
}

impl Worker {
    fn run(&mut self, tasks: &mpsc::Receiver<Task>) -> Result<(), FatalError> {
        let mut pause = Duration::ZERO;
        // Outlives the core's references, because freeing the memtables there would delay heartbeats.
        let mut written_checkpoint = None;
        loop {
            match tasks.recv_timeout(pause) {
                Ok(Task::Checkpoint(checkpoint)) => self.write_checkpoint(written_checkpoint.insert(*checkpoint))?,
                Ok(Task::Compaction(responder)) => self.responders.push(responder),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            pause = self.run_step()?;
            if self.writer.close_replaced_files() {
                pause = pause.min(CLOSE_INTERVAL);
            }
            written_checkpoint.take_if(|checkpoint| checkpoint.is_released());
            if written_checkpoint.is_some() {
                pause = pause.min(RELEASE_POLL_INTERVAL);
            }
            self.flags.is_writing.store(false, Ordering::Relaxed);
        }
    }

    /// Returns the pause until the next step.
    fn run_step(&mut self) -> io::Result<Duration> {
        let (start, size) = (Instant::now(), self.writer.store().measure_size());
        let reserved_bytes = if start < self.reserve.1 { self.reserve.0 } else { 0 };
        if self.writer.is_compacting()
            || !self.responders.is_empty()
            || (start >= self.next_automatic_compaction && needs_compaction(size, reserved_bytes))
        {
            self.advance_compaction(size.file_bytes)?;
            Ok(start.elapsed() * COMPACTION_PAUSE_FACTOR)
        } else if !self.writer.is_verified() {
            self.writer.verify_entries(VERIFICATION_STEP_BYTES)?;
            Ok(start.elapsed() * VERIFICATION_PAUSE_FACTOR)
        } else {
            Ok(self.reserve.1.checked_duration_since(start).unwrap_or(IDLE_TIMEOUT))
        }
    }

    fn write_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<(), FatalError> {
        self.flags.is_writing.store(true, Ordering::Relaxed);
        let (start, store) = (Instant::now(), self.writer.store());
        let (mut open_batch, mut entry_bytes, mut page_bytes) = (None, 0, 0);
        checkpoint.write_to(&self.log, &mut |write| {
            if self.flags.is_cancelled.load(Ordering::Relaxed) {
                return Err(io::Error::other("the node is stopping"));
            }
            let batch = match &mut open_batch {
                Some(batch) => batch,
                None => open_batch.insert(self.writer.begin_batch()?),
            };
            match write {
                StoreWrite::Put { key, value } => batch.put(key, value),
                StoreWrite::Delete { key } => batch.delete(key),
                StoreWrite::DeletePrefix { prefix } => batch.delete_prefix(prefix),
                StoreWrite::OptionalCommit if !batch.is_full() => Ok(()),
                StoreWrite::OptionalCommit | StoreWrite::Commit => {
                    entry_bytes += open_batch.take().expect("a batch is open").commit()?;
                    page_bytes += store.measure_size().written_bytes;
                    Ok(())
                }
            }
        })?;
        tracing::debug!(
            "wrote a checkpoint of {entry_bytes} bytes to {page_bytes} bytes of pages in {:?}",
            start.elapsed()
        );
        let earlier_bytes =
            if start < self.reserve.1 { self.reserve.0.min(store.measure_size().file_bytes) / 2 } else { 0 };
        self.reserve = (earlier_bytes.max(RESERVED_CHECKPOINT_COUNT * page_bytes), Instant::now() + IDLE_TIMEOUT);
        self.metrics.checkpoint_bytes_written.add(entry_bytes as usize);
        self.metrics.record_store_size(store.measure_size());
        self.inbox.push(Event::CheckpointWritten(store.take_snapshot()?));
        Ok(())
    }

    fn advance_compaction(&mut self, old_file_bytes: u64) -> io::Result<()> {
        self.flags.is_writing.store(true, Ordering::Relaxed);
        let response = match self.writer.advance_compaction(COMPACTION_STEP_BYTES)? {
            CompactionProgress::Running => return Ok(()),
            CompactionProgress::Finished => {
                let size = self.writer.store().measure_size();
                tracing::info!("compacted the store from {old_file_bytes} to {} bytes", size.file_bytes);
                self.metrics.store_compactions.add(1);
                self.metrics.record_store_size(size);
                self.inbox.push(Event::StoreReplaced(self.writer.store().take_snapshot()?));
                Response::Cluster(ClusterResponse::StoreCompacted { old_file_bytes, new_file_bytes: size.file_bytes })
            }
            CompactionProgress::Failed(error) => {
                tracing::warn!("cannot compact the store: {error}");
                self.next_automatic_compaction = Instant::now() + COMPACTION_RETRY_INTERVAL;
                Response::Error(RequestError::Invalid(error.to_string()))
            }
        };
        self.responders.drain(..).for_each(|responder| responder.respond(response.clone()));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_store_with_many_unreserved_free_pages_needs_compaction() {
        for (file_mebibytes, used_mebibytes, reserved_mebibytes, expected) in [
            (586, 88, 0, true),
            (586, 88, 480, false),
            (30, 1, 0, false),
            (8000, 6000, 0, false),
            (9000, 6000, 0, true),
        ] {
            let size =
                StoreSize { file_bytes: file_mebibytes << 20, used_bytes: used_mebibytes << 20, written_bytes: 0 };
            assert_eq!(needs_compaction(size, reserved_mebibytes << 20), expected, "{size:?}");
        }
    }
}
