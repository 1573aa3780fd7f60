//! The background work of a shard's feeds, in bounded steps: copying snapshots, counting and expiring blocks, and
//! deleting what no feed needs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use meshvm_protocol::{Author, BATCH_BYTES, BlockPosition, FeedId, FeedPosition, FeedUsage, SpaceUse};

use super::blocks::{Block, scan_blocks_after};
use super::membership::{is_placeholder, replace_outdated_feeds};
use crate::context::Context;
use crate::error::Result;
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::history::HistoryNeeds;
use crate::leader::tail::{FeedSnapshot, ShardFeed, ShardFeeds, SnapshotPhase, Tail, read_cut_page};
use crate::state::Shard;
use crate::state::history::{encode_block, encode_command};
use crate::store::{LOAD_COUNT_MAX, Memtable, TableReader, WrittenValue, keys};

const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A change of an idle shard's leader extends the retention by at most this part of it.
const CLOCK_STORES_PER_RETENTION: u64 = 1000;
const SNAPSHOT_BLOCK_LENGTH: u64 = 2048;
/// What a step counts for a block beyond its bytes.
const BLOCK_OVERHEAD_BYTES: usize = 256;
const STEP_BYTES_MIN: usize = 16 << 10;
/// A read from the beginning delays the expiry by up to this, or it would start at blocks that expire within a second.
const EXPIRY_DELAY_MAX: Duration = Duration::from_secs(60);

/// What the leader knows of a feed's consumers.
#[derive(Default)]
struct Consumers {
    read_position: Option<FeedPosition>,
    /// No block expires before this. It becomes `None` once the expiry has caught up.
    expiry_resume_time: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct FeedMaintenance {
    next_step_time: Timestamp,
    consumers: BTreeMap<FeedId, Consumers>,
    /// As of the last step.
    pub usages: Vec<FeedUsage>,
    /// The consecutive steps that have waited for the disk.
    load_count: u8,
}

/// One step's changes.
struct Step<'a> {
    shard: &'a Shard,
    time_ms: u64,
    writes: Memtable,
    /// What each scan reads. Its writes are smaller.
    bytes_max: usize,
    has_more_work: bool,
    may_wait_for_disk: bool,
    has_waited_for_disk: bool,
}

