//! Selects the programs of a job whose latest result is final and unsuccessful, and plans the run that launches them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::num::NonZeroUsize;

use bytes::Bytes;
use futures_util::TryStreamExt;
use meshvm_compiler::Entry;
use meshvm_protocol::{
    JobCounts, JobDefinition, JobPhase, JobProgress, JobRecord, JobSource, NAME_BYTES_MAX, RequestError, RetryClaim,
    RetryReference, RunPhase, Status,
};

use crate::jobs::catalog::{generate_job_id, refuse_deleted, refuse_retry};
use crate::jobs::code_hash::hash_function;
use crate::jobs::program_file::compile_entry;
use crate::task_stream::run_blocking;
use crate::{Client, ClientError, Inputs, JobRetry, Result, RetryOptions, RunOptions, RunPlan};

pub(crate) struct RetrySelection {
    pub(crate) inputs: Inputs,
    /// The programs of the earlier job whose outcome is unknown. They may have run, so they are not retried.
    pub(crate) unknown_count: u64,
    pub(crate) may_lack_calls: bool,
    pub(crate) claim: RetryClaim,
}

fn format_default_retry_id(job_id: &str) -> String {
    format!("{job_id}-retry")
}

impl RetryOptions {
    /// Returns the id of the retry's job. It is fixed, so that repeating a retry launches nothing twice.
    pub(crate) fn derive_job_id(&self, job_id: Option<String>) -> Result<String> {
        match job_id {
            Some(job_id) if job_id == self.job_id => Err(ClientError::InvalidArgument(format!(
                "the job id of a retry must differ from that of the retried job, {job_id:?}"
            ))),
            job_id => Ok(job_id.unwrap_or_else(|| format_default_retry_id(&self.job_id))),
        }
    }
}

#[derive(Default)]
struct Failures {
    statuses: BTreeMap<String, Status>,
    /// Those of `statuses` for which the latest program or an earlier one has left writes, or may have.
    written_ids: HashSet<String>,
    /// The catalog may have lost a retry of the job, so `written_ids` has all of `statuses`.
    may_have_lost_retry: bool,
    unknown_count: u64,
}

fn refuse<T>(message: String) -> Result<T> {
    Err(ClientError::InvalidArgument(message + "\nNo program was launched."))
}

impl Failures {
    fn count_statuses(&self) -> BTreeMap<Status, u64> {
        let mut counts = BTreeMap::new();
        self.statuses.values().for_each(|status| *counts.entry(*status).or_default() += 1);
        counts
    }

    fn confirm_retry(&self, job_id: &str, may_repeat_writes: bool) -> Result<()> {
        let (partial_write_count, unknown_count) = (self.written_ids.len(), self.unknown_count);
        if partial_write_count > 0 && !may_repeat_writes {
            if self.may_have_lost_retry {
                return refuse(format!(
                    "`meshvm cluster recover` may have lost the record of an earlier retry of job {job_id}, so \
                     {partial_write_count} of its programs may have run since they failed, also with @atomic, and a \
                     retry would apply their writes a second time. Pass --repeat-writes if no such retry has run, or if \
                     that is harmless."
                ));
            }
            return refuse(format!(
                "{partial_write_count} of the programs of job {job_id} ended early after writing, or an earlier \
                 result of theirs is lost, and a retry would apply those writes a second time. Pass --repeat-writes if \
                 that is harmless, or undo the job and run a new one. A program with @atomic leaves none."
            ));
        }
        let program_count = self.statuses.len();
        tracing::info!(
            "retrying {program_count} of the programs of job {job_id}; {partial_write_count} had already written"
        );
        if unknown_count > 0 {
            tracing::warn!(
                "not retrying {unknown_count} of the programs of job {job_id}, because their outcome is unknown"
            );
        }
        Ok(())
    }
}

