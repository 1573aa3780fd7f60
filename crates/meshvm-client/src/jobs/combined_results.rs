//! The output of a job with a combiner. The client reads one value per home, and only the results that those do not cover.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    CombineFailure, CombinedValue, JobEvent, JobNumber, JobPhase, JobProgress, JobRecord, JobRequest, JobResponse,
    Outcome, ProgramError, ProgramTotals, RequestError, Response, ShardId, ShardRequest, Status, Usage, is_folded,
};
use tokio::sync::mpsc;

use crate::jobs::combiner::Combiner;
use crate::jobs::job_control::JobSnapshot;
use crate::jobs::job_results::LaunchedJob;
use crate::jobs::rollback_check::create_rollback_error;
use crate::records::EXPORT_CONCURRENCY;
use crate::{Client, ClientError, CombineError, FinishedProgram, MissingResults, Result, ResultBatch, TaskStream};

fn count_completed(progress: &JobProgress) -> u64 {
    progress.finished_counts.get(&Status::Completed).copied().unwrap_or(0)
}

fn count_folded<'a>(values: impl IntoIterator<Item = &'a CombinedValue>) -> u64 {
    values.into_iter().map(|value| value.totals.program_count).sum()
}

fn create_loss_error(covered_count: u64, expected_count: u64) -> CombineError {
    let message = format!(
        "the homes have the values of {covered_count} programs instead of {expected_count}, because a shard has lost \
         data of the job; restore a backup that was made after the job's end, or run a new job"
    );
    let error =
        ProgramError { type_name: "LostValues".into(), message, traceback: Vec::new(), limit: None, partition: None };
    CombineError { program_id: None, error }
}

