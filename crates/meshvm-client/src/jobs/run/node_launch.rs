//! The client's part of a run whose programs the nodes list and launch (docs/architecture/sweeps.md).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use meshvm_formats::FileOptions;
use meshvm_protocol::{
    JobEvent, JobRecord, LaunchOperation, Operation, OperationKind, RequestError, ShardId, StorageUrl, Submission,
    SubmissionKey,
};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::launcher::RunState;
use super::list_launcher::LaunchSettings;
use crate::environment::Random;
use crate::jobs::catalog::{HEARTBEAT_INTERVAL, refuse_deleted, refuse_undone};
use crate::jobs::input_hash::{LaunchInputs, read_input_hash, refuse_other_inputs};
use crate::jobs::job_control::count_launches;
use crate::operations::compute_poll_interval;
use crate::{Client, ClientError, InputHash, Inputs, OperationPhase, OperationStatus, Result};

/// The step of `OperationKind::Launch` whose progress counts acknowledged launches.
pub const LAUNCH_STEP: &str = "launch";

/// The plan of `OperationKind::Launch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchPlan {
    pub settings: LaunchSettings,
    pub key: SubmissionKey,
    /// For the files at the operation's URL. Without a URL, the programs are the partitions of the submission.
    pub options: FileOptions,
}

#[derive(Serialize)]
struct ExtendedPlan<'a> {
    #[serde(flatten)]
    plan: &'a LaunchPlan,
    #[serde(flatten)]
    inputs: LaunchInputs,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LaunchSummary {
    pub job_id: String,
    pub program_count: u64,
    /// The programs that the cluster did not have before.
    pub new_count: u64,
}

/// Starts and follows the operation of one submission.
pub(crate) struct NodeLaunch {
    client: Client,
    plan: LaunchPlan,
    url: Option<StorageUrl>,
    input_hash: Option<InputHash>,
    shares_column_types: bool,
    /// `None` if the homes have all launches.
    operation_id: Option<String>,
    /// Whether this run has started that operation.
    is_owner: bool,
    start_time: Instant,
}

impl NodeLaunch {
    pub(crate) async fn start(
        client: &Client,
        settings: LaunchSettings,
        (job, submission): (&JobRecord, &Submission),
        inputs: &Inputs,
    ) -> Result<Self> {
        let (url, options) = inputs.get_url_inputs().map(|inputs| (inputs.url.clone(), inputs.options.clone())).unzip();
        let input_hash = inputs.get_url_inputs().and_then(|inputs| inputs.input_hash);
        let plan = LaunchPlan { settings, key: submission.key, options: options.unwrap_or_default() };
        let mut launch = Self {
            client: client.clone(),
            plan,
            url,
            input_hash,
            shares_column_types: inputs.get_url_inputs().is_some_and(|inputs| inputs.shares_column_types),
            operation_id: None,
            is_owner: false,
            start_time: Instant::now(),
        };
        // Only a launch shows whether files still have the same inputs, or which programs a shard has lost.
        let is_complete = submission.is_closed
            && launch.url.is_none()
            && !job.is_abandoned()
            && Some(count_launches(&client.get_progress_by_shard(job.number).await?)) >= job.program_count;
        if !is_complete {
            launch.open_operation(job.clone()).await?;
        }
        Ok(launch)
    }

    /// Follows the running operation of the submission if that has the same files, inputs and rate, and otherwise replaces it. Two
    /// operations may run at once, because the first complete list of ids counts, and a home ignores a repeated launch.
    async fn open_operation(&mut self, mut job: JobRecord) -> Result<()> {
        let (Self { client, plan, url, .. }, key, input_hash) = (&*self, self.plan.key, self.input_hash);
        let operation_id = format!("launch-{:016x}", Random.random::<u64>());
        let mut replaced = loop {
            let running = client.find_running_launch(&job, key).await?;
            running.iter().try_for_each(|operation| refuse_other_inputs(operation, input_hash))?;
            if let Some(operation) = &running
                && let Ok(other) = serde_json::from_str::<LaunchPlan>(&operation.definition.plan)
                && (&operation.definition.url, &other.options, read_input_hash(operation), other.settings.rate)
                    == (url, &plan.options, input_hash, plan.settings.rate)
            {
                self.operation_id = Some(operation.id.clone());
                return Ok(());
            }
            let operation = LaunchOperation { key, operation_id: operation_id.clone() };
            let event = JobEvent::BeginLaunch { operation, previous_id: job.find_launch_operation(key).cloned() };
            job = refuse_deleted(client.update_job(&job.name, event).await?)?;
            if job.find_launch_operation(key) == Some(&operation_id) {
                break running;
            }
        };
        let cancel_replaced = async |replaced: Option<Operation>| {
            let Some(operation) = replaced else { return Ok(()) };
            match client.cancel_operation(&operation.id, OperationKind::Launch).await {
                // It has succeeded meanwhile.
                Err(ClientError::Refused(RequestError::OperationConflict(_))) => Ok(()),
                outcome => outcome,
            }
        };
        let plan =
            ExtendedPlan { plan, inputs: LaunchInputs { input_hash, shares_column_types: self.shares_column_types } };
        loop {
            match client.start_operation(OperationKind::Launch, url.clone(), &plan, Some(operation_id.clone())).await {
                Ok(_) => break cancel_replaced(replaced).await?,
                // Without a URL, only the limit on running operations refuses one.
                Err(ClientError::Refused(RequestError::OperationConflict(_))) if url.is_none() => {
                    cancel_replaced(replaced.take()).await?;
                    sleep(HEARTBEAT_INTERVAL).await
                }
                Err(error) => {
                    // A refused run leaves the job to the running operation.
                    if let (ClientError::Refused(_), Some(running)) = (&error, replaced) {
                        let operation = LaunchOperation { key, operation_id: running.id };
                        let event = JobEvent::BeginLaunch { operation, previous_id: Some(operation_id) };
                        client.update_job(&job.name, event).await?;
                    }
                    return Err(error);
                }
            }
        }
        (self.operation_id, self.is_owner) = (Some(operation_id), true);
        Ok(())
    }

