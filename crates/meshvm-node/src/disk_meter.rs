//! Measures the free space of the data directory's file system.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meshvm_protocol::{DiskSpace, SpaceUse};
use meshvm_storage::{adjust_ballast, measure_disk_space};

use crate::NodeOptions;

#[derive(Clone)]
pub(crate) struct DiskMeter {
    directory: PathBuf,
    /// See `NodeOptions::free_bytes_file`.
    free_bytes_file: Option<PathBuf>,
    /// See `Node::estimate_pending_disk_bytes`. All clones share it.
    pending_bytes: Arc<AtomicU64>,
}

impl DiskMeter {
    pub(crate) fn new(options: &NodeOptions) -> Self {
        Self {
            directory: options.data_directory.clone(),
            free_bytes_file: options.free_bytes_file.clone(),
            pending_bytes: Arc::default(),
        }
    }

    pub(crate) fn record_pending_bytes(&self, byte_count: u64) {
        self.pending_bytes.store(byte_count, Relaxed);
    }

    /// Whether merges and compactions must wait, because the next checkpoint needs the free space. During a compaction it
    /// writes to both files.
    pub(crate) fn is_space_claimed(&self) -> bool {
        let pending_bytes = self.pending_bytes.load(Relaxed);
        pending_bytes > 0 && !self.has_room_for_two(pending_bytes)
    }

    /// Whether both files of a compaction can take `byte_count`.
    pub(crate) fn has_room_for_two(&self, byte_count: u64) -> bool {
        self.measure_space().ok().is_none_or(|space| space.has_room(SpaceUse::Reclamation, 2 * byte_count))
    }

    pub(crate) fn is_full(&self) -> bool {
        self.measure_space().is_ok_and(|space| !space.has_room(SpaceUse::NewData, 0))
    }

    /// The node works without a ballast too.
    pub(crate) fn adjust_ballast(&self) {
        adjust_ballast(&self.directory).unwrap_or_else(|error| tracing::warn!("cannot adjust the ballast: {error}"));
    }

    pub(crate) fn measure_space(&self) -> io::Result<DiskSpace> {
        let space = measure_disk_space(&self.directory)?;
        let read_limit = |path| std::fs::read_to_string(path).ok()?.trim().parse().ok();
        let free_bytes_max = self.free_bytes_file.as_ref().and_then(read_limit).unwrap_or(u64::MAX);
        Ok(DiskSpace { free_bytes: space.free_bytes.min(free_bytes_max), ..space })
    }
}

#[test]
fn pending_checkpoint_claims_the_free_space() {
    let meter = DiskMeter { directory: ".".into(), free_bytes_file: None, pending_bytes: Arc::default() };
    for (pending_bytes, expected) in [(0, false), (1 << 60, true), (0, false)] {
        meter.clone().record_pending_bytes(pending_bytes);
        assert_eq!(meter.is_space_claimed(), expected);
    }
}
