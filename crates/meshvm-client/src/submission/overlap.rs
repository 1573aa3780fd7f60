//! Compares a run without a job id with the running and interrupted jobs of its program. If it shares a program id with
//! one, it resumes that job or is refused. Heartbeats only choose between those two, so no timeout starts a second job.

use futures_util::{StreamExt, stream};
use meshvm_protocol::{
    IdList, JobDefinition, JobEvent, JobPhase, JobRecord, RequestError, RunPhase, Submission, SubmissionKey,
    SubmissionRequest,
};
use tokio::time::sleep;

use crate::catalog::{JOB_POLL_INTERVAL, SILENT_POLL_COUNT};
use crate::code_hash::{are_equivalent, compute_code_hash};
use crate::{Client, ClientError, Inputs, Result};

const CONCURRENT_COMPARISON_COUNT: usize = 16;

/// Why a run cannot resume a job with which it shares a program id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverlapReason {
    #[error("is still running")]
    Running,
    #[error("was cancelled before its run ended")]
    Cancelled,
    #[error("was interrupted, and was started with a job id")]
    Named,
    #[error("has delivered its results, but its run may or may not have reported success")]
    Delivered,
    #[error("is one of several such jobs that are running or interrupted")]
    Ambiguous,
    #[error(
        "was interrupted, and has other code, budgets, placement or parameters; continuing it needs the earlier ones"
    )]
    OtherDefinition,
    #[error("was interrupted, and has another set of program ids")]
    OtherIds,
    #[error("was interrupted, and has another input for program {0:?}; continuing it needs the earlier one")]
    OtherInput(String),
}

impl OverlapReason {
    pub(super) fn into_error(self, job: &JobRecord) -> ClientError {
        ClientError::JobOverlap { job_id: job.name.clone(), reason: self }
    }
}

/// How the program ids of a job relate to those of the run.
#[derive(Clone, Copy, Default)]
struct Overlap {
    has_shared_ids: bool,
    /// Whether the job may have ids that the run would not launch.
    has_other_ids: bool,
}

impl Overlap {
    fn add_ids<'a>(&mut self, ids: impl IntoIterator<Item = &'a String>, inputs: &Inputs) {
        for id in ids {
            *if inputs.contains(id) { &mut self.has_shared_ids } else { &mut self.has_other_ids } = true;
        }
    }
}

/// How the inputs that a job has launched relate to the run's inputs with the same ids.
#[derive(Default)]
struct InputComparison {
    has_equal_input: bool,
    differing_id: Option<String>,
}

pub(super) struct Comparison<'a> {
    pub(super) client: &'a Client,
    pub(super) definition: &'a JobDefinition,
    pub(super) inputs: &'a Inputs,
    pub(super) key: SubmissionKey,
}