impl Step<'_> {
    /// Starts loading a range, and returns whether the work on it must wait for a later step.
    fn defer_for_load(&mut self, prefix: &[u8], first_key: &[u8]) -> bool {
        let must_wait =
            self.may_wait_for_disk && self.shard.table.prefetch_range(prefix, first_key, BATCH_BYTES).is_some();
        self.has_waited_for_disk |= must_wait;
        self.has_more_work |= must_wait;
        must_wait
    }

    /// Visits the blocks after `position` while `visit` returns `true`, up to the limit of a step. Returns whether
    /// the scan has ended before that limit.
    fn visit_blocks(
        &mut self,
        position: BlockPosition,
        reader: &TableReader<'_>,
        mut visit: impl FnMut(&Block<'_>, &mut Memtable) -> Result<bool>,
    ) -> Result<bool> {
        let mut byte_count = 0;
        if self.defer_for_load(&keys::get_history_prefix(), &keys::encode_history_successor(position)) {
            return Ok(false);
        }
        scan_blocks_after(position, reader, |block| {
            if !visit(&block, &mut self.writes)? {
                return Ok(ControlFlow::Break(()));
            }
            byte_count += BLOCK_OVERHEAD_BYTES + block.count_bytes();
            Ok(if byte_count < self.bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        self.has_more_work |= byte_count >= self.bytes_max;
        Ok(byte_count < self.bytes_max)
    }

    /// Copies the next block of the snapshot. Returns whether the copy has ended.
    fn copy_snapshot(&mut self, feed: &mut ShardFeed, tail: &mut Tail, context: &Context) -> Result<bool> {
        let Some(snapshot) = &mut feed.snapshot else { return Ok(false) };
        let SnapshotPhase::Copying { cut, start_after } = &mut snapshot.phase else { return Ok(false) };
        let Some(clock) = tail.renew_cut(*cut, false, context) else {
            snapshot.phase = SnapshotPhase::Failed;
            return Ok(false);
        };
        let prefix = &feed.definition.partition_prefix;
        let first_key =
            start_after.as_ref().map(|last| keys::encode_record(&last.partition, &last.key)).unwrap_or_default();
        if context.iter_shortages(self.shard.id, SpaceUse::NewData).next().is_some()
            || keys::iter_record_prefixes(prefix, &first_key).any(|prefix| self.defer_for_load(&prefix, &first_key))
        {
            return Ok(false);
        }
        let (records, next) =
            read_cut_page(&tail.read(self.shard), clock, prefix, start_after.take(), Some(SNAPSHOT_BLOCK_LENGTH))?;
        if !records.is_empty() {
            let (mut encoded_writes, mut commands) = (Vec::new(), Vec::new());
            for record in &records {
                let key = keys::encode_record(&record.partition, &record.key);
                WrittenValue::new(Some(&record.value), false).encode(&key, &mut encoded_writes);
            }
            encode_command(Author::Other, clock, &encoded_writes, &mut commands);
            let block = encode_block(&[], &commands);
            self.writes.put(keys::encode_feed_snapshot(feed.id, snapshot.block_count), block[..].into());
            snapshot.block_count += 1;
            snapshot.byte_count += block.len() as u64;
        }
        (snapshot.clock, *start_after) = (clock, next);
        let has_ended = start_after.is_none();
        self.has_more_work |= !has_ended;
        Ok(has_ended)
    }

    fn count_blocks(&mut self, feed: &mut ShardFeed) -> Result<bool> {
        self.visit_blocks(feed.last_counted_block, &self.shard.table.read(), |block, _| {
            feed.history_bytes += block.count_bytes() as u64;
            feed.last_counted_block = block.position;
            Ok(true)
        })
    }

    /// Returns whether the feed retains nothing that has expired.
    fn expire_blocks(&mut self, feed: &mut ShardFeed, obsolete_snapshots: &mut Vec<FeedId>) -> Result<bool> {
        let now = Duration::from_millis(self.time_ms);
        let is_expired = |time_ms| now.saturating_sub(Duration::from_millis(time_ms)) >= feed.definition.retention;
        if let Some(snapshot) = &mut feed.snapshot {
            match snapshot.phase {
                SnapshotPhase::Expired => {}
                SnapshotPhase::Stored { time_ms } if is_expired(time_ms) => {
                    (snapshot.phase, snapshot.byte_count) = (SnapshotPhase::Expired, 0);
                    obsolete_snapshots.push(feed.id);
                }
                _ => return Ok(true),
            }
        }
        self.visit_blocks(feed.watermark.position, &self.shard.table.read(), |block, _| {
            let has_expired = block.position <= feed.last_counted_block && block.time_ms.is_none_or(is_expired);
            if has_expired {
                feed.watermark = block.get_end();
                feed.history_bytes -= block.count_bytes() as u64;
            }
            Ok(has_expired)
        })
    }

    /// Leaves of the blocks that no feed needs only what the jobs need.
    fn release_blocks(&mut self, feeds: &mut ShardFeeds, tail: &Tail) -> Result<()> {
        let (Some(mut position), watermark) = (feeds.last_released_block, feeds.find_lowest_watermark()) else {
            return Ok(());
        };
        // A backup may be reading them, and a stripped block loses its clocks.
        if Some(position) == watermark || tail.get_cuts().includes_jobs() {
            return Ok(());
        }
        let reader = tail.read(self.shard);
        let needs = HistoryNeeds::read(None, &reader)?;
        let has_ended = self.visit_blocks(position, &reader, |block, writes| {
            let is_released = watermark.is_none_or(|watermark| block.position <= watermark);
            if is_released {
                if block.time_ms.is_some() {
                    needs.reduce_block(block.key, block.value, writes)?;
                }
                position = block.position;
            }
            Ok(is_released)
        })?;
        feeds.last_released_block = if has_ended { watermark } else { Some(position) };
        Ok(())
    }

    fn delete_snapshot(&mut self, feeds: &mut ShardFeeds, tail: &Tail) -> Result<()> {
        let Some(&id) = feeds.obsolete_snapshots.last() else { return Ok(()) };
        // The history of a feed needs the corrections also after its snapshot has expired.
        let is_removed = feeds.feeds.iter().all(|feed| feed.id != id);
        let prefix = if is_removed { keys::encode_feed_data_prefix(id) } else { keys::encode_feed_snapshot_prefix(id) };
        if self.defer_for_load(&prefix, &prefix) {
            return Ok(());
        }
        let mut byte_count = 0;
        tail.read(self.shard).scan(&prefix, &[], |key, value| {
            self.writes.delete(key.into());
            byte_count += BLOCK_OVERHEAD_BYTES + value.expect_inline().len();
            Ok(if byte_count < self.bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        if byte_count < self.bytes_max {
            feeds.obsolete_snapshots.pop();
        }
        self.has_more_work |= !feeds.obsolete_snapshots.is_empty();
        Ok(())
    }
}

fn measure_usage(feed: &ShardFeed, shard: &Shard, now_ms: u64) -> Result<FeedUsage> {
    let mut unread_time_ms = None;
    match (feed.read_position, &feed.snapshot) {
        (
            FeedPosition::Snapshot(index),
            Some(FeedSnapshot { phase: SnapshotPhase::Stored { time_ms }, block_count, .. }),
        ) if index < *block_count => unread_time_ms = Some(*time_ms),
        (position, _) => {
            let last_read_block = if let FeedPosition::History(end) = position { end } else { feed.watermark };
            scan_blocks_after(last_read_block.max(feed.watermark).position, &shard.table.read(), |block| {
                unread_time_ms = block.time_ms;
                Ok(ControlFlow::Break(()))
            })?
        }
    }
    Ok(FeedUsage {
        name: feed.definition.name.clone(),
        retention_seconds: feed.definition.retention.as_secs(),
        retained_bytes: feed.history_bytes + feed.snapshot.as_ref().map_or(0, |snapshot| snapshot.byte_count),
        lag_ms: unread_time_ms.map_or(0, |time_ms| now_ms.saturating_sub(time_ms)),
    })
}

impl FeedMaintenance {
    pub(crate) fn get_deadline(&self, tail: &Tail) -> Option<Timestamp> {
        (tail.get_feeds().has_data() || !self.usages.is_empty()).then_some(self.next_step_time)
    }

    pub(crate) fn schedule_step(&mut self) {
        self.next_step_time = NEXT_TICK;
    }

    pub(crate) fn record_read(&mut self, feed: FeedId, position: FeedPosition) {
        let consumers = self.consumers.entry(feed).or_default();
        consumers.read_position = consumers.read_position.max(Some(position));
    }

    pub(crate) fn delay_expiry(&mut self, id: FeedId, tail: &Tail, now: Timestamp) {
        for feed in tail.get_feeds().feeds.iter().filter(|feed| feed.id == id) {
            let delay = EXPIRY_DELAY_MAX.min(feed.definition.retention / 2);
            self.consumers.entry(id).or_default().expiry_resume_time.get_or_insert(now + delay);
        }
    }

    pub(crate) fn handle_timeouts(&mut self, tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
        if self.get_deadline(tail).is_some_and(|deadline| deadline <= context.now) {
            self.run_step(tail, shard, context)?;
        }
        Ok(())
    }

    /// Also updates `usages`.
    pub(crate) fn run_step(&mut self, tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
        replace_outdated_feeds(tail, shard, context)?;
        let time_ms = tail.feed_clock.advance(context.now);
        if !context.memory.can_run_stop() || !context.has_shard_room(shard.id, SpaceUse::Deletion) {
            self.schedule_step();
            return Ok(());
        }
        let mut step = Step {
            shard,
            time_ms,
            writes: Memtable::default(),
            bytes_max: context.limit_deletion_step(shard.id, BATCH_BYTES).max(STEP_BYTES_MIN),
            has_more_work: false,
            may_wait_for_disk: self.load_count < LOAD_COUNT_MAX,
            has_waited_for_disk: false,
        };
        let (mut feeds, mut finished_cuts) = (tail.get_feeds().clone(), Vec::new());
        self.consumers.retain(|&id, _| feeds.feeds.iter().any(|feed| feed.id == id));
        for feed in &mut feeds.feeds {
            if step.copy_snapshot(feed, tail, context)?
                && let Some(FeedSnapshot { phase, .. }) = &mut feed.snapshot
                && let SnapshotPhase::Copying { cut, .. } =
                    std::mem::replace(phase, SnapshotPhase::Stored { time_ms: step.time_ms })
            {
                finished_cuts.push(cut);
            }
            step.count_blocks(feed)?;
            let consumers = self.consumers.entry(feed.id).or_default();
            feed.read_position = feed.read_position.max(consumers.read_position.unwrap_or(feed.read_position));
            if consumers.expiry_resume_time.is_none_or(|time| time <= context.now)
                && step.expire_blocks(feed, &mut feeds.obsolete_snapshots)?
            {
                consumers.expiry_resume_time = None;
            }
        }
        step.release_blocks(&mut feeds, tail)?;
        step.delete_snapshot(&mut feeds, tail)?;
        let usages = feeds
            .feeds
            .iter()
            .filter(|feed| !is_placeholder(feed))
            .map(|feed| measure_usage(feed, shard, step.time_ms));
        self.usages = usages.collect::<Result<_>>()?;
        let unstored_time = Duration::from_millis(time_ms - feeds.time_ms);
        if self.usages.iter().any(|usage| {
            usage.retained_bytes > 0 && unstored_time.as_secs() * CLOCK_STORES_PER_RETENTION >= usage.retention_seconds
        }) {
            feeds.time_ms = time_ms;
        }
        tail.store_feeds(feeds, step.writes, context);
        finished_cuts.into_iter().for_each(|cut| tail.close_cut(cut, context));
        self.load_count = if step.has_waited_for_disk { self.load_count + 1 } else { 0 };
        self.next_step_time = if step.has_more_work { NEXT_TICK } else { context.now + IDLE_INTERVAL };
        Ok(())
    }
}