impl Client {
    /// Waits for the results of the earlier job, and keeps those of `inputs` whose programs ended unsuccessfully.
    pub(crate) async fn select_failed_inputs(
        &self,
        inputs: Inputs,
        retry: &RetryOptions,
        retry_job_id: Option<String>,
    ) -> Result<RetrySelection> {
        let cancellation_counts = self.count_cancellations(&self.get_job(&retry.job_id).await?).await?;
        let job = self.wait_until_launched(&retry.job_id).await?;
        refuse_retry(&job)?;
        if job.combines {
            return refuse(format!(
                "job {0} has run with --combine, and a separate job could not add its values to those that are already \
                 folded; use `meshvm job retry {0}`",
                job.name
            ));
        }
        let retry_job_id = retry.derive_job_id(retry_job_id)?;
        self.refuse_version_1_retry(&job, Some(&retry_job_id)).await?;
        let retries = self.get_retries(&job).await?;
        for record in retries.iter().chain([&job]) {
            if self.is_resumable(record).await? {
                return refuse(format!("launching job {} was interrupted; resume it before a retry", record.name));
            }
        }
        let failures = self.find_failures(&job, &retries, true).await?;
        self.refuse_new_cancellation(&job.name, &cancellation_counts).await?;
        let may_lack_calls = job.accepts_calls && self.read_job_snapshot(&job).await?.is_abandoned();
        // The repeat of an abandoned retry launches nothing.
        let is_abandoned_repeat = job.separate_retry.as_ref() == Some(&retry_job_id)
            && self
                .read_job_snapshot(&self.get_job(&retry_job_id).await?)
                .await?
                .shards
                .iter()
                .all(|(_, shard)| shard.is_abandoned);
        if !is_abandoned_repeat {
            failures.confirm_retry(&job.name, retry.may_repeat_writes)?;
        }
        let inputs = inputs.select_programs(failures.statuses.into_keys().collect())?;
        self.check_retained_inputs(&job, &inputs).await?;
        let claim = RetryClaim {
            job_name: job.name,
            earlier_retry_count: retries.len(),
            replaced_counts: None,
            has_partial_writes: !failures.written_ids.is_empty(),
            incarnation: job.incarnation,
        };
        Ok(RetrySelection { inputs, unknown_count: failures.unknown_count, may_lack_calls, claim })
    }

    /// Returns the `cancellation_count` of `job` and of each of its retries, by name.
    async fn count_cancellations(&self, job: &JobRecord) -> Result<BTreeMap<String, u64>> {
        let retries = self.get_retries(job).await?;
        Ok(retries.iter().chain([job]).map(|record| (record.name.clone(), record.cancellation_count)).collect())
    }

    /// Fails if one of `earlier_counts` has risen. The catalog has a cancellation before that ends a program.
    async fn refuse_new_cancellation(&self, job_id: &str, earlier_counts: &BTreeMap<String, u64>) -> Result<()> {
        let counts = self.count_cancellations(&refuse_deleted(self.get_job(job_id).await?)?).await?;
        if earlier_counts.iter().any(|(name, count)| counts.get(name) != Some(count)) {
            return refuse(format!(
                "job {job_id} was cancelled while this retry waited for its programs; repeat the command to retry them"
            ));
        }
        Ok(())
    }

    /// Format version 1 did not record its retries. Fails if `job` has one with the default id, unless that is `resumed_id`.
    async fn refuse_version_1_retry(&self, job: &JobRecord, resumed_id: Option<&str>) -> Result<()> {
        let retry_id = format_default_retry_id(&job.name);
        let is_unrecorded = job.program.is_none() && job.retries.is_empty() && job.separate_retry.is_none();
        if is_unrecorded && resumed_id != Some(&retry_id) && self.find_job(&retry_id).await?.is_some() {
            return refuse(format!("job {} was retried as job {retry_id}; retry that job instead", job.name));
        }
        Ok(())
    }

    /// Whether `job` has unlaunched programs, and no recovery has abandoned it.
    pub(crate) async fn is_resumable(&self, job: &JobRecord) -> Result<bool> {
        let snapshot = self.read_job_snapshot(job).await?;
        Ok(!snapshot.is_launch_complete && !snapshot.is_abandoned())
    }

    /// Without `waits`, the programs that are running are left out, unless they are cancelled and so about to end.
    async fn find_failures(&self, job: &JobRecord, retries: &[JobRecord], waits: bool) -> Result<Failures> {
        let mut failures = self.read_failures(job, retries, waits).await?;
        failures.may_have_lost_retry = self.find_lost_retries(job).await?.may_hide_writes;
        if failures.may_have_lost_retry {
            failures.written_ids.extend(failures.statuses.keys().cloned());
        }
        let (mut names, mut visited_names) = (self.list_predecessors(job).await?, HashSet::new());
        while let Some(name) = names.pop() {
            let predecessor = self.get_job(&name).await?;
            if predecessor.phase >= JobPhase::Deleting || self.find_lost_retries(&predecessor).await?.may_hide_writes {
                // Only its results, or a lost retry, showed which programs had written.
                failures.written_ids.extend(failures.statuses.keys().cloned());
            } else if visited_names.insert(name) {
                let earlier = self.read_failures(&predecessor, &self.get_retries(&predecessor).await?, false).await?;
                let may_lack_results = earlier.unknown_count > 0 || predecessor.accepts_calls;
                let may_have_written = |id: &&String| {
                    earlier.written_ids.contains(*id) || may_lack_results && !earlier.statuses.contains_key(*id)
                };
                failures.written_ids.extend(failures.statuses.keys().filter(may_have_written).cloned());
                names.extend(self.list_predecessors(&predecessor).await?);
            }
        }
        Ok(failures)
    }

