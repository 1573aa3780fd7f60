//! Pages of the history, for `job changes` and for backups.

use std::collections::hash_map::Entry;
use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{
    Author, BATCH_BYTES, HistoryBlock, HistoryPosition, JobNumber, NAME_BYTES_MAX, ProgramIdBlock, ProgramReference,
    WriteEffect,
};
use rustc_hash::FxHashMap;

use super::purge::HistoryNeeds;
use super::scan::{HistoryCursor, HistoryScan, check_decisions_arrived, find_key_range};
use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::leader::tail::{ShardFeeds, read_span};
use crate::locks::LockTable;
use crate::store::{Key, TableReader, keys};

/// Blocks, and the cursor from which more may follow.
type HistoryPage = (Vec<HistoryBlock>, Option<Bytes>);

fn read_page(
    scan: &HistoryScan<'_>,
    cursor: &[u8],
    cut_clock: Option<u32>,
    reader: &TableReader<'_>,
) -> Result<HistoryPage, Failure> {
    check_length("the cursor", cursor.len(), NAME_BYTES_MAX)?;
    let mut cursor =
        decode(cursor).map_err(|_| create_invalid_failure(format!("{cursor:?} is not a history cursor")))?;
    let (mut blocks, mut block_key) = (Vec::<HistoryBlock>::new(), Key::new());
    let mut existing_jobs = FxHashMap::default();
    let has_more = scan.visit_writes(&mut cursor, reader, |key, position, write| {
        if cut_clock.is_some_and(|clock| write.clock >= clock) {
            return Ok(write.estimate_skip_bytes());
        }
        // A block keeps the values of a deleted job while it has those of another.
        let job = match write.job.map(|job| existing_jobs.entry(job)) {
            None => None,
            Some(Entry::Occupied(entry)) => *entry.get(),
            Some(Entry::Vacant(entry)) => {
                let job = *entry.key();
                *entry.insert(read_span(job, reader)?.map(|_| job))
            }
        };
        let mut expanded = write.expand()?;
        if job != write.job {
            (expanded.author, expanded.effect) = (Author::Other, WriteEffect::Untracked);
        }
        match blocks.last_mut().filter(|block| key == &block_key[..] && block.job == job) {
            Some(block) => block.writes.push(expanded),
            None => {
                blocks.push(HistoryBlock { position, job, writes: vec![expanded] });
                block_key = key.into();
            }
        }
        Ok(write.estimate_bytes())
    })?;
    Ok((blocks, has_more.then(|| encode(&cursor).into())))
}

/// See `HistoryRequest::ReadWrites`.
pub(crate) fn read_writes(
    jobs: &[JobNumber],
    cursor: &[u8],
    is_finished: bool,
    locks: &LockTable,
    reader: &TableReader<'_>,
) -> Result<HistoryPage, Failure> {
    let range = find_key_range(jobs, reader)?;
    if is_finished && cursor.is_empty() {
        check_decisions_arrived(jobs, locks)?;
    }
    let Some(range) = range else { return Ok(HistoryPage::default()) };
    let first_cursor = encode(&HistoryCursor { key: range.start().clone(), write_index: 0 });
    let scan =
        HistoryScan { selection: Some(jobs), end_key: Some(keys::get_successor(range.end())), bytes_max: BATCH_BYTES };
    read_page(&scan, if cursor.is_empty() { &first_cursor } else { cursor }, None, reader)
}

/// Returns about `bytes_max` of the writes that are in the cut at `clock`, all of which precede `end`. The first
/// `cursor` is empty.
pub(crate) fn read_backup_blocks(
    clock: u32,
    end: HistoryPosition,
    cursor: &[u8],
    bytes_max: usize,
    reader: &TableReader<'_>,
) -> Result<HistoryPage, Failure> {
    let scan = HistoryScan { selection: None, end_key: Some(keys::encode_history(end)), bytes_max };
    let mut first_cursor = HistoryCursor::default();
    // The earlier blocks exist only for feeds, of which a backup has just the definitions.
    if cursor.is_empty() && ShardFeeds::read(reader)?.has_data() {
        first_cursor.key =
            HistoryNeeds::read(None, reader)?.first_needed_key.unwrap_or_else(|| keys::encode_history(end));
    }
    let first_cursor = encode(&first_cursor);
    read_page(&scan, if cursor.is_empty() { &first_cursor } else { cursor }, Some(clock), reader)
}

/// A block from before format version 4 ends after its ids.
pub(crate) fn decode_id_block(value: &[u8]) -> Result<ProgramIdBlock> {
    decode(value).or_else(|_| meshvm_protocol::format::decode_as_version(3, || decode(value)))
}

/// See `HistoryRequest::ReadProgramIds`.
pub(crate) fn read_program_ids(
    job: JobNumber,
    start_after: Option<ProgramReference>,
    reader: &TableReader<'_>,
) -> Result<Vec<ProgramIdBlock>> {
    let first_key = start_after.map(|program| keys::get_successor(&keys::encode_program_id_block(job, program)));
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    reader.scan(&keys::encode_program_id_block_prefix(job), &first_key.unwrap_or_default(), |key, value| {
        blocks.push(decode_id_block(value.expect_inline())?);
        byte_count += key.len() + value.expect_inline().len();
        Ok(if byte_count < BATCH_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(blocks)
}
