//! The clients that run, cancel and delete jobs.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join, try_join_all};
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, JobEvent, JobNumber, JobPhase, JobProgress, JobRequest, JobResponse, Launch,
    RequestError, Response, ShardId, ShardRequest,
};

use super::{Context, reject_response};
use crate::history::{ProgramHistory, ReceivedResult};
use crate::violation::{require, violation};
use crate::workload::encode_document;
use crate::{JobEnding, JobPlan, ProgramInput, Violation};

const POLL_INTERVAL_MAX: Duration = Duration::from_millis(300);

/// A job that the metadata shard has numbered.
#[derive(Clone, Copy)]
struct Job<'a> {
    plan: &'a JobPlan,
    number: JobNumber,
}

impl Context {
    /// Runs the job to its last result, through the crashes of its client and its planned ending.
    pub(super) async fn run_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let runner = async {
            for &crash_time in &plan.client_crash_times {
                let (attempt, crash) = (pin!(self.attempt_job(plan)), pin!(self.sleep_until(crash_time)));
                if let Either::Left((result, _)) = select(attempt, crash).await {
                    result?;
                }
            }
            self.attempt_job(plan).await
        };
        try_join(runner, self.end_job(plan)).await.map(drop)
    }

    /// Checks that the job has no further result, deletes it, and retries its launches.
    pub(super) async fn retire_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let Some(job) = self.create_job(plan).await? else { return Ok(()) };
        for shard in self.map.data_shards() {
            let expected = self.select_programs(job, shard, plan.list_programs()).count() as u64;
            let progress =
                self.get_progress(shard, ShardRequest::Jobs(JobRequest::GetJobProgress { job: job.number })).await?;
            let counts = (progress.launched_count, progress.finished_count(), progress.queued_count);
            require!(counts == (expected, expected, 0), OneCorrectResult, "{expected} programs have {progress:?}");
            self.read_results(job, shard).await?;
        }
        self.purge_job(job).await
    }

    /// Launches all programs again, which must start none, reads the results that exist, and deletes the job.
    pub(super) async fn retry_abandoned_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let Response::Catalog(CatalogResponse::Job(record)) = self
            .call_shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetJob { name: plan.name.clone() }))
            .await
        else {
            // The job is new, or is lost with all its effects. It runs now, and the records must show it once.
            let plan = JobPlan { client_crash_times: Vec::new(), ending: None, ..plan.clone() };
            self.history.borrow_mut().deleted_jobs.remove(&plan.name);
            for program in plan.list_programs() {
                let history = &mut *self.history.borrow_mut();
                if history.programs.remove(&program.id).is_some() {
                    history.reads.clear();
                }
            }
            self.run_job(&plan).await?;
            return self.retire_job(&plan).await;
        };
        let job = Job { plan, number: record.number };
        self.history.borrow_mut().deleted_jobs.insert(plan.name.clone());
        for shard in self.map.data_shards() {
            for (_, programs) in &plan.batches {
                let programs: Vec<_> = self.select_programs(job, shard, programs).collect();
                let response = self.send_launches(job, shard, &programs).await;
                let has_started_none = matches!(
                    response,
                    Response::Jobs(JobResponse::Launched { new_count: 0, .. })
                        | Response::Error(RequestError::JobAbandoned | RequestError::JobDeleted)
                );
                require!(has_started_none, WritesApplyOnce, "a launch after the recovery got {response:?}");
            }
            self.read_results(job, shard).await?;
        }
        self.purge_job(job).await
    }

    async fn attempt_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let Some(job) = self.create_job(plan).await? else { return Ok(()) };
        let shards = self.map.data_shards().map(async |shard| {
            let launches = plan.batches.iter().map(async |(time, programs)| {
                self.sleep_until(*time).await;
                self.launch_batch(job, shard, programs).await
            });
            try_join(try_join_all(launches), self.read_results(job, shard)).await
        });
        try_join_all(shards).await.map(drop)
    }

    async fn end_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let Some((time, ending)) = plan.ending else { return Ok(()) };
        self.sleep_until(time).await;
        let Some(job) = self.create_job(plan).await? else { return Ok(()) };
        self.history.borrow_mut().cancelled_jobs.insert(plan.name.clone());
        if ending == JobEnding::Delete {
            self.history.borrow_mut().deleted_jobs.insert(plan.name.clone());
            return self.purge_job(job).await;
        }
        self.advance_job(job, JobPhase::Cancelled).await?;
        let cancel_shard =
            |shard| self.get_progress(shard, ShardRequest::Jobs(JobRequest::CancelJob { job: job.number }));
        try_join_all(self.map.data_shards().map(cancel_shard)).await.map(drop)
    }

    /// Returns `None` if the job was deleted.
    async fn create_job<'a>(&self, plan: &'a JobPlan) -> Result<Option<Job<'a>>, Violation> {
        let (name, definition) = (plan.name.clone(), plan.build_definition());
        let request = ShardRequest::Catalog(CatalogRequest::CreateJob { name, definition, created_at_ms: 0 });
        match self.call_shard(ShardId::METADATA, request).await {
            Response::Catalog(CatalogResponse::Job(record)) if record.phase < JobPhase::Deleting => {
                Ok(Some(Job { plan, number: record.number }))
            }
            response if self.confirms_deletion(plan, &response) => Ok(None),
            response => Err(reject_response("CreateJob", &response)),
        }
    }

    fn confirms_deletion(&self, plan: &JobPlan, response: &Response) -> bool {
        *response == Response::Error(RequestError::JobDeleted)
            && self.history.borrow().deleted_jobs.contains(&plan.name)
    }

    fn select_programs<'a>(
        &self,
        job: Job<'_>,
        shard: ShardId,
        programs: impl IntoIterator<Item = &'a ProgramInput>,
    ) -> impl Iterator<Item = &'a ProgramInput> {
        programs.into_iter().filter(move |program| self.map.locate_program(job.number, &program.id) == shard)
    }

    async fn send_launches(&self, job: Job<'_>, shard: ShardId, programs: &[&ProgramInput]) -> Response {
        let launches =
            programs.iter().map(|program| Launch::new(program.id.clone(), &encode_document(program))).collect();
        let is_acknowledged = |program: &ProgramInput| {
            self.history.borrow().programs.get(&program.id).is_some_and(|program| program.is_acknowledged)
        };
        let has_definition = self.select_programs(job, shard, job.plan.list_programs()).any(is_acknowledged);
        let definition = (!has_definition).then(|| job.plan.build_definition());
        self.call_shard(
            shard,
            ShardRequest::Jobs(JobRequest::Launch {
                job: job.number,
                definition,
                launches,
                run_id: None,
                planned_count: self.planned_count,
            }),
        )
        .await
    }

    /// Launches those of `programs` whose home is `shard`, then checks that the shard refuses another input.
    async fn launch_batch(&self, job: Job<'_>, shard: ShardId, programs: &[ProgramInput]) -> Result<(), Violation> {
        let programs: Vec<_> = self.select_programs(job, shard, programs).collect();
        let Some(&first_program) = programs.first() else { return Ok(()) };
        for program in &programs {
            let history = ProgramHistory { first_sent_time: self.get_time(), ..ProgramHistory::default() };
            self.history.borrow_mut().programs.entry(program.id.clone()).or_insert(history);
        }
        match self.send_launches(job, shard, &programs).await {
            Response::Jobs(JobResponse::Launched { .. }) => {}
            response if self.confirms_deletion(job.plan, &response) => return Ok(()),
            response => return Err(reject_response("Launch", &response)),
        }
        for program in &programs {
            self.history.borrow_mut().programs.entry(program.id.clone()).or_default().is_acknowledged = true;
        }
        let conflicting = ProgramInput { id: first_program.id.clone(), ..ProgramInput::default() };
        match self.send_launches(job, shard, &[&conflicting]).await {
            Response::Error(RequestError::LaunchConflict(_)) => Ok(()),
            response if self.confirms_deletion(job.plan, &response) => Ok(()),
            response => Err(violation!(NoProgramIsLost, "another input for {} got {response:?}", conflicting.id)),
        }
    }

    /// Reads the results of `shard` from the first to the last.
    async fn read_results(&self, job: Job<'_>, shard: ShardId) -> Result<(), Violation> {
        let expected_count = self.select_programs(job, shard, job.plan.list_programs()).count() as u64;
        let mut index = 0;
        while index < expected_count {
            let results = match self
                .call_shard(shard, ShardRequest::Jobs(JobRequest::ReadResults { job: job.number, first_index: index }))
                .await
            {
                Response::Jobs(JobResponse::Results(results, _)) => results,
                response if self.confirms_deletion(job.plan, &response) => break,
                Response::Error(RequestError::JobAbandoned) => break,
                response => return Err(reject_response("ReadResults", &response)),
            };
            if results.is_empty() && self.history.borrow().deleted_jobs.contains(&job.plan.name) {
                break;
            }
            for result in results {
                let outcome = result.unpack_outcome().map_err(|error| violation!(OneCorrectResult, "{error}"))?;
                let mut history = self.history.borrow_mut();
                let program = history.programs.get_mut(&result.program_id);
                let program =
                    program.ok_or(violation!(OneCorrectResult, "{} was never launched", result.program_id))?;
                program.results.push(ReceivedResult { time: self.get_time(), index, outcome });
                index += 1;
            }
        }
        Ok(())
    }

    /// Closes the job on every shard, waits for its results, purges it, and checks that late launches are refused.
    async fn purge_job(&self, job: Job<'_>) -> Result<(), Violation> {
        self.advance_job(job, JobPhase::Deleting).await?;
        let closings = self.map.data_shards().map(async |shard| {
            let mut progress =
                self.get_progress(shard, ShardRequest::Jobs(JobRequest::CloseJob { job: job.number })).await?;
            while progress.finished_count() < progress.get_final_result_count() {
                // The shard must refuse this, unless its programs have finished meanwhile.
                match self.call_shard(shard, ShardRequest::Jobs(JobRequest::PurgeJob { job: job.number })).await {
                    Response::Done | Response::Error(RequestError::Invalid(_)) => {}
                    response => return Err(reject_response("PurgeJob", &response)),
                }
                self.sleep_randomly(POLL_INTERVAL_MAX).await;
                progress =
                    self.get_progress(shard, ShardRequest::Jobs(JobRequest::CloseJob { job: job.number })).await?;
            }
            Ok(())
        });
        try_join_all(closings).await?;
        let purges = self.map.data_shards().map(async |shard| {
            let response = self.call_shard(shard, ShardRequest::Jobs(JobRequest::PurgeJob { job: job.number })).await;
            require!(response == Response::Done, ResponsesAreValid, "PurgeJob was answered with {response:?}");
            let Some(program) = self.select_programs(job, shard, job.plan.list_programs()).next() else {
                return Ok(());
            };
            let response = self.send_launches(job, shard, &[program]).await;
            let is_refused = response == Response::Error(RequestError::JobDeleted);
            require!(is_refused, OneCorrectResult, "a launch of {} after its deletion got {response:?}", program.id);
            Ok(())
        });
        try_join_all(purges).await?;
        self.advance_job(job, JobPhase::Deleted).await
    }

    async fn advance_job(&self, job: Job<'_>, phase: JobPhase) -> Result<(), Violation> {
        let request = ShardRequest::Catalog(CatalogRequest::UpdateJob {
            name: job.plan.name.clone(),
            event: JobEvent::Advance(phase),
        });
        match self.call_shard(ShardId::METADATA, request).await {
            Response::Catalog(CatalogResponse::Job(record)) if record.number == job.number && record.phase >= phase => {
                Ok(())
            }
            // An earlier attempt of this request took effect.
            Response::Error(RequestError::JobDeleted) if phase == JobPhase::Deleted => Ok(()),
            response => Err(reject_response("UpdateJob", &response)),
        }
    }

    pub(super) async fn get_progress(&self, shard: ShardId, request: ShardRequest) -> Result<JobProgress, Violation> {
        match self.call_shard(shard, request.clone()).await {
            Response::Jobs(JobResponse::JobProgress(progress)) => Ok(progress),
            response => Err(reject_response(&format!("{request:?}"), &response)),
        }
    }
}
