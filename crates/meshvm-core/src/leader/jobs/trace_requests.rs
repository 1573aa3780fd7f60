//! Answers the requests with which a client finds a program and reads its trace.
//!
//! No index exists for this, so programs pay nothing for it. Each request scans a bounded number of keys instead.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{JobNumber, ShardId, StopWait, TraceRequest, TraceResponse, TransferLocation, read_trace};

use crate::codec::decode;
use crate::context::Context;
use crate::error::Result;
use crate::leader::children::answer_tree_request;
use crate::state::link::{get_previous_link, read_trace_change};
use crate::state::{Shard, split_trace};
use crate::store::{LinkId, UnpackedCommands, keys};
use crate::token::{TransferId, TransferKind};

const SCANNED_KEY_COUNT_MAX: u64 = 10_000;
/// Small, because a page is read between the stops of running jobs.
const TRACE_PAGE_BYTES: usize = 256 << 10;
const LISTED_RUNNING_COUNT_MAX: u64 = 10;

pub(crate) fn answer_trace_request(
    job: JobNumber,
    request: TraceRequest,
    describe_wait: impl FnOnce(TransferId) -> StopWait,
    shard: &Shard,
    context: &Context,
) -> Result<TraceResponse> {
    let response = match request {
        TraceRequest::FindUnfinished { program_id, first_serial } => {
            Some(find_unfinished(job, &program_id, first_serial, shard)?)
        }
        TraceRequest::FindResult { program_id, first_index } => {
            find_result(job, &program_id, first_index, shard, context)?
        }
        TraceRequest::FindTransfer { home, serials } => {
            find_transfer(job, home, &serials, shard).map(TraceResponse::Transfer)
        }
        TraceRequest::ReadLink { home, serial, index } => read_link(LinkId { index, home, serial }, shard, context)?,
        TraceRequest::GetLastResultTime => {
            let last_index = shard.read_progress(job)?.finished_count().saturating_sub(1);
            let traces = read_traces(job, last_index, shard, context)?;
            let last_time_us = traces.first().and_then(|(_, trace)| read_trace(trace).last()).map(|(time, _)| time);
            let key = keys::encode_restored_result_time(job);
            let restored_time_us = shard.table.read().get_inline(&key)?.map(decode).transpose()?;
            last_time_us.max(restored_time_us).map(TraceResponse::Time)
        }
        TraceRequest::ReadTraces { first_index } => {
            Some(TraceResponse::Traces(read_traces(job, first_index, shard, context)?))
        }
        TraceRequest::Tree(request) => answer_tree_request(job, request, shard)?,
        TraceRequest::ListRunning => Some(TraceResponse::Running(list_running(job, shard)?)),
        TraceRequest::DescribeWait { source, sequence } => {
            let id = TransferId { source, sequence };
            (!shard.ledger.is_consumed(id)).then(|| TraceResponse::Wait(describe_wait(id)))
        }
    };
    Ok(response.unwrap_or(TraceResponse::NotFound))
}

fn find_unfinished(job: JobNumber, program_id: &str, first_serial: u64, shard: &Shard) -> Result<TraceResponse> {
    let (mut serials, mut next_serial, mut key_count) = (Vec::new(), None, 0);
    if shard.table.read().get(&keys::encode_input_hash(job, program_id))?.is_none() {
        return Ok(TraceResponse::Unfinished { serials, is_queued: false, next_serial });
    }
    shard.table.read().scan(&keys::get_program_id_prefix(), &keys::encode_program_id(first_serial), |key, value| {
        let serial = keys::decode_first_number(key)?;
        key_count += 1;
        if key_count > SCANNED_KEY_COUNT_MAX {
            next_serial = Some(serial);
            return Ok(ControlFlow::Break(()));
        }
        if keys::decode_program_id_value(value.expect_inline())?.1 == program_id {
            serials.push(serial);
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let home_job = shard.ledger.jobs.get(&job);
    let is_queued = home_job.is_some_and(|job| serials.iter().any(|serial| job.queued_serials.contains(serial)));
    Ok(TraceResponse::Unfinished { serials, is_queued, next_serial })
}

fn find_result(
    job: JobNumber,
    program_id: &str,
    first_index: u64,
    shard: &Shard,
    context: &Context,
) -> Result<Option<TraceResponse>> {
    let (mut response, mut index) = (None, first_index);
    shard.table.read().scan(
        &keys::encode_result_prefix(job),
        &keys::encode_result(job, first_index, &[]),
        |key, value| {
            if index - first_index == SCANNED_KEY_COUNT_MAX {
                response = Some(TraceResponse::NextIndex(index));
            } else if keys::decode_result(key) == Some(program_id) {
                let stored = value.read(&context.disk.log)?;
                let (outcome, trace) = split_trace(&stored);
                response = Some(TraceResponse::Finished {
                    packed_outcome: stored.slice_ref(outcome),
                    trace: stored.slice_ref(trace),
                });
            }
            index += 1;
            Ok(if response.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        },
    )?;
    Ok(response)
}

fn read_traces(job: JobNumber, first_index: u64, shard: &Shard, context: &Context) -> Result<Vec<(String, Bytes)>> {
    let (mut traces, mut byte_count, mut cache) = (Vec::new(), 0, UnpackedCommands::default());
    let first_key = keys::encode_result(job, first_index, &[]);
    shard.table.read().scan(&keys::encode_result_prefix(job), &first_key, |key, value| {
        let stored = value.read_cached(&context.disk.log, &mut cache)?;
        traces.extend(keys::decode_result(key).map(|id| (id.to_owned(), stored.slice_ref(split_trace(&stored).1))));
        byte_count += key.len() + stored.len();
        let is_full = byte_count >= TRACE_PAGE_BYTES || cache.has_reached_page_limit();
        Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(traces)
}

/// Visits only the keys of running programs, whose number flow control bounds.
fn list_running(job: JobNumber, shard: &Shard) -> Result<Vec<String>> {
    let mut program_ids = Vec::new();
    for serial in shard.ledger.list_running_serials().into_iter().flatten() {
        if let Some(value) = shard.table.read().get_inline(&keys::encode_program_id(serial))?
            && let (Some(owner), program_id) = keys::decode_program_id_value(value)?
            && owner == job
        {
            program_ids.push(program_id.to_owned());
        }
        if program_ids.len() as u64 == LISTED_RUNNING_COUNT_MAX {
            break;
        }
    }
    Ok(program_ids)
}

fn find_transfer(job: JobNumber, home: ShardId, serials: &[u64], shard: &Shard) -> Option<TransferLocation> {
    let locations = shard.ledger.outbox.unacknowledged.iter().filter_map(|(&(destination, sequence), transfer)| {
        let program = transfer.program;
        let is_match = (program.job, program.home) == (job, home) && serials.contains(&program.serial);
        (is_match && !matches!(transfer.kind, TransferKind::Decision { .. })).then_some(TransferLocation {
            attempt: transfer.attempt,
            stop_index: transfer.stop_index,
            serial: program.serial,
            source: shard.id,
            link_index: transfer.link_index,
            destination,
            sequence,
        })
    });
    locations.max()
}

fn read_link(id: LinkId, shard: &Shard, context: &Context) -> Result<Option<TraceResponse>> {
    let link = shard.table.get_link(id)?.map(|value| value.read(&context.disk.log)).transpose()?;
    Ok(link.and_then(|link| {
        let (kept_bytes, suffix) = read_trace_change(&link)?;
        let previous = get_previous_link(&link).map(|location| (location.shard, location.index));
        Some(TraceResponse::Link { previous, kept_bytes, suffix: link.slice_ref(suffix) })
    }))
}
