//! Answers each call with the result of its one program.
//!
//! Results have no index by program id, so other programs pay nothing for calls. A new call examines only later
//! results. A repeated one searches the earlier ones too, newest first.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use meshvm_protocol::{JobNumber, JobResponse, ProgramResult, RequestError, Response};

use crate::context::Context;
use crate::error::Result;
use crate::io::{RequestId, Timestamp};
use crate::state::{Shard, strip_trace};
use crate::store::{UnpackedCommands, keys};

/// The results that one request examines in each direction.
const SEARCHED_COUNT_MAX: u64 = 5000;

pub(crate) struct WaitingCall {
    pub request: RequestId,
    pub job: JobNumber,
    pub program_id: String,
    /// Whether this request has launched the program.
    pub is_new: bool,
    pub searched_indexes: Option<Range<u64>>,
}

/// Calls whose results are not among the first `next_index` of their job.
struct JobCalls {
    next_index: u64,
    deadline: Timestamp,
    requests: BTreeMap<String, Vec<RequestId>>,
}

#[derive(Default)]
pub(crate) struct Calls(BTreeMap<JobNumber, JobCalls>);

impl Calls {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.0.values().map(|calls| calls.deadline).min()
    }

    pub(crate) fn add_call(&mut self, call: WaitingCall, shard: &Shard, context: &mut Context) -> Result<()> {
        let WaitingCall { request, job, program_id, is_new, searched_indexes } = call;
        let result_count = shard.count_results(job)?;
        let old = if is_new { 0..result_count } else { searched_indexes.unwrap_or(result_count..result_count) };
        let searched_indexes = old.start.saturating_sub(SEARCHED_COUNT_MAX)
            ..old.end.saturating_add(SEARCHED_COUNT_MAX).min(result_count).max(old.end);
        for indexes in [old.end..searched_indexes.end, searched_indexes.start..old.start] {
            let results = find_results(job, indexes, |id| id == program_id, shard, context)?;
            if !results.is_empty() {
                context.respond(request, Response::Jobs(JobResponse::Results(results, None)));
                return Ok(());
            }
        }
        if searched_indexes.start > 0 || searched_indexes.end < result_count {
            context.respond(
                request,
                Response::Jobs(JobResponse::CallPending {
                    searched_indexes,
                    continuity_id: context.get_continuity_id(),
                }),
            );
        } else if shard.ledger.is_abandoned(job) {
            context.refuse(request, RequestError::JobAbandoned);
        } else {
            let deadline = context.now + context.map.get_result_poll_timeout();
            let calls = JobCalls { next_index: result_count, deadline, requests: BTreeMap::new() };
            self.0.entry(job).or_insert(calls).requests.entry(program_id).or_default().push(request);
        }
        Ok(())
    }

    pub(crate) fn answer_due(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        for (&job, calls) in &mut self.0 {
            let indexes = std::mem::replace(&mut calls.next_index, shard.count_results(job)?)..calls.next_index;
            for result in find_results(job, indexes, |id| calls.requests.contains_key(id), shard, context)? {
                for request in calls.requests.remove(&result.program_id).unwrap_or_default() {
                    context.respond(request, Response::Jobs(JobResponse::Results(vec![result.clone()], None)));
                }
            }
            if context.now >= calls.deadline {
                for request in std::mem::take(&mut calls.requests).into_values().flatten() {
                    context.respond(
                        request,
                        Response::Jobs(JobResponse::CallPending {
                            searched_indexes: 0..calls.next_index,
                            continuity_id: context.get_continuity_id(),
                        }),
                    );
                }
            }
        }
        self.0.retain(|_, calls| !calls.requests.is_empty());
        Ok(())
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.0.into_values().flat_map(|calls| calls.requests.into_values()).flatten()
    }
}

fn find_results(
    job: JobNumber,
    mut indexes: Range<u64>,
    is_selected: impl Fn(&str) -> bool,
    shard: &Shard,
    context: &Context,
) -> Result<Vec<ProgramResult>> {
    let (mut results, mut cache) = (Vec::new(), UnpackedCommands::default());
    if !indexes.is_empty() {
        let first_key = keys::encode_result(job, indexes.start, &[]);
        shard.table.read().scan(&keys::encode_result_prefix(job), &first_key, |key, value| {
            if let Some(program_id) = keys::decode_result(key).filter(|id| is_selected(id)) {
                let packed_outcome = strip_trace(&value.read_cached(&context.disk.log, &mut cache)?);
                results.push(ProgramResult { program_id: program_id.to_owned(), packed_outcome });
            }
            indexes.start += 1;
            Ok(if indexes.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
    }
    Ok(results)
}
