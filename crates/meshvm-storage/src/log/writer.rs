//! The thread that checksums, writes and syncs records: one `fdatasync` for all that arrived during the previous one.

use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::segments::{LogReader, Segment};
use super::{PREFIX_BYTES, compute_prefix};
use crate::files::IoContext;

/// Once a group commit has this many bytes, later batches wait for the next one.
const GROUP_BYTES_MAX: usize = 8 << 20;
const PREALLOCATION_BYTES_MIN: u64 = 1 << 20;
const PREALLOCATION_BYTES_MAX: u64 = 16 << 20;
/// The longest batch that the appender's own thread may write.
const INLINE_BYTES_MAX: usize = 64 << 10;
/// A slower sync of such a batch suspends inline syncs for `SUSPENSION_FACTOR` times its duration.
const INLINE_DURATION_MAX: Duration = Duration::from_millis(2);
const SUSPENSION_FACTOR: u32 = 50;

#[derive(Debug, Default)]
pub struct LogStatistics {
    pub bytes_written: AtomicU64,
    pub sync_count: AtomicU64,
    pub last_sync_microseconds: AtomicU64,
}

#[derive(Default)]
pub(super) struct Batch {
    /// For each record, room for its prefix, then its header.
    heads: Vec<u8>,
    /// For each record, its length in `heads` and its payload.
    records: Vec<(usize, Bytes)>,
    pub(super) length: usize,
}

impl Batch {
    pub(super) fn push(&mut self, header: &[u8], payload: Bytes) {
        self.heads.extend_from_slice(&[0; PREFIX_BYTES]);
        self.heads.extend_from_slice(header);
        self.length += PREFIX_BYTES + header.len() + payload.len();
        self.records.push((PREFIX_BYTES + header.len(), payload));
    }

    /// Fills in the prefixes, advances `position` past the batch, and appends the batch's bytes to `slices`.
    fn encode<'a>(&'a mut self, position: &mut u64, slices: &mut Vec<IoSlice<'a>>) {
        let mut heads = &mut self.heads[..];
        for (head_length, payload) in &self.records {
            let head = heads.split_off_mut(..*head_length).expect("`heads` has a head for each record");
            let (prefix, header) = head.split_at_mut(PREFIX_BYTES);
            prefix.copy_from_slice(&compute_prefix(*position, header, payload));
            *position += (head_length + payload.len()) as u64;
            slices.extend([IoSlice::new(head), IoSlice::new(payload)]);
        }
    }
}

type ReportSync = Box<dyn FnMut(io::Result<u64>) + Send>;

/// The writer as the log's thread and the appender share it. Syncs are reported under the lock, and so in order.
pub(super) struct Committer {
    /// `None` after an error. The kernel may have dropped the dirty pages, so a retry would prove nothing.
    writer: Option<(Writer, ReportSync)>,
    inline_allowed_at: Instant,
}

impl Committer {
    pub(super) fn new(writer: Writer, report_sync: impl FnMut(io::Result<u64>) + Send + 'static) -> Self {
        Self { writer: Some((writer, Box::new(report_sync))), inline_allowed_at: Instant::now() }
    }

    /// Whether the bytes from `start` to `end` are few, are the next to be written, and meet an idle, fast disk.
    pub(super) fn allows_inline_commit(&self, start: u64, end: u64) -> bool {
        end - start <= INLINE_BYTES_MAX as u64
            && self.writer.as_ref().is_some_and(|(writer, _)| writer.position == start)
            && Instant::now() >= self.inline_allowed_at
    }

    pub(super) fn commit_batches(&mut self, group: &mut [Batch]) {
        let Some((mut writer, mut report_sync)) = self.writer.take() else { return };
        let (start, length) = (Instant::now(), group.iter().map(|batch| batch.length).sum::<usize>());
        let result = writer.commit_group(group, length as u64).map(|()| writer.position);
        let duration = start.elapsed();
        writer.statistics.last_sync_microseconds.store(duration.as_micros() as u64, Ordering::Relaxed);
        let is_slow = length <= INLINE_BYTES_MAX && duration > INLINE_DURATION_MAX;
        self.inline_allowed_at = start + duration + if is_slow { duration * SUSPENSION_FACTOR } else { duration / 2 };
        let is_synced = result.is_ok();
        report_sync(result);
        self.writer = is_synced.then_some((writer, report_sync));
    }
}

/// The body of the log's thread.
pub(super) fn commit_submitted_batches(committer: &Mutex<Committer>, batches: &mpsc::Receiver<Batch>) {
    let mut group = Vec::new();
    while let Ok(first_batch) = batches.recv() {
        let mut length = first_batch.length;
        group.push(first_batch);
        while length < GROUP_BYTES_MAX
            && let Ok(batch) = batches.try_recv()
        {
            length += batch.length;
            group.push(batch);
        }
        let Ok(mut committer) = committer.lock() else { return };
        committer.commit_batches(&mut group);
        drop(committer);
        group.clear();
    }
}

pub(super) struct Writer {
    pub(super) reader: LogReader,
    pub(super) statistics: Arc<LogStatistics>,
    pub(super) position: u64,
    segment: Arc<Segment>,
    segment_bytes: u64,
    /// The position up to which the current segment is preallocated.
    allocated_end: u64,
    initial_position: u64,
}

impl Writer {
    pub(super) fn new(reader: LogReader, segment: Arc<Segment>, position: u64, segment_bytes: u64) -> io::Result<Self> {
        (&segment.file).seek(SeekFrom::Start(position - segment.start)).add_context("seek in", &segment.path)?;
        let statistics = Arc::default();
        Ok(Self {
            reader,
            statistics,
            position,
            segment,
            segment_bytes,
            allocated_end: position,
            initial_position: position,
        })
    }

    fn commit_group(&mut self, group: &mut [Batch], length: u64) -> io::Result<()> {
        if self.position - self.segment.start >= self.segment_bytes {
            self.segment = self.reader.create_segment(self.position)?;
            self.allocated_end = self.position;
        }
        self.preallocate(self.position + length);
        let mut slices = Vec::with_capacity(group.iter().map(|batch| 2 * batch.records.len()).sum());
        for batch in group {
            batch.encode(&mut self.position, &mut slices);
        }
        write_slices(&self.segment.file, &mut slices).add_context("write", &self.segment.path)?;
        self.segment.sync()?;
        self.statistics.bytes_written.fetch_add(length, Ordering::Relaxed);
        self.statistics.sync_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// Allocates blocks ahead of the writes, which shortens each sync (journal/storage.md). The step grows with the
    /// bytes written, so that hundreds of quiet nodes do not reserve a segment each.
    fn preallocate(&mut self, required_end: u64) {
        if required_end <= self.allocated_end {
            return;
        }
        let step = (self.position - self.initial_position).clamp(PREALLOCATION_BYTES_MIN, PREALLOCATION_BYTES_MAX);
        let end = (self.position + step).min(self.segment.start + self.segment_bytes).max(required_end);
        let (offset, length) = (self.allocated_end - self.segment.start, end - self.allocated_end);
        // Some file systems do not support this, and the write reports a full disk.
        let _ = rustix::fs::fallocate(&self.segment.file, rustix::fs::FallocateFlags::empty(), offset, length);
        self.allocated_end = end;
    }
}

fn write_slices(mut output: impl Write, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !slices.is_empty() {
        match output.write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(length) => IoSlice::advance_slices(&mut slices, length),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
