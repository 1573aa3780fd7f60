//! The client's part of a run whose programs the nodes list and launch (docs/architecture/sweeps.md).

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::try_join_all;
use meshvm_formats::FileOptions;
use meshvm_protocol::{
    JobEvent, JobRecord, JobRequest, LaunchOperation, OperationKind, RequestError, ShardId, ShardRequest, StorageUrl,
    Submission, SubmissionKey,
};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::launcher::RunState;
use super::list_launcher::LaunchSettings;
use crate::environment::Random;
use crate::jobs::catalog::{HEARTBEAT_INTERVAL, refuse_deleted, refuse_undone};
use crate::jobs::inputs::{UrlInputs, hash_program_id};
use crate::jobs::job_control::count_launches;
use crate::jobs::result_cursor::ResultCursor;
use crate::operations::compute_poll_interval;
use crate::{Client, ClientError, Inputs, OperationPhase, OperationStatus, Result, ResultBatch};

/// The step of `OperationKind::Launch` whose progress counts acknowledged launches.
pub const LAUNCH_STEP: &str = "launch";
const CONCURRENT_BLOCK_COUNT: usize = 16;

/// The plan of `OperationKind::Launch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchPlan {
    pub settings: LaunchSettings,
    pub key: SubmissionKey,
    /// For the files at the operation's URL. Without a URL, the programs are the partitions of the submission.
    pub options: FileOptions,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LaunchSummary {
    pub job_id: String,
    pub program_count: u64,
    /// The programs that the cluster did not have before.
    pub new_count: u64,
}

