//! The disk space of this node and of its peers, and what it allows (docs/architecture/disk-space.md).
//!
//! Without a measurement from the driver, the disk counts as unlimited.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::{DiskSpace, FullDisk, NodeId, ShardId, SpaceUse};

use super::Context;
use crate::io::{LogPosition, Timestamp};
use crate::wire::{Body, SpaceEstimate};

/// A peer repeats its estimate with each heartbeat. A dead one must not block its shards.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct SpaceTracker {
    /// The last measurement, and the synced end of the log at that time.
    measurement: Option<(DiskSpace, LogPosition)>,
    /// The size of the keys that are not records, in all replicas.
    pub other_key_bytes: u64,
    /// The log from here on has values that no checkpoint has taken. `None` before the first step.
    pub unstored_position: Option<LogPosition>,
    /// At most what the checkpoint in progress writes.
    frozen_bytes: u64,
    /// Those of the checkpoints that have ended since the measurement.
    written_bytes: u64,
    /// This node and the peers that are short of space, each with the time of its estimate.
    shortages: BTreeMap<NodeId, (SpaceEstimate, Timestamp)>,
    paused_shards: BTreeSet<ShardId>,
    has_announced_shortage: bool,
}

impl SpaceTracker {
    pub(crate) fn finish_checkpoint(&mut self) {
        self.written_bytes += std::mem::take(&mut self.frozen_bytes);
    }

    /// Whether a replica of `shard` has no room for `SpaceUse::Programs`.
    pub(crate) fn is_paused(&self, shard: ShardId) -> bool {
        self.paused_shards.contains(&shard)
    }
}

/// Unstored bytes below this size are left to the reserve, so that a checkpoint is due whenever writes wait for one.
fn get_checkpoint_bytes_min(space: DiskSpace) -> u64 {
    space.reserve_bytes / 8
}

impl Context {
    pub(crate) fn record_disk_space(&mut self, space: DiskSpace, other_key_bytes: u64) {
        self.space.measurement = Some((space, self.disk.synced_position));
        (self.space.other_key_bytes, self.space.written_bytes) = (other_key_bytes, 0);
        self.update_own_shortage();
    }

    /// At most what the next checkpoint writes. The memtables only refer to the values that are in the log, such as results.
    pub(crate) fn measure_unstored_bytes(&self) -> u64 {
        let log_bytes = self.space.unstored_position.map_or(0, |position| self.disk.log.end() - position);
        self.memory.memtable_bytes as u64 + log_bytes
    }

    /// A checkpoint has taken the memtables of `memory.memtable_bytes`, and the values of the log before `position`.
    pub(crate) fn freeze_unstored_bytes(&mut self, position: LogPosition) {
        self.space.frozen_bytes = self.measure_unstored_bytes().saturating_sub(self.disk.log.end() - position);
        self.space.unstored_position = Some(position);
    }

    pub(crate) fn estimate_disk_space(&self) -> Option<SpaceEstimate> {
        let (space, log_position) = self.space.measurement?;
        let unstored_bytes = self.measure_unstored_bytes() + self.space.frozen_bytes + self.space.written_bytes;
        Some(SpaceEstimate {
            current: space.subtract_bytes(self.disk.log.end().saturating_sub(log_position)),
            // An entry takes space in the log, and again in the store.
            pending_bytes: unstored_bytes.saturating_sub(get_checkpoint_bytes_min(space))
                + 2 * self.memory.unlogged_bytes,
        })
    }

    /// Whether this node may write `byte_count` more bytes for `usage`.
    pub(crate) fn has_disk_room(&self, usage: SpaceUse, byte_count: u64) -> bool {
        self.estimate_disk_space().is_none_or(|estimate| estimate.get_remaining_space().has_room(usage, byte_count))
    }

    /// The growth of the log or the number of unstored bytes at which the free space calls for a checkpoint.
    pub(crate) fn get_checkpoint_space_limit(&self) -> u64 {
        self.estimate_disk_space().map(SpaceEstimate::get_remaining_space).map_or(u64::MAX, |space| {
            (space.free_bytes.saturating_sub(space.reserve_bytes) / 2).max(get_checkpoint_bytes_min(space))
        })
    }

    /// `Config::checkpoint_log_bytes`, or less if the disk has no room for that.
    pub(crate) fn get_checkpoint_log_bytes(&self) -> u64 {
        self.config.checkpoint_log_bytes.min(self.get_checkpoint_space_limit())
    }

    pub(crate) fn find_full_disk(&self) -> Option<FullDisk> {
        self.estimate_disk_space()?.current.check_room(self.node, SpaceUse::NewData).err()
    }

    /// Yields the nodes of `shard` that have no room for `usage` once their checkpoints are written.
    pub(crate) fn iter_shortages(
        &self,
        shard: ShardId,
        usage: SpaceUse,
    ) -> impl Iterator<Item = (NodeId, SpaceEstimate)> {
        let peers = self.space.shortages.iter().map(|(&node, &(estimate, _))| (node, estimate));
        let peers = peers.filter(move |&(node, _)| node != self.node && self.map.get_replica_set(shard).has_node(node));
        let estimates = self.estimate_disk_space().map(|estimate| (self.node, estimate)).into_iter().chain(peers);
        estimates.filter(move |(_, estimate)| !estimate.get_remaining_space().has_room(usage, 0))
    }

    /// Call in each step.
    pub(crate) fn update_own_shortage(&mut self) {
        if let Some(estimate) = self.estimate_disk_space() {
            self.record_space_estimate(self.node, estimate);
        }
    }

    pub(crate) fn record_space_estimate(&mut self, node: NodeId, estimate: SpaceEstimate) {
        let space = estimate.get_remaining_space();
        let previous = match space.has_room(SpaceUse::NewData, 0) {
            true => self.space.shortages.remove(&node),
            false => self.space.shortages.insert(node, (estimate, self.now)),
        };
        let had_room = previous.is_none_or(|(old, _)| old.get_remaining_space().has_room(SpaceUse::Programs, 0));
        if had_room != space.has_room(SpaceUse::Programs, 0) {
            self.update_paused_shards();
        }
    }

    fn update_paused_shards(&mut self) {
        let shortages = self.space.shortages.iter();
        let nodes =
            shortages.filter(|(_, (estimate, _))| !estimate.get_remaining_space().has_room(SpaceUse::Programs, 0));
        self.space.paused_shards = nodes.flat_map(|(&node, _)| self.map.iter_shards_of(node)).collect();
    }

    /// Call once per heartbeat interval. `list_peers` returns the nodes that share a shard with this one.
    pub(crate) fn exchange_space_estimates(&mut self, list_peers: impl FnOnce() -> BTreeSet<NodeId>) {
        let now = self.now;
        self.space.shortages.retain(|_, (_, time)| now - *time < ESTIMATE_LIFETIME);
        self.update_paused_shards();
        let Some(estimate) = self.estimate_disk_space() else { return };
        let is_short = !self.has_disk_room(SpaceUse::NewData, 0);
        if std::mem::replace(&mut self.space.has_announced_shortage, is_short) || is_short {
            list_peers().into_iter().for_each(|peer| self.send(peer, Body::DiskSpace(estimate)));
        }
    }
}
