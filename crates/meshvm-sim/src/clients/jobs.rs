//! The users who run, cancel and delete the jobs of the scenario, and the hostile requests that accompany them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{Either, select, try_join, try_join_all};
use futures::{StreamExt, TryStreamExt};
use meshvm_client::{Client, ClientError, FinishedProgram, Inputs, RunOptions};
use meshvm_protocol::{JobNumber, JobRequest, JobResponse, Launch, RequestError, Response, ShardId, ShardRequest};

use super::command::{Command, CommandError};
use super::{Context, reject_response, run_concurrently};
use crate::history::{ProgramHistory, ReceivedResult};
use crate::violation::{require, violation};
use crate::workload::encode_document;
use crate::{JobEnding, JobPlan, ProgramInput, Violation};

/// A run starts this long before the time of its batch, so that its launches meet the faults that aim at that time.
const RUN_LEAD_TIME: Duration = Duration::from_millis(300);

/// Runs `programs` in the job of `plan`, and returns their results.
pub(super) async fn run_programs<'a>(
    client: &Client,
    plan: &JobPlan,
    programs: impl IntoIterator<Item = &'a ProgramInput>,
) -> Result<Vec<FinishedProgram>, ClientError> {
    let encode_input = |program: &ProgramInput| serde_json::to_vec(program).expect("an input is serializable");
    let inputs = Inputs::from_json(programs.into_iter().map(|program| (program.id.clone(), encode_input(program))))?;
    let options = RunOptions { job_id: Some(plan.name.clone()), rate: plan.rate, ..Default::default() };
    let (mut run, mut results) = (client.start_run(plan.build_definition(), inputs, options).await?, Vec::new());
    while let Some(batch) = run.next_batch().await? {
        results.extend(batch.programs);
    }
    run.finish().await.map(|_| results)
}