    /// For a `retry` without recorded ids. Unless the catalog has lost them, it has launched nothing.
    pub(crate) async fn may_have_lost_ids(&self, retry: &JobRecord) -> Result<bool> {
        let shards = self.get_progress_by_shard(retry.number).await?;
        Ok(crate::jobs::job_control::count_launches(&shards) > 0 || self.may_lack_catalog_entries(retry).await?)
    }

    /// Returns the names of the jobs that `job` retries separately, except some whose retried programs had not written.
    async fn list_predecessors(&self, job: &JobRecord) -> Result<Vec<String>> {
        let mut names = job.writing_predecessors.clone();
        if job.precedes_format_version_3() {
            // `--retry-failed` accepts an existing job, so a linked predecessor can have a higher number.
            let mut others = self.stream_all_job_records();
            while let Some(other) = others.try_next().await? {
                if other.separate_retry.as_ref() == Some(&job.name)
                    || job.program.is_none()
                        && other.number < job.number
                        && format_default_retry_id(&other.name) == job.name
                {
                    names.push(other.name);
                }
            }
        }
        Ok(names)
    }

    /// Like `find_failures`, but without the writes of other jobs.
    async fn read_failures(&self, job: &JobRecord, retries: &[JobRecord], waits: bool) -> Result<Failures> {
        let (mut failures, mut replaced_ids, mut abandoned_count) = (Failures::default(), HashSet::new(), 0);
        let (mut has_repeated_writes, mut may_replace_any_id) = (false, false);
        for record in retries.iter().rev().chain([job]) {
            let mut snapshot = self.read_job_snapshot(record).await?;
            abandoned_count += snapshot.unknown_count;
            let is_abandoned = snapshot.is_abandoned();
            let may_hide_writes = is_abandoned && has_repeated_writes;
            has_repeated_writes |= !record.writing_predecessors.is_empty() || record.precedes_format_version_3();
            // The ids that later retries have, and whose result in `record` may be lost.
            let mut unseen_ids: HashSet<_> =
                failures.statuses.keys().take_while(|_| may_hide_writes).cloned().collect();
            for (_, progress) in snapshot.shards.iter_mut().filter(|_| !waits && record.phase == JobPhase::Open) {
                progress.launched_count = progress.finished_count();
            }
            snapshot
                .shards
                .retain(|(_, shard)| shard.finished_counts.get(&Status::Completed) != Some(&shard.launched_count));
            let is_finished = |(_, shard): &(_, JobProgress)| shard.finished_count() == shard.get_final_result_count();
            let mut batches = if record.combines && !may_hide_writes && snapshot.shards.iter().all(is_finished) {
                self.stream_unfolded_results(record.number, snapshot.shards)
            } else {
                self.stream_results(record.number, snapshot.shards)
            };
            while let Some(batch) = batches.next().await? {
                for program in batch.programs {
                    unseen_ids.remove(&program.program_id);
                    match program.outcome.status {
                        _ if may_replace_any_id || replaced_ids.contains(&program.program_id) => {}
                        Status::Completed => {}
                        Status::Unknown => failures.unknown_count += 1,
                        status => _ = failures.statuses.insert(program.program_id.clone(), status),
                    }
                    if program.has_partial_writes() && failures.statuses.contains_key(&program.program_id) {
                        failures.written_ids.insert(program.program_id);
                    }
                }
            }
            if record.retried_job.is_some() {
                let ids = self.read_recorded_ids(record).await?;
                // A recovery may have lost the ids, and also launches that have run.
                if ids.is_empty() && is_abandoned && self.may_have_lost_ids(record).await? {
                    may_replace_any_id = true;
                } else {
                    unseen_ids = ids.iter().filter_map(|id| unseen_ids.take(id)).collect();
                }
                replaced_ids.extend(ids);
            }
            failures.written_ids.extend(unseen_ids);
        }
        failures.unknown_count += self.count_abandoned_ids(job, retries, abandoned_count).await?;
        Ok(failures)
    }

