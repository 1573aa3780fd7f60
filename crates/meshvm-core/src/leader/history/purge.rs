//! Removes a deleted job from the history.
//!
//! The undo of an older job must still see which records the deleted one has written, so those keys remain until no older
//! job does. A block is reduced to its keys when the last of its jobs is deleted, so it is rewritten at most once.
//! The blocks that a feed retains stay as they are, and `feeds::maintenance` reduces them later.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use meshvm_protocol::{Author, BATCH_BYTES, BlockPosition, HistoryPosition, JobNumber};

use super::scan::BLOCK_OVERHEAD_BYTES;
use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::tail::read_span;
use crate::state::history::{
    HistorySpan, StoredBlock, StoredWrite, decode_commands, encode_block, encode_untracked_command,
};
use crate::store::{Key, Memtable, TableReader, keys};

/// What the jobs need of the history. One that is being purged needs nothing.
pub(crate) struct HistoryNeeds {
    /// The first key of each job.
    pub first_keys: BTreeMap<JobNumber, Key>,
    /// The least of these.
    pub first_needed_key: Option<Key>,
}

impl HistoryNeeds {
    pub(crate) fn read(excluded_job: Option<JobNumber>, reader: &TableReader<'_>) -> Result<Self> {
        let mut first_keys = BTreeMap::new();
        reader.scan(&keys::get_history_span_prefix(), &[], |key, value| {
            let (span, job): (HistorySpan, _) =
                (decode(value.expect_inline())?, JobNumber(keys::decode_first_number(key)?));
            if Some(job) != excluded_job && !span.is_purging {
                first_keys.insert(job, span.first_key);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(Self { first_needed_key: first_keys.values().min().cloned(), first_keys })
    }

    fn needs_keys(&self, block_key: &[u8]) -> bool {
        self.first_needed_key.as_ref().is_some_and(|first_key| block_key >= &first_key[..])
    }

    /// Deletes the block with `key` and `value`, or its values, unless a job needs them. Returns the unpacked bytes.
    pub(crate) fn reduce_block(&self, key: &[u8], value: &[u8], writes: &mut Memtable) -> Result<usize> {
        let block = StoredBlock::parse(value)?;
        if !self.needs_keys(key) {
            writes.delete(key.into());
        } else if !block.jobs.iter().any(|job| self.first_keys.contains_key(job)) {
            let commands = block.unpack()?;
            writes.put(key.into(), strip_values(&commands)?[..].into());
            return Ok(commands.len());
        }
        Ok(0)
    }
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
    feed_watermark: Option<BlockPosition>,
    writes: &mut Memtable,
    bytes_max: usize,
    reader: &TableReader<'_>,
) -> Result<Option<usize>> {
    /// With a tiny memory budget, each part waits for a checkpoint, and a job can have a block for each of its stops.
    const BLOCK_COUNT_MIN: usize = 256;
    let needs = HistoryNeeds::read(Some(job), reader)?;
    let mut span = match read_span(job, reader)? {
        Some(span) => span,
        // A restore also brings the keys of deleted jobs to shards on which no job of the backup has written.
        None if needs.first_keys.is_empty() => {
            HistorySpan::extend(None, keys::get_history_prefix(), keys::get_history_prefix())
        }
        None => return Ok(None),
    };
    // A span is extended in advance, but the job writes no more.
    span.last_key = span.last_key.min(keys::encode_history(history_end));
    let is_needed = |key: &[u8]| needs.needs_keys(key);
    let first_feed_key = feed_watermark.map(keys::encode_history_successor);
    if !span.is_purging && !is_needed(&span.first_key) {
        span.first_key = keys::get_history_prefix();
    }
    let (mut block_count, mut read_bytes, mut next_key) = (0, 0, None);
    reader.scan(&keys::get_history_prefix(), &span.first_key, |key, value| {
        let is_in_feed = first_feed_key.as_ref().is_some_and(|first_key| key >= &first_key[..]);
        if is_in_feed || (is_needed(key) && key > &span.last_key[..]) {
            return Ok(ControlFlow::Break(()));
        }
        if read_bytes > BATCH_BYTES || (block_count >= BLOCK_COUNT_MIN && writes.memory_bytes() > bytes_max) {
            next_key = Some(Key::from_slice(key));
            return Ok(ControlFlow::Break(()));
        }
        let block = StoredBlock::parse(value.expect_inline())?;
        block_count += 1;
        read_bytes += BLOCK_OVERHEAD_BYTES + value.expect_inline().len();
        if !is_needed(key) || block.jobs.contains(&job) {
            read_bytes += needs.reduce_block(key, value.expect_inline(), writes)?;
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let rest = next_key.map(|first_key| encode(&HistorySpan { first_key, is_purging: true, ..span }));
    writes.write(&keys::encode_history_span(job), rest.as_deref());
    Ok(rest.map(|_| block_count))
}
