//! An empty file whose name is a recent mtime of the sync marker. It shows a copy that was written over the log.
//!
//! Such a copy keeps the identities of the files, and a `chown` changes their ctimes too. But a copy cannot undo a
//! rename: it leaves the current name beside the old one, or creates the file again after the time in its name.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::SYNC_MARKER_FILE;
use crate::files::{IoContext, build_write_options, remove_file_if_present, sync_directory};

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

fn list_stamps(directory: &Path) -> io::Result<Vec<(PathBuf, SystemTime)>> {
    let mut stamps = Vec::new();
    for entry in directory.read_dir().add_context("list", directory)? {
        let entry = entry?;
        let nanoseconds = entry.file_name().to_str().and_then(|name| name.strip_prefix(STAMP_PREFIX)?.parse().ok());
        stamps.extend(nanoseconds.map(|nanoseconds| (entry.path(), UNIX_EPOCH + Duration::from_nanos(nanoseconds))));
    }
    Ok(stamps)
}

pub(crate) fn read_stamp_state(directory: &Path) -> StampState {
    let write_time = directory.join(SYNC_MARKER_FILE).metadata().and_then(|file| file.modified()).ok();
    let read_creation_time = |path: &Path| path.metadata().and_then(|file| file.created()).ok();
    match list_stamps(directory).unwrap_or_default().as_slice() {
        [_, _, ..] => StampState::Copied,
        [(path, time)] if read_creation_time(path) > Some(*time) => StampState::Copied,
        [(_, time)] if write_time >= Some(*time) => StampState::Current,
        _ => StampState::Unverified,
    }
}

impl WriteStamp {
    /// The name has no time until the first [`Self::record_write`].
    pub(super) fn create(directory: &Path) -> io::Result<Self> {
        list_stamps(directory)?.iter().try_for_each(|(path, _)| remove_file_if_present(path))?;
        // A crash must not leave two stamps.
        sync_directory(directory)?;
        let path = directory.join(STAMP_PREFIX);
        let file = build_write_options().open(&path).and_then(|file| file.metadata()).add_context("create", &path)?;
        Ok(Self { path, time: file.created().unwrap_or(UNIX_EPOCH) })
    }

    /// Call after a write of `sync_marker`, and before its report. The rename needs no sync: an earlier name is valid too.
    pub(super) fn record_write(&mut self, sync_marker: &File) -> io::Result<()> {
        self.time = self.time.max(sync_marker.metadata()?.modified()?);
        let nanoseconds = self.time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let path = self.path.with_file_name(format!("{STAMP_PREFIX}{nanoseconds}"));
        match fs::rename(&self.path, &path) {
            // Without a stamp, every change of a ctime counts as a copy.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.add_context("rename", &self.path)?,
        }
        self.path = path;
        Ok(())
    }
}