    /// Returns the number of programs, once their ids are recorded.
    pub(crate) async fn wait_for_ids(&mut self, mut submission: Submission) -> Result<u64> {
        let mut has_succeeded = false;
        loop {
            if let Some(ids) = submission.ids {
                return Ok(ids.program_count);
            }
            let lost_error = RequestError::JobLost(self.plan.settings.job_id.clone());
            if has_succeeded {
                return Err(lost_error.into());
            }
            has_succeeded = self.poll_operation().await?.is_none_or(|status| status.has_ended());
            submission =
                self.client.find_submission(&self.plan.settings.job_id, self.plan.key).await?.ok_or(lost_error)?;
        }
    }

    /// Returns once the homes have all `program_count` launches, and the submission is closed.
    pub(crate) async fn wait_for_launches(mut self, run: Arc<RunState>, program_count: u64) -> Result<()> {
        let raise_count = |count: u64| {
            let earlier_count = *run.acknowledged_count.borrow();
            if count > earlier_count {
                run.record_acknowledgements(count - earlier_count);
            }
        };
        while let Some(status) = self.poll_operation().await? {
            if status.has_ended() {
                let new_count = if self.is_owner { status.parse_summary::<LaunchSummary>()?.new_count } else { 0 };
                run.new_counts.lock().unwrap().insert(ShardId::METADATA, new_count);
                break;
            } else if status.progress.step == LAUNCH_STEP {
                // The readers of results take the full count for the end.
                raise_count(status.progress.record_count.min(program_count.saturating_sub(1)));
            }
        }
        raise_count(program_count);
        run.is_submission_closed.store(true, Relaxed);
        Ok(())
    }

    /// Waits briefly, and returns the status of an operation that is running or has succeeded.
    async fn poll_operation(&mut self) -> Result<Option<OperationStatus>> {
        while let Some(operation_id) = self.operation_id.clone() {
            sleep(compute_poll_interval(self.start_time)).await;
            let operation = match self.client.read_operation(&operation_id).await {
                Err(ClientError::Refused(RequestError::OperationNotFound(_))) => None,
                operation => Some(operation?).filter(|operation| !operation.is_ended_by_recovery()),
            };
            let refusal =
                operation.as_ref().and_then(|operation| serde_json::from_str(operation.refusal.as_ref()?).ok());
            let status = operation.map(OperationStatus::from);
            if let Some(OperationStatus { state: OperationPhase::Running | OperationPhase::Succeeded, .. }) = status {
                return Ok(status);
            }
            let LaunchSettings { job_id, job, .. } = &self.plan.settings;
            let job = refuse_deleted(self.client.get_numbered_job(job_id, *job).await?)?;
            refuse_undone(&job)?;
            match (refusal, status) {
                (Some(refusal), _) => return Err(ClientError::Refused(refusal)),
                (None, Some(status))
                    if status.error.is_some() || job.find_launch_operation(self.plan.key) == Some(&operation_id) =>
                {
                    return Err(ClientError::OperationFailed { operation_id, error: status.error });
                }
                // The catalog has lost the operation, or another run has replaced it and may not have started its own yet.
                _ => sleep(HEARTBEAT_INTERVAL).await,
            }
            self.follow_successor(job).await?;
        }
        Ok(None)
    }

    async fn follow_successor(&mut self, job: JobRecord) -> Result<()> {
        self.is_owner = false;
        match self.client.find_running_launch(&job, self.plan.key).await? {
            Some(operation) if operation.definition.url == self.url => {
                refuse_other_inputs(&operation, self.input_hash)?;
                self.operation_id = Some(operation.id)
            }
            _ => self.open_operation(job).await?,
        }
        Ok(())
    }
}