    /// Returns the link to `retries[index]`, whose programs `counts` has. After an undo of `job`, an interrupted retry
    /// cannot be resumed, so it replaces only the results of the programs that it has launched.
    pub(crate) async fn read_retry_reference(
        &self,
        job: &JobRecord,
        retries: &[JobRecord],
        index: usize,
        counts: &JobCounts,
    ) -> Result<RetryReference> {
        let mut link = job.retries[index].clone();
        if !job.is_closed_by_undo() || counts.is_launch_complete || counts.unknown_count > 0 {
            return Ok(link);
        }
        if link.replaced_counts.len() == 1 {
            link.replaced_counts.values_mut().for_each(|count| *count = counts.launched_count);
        } else {
            let mut failures = self.read_failures(job, &retries[..index], false).await?;
            let ids = failures.statuses.keys().cloned().collect();
            let launches = self.find_launches(retries[index].number, ids).await?;
            failures.statuses.retain(|id, _| launches.contains_key(id));
            link.replaced_counts = failures.count_statuses();
        }
        Ok(link)
    }

    /// Plans the run that resumes the job's interrupted retry, or else begins the next. Returns `None` if no program
    /// needs one.
    pub async fn plan_retry(&self, request: &JobRetry) -> Result<Option<RunPlan>> {
        let mut plan = self.select_retry(request).await?;
        if let Some(plan) = &mut plan {
            let claim = plan.options.retry_claim.as_ref();
            let number = claim.and_then(|claim| NonZeroUsize::new(claim.earlier_retry_count + 1));
            plan.options.numbered_retry = Some(Box::new(JobRetry { number, ..request.clone() }));
        }
        Ok(plan)
    }

    async fn select_retry(&self, request: &JobRetry) -> Result<Option<RunPlan>> {
        let mut job = refuse_deleted(self.get_job(&request.job_id).await?)?;
        refuse_retry(&job)?;
        let mut cancellation_counts = self.count_cancellations(&job).await?;
        if !request.options.is_detached || job.phase == JobPhase::Cancelled {
            job = self.wait_until_launched(&job.name).await?;
        }
        self.refuse_version_1_retry(&job, None).await?;
        let retries = self.get_retries(&job).await?;
        let index = request.number.map(|number| number.get() - 1);
        if index > Some(retries.len()) {
            return refuse(format!("the next retry of job {} has the number {}", job.name, retries.len() + 1));
        }
        let numbered_retry = index.and_then(|index| retries.get(index));
        let base = numbered_retry.or(retries.last()).unwrap_or(&job);
        let Some(stored) = self.find_definition(base.number).await? else { return Ok(None) };
        let (definition, source) = self.derive_definition(base, &stored, request).await?;
        if let Some(base_index) = retries.iter().position(|retry| retry.number == base.number) {
            let snapshot = self.read_job_snapshot(base).await?;
            let plan_resumption = |options| {
                self.plan_resumption(&job, &retries, base_index, stored.clone(), request.may_repeat_writes, options)
            };
            let is_cancelled = base.phase == JobPhase::Cancelled;
            let is_unfinished = base.run_phase == RunPhase::Working && !is_cancelled && !snapshot.is_abandoned();
            let is_repeat = numbered_retry.is_some() || (is_unfinished && index.is_none());
            if is_repeat && self.are_equivalent(base.number, &stored, &definition).await? {
                return plan_resumption(request.options.clone()).await.map(Some);
            } else if numbered_retry.is_some() {
                return Err(RequestError::JobConflict(base.name.clone()).into());
            } else if !snapshot.is_launch_complete && is_unfinished {
                return refuse(format!(
                    "retry {} has not launched all its programs; resume it with `meshvm job retry {1}`, or end it with \
                     `meshvm job cancel {1}`",
                    base_index + 1,
                    job.name
                ));
            } else if !snapshot.is_launch_complete && !snapshot.is_abandoned() {
                // Its remaining programs end as cancelled, which gives each id a final result.
                self.cancel_job(&base.name).await?;
                cancellation_counts.remove(&base.name);
                let plan = plan_resumption(RunOptions { is_detached: true, ..Default::default() }).await?;
                self.start_run(plan.definition, plan.inputs, plan.options).await?.finish().await?;
            }
        }
        let failures = self.find_failures(&job, &retries, !request.options.is_detached).await?;
        self.refuse_new_cancellation(&job.name, &cancellation_counts).await?;
        let may_be_repeat = index.is_none() && base.retried_job.is_some() && base.run_phase == RunPhase::Delivered;
        if may_be_repeat
            && base.phase == JobPhase::Open
            && !failures.statuses.is_empty()
            && self.are_equivalent(base.number, &stored, &definition).await?
        {
            return refuse(format!(
                "the results of retry {0} of job {1} were not read to their end; pass --retry-number {0} to read them, \
                 or --retry-number {2} to begin the next retry",
                retries.len(),
                job.name,
                retries.len() + 1
            ));
        }
        failures.confirm_retry(&job.name, request.may_repeat_writes)?;
        if failures.statuses.is_empty() {
            return Ok(None);
        }
        let replaced_counts = failures.count_statuses();
        let inputs = Inputs::from_retained(&job).select_programs(failures.statuses.into_keys().collect())?;
        self.check_retained_inputs(&job, &inputs).await?;
        // The random part keeps two simultaneous retries, which may have selected different programs, apart.
        let suffix = format!("-retry-{}{}", retries.len() + 1, generate_job_id().trim_start_matches("job"));
        let job_id = Some(job.name[..job.name.floor_char_boundary(NAME_BYTES_MAX - suffix.len())].to_owned() + &suffix);
        let claim = RetryClaim {
            job_name: job.name,
            earlier_retry_count: retries.len(),
            replaced_counts: Some(replaced_counts),
            has_partial_writes: !failures.written_ids.is_empty(),
            incarnation: job.incarnation,
        };
        let options = RunOptions { job_id, source, retry_claim: Some(claim), ..request.options.clone() };
        Ok(Some(RunPlan { definition, inputs, options }))
    }

