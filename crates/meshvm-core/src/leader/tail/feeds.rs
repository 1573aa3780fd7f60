//! What a data shard stores of its change feeds, and what they add to the write path.

use std::time::Duration;

use meshvm_protocol::{BlockEnd, BlockPosition, CutId, FeedDefinition, FeedId, FeedPosition, RecordCursor, ShardId};
use serde::{Deserialize, Serialize};

use super::{Proposal, Tail};
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::locks::Footprint;
use crate::state::{Command, Shard};
use crate::store::{Memtable, Slice, TableReader, keys};

/// Measures the retention. It counts only the time in which the shard has had a running leader, so neither an outage nor a
/// wrong date on a node makes changes expire.
pub(crate) struct FeedClock {
    time: Duration,
    advanced_at: Timestamp,
}

impl FeedClock {
    /// A longer interval between two calls of `advance` is a pause of the node, or a jump of its clock.
    const STEP_MAX: Duration = Duration::from_secs(2);

    pub(super) fn new(feeds: &ShardFeeds, now: Timestamp) -> Self {
        Self { time: Duration::from_millis(feeds.time_ms), advanced_at: now }
    }

    fn read_time(&self, now: Timestamp) -> Duration {
        self.time + (now - self.advanced_at).min(Self::STEP_MAX)
    }

    pub(super) fn read_ms(&self, now: Timestamp) -> u64 {
        self.read_time(now).as_millis() as u64
    }

    /// Returns the time in milliseconds.
    pub(crate) fn advance(&mut self, now: Timestamp) -> u64 {
        *self = Self { time: self.read_time(now), advanced_at: now };
        self.read_ms(now)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum SnapshotPhase {
    AwaitingCut,
    Copying { cut: CutId, start_after: Option<RecordCursor> },
    Failed,
    Stored { time_ms: u64 },
    Expired,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FeedSnapshot {
    pub phase: SnapshotPhase,
    /// The snapshot has the writes below this clock, so the feed omits them.
    pub clock: u32,
    pub block_count: u64,
    pub byte_count: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardFeed {
    pub id: FeedId,
    pub definition: FeedDefinition,
    pub snapshot: Option<FeedSnapshot>,
    /// The feed has all blocks of the history after this. It stays at the start until the snapshot has expired.
    pub watermark: BlockEnd,
    /// The size of the blocks after `watermark`, up to `last_counted_block`.
    pub history_bytes: u64,
    pub last_counted_block: BlockPosition,
    /// The greatest position that a read has returned. It serves only the metrics.
    pub read_position: FeedPosition,
}

/// Includes the uncommitted tail.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardFeeds {
    /// Those of the last installed `FeedTable`.
    pub generation: u64,
    pub version: u64,
    pub feeds: Vec<ShardFeed>,
    /// The `FeedClock` of the next leader starts here.
    pub time_ms: u64,
    /// The feeds whose snapshots are to be deleted.
    pub obsolete_snapshots: Vec<FeedId>,
    /// Only later blocks of the history can have anything that was kept for a feed. `None` if no block has.
    pub last_released_block: Option<BlockPosition>,
    /// The first shard of the target of a reshard, and the position after which its copy needs the keys of all writes.
    pub reshard_watermark: Option<(ShardId, BlockPosition)>,
}

impl ShardFeeds {
    pub(crate) fn read(reader: &TableReader<'_>) -> Result<Self> {
        Ok(reader.get_inline(&keys::encode_shard_feeds())?.map(decode).transpose()?.unwrap_or_default())
    }

    /// Whether a feed needs the values of the record with `key`.
    pub(crate) fn covers_key(&self, key: &[u8]) -> bool {
        let has_prefix =
            |prefix: &str| keys::get_partition_name(key).is_some_and(|name| name.starts_with(prefix.as_bytes()));
        self.feeds.iter().any(|feed| has_prefix(&feed.definition.partition_prefix))
    }

    /// The blocks of the history after this must stay as they are.
    pub(crate) fn find_lowest_watermark(&self) -> Option<BlockPosition> {
        self.feeds
            .iter()
            .map(|feed| feed.watermark.position)
            .chain(self.reshard_watermark.map(|(_, position)| position))
            .min()
    }

    pub(crate) fn has_data(&self) -> bool {
        self.last_released_block.is_some() || !self.obsolete_snapshots.is_empty()
    }
}

impl Tail {
    pub(crate) fn get_feeds(&self) -> &ShardFeeds {
        &self.feeds
    }

    /// Logs `feeds` in one command with `writes`, which have no record.
    pub(crate) fn store_feeds(&mut self, mut feeds: ShardFeeds, mut writes: Memtable, context: &Context) {
        if feeds == self.feeds && writes.is_empty() {
            return;
        }
        feeds.time_ms = self.feed_clock.advance(context.now);
        writes.put(keys::encode_shard_feeds(), encode(&feeds)[..].into());
        self.feeds = feeds;
        let reservation = Some(context.memory.uncommitted_stops.reserve(2 * writes.memory_bytes()));
        let proposal = Proposal { writes, reservation, ..Proposal::default() };
        self.append_command(proposal, context, |_, writes| Command::Write(writes));
    }

    /// Returns a position between the blocks of all earlier writes and those of all later ones.
    pub(crate) fn allocate_boundary(&mut self, shard: &Shard, context: &Context) -> Result<BlockPosition> {
        self.seal_history();
        Ok(self.allocate_position(None, shard, context)?.into())
    }

    /// `patches` put the adds of `footprint` into the cuts at `clocks`. The history then has sums that are later than a cut,
    /// and lack those adds. This extends `patches` with the *corrections* that a feed with that cut applies to these sums.
    pub(super) fn add_feed_corrections(
        &mut self,
        footprint: &Footprint,
        clocks: &[u32],
        patches: &mut Memtable,
        shard: &Shard,
        context: &Context,
    ) -> Result<()> {
        let awaits_cut = |feed: &&ShardFeed| {
            feed.snapshot.as_ref().is_some_and(|snapshot| snapshot.phase == SnapshotPhase::AwaitingCut)
        };
        let feed_ids = Vec::from_iter(self.feeds.feeds.iter().filter(awaits_cut).map(|feed| feed.id));
        if feed_ids.is_empty() || patches.is_empty() {
            return Ok(());
        }
        let position = self.allocate_boundary(shard, context)?;
        for &clock in clocks {
            let adds =
                footprint.adds.iter().filter(|(key, _)| patches.get(&keys::encode_before_image(clock, key)).is_some());
            let correction = encode(&Vec::from_iter(adds.map(|(key, adds)| (Slice(key), adds))));
            for &id in &feed_ids {
                patches.put(keys::encode_feed_correction(id, clock, position), correction[..].into());
            }
        }
        Ok(())
    }
}
