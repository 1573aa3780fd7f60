//! Dispatches the requests about the programs of a job on a data shard.

use meshvm_protocol::{
    Call, HistoryId, HistoryRequest, HistoryResponse, JobNumber, JobRequest, JobResponse, RequestError, Response,
    SpaceUse, StopWait, UndoMode, UndoRequest,
};

use super::Admission;
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::leader::failure::{Failure, check_disk_space, create_invalid_failure};
use crate::leader::history::{HistoryNeeds, list_incomplete_jobs, read_program_ids, read_writes};
use crate::leader::jobs::{
    LaunchBatch, LaunchOrigin, WaitingCall, answer_trace_request, find_result_end, list_all_retry_origins,
    list_retry_origins, read_combined_values, read_definition, read_id_block, read_launches, read_retained_launches,
    read_unfolded_results, store_id_block, store_retry_origins,
};
use crate::leader::services::LeaderServices;
use crate::leader::tail::Completion;
use crate::state::{Command, Shard};
use crate::store::{Memtable, keys};
use crate::token::TransferId;

pub(super) fn get_admission(request: &JobRequest) -> Admission {
    match request {
        JobRequest::Launch { .. } | JobRequest::Call(_) | JobRequest::History(_) => Admission::DATA_ACCESS,
        JobRequest::CancelJob { .. } | JobRequest::CloseJob { .. } => Admission::CUT_START,
        JobRequest::PurgeJob { .. } | JobRequest::ReadRetainedInputs { .. } | JobRequest::StoreIdBlock(..) => {
            Admission::DISK
        }
        _ => Admission::default(),
    }
}

