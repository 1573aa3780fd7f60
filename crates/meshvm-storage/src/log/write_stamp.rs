//! An empty file whose name is a recent mtime of the sync marker and the synced end of the log. It shows a copy that was
//! written over the log.
//!
//! Such a copy keeps the identities of the files, and a `chown` changes their ctimes too. But a copy cannot undo a
//! rename: it leaves the current name, whose position the log then lacks, or creates the file again after the time in its name.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::SYNC_MARKER_FILE;
use crate::files::{IoContext, build_write_options, remove_file_if_present};

/// The file is hidden, so that `wal/*` does not expand to a name that is gone a moment later.
const STAMP_PREFIX: &str = ".written-";

pub(super) struct WriteStamp {
    path: PathBuf,
    /// Neither before the file's creation nor before an earlier name, even if the clock goes back.
    time: SystemTime,
}

#[derive(PartialEq, Eq)]
pub(crate) enum StampState {
    /// The sync marker was last written at the time of the stamp or later.
    Current,
    /// Another program has created a stamp.
    Copied,
    /// There is no stamp, or the mtime of the sync marker has gone back.
    Unverified,
}

pub(super) struct StampName {
    path: PathBuf,
    time: SystemTime,
    /// The stamps of cluster version 4 have none.
    pub(super) synced_end: Option<u64>,
}

fn parse_stamp_name(path: PathBuf) -> Option<StampName> {
    let mut fields = path.file_name()?.to_str()?.strip_prefix(STAMP_PREFIX)?.split('-').map(str::parse);
    let (nanoseconds, synced_end) = (fields.next()?.ok()?, fields.next().transpose().ok()?);
    Some(StampName { time: UNIX_EPOCH + Duration::from_nanos(nanoseconds), synced_end, path })
}

fn list_all_stamps(directory: &Path) -> io::Result<Vec<StampName>> {
    let entries = directory.read_dir().add_context("list", directory)?;
    entries.filter_map(|entry| entry.map(|entry| parse_stamp_name(entry.path())).transpose()).collect()
}

/// Omits a stamp that a node of cluster version 4 has left beside its own, because it does not know that name.
pub(super) fn list_stamps(directory: &Path) -> io::Result<Vec<StampName>> {
    let mut stamps = list_all_stamps(directory)?;
    let version_4_time = stamps.iter().filter(|stamp| stamp.synced_end.is_none()).map(|stamp| stamp.time).max();
    stamps.retain(|stamp| Some(stamp.time) >= version_4_time || stamp.synced_end.is_none());
    Ok(stamps)
}

pub(crate) fn read_stamp_state(directory: &Path) -> StampState {
    let write_time = directory.join(SYNC_MARKER_FILE).metadata().and_then(|file| file.modified()).ok();
    let read_creation_time = |path: &Path| path.metadata().and_then(|file| file.created()).ok();
    match list_stamps(directory).unwrap_or_default().as_slice() {
        [_, _, ..] => StampState::Copied,
        [stamp] if read_creation_time(&stamp.path) > Some(stamp.time) => StampState::Copied,
        [stamp] if write_time >= Some(stamp.time) => StampState::Current,
        _ => StampState::Unverified,
    }
}

impl WriteStamp {
    /// Keeps one of the existing stamps, so that a crash never leaves none. The name of a new one has no time until the first
    /// [`Self::record_sync`].
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let mut stamps = list_all_stamps(directory)?;
        stamps.sort_by_key(|stamp| stamp.time);
        let path = stamps.pop().map_or_else(|| directory.join(STAMP_PREFIX), |stamp| stamp.path);
        stamps.iter().try_for_each(|stamp| remove_file_if_present(&stamp.path))?;
        let file = build_write_options().open(&path).and_then(|file| file.metadata()).add_context("open", &path)?;
        Ok(Self { path, time: file.created().unwrap_or(UNIX_EPOCH) })
    }

    /// Call after a write of `sync_marker`.
    pub(super) fn record_write(&mut self, sync_marker: &File) -> io::Result<()> {
        self.time = self.time.max(sync_marker.metadata()?.modified()?);
        Ok(())
    }

    /// Call after each sync of the log, and before its report. The rename needs no sync: an earlier name is valid too.
    pub(super) fn record_sync(&mut self, synced_end: u64) -> io::Result<()> {
        let nanoseconds = self.time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let path = self.path.with_file_name(format!("{STAMP_PREFIX}{nanoseconds}-{synced_end}"));
        match fs::rename(&self.path, &path) {
            // Without a stamp, the next start takes the directory for a copy.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.add_context("rename", &self.path)?,
        }
        self.path = path;
        Ok(())
    }
}
