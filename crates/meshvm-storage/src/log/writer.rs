//! The thread that checksums, writes and syncs records: one `fdatasync` for all that arrived during the previous one.

use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::direct::{DIRECT_BYTES_MIN, DirectWriter};
use super::preallocation::Preallocator;
use super::segment_header::SegmentHeader;
use super::segments::{LogReader, Segment};
use super::sync_marker::SyncMarker;
use super::{PREFIX_BYTES, compute_prefix};
use crate::files::IoContext;

/// Once a group commit has this many bytes, later batches wait for the next one.
const GROUP_BYTES_MAX: usize = 8 << 20;
/// The longest batch that the appender's own thread may write.
const INLINE_BYTES_MAX: usize = 64 << 10;
/// A slower sync of such a batch suspends inline syncs for `SUSPENSION_FACTOR` times its duration.
const INLINE_DURATION_MAX: Duration = Duration::from_millis(2);
const SUSPENSION_FACTOR: u32 = 50;
/// A log that has had no group commit for this long syncs its header, after which damage to the last one is detected.
const HEADER_SYNC_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct LogStatistics {
    pub bytes_written: AtomicU64,
    /// The part of `bytes_written` that has bypassed the page cache.
    pub direct_bytes_written: AtomicU64,
    /// Written ahead of the records.
    pub zero_bytes_written: AtomicU64,
    pub sync_count: AtomicU64,
    pub last_sync_microseconds: AtomicU64,
    pub sync_duration: std::sync::Mutex<meshvm_protocol::Histogram>,
}

struct QueuedRecord {
    /// Its length in `Batch::heads`.
    head_length: usize,
    payload: Bytes,
    is_cached: bool,
}

/// Consecutive records with the same `is_cached`.
struct Run<'a> {
    positions: Range<u64>,
    slices: Vec<IoSlice<'a>>,
    is_cached: bool,
}

#[derive(Default)]
pub(super) struct Batch {
    /// For each record, room for its prefix, then its header.
    heads: Vec<u8>,
    records: Vec<QueuedRecord>,
    pub(super) length: usize,
    pub(super) clears_uncertainty: bool,
}

impl Batch {
    pub(super) fn push(&mut self, header: &[u8], payload: Bytes, is_cached: bool) {
        self.heads.extend_from_slice(&[0; PREFIX_BYTES]);
        self.heads.extend_from_slice(header);
        self.length += PREFIX_BYTES + header.len() + payload.len();
        self.records.push(QueuedRecord { head_length: PREFIX_BYTES + header.len(), payload, is_cached });
    }

    /// Fills in the prefixes, advances `position` past the batch, and appends the batch's bytes to `runs`.
    fn encode<'a>(&'a mut self, position: &mut u64, runs: &mut Vec<Run<'a>>) {
        let mut heads = &mut self.heads[..];
        for &QueuedRecord { head_length, ref payload, is_cached } in &self.records {
            let head = heads.split_off_mut(..head_length).expect("`heads` has a head for each record");
            let (prefix, header) = head.split_at_mut(PREFIX_BYTES);
            prefix.copy_from_slice(&compute_prefix(*position, header, payload));
            let empty_run = Run { positions: *position..*position, slices: Vec::new(), is_cached };
            let mut run = runs.pop_if(|run| run.is_cached == is_cached).unwrap_or(empty_run);
            *position += (head_length + payload.len()) as u64;
            run.positions.end = *position;
            run.slices.extend([IoSlice::new(head), IoSlice::new(payload)]);
            runs.push(run);
        }
    }
}

type ReportSync = Box<dyn FnMut(io::Result<u64>) + Send>;

/// The writer as the log's thread and the appender share it. Syncs are reported under the lock, and so in order.
pub(super) struct Committer {
    /// `None` after an error. The kernel may have dropped the dirty pages, so a retry would prove nothing.
    writer: Option<(Writer, ReportSync)>,
    inline_allowed_at: Instant,
    /// Present while the header on the disk may not say that the last group commit is synced.
    pub(super) header_sync_time: Option<Instant>,
}

