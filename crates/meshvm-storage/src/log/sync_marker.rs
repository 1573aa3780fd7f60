//! A file with a position up to which the log was synced, which tells damage from a torn end.
//!
//! The position is written after the log's sync and before its report, so every value that reaches the disk is true. The file
//! itself is synced in the background, so after a power loss it lags by about `SYNC_INTERVAL`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use super::compute_prefix;
use crate::files::{IoContext, build_write_options, sync_directory};

const FILE_NAME: &str = "synced";
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct SyncMarker {
    path: PathBuf,
    file: Arc<File>,
    sync_requests: mpsc::SyncSender<()>,
}

fn encode_position(position: u64) -> Vec<u8> {
    [position.to_le_bytes(), compute_prefix(position, &[], &[])].concat()
}

/// Returns 0 if the file is damaged, or missing as in format versions 1 and 2.
pub(super) fn read_synced_position(directory: &Path) -> io::Result<u64> {
    let path = directory.join(FILE_NAME);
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
        let path = directory.join(FILE_NAME);
        let file = Arc::new(build_write_options().open(&path).add_context("open", &path)?);
        let (sync_requests, receiver) = mpsc::sync_channel(1);
        let marker = Self { path, file: file.clone(), sync_requests };
        marker.write_position(position)?;
        file.sync_data().add_context("sync", &marker.path)?;
        sync_directory(directory)?;
        thread::Builder::new().name("log-marker".into()).spawn(move || {
            for () in receiver {
                thread::sleep(SYNC_INTERVAL);
                // An earlier position is true as well, and the log's own syncs report a failed disk.
                let _ = file.sync_data();
            }
        })?;
        Ok(marker)
    }

    pub(super) fn write_position(&self, position: u64) -> io::Result<()> {
        self.file.write_all_at(&encode_position(position), 0).add_context("write", &self.path)?;
        // If the channel is full, a sync is still to come.
        let _ = self.sync_requests.try_send(());
        Ok(())
    }
}
