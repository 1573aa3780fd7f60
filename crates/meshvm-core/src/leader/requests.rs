//! Dispatches clients' requests to a shard.
//!
//! The leader decides each request against its uncommitted tail and answers when the tail is committed up to that
//! point. So even a read or a refusal is confirmed by a quorum, and a zombie leader answers nothing.

use meshvm_protocol::{CutRequest, JobNumber, Response, ShardId, ShardRequest};

use super::Leader;
use super::export::refuse_during_restore;
use super::failure::{Failure, create_invalid_failure};
use super::jobs::{LaunchBatch, decide_catalog_request, read_definition, read_launches};
use super::records::ImportBatch;
use super::tail::Completion;
use crate::context::Context;
use crate::error::{FatalError, create_busy_error};
use crate::io::RequestId;
use crate::state::{Command, Shard};
use crate::store::Memtable;

/// Keeps every log entry well below the size limit of a message.
pub(super) const REQUEST_BYTES_MAX: usize = 24 << 20;
/// The memory that a pending request takes beyond its data.
pub(super) const REQUEST_OVERHEAD_BYTES: usize = 256;

impl Leader {
    pub(crate) fn handle_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), FatalError> {
        match self.decide_request(id, request, shard, context) {
            Ok(()) => {}
            Err(Failure::Immediate(error)) => context.refuse(id, error),
            Err(Failure::Confirmed(error)) => {
                self.respond_after(Memtable::default(), id, Response::Error(error), 0, context)
            }
            Err(Failure::Fatal(error)) => return Err(error),
        }
        Ok(())
    }

    pub(super) fn respond_after(
        &mut self,
        writes: Memtable,
        id: RequestId,
        response: Response,
        response_bytes: usize,
        context: &Context,
    ) {
        let bytes = REQUEST_OVERHEAD_BYTES + 2 * writes.memory_bytes() + response_bytes;
        let batch = self.proposals.add_writes(writes, Completion::Respond(id, response), context);
        batch.reservations.push(context.memory.uncommitted_requests.reserve(bytes));
    }

    fn decide_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let is_access = matches!(
            request,
            ShardRequest::Launch { .. }
                | ShardRequest::Import { .. }
                | ShardRequest::Merge { .. }
                | ShardRequest::ReadRecords(_)
                | ShardRequest::Restore(..)
        );
        let is_catalog_access = shard.id == ShardId::METADATA && !matches!(request, ShardRequest::Cut(..));
        if (is_access || is_catalog_access) && self.cuts.is_starting() {
            return Err(Failure::Immediate(create_busy_error("an export is starting")));
        }
        let is_bulk = is_access
            || matches!(
                request,
                ShardRequest::Cut(_, CutRequest::Read { .. } | CutRequest::ReadJobs(_)) | ShardRequest::PurgeJob { .. }
            );
        if is_bulk && (!context.memory.uncommitted_requests.is_below_limit() || context.memory.must_await_checkpoint())
        {
            return Err(Failure::Immediate(create_busy_error(format!(
                "node {} is waiting for its disk",
                context.node
            ))));
        }
        match request {
            ShardRequest::Cut(cut, request) => self.handle_cut_request(id, cut, request, shard, context)?,
            ShardRequest::Restore(backup, request) => {
                self.handle_restore_request(id, backup, request, shard, context)?
            }
            request if shard.id == ShardId::METADATA => {
                refuse_during_restore(&self.proposals.read(shard))?;
                let (writes, response) = decide_catalog_request(request, shard, &self.proposals.read(shard))?;
                self.preserve_catalog(&writes, shard, context)?;
                self.respond_after(writes, id, response, 0, context);
            }
            ShardRequest::Launch { job, definition, launches, run_id } => {
                self.handle_launches(id, LaunchBatch { job, definition, launches, run_id }, shard, context)?
            }
            ShardRequest::ReadLaunches { job, selection } => {
                let launches = read_launches(job, selection, &self.proposals.read(shard))?;
                let byte_count = launches.iter().map(|launch| size_of_val(launch) + launch.0.len()).sum();
                self.respond_after(Memtable::default(), id, Response::Launches(launches), byte_count, context);
            }
            ShardRequest::GetJobDefinition { job } => {
                let response = read_definition(job, &self.proposals.read(shard))?;
                self.respond_after(Memtable::default(), id, response, 0, context);
            }
            ShardRequest::ReadResults { job, first_index } => {
                self.result_readers.add(id, job, first_index, shard, context)?
            }
            ShardRequest::GetJobProgress { job } => {
                self.proposals.add_writes(Memtable::default(), Completion::RespondWithProgress(id, job), context);
            }
            ShardRequest::Trace(job, request) => {
                let response = self.answer_trace_request(job, request, shard, context)?;
                context.respond(id, Response::Trace(response));
            }
            ShardRequest::CancelJob { job } => self.cancel_job(id, job, false)?,
            ShardRequest::CloseJob { job } => self.cancel_job(id, job, true)?,
            ShardRequest::PurgeJob { job } => self.purge_job(id, job, shard, context)?,
            ShardRequest::OpenImport { nonce } => self.open_import(id, nonce, shard, context)?,
            ShardRequest::CloseImport { import_id } => self.close_import(id, import_id, context),
            ShardRequest::Import { import_id, batch_index, records } => self.handle_import(
                ImportBatch { request: id, import_id, batch_index, records, is_merge: false },
                shard,
                context,
            )?,
            ShardRequest::Merge { import_id, batch_index, records } => self.handle_import(
                ImportBatch { request: id, import_id, batch_index, records, is_merge: true },
                shard,
                context,
            )?,
            ShardRequest::ReadRecords(query) => self.handle_read(id, query, shard, context)?,
            _ => return Err(create_invalid_failure(format!("shard {} does not hold the job catalog", shard.id))),
        }
        Ok(())
    }

    fn cancel_job(&mut self, id: RequestId, job: JobNumber, closes: bool) -> Result<(), Failure> {
        if job.0 == u64::MAX {
            return Err(create_invalid_failure(format!("{job} is not a job number")));
        }
        self.job_flags.cancel(job, closes);
        self.proposals.open_batch().add(&Command::CancelJob { job, closes }, Completion::RespondWithProgress(id, job));
        Ok(())
    }
}
