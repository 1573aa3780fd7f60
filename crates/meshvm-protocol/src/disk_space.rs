//! The free space of a node's disk, and the parts of its reserve (docs/architecture/disk-space.md).

use serde::{Deserialize, Serialize};

use crate::NodeId;

const RESERVE_BYTES_MIN: u64 = 64 << 20;
const RESERVE_BYTES_MAX: u64 = 2 << 30;
/// A few megabytes must suffice to free a disk of any size.
const DELETION_THRESHOLD_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub reserve_bytes: u64,
}

/// What takes disk space. Each value is the free space that it must leave, in 64ths of the reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceUse {
    /// A replica that has not started to move. The margin keeps a rebuild from making its node refuse new data.
    NewReplica = 96,
    /// Imports, restores, launches and temporary files.
    NewData = 64,
    Snapshot = 48,
    /// The stops and joins of running programs, undos, and the launches of programs that only delete.
    Programs = 32,
    /// Merges and compactions, which free more than they take.
    Reclamation = 16,
    /// The results of cancelled programs.
    Cancellation = 10,
    /// The entries of a follower that is catching up.
    Replication = 8,
    /// Deletions, and the entries that confirm reads. It leaves at most `DELETION_THRESHOLD_BYTES_MAX`.
    Deletion = 1,
}

impl DiskSpace {
    /// `total_bytes` is the size of the file system.
    pub fn new(free_bytes: u64, total_bytes: u64) -> Self {
        let reserve_bytes = (total_bytes / 10).clamp(RESERVE_BYTES_MIN, RESERVE_BYTES_MAX).min(total_bytes / 4);
        Self { free_bytes, reserve_bytes }
    }

    /// The free bytes that `usage` must leave.
    pub fn get_threshold(self, usage: SpaceUse) -> u64 {
        let byte_count = self.reserve_bytes.saturating_mul(usage as u64) / 64;
        if usage == SpaceUse::Deletion { byte_count.min(DELETION_THRESHOLD_BYTES_MAX) } else { byte_count }
    }

    pub fn has_room(self, usage: SpaceUse, byte_count: u64) -> bool {
        self.free_bytes >= byte_count.saturating_add(self.get_threshold(usage))
    }

    pub fn subtract_bytes(self, byte_count: u64) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(byte_count), ..self }
    }

    /// Fails unless the disk of `node`, which has this space, may take more for `usage`.
    pub fn check_room(self, node: NodeId, usage: SpaceUse) -> Result<(), FullDisk> {
        let Self { free_bytes, reserve_bytes } = self;
        if self.has_room(usage, 0) { Ok(()) } else { Err(FullDisk { node, free_bytes, reserve_bytes }) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the disk of node {node} is full: {free_bytes} bytes are free, and its reserve is {reserve_bytes} bytes; delete jobs \
     or records, enlarge the disk, or add nodes"
)]
pub struct FullDisk {
    pub node: NodeId,
    pub free_bytes: u64,
    pub reserve_bytes: u64,
}

#[test]
fn reserve_is_a_tenth_of_the_file_system_within_its_limits() {
    for (total_mebibytes, expected_mebibytes) in [(100, 25), (400, 64), (8000, 800), (1_000_000, 2048)] {
        assert_eq!(DiskSpace::new(0, total_mebibytes << 20).reserve_bytes, expected_mebibytes << 20);
    }
}
