//! Compares a run without a job id with the running and interrupted jobs of its program. If it shares a program id with
//! one, it resumes that job or is refused. Heartbeats only choose between those two, so no timeout starts a second job.

use futures_util::{StreamExt, stream};
use meshvm_protocol::{
    IdBlockAddress, JobDefinition, JobEvent, JobPhase, JobRecord, RequestError, RunPhase, Submission, SubmissionOpening,
};
use tokio::time::sleep;

use crate::jobs::catalog::{JOB_POLL_INTERVAL, SILENT_POLL_COUNT};
use crate::{Client, ClientError, Inputs, OverlapReason, Result};

const CONCURRENT_COMPARISON_COUNT: usize = 16;
/// The task of each shard reads all ids of the open submissions with which a URL is compared.
const COMPARED_OPEN_ID_COUNT_MAX: u64 = 1_000_000;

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
    /// Whether the job is running or interrupted, and may have a program of the run.
    is_job_unfinished: bool,
}

impl Overlap {
    fn add_ids<'a>(&mut self, ids: impl IntoIterator<Item = &'a String>, inputs: &Inputs) {
        for id in ids {
            *if inputs.contains(id) { &mut self.has_shared_ids } else { &mut self.has_other_ids } = true;
        }
    }
}

pub(super) struct Comparison<'a> {
    pub(super) client: &'a Client,
    pub(super) opening: &'a SubmissionOpening,
    pub(super) inputs: &'a Inputs,
    pub(super) may_add_programs: bool,
}

