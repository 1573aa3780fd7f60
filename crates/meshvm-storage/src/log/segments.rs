//! The set of segment files, and positional reads from them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockWriteGuard};

use bytes::Bytes;
use rustix::buffer::spare_capacity;

use super::segment_header::{HEADER_BYTES, SegmentHeader};
use super::sync_marker::read_synced_position;
use crate::PageLoader;
use crate::files::{
    IoContext, build_write_options, create_directory, disable_read_ahead, is_cached, read_if_cached, report_corruption,
    request_read_ahead, sync_directory,
};

const SUFFIX: &str = ".v4.log";
/// Of a segment of format versions 1 to 3, which has no header.
const LEGACY_SUFFIX: &str = ".log";
const READ_AHEAD_BYTES: u64 = 128 << 10;

pub(super) struct Segment {
    pub(super) start: u64,
    pub(super) has_header: bool,
    pub(super) path: PathBuf,
    pub(super) file: Arc<File>,
}

/// Returns the start of each segment whose name ends with `suffix`.
fn list_segment_starts(directory: &Path, suffix: &str) -> io::Result<Vec<u64>> {
    let mut starts = Vec::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        let name = entry.add_context("list", directory)?.file_name();
        starts.extend(name.to_str().and_then(|name| name.strip_suffix(suffix)?.parse::<u64>().ok()));
    }
    Ok(starts)
}

fn format_segment_name(start: u64, has_header: bool) -> String {
    format!("{start:020}{}", if has_header { SUFFIX } else { LEGACY_SUFFIX })
}

/// Creates `destination` only if `directory` has such a segment. Does not sync `directory`.
pub(crate) fn move_segments_with_header(directory: &Path, destination: &Path) -> io::Result<()> {
    for start in list_segment_starts(directory, SUFFIX)? {
        let name = format_segment_name(start, true);
        let source = directory.join(&name);
        create_directory(destination)?;
        fs::rename(&source, destination.join(name)).add_context("move", &source)?;
        sync_directory(destination)?;
        let (source, destination) = (source.display(), destination.display());
        tracing::warn!("moved {source} to {destination}, because the data directory has an earlier format version");
    }
    Ok(())
}

/// Deletes the last segment if a crash has interrupted its creation. The sync marker passes the start of a segment before
/// the first sync in that segment is reported.
fn remove_unfinished_segment(directory: &Path) -> io::Result<()> {
    let Some(start) = list_segment_starts(directory, SUFFIX)?.into_iter().max() else { return Ok(()) };
    let segment = Segment::open(directory, start, true)?;
    let is_unfinished = segment.check_end(start)? == start
        && SegmentHeader::read_both(&segment)?[0].is_none()
        && read_synced_position(directory)? <= start;
    if is_unfinished { segment.remove() } else { Ok(()) }
}

impl Segment {
    fn open(directory: &Path, start: u64, has_header: bool) -> io::Result<Arc<Self>> {
        let path = directory.join(format_segment_name(start, has_header));
        let file = build_write_options().read(true).open(&path).add_context("open", &path)?;
        // The kernel would read beyond the end of the log, concurrently with a direct write there.
        disable_read_ahead(&file);
        Ok(Arc::new(Self { start, has_header, file: Arc::new(file), path }))
    }

    /// Returns the file offset of the log position `position`.
    pub(super) fn get_offset(&self, position: u64) -> u64 {
        position - self.start + if self.has_header { HEADER_BYTES } else { 0 }
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        let result = self.file.sync_data().add_context("sync", &self.path);
        // Linux marks the unwritten pages clean and reports the error once, so the next start would replay them from
        // the page cache and take them for durable.
        #[cfg(target_os = "linux")]
        if result.is_err() {
            let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
        }
        result
    }

    /// Returns the position after the file's last byte, and reports corruption if that is before `synced_end`.
    pub(super) fn check_end(&self, synced_end: u64) -> io::Result<u64> {
        let file_bytes = self.file.metadata().add_context("inspect", &self.path)?.len();
        let end = self.start + file_bytes.saturating_sub(self.get_offset(self.start));
        if end < synced_end {
            let path = self.path.display();
            return Err(report_corruption(format!("the log lacks the positions {end} to {synced_end} after {path}")));
        }
        Ok(end)
    }

    pub(super) fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path).add_context("remove", &self.path)
    }
}

