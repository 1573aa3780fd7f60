//! Which feeds a data shard has.

use std::time::Duration;

use meshvm_protocol::{
    BlockEnd, CLUSTER_VERSION_5, Feed, FeedDefinition, FeedId, FeedPosition, FeedProgress, FeedTable, RecoveryStep,
    RequestError, ShardId, SpaceUse,
};

use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_disk_space};
use crate::leader::tail::{FeedSnapshot, ShardFeed, ShardFeeds, SnapshotPhase, StoredRestore, Tail};
use crate::state::Shard;
use crate::store::{Memtable, TableReader};

/// Returns a number that each restore and recovery raises, and that is the same on all shards once that has ended.
pub(super) fn read_generation(shard: &Shard, reader: &TableReader<'_>) -> Result<u64> {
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

/// Records all changes from the end of a recovery until the shard gets the table of that incarnation. The shard may have lost
/// its feeds, so it cannot know which partitions those cover. No feed of a user has an empty name.
fn create_placeholder(generation: u64) -> Feed {
    let retention = Duration::from_secs(u32::MAX.into());
    let definition =
        FeedDefinition { name: String::new(), partition_prefix: String::new(), retention, has_snapshot: false };
    Feed { id: FeedId(generation), definition, cut: None, is_ready: false }
}

pub(super) fn is_placeholder(feed: &ShardFeed) -> bool {
    feed.definition.name.is_empty()
}

/// Removes the feeds from before the shard's last restore or recovery, and adds the placeholder after a recovery. It must
/// precede the first write of each leader.
pub(crate) fn replace_outdated_feeds(tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
    let lacks_table = shard.id != ShardId::METADATA
        && tail.get_feeds().generation < shard.ledger.incarnation.get_first_number()
        // A metadata shard of an earlier release does not have an empty table installed.
        && context.cluster_version >= CLUSTER_VERSION_5;
    if tail.get_feeds().feeds.is_empty() && !lacks_table {
        return Ok(());
    }
    let generation = read_generation(shard, &tail.read(shard))?;
    if tail.get_feeds().generation == generation {
        return Ok(());
    }
    // A restore installs the table before the shard accepts other writes.
    let needs_placeholder = lacks_table
        && shard.ledger.has_committed(shard.ledger.incarnation, RecoveryStep::DropLocks)
        && !StoredRestore::read(&tail.read(shard))?.is_some_and(|stored| stored.is_loading());
    let (mut feeds, placeholder) = (tail.get_feeds().clone(), create_placeholder(generation));
    remove_feeds(&mut feeds, |id| !needs_placeholder || id != placeholder.id, tail, context);
    if needs_placeholder && feeds.feeds.is_empty() {
        add_feed(&placeholder, &mut feeds, tail, shard, context)?;
    }
    tail.store_feeds(feeds, Memtable::default(), context);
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
        let placeholder = feeds.feeds.iter().find(|feed| is_placeholder(feed)).cloned();
        remove_feeds(&mut feeds, |id| table.feeds.iter().all(|feed| feed.id != id), tail, context);
        for feed in &table.feeds {
            match feeds.feeds.iter_mut().find(|stored| stored.id == feed.id) {
                // Otherwise the shard has lost the feed's beginning, and reads must fail.
                None if !feed.is_ready && feed.cut.is_none() => match placeholder.clone() {
                    Some(placeholder) if !feed.definition.has_snapshot => {
                        feeds.feeds.push(ShardFeed { id: feed.id, definition: feed.definition.clone(), ..placeholder })
                    }
                    _ => add_feed(feed, &mut feeds, tail, shard, context)?,
                },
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
