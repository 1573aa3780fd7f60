//! Answers the requests with which a client opens, reads and closes a consistent cut.

use std::time::Duration;

use meshvm_protocol::{
    BATCH_BYTES, CLUSTER_VERSION_5, CutId, CutRequest, CutStatus, OperationResponse, RequestError, Response, ShardId,
};

use super::job_pages::read_job_page;
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::io::{NEXT_TICK, RequestId, Timestamp};
use crate::leader::failure::{Failure, create_invalid_failure};
use crate::leader::records::{check_cursor, measure_record};
use crate::leader::tail::{Cuts, StoredRestore, Tail, read_cut_page, refuse_during_restore};
use crate::state::Shard;
use crate::token::TransferKind;

/// After this, a read that has found only keys inserted after the cut gets an empty page.
const EMPTY_PAGE_TIMEOUT: Duration = Duration::from_millis(500);

struct PendingRequest {
    request_id: RequestId,
    id: CutId,
    request: CutRequest,
    deadline: Timestamp,
}

/// The reads that continue in the next step. With one page of inserted keys per request, and so per commit, a writer of
/// ascending keys could stay ahead for ever.
#[derive(Default)]
pub(crate) struct CutRequests {
    pending: Vec<PendingRequest>,
    /// `Cuts::inserted_bytes` in the previous step.
    inserted_bytes: usize,
}

impl CutRequests {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.pending.first().map(|_| NEXT_TICK)
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.pending.into_iter().map(|pending| pending.request_id)
    }

    pub(crate) fn handle_request(
        &mut self,
        request_id: RequestId,
        id: CutId,
        request: CutRequest,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let pending = PendingRequest { request_id, id, request, deadline: context.now + EMPTY_PAGE_TIMEOUT };
        self.pending.extend(handle_cut_request(pending, tail, shard, context)?);
        Ok(())
    }

    /// Reads one page, and twice what the previous step has inserted. The reads take turns.
    pub(crate) fn resume_reads(&mut self, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<()> {
        let previous_bytes = std::mem::replace(&mut self.inserted_bytes, tail.get_cuts().inserted_bytes);
        for _ in 0..=2 * (self.inserted_bytes - previous_bytes).div_ceil(BATCH_BYTES) {
            let Some(&PendingRequest { request_id, .. }) = self.pending.first() else { break };
            match handle_cut_request(self.pending.remove(0), tail, shard, context) {
                Ok(pending) => self.pending.extend(pending),
                Err(failure) => tail.report_failure(request_id, failure, context)?,
            }
        }
        Ok(())
    }
}

/// Answers the request, or returns its continuation.
fn handle_cut_request(
    PendingRequest { request_id, id, request, deadline }: PendingRequest,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<Option<PendingRequest>, Failure> {
    let clock = tail.renew_cut(id, request == CutRequest::RenewStalled, context);
    let capacity = tail.get_cuts().check_capacity();
    let mut status = CutStatus {
        clock: tail.get_cuts().clock,
        incarnation: shard.ledger.incarnation,
        is_open: clock.is_some(),
        has_delivered_decisions: false,
        is_full: capacity.is_err(),
        history_end: tail.get_history_end(),
    };
    match (request, clock) {
        (CutRequest::AwaitCapacity, _) if status.is_full => return capacity.map(|()| None),
        (CutRequest::Renew | CutRequest::RenewStalled | CutRequest::AwaitCapacity, _) => {
            context.respond(request_id, Response::Operations(OperationResponse::CutStatus(status)));
            return Ok(None);
        }
        (CutRequest::Read { partition_prefix, start_after, limit }, Some(clock)) if clock <= tail.get_cuts().clock => {
            start_after.iter().try_for_each(check_cursor)?;
            let (records, next) = read_cut_page(&tail.read(shard), clock, &partition_prefix, start_after, limit)?;
            if records.is_empty() && next.is_some() && context.now < deadline {
                let request = CutRequest::Read { partition_prefix, start_after: next, limit };
                return Ok(Some(PendingRequest { request_id, id, request, deadline }));
            }
            let bytes = records.iter().map(measure_record).sum();
            tail.respond_after_commit(
                request_id,
                Response::Operations(OperationResponse::CutPage { records, next }),
                bytes,
                context,
            );
            return Ok(None);
        }
        // A backup reads a shard's jobs after the states of its programs, so this refusal covers those too.
        (CutRequest::ReadJobs(_), _) if context.cluster_version >= CLUSTER_VERSION_5 => {
            return Err(create_invalid_failure(format!(
                "the cluster has version {}, whose jobs a backup of format version 4 cannot hold; upgrade the client",
                context.cluster_version
            )));
        }
        (CutRequest::ReadVersion5Jobs(_), _) if context.cluster_version < CLUSTER_VERSION_5 => {
            let reason = format!("cluster version {CLUSTER_VERSION_5} is not active");
            return Err(Failure::Immediate(create_busy_error(reason)));
        }
        (CutRequest::ReadJobs(cursor) | CutRequest::ReadVersion5Jobs(cursor), Some(clock))
            if tail.get_cuts().has_readable_jobs(id) =>
        {
            let (page, bytes) = read_job_page(clock, cursor, status.history_end, shard, context)?;
            tail.respond_after_commit(
                request_id,
                Response::Operations(OperationResponse::JobPage(page)),
                bytes,
                context,
            );
            return Ok(None);
        }
        (CutRequest::Read { .. } | CutRequest::ReadJobs(_) | CutRequest::ReadVersion5Jobs(_), _) => {
            return Err(Failure::Confirmed(RequestError::CutClosed(shard.id)));
        }
        // Not `Busy`, because the client would wait with the cut open on other shards.
        (CutRequest::Open(..), None) if status.is_full => {}
        (CutRequest::Open(.., incarnation), None) if incarnation < shard.ledger.incarnation => {}
        (CutRequest::Open(settings, scope, _), None) if settings.clock > tail.get_cuts().clock => {
            let is_refused =
                if shard.id == ShardId::METADATA { StoredRestore::is_incomplete } else { StoredRestore::is_loading };
            refuse_during_restore(&tail.read(shard), is_refused)?;
            tail.open_cut(id, settings, scope, context)?;
            status.is_open = true;
        }
        (CutRequest::Start, Some(clock)) => {
            tail.advance_cut_clock(clock, context);
            status.has_delivered_decisions = has_delivered_decisions(shard, clock)?;
        }
        (CutRequest::ReleaseJobs, _) => {
            tail.release_cut_jobs(id, context);
        }
        (CutRequest::Close, _) => {
            tail.close_cut(id, context);
            status.is_open = false;
        }
        (CutRequest::CloseSeries, _) => {
            tail.close_cut_series(id, context);
            status.is_open = false;
        }
        (CutRequest::Open(..) | CutRequest::Start, _) => {}
    }
    tail.respond_after_commit(request_id, Response::Operations(OperationResponse::CutStatus(status)), 0, context);
    Ok(None)
}

/// Whether the shard has committed a clock of at least `clock`, and all decisions before it are acknowledged.
fn has_delivered_decisions(shard: &Shard, clock: u32) -> Result<bool> {
    let mut transfers = shard.ledger.outbox.unacknowledged.values();
    Ok(Cuts::read_committed_clock(shard)? >= clock
        && !transfers
            .any(|transfer| transfer.kind == TransferKind::Decision { commits: true } && transfer.clock < clock))
}
