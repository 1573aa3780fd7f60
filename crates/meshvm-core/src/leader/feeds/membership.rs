//! Which feeds a data shard has.

use meshvm_protocol::{
    BlockEnd, Feed, FeedDefinition, FeedId, FeedPosition, FeedProgress, FeedTable, RequestError, ShardId, SpaceUse,
};

use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_disk_space};
use crate::leader::tail::{FeedSnapshot, ShardFeed, ShardFeeds, SnapshotPhase, StoredRestore, Tail};
use crate::state::Shard;
use crate::store::{Memtable, TableReader};

/// Returns a number that each restore and recovery raises, and that is the same on all shards once that has ended.
pub(crate) fn read_generation(shard: &Shard, reader: &TableReader<'_>) -> Result<u64> {
    let restore_number = StoredRestore::read(reader)?.map_or(0, |restore| restore.run.number);
    Ok(restore_number.max(shard.ledger.incarnation.get_first_number()))
}

fn remove_feeds(feeds: &mut ShardFeeds, is_removed: impl Fn(FeedId) -> bool, tail: &mut Tail, context: &Context) {
    for feed in feeds.feeds.extract_if(.., |feed| is_removed(feed.id)) {
        // The release of the feed's blocks must see the open one.
        tail.seal_history();
        let Some(snapshot) = feed.snapshot else { continue };
        feeds.obsolete_snapshots.push(feed.id);
        if let SnapshotPhase::Copying { cut, .. } = snapshot.phase {
            tail.close_cut(cut, context);
        }
    }
}

/// Removes the feeds from before the shard's last restore or recovery.
pub(crate) fn remove_outdated_feeds(tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
    if !tail.get_feeds().feeds.is_empty() && tail.get_feeds().generation != read_generation(shard, &tail.read(shard))? {
        let mut feeds = tail.get_feeds().clone();
        remove_feeds(&mut feeds, |_| true, tail, context);
        tail.store_feeds(feeds, Memtable::default(), context);
    }
    Ok(())
}

fn add_feed(feed: &Feed, feeds: &mut ShardFeeds, tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
    let position = tail.allocate_boundary(shard, context)?;
    let (watermark, has_snapshot) = (BlockEnd { position, ..BlockEnd::default() }, feed.definition.has_snapshot);
    let snapshot = FeedSnapshot { phase: SnapshotPhase::AwaitingCut, clock: 0, block_count: 0, byte_count: 0 };
    feeds.last_released_block.get_or_insert(position);
    feeds.feeds.push(ShardFeed {
        id: feed.id,
        definition: feed.definition.clone(),
        snapshot: has_snapshot.then_some(snapshot),
        watermark,
        history_bytes: 0,
        last_counted_block: position,
        read_position: if has_snapshot { FeedPosition::Snapshot(0) } else { FeedPosition::History(watermark) },
    });
    Ok(())
}

/// Gives the new shard of a reshard the feeds of one of its sources. Each begins before the shard's first own write.
pub(crate) fn adopt_feeds(
    table: (u64, u64),
    adopted: Vec<(FeedId, FeedDefinition)>,
    tail: &mut Tail,
    context: &Context,
) {
    let mut feeds = tail.get_feeds().clone();
    if table > (feeds.generation, feeds.version) {
        let watermark = BlockEnd::default();
        let create_feed = |(id, definition)| ShardFeed {
            id,
            definition,
            snapshot: None,
            watermark,
            history_bytes: 0,
            last_counted_block: watermark.position,
            read_position: FeedPosition::History(watermark),
        };
        (feeds.generation, feeds.version) = table;
        feeds.feeds = adopted.into_iter().map(create_feed).collect();
        feeds.last_released_block = Some(watermark.position);
        tail.store_feeds(feeds, Memtable::default(), context);
    }
}

fn get_progress(feed: &ShardFeed, shard: ShardId, context: &mut Context) -> FeedProgress {
    match feed.snapshot.as_ref().map(|snapshot| &snapshot.phase) {
        None | Some(SnapshotPhase::Stored { .. } | SnapshotPhase::Expired) => FeedProgress::Ready,
        Some(SnapshotPhase::Failed) => FeedProgress::Failed,
        Some(SnapshotPhase::AwaitingCut | SnapshotPhase::Copying { .. }) => {
            match check_disk_space(shard, SpaceUse::NewData, context) {
                Err(Failure::Confirmed(RequestError::DiskFull(disk))) => FeedProgress::DiskFull(disk),
                _ => FeedProgress::Pending,
            }
        }
    }
}

/// See `FeedRequest::InstallTable`.
pub(crate) fn install_table(
    table: FeedTable,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<Vec<(FeedId, FeedProgress)>, Failure> {
    if table.generation != read_generation(shard, &tail.read(shard))? {
        let message =
            format!("a restore or a recovery of shard {} is restarting the feeds; repeat the command", shard.id);
        return Err(Failure::Confirmed(RequestError::FeedConflict(message)));
    }
    let mut feeds = tail.get_feeds().clone();
    if (table.generation, table.version) > (feeds.generation, feeds.version) {
        (feeds.generation, feeds.version) = (table.generation, table.version);
        remove_feeds(&mut feeds, |id| table.feeds.iter().all(|feed| feed.id != id), tail, context);
        for feed in &table.feeds {
            match feeds.feeds.iter_mut().find(|stored| stored.id == feed.id) {
                // Otherwise the shard has lost the feed's beginning, and reads must fail.
                None if !feed.is_ready && feed.cut.is_none() => add_feed(feed, &mut feeds, tail, shard, context)?,
                Some(ShardFeed { snapshot: Some(snapshot), .. })
                    if let (Some(cut), SnapshotPhase::AwaitingCut) = (feed.cut, &snapshot.phase) =>
                {
                    snapshot.phase = SnapshotPhase::Copying { cut, start_after: None }
                }
                _ => {}
            }
        }
        tail.store_feeds(feeds, Memtable::default(), context);
    }
    Ok(tail.get_feeds().feeds.iter().map(|feed| (feed.id, get_progress(feed, shard.id, context))).collect())
}
