//! Dispatches clients' requests to a shard, with one module per subsystem.
//!
//! The leader decides each request against its uncommitted tail and answers when the tail is committed up to that
//! point. So even a read or a refusal is confirmed by a quorum, and a zombie leader answers nothing.

mod catalog;
mod feeds;
mod jobs;
mod operations;
mod records;
mod resharding;

use meshvm_protocol::{JobRequest, OperationRequest, RecordRequest, RequestError, Response, ShardId, ShardRequest};

pub(crate) use self::resharding::ReshardState;
use super::Leader;
use super::export::{check_catalog_fence, get_or_create_catalog_id};
use super::failure::{Failure, create_invalid_failure};
use super::services::LeaderServices;
use crate::context::Context;
use crate::error::{FatalError, create_busy_error};
use crate::io::RequestId;
use crate::state::Shard;

/// The conditions under which a request gets `Busy` before its subsystem sees it.
#[derive(Clone, Copy, Default)]
struct Admission {
    /// The request must wait while the shard is starting a cut.
    awaits_cut_start: bool,
    /// The request must wait while the node's log or its checkpoint is behind.
    awaits_disk: bool,
}

impl Admission {
    /// For a request that reads or writes what a cut covers.
    const DATA_ACCESS: Self = Self { awaits_cut_start: true, awaits_disk: true };
    const CUT_START: Self = Self { awaits_cut_start: true, awaits_disk: false };
    const DISK: Self = Self { awaits_cut_start: false, awaits_disk: true };
}

impl Leader {
    pub(crate) fn handle_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), FatalError> {
        self.decide_request(id, request, services, shard, context)
            .or_else(|failure| self.tail.report_failure(id, failure, context))
    }

    /// Sends `response` once a quorum has confirmed this leader.
    pub(crate) fn respond_after_commit(&mut self, id: RequestId, response: Response, context: &Context) {
        self.tail.respond_after_commit(id, response, 0, context);
    }

    fn decide_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if let ShardRequest::Fenced(fenced) = request {
            check_catalog_fence(&fenced, &mut self.tail, shard, context)?;
            return self.decide_request(id, fenced.request, services, shard, context);
        }
        if let ShardRequest::InFounding(founding, request) = request {
            if Some(founding) != context.founding {
                return Err(Failure::Confirmed(RequestError::CatalogReplaced));
            }
            return self.decide_request(id, *request, services, shard, context);
        }
        if let (ShardRequest::GetFoundingId, Some(founding)) = (&request, context.founding) {
            context.respond(id, Response::FoundingId(founding));
            return Ok(());
        }
        self.admit_during_reshard(&request, shard, context)?;
        self.admit_request(&request, shard, context)?;
        let is_metadata_shard = shard.id == ShardId::METADATA;
        match request {
            ShardRequest::Operations(request) => self.handle_operation_request(id, request, shard, context),
            ShardRequest::Feeds(request) => self.handle_feed_request(id, request, shard, context),
            ShardRequest::HoldLayout(hold_id) => {
                self.layout_holds.retain(|_, expiry| *expiry > context.now);
                self.layout_holds.insert(hold_id, context.now + meshvm_protocol::LAYOUT_HOLD_DURATION);
                context.respond(id, Response::Done);
                Ok(())
            }
            ShardRequest::ReleaseLayout(hold_id) => {
                self.layout_holds.remove(&hold_id);
                context.respond(id, Response::Done);
                Ok(())
            }
            ShardRequest::GetCatalogId if is_metadata_shard => {
                let response = Response::CatalogId(get_or_create_catalog_id(&mut self.tail, shard, context)?);
                self.tail.respond_after_commit(id, response, 0, context);
                Ok(())
            }
            ShardRequest::Catalog(request) if is_metadata_shard => {
                self.handle_catalog_request(id, request, shard, context)
            }
            ShardRequest::Jobs(JobRequest::GetJobDefinition { job }) if is_metadata_shard => {
                self.handle_definition_request(id, job, shard, context)
            }
            ShardRequest::Records(request @ RecordRequest::FenceWriter(_)) => {
                self.handle_record_request(id, request, shard, context)
            }
            _ if is_metadata_shard => {
                Err(create_invalid_failure("the metadata shard holds only the job catalog".to_owned()))
            }
            ShardRequest::Jobs(request) => self.handle_job_request(id, request, services, shard, context),
            ShardRequest::Records(request) => self.handle_record_request(id, request, shard, context),
            _ => Err(create_invalid_failure(format!("shard {} does not hold the job catalog", shard.id))),
        }
    }

    fn admit_request(&self, request: &ShardRequest, shard: &Shard, context: &Context) -> Result<(), Failure> {
        let admission = match request {
            ShardRequest::Jobs(request) => jobs::get_admission(request),
            ShardRequest::Records(request) => records::get_admission(request),
            ShardRequest::Operations(request) => operations::get_admission(request),
            ShardRequest::Feeds(request) => feeds::get_admission(request),
            _ => Admission::default(),
        };
        let is_catalog_access =
            shard.id == ShardId::METADATA && !matches!(request, ShardRequest::Operations(OperationRequest::Cut(..)));
        if (admission.awaits_cut_start || is_catalog_access) && self.tail.get_cuts().is_starting() {
            return Err(Failure::Immediate(create_busy_error("an export is starting")));
        }
        let is_disk_behind =
            || !context.memory.uncommitted_requests.is_below_limit() || context.memory.must_await_checkpoint();
        if admission.awaits_disk && is_disk_behind() {
            return Err(Failure::Immediate(create_busy_error(format!(
                "node {} is waiting for its disk",
                context.node
            ))));
        }
        Ok(())
    }
}