    async fn plan_resumption(
        &self,
        job: &JobRecord,
        retries: &[JobRecord],
        index: usize,
        definition: JobDefinition,
        may_repeat_writes: bool,
        options: RunOptions,
    ) -> Result<RunPlan> {
        tracing::info!("resuming retry {} of job {}", index + 1, job.name);
        let mut ids = BTreeSet::from_iter(self.read_recorded_ids(&retries[index]).await?);
        let mut replaced_counts = job.retries[index].replaced_counts.clone();
        let mut has_partial_writes = false;
        if ids.is_empty() {
            // It has launched nothing, so it also takes the programs that have failed since.
            let failures = self.find_failures(job, &retries[..index], false).await?;
            if failures.count_statuses() != replaced_counts {
                failures.confirm_retry(&job.name, may_repeat_writes)?;
                replaced_counts = failures.count_statuses();
            }
            has_partial_writes = !failures.written_ids.is_empty();
            ids.extend(failures.statuses.into_keys());
        }
        let replaced_counts = Some(replaced_counts);
        let claim = RetryClaim {
            job_name: job.name.clone(),
            earlier_retry_count: index,
            replaced_counts,
            has_partial_writes,
            incarnation: job.incarnation,
        };
        let options = RunOptions { job_id: Some(retries[index].name.clone()), retry_claim: Some(claim), ..options };
        Ok(RunPlan { definition, inputs: Inputs::from_retained(job).select_programs(ids)?, options })
    }

    /// Applies the changes of `request` to the definition and the source of `base`.
    async fn derive_definition(
        &self,
        base: &JobRecord,
        stored: &JobDefinition,
        request: &JobRetry,
    ) -> Result<(JobDefinition, Option<JobSource>)> {
        let (mut definition, mut source) = (stored.clone(), self.find_source(base.number).await?);
        if request.source.is_some() || request.definition.has_parameters() {
            let parameters = source.as_ref().and_then(|source| source.parameters.clone());
            let files =
                request.source.clone().or(source).ok_or_else(|| ClientError::SourceNotFound(base.name.clone()))?;
            let compiled =
                request.definition.compile_job(JobSource { parameters, ..files }, request.source_path.clone()).await?;
            (definition.module, source) = (compiled.0.module, Some(compiled.1));
            if let Some((combiner, source)) =
                stored.combiner.clone().zip(source.clone()).filter(|_| request.source.is_some())
            {
                refuse_changed_combine(combiner, source).await?;
            }
        }
        Ok((request.definition.apply_to(definition), source))
    }
}

/// A retry keeps the job's `combiner`, so an edit of `combine` in `source` would have no effect.
async fn refuse_changed_combine(combiner: Bytes, source: JobSource) -> Result<()> {
    let is_changed = run_blocking(move || {
        let edited = compile_entry(&source, None, Entry::Combine).ok();
        Ok(edited.is_some_and(|edited| hash_function(&edited, "combine") != hash_function(&combiner, "combine")))
    });
    if is_changed.await? {
        return refuse(
            "a retry cannot change `combine`, because the job has already folded values with it; restore the earlier \
             function, or remove it from the file"
                .to_owned(),
        );
    }
    Ok(())
}
