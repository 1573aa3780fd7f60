//! Removes what a shard stores of a deleted job.
//!
//! Each request deletes a bounded number of keys, and its client repeats it. Deleting all at once would take memory
//! and time in proportion to the job, on every replica.

use std::ops::ControlFlow;

use meshvm_protocol::{BATCH_BYTES, JobNumber, RequestError, Response, SpaceUse};
use rustc_hash::FxHashMap;

use crate::codec::decode;
use crate::context::Context;
use crate::error::{create_busy_error, create_progress_error};
use crate::io::RequestId;
use crate::leader::failure::{Failure, create_quota_failure};
use crate::leader::history::{check_decisions_arrived, purge_history};
use crate::leader::tail::{Completion, Tail};
use crate::locks::LockTable;
use crate::state::{Command, RetainedInput, Shard};
use crate::store::{Key, Memtable, keys, policy};

/// The tombstones of one request take about this part of the memtables' limit.
const MEMTABLE_SHARE_DIVISOR: usize = 32;
/// With a tiny memory budget each request waits for a checkpoint, so smaller batches would make a purge very slow.
const KEY_COUNT_MIN: usize = 64;

/// The scan reads one page of a longer value.
const SCANNED_VALUE_BYTES_MAX: usize = 4096;
/// Of an encoded `RetainedInput::Launch`: its variant and its serial.
const LAUNCH_REFERENCE_BYTES_MAX: usize = 11;

/// A purge that this leader has begun.
#[derive(Default)]
struct Purge {
    /// Saves each request a scan over the tombstones of the previous ones.
    next_key: Key,
    deleted_count: usize,
}

#[derive(Default)]
pub(crate) struct Purger {
    purges: FxHashMap<JobNumber, Purge>,
}

fn report_progress(deleted_count: usize) -> Response {
    Response::Error(create_progress_error(format!("{deleted_count} keys of the job are deleted so far"), deleted_count))
}

impl Purger {
    pub(crate) fn purge_job(
        &mut self,
        request: RequestId,
        job: JobNumber,
        locks: &LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let progress = shard.read_progress(job)?;
        if !shard.ledger.job_flags.is_closed(job) || progress.finished_count() < progress.get_final_result_count() {
            let message = format!("job number {job} is not closed, or has unfinished programs on shard {}", shard.id);
            return Err(Failure::Confirmed(RequestError::Invalid(message)));
        }
        // A later decision would add history that nothing removes.
        check_decisions_arrived(&[job], locks)?;
        // Also before this shard has reached the cut, because the catalog may have logged the deletion after it.
        if tail.get_cuts().includes_jobs() {
            return Err(Failure::Immediate(create_busy_error("a backup is reading the jobs")));
        }
        if !context.memory.checkpoint_lag.has_quota(job) {
            return Err(create_quota_failure(&format!("job number {job}"), context));
        }
        if !context.has_shard_room(shard.id, SpaceUse::Deletion) {
            return Err(Failure::Immediate(create_busy_error("the deletion waits for a replica whose disk is full")));
        }
        // First, so that no client reads a list of results that has gaps.
        tail.update_ledger(&Command::PurgeJob(job), Completion::Nothing);

        let purge = self.purges.remove(&job).unwrap_or_default();
        let (mut deletions, mut next_key) = (Memtable::default(), None);
        let bytes_max = context.limit_deletion_step(shard.id, context.memory.memtable_limit / MEMTABLE_SHARE_DIVISOR);
        // Before the plan of an undo, which a delayed request could otherwise build again.
        tail.seal_history();
        let feed_watermark = tail.get_feeds().find_lowest_watermark();
        let partial_block_count =
            purge_history(job, tail.get_history_end(), feed_watermark, &mut deletions, bytes_max, &tail.read(shard))?;
        if let Some(block_count) = partial_block_count {
            let deleted_count = purge.deleted_count + block_count;
            self.purges.insert(job, Purge { deleted_count, ..purge });
            return Ok(tail.write_and_respond(deletions, request, report_progress(deleted_count), shard, context)?);
        }
        let (reader, mut read_bytes) = (tail.read(shard), 0);
        for prefix in policy::iter_job_prefixes(job, policy::Purge::HomePrefix) {
            reader.scan_keys(&prefix, &purge.next_key, |key, value_bytes| {
                if read_bytes > BATCH_BYTES
                    || (deletions.len() >= KEY_COUNT_MIN && deletions.memory_bytes() > bytes_max)
                {
                    next_key.get_or_insert_with(|| Key::from_slice(key));
                    return Ok(ControlFlow::Break(()));
                }
                deletions.delete(key.into());
                read_bytes += value_bytes.min(SCANNED_VALUE_BYTES_MAX);
                if keys::is_retained_input(key)
                    && value_bytes <= LAUNCH_REFERENCE_BYTES_MAX
                    && let Some(RetainedInput::Launch { serial }) = reader.get_inline(key)?.map(decode).transpose()?
                {
                    deletions.delete(keys::encode_launch_input(serial));
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        drop(reader);
        context.memory.checkpoint_lag.record_writes(job, deletions.len());
        let mut response = Response::Done;
        if let Some(next_key) = next_key {
            let deleted_count = purge.deleted_count + deletions.len();
            self.purges.insert(job, Purge { next_key, deleted_count });
            response = report_progress(deleted_count);
        }
        tail.write_and_respond(deletions, request, response, shard, context)?;
        Ok(())
    }
}