impl Comparison<'_> {
    /// Returns the one of `jobs` to resume and its definition, `None` if the run shares no id with any, or a refusal.
    pub(super) async fn select_resumable_job(
        &self,
        jobs: Vec<JobRecord>,
        has_selected_job: bool,
    ) -> Result<Option<(JobRecord, JobDefinition)>> {
        let comparisons =
            jobs.into_iter().map(|mut job| async move { (self.compare_after_release(&mut job).await, job) });
        let mut comparisons = stream::iter(comparisons.collect::<Vec<_>>()).buffered(CONCURRENT_COMPARISON_COUNT);
        let (mut candidates, mut disjoint_jobs) = (Vec::new(), Vec::new());
        while let Some((overlap, job)) = comparisons.next().await {
            let overlap = match overlap {
                Err(ClientError::Refused(RequestError::JobDeleted)) => continue,
                overlap => overlap?,
            };
            if overlap.has_shared_ids {
                candidates.push((job, overlap));
            } else if (job.needs_inputs() || overlap.is_job_unfinished)
                && (self.has_earlier_conversion(&job) || self.inputs.has_scaled_ids())
            {
                disjoint_jobs.push(job);
            }
        }
        if !has_selected_job && candidates.is_empty() {
            for job in &disjoint_jobs {
                // A job of format version 1 has only its definition to show that it has the same program.
                if job.program.is_some() && self.may_have_same_program(job, &[]).await?
                    || self.find_equivalent_definition(job).await?.is_some()
                {
                    self.check_converted_ids(job).await?;
                }
            }
        }
        let mut probable_candidates = Vec::new();
        for (job, overlap) in &candidates {
            // A job of format version 1 with another definition counts only if the run can repeat no other job.
            if job.program.is_some() || self.find_equivalent_definition(job).await?.is_some() {
                probable_candidates.push((job.clone(), *overlap));
            }
        }
        if has_selected_job || !probable_candidates.is_empty() {
            candidates = probable_candidates;
        }
        let Some((job, overlap)) = candidates.pop() else { return Ok(None) };
        if has_selected_job || !candidates.is_empty() {
            return Err(OverlapReason::Ambiguous.into_error(&job));
        }
        let definition = self.check_resumable(&job, overlap).await?;
        self.check_converted_ids(&job).await.map(|()| Some((job, definition)))
    }

    /// Returns the definition of `job` if it is equivalent to that of the run.
    pub(super) async fn find_equivalent_definition(&self, job: &JobRecord) -> Result<Option<JobDefinition>> {
        let Some(stored) = self.client.find_definition(job.number).await? else { return Ok(None) };
        Ok(self.client.are_equivalent(job.number, &stored, &self.opening.definition).await?.then_some(stored))
    }

    /// Whether the run has every id of the run that owns `job`.
    pub(super) async fn covers_owner_submission(&self, job: &JobRecord) -> Result<bool> {
        let mut overlap = Overlap::default();
        for is_closed in [false, true] {
            for submission in self.client.list_submissions(job, is_closed).await? {
                if submission.index == job.owner_submission_index {
                    self.compare_submission(job, &submission, &mut overlap).await?;
                }
            }
        }
        if job.program.is_none() {
            overlap.add_ids(self.client.list_launches(job.number).await?.keys(), self.inputs);
        }
        Ok(!overlap.has_other_ids)
    }

    /// A library releases its job only after its call has returned, so the next call gives it the time for that.
    async fn compare_after_release(&self, job: &mut JobRecord) -> Result<Overlap> {
        let overlap = self.compare_job(job).await?;
        let is_decided = |job: &JobRecord| job.run_phase != RunPhase::Delivered;
        if overlap.has_shared_ids
            && !is_decided(job)
            && let Some(current) = self.client.watch_job(&job.name, is_decided).await?
        {
            *job = current;
            return self.compare_job(job).await;
        }
        Ok(overlap)
    }

    async fn compare_job(&self, job: &JobRecord) -> Result<Overlap> {
        let mut overlap = Overlap::default();
        if !job.is_unreleased() || !job.may_have_input(self.opening.single_input_hash) {
            return Ok(overlap);
        }
        let retries = self.client.get_retries(job).await?;
        if job.run_phase >= RunPhase::Detached
            && job.open_submission_count == 0
            && self.release_if_finished(job, &retries).await?
        {
            return Ok(overlap);
        }
        overlap.is_job_unfinished = true;
        // In this order, a submission that closes in between is still listed.
        for is_closed in [false, true] {
            for submission in self.client.list_submissions(job, is_closed).await? {
                self.compare_submission(job, &submission, &mut overlap).await?;
            }
        }
        if job.program.is_none() || (job.accepts_calls && self.inputs.is_listed_by_nodes()) {
            overlap.add_ids(self.client.list_launches(job.number).await?.keys(), self.inputs);
        } else if job.accepts_calls {
            let ids = self.inputs.iter_ids().cloned().collect();
            overlap.add_ids(self.client.find_launches(job.number, ids).await?.keys(), self.inputs);
        }
        overlap.has_shared_ids = overlap.has_shared_ids && self.may_have_same_program(job, &retries).await?;
        if overlap.has_shared_ids && self.inputs.single_input_hash().is_some() {
            overlap.has_shared_ids = self.find_differing_input(job).await?.is_none();
        }
        overlap.has_shared_ids = overlap.has_shared_ids && !Box::pin(self.is_disjoint_url(job)).await?;
        Ok(overlap)
    }

    /// Whether the inputs are a URL, and the nodes find none of its ids in `job`.
    async fn is_disjoint_url(&self, job: &JobRecord) -> Result<bool> {
        let Some(inputs) = self.inputs.get_url_inputs().filter(|inputs| inputs.input_hash.is_some()) else {
            return Ok(false);
        };
        // The homes of an abandoned job may have lost launches.
        if job.is_abandoned() || self.client.find_submission(&job.name, self.opening.key).await?.is_some() {
            return Ok(false);
        }
        // The homes have all ids of the other submissions.
        let (mut id_blocks, mut id_count) = (Vec::new(), 0);
        for submission in self.client.list_submissions(job, false).await? {
            let Some(ids) = submission.ids else { return Ok(false) };
            id_count += ids.program_count;
            id_blocks.extend(submission.list_blocks());
        }
        Ok(id_count <= COMPARED_OPEN_ID_COUNT_MAX
            && !self.client.compare_url_inputs(inputs, job, id_blocks).await?.has_shared_ids)
    }

    /// No client waits for a detached job, so the next run of its program removes it from the unreleased jobs.
    async fn release_if_finished(&self, job: &JobRecord, retries: &[JobRecord]) -> Result<bool> {
        for retry in retries {
            if self.client.is_resumable(retry).await? {
                return Ok(false);
            }
        }
        if self.client.has_unfinished_programs(job, retries).await? {
            return Ok(false);
        }
        for record in retries.iter().chain([job]).filter(|record| record.run_phase == RunPhase::Detached) {
            self.client.update_job(&record.name, JobEvent::Finished(record.get_version())).await?;
        }
        Ok(true)
    }

    async fn compare_submission(&self, job: &JobRecord, submission: &Submission, overlap: &mut Overlap) -> Result<()> {
        if submission.key == self.opening.key {
            overlap.has_shared_ids |= self.inputs.count_programs() != Some(0);
            return Ok(());
        }
        // A new listing would include the partitions that the job's programs have created.
        overlap.has_other_ids |= self.inputs.is_listed_by_nodes();
        if submission.partition_prefix.as_ref().is_some_and(|prefix| !self.inputs.may_contain_prefix(prefix)) {
            overlap.has_other_ids = true;
        } else if let Some(addresses) = self.wait_for_ids(job, submission).await? {
            for address in addresses {
                if !(overlap.has_shared_ids && overlap.has_other_ids) {
                    match self.client.read_id_block((&job.name, job.number), address).await? {
                        Some(ids) => overlap.add_ids(&ids, self.inputs),
                        None => (overlap.has_shared_ids, overlap.has_other_ids) = (true, true),
                    }
                }
            }
        } else {
            // Its client may only be suspended, and record any ids later.
            (overlap.has_shared_ids, overlap.has_other_ids) = (true, true);
        }
        Ok(())
    }

    /// Gives a concurrent run the time to record its remaining blocks, and waits for as long as the nodes are listing them.
    pub(super) async fn wait_for_ids(
        &self,
        job: &JobRecord,
        submission: &Submission,
    ) -> Result<Option<Vec<IdBlockAddress>>> {
        let list_blocks = |submission: &Submission| submission.ids.map(|_| submission.list_blocks());
        let mut addresses = list_blocks(submission);
        let mut silent_poll_count = 0;
        while addresses.is_none() && silent_poll_count < SILENT_POLL_COUNT {
            sleep(JOB_POLL_INTERVAL).await;
            let is_listing =
                self.client.is_launch_running(&self.client.get_job(&job.name).await?, submission.key).await?;
            silent_poll_count = if is_listing { 0 } else { silent_poll_count + 1 };
            addresses = self.client.find_submission(&job.name, submission.key).await?.as_ref().and_then(list_blocks);
        }
        Ok(addresses)
    }

    /// A job of format version 1 has neither a file name nor a source, so it may have any program.
    async fn may_have_same_program(&self, job: &JobRecord, retries: &[JobRecord]) -> Result<bool> {
        let submitted = &self.opening.program;
        for record in retries.iter().chain([job]) {
            let Some(stored) = &record.program else { return Ok(true) };
            if stored.code_hash == submitted.code_hash
                || (stored.file_name.is_some() && stored.file_name == submitted.file_name)
                || (!stored.has_current_hash()
                    && self.client.compare_source(record.number, submitted.code_hash).await? != Some(false))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the job's definition if the run may resume it.
    async fn check_resumable(&self, job: &JobRecord, overlap: Overlap) -> Result<JobDefinition> {
        let refuse = |reason: OverlapReason| Err(reason.into_error(job));
        if job.phase == JobPhase::Cancelled {
            return refuse(OverlapReason::Cancelled);
        } else if job.run_phase == RunPhase::Delivered {
            return refuse(OverlapReason::Delivered);
        } else if job.run_phase >= RunPhase::Detached && job.open_submission_count == 0 {
            return refuse(if job.retries.is_empty() { OverlapReason::Running } else { OverlapReason::Retried });
        } else if self.client.has_live_client(job).await? {
            return refuse(OverlapReason::Running);
        } else if job.owner.is_none() || job.run_phase >= RunPhase::Detached {
            return refuse(OverlapReason::Named);
        } else if overlap.has_other_ids {
            return refuse(OverlapReason::OtherIds);
        }
        let Some(stored) = self.find_equivalent_definition(job).await? else {
            return refuse(OverlapReason::OtherDefinition);
        };
        if let Some(id) = self.find_differing_input(job).await? {
            return refuse(OverlapReason::OtherInput(id));
        }
        Ok(stored)
    }
}