impl Comparison<'_> {
    /// Returns the one of `jobs` to resume and its definition, `None` if the run shares no id with any, or a refusal.
    pub(super) async fn select_resumable_job(
        &self,
        jobs: Vec<JobRecord>,
        has_selected_job: bool,
    ) -> Result<Option<(JobRecord, JobDefinition)>> {
        let comparisons = jobs.into_iter().map(|job| async move { (self.compare_job(&job).await, job) });
        let mut comparisons = stream::iter(comparisons.collect::<Vec<_>>()).buffered(CONCURRENT_COMPARISON_COUNT);
        let mut selection = None;
        while let Some((overlap, job)) = comparisons.next().await {
            let overlap = match overlap {
                Err(ClientError::Refused(RequestError::JobDeleted)) => continue,
                overlap => overlap?,
            };
            if overlap.has_shared_ids {
                if has_selected_job || selection.is_some() {
                    return Err(OverlapReason::Ambiguous.into_error(&job));
                }
                selection = Some((job, overlap));
            }
        }
        let Some((job, overlap)) = selection else { return Ok(None) };
        self.check_resumable(&job, overlap).await.map(|definition| Some((job, definition)))
    }

    async fn compare_job(&self, job: &JobRecord) -> Result<Overlap> {
        let mut overlap = Overlap::default();
        if job.run_phase == RunPhase::Detached
            && job.open_submission_count == 0
            && self.release_if_finished(job).await?
        {
            return Ok(overlap);
        }
        // In this order, a submission that closes in between is still listed.
        for is_closed in [false, true] {
            for submission in self.client.list_submissions(job, is_closed).await? {
                self.compare_submission(job, &submission, &mut overlap).await?;
            }
        }
        if job.program.is_none() {
            overlap.add_ids(self.client.list_launches(job.number).await?.keys(), self.inputs);
            overlap.has_shared_ids = overlap.has_shared_ids && self.may_have_same_program(job).await?;
        }
        if overlap.has_shared_ids && self.inputs.single_input_hash().is_some() {
            overlap.has_shared_ids = self.compare_inputs(job).await?.differing_id.is_none();
        }
        Ok(overlap)
    }

    /// No client waits for a detached job, so the next run of its program removes it from the unreleased jobs.
    async fn release_if_finished(&self, job: &JobRecord) -> Result<bool> {
        let shards = self.client.get_progress_by_shard(job.number).await?;
        if shards.iter().any(|(_, progress)| progress.finished_count() < progress.get_final_result_count()) {
            return Ok(false);
        }
        let event = JobEvent::Finished { submission_count: job.submission_count };
        self.client.update_job(&job.name, event).await.map(|_| true)
    }

    async fn compare_submission(&self, job: &JobRecord, submission: &Submission, overlap: &mut Overlap) -> Result<()> {
        if submission.key == self.key {
            overlap.has_shared_ids |= self.inputs.count_programs() != Some(0);
            return Ok(());
        }
        // A new listing would include the partitions that the job's programs have created.
        overlap.has_other_ids |= self.inputs.partition_prefix().is_some();
        if submission.partition_prefix.as_ref().is_some_and(|prefix| !self.inputs.may_contain_prefix(prefix)) {
            overlap.has_other_ids = true;
        } else if let Some(list) = self.wait_for_ids(job, submission).await? {
            for block_index in 0..list.block_count {
                if !(overlap.has_shared_ids && overlap.has_other_ids) {
                    overlap.add_ids(&self.client.read_id_block(&job.name, list, block_index).await?, self.inputs);
                }
            }
        } else {
            // Its client may only be suspended, and record any ids later.
            *overlap = Overlap { has_shared_ids: true, has_other_ids: true };
        }
        Ok(())
    }

    /// Gives a concurrent run the time to record its remaining blocks.
    async fn wait_for_ids(&self, job: &JobRecord, submission: &Submission) -> Result<Option<IdList>> {
        let mut ids = submission.ids;
        for _ in 0..SILENT_POLL_COUNT {
            if ids.is_none() {
                sleep(JOB_POLL_INTERVAL).await;
                let current =
                    self.client.request_submissions(&job.name, SubmissionRequest::Get(submission.key)).await?;
                ids = current.first().and_then(|submission| submission.ids);
            }
        }
        Ok(ids)
    }

    /// A job of format version 1 has no file name, so an equal input must stand in for it.
    async fn may_have_same_program(&self, job: &JobRecord) -> Result<bool> {
        let code_hash = self.client.find_definition(job.number).await?.map(|stored| compute_code_hash(&stored.module));
        Ok(code_hash == Some(compute_code_hash(&self.definition.module))
            || self.inputs.partition_prefix().is_some()
            || self.compare_inputs(job).await?.has_equal_input)
    }

    async fn compare_inputs(&self, job: &JobRecord) -> Result<InputComparison> {
        let mut comparison = InputComparison::default();
        let mut chunks = self.inputs.clone().into_launches(self.client);
        while let Some(launches) = chunks.next().await? {
            let ids = launches.iter().map(|launch| launch.program_id.clone()).collect();
            let input_hashes = self.client.find_launches(job.number, ids).await?;
            for launch in launches {
                match input_hashes.get(&launch.program_id) {
                    Some(&hash) if hash == launch.input_hash => comparison.has_equal_input = true,
                    Some(_) => _ = comparison.differing_id.get_or_insert(launch.program_id),
                    None => {}
                }
            }
        }
        Ok(comparison)
    }

    /// Returns the job's definition if the run may resume it.
    async fn check_resumable(&self, job: &JobRecord, overlap: Overlap) -> Result<JobDefinition> {
        let refuse = |reason: OverlapReason| Err(reason.into_error(job));
        if job.phase == JobPhase::Cancelled {
            return refuse(OverlapReason::Cancelled);
        } else if job.run_phase == RunPhase::Delivered {
            return refuse(OverlapReason::Delivered);
        } else if job.run_phase == RunPhase::Detached || self.client.has_live_client(job).await? {
            return refuse(OverlapReason::Running);
        } else if job.owner.is_none() || job.run_phase == RunPhase::Released {
            return refuse(OverlapReason::Named);
        } else if overlap.has_other_ids {
            return refuse(OverlapReason::OtherIds);
        }
        let stored = self.client.find_definition(job.number).await?;
        let Some(stored) = stored.filter(|stored| are_equivalent(stored, self.definition)) else {
            return refuse(OverlapReason::OtherDefinition);
        };
        if self.inputs.partition_prefix().is_none()
            && let Some(id) = self.compare_inputs(job).await?.differing_id
        {
            return refuse(OverlapReason::OtherInput(id));
        }
        Ok(stored)
    }
}
