//! Tells a data directory from a copy that `cp`, `rsync` or `tar` has made. A block-level copy looks like the original.
//!
//! The file `origin` holds its own creation time, which no such tool preserves.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::data_directory::replace_file;
use crate::files::{IoContext, build_write_options};

pub(crate) const ORIGIN_FILE: &str = "origin";

/// A directory that may be an old copy, or a current one that was moved.
pub struct CopiedDirectory(PathBuf);

impl CopiedDirectory {
    /// Call before the log is opened. In a directory that has no origin yet, only the log files can show a copy.
    pub(crate) fn detect(directory: &Path, log_directory: &Path) -> io::Result<Option<Self>> {
        let path = directory.join(ORIGIN_FILE);
        let origin = path.try_exists()?.then(|| path.metadata().add_context("inspect", &path)).transpose()?;
        let origin_time = origin.as_ref().and_then(|origin| origin.modified().ok());
        // `rsync` replaces only the files that differ. Those are then newer than their last modification.
        let is_restored =
            |file: Metadata| file.created().is_ok_and(|time| Some(time) > file.modified().ok().max(origin_time));
        let mut log_files = log_directory.read_dir().into_iter().flatten().flatten();
        if !log_files.any(|file| file.metadata().is_ok_and(is_restored)) {
            let Some(origin) = origin else { return write_origin(directory).map(|()| None) };
            if fs::read(&path).add_context("read", &path)? == identify_file(&origin).as_bytes() {
                return Ok(None);
            }
        }
        // The verdict must outlast the next write to the log.
        build_write_options()
            .create(true)
            .truncate(true)
            .open(&path)
            .and_then(|file| file.sync_all())
            .add_context("write", &path)?;
        Ok(Some(Self(directory.to_owned())))
    }

    /// Call once all replicas have caught up.
    pub fn declare_original(self) -> io::Result<()> {
        write_origin(&self.0)
    }
}

/// Some file systems have no creation times, and some no stable inode numbers.
fn identify_file(file: &Metadata) -> String {
    let creation_time = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    creation_time.map_or(file.ino().into(), |time| time.as_nanos()).to_string()
}

fn write_origin(directory: &Path) -> io::Result<()> {
    replace_file(directory, ORIGIN_FILE, |file| Ok(identify_file(&file.metadata()?)))
}
