//! Serves a home shard's results to clients that poll for them.
//!
//! Only applied results are read, and the list only grows, so no page needs a quorum. A slow client costs no
//! memory, because results stay in the table until it asks.

use std::ops::{ControlFlow, Range};

use meshvm_protocol::{
    BATCH_BYTES, JobNumber, JobResponse, LAUNCH_PAGE_LENGTH, PageOrigin, ProgramResult, RequestError, Response,
};

use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::io::{RequestId, Timestamp};
use crate::state::{Shard, strip_trace};
use crate::store::{UnpackedCommands, keys};

/// The space, the job and the index.
const RESULT_KEY_OVERHEAD_BYTES: usize = 1 + 2 * size_of::<u64>();

struct Reader {
    request: RequestId,
    job: JobNumber,
    first_index: u64,
    deadline: Timestamp,
}

#[derive(Default)]
pub(crate) struct ResultReaders(Vec<Reader>);

impl ResultReaders {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.0.first().map(|reader| reader.deadline)
    }

    pub(crate) fn add(
        &mut self,
        request: RequestId,
        job: JobNumber,
        first_index: u64,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let reader =
            Reader { request, job, first_index, deadline: context.now + context.map.get_result_poll_timeout() };
        if reader.is_due(shard, context.now)? {
            return reader.answer(shard, context);
        }
        self.0.push(reader);
        Ok(())
    }

    pub(crate) fn answer_due(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        for reader in std::mem::take(&mut self.0) {
            if reader.is_due(shard, context.now)? { reader.answer(shard, context)? } else { self.0.push(reader) }
        }
        Ok(())
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.0.into_iter().map(|reader| reader.request)
    }
}

impl Reader {
    fn is_due(&self, shard: &Shard, now: Timestamp) -> Result<bool> {
        Ok(now >= self.deadline
            || shard.ledger.is_abandoned(self.job)
            || shard.count_results(self.job)? > self.first_index)
    }

    fn answer(self, shard: &Shard, context: &mut Context) -> Result<()> {
        if shard.is_purged(self.job)? {
            context.refuse(self.request, RequestError::JobDeleted);
            return Ok(());
        }
        let (mut results, mut bytes) = (Vec::new(), 0);
        scan_results(self.job, self.first_index, shard, context, |result| {
            bytes += RESULT_KEY_OVERHEAD_BYTES + result.program_id.len() + result.packed_outcome.len();
            results.push(result);
            if bytes < BATCH_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if results.is_empty() && shard.ledger.is_abandoned(self.job) {
            context.refuse(self.request, RequestError::JobAbandoned);
        } else {
            let history = context.get_history_id();
            let receipt = shard.create_receipt(&context.receipt_key, context.founding);
            context.respond(
                self.request,
                Response::Jobs(JobResponse::Results(results, Some(PageOrigin { history, receipt }))),
            );
        }
        Ok(())
    }
}

/// Visits the applied results of `job` from `first_index` on, without their traces. It may end after any result.
pub(super) fn scan_results(
    job: JobNumber,
    first_index: u64,
    shard: &Shard,
    context: &Context,
    mut visit: impl FnMut(ProgramResult) -> ControlFlow<()>,
) -> Result<()> {
    let (mut cache, first_key) = (UnpackedCommands::default(), keys::encode_result(job, first_index, &[]));
    shard.table.read().scan(&keys::encode_result_prefix(job), &first_key, |key, value| {
        let program_id =
            keys::decode_result(key).ok_or_else(|| FatalError::ViolatedInvariant(format!("result key {key:?}")))?;
        let packed_outcome = strip_trace(&value.read_cached(&context.disk.log, &mut cache)?);
        let flow = visit(ProgramResult { program_id: program_id.to_owned(), packed_outcome });
        Ok(if cache.has_reached_page_limit() { ControlFlow::Break(()) } else { flow })
    })
}

/// Results are in the order of completion, so those of later launches may precede those of the first `launched_count`.
/// If the job has later launches, the end is known when all programs that it had at the first request have finished.
pub(crate) fn find_result_end(
    job: JobNumber,
    launched_count: u64,
    pending_serials: Option<Range<u64>>,
    shard: &Shard,
) -> Result<Response> {
    if shard.is_purged(job)? {
        return Ok(Response::Error(RequestError::JobDeleted));
    }
    let progress = shard.read_progress(job)?;
    if progress.launched_count == launched_count || progress.launched_count == progress.finished_count() {
        return Ok(Response::Jobs(JobResponse::ResultEnd {
            end_index: progress.launched_count,
            pending_serials: 0..0,
        }));
    }
    if progress.is_abandoned {
        return Ok(Response::Error(RequestError::JobAbandoned));
    }
    let pending_serials = skip_finished_serials(job, pending_serials.unwrap_or(0..shard.ledger.next_serial), shard)?;
    Ok(Response::Jobs(JobResponse::ResultEnd { end_index: progress.finished_count(), pending_serials }))
}

/// Advances `serials` to the first unfinished program of `job`, or past `LAUNCH_PAGE_LENGTH` programs of other jobs.
fn skip_finished_serials(job: JobNumber, serials: Range<u64>, shard: &Shard) -> Result<Range<u64>> {
    let (mut first_serial, mut key_count) = (serials.end, 0);
    shard.table.read().scan(
        &keys::get_program_id_prefix(),
        &keys::encode_program_id(serials.start),
        |key, value| {
            let serial = keys::decode_first_number(key)?;
            // A launch of format version 1 has no job number, so it may belong to `job`.
            let may_belong_to_job =
                keys::decode_program_id_value(value.expect_inline())?.0.is_none_or(|owner| owner == job);
            key_count += 1;
            if may_belong_to_job || serial >= serials.end || key_count > LAUNCH_PAGE_LENGTH {
                first_serial = serial.min(serials.end);
                return Ok(ControlFlow::Break(()));
            }
            Ok(ControlFlow::Continue(()))
        },
    )?;
    Ok(first_serial..serials.end)
}
