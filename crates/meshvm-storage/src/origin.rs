//! Tells a data directory from a copy that `cp`, `rsync` or `tar` has made. A block-level copy looks like the original.
//!
//! The file `origin` holds its own creation time, which no such tool preserves.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use crate::Store;
use crate::data_directory::replace_file;
use crate::files::{IoContext, build_write_options};

pub(crate) const ORIGIN_FILE: &str = "origin";

/// A directory that may be an old copy, or a current one that was moved.
pub struct CopiedDirectory(PathBuf);

impl CopiedDirectory {
    /// Call before the log is opened. In a directory that has no origin yet, only the times of the log and the store can show a copy.
    pub(crate) fn detect(directory: &Path, log_directory: &Path, store_directory: &Path) -> io::Result<Option<Self>> {
        let path = directory.join(ORIGIN_FILE);
        let origin = path.try_exists()?.then(|| path.metadata().add_context("inspect", &path)).transpose()?;
        let list_log_files =
            || log_directory.read_dir().into_iter().flatten().flatten().filter_map(|file| file.metadata().ok());
        // Without an origin, a write to any log file shows that the directory has served since a copy.
        let origin_time = match &origin {
            Some(origin) => origin.modified().ok(),
            None => list_log_files().filter_map(|file| file.modified().ok()).max(),
        };
        // `rsync` replaces only the files that differ. Those are then newer than their last modification.
        let is_restored =
            |file: Metadata| file.created().is_ok_and(|time| Some(time) > file.modified().ok().max(origin_time));
        let is_copy = list_log_files().any(is_restored)
            || (origin.is_none() && has_sequential_writes(log_directory, store_directory));
        if !is_copy {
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

/// `cp -r` finishes one subdirectory before it creates the next. A node creates both before its first checkpoint, and
/// writes to both after that.
fn has_sequential_writes(log_directory: &Path, store_directory: &Path) -> bool {
    let intervals = read_write_interval(log_directory).zip(read_write_interval(store_directory));
    Store::has_saved_hashes(store_directory)
        && intervals.is_some_and(|((log_start, log_end), (store_start, store_end))| {
            log_end <= store_start || store_end <= log_start
        })
}

/// Returns the creation time of `directory` and the last modification of its files, unless the clock went back between them.
fn read_write_interval(directory: &Path) -> Option<(SystemTime, SystemTime)> {
    let start = directory.metadata().ok()?.created().ok()?;
    let end = directory.read_dir().ok()?.filter_map(|file| file.ok()?.metadata().ok()?.modified().ok()).max()?;
    (start <= end).then_some((start, end))
}

/// Some file systems have no creation times, and some no stable inode numbers.
fn identify_file(file: &Metadata) -> String {
    let creation_time = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    creation_time.map_or(file.ino().into(), |time| time.as_nanos()).to_string()
}

fn write_origin(directory: &Path) -> io::Result<()> {
    replace_file(directory, ORIGIN_FILE, |file| Ok(identify_file(&file.metadata()?)))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn is_copy(directory: &Path) -> bool {
        CopiedDirectory::detect(directory, &directory.join("wal"), &directory.join("store")).unwrap().is_some()
    }

    /// Runs the shell `script` beside `old`, a directory without an origin whose store has had a checkpoint.
    fn run_script(script: &str) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let script = format!(
            "mkdir -p old/store old/wal new; sleep 0.05; echo 1 >old/store/page-hashes; echo 1 >old/wal/1; {script}"
        );
        assert!(Command::new("sh").args(["-ec", &script]).current_dir(root.path()).status().unwrap().success());
        root
    }

    #[test]
    fn plain_copy_of_a_large_store_without_an_origin_is_detected_in_either_order() {
        for script in ["cp -r old/wal old/store new", "cp -r old/store old/wal new"] {
            let root = run_script(script);
            assert_eq!(["old", "new", "new"].map(|name| is_copy(&root.path().join(name))), [false, true, true]);
        }
    }

    #[test]
    fn directory_that_a_node_may_have_written_is_no_copy() {
        for script in [
            // A node without a checkpoint has written its store only at its first start.
            ": >old/store/page-hashes; cp -r old/store old/wal new",
            // The copy has served since.
            "cp -r old/store old/wal new; sleep 0.05; touch new/store/page-hashes new/wal/1",
            // So has one that `cp -a` has moved with a sealed segment.
            "sleep 0.05; cp -a old/store old/wal new; sleep 0.05; touch new/store/page-hashes new/wal/2",
            // The clock went back before the last checkpoint.
            "cp -r old/store old/wal new; touch -d @1000 new/store/page-hashes",
        ] {
            assert!(!is_copy(&run_script(script).path().join("new")), "{script}");
        }
    }
}
