//! Which shards own the partitions, and the state of a change of that (see `docs/architecture/resharding.md`).

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{FoundingId, Incarnation, JobNumber, ShardId};

/// The limit on the shard count of a reshard. More shards than this make each stop several times slower.
pub const SHARDS_PER_NODE_MAX: u32 = 256;

pub(crate) fn hash_partition(partition: &str) -> u64 {
    XxHash3_64::oneshot(partition.as_bytes())
}

/// Shards with consecutive ids that divide the partition hash into equal ranges. Each reshard creates one, with new shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub first_shard: ShardId,
    pub shard_count: u32,
    /// The jobs from this number on have their homes in these shards, up to the first job of the next layout.
    pub first_job: JobNumber,
    /// The one in which its shards begin.
    pub incarnation: Incarnation,
    /// That of the operation which has created it.
    pub operation_nonce: u64,
}

impl Layout {
    pub(crate) fn create_first(shard_count: u32) -> Self {
        let (first_job, incarnation, operation_nonce) = Default::default();
        Self { first_shard: ShardId(1), shard_count, first_job, incarnation, operation_nonce }
    }

    pub fn iter_shards(self) -> impl DoubleEndedIterator<Item = ShardId> + Clone + use<> {
        (self.first_shard.0..self.first_shard.0 + self.shard_count).map(ShardId)
    }

    pub fn has_shard(self, shard: ShardId) -> bool {
        shard.0.wrapping_sub(self.first_shard.0) < self.shard_count
    }

    pub fn locate_partition(self, partition: &str) -> ShardId {
        self.locate_hash(hash_partition(partition))
    }

    pub(crate) fn locate_hash(self, hash: u64) -> ShardId {
        ShardId(self.first_shard.0 + ((u128::from(hash) * u128::from(self.shard_count)) >> 64) as u32)
    }

    pub(crate) fn iter_shards_in(self, hashes: RangeInclusive<u64>) -> impl Iterator<Item = ShardId> + use<> {
        (self.locate_hash(*hashes.start()).0..=self.locate_hash(*hashes.end()).0).map(ShardId)
    }

    /// Iterates over the shards of `target` that share a hash with `shard`, which must belong to this layout.
    pub fn iter_successors(self, shard: ShardId, target: Self) -> impl Iterator<Item = ShardId> + use<> {
        target.iter_shards_in(compute_hash_range(shard.0 - self.first_shard.0, self.shard_count))
    }
}

/// Returns range `index` of `count` equal ones.
pub(crate) fn compute_hash_range(index: u32, count: u32) -> RangeInclusive<u64> {
    let get_bound = |index: u32| (u128::from(index) << 64).div_ceil(count.into());
    get_bound(index) as u64..=(get_bound(index + 1) - 1) as u64
}

/// Names a layout after the first. The index alone does not, because a cluster that is founded again or rolled back repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutId {
    pub index: u32,
    pub operation_nonce: u64,
    pub founding: Option<FoundingId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReshardPhase {
    /// The new shards elect their first leaders.
    Founding,
    /// The owners copy their records and their history, while they serve.
    Copying,
    /// The same, but no attempt of an atomic program, no cut and no operation begins.
    Draining,
    /// No data shard runs a stop or answers a client.
    Frozen,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReshardPlan {
    /// Its `first_job` is set at the switch.
    pub target: Layout,
    /// The `FeedTable::generation` at the start. A restore or a recovery changes that, and so ends the plan.
    pub generation: u64,
    pub phase: ReshardPhase,
    /// The version of the map with which `phase` has begun.
    pub phase_version: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resharding {
    /// From the first to the current one. It is empty until the first plan.
    pub(crate) layouts: Vec<Layout>,
    pub plan: Option<ReshardPlan>,
    /// Nodes have joined, and the metadata shard is about to start a reshard.
    pub is_due: bool,
    /// The active nodes at the last switch, or else before the first join of a release that can reshard. It is 0 until then.
    pub base_node_count: u32,
}

#[test]
fn successors_are_exactly_the_shards_that_share_a_hash() {
    for (source_count, target_count) in (1..12).flat_map(|source| (1..12).map(move |target| (source, target))) {
        let source = Layout::create_first(source_count);
        let target = Layout { first_shard: ShardId(20), ..Layout::create_first(target_count) };
        let ranges =
            [source_count, target_count].map(|count| (0..count).map(move |index| compute_hash_range(index, count)));
        let bounds = Vec::from_iter(ranges.into_iter().flatten().flat_map(|range| [*range.start(), *range.end()]));
        for shard in source.iter_shards() {
            let hashes = bounds.iter().filter(|&&hash| source.locate_hash(hash) == shard);
            let expected = std::collections::BTreeSet::from_iter(hashes.map(|&hash| target.locate_hash(hash)));
            assert!(
                source.iter_successors(shard, target).eq(expected),
                "shard {shard} of {source_count}, {target_count}"
            );
        }
    }
}