impl Context {
    /// Runs the job to its last result, through the crashes of its clients and its planned ending.
    pub(super) async fn run_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        if plan.has_direct_launches {
            return self.run_job_directly(plan).await;
        }
        let batches = plan.batches.iter().map(async |(time, programs)| {
            self.sleep_until(time.saturating_sub(RUN_LEAD_TIME)).await;
            for &crash_time in plan.client_crash_times.iter().filter(|&crash_time| crash_time > time) {
                let (run, crash) = (pin!(self.run_batch(plan, *time, programs)), pin!(self.sleep_until(crash_time)));
                if let Either::Left((result, _)) = select(run, crash).await {
                    result?;
                }
            }
            self.run_batch(plan, *time, programs).await
        });
        try_join(run_concurrently(batches), self.end_job(plan)).await.map(drop)
    }

    /// See [`JobPlan::has_direct_launches`].
    async fn run_job_directly(&self, plan: &JobPlan) -> Result<(), Violation> {
        let create = async |client: Client| client.create_job(&plan.name, plan.build_definition()).await;
        let job = self.prepare_command(format!("create {}", plan.name)).repeat(create).await?.number;
        let requests =
            self.copy_latest_map().data_shards().flat_map(|shard| plan.batches.iter().map(move |batch| (shard, batch)));
        let launches = requests.map(async |(shard, (time, programs))| {
            let programs = self.select_programs(job, shard, programs);
            if programs.is_empty() {
                return Ok(());
            }
            self.sleep_until(*time).await;
            let response = self.send_launches(plan, job, &programs).await;
            if !matches!(response, Response::Jobs(JobResponse::Launched { .. })) {
                return Err(reject_response("Launch", &response));
            }
            let history = ProgramHistory { first_sent_time: *time, is_acknowledged: true, results: Vec::new() };
            self.history.borrow_mut().programs.extend(programs.iter().map(|input| (input.id.clone(), history.clone())));
            Ok(())
        });
        run_concurrently(launches).await?;
        self.check_reported_results(plan.list_programs(), self.read_results(plan).await?)
    }

    /// Records when launches are sent and acknowledged, and the results that the homes send.
    fn record_job_request(&self, _: ShardId, request: &ShardRequest, response: Option<&Response>) {
        let (time, history) = (self.get_time(), &mut *self.history.borrow_mut());
        match (request, response) {
            (ShardRequest::Jobs(JobRequest::Launch { launches, .. }), _) => {
                for launch in launches {
                    let program = ProgramHistory { first_sent_time: time, ..ProgramHistory::default() };
                    history.programs.entry(launch.program_id.clone()).or_insert(program).is_acknowledged |=
                        matches!(response, Some(Response::Jobs(JobResponse::Launched { .. })));
                }
            }
            (
                ShardRequest::Jobs(JobRequest::ReadResults { first_index, .. }),
                Some(Response::Jobs(JobResponse::Results(results, _))),
            ) => {
                for (result, index) in results.iter().zip(*first_index..) {
                    match (history.programs.get_mut(&result.program_id), result.unpack_outcome()) {
                        (Some(program), Ok(outcome)) => program.results.push(ReceivedResult { time, index, outcome }),
                        _ => history.invalid_results.push(result.program_id.clone()),
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns `None` if the job was deleted on purpose.
    fn excuse_deletion<T>(&self, plan: &JobPlan, outcome: Result<T, CommandError>) -> Result<Option<T>, Violation> {
        match outcome {
            Err(CommandError { cause: ClientError::Refused(RequestError::JobDeleted), .. })
                if self.history.borrow().deleted_jobs.contains(&plan.name) =>
            {
                Ok(None)
            }
            outcome => Ok(Some(outcome?)),
        }
    }

    /// Requires that a command has reported the result that the home has sent, once for each of `programs`.
    fn check_reported_results<'a>(
        &self,
        programs: impl IntoIterator<Item = &'a ProgramInput>,
        results: Vec<FinishedProgram>,
    ) -> Result<(), Violation> {
        let (history, result_count) = (self.history.borrow(), results.len());
        let mut outcomes = BTreeMap::from_iter(results.into_iter().map(|result| (result.program_id, result.outcome)));
        require!(outcomes.len() == result_count, OneCorrectResult, "a command repeats one of {:?}", outcomes.keys());
        for ProgramInput { id, .. } in programs {
            let received = history.programs.get(id).and_then(|program| program.results.first());
            let (reported, received) = (outcomes.remove(id), received.map(|result| &result.outcome));
            let is_equal = reported.is_some() && reported.as_ref() == received;
            require!(is_equal, OneCorrectResult, "{id} is reported as {reported:?}, and was received as {received:?}");
        }
        require!(outcomes.is_empty(), OneCorrectResult, "a command also reports {:?}", outcomes.keys());
        Ok(())
    }

    /// Runs `programs`, and checks meanwhile that each home refuses another input for an acknowledged launch.
    async fn run_batch(&self, plan: &JobPlan, time: Duration, programs: &[ProgramInput]) -> Result<(), Violation> {
        let (acknowledgements, acknowledged_launches) = mpsc::unbounded();
        let observe = |shard, request: &ShardRequest, response: Option<&Response>| {
            self.record_job_request(shard, request, response);
            if let ShardRequest::Jobs(JobRequest::Launch { job, launches, .. }) = request
                && let Some(Response::Jobs(JobResponse::Launched { .. })) = response
            {
                acknowledgements.unbounded_send((*job, launches[0].program_id.clone())).ok();
            }
        };
        let run = async {
            let name = format!("run {} at {time:?}", plan.name);
            let get_send_time = |request: &ShardRequest| match request {
                ShardRequest::Jobs(JobRequest::Launch { .. }) => time,
                _ => Duration::ZERO,
            };
            let command =
                Command { get_send_time: &get_send_time, ..self.prepare_command(name) }.with_observer(&observe);
            let outcome = command.repeat(async |client| run_programs(&client, plan, programs).await).await;
            acknowledgements.close_channel();
            self.excuse_deletion(plan, outcome)?
                .map_or(Ok(()), |results| self.check_reported_results(programs, results))
        };
        let conflicts = acknowledged_launches.map(Ok).try_for_each_concurrent(None, async |(job, id)| {
            let program = ProgramInput { id, ..ProgramInput::default() };
            match self.send_launches(plan, job, &[&program]).await {
                Response::Error(RequestError::LaunchConflict(_)) => Ok(()),
                Response::Error(RequestError::JobDeleted)
                    if self.history.borrow().deleted_jobs.contains(&plan.name) =>
                {
                    Ok(())
                }
                response => Err(violation!(NoProgramIsLost, "another input for {} got {response:?}", program.id)),
            }
        });
        try_join(run, conflicts).await.map(drop)
    }

    async fn end_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let Some((time, ending)) = plan.ending else { return Ok(()) };
        self.sleep_until(time).await;
        let command = self.prepare_command(format!("{ending:?} {}", plan.name));
        let job = command.repeat(async |client| client.create_job(&plan.name, plan.build_definition()).await).await?;
        self.history.borrow_mut().cancelled_jobs.insert(plan.name.clone());
        if ending == JobEnding::Delete {
            self.history.borrow_mut().deleted_jobs.insert(plan.name.clone());
            return self.delete_planned_job(plan, job.number).await;
        }
        Ok(command.repeat(async |client| client.cancel_job(&plan.name).await).await.map(drop)?)
    }

    /// Reads the results that the job has.
    async fn read_results(&self, plan: &JobPlan) -> Result<Vec<FinishedProgram>, CommandError> {
        let observe = |shard, request: &_, response: Option<&_>| self.record_job_request(shard, request, response);
        let read = async |client: Client| {
            let (mut stream, mut results) = (client.open_results(&plan.name).await?, Vec::new());
            while let Some(batch) = stream.next_batch().await? {
                results.extend(batch.programs);
            }
            Ok(results)
        };
        self.prepare_command(format!("job results {}", plan.name)).with_observer(&observe).repeat(read).await
    }

    /// Checks that the job has no further launch or result, and deletes it.
    pub(super) async fn retire_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let command = self.prepare_command(format!("job status {}", plan.name));
        let read_status =
            async |client: Client| Ok((client.get_job_status(&plan.name).await?, client.get_job(&plan.name).await?));
        let Some((status, job)) = self.excuse_deletion(plan, command.repeat(read_status).await)? else { return Ok(()) };
        let (counts, expected) = (&status.counts, plan.list_programs().count() as u64);
        let has_counts = (counts.launched_count, counts.finished_count, counts.queued_count) == (expected, expected, 0);
        // Only a run tells the catalog that it has launched everything.
        let is_launched = counts.is_launch_complete || plan.has_direct_launches;
        require!(has_counts && is_launched, OneCorrectResult, "{expected} programs have {status:?}");
        try_join_all(self.copy_latest_map().data_shards().map(|shard| self.check_home_counts(plan, job.number, shard)))
            .await?;
        self.check_reported_results(plan.list_programs(), self.read_results(plan).await?)?;
        self.delete_planned_job(plan, job.number).await
    }

    /// Asks `shard` itself, because `job status` has only totals, and the catalog caches them.
    async fn check_home_counts(&self, plan: &JobPlan, job: JobNumber, shard: ShardId) -> Result<(), Violation> {
        let expected = self.select_programs(job, shard, plan.list_programs()).len() as u64;
        let progress = match self.call_shard(shard, ShardRequest::Jobs(JobRequest::GetJobProgress { job })).await {
            Response::Jobs(JobResponse::JobProgress(progress)) => progress,
            response => return Err(reject_response("GetJobProgress", &response)),
        };
        let counts = (progress.launched_count, progress.finished_count(), progress.queued_count);
        require!(counts == (expected, expected, 0), OneCorrectResult, "{expected} programs have {progress:?}");
        Ok(())
    }

    /// Launches all programs again, which must start none, reads the results that exist, and deletes the job.
    pub(super) async fn retry_abandoned_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let command = self.prepare_command(format!("repeat of {}", plan.name));
        let job = match command.repeat(async |client| client.get_job(&plan.name).await).await {
            Err(CommandError { cause: ClientError::Refused(RequestError::JobNotFound(_)), .. }) => {
                return self.run_forgotten_job(plan).await;
            }
            job => job?.number,
        };
        self.history.borrow_mut().deleted_jobs.insert(plan.name.clone());
        for shard in self.copy_latest_map().data_shards() {
            for (_, programs) in &plan.batches {
                let programs = self.select_programs(job, shard, programs);
                if programs.is_empty() {
                    continue;
                }
                let response = self.send_launches(plan, job, &programs).await;
                let has_started_none = matches!(
                    response,
                    Response::Jobs(JobResponse::Launched { new_count: 0, .. })
                        | Response::Error(RequestError::JobAbandoned | RequestError::JobDeleted)
                );
                require!(has_started_none, WritesApplyOnce, "a launch after the recovery got {response:?}");
            }
        }
        self.excuse_deletion(plan, self.read_results(plan).await)?;
        self.delete_planned_job(plan, job).await
    }

    /// The job is new, or is lost with all its effects. It runs now, and the records must show it once.
    async fn run_forgotten_job(&self, plan: &JobPlan) -> Result<(), Violation> {
        let plan = JobPlan { client_crash_times: Vec::new(), ending: None, ..plan.clone() };
        self.history.borrow_mut().deleted_jobs.remove(&plan.name);
        for program in plan.list_programs() {
            let history = &mut *self.history.borrow_mut();
            if history.programs.remove(&program.id).is_some() {
                history.reads.clear();
            }
        }
        self.run_job(&plan).await?;
        self.retire_job(&plan).await
    }

    /// Returns those of `programs` whose home is `shard`.
    fn select_programs<'a>(
        &self,
        job: JobNumber,
        shard: ShardId,
        programs: impl IntoIterator<Item = &'a ProgramInput>,
    ) -> Vec<&'a ProgramInput> {
        programs
            .into_iter()
            .filter(|program| self.latest_map.borrow().locate_program(job, &program.id) == shard)
            .collect()
    }

    /// Sends `programs`, which have one home, without asking the catalog.
    pub(super) async fn send_launches(&self, plan: &JobPlan, job: JobNumber, programs: &[&ProgramInput]) -> Response {
        let launches =
            programs.iter().map(|program| Launch::new(program.id.clone(), &encode_document(program))).collect();
        let is_acknowledged =
            self.history.borrow().programs.get(&programs[0].id).is_some_and(|program| program.is_acknowledged);
        let (definition, planned_count) = ((!is_acknowledged).then(|| plan.build_definition()), self.planned_count);
        let request = JobRequest::Launch {
            job,
            definition,
            launches,
            run_id: None,
            planned_count,
            confirmed_continuity_id: None,
        };
        let home = self.latest_map.borrow().locate_program(job, &programs[0].id);
        self.call_shard(home, ShardRequest::Jobs(request)).await
    }

    /// Deletes the job, tries to purge it before its last result, and checks that late launches are refused.
    async fn delete_planned_job(&self, plan: &JobPlan, job: JobNumber) -> Result<(), Violation> {
        let (reports, unfinished_shards) = mpsc::unbounded();
        let observe = |shard, request: &ShardRequest, response: Option<&Response>| {
            if let ShardRequest::Jobs(JobRequest::CloseJob { .. }) = request
                && let Some(Response::Jobs(JobResponse::JobProgress(progress))) = response
                && progress.finished_count() < progress.get_final_result_count()
            {
                reports.unbounded_send(shard).ok();
            }
        };
        let deletion = async {
            let command = self.prepare_command(format!("job delete {}", plan.name)).with_observer(&observe);
            let outcome = command.repeat(async |client| client.delete_job(&plan.name).await).await;
            reports.close_channel();
            Ok(outcome?)
        };
        // A shard must refuse this, unless its programs have finished meanwhile.
        let early_purges = unfinished_shards.map(Ok).try_for_each_concurrent(None, async |shard| {
            match self.call_shard(shard, ShardRequest::Jobs(JobRequest::PurgeJob { job })).await {
                Response::Done | Response::Error(RequestError::Invalid(_)) => Ok(()),
                response => Err(reject_response("PurgeJob", &response)),
            }
        });
        try_join(deletion, early_purges).await?;
        let late_launches = self.copy_latest_map().data_shards().map(async |shard| {
            let Some(&program) = self.select_programs(job, shard, plan.list_programs()).first() else { return Ok(()) };
            let response = self.send_launches(plan, job, &[program]).await;
            // A shard may have lost a deletion that the catalog has completed.
            let is_refused = response == Response::Error(RequestError::JobDeleted)
                || (response == Response::Error(RequestError::JobAbandoned) && self.history.borrow().has_recovery);
            require!(is_refused, OneCorrectResult, "a launch of {} after its deletion got {response:?}", program.id);
            Ok(())
        });
        try_join_all(late_launches).await.map(drop)
    }
}
