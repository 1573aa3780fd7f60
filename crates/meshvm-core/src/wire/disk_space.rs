//! What a node tells its peers and the metadata shard about its disk (see `context::disk_space`).

use std::collections::BTreeMap;

use meshvm_protocol::{DiskSpace, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SpaceEstimate {
    pub current: DiskSpace,
    /// What checkpoints may write of the memtables, and the entries that the log is about to get.
    pub pending_bytes: u64,
}

impl SpaceEstimate {
    /// The space that is left after the next checkpoint, at worst.
    pub(crate) fn get_remaining_space(self) -> DiskSpace {
        self.current.subtract_bytes(self.pending_bytes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SpaceReport {
    pub space: DiskSpace,
    pub replicas: BTreeMap<ShardId, ReplicaSize>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaSize {
    pub byte_count: u64,
    /// The part that is in record files.
    pub file_bytes: u64,
    /// Otherwise the node is still copying the shard.
    pub is_complete: bool,
}
