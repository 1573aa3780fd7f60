//! Drops the records of a retired shard. Then removes, in bounded steps, its history, and the copied history of the jobs that
//! were deleted during the reshard. Each leader checks this once per layout, so no progress is stored.

use std::ops::ControlFlow;

use meshvm_protocol::{JobNumber, ShardId, SpaceUse};

use crate::context::Context;
use crate::error::Result;
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::history::purge_history;
use crate::leader::tail::{Completion, Tail};
use crate::state::{Command, Shard};
use crate::store::{Key, LOAD_COUNT_MAX, Memtable, keys};

/// The tombstones of one step take about this part of the memtables' limit.
const MEMTABLE_SHARE_DIVISOR: usize = 64;
const KEY_COUNT_MIN: usize = 64;

#[derive(Default)]
pub(crate) struct Cleanup {
    /// The layout for which nothing is left to do.
    clean_layout_index: u32,
    /// Saves each step a scan over the tombstones of the previous ones.
    next_key: Key,
    /// The log index at the last step. The next one waits for a later entry.
    step_index: Option<u64>,
    has_proposed_drop: bool,
    load_count: u8,
    pub step_count: u64,
}

impl Cleanup {
    /// Until then, a cut would have obsolete records or history.
    pub(crate) fn is_complete(&self, shard: ShardId, context: &Context) -> bool {
        !context.map.is_data_shard(shard) || self.clean_layout_index == context.map.get_layout_index()
    }

    pub(crate) fn get_deadline(&self, shard: ShardId, context: &Context) -> Option<Timestamp> {
        (!self.is_complete(shard, context)).then_some(NEXT_TICK)
    }

    pub(crate) fn run_step(&mut self, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<()> {
        if self.is_complete(shard.id, context) || self.step_index.is_some_and(|index| shard.applied.index <= index) {
            return Ok(());
        }
        // It takes neither memory nor disk space. The tail does not show it, so the next step waits for its application.
        if context.map.is_retired(shard.id) && shard.table.has_record_entries() {
            if !std::mem::replace(&mut self.has_proposed_drop, true) {
                tail.update_ledger(&Command::DropRecords, Completion::Nothing);
            }
            return Ok(());
        }
        if !context.memory.uncommitted_requests.is_below_limit()
            || context.memory.must_await_checkpoint()
            || context.iter_shortages(shard.id, SpaceUse::Snapshot).next().is_some()
        {
            return Ok(());
        }
        let (mut writes, bytes_max) = (Memtable::default(), context.memory.memtable_limit / MEMTABLE_SHARE_DIVISOR);
        let has_more = if context.map.is_retired(shard.id) {
            let prefix = keys::get_history_prefix();
            if self.load_count < LOAD_COUNT_MAX
                && (self.next_key.is_empty() || self.next_key.starts_with(&prefix))
                && shard.table.prefetch_range(&prefix, &self.next_key, bytes_max).is_some()
            {
                self.load_count += 1;
                return Ok(());
            }
            self.delete_retired_keys(&mut writes, bytes_max, tail, shard)?
        } else {
            purge_deleted_jobs(&mut writes, bytes_max, tail, shard)?
        };
        (self.step_index, self.load_count, self.step_count) = (Some(shard.applied.index), 0, self.step_count + 1);
        if has_more || !writes.is_empty() {
            tail.propose_relocation(writes, Completion::Nothing, context);
        }
        if !has_more {
            *self = Self { clean_layout_index: context.map.get_layout_index(), ..Self::default() };
        }
        Ok(())
    }

    /// Returns whether more follow. The blocks that a feed retains stay, and its maintenance deletes them.
    fn delete_retired_keys(
        &mut self,
        writes: &mut Memtable,
        bytes_max: usize,
        tail: &Tail,
        shard: &Shard,
    ) -> Result<bool> {
        let first_feed_key = tail.get_feeds().find_lowest_watermark().map(keys::encode_history_successor);
        let is_in_feed = |key: &[u8]| {
            key.starts_with(&keys::get_history_prefix())
                && first_feed_key.as_ref().is_some_and(|first_key| key >= &first_key[..])
        };
        let (first_key, mut has_more) = (self.next_key.clone(), false);
        // In key order.
        for prefix in [keys::get_history_prefix(), keys::get_history_span_prefix(), keys::get_undo_plan_prefix()] {
            if has_more || (first_key > prefix && !first_key.starts_with(&prefix)) {
                continue;
            }
            tail.read(shard).scan(&prefix, &first_key, |key, _| {
                has_more = writes.len() >= KEY_COUNT_MIN && writes.memory_bytes() > bytes_max;
                if has_more || is_in_feed(key) {
                    self.next_key = key.into();
                    return Ok(ControlFlow::Break(()));
                }
                writes.delete(key.into());
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(has_more)
    }
}

/// Returns whether more follows.
fn purge_deleted_jobs(writes: &mut Memtable, bytes_max: usize, tail: &mut Tail, shard: &Shard) -> Result<bool> {
    tail.seal_history();
    let (reader, mut purged_job) = (tail.read(shard), None);
    for prefix in [keys::get_history_span_prefix(), keys::get_retry_origin_prefix()] {
        reader.scan(&prefix, &[], |key, _| {
            let job = JobNumber(keys::decode_first_number(key)?);
            match tail.get_job_flags().has_purge(job) {
                true if prefix == keys::get_history_span_prefix() => purged_job = Some(job),
                true => writes.delete(key.into()),
                false => {}
            }
            Ok(ControlFlow::Continue(()))
        })?;
    }
    // A job without a span stands for the blocks that no job needs.
    let (job, feed_watermark) = (purged_job.unwrap_or(JobNumber(0)), tail.get_feeds().find_lowest_watermark());
    let block_count = purge_history(job, tail.get_history_end(), feed_watermark, writes, bytes_max, &reader)?;
    Ok(purged_job.is_some() || block_count.is_some())
}