/// Reads the log from any thread. Clones share the open files.
#[derive(Clone)]
pub struct LogReader {
    pub(super) directory: Arc<Path>,
    segments: Arc<RwLock<BTreeMap<u64, Arc<Segment>>>>,
    /// The start of the first segment that existed when the log was opened.
    initial_start: u64,
    pub(super) synced_end: Arc<AtomicU64>,
}

impl LogReader {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        create_directory(directory)?;
        remove_unfinished_segment(directory)?;
        let mut segments = BTreeMap::new();
        // An empty legacy segment has the same start as its successor.
        for (suffix, has_header) in [(LEGACY_SUFFIX, false), (SUFFIX, true)] {
            for start in list_segment_starts(directory, suffix)? {
                segments.insert(start, Segment::open(directory, start, has_header)?);
            }
        }
        let initial_start = segments.keys().next().copied().unwrap_or(0);
        Ok(Self {
            directory: directory.into(),
            segments: Arc::new(RwLock::new(segments)),
            initial_start,
            synced_end: Arc::default(),
        })
    }

    /// Reads a byte range within one synced record. The record's checksum is not verified.
    pub fn read(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let segment = self.find_segment(position).ok_or_else(|| {
            if position < self.initial_start {
                return self.report_missing_segment(position);
            }
            // A segment that this process has discarded is no evidence against the disk.
            io::Error::new(io::ErrorKind::NotFound, format!("log position {position} was already discarded"))
        })?;
        let mut content = Vec::with_capacity(length);
        if !read_if_cached(&segment.file, segment.get_offset(position), length, &mut content) {
            request_read_ahead(&segment.file, segment.get_offset(position), self.add_read_ahead(position, length));
        }
        while content.len() < length {
            let offset = segment.get_offset(position) + content.len() as u64;
            let read = || rustix::io::pread(&segment.file, spare_capacity(&mut content), offset);
            if rustix::io::retry_on_intr(read).map_err(io::Error::from).add_context("read", &segment.path)? == 0 {
                return Err(report_corruption(format!("{} ends at offset {offset}", segment.path.display())));
            }
        }
        content.truncate(length);
        Ok(content.into())
    }

    /// If [`Self::read`] would wait for the disk, submits a load and returns its sequence number.
    pub fn prefetch(&self, position: u64, length: usize, loader: &PageLoader) -> Option<u64> {
        let segment = self.find_segment(position)?;
        let offset = segment.get_offset(position);
        // The partial pages at both ends of a direct write are cached, so its middle decides too.
        let is_resident = [0, length / 2, length.saturating_sub(1)]
            .iter()
            .all(|&distance| is_cached(&segment.file, offset + distance as u64));
        let range = offset..offset + self.add_read_ahead(position, length);
        (!is_resident).then(|| loader.submit(segment.file.clone(), vec![range]))
    }

    fn add_read_ahead(&self, position: u64, length: usize) -> u64 {
        self.synced_end.load(Ordering::Relaxed).saturating_sub(position).min(length as u64 + READ_AHEAD_BYTES)
    }

    pub(super) fn report_missing_segment(&self, position: u64) -> io::Error {
        report_corruption(format!("the log segment with position {position} is not in {}", self.directory.display()))
    }

    /// Returns the last segment that starts at or before `position`.
    pub(super) fn find_segment(&self, position: u64) -> Option<Arc<Segment>> {
        let segments = self.segments.read().unwrap_or_else(PoisonError::into_inner);
        segments.range(..=position).next_back().map(|(_, segment)| segment.clone())
    }

    pub(super) fn create_segment(&self, start: u64, is_uncertain: bool) -> io::Result<Arc<Segment>> {
        let segment = Segment::open(&self.directory, start, true)?;
        SegmentHeader::from_synced_end(start, is_uncertain).write_to(&segment)?;
        // Without a file system journal, a directory entry that is durable before its inode is invalid.
        segment.sync()?;
        sync_directory(&self.directory)?;
        let empty_legacy_segment = self.lock_segments().insert(start, segment.clone());
        empty_legacy_segment.filter(|previous| !previous.has_header).map_or(Ok(()), |previous| previous.remove())?;
        Ok(segment)
    }

    /// Forgets and returns the segments that start before `start`.
    pub(super) fn detach_before(&self, start: u64) -> Vec<Arc<Segment>> {
        self.lock_segments().extract_if(..start, |_, _| true).map(|(_, segment)| segment).collect()
    }

    fn lock_segments(&self) -> RwLockWriteGuard<'_, BTreeMap<u64, Arc<Segment>>> {
        self.segments.write().unwrap_or_else(PoisonError::into_inner)
    }
}
