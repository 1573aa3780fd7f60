//! The thread that writes checkpoints. Between them, it merges record files, and compacts and verifies the store, in steps.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshvm_core::{Checkpoint, FatalError, RecordFiles, RecordWriter};
use meshvm_protocol::{ClusterResponse, RequestError, Response};
use meshvm_storage::{CompactionProgress, StoreSize};

use crate::clients::Responder;
use crate::disk::BackgroundLogReader;
use crate::disk_meter::DiskMeter;
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;
use crate::record_maintenance::{MergeProgress, RecordMaintenance};
use crate::store_files::{CommittedStore, StoreFiles};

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
/// How often a full disk gets a merge of all deltas, and a compaction if that frees `FULL_DISK_RECLAIMED_BYTES_MIN`.
const RECLAMATION_INTERVAL: Duration = Duration::from_secs(10);
/// How soon after a commit a full disk gets the store's free pages back. The core has the new snapshot by then.
const PAGE_RELEASE_DELAY: Duration = Duration::from_millis(100);
const FULL_DISK_RECLAIMED_BYTES_MIN: u64 = 1 << 20;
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
        files: StoreFiles,
        maintenance: RecordMaintenance,
        disk_meter: DiskMeter,
        log: BackgroundLogReader,
        inbox: Inbox,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        let ((tasks, receiver), flags, now) = (mpsc::channel(), Arc::<Flags>::default(), Instant::now());
        metrics.record_store_size(files.keys.store().measure_size(), &files.records.get_committed_files());
        let mut worker = Worker {
            files,
            maintenance,
            disk_meter,
            next_reclamation: now,
            next_page_release: Some(now),
            log,
            inbox,
            metrics,
            flags: flags.clone(),
            responders: Vec::new(),
            next_step: now,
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

/// How long automatic compactions wait after `error`. A deletion can end a lack of space at any time.
fn get_compaction_retry_interval(error: &io::Error) -> Duration {
    if error.kind() == io::ErrorKind::StorageFull { RECLAMATION_INTERVAL } else { COMPACTION_RETRY_INTERVAL }
}

struct Worker {
    files: StoreFiles,
    maintenance: RecordMaintenance,
    disk_meter: DiskMeter,
    next_reclamation: Instant,
    /// `None` if the last commit has no free page that takes space.
    next_page_release: Option<Instant>,
    log: BackgroundLogReader,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    flags: Arc<Flags>,
    /// They wait for the end of the full merges and then of a compaction, each with the size of the files before.
    responders: Vec<(Responder, u64)>,
    /// When the next step of a compaction or verification is due.
    next_step: Instant,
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
                Ok(Task::Compaction(responder)) => {
                    self.responders.push((responder, self.files.measure_file_bytes()));
                    self.maintenance.request_full_merges(&mut self.files.records);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            self.maintenance.remove_files_if_due(&self.files.records)?;
            pause = if self.disk_meter.is_space_claimed() { RELEASE_POLL_INTERVAL } else { self.run_maintenance()? };
            pause = pause.min(self.release_pages_if_due()?);
            if self.files.keys.close_replaced_files() {
                pause = pause.min(CLOSE_INTERVAL);
            }
            written_checkpoint.take_if(|checkpoint| checkpoint.is_released());
            if written_checkpoint.is_some() {
                pause = pause.min(RELEASE_POLL_INTERVAL);
            }
            self.flags.is_writing.store(false, Ordering::Relaxed);
        }
    }

    /// Advances the merges, the compaction and the verification. Returns the pause until their next step.
    fn run_maintenance(&mut self) -> Result<Duration, FatalError> {
        self.reclaim_space_if_due()?;
        self.advance_merge()?;
        while self.maintenance.is_merge_urgent(&self.files.records, Instant::now())
            && !self.disk_meter.is_space_claimed()
        {
            self.advance_merge()?;
        }
        self.maintenance.remove_files_if_due(&self.files.records)?;
        if Instant::now() >= self.next_step || self.is_compaction_awaited() && !self.files.keys.is_compacting() {
            let step_pause = self.run_step()?;
            self.next_step = Instant::now() + step_pause;
        }
        let deadline = self.maintenance.get_deadline(&self.files.records).unwrap_or(self.next_step);
        Ok(deadline.min(self.next_step).min(self.next_reclamation).saturating_duration_since(Instant::now()))
    }

    /// On a full disk, returns the store's free pages to the file system. Returns the pause until the next attempt.
    fn release_pages_if_due(&mut self) -> io::Result<Duration> {
        let start = Instant::now();
        if self.next_page_release.is_some_and(|time| time <= start) {
            self.next_page_release = if !self.disk_meter.is_full() {
                Some(start + RECLAMATION_INTERVAL)
            } else if self.files.keys.release_free_pages()? {
                None
            } else {
                Some(start + PAGE_RELEASE_DELAY)
            };
        }
        Ok(self.next_page_release.map_or(Duration::MAX, |time| time.saturating_duration_since(start)))
    }

    /// On a full disk, frees the space of deleted records and jobs without waiting until that pays for the work.
    fn reclaim_space_if_due(&mut self) -> io::Result<()> {
        let now = Instant::now();
        if now < self.next_reclamation {
            return Ok(());
        }
        self.next_reclamation = now + RECLAMATION_INTERVAL;
        self.disk_meter.adjust_ballast();
        if !self.disk_meter.is_full() {
            return Ok(());
        }
        if !self.files.records.has_unfinished_full_merge() {
            self.maintenance.request_full_merges(&mut self.files.records);
        }
        let StoreSize { file_bytes, used_bytes, .. } = self.files.keys.store().measure_size();
        if file_bytes - used_bytes >= FULL_DISK_RECLAIMED_BYTES_MIN.max(used_bytes / 4) {
            self.next_step = now;
            self.advance_compaction(file_bytes)?;
        }
        Ok(())
    }

    fn is_compaction_awaited(&self) -> bool {
        !self.responders.is_empty() && !self.files.records.has_unfinished_full_merge()
    }

    /// Returns the pause until the next step.
    fn run_step(&mut self) -> Result<Duration, FatalError> {
        let (start, size) = (Instant::now(), self.files.keys.store().measure_size());
        let reserved_bytes = if start < self.reserve.1 { self.reserve.0 } else { 0 };
        if self.files.keys.is_compacting()
            || self.is_compaction_awaited()
            || (start >= self.next_automatic_compaction && needs_compaction(size, reserved_bytes))
        {
            self.advance_compaction(size.file_bytes)?;
            return Ok(start.elapsed() * COMPACTION_PAUSE_FACTOR);
        } else if !self.files.keys.is_verified() {
            self.files.keys.verify_entries(VERIFICATION_STEP_BYTES)?;
        } else if !self.maintenance.is_verified() {
            self.maintenance.verify_files(VERIFICATION_STEP_BYTES)?;
        } else {
            let pause = self.reserve.1.checked_duration_since(start).unwrap_or(IDLE_TIMEOUT);
            return Ok(self.next_automatic_compaction.checked_duration_since(start).unwrap_or(pause).min(pause));
        }
        Ok(start.elapsed() * VERIFICATION_PAUSE_FACTOR)
    }

    fn write_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<(), FatalError> {
        self.flags.is_writing.store(true, Ordering::Relaxed);
        // The checkpoint was admitted for one file, and a compaction repeats its writes in another.
        if self.files.keys.is_compacting() && !self.disk_meter.has_room_for_two(checkpoint.get_bytes_max()) {
            self.files.keys.abandon_compaction();
        }
        let (start, old_files) = (Instant::now(), self.files.records.get_current_files());
        let entry_bytes = self.files.commit(|records, sink| {
            checkpoint.write_to(&self.log, records, &mut |write| {
                if self.flags.is_cancelled.load(Ordering::Relaxed) {
                    return Err(io::Error::other("the node is stopping"));
                }
                sink(write)
            })
        })?;
        let record_bytes = measure_new_files(&old_files, &self.files.records);
        let StoreSize { file_bytes, written_bytes: page_bytes, .. } = self.files.keys.store().measure_size();
        tracing::debug!(
            "wrote a checkpoint of {record_bytes} bytes of record files, and {entry_bytes} bytes to {page_bytes} bytes \
             of pages, in {:?}",
            start.elapsed()
        );
        let earlier_bytes = if start < self.reserve.1 { self.reserve.0.min(file_bytes) / 2 } else { 0 };
        self.reserve = (earlier_bytes.max(RESERVED_CHECKPOINT_COUNT * page_bytes), Instant::now() + IDLE_TIMEOUT);
        self.next_step = start;
        self.maintenance.record_checkpoint(start.elapsed());
        self.metrics.checkpoint_bytes_written.add((entry_bytes + record_bytes) as usize);
        self.metrics.record_bytes_flushed.add(record_bytes as usize);
        Ok(self.report_commit(Event::CheckpointWritten)?)
    }

    fn report_commit(&mut self, create_event: fn(CommittedStore) -> Event) -> io::Result<()> {
        let store = self.files.take_snapshot()?;
        self.metrics.record_store_size(self.files.keys.store().measure_size(), &store.1);
        self.maintenance.schedule_removal();
        let release_time = Instant::now() + PAGE_RELEASE_DELAY;
        self.next_page_release = Some(self.next_page_release.map_or(release_time, |time| time.min(release_time)));
        self.inbox.push(create_event(store));
        Ok(())
    }

    fn advance_merge(&mut self) -> Result<(), FatalError> {
        if !self.maintenance.is_merge_due(&self.files.records) {
            return Ok(());
        }
        self.flags.is_writing.store(true, Ordering::Relaxed);
        let (start, old_files) = (Instant::now(), self.files.records.get_current_files());
        let progress = self.maintenance.run_merge_step(&mut self.files.records)?;
        self.metrics.record_merge_microseconds.add(start.elapsed().as_micros() as usize);
        match &progress {
            MergeProgress::Running => {}
            MergeProgress::Merged => {
                self.metrics.record_merges.add(1);
                self.metrics.record_bytes_merged.add(measure_new_files(&old_files, &self.files.records) as usize);
            }
            MergeProgress::DiskFull(error) => {
                tracing::warn!("cannot merge record files: {error}");
                self.respond_with_error(error);
            }
        }
        // The replaced files are freed only after a commit, and `cluster compact` reports the committed ones.
        let is_urgent = matches!(progress, MergeProgress::DiskFull(_)) || self.is_compaction_awaited();
        if self.files.records.needs_commit(is_urgent) {
            self.files.commit(RecordWriter::commit_lists)?;
            self.report_commit(Event::StoreReplaced)?;
        }
        Ok(())
    }

    fn advance_compaction(&mut self, old_file_bytes: u64) -> io::Result<()> {
        self.flags.is_writing.store(true, Ordering::Relaxed);
        match self.files.keys.advance_compaction(COMPACTION_STEP_BYTES)? {
            CompactionProgress::Running => {}
            CompactionProgress::Finished => {
                let file_bytes = self.files.keys.store().measure_size().file_bytes;
                tracing::info!("compacted the store from {old_file_bytes} to {file_bytes} bytes");
                self.metrics.store_compactions.add(1);
                self.report_commit(Event::StoreReplaced)?;
                if self.is_compaction_awaited() {
                    let new_file_bytes = self.files.measure_file_bytes();
                    for (responder, old_file_bytes) in self.responders.drain(..) {
                        responder.respond(Response::Cluster(ClusterResponse::StoreCompacted {
                            old_file_bytes,
                            new_file_bytes,
                        }));
                    }
                }
            }
            CompactionProgress::Failed(error) => {
                tracing::warn!("cannot compact the store: {error}");
                self.next_automatic_compaction = Instant::now() + get_compaction_retry_interval(&error);
                self.respond_with_error(&error);
            }
        }
        Ok(())
    }

    fn respond_with_error(&mut self, error: &io::Error) {
        let response = Response::Error(RequestError::Invalid(error.to_string()));
        self.responders.drain(..).for_each(|(responder, _)| responder.respond(response.clone()));
    }
}

/// The size of the files that `writer` has and `old_files` lacks.
fn measure_new_files(old_files: &RecordFiles, writer: &RecordWriter) -> u64 {
    let [old, new] = [old_files, &writer.get_current_files()]
        .map(|files| BTreeSet::from_iter(files.iter_files().map(|file| file.get_reference())));
    new.difference(&old).map(|file| file.byte_count).sum()
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::SpaceUse;
    use meshvm_storage::check_space;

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

    #[test]
    fn compaction_that_lacked_space_is_retried_at_the_reclamation_interval() {
        let space_error = check_space("a compaction", ".".as_ref(), SpaceUse::Reclamation, 1 << 60).unwrap_err();
        assert_eq!(get_compaction_retry_interval(&space_error), RECLAMATION_INTERVAL);
        assert_eq!(get_compaction_retry_interval(&io::ErrorKind::InvalidData.into()), COMPACTION_RETRY_INTERVAL);
    }
}
