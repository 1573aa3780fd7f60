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

/// A deletion waits for a follower that lacks more entries than this, because a full disk keeps little log, and has no room
/// for a snapshot.
const FOLLOWER_LAG_MAX: u64 = 2;
/// It stops waiting if that follower takes no entry for this long.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A step of a deletion takes at most this part of the free space, because all shards of a node delete at once.
const DELETION_STEP_DIVISOR: u64 = 16;

/// Whether the log may take an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryAdmission {
    Admitted,
    /// A checkpoint is due or in progress, and frees the log.
    AwaitsCheckpoint,
    Refused,
}

#[derive(Default)]
pub(crate) struct SpaceTracker {
    /// The last measurement, and the synced end of the log at that time.
    measurement: Option<(DiskSpace, LogPosition)>,
    /// The size of the keys that are not records, in all replicas.
    pub other_key_bytes: u64,
    /// The log from here on has values that no checkpoint has taken. `None` before the first step.
    pub unstored_position: Option<LogPosition>,
    /// The pages that the memtables' keys add to the store if each splits a full one.
    pub split_page_bytes: u64,
    /// A checkpoint is due, and the disk has no room for it.
    pub is_checkpoint_blocked: bool,
    /// At most what the checkpoint in progress writes.
    frozen_bytes: u64,
    /// Those of the checkpoints that have ended since the measurement.
    written_bytes: u64,
    /// This node and the peers that are short of space, each with the time of its estimate.
    shortages: BTreeMap<NodeId, (SpaceEstimate, Timestamp)>,
    paused_shards: BTreeSet<ShardId>,
    /// For each paused shard that this node leads and whose follower lags: its match index, and when that last changed.
    lagging_followers: BTreeMap<ShardId, (u64, Timestamp)>,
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
    (space.reserve_bytes / 8).min(space.free_bytes / 4)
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
        self.memory.memtable_bytes as u64 + log_bytes + self.space.split_page_bytes.min(self.space.other_key_bytes)
    }

    /// A checkpoint that writes at most `bytes_max` has begun. With a `position`, it has the values of the log before that.
    pub(crate) fn freeze_unstored_bytes(&mut self, bytes_max: u64, position: Option<LogPosition>) {
        self.space.frozen_bytes = bytes_max;
        self.space.unstored_position = position.or(self.space.unstored_position);
    }

    /// The last measurement, less the growth of the log since.
    fn get_measured_space(&self) -> Option<DiskSpace> {
        let (space, log_position) = self.space.measurement?;
        Some(space.subtract_bytes(self.disk.log.end().saturating_sub(log_position)))
    }

    /// What the next checkpoints write, beyond `get_checkpoint_bytes_min`.
    fn measure_pending_bytes(&self, space: DiskSpace) -> u64 {
        let unstored_bytes = self.measure_unstored_bytes() + self.space.frozen_bytes + self.space.written_bytes;
        unstored_bytes.saturating_sub(get_checkpoint_bytes_min(space))
    }

    pub(crate) fn estimate_disk_space(&self) -> Option<SpaceEstimate> {
        let current = self.get_measured_space()?;
        // The log already has more than the store can take, so no space is left, and no request may wait for a checkpoint.
        if self.space.is_checkpoint_blocked {
            return Some(SpaceEstimate { current: DiskSpace { free_bytes: 0, ..current }, pending_bytes: 0 });
        }
        // An entry takes space in the log, and again in the store.
        let pending_bytes = self.measure_pending_bytes(current) + 2 * self.memory.unlogged_bytes;
        Some(SpaceEstimate { current, pending_bytes })
    }

    /// What a checkpoint that begins now may write. It may go below the limit of entries, because it frees their log.
    pub(crate) fn measure_checkpoint_room(&self) -> u64 {
        self.get_measured_space().map_or(u64::MAX, |space| {
            space.free_bytes.saturating_sub(self.space.written_bytes + space.get_threshold(SpaceUse::Deletion) / 2)
        })
    }

    /// Every entry passes this check before it enters the log, at the leader and at each follower.
    ///
    /// Below the threshold of `SpaceUse::Replication`, it admits only an entry that `is_essential`: the shard cannot serve
    /// or delete without it.
    #[inline]
    pub(crate) fn admit_entries(&self, byte_count: u64, is_essential: impl FnOnce() -> bool) -> EntryAdmission {
        let space = self.get_measured_space();
        let Some(space) = space.filter(|_| !self.has_disk_room(SpaceUse::Replication, 2 * byte_count)) else {
            return EntryAdmission::Admitted;
        };
        let frozen_bytes = self.space.frozen_bytes + self.space.written_bytes;
        let has_room = space.has_room(SpaceUse::Deletion, byte_count + frozen_bytes + self.memory.unlogged_bytes);
        let is_checkpoint_due = !self.space.is_checkpoint_blocked
            && self.measure_pending_bytes(space) > 0
            && (frozen_bytes > 0 || self.measure_unstored_bytes() > self.get_checkpoint_space_limit());
        if is_checkpoint_due || (!has_room && frozen_bytes > 0) {
            EntryAdmission::AwaitsCheckpoint
        } else if has_room && is_essential() {
            EntryAdmission::Admitted
        } else {
            EntryAdmission::Refused
        }
    }

    /// Whether the leader of `shard` may begin work for `usage`, which is `SpaceUse::Programs` or has a lower threshold.
    ///
    /// A deletion waits only for a replica that makes progress, so that one without any space does not keep the others full.
    #[inline]
    pub(crate) fn has_shard_room(&self, shard: ShardId, usage: SpaceUse) -> bool {
        if !self.space.is_paused(shard) {
            return true;
        }
        let lag = self.space.lagging_followers.get(&shard);
        lag.is_none_or(|&(_, time)| self.now - time >= FOLLOWER_TIMEOUT)
            && match usage {
                SpaceUse::Programs => false,
                SpaceUse::Deletion => self.iter_shortages(shard, SpaceUse::Reclamation).all(|(_, estimate)| {
                    estimate.pending_bytes == 0 || !estimate.current.has_room(SpaceUse::Deletion, 0)
                }),
                _ => self.iter_shortages(shard, usage).next().is_none(),
            }
    }

    /// Call in each step of the leader of a paused `shard`, with the lowest match index of its followers.
    pub(crate) fn record_follower_progress(&mut self, shard: ShardId, match_index: u64, applied_index: u64) {
        let followers = &mut self.space.lagging_followers;
        if match_index.saturating_add(FOLLOWER_LAG_MAX) >= applied_index {
            followers.remove(&shard);
        } else if followers.get(&shard).is_none_or(|&(index, _)| index != match_index) {
            followers.insert(shard, (match_index, self.now));
        }
    }

    /// The memtable bytes that one step of a deletion on `shard` may take, at most `bytes_max`.
    pub(crate) fn limit_deletion_step(&self, shard: ShardId, bytes_max: usize) -> usize {
        let shortages = self.iter_shortages(shard, SpaceUse::NewData);
        // A node whose checkpoint is blocked reports no free space, but still takes entries.
        let limits = shortages.map(|(_, SpaceEstimate { current, .. })| {
            current.free_bytes.max(2 * current.get_threshold(SpaceUse::Deletion)) / DELETION_STEP_DIVISOR
        });
        limits.fold(bytes_max as u64, u64::min) as usize
    }

    /// Whether this node may write `byte_count` more bytes for `usage`.
    pub(crate) fn has_disk_room(&self, usage: SpaceUse, byte_count: u64) -> bool {
        self.estimate_disk_space().is_none_or(|estimate| estimate.get_remaining_space().has_room(usage, byte_count))
    }

    /// The growth of the log or the number of unstored bytes at which the free space calls for a checkpoint.
    pub(crate) fn get_checkpoint_space_limit(&self) -> u64 {
        self.estimate_disk_space().map_or(u64::MAX, |estimate| {
            let space = estimate.get_remaining_space();
            (space.free_bytes.saturating_sub(space.reserve_bytes) / 2).max(get_checkpoint_bytes_min(estimate.current))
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
