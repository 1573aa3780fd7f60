//! A file with a position up to which the log was synced, which tells damage from a torn end.
//!
//! The position is synced after the log and before the report. So every value on the disk is true, and covers all confirmed records.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::compute_prefix;
use super::write_stamp::WriteStamp;
use crate::files::{IoContext, build_write_options, sync_directory};

pub(crate) const SYNC_MARKER_FILE: &str = "synced";

pub(super) struct SyncMarker {
    path: PathBuf,
    file: File,
    stamp: WriteStamp,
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
        let mut marker = Self { stamp: WriteStamp::create(directory)?, file, path };
        marker.write_position(position)?;
        sync_directory(directory)?;
        Ok(marker)
    }

    pub(super) fn write_position(&mut self, position: u64) -> io::Result<()> {
        self.file.write_all_at(&encode_position(position), 0).add_context("write", &self.path)?;
        self.file.sync_data().add_context("sync", &self.path)?;
        self.stamp.record_write(&self.file)
    }
}
