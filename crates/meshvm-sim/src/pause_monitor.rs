//! Checks that a disk which pauses its shards grows by at most a fixed amount, whatever work waits or is cancelled.

use meshvm_protocol::{DiskSpace, NodeId, SpaceUse};

use crate::disk::DiskImage;

/// Votes, watermarks and maps enter the log without an admission.
const UNADMITTED_BYTES_MAX: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct PauseMonitor {
    /// The bytes of the log and the store when the pause began. Simulated merges ignore the space, so record files do not count.
    initial_bytes: Option<u64>,
}

impl PauseMonitor {
    /// `space` is what the node is about to measure. A checkpoint that it `is_writing` may precede the pause.
    pub(crate) fn check_growth(&mut self, node: NodeId, image: &DiskImage, space: DiskSpace, is_writing: bool) {
        if space.has_room(SpaceUse::Programs, 0) || (is_writing && self.initial_bytes.is_none()) {
            self.initial_bytes = None;
            return;
        }
        let byte_count = image.measure_bytes() - image.store.directory.get_byte_count();
        let growth_bytes = byte_count.saturating_sub(*self.initial_bytes.get_or_insert(byte_count));
        let growth_bytes_max = space.get_threshold(SpaceUse::Programs) + UNADMITTED_BYTES_MAX;
        assert!(growth_bytes <= growth_bytes_max, "the paused disk of node {node} has grown by {growth_bytes} bytes");
    }
}