/// The summary of `OperationKind::InputCheck`, whose plan is the `FileOptions`. A node of cluster version 4 reports only `summary`.
#[derive(Debug, Serialize, Deserialize)]
pub struct InputCheckReport {
    #[serde(flatten)]
    pub summary: InputCheckSummary,
    /// Whether the ids are converted from cells.
    #[serde(default)]
    pub is_table: bool,
    #[serde(default)]
    pub has_decimal_ids: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct InputCheckSummary {
    pub program_count: u64,
    /// The `SubmissionKey`, in decimal digits.
    pub id_hash: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl Client {
    /// Lets the nodes check every row of the files at `url`.
    pub async fn check_url_inputs(&self, url: StorageUrl, options: FileOptions) -> Result<Inputs> {
        let start_time = Instant::now();
        let started = self.start_operation(OperationKind::InputCheck, Some(url.clone()), &options, None).await?;
        let InputCheckReport {
            summary: InputCheckSummary { program_count, id_hash, warnings },
            is_table,
            has_decimal_ids,
        } = self.follow_operation(started, false).await?.parse_summary()?;
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
        let key = id_hash.parse().map(SubmissionKey).map_err(|_| ClientError::unexpected_response("a hash of ids"))?;
        Ok(Inputs::from_url(
            UrlInputs { url, options, key, program_count, is_table, has_decimal_ids },
            start_time.elapsed(),
        ))
    }
}

/// Starts and follows the operation of one submission.
pub(crate) struct NodeLaunch {
    client: Client,
    plan: LaunchPlan,
    url: Option<StorageUrl>,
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
        let plan = LaunchPlan { settings, key: submission.key, options: options.unwrap_or_default() };
        let mut launch =
            Self { client: client.clone(), plan, url, operation_id: None, is_owner: false, start_time: Instant::now() };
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

    /// Follows the running operation of the submission if that has the same files and rate, and otherwise replaces it. Two
    /// operations may run at once, because the first complete list of ids counts, and a home ignores a repeated launch.
    async fn open_operation(&mut self, mut job: JobRecord) -> Result<()> {
        let (Self { client, plan, url, .. }, key) = (&*self, self.plan.key);
        let operation_id = format!("launch-{:016x}", Random.random::<u64>());
        let replaced = loop {
            let running = client.find_running_launch(&job, key).await?;
            if let Some(operation) = &running
                && let Ok(other) = serde_json::from_str::<LaunchPlan>(&operation.definition.plan)
                && (&operation.definition.url, &other.options, other.settings.rate)
                    == (url, &plan.options, plan.settings.rate)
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
        if let Some(operation) = replaced {
            match client.cancel_operation(&operation.id, OperationKind::Launch).await {
                // It has succeeded meanwhile.
                Err(ClientError::Refused(RequestError::OperationConflict(_))) => {}
                outcome => outcome?,
            }
        }
        loop {
            match client.start_operation(OperationKind::Launch, url.clone(), plan, Some(operation_id.clone())).await {
                // Without a URL, only the limit on running operations refuses one.
                Err(ClientError::Refused(RequestError::OperationConflict(_))) if url.is_none() => {
                    sleep(HEARTBEAT_INTERVAL).await
                }
                outcome => break outcome.map(drop)?,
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
            Some(operation) if operation.definition.url == self.url => self.operation_id = Some(operation.id),
            _ => self.open_operation(job).await?,
        }
        Ok(())
    }
}

/// Tells the results of a run from those of the job's other runs.
pub(crate) struct IdSelection {
    id_prefix: String,
    /// `None` if the job had no other run when this one began, or if a recovery has lost some of the ids.
    id_hashes: Option<HashSet<u128>>,
}

impl IdSelection {
    /// The submission `key` must have its ids.
    pub(crate) async fn read(client: &Client, job: &JobRecord, key: SubmissionKey, id_prefix: String) -> Result<Self> {
        let mut selection = Self { id_prefix, id_hashes: None };
        if job.has_other_launches()
            && let Some(submission) = client.find_submission(&job.name, key).await?
        {
            let mut id_hashes = HashSet::new();
            for addresses in submission.list_blocks().chunks(CONCURRENT_BLOCK_COUNT) {
                let reads = addresses.iter().map(|&address| client.read_id_block((&job.name, job.number), address));
                for block in try_join_all(reads).await? {
                    let Some(ids) = block else { return Ok(selection) };
                    id_hashes.extend(ids.iter().map(|id| hash_program_id(id)));
                }
            }
            selection.id_hashes = Some(id_hashes);
        }
        Ok(selection)
    }

    fn contains(&self, id: &str) -> bool {
        id.starts_with(&self.id_prefix)
            && self.id_hashes.as_ref().is_none_or(|hashes| hashes.contains(&hash_program_id(id)))
    }
}

/// Sends the results of `home` that are in `selection`, up to the last launch of a run with `program_count` programs.
pub(crate) async fn forward_results(
    run: Arc<RunState>,
    home: ShardId,
    (selection, program_count): (&IdSelection, u64),
    is_abandoned: bool,
    output: mpsc::Sender<ResultBatch>,
) -> Result<()> {
    let (mut cursor, mut acknowledged_counts) =
        (ResultCursor::new(&run.client, home, run.job), run.acknowledged_count.subscribe());
    run.rollback_checks.add_check(home, &cursor.rollback_check);
    let (mut end_index, mut is_end_confirmed) = (None, false);
    loop {
        match end_index {
            Some(index) if cursor.next_index >= index && (is_end_confirmed || index == 0) => return Ok(()),
            Some(index) if cursor.next_index >= index => {
                (end_index, is_end_confirmed) = (Some(cursor.find_end_index(index).await?), true);
                continue;
            }
            _ => cursor.rollback_check.launch_count = end_index.unwrap_or(0),
        }
        let reading = cursor.read_page(program_count.saturating_sub(run.received_count.load(Relaxed)));
        let launching = async { acknowledged_counts.wait_for(|&count| count == program_count).await.is_ok() };
        let page = tokio::select! {
            biased;
            _ = launching, if end_index.is_none() => {
                let request = ShardRequest::Jobs(JobRequest::GetJobProgress { job: run.job });
                end_index = Some(count_launches(&run.client.collect_progress(vec![home], request).await?));
                continue;
            }
            // The home of an abandoned job refuses a read past its last result.
            page = reading, if end_index.is_some() || !is_abandoned => page?,
        };
        cursor.advance_past(&page);
        let page = page.into_iter().filter(|result| selection.contains(&result.program_id));
        let mut results = VecDeque::from_iter(page.map(|result| (result, None)));
        run.received_count.fetch_add(results.len() as u64, Relaxed);
        while !results.is_empty() {
            let Ok(slot) = output.reserve().await else { return Ok(()) };
            slot.send(ResultBatch::unpack_from(&mut results)?);
        }
    }
}
