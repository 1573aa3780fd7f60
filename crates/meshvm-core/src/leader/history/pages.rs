//! Pages of the history, for `job changes` and for backups.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{Author, BATCH_BYTES, HistoryBlock, JobNumber, NAME_BYTES_MAX, ProgramIdBlock, ProgramReference};

use super::scan::{HistoryCursor, HistoryScan, check_decisions_arrived, find_key_range};
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::locks::LockTable;
use crate::store::{Key, TableReader, keys};

/// Blocks, and the cursor from which more may follow.
type HistoryPage = (Vec<HistoryBlock>, Option<Bytes>);

fn read_page(
    scan: &HistoryScan<'_>,
    cursor: &[u8],
    cut_clock: Option<u32>,
    reader: &TableReader<'_>,
    context: &Context,
) -> Result<HistoryPage, Failure> {
    check_length("the cursor", cursor.len(), NAME_BYTES_MAX)?;
    let mut cursor =
        decode(cursor).map_err(|_| create_invalid_failure(format!("{cursor:?} is not a history cursor")))?;
    let (mut blocks, mut block_key) = (Vec::<HistoryBlock>::new(), Key::new());
    let has_more = scan.visit_writes(&mut cursor, reader, context, |key, position, job, write| {
        if cut_clock.is_some_and(|clock| write.clock >= clock) {
            return Ok(0);
        }
        match blocks.last_mut().filter(|_| key == &block_key[..]) {
            Some(block) => block.writes.push(write.expand()?),
            None => {
                let job = job.filter(|_| matches!(write.author, Author::Program(_)));
                blocks.push(HistoryBlock { position, job, writes: vec![write.expand()?] });
                block_key = key.into();
            }
        }
        Ok(0)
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
    context: &Context,
) -> Result<HistoryPage, Failure> {
    let range = find_key_range(jobs, reader)?;
    if is_finished && cursor.is_empty() {
        check_decisions_arrived(jobs, locks)?;
    }
    let Some(range) = range else { return Ok(HistoryPage::default()) };
    let first_cursor = encode(&HistoryCursor { key: range.start().clone(), write_index: 0 });
    let scan = HistoryScan { selection: Some((jobs, range.end())), bytes_max: BATCH_BYTES };
    read_page(&scan, if cursor.is_empty() { &first_cursor } else { cursor }, None, reader, context)
}

/// Returns about `bytes_max` of the writes that are in the cut at `clock`. The first `cursor` is empty.
pub(crate) fn read_backup_blocks(
    clock: u32,
    cursor: &[u8],
    bytes_max: usize,
    reader: &TableReader<'_>,
    context: &Context,
) -> Result<HistoryPage, Failure> {
    let (scan, first_cursor) = (HistoryScan { selection: None, bytes_max }, encode(&HistoryCursor::default()));
    read_page(&scan, if cursor.is_empty() { &first_cursor } else { cursor }, Some(clock), reader, context)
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
        blocks.push(decode(value.expect_inline())?);
        byte_count += key.len() + value.expect_inline().len();
        Ok(if byte_count < BATCH_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(blocks)
}