impl Leader {
    pub(super) fn handle_job_request(
        &mut self,
        id: RequestId,
        request: JobRequest,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        match request {
            JobRequest::Launch { job, definition, launches, run_id, planned_count, confirmed_history } => {
                if let Some(history) = confirmed_history
                    && let Some(response) = self.check_job_confirmation(job, false, history, shard, context)?
                {
                    context.respond(id, response);
                    return Ok(());
                }
                self.get_remote_inputs().expect_programs(planned_count, context);
                let batch = LaunchBatch { job, definition, launches, origin: LaunchOrigin::Run { run_id } };
                self.launcher.handle_launches(Some(id), batch, services, &mut self.tail, shard, context)?;
            }
            JobRequest::Call(call) => self.handle_call(id, *call, services, shard, context)?,
            JobRequest::ReadRetainedInputs { job, program_ids } => {
                let response =
                    Response::Jobs(JobResponse::Inputs(read_retained_launches(job, program_ids, shard, context)?));
                let byte_count = response.estimate_page_bytes();
                self.tail.respond_after_commit(id, response, byte_count, context);
            }
            JobRequest::ReadLaunches { job, selection } => {
                let launches = read_launches(job, selection, &self.tail.read(shard))?;
                let byte_count = launches.iter().map(|launch| size_of_val(launch) + launch.0.len()).sum();
                self.tail.respond_after_commit(
                    id,
                    Response::Jobs(JobResponse::Launches(launches)),
                    byte_count,
                    context,
                );
            }
            JobRequest::GetJobDefinition { job } => {
                let response = read_definition(job, &self.tail.read(shard))?;
                self.tail.respond_after_commit(id, response, 0, context);
            }
            JobRequest::ReadResults { job, first_index } => {
                self.result_readers.add(id, job, first_index, shard, context)?
            }
            JobRequest::ReadCombinedValues { job, start_after } => {
                let response = read_combined_values(job, start_after, shard)?;
                let byte_count = response.estimate_page_bytes();
                self.tail.respond_after_commit(id, response, byte_count, context);
            }
            JobRequest::ReadUnfoldedResults { job, indexes } => {
                let response = read_unfolded_results(job, indexes, shard, context)?;
                let byte_count = response.estimate_page_bytes();
                self.tail.respond_after_commit(id, response, byte_count, context);
            }
            JobRequest::StoreIdBlock(job, address, block) => {
                check_disk_space(shard.id, SpaceUse::Programs, context)?;
                let mut writes = Memtable::default();
                store_id_block((job, address, block), &mut writes, &self.tail)?;
                self.tail.write_and_respond(writes, id, Response::Done, shard, context)?
            }
            JobRequest::ReadIdBlock(job, address) => {
                let response =
                    Response::Jobs(JobResponse::IdBlock(read_id_block(job, address, &self.tail.read(shard))?));
                let byte_count = response.estimate_page_bytes();
                self.tail.respond_after_commit(id, response, byte_count, context);
            }
            JobRequest::FindResultEnd { job, launched_count, pending_serials } => {
                let response = find_result_end(job, launched_count, pending_serials, shard)?;
                self.tail.respond_after_commit(id, response, 0, context);
            }
            JobRequest::GetJobProgress { job } => {
                self.tail.confirm_leadership(Completion::RespondWithProgress(id, job), context);
            }
            JobRequest::Trace(job, request) => {
                let response = answer_trace_request(job, request, |id| self.describe_wait(job, id), shard, context)?;
                context.respond(id, Response::Jobs(JobResponse::Trace(response)));
            }
            JobRequest::History(request) => self.handle_history_request(id, request, shard, context)?,
            JobRequest::RecordRetryOrigins(origins) => {
                let writes = store_retry_origins(&origins, &self.tail)?;
                self.tail.write_and_respond(writes, id, Response::Done, shard, context)?
            }
            JobRequest::ListRetryOrigins { job } => {
                let origins = list_retry_origins(job, shard, &self.tail.read(shard))?;
                self.tail.respond_after_commit(id, Response::Jobs(JobResponse::RetryOrigins(origins)), 0, context);
            }
            JobRequest::ListAllRetryOrigins { job } => {
                let response = list_all_retry_origins(job, shard, &self.tail.read(shard))?;
                self.tail.respond_after_commit(id, Response::Jobs(response), 0, context);
            }
            JobRequest::CancelJob { job } => self.flag_job(id, job, &Command::CancelJob { job, closes: false })?,
            JobRequest::CloseJob { job } => self.flag_job(id, job, &Command::CancelJob { job, closes: true })?,
            JobRequest::SealJob { job } => self.flag_job(id, job, &Command::SealJob(job))?,
            JobRequest::ScheduleJob { job, schedule } => {
                self.flag_job(id, job, &Command::ScheduleJob(job, schedule))?
            }
            JobRequest::PurgeJob { job } => {
                self.purger.purge_job(id, job, &self.participant.locks, &mut self.tail, shard, context)?
            }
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
        let response = Response::Jobs(JobResponse::History(match request {
            HistoryRequest::Undo(request) => {
                if request.mode == UndoMode::Revert {
                    check_disk_space(shard.id, SpaceUse::Programs, context)?;
                }
                return self.undos.handle_request(id, request, locks, tail, shard, context);
            }
            HistoryRequest::ListOtherJobs { job } => {
                tail.seal_history();
                let jobs = HistoryNeeds::read(Some(job), &tail.read(shard))?.first_keys.into_keys().collect();
                HistoryResponse::Jobs { jobs, incomplete_jobs: list_incomplete_jobs(shard)?.into_iter().collect() }
            }
            HistoryRequest::ReadProgramIds { job, start_after } => {
                HistoryResponse::ProgramIds(read_program_ids(job, start_after, &tail.read(shard))?)
            }
            HistoryRequest::ReadWrites { jobs, cursor, is_finished } => {
                tail.seal_history();
                let (blocks, next_cursor) = read_writes(&jobs, &cursor, is_finished, locks, &tail.read(shard))?;
                HistoryResponse::Writes { blocks, next_cursor }
            }
        }));
        let byte_count = response.estimate_page_bytes();
        tail.respond_after_commit(id, response, byte_count, context);
        Ok(())
    }

    /// Returns `UnknownJob` if this home lacks `job`, and the request `lacks_definition` or `history` is not the current one.
    fn check_job_confirmation(
        &self,
        job: JobNumber,
        lacks_definition: bool,
        history: HistoryId,
        shard: &Shard,
        context: &Context,
    ) -> Result<Option<Response>, Failure> {
        // An abandoned job launches nothing in any case.
        let current_history = context.get_history_id().filter(|_| !shard.ledger.is_abandoned(job));
        let may_be_lost = current_history.is_some() && current_history != history;
        let is_unknown = (lacks_definition || may_be_lost)
            && self.tail.read(shard).get(&keys::encode_job_definition(job))?.is_none();
        Ok(is_unknown.then_some(Response::Jobs(JobResponse::UnknownJob { history: current_history })))
    }

    fn handle_call(
        &mut self,
        request: RequestId,
        call: Call,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let has_large_input = call.has_large_input();
        let Call { job, launch, definition, searched_indexes, history, start_timeout } = call;
        if let Some(response) = self.check_job_confirmation(job, definition.is_none(), history, shard, context)? {
            context.respond(request, response);
            return Ok(());
        }
        let program_id = launch.program_id.clone();
        services.call_admission.record_call(job, context.now);
        let batch =
            LaunchBatch { job, definition, launches: vec![launch], origin: LaunchOrigin::Call { start_timeout } };
        if has_large_input {
            return self
                .launcher
                .handle_launches(Some(request), batch, services, &mut self.tail, shard, context)
                .map(drop);
        }
        let is_new = self.launcher.handle_launches(None, batch, services, &mut self.tail, shard, context)? > 0;
        let searched_indexes = searched_indexes.filter(|_| history == context.get_history_id());
        Ok(self.calls.add_call(WaitingCall { request, job, program_id, is_new, searched_indexes }, shard, context)?)
    }

    fn describe_wait(&self, job: JobNumber, id: TransferId) -> StopWait {
        let wait = self.participant.find_lock_wait(id).map(StopWait::Lock).or_else(|| self.executor.describe_wait(id));
        match wait.unwrap_or_else(|| self.custody.inbox.describe_wait(id)) {
            StopWait::Delivery if self.tail.get_job_flags().is_paused(job) => StopWait::Resume,
            wait => wait,
        }
    }

    fn flag_job(&mut self, id: RequestId, job: JobNumber, command: &Command<'_>) -> Result<(), Failure> {
        if job.0 == u64::MAX {
            return Err(create_invalid_failure(format!("{job} is not a job number")));
        }
        self.tail.update_ledger(command, Completion::RespondWithProgress(id, job));
        Ok(())
    }
}
