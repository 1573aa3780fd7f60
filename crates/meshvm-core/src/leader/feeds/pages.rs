//! Reads of a feed. They use only applied entries, and the caller has a quorum confirm the answer.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use meshvm_protocol::{
    Author, BATCH_BYTES, BlockEnd, BlockPosition, ChangeSource, FeedChange, FeedId, FeedOpening, FeedPage, FeedPart,
    FeedPosition, JobNumber, RequestError,
};
use rustc_hash::FxHashMap;

use super::blocks::{has_block, has_block_after, scan_blocks_after};
use crate::codec::{decode, encode_into};
use crate::error::{FatalError, Result};
use crate::leader::failure::Failure;
use crate::leader::tail::{FeedSnapshot, ShardFeed, SnapshotPhase, Tail};
use crate::locks::{LockTable, PendingAdds};
use crate::state::Shard;
use crate::state::history::{StoredBlock, StoredWrite, decode_commands};
use crate::store::{Key, Slice, TableReader, keys};

fn create_cursor_failure(cause: String) -> Failure {
    Failure::Confirmed(RequestError::FeedCursorExpired(cause))
}

pub(super) fn find_feed(id: FeedId, tail: &Tail) -> Option<&ShardFeed> {
    tail.get_feeds().feeds.iter().find(|feed| feed.id == id)
}

fn require_feed(id: FeedId, tail: &Tail) -> Result<&ShardFeed, Failure> {
    let cause = "the feed was deleted, or a restore or a recovery has restarted it";
    find_feed(id, tail).ok_or_else(|| create_cursor_failure(cause.to_owned()))
}

/// Fails unless the shard has all changes after `position`. Returns `position`, or the history's start if it is the
/// snapshot's end.
fn check_position(position: FeedPosition, feed: &ShardFeed, shard: &Shard) -> Result<FeedPosition, Failure> {
    let (name, retention_seconds) = (&feed.definition.name, feed.definition.retention.as_secs());
    let cause = match (position, &feed.snapshot) {
        (
            FeedPosition::Snapshot(index),
            Some(FeedSnapshot { phase: SnapshotPhase::Stored { .. }, block_count, .. }),
        ) => {
            return Ok(if index < *block_count { position } else { FeedPosition::History(feed.watermark) });
        }
        (FeedPosition::Snapshot(_), Some(FeedSnapshot { phase: SnapshotPhase::Expired, .. })) => format!(
            "the snapshot of feed {name:?} has expired after the retention of {retention_seconds} s, and only a new feed \
             takes another"
        ),
        (FeedPosition::History(end), _) if end.position < feed.watermark.position => format!(
            "the cursor has expired, because feed {name:?} has deleted later changes after its retention of \
             {retention_seconds} s"
        ),
        (FeedPosition::History(end), _) if end == feed.watermark || has_block(end, &shard.table.read())? => {
            return Ok(position);
        }
        _ => format!(
            "shard {} has lost changes that precede the cursor, as it does when its disks are older copies",
            shard.id
        ),
    };
    Err(create_cursor_failure(cause))
}

/// See `FeedRequest::Open`.
pub(crate) fn open_feed(
    id: FeedId,
    position: Option<FeedPosition>,
    locks: &LockTable,
    tail: &mut Tail,
    shard: &Shard,
) -> Result<FeedOpening, Failure> {
    tail.seal_history();
    let feed = require_feed(id, tail)?;
    let start = if feed.snapshot.is_some() { FeedPosition::Snapshot(0) } else { FeedPosition::History(feed.watermark) };
    let position = check_position(position.unwrap_or(start), feed, shard)?;
    let has_more = match position {
        FeedPosition::Snapshot(_) => true,
        FeedPosition::History(end) => has_block_after(end.position, &tail.read(shard))?,
    };
    let has_locks = locks.iter_holders().next().is_some();
    Ok(FeedOpening { position, end: tail.get_history_end().into(), has_more, has_locks })
}

/// See `Tail::add_feed_corrections`. Each applies to the sums of its key that precede its position.
#[derive(Default)]
struct Corrections(FxHashMap<Key, Vec<(BlockPosition, PendingAdds)>>);