impl Committer {
    pub(super) fn new(writer: Writer, report_sync: impl FnMut(io::Result<u64>) + Send + 'static) -> Self {
        Self {
            writer: Some((writer, Box::new(report_sync))),
            inline_allowed_at: Instant::now(),
            header_sync_time: None,
        }
    }

    /// Whether the bytes from `start` to `end` are few, are the next to be written, overwrite zeros, and meet an
    /// idle, fast disk.
    pub(super) fn allows_inline_commit(&self, start: u64, end: u64) -> bool {
        end - start <= INLINE_BYTES_MAX as u64
            && self
                .writer
                .as_ref()
                .is_some_and(|(writer, _)| writer.position == start && end <= writer.preallocator.get_written_end())
            && Instant::now() >= self.inline_allowed_at
    }

    pub(super) fn commit_batches(&mut self, group: &mut [Batch]) {
        let Some((mut writer, mut report_sync)) = self.writer.take() else { return };
        let (start, length) = (Instant::now(), group.iter().map(|batch| batch.length).sum::<usize>());
        let written_end = writer.preallocator.get_written_end();
        let result = writer.commit_group(group, length as u64).map(|()| writer.position);
        let duration = start.elapsed();
        writer.statistics.last_sync_microseconds.store(duration.as_micros() as u64, Ordering::Relaxed);
        writer.statistics.sync_duration.lock().unwrap().record_duration(duration);
        let is_small = length <= INLINE_BYTES_MAX && writer.preallocator.get_written_end() == written_end;
        let is_slow = is_small && duration > INLINE_DURATION_MAX;
        self.inline_allowed_at = start + duration + if is_slow { duration * SUSPENSION_FACTOR } else { duration / 2 };
        self.header_sync_time = Some(start + duration + HEADER_SYNC_DELAY);
        let is_synced = result.is_ok();
        report_sync(result);
        self.writer = is_synced.then_some((writer, report_sync));
    }

    fn sync_header(&mut self) {
        if self.header_sync_time.take().is_some()
            && let Some((writer, report_sync)) = &mut self.writer
            && let Err(error) = writer.sync_header()
        {
            report_sync(Err(error));
            self.writer = None;
        }
    }
}

/// The body of the log's thread. An empty batch only makes it read `header_sync_time` again.
pub(super) fn commit_submitted_batches(committer: &Mutex<Committer>, batches: &mpsc::Receiver<Batch>) {
    let (mut group, mut header_sync_time) = (Vec::new(), None::<Instant>);
    loop {
        let timeout = header_sync_time.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        let first_batch = batches.recv_timeout(timeout);
        let is_closed = matches!(first_batch, Err(mpsc::RecvTimeoutError::Disconnected));
        let mut length = first_batch.as_ref().map_or(0, |batch| batch.length);
        group.extend(first_batch);
        while length < GROUP_BYTES_MAX
            && let Ok(batch) = batches.try_recv()
        {
            length += batch.length;
            group.push(batch);
        }
        let Ok(mut committer) = committer.lock() else { return };
        if length > 0 {
            committer.commit_batches(&mut group);
        } else if is_closed || committer.header_sync_time.is_some_and(|time| time <= Instant::now()) {
            committer.sync_header();
        }
        if is_closed {
            return;
        }
        header_sync_time = committer.header_sync_time;
        drop(committer);
        group.clear();
    }
}

pub(super) struct Writer {
    pub(super) reader: LogReader,
    pub(super) statistics: Arc<LogStatistics>,
    pub(super) position: u64,
    /// See [`SegmentHeader::is_uncertain`].
    pub(super) is_uncertain: bool,
    segment: Arc<Segment>,
    segment_bytes: u64,
    preallocator: Preallocator,
    direct_writer: DirectWriter,
    sync_marker: SyncMarker,
}

