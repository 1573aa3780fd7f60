//! Reads the history in bounded steps.

use std::ops::{ControlFlow, RangeInclusive};

use meshvm_protocol::{HistoryPosition, JobNumber, RETRY_COUNT_MAX, RequestError};
use serde::{Deserialize, Serialize};

use super::incomplete_jobs::refuse_incomplete_jobs;
use crate::error::{Result, create_progress_error};
use crate::leader::failure::{Failure, create_invalid_failure};
use crate::leader::tail::read_span;
use crate::locks::LockTable;
use crate::state::history::{StoredBlock, StoredWrite, decode_commands};
use crate::store::{Key, TableReader, keys};

/// What a step counts for each block beyond its writes.
pub(super) const BLOCK_OVERHEAD_BYTES: usize = 64;

/// The next write to visit.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HistoryCursor {
    pub key: Key,
    pub write_index: u32,
}

pub(super) struct HistoryScan<'a> {
    /// Selects the writes of these jobs. `None` selects all writes.
    pub selection: Option<&'a [JobNumber]>,
    /// The scan ends before this key.
    pub end_key: Option<Key>,
    pub bytes_max: usize,
}

impl HistoryScan<'_> {
    /// Visits writes in commit order, advances `cursor` past them, and returns whether more follow. `visit` returns what
    /// the write counts toward `bytes_max`.
    pub(super) fn visit_writes(
        &self,
        cursor: &mut HistoryCursor,
        reader: &TableReader<'_>,
        mut visit: impl FnMut(&[u8], HistoryPosition, &StoredWrite<'_>) -> Result<usize>,
    ) -> Result<bool> {
        let (mut byte_count, mut has_more) = (0, false);
        let start = cursor.clone();
        reader.scan(&keys::get_history_prefix(), &start.key, |key, value| {
            if self.end_key.as_ref().is_some_and(|end_key| key >= &end_key[..]) {
                return Ok(ControlFlow::Break(()));
            }
            has_more = byte_count > self.bytes_max;
            if has_more {
                return Ok(ControlFlow::Break(()));
            }
            let (position, block) = (keys::decode_history(key)?, StoredBlock::parse(value.expect_inline())?);
            if self.selection.is_none_or(|jobs| block.jobs.iter().any(|job| jobs.contains(job))) {
                let commands = block.unpack()?;
                let first_index = if key == &start.key[..] { start.write_index } else { 0 };
                for (write_index, write) in (0..).zip(decode_commands(&commands)?).skip(first_index as usize) {
                    if byte_count > self.bytes_max {
                        (*cursor, has_more) = (HistoryCursor { key: key.into(), write_index }, true);
                        return Ok(ControlFlow::Break(()));
                    }
                    if self.selection.is_none_or(|jobs| write.job.is_some_and(|job| jobs.contains(&job))) {
                        let write_index = position.write_index.saturating_add(write_index);
                        byte_count += visit(key, HistoryPosition { write_index, ..position }, &write)?;
                    } else {
                        byte_count += write.estimate_skip_bytes();
                    }
                }
            } else {
                byte_count += value.expect_inline().len();
            }
            byte_count += BLOCK_OVERHEAD_BYTES;
            *cursor = HistoryCursor { key: keys::get_successor(key), write_index: 0 };
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(has_more)
    }
}

/// Returns a range with the keys of all blocks of `jobs`, or `None` if they have written nothing on this shard.
pub(super) fn find_key_range(
    jobs: &[JobNumber],
    reader: &TableReader<'_>,
) -> Result<Option<RangeInclusive<Key>>, Failure> {
    if !(1..=1 + RETRY_COUNT_MAX).contains(&jobs.len()) {
        return Err(create_invalid_failure(format!("{} job numbers are not one job and its retries", jobs.len())));
    }
    refuse_incomplete_jobs(jobs, reader)?;
    let spans: Vec<_> = jobs.iter().filter_map(|&job| read_span(job, reader).transpose()).collect::<Result<_>>()?;
    if spans.iter().any(|span| span.is_purging) {
        return Err(Failure::Confirmed(RequestError::JobDeleted));
    }
    let bounds = spans.iter().map(|span| &span.first_key).min().zip(spans.iter().map(|span| &span.last_key).max());
    Ok(bounds.map(|(first_key, last_key)| first_key.clone()..=last_key.clone()))
}

/// An atomic program has its result before its participants have its writes.
pub(crate) fn check_decisions_arrived(jobs: &[JobNumber], locks: &LockTable) -> Result<(), Failure> {
    match locks.iter_holders().filter(|holder| jobs.contains(&holder.job)).count() {
        0 => Ok(()),
        count => Err(Failure::Immediate(create_progress_error(
            format!("{count} programs of the job still hold locks"),
            count,
        ))),
    }
}
