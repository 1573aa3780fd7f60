//! Reads the log at start, and cuts it at the first torn record. Damage to a record that is known to be synced is an error.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::segment_header::SegmentHeader;
use super::segments::{LogReader, Segment};
use super::sync_marker::read_synced_position;
use super::writer::Writer;
use super::{LogAppender, PREFIX_BYTES, RECORD_BYTES_MAX, compute_prefix};
use crate::files::{IoContext, report_corruption};

const READ_BUFFER_BYTES: usize = 256 << 10;

pub struct LogReplay {
    reader: LogReader,
    cursor: SegmentCursor,
    /// The records before this position have been durable, so none of them can be torn.
    synced_end: u64,
    /// Of the last segment.
    header: SegmentHeader,
    is_exhausted: bool,
}

struct SegmentCursor {
    segment: Arc<Segment>,
    input: BufReader<File>,
    /// The position of the next record's prefix.
    position: u64,
    file_end: u64,
}

impl SegmentCursor {
    fn open(segment: Arc<Segment>, position: u64) -> io::Result<Self> {
        // After a process crash, records may be readable and yet exist only in the page cache.
        segment.sync()?;
        let mut file = File::open(&segment.path).add_context("open", &segment.path)?;
        let file_end = segment.check_end(position)?;
        file.seek(SeekFrom::Start(segment.get_offset(position))).add_context("seek in", &segment.path)?;
        Ok(Self { segment, input: BufReader::with_capacity(READ_BUFFER_BYTES, file), position, file_end })
    }

    fn read_record(&mut self) -> io::Result<Option<(u64, Bytes)>> {
        let available_bytes = self.file_end.saturating_sub(self.position).min(RECORD_BYTES_MAX as u64) as usize;
        let mut prefix = [0; PREFIX_BYTES];
        if available_bytes < PREFIX_BYTES {
            return Ok(None);
        }
        self.input.read_exact(&mut prefix)?;
        let length = u64::from_le_bytes(prefix) as u32 as usize;
        if (PREFIX_BYTES..=available_bytes).contains(&length) {
            let mut content = vec![0; length - PREFIX_BYTES];
            self.input.read_exact(&mut content)?;
            if compute_prefix(self.position, &content, &[]) == prefix {
                let content_position = self.position + PREFIX_BYTES as u64;
                self.position += length as u64;
                return Ok(Some((content_position, content.into())));
            }
        }
        // Zeros are preallocated space.
        if prefix != [0; PREFIX_BYTES] {
            let (path, offset) = (self.segment.path.display(), self.segment.get_offset(self.position));
            tracing::warn!("the record at offset {offset} of {path} is torn or corrupt");
        }
        Ok(None)
    }

    fn report_damaged_record(&self) -> io::Error {
        let (path, offset) = (self.segment.path.display(), self.segment.get_offset(self.position));
        report_corruption(format!("the synced record at offset {offset} of {path} is damaged or missing"))
    }
}

impl LogReplay {
    /// Opens or creates the log in `directory`. `position` is 0 or an earlier value of [`LogAppender::end`]
    /// that has been synced.
    pub fn open(directory: &Path, position: u64) -> io::Result<Self> {
        let reader = LogReader::open(directory)?;
        let segment = match reader.find_segment(position) {
            Some(segment) => segment,
            None if position == 0 && reader.find_segment(u64::MAX).is_none() => reader.create_segment(0, false)?,
            None => return Err(reader.report_missing_segment(position)),
        };
        // A segment is created only after the previous one is synced.
        let last_segment = reader.find_segment(u64::MAX).expect("the log has a segment");
        let header = SegmentHeader::read_from(&last_segment)?;
        let synced_end = read_synced_position(directory)?.max(header.synced_end);
        // The sync marker may be older than `position`. Only the first record then tells a torn header from a zeroed segment.
        if header.is_uncertain && synced_end > last_segment.start {
            let mut cursor = SegmentCursor::open(last_segment.clone(), last_segment.start)?;
            if cursor.read_record().add_context("read", &last_segment.path)?.is_none() {
                return Err(cursor.report_damaged_record());
            }
        }
        Ok(Self { reader, cursor: SegmentCursor::open(segment, position)?, synced_end, header, is_exhausted: false })
    }

    /// Reports corruption if a segment between `first_position` and the next record is missing or short.
    pub fn check_segments(&self, first_position: u64) -> io::Result<()> {
        let mut end = self.cursor.segment.start;
        while end > first_position {
            let segment =
                self.reader.find_segment(end - 1).ok_or_else(|| self.reader.report_missing_segment(end - 1))?;
            segment.check_end(end)?;
            end = segment.start;
        }
        Ok(())
    }

    /// Returns the position and the content of the next record, which is durable, or `None` after the last intact one.
    pub fn read_record(&mut self) -> io::Result<Option<(u64, Bytes)>> {
        if self.is_exhausted {
            return Ok(None);
        }
        let position = self.cursor.position;
        if let Some(segment) = self.reader.find_segment(position).filter(|next| next.start > self.cursor.segment.start)
        {
            self.cursor = SegmentCursor::open(segment, position)?;
        }
        let record = self.cursor.read_record().add_context("read", &self.cursor.segment.path)?;
        if record.is_none() && position < self.synced_end {
            return Err(self.cursor.report_damaged_record());
        }
        self.is_exhausted = record.is_none();
        Ok(record)
    }

    /// Removes everything after the last intact record, and starts the writer thread.
    ///
    /// That thread passes the end of each synced batch to `report_sync`. After an error it writes nothing more.
    pub fn finish(
        mut self,
        segment_bytes: u64,
        report_sync: impl FnMut(io::Result<u64>) + Send + 'static,
    ) -> io::Result<LogAppender> {
        while self.read_record()?.is_some() {}
        let SegmentCursor { mut segment, position, .. } = self.cursor;
        let is_uncertain = self.header.is_uncertain || position < self.header.intended_end;
        if is_uncertain {
            tracing::warn!(
                "the end of the log is uncertain until the node has caught up: a group commit is incomplete"
            );
        }
        if segment.has_header {
            SegmentHeader::from_synced_end(position, is_uncertain).write_to(&segment)?;
        }
        // An intact record behind the cut must not reappear once new records have filled the gap.
        segment.file.set_len(segment.get_offset(position)).add_context("truncate", &segment.path)?;
        segment.sync()?;
        if !segment.has_header {
            segment = self.reader.create_segment(position, is_uncertain)?;
        }
        self.reader.synced_end.store(position, Ordering::Relaxed);
        LogAppender::start(Writer::new(self.reader, segment, position, segment_bytes, is_uncertain)?, report_sync)
    }
}
