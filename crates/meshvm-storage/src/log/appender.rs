//! The caller's side of the log. It assigns positions and blocks on the disk only in `submit_inline`.

use std::io;
use std::mem;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};

use bytes::Bytes;

use super::writer::{Batch, Committer, LogStatistics, Writer, commit_submitted_batches};
use super::{LogReader, PREFIX_BYTES, RECORD_BYTES_MAX};

/// Dropping it waits until the submitted records are written.
pub struct LogAppender {
    reader: LogReader,
    statistics: Arc<LogStatistics>,
    batch: Batch,
    end: u64,
    is_uncertain: bool,
    committer: Arc<Mutex<Committer>>,
    batches: Option<mpsc::Sender<Batch>>,
    writer_thread: Option<JoinHandle<()>>,
    removal_threads: Vec<JoinHandle<()>>,
}

impl LogAppender {
    pub(super) fn start(writer: Writer, report_sync: impl FnMut(io::Result<u64>) + Send + 'static) -> io::Result<Self> {
        let (batches, receiver) = mpsc::channel();
        let (reader, statistics, end) = (writer.reader.clone(), writer.statistics.clone(), writer.position);
        let is_uncertain = writer.is_uncertain;
        let committer = Arc::new(Mutex::new(Committer::new(writer, report_sync)));
        let thread_committer = committer.clone();
        let run_thread = move || commit_submitted_batches(&thread_committer, &receiver);
        let thread = thread::Builder::new().name("log".into()).spawn(run_thread)?;
        let (batches, writer_thread) = (Some(batches), Some(thread));
        Ok(Self {
            reader,
            statistics,
            batch: Batch::default(),
            end,
            is_uncertain,
            committer,
            batches,
            writer_thread,
            removal_threads: Vec::new(),
        })
    }

    /// Queues the record `header` followed by `payload`, and returns the position of the first byte of `header`.
    /// The caller bounds the unsynced bytes.
    pub fn append(&mut self, header: &[u8], payload: Bytes) -> u64 {
        self.queue_record(header, payload, true)
    }

    /// Like [`Self::append`], for a record that is unlikely to be read. It may bypass the page cache.
    pub fn append_uncached(&mut self, header: &[u8], payload: Bytes) -> u64 {
        self.queue_record(header, payload, false)
    }

    fn queue_record(&mut self, header: &[u8], payload: Bytes, is_cached: bool) -> u64 {
        let length = PREFIX_BYTES + header.len() + payload.len();
        assert!(length <= RECORD_BYTES_MAX, "a log record of {length} bytes exceeds {RECORD_BYTES_MAX} bytes");
        self.batch.push(header, payload, is_cached);
        let position = self.end + PREFIX_BYTES as u64;
        self.end += length as u64;
        position
    }

    /// The position after the last submitted record.
    pub fn get_submitted_end(&self) -> u64 {
        self.end - self.batch.length as u64
    }

    /// Hands the queued records to the writer thread.
    pub fn submit(&mut self) {
        if let Some(batches) = self.batches.as_ref().filter(|_| self.batch.length > 0) {
            // The thread ends only when `batches` is dropped.
            let _ = batches.send(mem::take(&mut self.batch));
        }
    }

    /// Whether the queued records are few, all earlier ones are synced, and the disk has been idle and fast.
    pub fn can_submit_inline(&self) -> bool {
        let start = self.get_submitted_end();
        start < self.end
            && self.committer.try_lock().is_ok_and(|committer| committer.allows_inline_commit(start, self.end))
    }

    /// Like [`Self::submit`], but if [`Self::can_submit_inline`], writes, syncs and reports on the calling thread,
    /// which saves two thread wake-ups.
    pub fn submit_inline(&mut self) {
        if self.can_submit_inline()
            && let Ok(mut committer) = self.committer.lock()
        {
            let is_thread_waiting_indefinitely = committer.header_sync_time.is_none();
            committer.commit_batches(&mut [mem::take(&mut self.batch)]);
            if let Some(batches) = self.batches.as_ref().filter(|_| is_thread_waiting_indefinitely) {
                let _ = batches.send(Batch::default());
            }
        }
        self.submit();
    }

    /// Whether the log may lack records of a sync that it has reported, because a start has found an incomplete group commit.
    /// That verdict outlasts restarts.
    pub fn has_uncertain_tail(&self) -> bool {
        self.is_uncertain
    }

    /// On the disk, this takes effect only after the sync of the next record, and so of all earlier ones.
    pub fn clear_uncertain_tail(&mut self) {
        (self.is_uncertain, self.batch.clears_uncertainty) = (false, true);
    }

    /// The position after the last appended record.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn reader(&self) -> &LogReader {
        &self.reader
    }

    pub fn statistics(&self) -> &LogStatistics {
        &self.statistics
    }

    /// Deletes, in the background, the segments that end at or before `position`, except the current one.
    pub fn discard_before(&mut self, position: u64) {
        let Some(first_kept) = self.reader.find_segment(position) else { return };
        let segments = self.reader.detach_before(first_kept.start);
        if segments.is_empty() {
            return;
        }
        // A segment that stays behind costs only space, and is discarded again after the next start.
        let warn = |error: io::Error| tracing::warn!("discarded log segments remain on disk: {error}");
        let remove_segments = move || segments.iter().try_for_each(|segment| segment.remove()).unwrap_or_else(warn);
        self.removal_threads.retain(|thread| !thread.is_finished());
        self.removal_threads
            .extend(thread::Builder::new().name("log-removal".into()).spawn(remove_segments).map_err(warn));
    }
}

impl Drop for LogAppender {
    fn drop(&mut self) {
        self.batches = None;
        for thread in self.removal_threads.drain(..).chain(self.writer_thread.take()) {
            let _ = thread.join();
        }
    }
}
