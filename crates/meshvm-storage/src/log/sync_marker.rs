//! A file with a position up to which the log was synced, which exposes a missing segment, and bounds the doubt about a
//! segment without a valid header.
//!
//! The position is written after the log's sync, so every value on the disk is true. It is synced before the first report of
//! each segment. Format version 3 synced it before every report.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::compute_prefix;
use super::write_stamp::WriteStamp;
use crate::files::{IoContext, build_write_options, sync_directory};

pub(crate) const SYNC_MARKER_FILE: &str = "synced";
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct SyncMarker {
    path: PathBuf,
    file: File,
    stamp: WriteStamp,
    next_write_time: Instant,
}

fn encode_position(position: u64) -> Vec<u8> {
    [position.to_le_bytes(), compute_prefix(position, &[], &[])].concat()
}

/// Returns 0 if the file is damaged, or missing as in format versions 1 and 2.
pub(super) fn read_synced_position(directory: &Path) -> io::Result<u64> {
    let path = directory.join(SYNC_MARKER_FILE);
    let content = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        content => content.add_context("read", &path)?,
    };
    let position = content.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
    Ok(position.filter(|&position| content == encode_position(position)).unwrap_or(0))
}

impl SyncMarker {
    /// The log in `directory` must be synced up to `position`.
    pub(super) fn open(directory: &Path, position: u64) -> io::Result<Self> {
        let path = directory.join(SYNC_MARKER_FILE);
        let file = build_write_options().open(&path).add_context("open", &path)?;
        let mut marker = Self { stamp: WriteStamp::open(directory)?, next_write_time: Instant::now(), file, path };
        marker.sync_position(position)?;
        sync_directory(directory)?;
        Ok(marker)
    }

    /// Call after each sync of the log. Writes the file once per `WRITE_INTERVAL`, and leaves it to the kernel's writeback.
    pub(super) fn advance_position(&mut self, position: u64) -> io::Result<()> {
        if Instant::now() >= self.next_write_time {
            self.write_position(position)?;
        }
        self.stamp.record_sync(position)
    }

    pub(super) fn sync_position(&mut self, position: u64) -> io::Result<()> {
        self.write_position(position)?;
        self.stamp.record_sync(position)?;
        self.file.sync_data().add_context("sync", &self.path)
    }

    fn write_position(&mut self, position: u64) -> io::Result<()> {
        self.next_write_time = Instant::now() + WRITE_INTERVAL;
        self.file.write_all_at(&encode_position(position), 0).add_context("write", &self.path)?;
        self.stamp.record_write(&self.file)
    }
}
