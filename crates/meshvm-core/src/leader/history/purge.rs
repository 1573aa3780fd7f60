//! Removes a deleted job from the history.
//!
//! The undo of an older job must still see which records the deleted one has written, so those keys remain until no older
//! job does. A block is reduced to its keys when the last of its jobs is deleted, so it is rewritten at most once.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use meshvm_protocol::{Author, BATCH_BYTES, HistoryPosition, JobNumber};

use super::scan::BLOCK_OVERHEAD_BYTES;
use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::tail::read_span;
use crate::state::history::{
    HistorySpan, StoredBlock, StoredWrite, decode_commands, encode_block, encode_untracked_command,
};
use crate::store::{Key, Memtable, TableReader, keys};

/// Returns the first key of each job other than `job` that needs the history. One that is being purged does not.
pub(crate) fn list_other_jobs(job: JobNumber, reader: &TableReader<'_>) -> Result<BTreeMap<JobNumber, Key>> {
    let mut first_keys = BTreeMap::new();
    reader.scan(&keys::get_history_span_prefix(), &[], |key, value| {
        let (span, other_job): (HistorySpan, _) =
            (decode(value.expect_inline())?, JobNumber(keys::decode_first_number(key)?));
        if other_job != job && !span.is_purging {
            first_keys.insert(other_job, span.first_key);
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(first_keys)
}

/// Returns a block that has the keys of `commands`, and no values.
fn strip_values(commands: &[u8]) -> Result<Vec<u8>> {
    let get_author = |write: &StoredWrite<'_>| if write.job.is_some() { Author::Other } else { write.author };
    let mut stripped = Vec::new();
    for writes in decode_commands(commands)?.chunk_by(|first, second| get_author(first) == get_author(second)) {
        let written_keys = writes.iter().map(|write| (write.key, write.is_sum()));
        // No backup is open during a purge, so these writes are in all later ones.
        encode_untracked_command(get_author(&writes[0]), 0, written_keys, &mut stripped);
    }
    Ok(encode_block(&[], &stripped))
}

/// Adds the next part of the purge to `writes`, until they take `bytes_max`. If more parts follow, returns the number
/// of blocks that it has visited.
pub(crate) fn purge_history(
    job: JobNumber,
    history_end: HistoryPosition,
    writes: &mut Memtable,
    bytes_max: usize,
    reader: &TableReader<'_>,
) -> Result<Option<usize>> {
    /// With a tiny memory budget, each part waits for a checkpoint, and a job can have a block for each of its stops.
    const BLOCK_COUNT_MIN: usize = 256;
    let other_jobs = list_other_jobs(job, reader)?;
    let mut span = match read_span(job, reader)? {
        Some(span) => span,
        // A restore also brings the keys of deleted jobs to shards on which no job of the backup has written.
        None if other_jobs.is_empty() => {
            HistorySpan::extend(None, keys::get_history_prefix(), keys::get_history_prefix())
        }
        None => return Ok(None),
    };
    // A span is extended in advance, but the job writes no more.
    span.last_key = span.last_key.min(keys::encode_history(history_end));
    let first_needed_key = other_jobs.values().min();
    let is_needed = |key: &[u8]| first_needed_key.is_some_and(|first_key| key >= &first_key[..]);
    if !span.is_purging && !is_needed(&span.first_key) {
        span.first_key = keys::get_history_prefix();
    }
    let (mut block_count, mut read_bytes, mut next_key) = (0, 0, None);
    reader.scan(&keys::get_history_prefix(), &span.first_key, |key, value| {
        if is_needed(key) && key > &span.last_key[..] {
            return Ok(ControlFlow::Break(()));
        }
        if read_bytes > BATCH_BYTES || (block_count >= BLOCK_COUNT_MIN && writes.memory_bytes() > bytes_max) {
            next_key = Some(Key::from_slice(key));
            return Ok(ControlFlow::Break(()));
        }
        let block = StoredBlock::parse(value.expect_inline())?;
        block_count += 1;
        read_bytes += BLOCK_OVERHEAD_BYTES + value.expect_inline().len();
        if !is_needed(key) {
            writes.delete(key.into());
        } else if block.jobs.contains(&job) && !block.jobs.iter().any(|job| other_jobs.contains_key(job)) {
            let commands = block.unpack()?;
            read_bytes += commands.len();
            writes.put(key.into(), strip_values(&commands)?[..].into());
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let rest = next_key.map(|first_key| encode(&HistorySpan { first_key, is_purging: true, ..span }));
    writes.write(&keys::encode_history_span(job), rest.as_deref());
    Ok(rest.map(|_| block_count))
}
