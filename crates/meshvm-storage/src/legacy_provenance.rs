//! Tells a copy from the original in a directory of format version 1 to 3, once, at its migration.
//!
//! In version 3, the file `origin` holds its own creation time. In earlier ones, only the times of the log and the store
//! can show a copy.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::Store;
use crate::provenance::{has_replaced_file, list_file_metadata};

pub(crate) const VERSION_3_MARKER_FILE: &str = "origin";

pub(crate) fn is_legacy_copy(directory: &Path, log_directory: &Path, store_directory: &Path) -> bool {
    let path = directory.join(VERSION_3_MARKER_FILE);
    if let Ok(marker) = path.metadata() {
        return has_replaced_file(log_directory, marker.modified().ok())
            || !fs::read(&path).is_ok_and(|content| content == identify_file(&marker).as_bytes());
    }
    // A write to any log file shows that the directory has served since a copy.
    let last_write_time = list_file_metadata(log_directory).filter_map(|file| file.modified().ok()).max();
    has_replaced_file(log_directory, last_write_time) || has_sequential_writes(log_directory, store_directory)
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
    let end = list_file_metadata(directory).filter_map(|file| file.modified().ok()).max()?;
    (start <= end).then_some((start, end))
}

/// Some file systems have no creation times, and some no stable inode numbers.
fn identify_file(file: &Metadata) -> String {
    let creation_time = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    creation_time.map_or(file.ino().into(), |time| time.as_nanos()).to_string()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn is_copy(directory: &Path) -> bool {
        is_legacy_copy(directory, &directory.join("wal"), &directory.join("store"))
    }

    /// Runs the shell `script` beside `old`, a directory without a marker whose store has had a checkpoint.
    fn run_script(script: &str) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let script = format!(
            "mkdir -p old/store old/wal new; sleep 0.05; echo 1 >old/store/page-hashes; echo 1 >old/wal/1; {script}"
        );
        assert!(Command::new("sh").args(["-ec", &script]).current_dir(root.path()).status().unwrap().success());
        root
    }

    #[test]
    fn plain_copy_of_a_large_store_without_a_marker_is_detected_in_either_order() {
        for script in ["cp -r old/wal old/store new", "cp -r old/store old/wal new"] {
            let root = run_script(script);
            assert_eq!(["old", "new"].map(|name| is_copy(&root.path().join(name))), [false, true]);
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
