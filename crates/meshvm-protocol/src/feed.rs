//! Change feeds: the committed changes of records, as each shard's history has them (see `docs/architecture/feeds.md`).

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::layout::{compute_hash_range, hash_partition};
use crate::{CutId, FullDisk, HistoryPosition, JobNumber, Layout, ShardId};

pub const FEED_COUNT_MAX: usize = 32;
/// The limit on the jobs of one `FeedRequest::GetJobIds`.
pub const FEED_JOB_COUNT_MAX: usize = 1000;

/// Random for each start of a feed. A restore or a recovery restarts all feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// What a backup has of a feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedDefinition {
    pub name: String,
    pub partition_prefix: String,
    pub retention: Duration,
    pub has_snapshot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub id: FeedId,
    pub definition: FeedDefinition,
    /// The cut of the snapshot. It was opened after all shards had the feed.
    pub cut: Option<CutId>,
    /// All shards have the feed and its snapshot.
    pub is_ready: bool,
    /// That of the shards which have its first changes and its snapshot.
    pub first_layout_index: u32,
}

/// The feeds that the shards must have. The metadata shard stores it, and any client copies it to the data shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedTable {
    /// Grows with each restore and recovery.
    pub generation: u64,
    /// Grows with each change that concerns the data shards.
    pub version: u64,
    /// All data shards have at least this version.
    pub installed_version: u64,
    pub feeds: Vec<Feed>,
}

impl FeedTable {
    pub fn find_feed(&self, name: &str) -> Option<&Feed> {
        self.feeds.iter().find(|feed| feed.definition.name == name)
    }
}

/// Names a block of a shard's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockPosition {
    pub leader_index: u64,
    pub command_index: u64,
    pub write_index: u32,
}

impl From<HistoryPosition> for BlockPosition {
    fn from(HistoryPosition { leader_index, command_index, write_index, .. }: HistoryPosition) -> Self {
        Self { leader_index, command_index, write_index }
    }
}

impl From<BlockPosition> for HistoryPosition {
    fn from(BlockPosition { leader_index, command_index, write_index }: BlockPosition) -> Self {
        Self { restore_count: 0, leader_index, command_index, write_index }
    }
}

/// A position after a block. A shard whose disks went back in time can repeat a position, but with another block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockEnd {
    pub position: BlockPosition,
    pub checksum: [u8; 2],
}

/// How far a consumer has read one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FeedPosition {
    /// The index of the next block of the snapshot.
    Snapshot(u64),
    History(BlockEnd),
}

/// One of `count` equal ranges of the partition hash. It does not depend on the shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u32, u32)", into = "(u32, u32)")]
pub struct FeedPart {
    index: u32,
    count: u32,
}

impl FeedPart {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    fn get_hash_range(self) -> RangeInclusive<u64> {
        compute_hash_range(self.index, self.count)
    }

    /// Returns a predicate for the names of partitions.
    pub fn create_filter(self) -> impl Fn(&str) -> bool {
        let range = self.get_hash_range();
        move |partition| self.count == 1 || range.contains(&hash_partition(partition))
    }

    pub fn contains_part(self, other: Self) -> bool {
        let (range, other_range) = (self.get_hash_range(), other.get_hash_range());
        range.contains(other_range.start()) && range.contains(other_range.end())
    }

    /// Iterates over the shards that have partitions of this part.
    pub fn iter_shards(self, layout: Layout) -> impl Iterator<Item = ShardId> + use<> {
        layout.iter_shards_in(self.get_hash_range())
    }
}

impl TryFrom<(u32, u32)> for FeedPart {
    type Error = String;

    fn try_from((index, count): (u32, u32)) -> Result<Self, String> {
        let describe_error = || format!("part {index}/{count} does not exist; I counts from 0, and must be below N");
        (index < count).then_some(Self { index, count }).ok_or_else(describe_error)
    }
}

impl From<FeedPart> for (u32, u32) {
    fn from(part: FeedPart) -> Self {
        (part.index, part.count)
    }
}

impl FromStr for FeedPart {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Option<(u32, u32)> =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        numbers.ok_or_else(|| format!("part {text:?} does not have the form I/N, as in 0/4"))?.try_into()
    }
}

impl fmt::Display for FeedPart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeSource {
    Snapshot,
    Import,
    Job(JobNumber),
    Undo(JobNumber),
}

/// One change of a `FeedPage`. `D` is a byte string.
#[derive(Serialize, Deserialize)]
pub struct FeedChange<'a, D> {
    /// Unique within the shard's snapshot, and within its history.
    pub position: BlockPosition,
    pub source: ChangeSource,
    pub partition: &'a str,
    pub key: &'a str,
    /// `None` for a deletion.
    pub document: Option<D>,
}

/// Whole blocks of either the snapshot or the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// A sequence of encoded `FeedChange`s, so that neither side allocates for each.
    pub changes: Bytes,
    /// The jobs that their sources name.
    pub jobs: Vec<JobNumber>,
    pub next_position: FeedPosition,
    pub has_more: bool,
}

/// The state of a shard when a read begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedOpening {
    pub position: FeedPosition,
    /// All writes so far precede this.
    pub end: BlockPosition,
    /// Whether any block follows `position`.
    pub has_more: bool,
    /// Otherwise the shard has the writes of all atomic programs that have committed.
    pub has_locks: bool,
    /// The shard has no further changes.
    pub is_retired: bool,
}

/// How far a shard has started a feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedProgress {
    /// The shard awaits the cut of the snapshot, or is copying it.
    Pending,
    /// The copy is paused.
    DiskFull(FullDisk),
    /// The cut was closed before the copy had ended.
    Failed,
    Ready,
}

/// Of one shard, of the shards that a node leads, or of all shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedUsage {
    pub name: String,
    pub retention_seconds: u64,
    /// The stored size of the snapshot and the history, on one replica.
    pub retained_bytes: u64,
    /// The age of the oldest retained write that no read has passed.
    pub lag_ms: u64,
}

impl FeedUsage {
    /// Returns one item per feed, in the order of the names.
    pub fn merge_usages(usages: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut usages = Vec::from_iter(usages);
        usages.sort_by(|first, second| first.name.cmp(&second.name));
        usages.dedup_by(|usage, total| {
            let is_same_feed = usage.name == total.name;
            if is_same_feed {
                total.retained_bytes += usage.retained_bytes;
                total.lag_ms = total.lag_ms.max(usage.lag_ms);
            }
            is_same_feed
        });
        usages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_divide_the_hashes_without_gap_or_overlap() {
        for count in [1, 2, 3, 7, 1000] {
            let ranges = Vec::from_iter((0..count).map(|index| FeedPart { index, count }.get_hash_range()));
            assert_eq!((*ranges[0].start(), *ranges[count as usize - 1].end()), (0, u64::MAX));
            assert!(ranges.windows(2).all(|pair| *pair[0].end() + 1 == *pair[1].start()), "{count}");
        }
    }

    #[test]
    fn part_contains_only_its_subdivisions() {
        let contains =
            |outer: &str, inner: &str| outer.parse::<FeedPart>().unwrap().contains_part(inner.parse().unwrap());
        assert!(contains("0/1", "2/3") && contains("1/3", "2/6") && contains("1/3", "3/6"));
        assert!(!contains("1/3", "4/6") && !contains("0/2", "1/3") && !contains("0/2", "0/1"));
    }
}