impl Writer {
    pub(super) fn new(
        reader: LogReader,
        segment: Arc<Segment>,
        position: u64,
        segment_bytes: u64,
        is_uncertain: bool,
    ) -> io::Result<Self> {
        let mut direct_writer = DirectWriter::default();
        direct_writer.open_segment(&segment.path);
        let statistics = Arc::default();
        Ok(Self {
            sync_marker: SyncMarker::open(&reader.directory, position)?,
            reader,
            statistics,
            position,
            is_uncertain,
            segment,
            segment_bytes,
            preallocator: Preallocator::new(position),
            direct_writer,
        })
    }

    fn commit_group(&mut self, group: &mut [Batch], length: u64) -> io::Result<()> {
        let segment_bytes = self.preallocator.limit_segment(self.segment_bytes);
        if self.position - self.segment.start >= segment_bytes {
            self.segment = self.reader.create_segment(self.position, self.is_uncertain)?;
            self.preallocator.begin_segment(self.position);
            self.direct_writer.open_segment(&self.segment.path);
        }
        let (start, segment_end) = (self.position, self.segment.start + segment_bytes);
        self.preallocator.allocate_blocks(&self.segment, start, start + length, segment_end);
        let clears_uncertainty = group.iter().any(|batch| batch.clears_uncertainty);
        let mut runs = Vec::new();
        for batch in group {
            batch.encode(&mut self.position, &mut runs);
        }
        self.write_runs(start, runs).add_context("write", &self.segment.path)?;
        let zero_bytes = self.preallocator.zero_next_blocks(&self.segment, self.position, segment_end);
        // The records are written first, so a process that is killed leaves no uncertain tail.
        let header = SegmentHeader { synced_end: start, intended_end: self.position, is_uncertain: self.is_uncertain };
        header.write_to(&self.segment)?;
        self.segment.sync()?;
        self.is_uncertain &= !clears_uncertainty;
        // This value outlasts the process, and the next sync makes it durable.
        SegmentHeader::from_synced_end(self.position, self.is_uncertain).write_to(&self.segment)?;
        // A header cannot show that its own segment is missing.
        if start == self.segment.start {
            self.sync_marker.sync_position(self.position)?;
        } else {
            self.sync_marker.advance_position(self.position)?;
        }
        self.reader.synced_end.store(self.position, Ordering::Relaxed);
        self.statistics.bytes_written.fetch_add(length, Ordering::Relaxed);
        self.statistics.zero_bytes_written.fetch_add(zero_bytes, Ordering::Relaxed);
        self.statistics.sync_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn sync_header(&mut self) -> io::Result<()> {
        self.segment.sync()?;
        self.statistics.sync_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn write_runs(&mut self, start: u64, runs: Vec<Run<'_>>) -> io::Result<()> {
        let (file, segment) = (&*self.segment.file, &self.segment);
        let (mut buffered_start, mut buffered_slices) = (start, Vec::new());
        for Run { positions, mut slices, is_cached } in runs {
            // Zeroed blocks are in the page cache already.
            if is_cached
                || positions.end - positions.start < DIRECT_BYTES_MIN
                || positions.start < self.preallocator.get_written_end()
            {
                buffered_slices.append(&mut slices);
                continue;
            }
            write_slices(file, segment.get_offset(buffered_start), &mut buffered_slices)?;
            buffered_slices.clear();
            buffered_start = positions.end;
            let direct_bytes = self.direct_writer.write_run(file, segment.get_offset(positions.start), &mut slices)?;
            self.statistics.direct_bytes_written.fetch_add(direct_bytes, Ordering::Relaxed);
        }
        write_slices(file, segment.get_offset(buffered_start), &mut buffered_slices)
    }
}

fn write_slices(mut output: impl Write + Seek, offset: u64, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    output.seek(SeekFrom::Start(offset))?;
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
