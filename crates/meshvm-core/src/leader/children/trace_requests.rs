//! Answers the requests with which a client reads the traces of a tree. Each examines a bounded number of keys.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use meshvm_protocol::{
    ChildRange, ChildSummary, JobNumber, NAME_BYTES_MAX, ProgramPath, Status, StopExit, TraceResponse, TreeRequest,
    read_trace,
};
use meshvm_vm::limits::CHILD_DEPTH_MAX;

use super::stored::{ChildResult, ParkedState, StoredFork, scan_child_results};
use crate::codec::decode;
use crate::error::Result;
use crate::state::{Shard, split_trace};
use crate::store::keys;
use crate::token::ProgramKey;

const LISTED_CHILD_COUNT_MAX: usize = 100;
const SCANNED_KEY_COUNT_MAX: usize = 10_000;
/// Small, because a page is read between the stops of running jobs.
const PAGE_BYTES: usize = 256 << 10;

pub(crate) fn answer_tree_request(
    job: JobNumber,
    request: TreeRequest,
    shard: &Shard,
) -> Result<Option<TraceResponse>> {
    let is_valid = |path: &ProgramPath| path.root_id.len() <= NAME_BYTES_MAX && path.positions.len() <= CHILD_DEPTH_MAX;
    match request {
        TreeRequest::FindChild(child) if is_valid(&child) => find_child(job, &child, shard),
        TreeRequest::FindParked { serials } => {
            let mut parents = serials.into_iter().map(|serial| ProgramKey { job, home: shard.id, serial });
            let parked = parents.find_map(|parent| Some((parent, shard.ledger.find_children(parent)?)));
            parked.map(|(parent, serials)| describe_parked(parent, serials, shard)).transpose()
        }
        TreeRequest::ListChildren(parent) if is_valid(&parent) => {
            Ok(Some(TraceResponse::Children(list_children(job, &parent, shard)?)))
        }
        TreeRequest::ReadChildTraces { start_after } if start_after.as_ref().is_none_or(is_valid) => {
            let last_key = start_after.map(|child| keys::encode_child_result(job, &child)).unwrap_or_default();
            let (prefix, mut traces, mut byte_count) = (keys::encode_job_child_result_prefix(job), Vec::new(), 0);
            scan_child_results(&prefix, &keys::get_successor(&last_key), shard, |child, stored| {
                let trace = Bytes::copy_from_slice(split_trace(stored.result.0).1);
                byte_count += child.root_id.len() + stored.result.0.len();
                traces.push((child, trace));
                Ok(if byte_count < PAGE_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            })?;
            Ok(Some(TraceResponse::ChildTraces(traces)))
        }
        _ => Ok(None),
    }
}

/// Returns the children for which `parent` is waiting, and their serials. Flow control bounds the parked parents.
fn find_fork(job: JobNumber, parent: &ProgramPath, shard: &Shard) -> Result<Option<(ChildRange, Range<u64>)>> {
    for (serial, serials) in shard.ledger.forks.get(&job).into_iter().flat_map(|forks| forks.iter_parents()) {
        let children = StoredFork::read(ProgramKey { job, home: shard.id, serial }, shard)?.children;
        if children.parent == *parent {
            return Ok(Some((children, serials)));
        }
    }
    Ok(None)
}

fn find_child(job: JobNumber, child: &ProgramPath, shard: &Shard) -> Result<Option<TraceResponse>> {
    if let Some(value) = shard.table.read().get_inline(&keys::encode_child_result(job, child))? {
        let (outcome, trace) = split_trace(decode::<ChildResult>(value)?.result.0);
        let [packed_outcome, trace] = [outcome, trace].map(Bytes::copy_from_slice);
        return Ok(Some(TraceResponse::Finished { packed_outcome, trace }));
    }
    let (Some(parent), Some(position)) = (child.get_parent(), child.positions.last()) else { return Ok(None) };
    let fork = find_fork(job, &parent, shard)?.filter(|(children, _)| {
        children.call_index == position.call_index && position.item_index < children.child_count
    });
    Ok(fork.map(|(_, serials)| {
        let serial = serials.start + u64::from(position.item_index);
        let is_queued = shard.ledger.forks[&job].is_queued(serial);
        TraceResponse::Unfinished { serials: vec![serial], is_queued, next_serial: None }
    }))
}

fn describe_parked(parent: ProgramKey, serials: Range<u64>, shard: &Shard) -> Result<TraceResponse> {
    Ok(TraceResponse::Parked {
        trace: Bytes::copy_from_slice(ParkedState::read(parent, shard)?.trace.0),
        child_count: StoredFork::read(parent, shard)?.children.child_count,
        unfinished_count: shard.ledger.finished_serials.gaps(&serials).map(|gap| gap.end - gap.start).sum::<u64>()
            as u32,
    })
}

/// Selects the children that have not completed, and then the first ones.
fn list_children(job: JobNumber, parent: &ProgramPath, shard: &Shard) -> Result<Vec<ChildSummary>> {
    let (mut unsuccessful, mut completed, mut key_count) = (Vec::new(), Vec::new(), 0);
    scan_child_results(&keys::encode_child_result_prefix(job, parent), &[], shard, |mut child, stored| {
        let summaries = if stored.status == Status::Completed { &mut completed } else { &mut unsuccessful };
        if let Some(position) = child.positions.pop().filter(|_| summaries.len() < LISTED_CHILD_COUNT_MAX) {
            let (outcome, mut entries) = (stored.unpack_outcome()?, read_trace(split_trace(stored.result.0).1));
            summaries.push(ChildSummary {
                position,
                ending: Some((outcome.status, outcome.usage)),
                error_type: outcome.error.map(|error| error.type_name),
                has_children: entries.any(|(_, entry)| matches!(entry.exit, StopExit::Fork { .. })),
            });
        }
        key_count += 1;
        Ok(if key_count < SCANNED_KEY_COUNT_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    if let Some((children, serials)) = find_fork(job, parent, shard)? {
        let unfinished_serials = shard.ledger.finished_serials.gaps(&serials).flatten();
        unsuccessful.extend(unfinished_serials.take(LISTED_CHILD_COUNT_MAX).map(|serial| ChildSummary {
            position: children.get_position(serial - serials.start),
            ending: None,
            error_type: None,
            has_children: shard.ledger.find_children(ProgramKey { job, home: shard.id, serial }).is_some(),
        }));
    }
    let mut summaries: Vec<_> = unsuccessful.into_iter().chain(completed).take(LISTED_CHILD_COUNT_MAX).collect();
    summaries.sort_by_key(|summary| summary.position);
    Ok(summaries)
}
