//! Dispatches clients' requests to a shard.
//!
//! The leader decides each request against its uncommitted tail and answers when the tail is committed up to that
//! point. So even a read or a refusal is confirmed by a quorum, and a zombie leader answers nothing.

use meshvm_protocol::{
    Call, CutRequest, HistoryRequest, HistoryResponse, JobNumber, RequestError, Response, RestoreRequest, ShardId,
    ShardRequest, StopWait, UndoRequest,
};

use super::Leader;
use super::export::{check_catalog_fence, get_or_create_catalog_id, handle_restore_request};
use super::failure::{Failure, create_invalid_failure};
use super::history::{list_other_jobs, read_program_ids, read_writes};
use super::jobs::{
    LaunchBatch, WaitingCall, answer_trace_request, decide_catalog_request, find_result_end, read_definition,
    read_launches, read_retained_launches,
};
use super::records::{ImportBatch, open_import};
use super::services::LeaderServices;
use super::tail::{Completion, StoredRestore, refuse_during_restore};
use crate::context::Context;
use crate::error::{FatalError, create_busy_error};
use crate::io::RequestId;
use crate::state::{Command, Shard};
use crate::store::keys;
use crate::token::TransferId;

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
                return Err(Failure::Confirmed(meshvm_protocol::RequestError::CatalogReplaced));
            }
            return self.decide_request(id, *request, services, shard, context);
        }
        if let (ShardRequest::GetFoundingId, Some(founding)) = (&request, context.founding) {
            context.respond(id, Response::FoundingId(founding));
            return Ok(());
        }
        let is_access = matches!(
            request,
            ShardRequest::Launch { .. }
                | ShardRequest::Call(_)
                | ShardRequest::Import { .. }
                | ShardRequest::Merge { .. }
                | ShardRequest::ConfirmBatch { .. }
                | ShardRequest::ReadRecords(_)
                | ShardRequest::Restore(..)
                | ShardRequest::History(_)
        ) && !matches!(request, ShardRequest::Restore(_, RestoreRequest::GetStatus));
        let is_catalog_access = shard.id == ShardId::METADATA && !matches!(request, ShardRequest::Cut(..));
        let is_cancellation = matches!(request, ShardRequest::CancelJob { .. } | ShardRequest::CloseJob { .. });
        if (is_access || is_catalog_access || is_cancellation) && self.tail.get_cuts().is_starting() {
            return Err(Failure::Immediate(create_busy_error("an export is starting")));
        }
        let is_bulk = is_access
            || matches!(
                request,
                ShardRequest::Cut(_, CutRequest::Read { .. } | CutRequest::ReadJobs(_))
                    | ShardRequest::PurgeJob { .. }
                    | ShardRequest::ReadRetainedInputs { .. }
            );
        if is_bulk && (!context.memory.uncommitted_requests.is_below_limit() || context.memory.must_await_checkpoint())
        {
            return Err(Failure::Immediate(create_busy_error(format!(
                "node {} is waiting for its disk",
                context.node
            ))));
        }
        let is_merge = matches!(request, ShardRequest::Merge { .. });
        match request {
            ShardRequest::Cut(cut, request) => {
                self.cut_requests.handle_request(id, cut, request, &mut self.tail, shard, context)?
            }
            ShardRequest::Restore(backup, request) => {
                handle_restore_request(id, backup, request, &mut self.tail, shard, context)?
            }
            ShardRequest::GetCatalogId if shard.id == ShardId::METADATA => {
                let response = Response::CatalogId(get_or_create_catalog_id(&mut self.tail, shard, context)?);
                self.tail.respond_after_commit(id, response, 0, context);
            }
            request if shard.id == ShardId::METADATA => {
                StoredRestore::check_catalog_request(&self.tail.read(shard), &request)?;
                let (writes, response) = decide_catalog_request(request, shard, &self.tail.read(shard))?;
                self.tail.preserve_catalog(&writes, shard, context)?;
                self.tail.write_and_respond(writes, id, response, shard, context)?;
            }
            ShardRequest::Launch { job, definition, launches, run_id, planned_count } => {
                self.get_remote_inputs().expect_programs(planned_count, context);
                let batch = LaunchBatch { job, definition, launches, run_id };
                self.launcher.handle_launches(Some(id), batch, services, &mut self.tail, shard, context)?;
            }
            ShardRequest::Call(call) => self.handle_call(id, *call, services, shard, context)?,
            ShardRequest::ReadRetainedInputs { job, program_ids } => {
                let response = Response::Inputs(read_retained_launches(job, program_ids, shard, context)?);
                let byte_count = response.estimate_page_bytes();
                self.tail.respond_after_commit(id, response, byte_count, context);
            }
            ShardRequest::ReadLaunches { job, selection } => {
                let launches = read_launches(job, selection, &self.tail.read(shard))?;
                let byte_count = launches.iter().map(|launch| size_of_val(launch) + launch.0.len()).sum();
                self.tail.respond_after_commit(id, Response::Launches(launches), byte_count, context);
            }
            ShardRequest::GetJobDefinition { job } => {
                let response = read_definition(job, &self.tail.read(shard))?;
                self.tail.respond_after_commit(id, response, 0, context);
            }
            ShardRequest::ReadResults { job, first_index } => {
                self.result_readers.add(id, job, first_index, shard, context)?
            }
            ShardRequest::FindResultEnd { job, launched_count, pending_serials } => {
                let response = find_result_end(job, launched_count, pending_serials, shard)?;
                self.tail.respond_after_commit(id, response, 0, context);
            }
            ShardRequest::GetJobProgress { job } => {
                self.tail.confirm_leadership(Completion::RespondWithProgress(id, job), context);
            }
            ShardRequest::Trace(job, request) => {
                let response = answer_trace_request(job, request, |id| self.describe_wait(id), shard, context)?;
                context.respond(id, Response::Trace(response));
            }
            ShardRequest::History(request) => self.handle_history_request(id, request, shard, context)?,
            ShardRequest::CancelJob { job } => self.flag_job(id, job, &Command::CancelJob { job, closes: false })?,
            ShardRequest::CloseJob { job } => self.flag_job(id, job, &Command::CancelJob { job, closes: true })?,
            ShardRequest::SealJob { job } => self.flag_job(id, job, &Command::SealJob(job))?,
            ShardRequest::PurgeJob { job } => {
                self.purger.purge_job(id, job, &self.participant.locks, &mut self.tail, shard, context)?
            }
            ShardRequest::OpenImport { nonce } => {
                refuse_during_restore(&self.tail.read(shard), StoredRestore::is_loading)?;
                open_import(id, nonce, &mut self.tail, shard, context)?
            }
            ShardRequest::CloseImport { import_id } => {
                self.imports.close_import(id, import_id, shard, &mut self.tail, context)?
            }
            ShardRequest::Import { import_id, batch_index, known_index, records }
            | ShardRequest::Merge { import_id, batch_index, known_index, records } => {
                let batch = ImportBatch {
                    request: id,
                    import_id,
                    batch_index,
                    known_index,
                    records,
                    is_merge,
                    refusal_count: 0,
                };
                self.imports.handle_import(batch, &mut self.participant.locks, &mut self.tail, shard, context)?
            }
            ShardRequest::ConfirmBatch { import_id, batch_index, known_index } => {
                match self.imports.take_retained_batch(import_id, batch_index) {
                    Some(batch) => {
                        let batch = ImportBatch { request: id, known_index, ..batch };
                        self.imports.handle_import(
                            batch,
                            &mut self.participant.locks,
                            &mut self.tail,
                            shard,
                            context,
                        )?
                    }
                    None => context.respond(id, Response::BatchMissing),
                }
            }
            ShardRequest::ReadRecords(query) => {
                self.reads.handle_read(id, query, &mut self.participant.locks, &mut self.tail, shard, context)?
            }
            _ => return Err(create_invalid_failure(format!("shard {} does not hold the job catalog", shard.id))),
        }
        Ok(())
    }

    fn handle_history_request(
        &mut self,
        id: RequestId,
        request: HistoryRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        // A recovery can make the catalog forget the deletion.
        if let HistoryRequest::Undo(UndoRequest { jobs, .. }) | HistoryRequest::ReadWrites { jobs, .. } = &request
            && jobs.iter().any(|&job| shard.ledger.job_flags.has_purge(job))
        {
            return Err(Failure::Confirmed(RequestError::JobDeleted));
        }
        let (locks, tail) = (&mut self.participant.locks, &mut self.tail);
        let response = Response::History(match request {
            HistoryRequest::Undo(request) => {
                return self.undos.handle_request(id, request, locks, tail, shard, context);
            }
            HistoryRequest::ListOtherJobs { job } => {
                tail.seal_history();
                HistoryResponse::Jobs(list_other_jobs(job, &tail.read(shard))?.into_keys().collect())
            }
            HistoryRequest::ReadProgramIds { job, start_after } => {
                HistoryResponse::ProgramIds(read_program_ids(job, start_after, &tail.read(shard))?)
            }
            HistoryRequest::ReadWrites { jobs, cursor, is_finished } => {
                tail.seal_history();
                let (blocks, next_cursor) = read_writes(&jobs, &cursor, is_finished, locks, &tail.read(shard))?;
                HistoryResponse::Writes { blocks, next_cursor }
            }
        });
        let byte_count = response.estimate_page_bytes();
        tail.respond_after_commit(id, response, byte_count, context);
        Ok(())
    }

    fn handle_call(
        &mut self,
        request: RequestId,
        Call { job, launch, definition, searched_indexes, history }: Call,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if definition.is_none() && self.tail.read(shard).get(&keys::encode_job_definition(job))?.is_none() {
            context.respond(request, Response::JobDefinition(None));
            return Ok(());
        }
        let program_id = launch.program_id.clone();
        let batch = LaunchBatch { job, definition, launches: vec![launch], run_id: None };
        let is_new = self.launcher.handle_launches(None, batch, services, &mut self.tail, shard, context)? > 0;
        let searched_indexes = searched_indexes.filter(|_| history == context.get_history_id());
        Ok(self.calls.add_call(WaitingCall { request, job, program_id, is_new, searched_indexes }, shard, context)?)
    }

    fn describe_wait(&self, id: TransferId) -> StopWait {
        let wait = self.participant.find_lock_wait(id).map(StopWait::Lock).or_else(|| self.executor.describe_wait(id));
        wait.unwrap_or_else(|| self.custody.inbox.describe_wait(id))
    }

    fn flag_job(&mut self, id: RequestId, job: JobNumber, command: &Command<'_>) -> Result<(), Failure> {
        if job.0 == u64::MAX {
            return Err(create_invalid_failure(format!("{job} is not a job number")));
        }
        self.tail.update_ledger(command, Completion::RespondWithProgress(id, job));
        Ok(())
    }
}
