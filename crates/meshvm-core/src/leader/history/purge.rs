//! Removes a deleted job from the history.
//!
//! The undo of an older job must still see which records the deleted one has written, so those keys remain until no older
//! job does.

use std::ops::ControlFlow;

use meshvm_protocol::{Author, BATCH_BYTES, JobNumber};

use super::scan::BLOCK_OVERHEAD_BYTES;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::tail::read_span;
use crate::state::history::{HistorySpan, decode_block, encode_untracked_command};
use crate::store::{Key, Memtable, TableReader, UnpackedCommands, keys};

/// Returns the first key of the history that a job other than `job` needs. One that is being purged needs none.
fn find_first_needed_key(job: JobNumber, reader: &TableReader<'_>) -> Result<Option<Key>> {
    let mut first_keys = Vec::new();
    reader.scan(&keys::get_history_span_prefix(), &[], |key, value| {
        let span: HistorySpan = decode(value.expect_inline())?;
        if keys::decode_first_number(key)? != job.0 && !span.is_purging {
            first_keys.push(span.first_key);
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(first_keys.into_iter().min())
}

/// Adds the next part of the purge to `writes`, until they take `bytes_max`. If more parts follow, returns the number
/// of blocks that it has visited.
pub(crate) fn purge_history(
    job: JobNumber,
    writes: &mut Memtable,
    bytes_max: usize,
    reader: &TableReader<'_>,
    context: &Context,
) -> Result<Option<usize>> {
    /// With a tiny memory budget, each part waits for a checkpoint, and a job can have a block for each of its stops.
    const BLOCK_COUNT_MIN: usize = 256;
    let Some(mut span) = read_span(job, reader)? else { return Ok(None) };
    let first_needed_key = find_first_needed_key(job, reader)?;
    let is_needed = |key: &[u8]| first_needed_key.as_ref().is_some_and(|first_key| key >= &first_key[..]);
    if !span.is_purging && !is_needed(&span.first_key) {
        span.first_key = keys::get_history_prefix();
    }
    let (mut block_count, mut read_bytes, mut next_key, mut cache) = (0, 0, None, UnpackedCommands::default());
    reader.scan(&keys::get_history_prefix(), &span.first_key, |key, value| {
        if is_needed(key) && key > &span.last_key[..] {
            return Ok(ControlFlow::Break(()));
        }
        if read_bytes > 4 * BATCH_BYTES || (block_count >= BLOCK_COUNT_MIN && writes.memory_bytes() > bytes_max) {
            next_key = Some(Key::from_slice(key));
            return Ok(ControlFlow::Break(()));
        }
        block_count += 1;
        read_bytes += BLOCK_OVERHEAD_BYTES;
        if !is_needed(key) {
            writes.delete(key.into());
        } else if keys::decode_history(key)?.1 == Some(job) {
            let (block, mut stripped) = (value.read_cached(&context.disk.log, &mut cache)?, Vec::new());
            read_bytes += block.len();
            let written_keys = decode_block(&block)?.into_iter().map(|write| (write.key, write.is_sum()));
            // No backup is open during a purge, so these writes are in all later ones.
            encode_untracked_command(Author::Other, 0, written_keys, &mut stripped);
            writes.put(key.into(), stripped[..].into());
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let rest = next_key.map(|first_key| encode(&HistorySpan { first_key, is_purging: true, ..span }));
    writes.write(&keys::encode_history_span(job), rest.as_deref());
    Ok(rest.map(|_| block_count))
}
