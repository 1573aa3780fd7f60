//! Running a job: one program for each input, and one result for each program.

mod backlog;
mod confirmation;
mod heartbeats;
mod launcher;
pub(crate) mod list_launcher;
pub(crate) mod node_launch;
mod sweep_results;
mod throttle;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use futures_util::FutureExt;
use futures_util::future::try_join;
use meshvm_protocol::{
    JobDefinition, JobEvent, JobRecord, JobRequest, RequestError, RunPhase, ShardRequest, SubmissionKey,
};
use rand::Rng;
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::environment::Random;
use crate::jobs::catalog::check_owner;
use crate::jobs::latency::{LatencySample, find_percentile_ms};
use crate::jobs::retry::RetrySelection;
use crate::jobs::run::launcher::{RunState, launch_inputs};
use crate::jobs::run::list_launcher::LaunchSettings;
use crate::jobs::run::node_launch::NodeLaunch;
use crate::jobs::run::sweep_results::SweepResults;
use crate::jobs::run::throttle::Throttle;
use crate::jobs::submission::RecordedSubmission;
use crate::{
    Client, ClientError, Inputs, MissingResults, Result, ResultBatch, ResultCounts, RunOptions, RunPlan, TaskStream,
};

/// Any shard knows whether a job is abandoned. The first answer of this many counts.
const ABANDONMENT_QUERY_COUNT: usize = 64;
/// Another client can create a retry, and then replace its selection until it has recorded its ids.
const REPLAN_COUNT_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunProgress {
    pub acknowledged_count: u64,
    pub result_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RunSummary {
    pub job_id: String,
    pub program_count: u64,
    /// The programs that the cluster did not have before.
    pub new_count: u64,
    /// The programs that have no result, or that a retry has left out, because their outcome is unknown.
    pub unknown_count: u64,
    #[serde(skip)]
    pub missing_results: MissingResults,
    #[serde(flatten)]
    pub counts: ResultCounts,
    /// Since the reading of the inputs began, like the next two.
    pub elapsed_seconds: f64,
    pub first_acknowledgement_seconds: Option<f64>,
    pub last_acknowledgement_seconds: Option<f64>,
    /// From sending a launch to receiving its result; `None` without results.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
}

impl RunSummary {
    pub fn is_success(&self) -> bool {
        self.unknown_count == 0 && self.missing_results == MissingResults::default() && self.counts.is_success()
    }
}

/// A job in progress. Dropping it stops this client's work and leaves the job resumable.
pub struct JobRun {
    pub job: JobRecord,
    /// Whether a run without a job id has taken over an interrupted job.
    pub is_resumed: bool,
    pub program_count: u64,
    is_detached: bool,
    is_launched_by_nodes: bool,
    unknown_count: u64,
    may_lack_calls: bool,
    missing_results: Arc<OnceLock<MissingResults>>,
    ending: RunEnding,
    state: Arc<RunState>,
    batches: TaskStream<ResultBatch>,
    /// Yields no item and ends only in an error.
    heartbeats: TaskStream<()>,
    counts: ResultCounts,
    latencies: LatencySample,
    started_at: Instant,
}

/// The commits that record what a run has reported to its caller.
#[derive(Clone)]
pub struct RunEnding {
    client: Client,
    job_id: String,
    /// `None` if the run names its job.
    owner: Option<u64>,
    is_retry: bool,
    final_phase: RunPhase,
}

impl RunEnding {
    /// Whether the same command executes programs again once the run is released.
    pub fn is_release_irreversible(&self) -> bool {
        self.owner.is_some() || self.is_retry
    }

    /// Lets the same run resume the job although `confirm_delivery` may have succeeded. The caller must report a failure.
    pub async fn revoke_delivery(&self) -> Result<()> {
        let Some(owner) = self.owner else { return Ok(()) };
        self.client.update_job(&self.job_id, JobEvent::RevokeDelivery { owner }).await.map(drop)
    }

    /// Ends a run or retry whose programs are all launched, and whose caller does not read to its end. The same call may
    /// be its repeat or a new one, so it is refused.
    pub async fn discard_results(&self) -> Result<()> {
        if self.is_release_irreversible() {
            self.advance_phase(RunPhase::Delivered).await?;
        }
        Ok(())
    }

    async fn advance_phase(&self, phase: RunPhase) -> Result<JobRecord> {
        self.client.update_job(&self.job_id, JobEvent::AdvanceRun { owner: self.owner, phase }).await
    }
}

impl Client {
    async fn is_job_abandoned(&self, job: &JobRecord) -> Result<bool> {
        // Launches need only their homes, so an unavailable shard must not fail the run of a job that is intact.
        let requests = self.map().data_shards().take(ABANDONMENT_QUERY_COUNT).map(|shard| {
            Box::pin(
                self.collect_progress(vec![shard], ShardRequest::Jobs(JobRequest::GetJobProgress { job: job.number })),
            )
        });
        Ok(futures_util::future::select_ok(requests).await?.0.iter().any(|(_, progress)| progress.is_abandoned))
    }

    /// Creates or resumes the job and launches its programs in the background.
    pub async fn start_run(
        &self,
        definition: JobDefinition,
        inputs: Inputs,
        mut options: RunOptions,
    ) -> Result<JobRun> {
        let numbered_retry = options.numbered_retry.take();
        let mut outcome = self.open_run(RunPlan { definition, inputs, options }).await;
        for request in numbered_retry.iter().cycle().take(REPLAN_COUNT_MAX) {
            let is_overtaken = matches!(outcome, Err(ClientError::Refused(_)))
                && request.number.map(usize::from) <= Some(self.get_job(&request.job_id).await?.retries.len());
            if is_overtaken && let Some(plan) = Box::pin(self.plan_retry(request)).await? {
                outcome = Box::pin(self.open_run(plan)).await;
            }
        }
        outcome
    }

    async fn open_run(&self, RunPlan { definition, mut inputs, mut options }: RunPlan) -> Result<JobRun> {
        if options.is_new_job && (options.job_id.is_some() || options.retry.is_some()) {
            return Err(ClientError::InvalidArgument("a new job can have neither a job id nor a job to retry".into()));
        }
        let (mut unknown_count, mut may_lack_calls) = (0, false);
        if let Some(retry) = &options.retry {
            options.job_id = Some(retry.derive_job_id(options.job_id)?);
            let selection = Box::pin(self.select_failed_inputs(inputs, retry, options.job_id.clone())).await?;
            RetrySelection { inputs, unknown_count, may_lack_calls, .. } = selection;
            options.retry_claim = Some(selection.claim).filter(|_| inputs.count_programs() != Some(0));
        }
        let (started_at, run_id) = (Instant::now() - inputs.read_duration, Random.random());
        let launch_client = self.prepare_fan_out(inputs.count_programs().unwrap_or(u64::MAX));
        let RecordedSubmission { job, definition, submission, is_resumed, is_partial } =
            Box::pin(self.record_submission(run_id, definition, &mut inputs, &options)).await?;
        if is_resumed {
            tracing::warn!("resuming job {}, which was interrupted", job.name);
        }
        if !job.is_abandoned() {
            Box::pin(self.prepare_schedule(&job, options.priority)).await?;
            Box::pin(self.record_retry_origins(job.list_retry_origins())).await?;
        }
        let has_lost_retry =
            !options.is_detached && Box::pin(self.find_lost_retries(&job)).await?.has_replaced_results();
        let (key, mut program_count, mut node_launch) =
            (submission.key, submission.ids.map_or(0, |ids| ids.program_count), None);
        let is_launched_by_nodes = inputs.is_listed_by_nodes();
        if is_launched_by_nodes {
            let (rate, is_detached) = (options.rate, options.is_detached);
            let settings = LaunchSettings { job_id: job.name.clone(), job: job.number, run_id, rate, is_detached };
            let listing = async {
                let launch = node_launch.insert(NodeLaunch::start(self, settings, (&job, &submission), &inputs).await?);
                launch.wait_for_ids(submission).await
            };
            program_count = tokio::select! {
                biased;
                count = Box::pin(listing) => count?,
                error = self.send_launch_heartbeats(&job.name) => return Err(error),
            };
        }
        let (_, mut heartbeats) = TaskStream::new();
        let (client, job_id, owner) = (self.clone(), job.name.clone(), options.job_id.is_none().then_some(run_id));

        let state = Arc::new(RunState {
            planned_count: if options.rate.is_some() { 0 } else { program_count },
            ..RunState::new(launch_client, (&job.name, job.number), run_id, definition)
        });
        let heartbeat_state = state.clone();
        heartbeats.spawn(async move { Err(client.send_heartbeats(&job_id, owner, &heartbeat_state).await) });
        let (mut sender, mut batches) = TaskStream::new();
        state.rollback_checks.attach_to(&mut heartbeats);
        state.rollback_checks.attach_to(&mut batches);
        let (is_retry, missing_results) = (job.retried_job.is_some(), Arc::new(OnceLock::new()));
        let combined_output = (job.combines && !options.is_detached).then(|| sender.clone());
        let reads_results = !options.is_detached && !job.combines;
        if reads_results && (is_retry || !job.retries.is_empty() || has_lost_retry) {
            let (own_sender, own_batches) = mpsc::channel(1);
            batches.spawn(self.clone().send_latest_results(
                job.clone(),
                own_batches,
                std::mem::replace(&mut sender, own_sender),
                missing_results.clone(),
            ));
        }
        // Only the results tell whether the abandoned programs of a job are those of this run.
        let checks_results = options.is_detached && !is_retry && self.is_job_abandoned(&job).await?;
        if checks_results {
            let (own_sender, mut own_batches) = mpsc::channel(1);
            sender = own_sender;
            batches.spawn(async move {
                while own_batches.recv().await.is_some() {}
                Ok(())
            });
        }
        let output = (reads_results || checks_results).then_some(sender);
        let (client, job_id) = (self.clone(), job.retried_job.as_ref().unwrap_or(&job.name).clone());
        let launching = if let Some(launch) = node_launch {
            if let Some(output) = output {
                let id_prefix = inputs.partition_prefix().unwrap_or_default().to_owned();
                let results = SweepResults::new(state.clone(), job.clone(), key, id_prefix, program_count);
                let (client, job_id, state) = (client.clone(), job_id.clone(), state.clone());
                batches.spawn(async move {
                    client.explain_closed_job(&job_id, results.send_results(output).await).await?;
                    state.rollback_checks.verify_receipts().await
                });
            }
            launch.wait_for_launches(state.clone(), program_count).boxed()
        } else {
            let (type_causes, chunks) = (inputs.get_type_causes(), inputs.into_launches(self).into_stream());
            let launching = launch_inputs(state.clone(), chunks, type_causes, options.rate.map(Throttle::new), output);
            let job_id = job_id.clone();
            let launching = async move { client.explain_closed_job(&job_id, launching.await).await };
            try_join(launching, close_when_launched(state.clone(), job.clone(), key, program_count))
                .map(|outcome| outcome.map(drop))
                .boxed()
        };
        let (run, missing) = (state.clone(), missing_results.clone());
        batches.spawn(async move {
            launching.await?;
            let Some(output) = combined_output else { return Ok(()) };
            Box::pin(forward_combined_results(&run, &job_id, output, &missing)).await
        });

        let final_phase = match (is_partial, options.is_detached) {
            (true, _) => RunPhase::Working,
            (false, true) => RunPhase::Detached,
            (false, false) => RunPhase::Released,
        };
        Ok(JobRun {
            ending: RunEnding { client: self.clone(), job_id: job.name.clone(), owner, is_retry, final_phase },
            job,
            is_resumed,
            program_count,
            is_detached: options.is_detached,
            is_launched_by_nodes,
            unknown_count,
            may_lack_calls,
            missing_results,
            state,
            batches,
            heartbeats,
            counts: ResultCounts::default(),
            latencies: LatencySample::default(),
            started_at,
        })
    }
}

impl JobRun {
    /// Waits for more results; `None` when all launches are acknowledged and all results returned. Cancel-safe.
    pub async fn next_batch(&mut self) -> Result<Option<ResultBatch>> {
        let batch = tokio::select! {
            biased;
            batch = self.batches.next() => batch?,
            Err(error) = self.heartbeats.next() => return Err(error),
        };
        if let Some(batch) = &batch {
            self.counts.add_batch(batch);
            for latency in batch.programs.iter().filter_map(|program| program.latency) {
                self.latencies.add_latency(latency);
            }
        }
        Ok(batch)
    }

    /// For a retry whose results replace those of a job, the id of that job.
    pub fn get_job_id(&self) -> &str {
        self.job.retried_job.as_ref().unwrap_or(&self.job.name)
    }

    pub fn get_progress(&self) -> RunProgress {
        RunProgress {
            acknowledged_count: *self.state.acknowledged_count.borrow(),
            result_count: if self.job.combines {
                self.state.received_count.load(Relaxed)
            } else {
                self.counts.result_count
            },
        }
    }

    /// Whether every launch is acknowledged, and the cluster has recorded that.
    pub fn is_launch_complete(&self) -> bool {
        self.state.is_submission_closed.load(Relaxed)
    }

    /// Says what was launched before `error` and how to continue, unless the error does. `None` is an error of the caller.
    pub fn describe_interruption(&self, error: Option<&ClientError>) -> Option<String> {
        let advice = match error {
            Some(
                ClientError::Refused(RequestError::JobDeleted | RequestError::JobUndone) | ClientError::JobTakenOver(_),
            ) => return None,
            Some(ClientError::Refused(_) | ClientError::InvalidFile { .. }) => "see `meshvm job status`",
            _ => "run the same command again to resume",
        };
        let (job_id, acknowledged_count) = (&self.job.name, self.get_progress().acknowledged_count);
        let program_count = self.program_count;
        if acknowledged_count == program_count {
            return Some(format!("job {job_id} stopped with all {program_count} launches acknowledged ({advice})"));
        }
        // The count omits launches in flight and those of an earlier run. The nodes report theirs late, and may still launch.
        let known = match self.is_launched_by_nodes {
            true => format!("before its {program_count} launches were confirmed, but any of them may have run"),
            false => {
                format!("with {acknowledged_count} of {program_count} launches acknowledged, and more may have run")
            }
        };
        Some(format!("job {job_id} stopped {known} ({advice})"))
    }

    /// Ends the run: `summarize`, `confirm_delivery`, then `release`. Call it once the results are stored.
    pub async fn finish(mut self) -> Result<RunSummary> {
        let summary = self.summarize().await?;
        self.confirm_delivery().await?;
        self.release(std::future::pending()).await;
        Ok(summary)
    }

    /// Decides whether the run has succeeded. After an error, the same run resumes this job or is refused. After
    /// success, it starts a new job or is refused. So it neither repeats a failed run nor counts a job twice.
    pub async fn confirm_delivery(&self) -> Result<()> {
        if self.ending.owner.is_none() {
            return Ok(());
        }
        check_owner(self.ending.advance_phase(RunPhase::Delivered).await?, self.ending.owner)
    }

    /// After `confirm_delivery`, lets the same run start a new job. The caller must report success whatever happens, so
    /// a failure, or an `interruption` that is ready first, only logs a warning.
    pub async fn release(&self, interruption: impl Future<Output = ()>) {
        let is_released = tokio::select! {
            biased;
            job = self.ending.advance_phase(self.ending.final_phase) => job.is_ok(),
            () = interruption => false,
        };
        if !is_released {
            tracing::warn!(
                "job {} is complete, but the cluster has not confirmed its release; another run of these inputs may \
                 need --new-job",
                self.job.name
            );
        }
    }

    pub fn get_ending(&self) -> &RunEnding {
        &self.ending
    }

    /// Waits for the end of the run, discarding unread results.
    pub async fn summarize(&mut self) -> Result<RunSummary> {
        while self.next_batch().await?.is_some() {}
        let missing_results = match (&self.job.retried_job, self.is_detached) {
            (Some(job_id), true) => self.ending.client.find_missing_results(job_id).await?,
            (None, true) => MissingResults::default(),
            (_, false) => self.missing_results.get().copied().unwrap_or(MissingResults {
                abandoned_count: self.program_count.saturating_sub(self.counts.result_count),
                ..Default::default()
            }),
        };
        let times = *self.state.acknowledgement_times.lock().unwrap();
        Ok(RunSummary {
            first_acknowledgement_seconds: times.map(|(first, _)| (first - self.started_at).as_secs_f64()),
            last_acknowledgement_seconds: times.map(|(_, last)| (last - self.started_at).as_secs_f64()),
            latency_p50_ms: find_percentile_ms(&mut self.latencies.latencies, 50),
            latency_p99_ms: find_percentile_ms(&mut self.latencies.latencies, 99),
            job_id: self.get_job_id().to_owned(),
            missing_results: MissingResults { may_lack_calls: self.may_lack_calls, ..missing_results },
            program_count: self.program_count,
            new_count: self.state.new_counts.lock().unwrap().values().sum(),
            unknown_count: self.unknown_count + missing_results.abandoned_count,
            counts: self.counts.clone(),
            elapsed_seconds: self.started_at.elapsed().as_secs_f64(),
        })
    }
}

/// Follows the launches of a job with a combiner. Its output is that of the whole job, whichever runs have launched it.
async fn forward_combined_results(
    state: &RunState,
    job_id: &str,
    output: mpsc::Sender<ResultBatch>,
    missing: &OnceLock<MissingResults>,
) -> Result<()> {
    let mut results = state.client.open_counted_results(job_id, state.received_count.clone()).await?;
    let (interruption, abandoned_count) = (results.interruption, results.unknown_count);
    missing.get_or_init(|| MissingResults { interruption, abandoned_count, may_lack_calls: false });
    while let Some(batch) = results.next_batch().await?
        && output.send(batch).await.is_ok()
    {}
    Ok(())
}

/// Closes the submission `key` once all its `program_count` launches are acknowledged.
async fn close_when_launched(
    state: Arc<RunState>,
    job: JobRecord,
    key: SubmissionKey,
    program_count: u64,
) -> Result<()> {
    let _ = state.acknowledged_count.subscribe().wait_for(|&count| count == program_count).await;
    state.client.close_submission(&job, key).await?;
    state.is_submission_closed.store(true, Relaxed);
    Ok(())
}