/// Returns the counts of `value`. With `has_line`, it also has a result for all programs of `value`, under the id of the first.
fn describe_value(value: &CombinedValue, has_line: bool) -> Result<ResultBatch> {
    let (ProgramTotals { program_count, gas_used, hop_count, write_count, .. }, mut batch) =
        (value.totals, ResultBatch::default());
    if has_line {
        let usage = Usage { gas_used, hop_count: hop_count.try_into().unwrap_or(u32::MAX), write_count };
        let outcome = Outcome { value: Some(value.document.clone()), ..Outcome::new(Status::Completed, usage) };
        let members = format!(r#","program_count":{program_count}"#);
        batch.push_outcome(value.first_program_id.clone(), outcome, None, members.as_bytes())?;
    }
    Ok(ResultBatch::from_counts(value.totals.into(), batch.json_lines))
}

impl Client {
    /// Yields the results of the unsuccessful programs or, if there are none, the combined value. If `combine` has failed,
    /// it yields all values that the homes have, and then the error.
    ///
    /// `finished_count` receives the number of finished programs of the job, or of its latest retry.
    pub(crate) fn stream_combined_results(
        &self,
        launched: LaunchedJob,
        finished_count: Arc<AtomicU64>,
    ) -> TaskStream<ResultBatch> {
        let (client, (sender, mut batches)) = (self.clone(), self.create_page_stream());
        batches.spawn(async move { client.send_combined_results(launched, &finished_count, sender).await });
        batches
    }

    /// Returns the values of the job and then of each retry, and updates `launched` to the runs that they cover. A home folds the programs of all
    /// runs into one value, so a run that joins the job meanwhile is awaited too.
    async fn wait_for_whole_runs(
        &self,
        job_id: &str,
        launched: &mut LaunchedJob,
        finished_count: &AtomicU64,
    ) -> Result<Vec<Vec<CombinedValue>>> {
        loop {
            let (mut values, ignored_count) = (Vec::new(), AtomicU64::default());
            for (index, (job, snapshot)) in launched.records.iter_mut().enumerate().rev() {
                let finished_count = if index == 0 { finished_count } else { &ignored_count };
                values.push(self.wait_for_values(job.number, &mut snapshot.shards, finished_count).await?);
            }
            // An incomplete job gets no value. The repeat of its interrupted run does not change its version.
            if launched.missing != MissingResults::default()
                || !self.has_later_version(job_id, launched.version).await?
            {
                return Ok(values);
            }
            *launched = Box::pin(self.read_launched_job(job_id)).await?;
            // The caller has already reported the launch as complete.
            if let Some(cause) = launched.missing.describe_cause(job_id) {
                return Err(ClientError::InvalidArgument(format!("a later run has joined the job, and {cause}")));
            }
            finished_count.store(0, Relaxed);
        }
    }

    async fn send_combined_results(
        &self,
        mut launched: LaunchedJob,
        finished_count: &AtomicU64,
        output: mpsc::Sender<ResultBatch>,
    ) -> Result<()> {
        let job_id = launched.records[launched.records.len() - 1].0.name.clone();
        let values_by_job = self.wait_for_whole_runs(&job_id, &mut launched, finished_count).await?;
        let LaunchedJob { records: mut jobs, lost_retries, missing, .. } = launched;
        let (is_complete, mut values, mut completed_count) = (missing == MissingResults::default(), Vec::new(), 0);
        for ((job, snapshot), job_values) in jobs.iter_mut().rev().zip(values_by_job) {
            let job_completed_count: u64 = snapshot.shards.iter().map(|(_, progress)| count_completed(progress)).sum();
            // The results of a retry say which of the earlier ones they replace.
            if job.retried_job.is_none() && count_folded(&job_values) == job_completed_count {
                snapshot.shards.retain(|(_, progress)| progress.finished_count() > count_completed(progress));
            }
            completed_count += job_completed_count;
            values.extend(job_values);
        }
        let (mut combiner, planned_count) = (self.load_combiner(&jobs).await?, jobs[jobs.len() - 1].0.program_count);
        combiner.failure = values.iter().find_map(|value| value.failure.clone()).map(Into::into);

        // Unless a home has failed to combine, only a cancellation or a restore leaves a few results with their values.
        let (mut kept, mut unsuccessful_count) = (Vec::new(), 0);
        let mut batches = self.prepare_inner_stream().stream_latest_results(jobs, lost_retries, true);
        while let Some(slot) = self.reserve_page(&output).await
            && let Some(batch) = batches.next().await?
        {
            slot.send(batch.select_programs(|program| {
                let is_kept = program.outcome.value.is_some() && combiner.failure.is_none();
                kept.extend(is_kept.then(|| program.clone()));
                unsuccessful_count += u64::from(program.outcome.status != Status::Completed);
                !is_kept && !is_folded(&program.outcome)
            }));
        }
        kept.sort_by(|first, second| first.program_id.cmp(&second.program_id));

        let has_value = is_complete && unsuccessful_count == 0;
        let program_count = count_folded(&values) + kept.len() as u64;
        if has_value && combiner.failure.is_none() {
            let expected_count = completed_count.max(planned_count.unwrap_or(0));
            combiner.failure =
                (program_count != expected_count).then(|| create_loss_error(program_count, expected_count));
            let kept_values = kept.iter().filter_map(|kept| Some((&kept.program_id, kept.outcome.value.as_ref()?)));
            let home_values = values.iter().map(|value| (&value.first_program_id, &value.document));
            for (program_id, document) in Vec::from_iter(home_values.chain(kept_values)) {
                combiner.add_value(program_id, document).await?;
            }
        }
        let has_failed = combiner.failure.is_some();
        if let Some(error) = &combiner.failure {
            self.record_combine_error(&job_id, error.to_string()).await;
        }
        for FinishedProgram { program_id, outcome, .. } in kept {
            let mut batch = ResultBatch::default();
            batch.push_outcome(program_id, outcome, None, &[])?;
            self.send_batch(if has_failed { batch } else { batch.into_counts() }, &output).await;
        }
        for value in &values {
            self.send_batch(describe_value(value, has_failed)?, &output).await;
        }
        if has_value || has_failed {
            self.send_batch(combiner.finish(program_count)?, &output).await;
        }
        Ok(())
    }

    /// A reader's token cannot change the catalog, and the caller reports the error in any case.
    async fn record_combine_error(&self, job_id: &str, message: String) {
        let _ = self.update_job(job_id, JobEvent::RecordCombineError(message)).await;
    }

    /// Describes a failure of `combine` in the job or retry `job`. Unless the catalog has one, it asks the homes whose programs
    /// have all ended, and it runs no final fold.
    pub(crate) async fn find_combine_error(&self, job: &JobRecord, snapshot: &JobSnapshot) -> Result<Option<String>> {
        if !job.combines || job.combine_error.is_some() || job.phase >= JobPhase::Deleting {
            return Ok(job.combine_error.clone());
        }
        let is_idle = |progress: &JobProgress| {
            count_completed(progress) > 0 && progress.finished_count() == progress.get_final_result_count()
        };
        let homes =
            Vec::from_iter(snapshot.shards.iter().filter(|(_, progress)| is_idle(progress)).map(|(shard, _)| *shard));
        let client = &self.prepare_fan_out(homes.len() as u64);
        let mut failures =
            stream::iter(homes).map(|home| client.find_home_failure(home, job.number)).buffered(EXPORT_CONCURRENCY);
        while let Some(failure) = failures.try_next().await? {
            if let Some(failure) = failure {
                return Ok(Some(CombineError::from(failure).to_string()));
            }
        }
        Ok(None)
    }

    async fn find_home_failure(&self, home: ShardId, job: JobNumber) -> Result<Option<CombineFailure>> {
        let mut start_after = None;
        loop {
            let (_, values, next_page) = self.read_value_page(home, job, start_after).await?;
            let failure = values.into_iter().find_map(|value| value.failure);
            if failure.is_some() || next_page.is_none() {
                return Ok(failure);
            }
            start_after = next_page;
        }
    }

    async fn read_value_page(
        &self,
        home: ShardId,
        job: JobNumber,
        start_after: Option<String>,
    ) -> Result<(JobProgress, Vec<CombinedValue>, Option<String>)> {
        match self.send_request(home, ShardRequest::Jobs(JobRequest::ReadCombinedValues { job, start_after })).await? {
            Response::Jobs(JobResponse::CombinedValues { progress, values, next_page }) => {
                Ok((progress, values, next_page))
            }
            _ => Err(ClientError::unexpected_response("combined values")),
        }
    }

    async fn send_batch(&self, batch: ResultBatch, output: &mpsc::Sender<ResultBatch>) {
        if let Some(slot) = self.reserve_page(output).await {
            slot.send(batch);
        }
    }

    /// Takes the retries of a job, and then the job. The final fold has the largest of their gas budgets.
    async fn load_combiner(&self, jobs: &[(JobRecord, JobSnapshot)]) -> Result<Combiner> {
        let (mut gas, mut combiner) = (0, None);
        for (job, _) in jobs {
            let mut definition = self.find_definition(job.number).await?.ok_or(RequestError::JobDeleted)?;
            gas = gas.max(definition.budget.gas);
            definition.budget.gas = gas;
            combiner = Some(definition);
        }
        let combiner = combiner.as_ref().map(Combiner::load).transpose()?.flatten();
        combiner.ok_or_else(|| ClientError::unexpected_response("a definition with a combiner"))
    }

    /// Waits until no home of `job` has an unfinished program, and returns their values in shard order. Updates `shards` to
    /// the counts that go with those.
    async fn wait_for_values(
        &self,
        job: JobNumber,
        shards: &mut [(ShardId, JobProgress)],
        finished_count: &AtomicU64,
    ) -> Result<Vec<CombinedValue>> {
        let homes = shards.iter_mut().filter(|(_, progress)| progress.launched_count > 0);
        let reads = homes.map(|(shard, progress)| self.read_home_values(*shard, job, progress, finished_count));
        let mut values = try_join_all(Vec::from_iter(reads)).await?.concat();
        values.sort_by(|first, second| {
            (first.home, &first.first_program_id).cmp(&(second.home, &second.first_program_id))
        });
        Ok(values)
    }

    async fn read_home_values(
        &self,
        shard: ShardId,
        job: JobNumber,
        known: &mut JobProgress,
        finished_count: &AtomicU64,
    ) -> Result<Vec<CombinedValue>> {
        let (mut all_values, mut start_after) = (Vec::new(), None);
        finished_count.fetch_add(known.finished_count(), Relaxed);
        loop {
            if known.finished_count() < known.get_final_result_count() {
                // This waits for the last result, up to the poll timeout.
                self.read_results(shard, job, known.launched_count - 1).await?;
            }
            let is_first_page = start_after.is_none();
            let (progress, values, next_page) = self.read_value_page(shard, job, start_after).await?;
            if progress.is_abandoned && !known.is_abandoned {
                return Err(RequestError::JobAbandoned.into());
            } else if progress.launched_count < known.launched_count
                || progress.finished_count() < known.finished_count()
            {
                return Err(create_rollback_error(shard));
            } else if is_first_page {
                finished_count.fetch_add(progress.finished_count() - known.finished_count(), Relaxed);
                *known = progress;
            }
            all_values.extend(values);
            start_after = next_page;
            if start_after.is_none() && known.finished_count() == known.get_final_result_count() {
                return Ok(all_values);
            }
        }
    }

    /// Returns the number of folded results of `job`, which is abandoned, and the number of programs that its values cover.
    pub(crate) async fn count_folded_programs(&self, job: JobNumber) -> Result<(u64, u64)> {
        let mut shards = self.get_progress_by_shard(job).await?;
        let covered_count = count_folded(&self.wait_for_values(job, &mut shards, &AtomicU64::default()).await?);
        let completed_count: u64 = shards.iter().map(|(_, progress)| count_completed(progress)).sum();
        let (mut batches, mut kept_count) = (self.stream_unfolded_results(job, shards), 0);
        while let Some(batch) = batches.next().await? {
            kept_count += batch.programs.iter().filter(|program| program.outcome.value.is_some()).count() as u64;
        }
        Ok((completed_count - kept_count, covered_count))
    }

    /// Reads the stored results that `shards` count, except those whose values are folded.
    pub(crate) fn stream_unfolded_results(
        &self,
        job: JobNumber,
        shards: Vec<(ShardId, JobProgress)>,
    ) -> TaskStream<ResultBatch> {
        let (client, (sender, mut batches)) = (self.clone(), self.create_page_stream());
        batches.spawn(async move {
            let send_results = |(shard, progress): (ShardId, JobProgress)| {
                client.send_unfolded_results(shard, job, progress.finished_count(), &sender)
            };
            stream::iter(shards).map(Ok).try_for_each_concurrent(EXPORT_CONCURRENCY, send_results).await
        });
        batches
    }

    async fn send_unfolded_results(
        &self,
        shard: ShardId,
        job: JobNumber,
        end_index: u64,
        output: &mpsc::Sender<ResultBatch>,
    ) -> Result<()> {
        let (mut indexes, mut page) = (0..end_index, VecDeque::new());
        while !(indexes.is_empty() && page.is_empty())
            && let Some(mut slot) = self.reserve_page(output).await
        {
            if page.is_empty() {
                let request = ShardRequest::Jobs(JobRequest::ReadUnfoldedResults { job, indexes: indexes.clone() });
                let Response::Jobs(JobResponse::UnfoldedResults { results, next_index }) =
                    slot.read_page(|| self.send_request(shard, request.clone())).await?
                else {
                    return Err(ClientError::unexpected_response("results"));
                };
                if next_index <= indexes.start {
                    return Err(create_rollback_error(shard));
                }
                (indexes.start, page) = (next_index, results.into_iter().map(|result| (result, None)).collect());
            }
            if !page.is_empty() {
                slot.send(ResultBatch::unpack_from(&mut page)?);
            }
        }
        Ok(())
    }
}