impl Corrections {
    fn read_after(position: BlockPosition, feed: FeedId, clock: u32, reader: &TableReader<'_>) -> Result<Self> {
        let (mut corrections, first_key) = (Self::default(), keys::encode_feed_correction(feed, clock, position));
        reader.scan(&keys::encode_feed_correction_prefix(feed, clock), &first_key, |key, value| {
            let position = keys::decode_feed_correction(key)?;
            for (Slice(record_key), adds) in decode::<Vec<_>>(value.expect_inline())? {
                corrections.0.entry(record_key.into()).or_default().push((position, adds));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(corrections)
    }

    /// Returns `None` if `write`, which is in the block at `position`, needs no correction.
    fn correct_write(&self, write: &StoredWrite<'_>, position: BlockPosition) -> Result<Option<Vec<u8>>> {
        let mut corrected: Option<Vec<u8>> = None;
        let corrections = if self.0.is_empty() { None } else { self.0.get(write.key) };
        for (_, adds) in corrections.into_iter().flatten().filter(|(end, _)| position < *end) {
            let sum = corrected.as_deref().or(write.get_document()).and_then(|document| adds.apply(document));
            let describe_error = || FatalError::ViolatedInvariant(format!("{adds:?} do not apply to {:?}", write.key));
            corrected = Some(sum.ok_or_else(describe_error)?);
        }
        Ok(corrected)
    }
}

struct PageBuilder<F> {
    includes_partition: F,
    corrections: Corrections,
    changes: Vec<u8>,
    jobs: BTreeSet<JobNumber>,
    /// Also counts the writes that the page omits.
    scanned_bytes: usize,
}

impl<F: Fn(&str) -> bool> PageBuilder<F> {
    /// Adds the writes of `block` for which `get_source` returns a source.
    fn add_block(
        &mut self,
        block: &[u8],
        block_position: BlockPosition,
        get_source: impl Fn(&StoredWrite<'_>) -> Option<ChangeSource>,
    ) -> Result<()> {
        let commands = StoredBlock::parse(block)?.unpack()?;
        self.scanned_bytes += commands.len();
        for (write_index, write) in (block_position.write_index..).zip(decode_commands(&commands)?) {
            let (partition, key) = keys::decode_record(write.key)?;
            let Some(source) = get_source(&write).filter(|_| (self.includes_partition)(partition)) else { continue };
            if let ChangeSource::Job(job) | ChangeSource::Undo(job) = source {
                self.jobs.insert(job);
            }
            let corrected = self.corrections.correct_write(&write, block_position)?;
            let document = corrected.as_deref().or(write.get_document()).map(Slice);
            let position = BlockPosition { write_index, ..block_position };
            encode_into(&FeedChange { position, source, partition, key, document }, &mut self.changes);
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.scanned_bytes >= BATCH_BYTES
    }

    /// Returns the next position, and whether blocks follow it.
    fn add_snapshot(&mut self, first_index: u64, feed: &ShardFeed, shard: &Shard) -> Result<(FeedPosition, bool)> {
        let (mut block_index, reader) = (first_index, shard.table.read());
        while let Some(block) = reader.get_inline(&keys::encode_feed_snapshot(feed.id, block_index))? {
            if self.is_full() {
                return Ok((FeedPosition::Snapshot(block_index), true));
            }
            let position = BlockPosition { command_index: block_index, ..BlockPosition::default() };
            self.add_block(block, position, |_| Some(ChangeSource::Snapshot))?;
            block_index += 1;
        }
        Ok((FeedPosition::History(feed.watermark), has_block_after(feed.watermark.position, &reader)?))
    }

    /// The same for the blocks of the history after `end`.
    fn add_history(&mut self, mut end: BlockEnd, feed: &ShardFeed, shard: &Shard) -> Result<(FeedPosition, bool)> {
        let (reader, mut has_more) = (shard.table.read(), false);
        let first_clock = feed.snapshot.as_ref().map_or(0, |snapshot| snapshot.clock);
        if feed.snapshot.is_some() {
            self.corrections = Corrections::read_after(end.position, feed.id, first_clock, &reader)?;
        }
        let get_source = |write: &StoredWrite<'_>| match write.author {
            _ if write.clock < first_clock => None,
            Author::Program(_) => write.job.filter(|_| !write.is_unchanged()).map(ChangeSource::Job),
            Author::Revert(..) if write.get_document().is_some_and(<[u8]>::is_empty) => None,
            Author::Undo(job) | Author::Revert(job, _) => Some(ChangeSource::Undo(job)),
            Author::Other | Author::Restore => Some(ChangeSource::Import),
        };
        scan_blocks_after(end.position, &reader, |block| {
            has_more = self.is_full();
            if has_more {
                return Ok(ControlFlow::Break(()));
            }
            self.add_block(block.value, block.position, get_source)?;
            end = block.get_end();
            Ok(ControlFlow::Continue(()))
        })?;
        Ok((FeedPosition::History(end), has_more))
    }
}

/// See `FeedRequest::Read`.
pub(crate) fn read_feed_page(
    id: FeedId,
    part: FeedPart,
    position: FeedPosition,
    tail: &Tail,
    shard: &Shard,
) -> Result<FeedPage, Failure> {
    let (feed, is_in_part) = (require_feed(id, tail)?, part.create_filter());
    let mut page = PageBuilder {
        includes_partition: |name: &str| name.starts_with(&feed.definition.partition_prefix) && is_in_part(name),
        corrections: Corrections::default(),
        changes: Vec::new(),
        jobs: BTreeSet::new(),
        scanned_bytes: 0,
    };
    let (next_position, has_more) = match check_position(position, feed, shard)? {
        FeedPosition::Snapshot(block_index) => page.add_snapshot(block_index, feed, shard)?,
        FeedPosition::History(end) => page.add_history(end, feed, shard)?,
    };
    Ok(FeedPage { changes: page.changes.into(), jobs: page.jobs.into_iter().collect(), next_position, has_more })
}
