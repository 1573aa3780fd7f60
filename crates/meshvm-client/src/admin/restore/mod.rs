//! Loads a backup. Every step may be repeated.
//!
//! Jobs keep their numbers, so the catalog is copied verbatim. Programs go to their homes under the new cluster map.

mod abandon;
mod comparison;
mod lost_results;
pub(crate) mod plan;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use meshvm_protocol::{
    BackupId, CLUSTER_VERSION_5, ChildState, ClusterMap, ClusterRequest, CombinedValue, HistoryBlock, IdBlock,
    IdBlockAddress, Incarnation, JobEntry, JobNumber, JobPhase, JobRecord, JobRequest, Launch, LaunchedProgram,
    OperationRequest, OperationResponse, ProgramPath, ProgramResult, ProgramState, RecoveryStep, RequestError,
    Response, RestorePhase, RestoreRequest, RestoreRun, RestoreScope, RestoreStatus, RestoredResult, RetryOrigin,
    ShardId, ShardRequest, SuspendedState, mark_unknown_shards,
};
use tokio::time::sleep;

use crate::admin::backup::{Backup, RECORDS_FILE, StoredBackup};
use crate::connection::batching::{BatchReceiver, ShardQueues, group_by_shard};
use crate::connection::window::Window;
use crate::jobs::catalog::JOB_POLL_INTERVAL;
use crate::jobs::lost_retries::create_unknown_outcome;
use crate::jobs::result_cursor::ResultCursor;
use crate::records::EXPORT_CONCURRENCY;
use crate::{Client, ClientError, FileOptions, ImportProgress, Result, Source};

const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The jobs and retries of a backup, also deleted ones.
type JobPhases = BTreeMap<JobNumber, JobPhase>;

/// What remains to be done once all entries of a backup's jobs are loaded.
#[derive(Default)]
pub struct LoadedJobs {
    phases: JobPhases,
    pub retry_origins: BTreeSet<RetryOrigin>,
}

/// A whole backup, and who sends it to the shards. Each load may be repeated, and skips `loaded_shards`.
pub trait RestoreSource: StoredBackup + Sized {
    fn load_jobs(
        &self,
        client: &Client,
        loaded_shards: &BTreeSet<ShardId>,
    ) -> impl Future<Output = Result<LoadedJobs>> {
        client.load_job_entries(self, loaded_shards)
    }

    fn load_records(&self, client: &Client, loaded_shards: &BTreeSet<ShardId>) -> impl Future<Output = Result<()>>;

    fn launch_programs(&self, client: &Client) -> impl Future<Output = Result<()>> {
        client.launch_unfinished_programs(self)
    }

    /// Returns the argument with which `meshvm import` loads only the records.
    fn get_import_path(&self) -> Option<PathBuf> {
        None
    }
}

impl RestoreSource for Backup {
    async fn load_records(&self, client: &Client, loaded_shards: &BTreeSet<ShardId>) -> Result<()> {
        client.load_records(self.get_id(), self.open_records()?, loaded_shards).await
    }

    fn get_import_path(&self) -> Option<PathBuf> {
        Some(self.directory.join(RECORDS_FILE))
    }
}

impl Client {
    pub async fn get_restore_status(&self, backup: BackupId) -> Result<RestoreStatus> {
        match self
            .send_request(
                ShardId::METADATA,
                ShardRequest::Operations(OperationRequest::Restore(backup, RestoreRequest::GetStatus)),
            )
            .await?
        {
            Response::Operations(OperationResponse::RestoreStatus(status)) => Ok(status),
            _ => Err(ClientError::unexpected_response("the status of a restore")),
        }
    }

    /// Begins or continues the restore of `backup` into a cluster without jobs. Its unfinished programs may still be running
    /// at the end.
    pub async fn restore_backup(&self, backup: &impl RestoreSource, run: RestoreRun) -> Result<()> {
        // The incarnation says which job numbers are abandoned.
        let prepare = self.enter_incarnation(backup.get_incarnation());
        let load = async |loaded_shards: &BTreeSet<ShardId>| {
            let LoadedJobs { phases: jobs, retry_origins } = backup.load_jobs(self, loaded_shards).await?;
            // The shards then store the origin only for its separate retry. Nothing would remove it from a deleted job.
            for origin in retry_origins.iter().filter(|origin| jobs.get(&origin.retry_of) == Some(&JobPhase::Deleted)) {
                self.purge_on_shards(origin.retry_of).await?;
            }
            self.record_retry_origins(retry_origins.into_iter().collect()).await?;
            self.record_last_job(backup.get_id(), &jobs, loaded_shards).await?;
            self.purge_deleted_jobs(backup.get_id(), &jobs).await?;
            backup.load_records(self, loaded_shards).await?;
            self.merge_catalog(backup, loaded_shards).await
        };
        self.run_phases(backup.get_id(), run, prepare, load, backup.launch_programs(self)).await
    }

    async fn enter_incarnation(&self, incarnation: Incarnation) -> Result<()> {
        let request = ShardRequest::Cluster(ClusterRequest::Recover { incarnation, step: RecoveryStep::DropLocks });
        // After a restart, a shard that is behind answers only this request, and a repeat begins at the metadata shard.
        self.send_request(ShardId::METADATA, request.clone()).await?;
        self.broadcast_request(self.map().data_shards().collect(), request).await.map(drop)
    }

    pub async fn list_restore_statuses(&self, id: BackupId) -> Result<Vec<(ShardId, RestoreStatus)>> {
        let request = ShardRequest::Operations(OperationRequest::Restore(id, RestoreRequest::GetStatus));
        let extract_status = |(shard, response)| match response {
            Response::Operations(OperationResponse::RestoreStatus(status)) => Ok((shard, status)),
            _ => Err(ClientError::unexpected_response("the status of a restore")),
        };
        self.broadcast_request(self.map().all_shards().collect(), request)
            .await?
            .into_iter()
            .map(extract_status)
            .collect()
    }

    /// Returns the status of a shard on which the last restore is incomplete. A recovery can make any shard forget it.
    pub async fn find_incomplete_restore(&self, id: BackupId) -> Result<Option<RestoreStatus>> {
        let statuses = self.list_restore_statuses(id).await?.into_iter().map(|(_, status)| status);
        Ok(statuses
            .max_by_key(|status| (status.run.number, status.is_incomplete))
            .filter(|status| status.is_incomplete))
    }

    /// Returns the last restore if it is one of the jobs of the backup `id`, and a recovery has lost all of it or its end on
    /// some shard.
    async fn find_lost_job_restore(&self, id: BackupId) -> Result<Option<RestoreRun>> {
        let statuses = self.list_restore_statuses(id).await?;
        let last = statuses.iter().map(|(_, status)| status).max_by_key(|status| status.run.number);
        let last = last.filter(|last| last.phase.is_some() && last.run.scope == RestoreScope::RecordsAndJobs);
        let is_lost = |run: &RestoreRun| statuses.iter().any(|(_, status)| status.run != *run || status.is_incomplete);
        Ok(last.map(|last| last.run).filter(is_lost))
    }

    /// Whether any shard has had a job. A recovery can make the catalog forget all of them.
    pub async fn has_had_jobs(&self, id: BackupId) -> Result<bool> {
        Ok(self.list_restore_statuses(id).await?.iter().any(|(_, status)| status.last_job.is_some()))
    }

    /// Begins or continues the restore of only the `records` of the backup `id`.
    pub async fn restore_records(&self, id: BackupId, run: RestoreRun, records: Source) -> Result<()> {
        self.run_record_phases(id, run, async |loaded_shards| self.load_records(id, records, loaded_shards).await).await
    }

    /// Begins or continues the restore of `backup` into a cluster that has its jobs.
    pub async fn restore_onto_jobs(&self, backup: &impl RestoreSource, run: RestoreRun) -> Result<()> {
        let load = async |loaded_shards: &BTreeSet<ShardId>| {
            self.load_lost_results(backup, loaded_shards).await?;
            backup.load_records(self, loaded_shards).await?;
            self.merge_catalog(backup, loaded_shards).await
        };
        self.run_record_phases(backup.get_id(), run, load).await
    }

    async fn run_record_phases(
        &self,
        id: BackupId,
        run: RestoreRun,
        load: impl AsyncFnOnce(&BTreeSet<ShardId>) -> Result<()>,
    ) -> Result<()> {
        let load = async |loaded_shards: &BTreeSet<ShardId>| {
            // They would read a mix of two states.
            let wait = async {
                while !self.list_running_jobs(id).await?.is_empty() {
                    sleep(JOB_POLL_INTERVAL).await;
                }
                Ok(())
            };
            self.warn_during_wait(id, wait).await?;
            load(loaded_shards).await
        };
        self.run_phases(id, run, async { Ok(()) }, load, async { Ok(()) }).await
    }

    /// Precedes a new `restore_records`. Waits for the programs that jobs with calls have now, while the cluster still
    /// accepts all work. Fails if another job has unfinished programs.
    pub async fn drain_running_jobs(&self, id: BackupId) -> Result<()> {
        for job in self.list_running_services(id).await? {
            let wait = async {
                for (home, progress) in self.get_progress_by_shard(job).await? {
                    match ResultCursor::new(self, home, job).find_end_index(progress.launched_count).await {
                        Err(ClientError::Refused(RequestError::JobDeleted | RequestError::JobAbandoned)) => {}
                        end_index => self.wait_for_result_count(home, job, end_index?).await?,
                    }
                }
                Ok(())
            };
            self.warn_during_wait(id, wait).await?;
        }
        self.list_running_services(id).await.map(drop)
    }

    async fn wait_for_result_count(&self, home: ShardId, job: JobNumber, result_count: u64) -> Result<()> {
        loop {
            let (_, progress) = self
                .collect_progress(vec![home], ShardRequest::Jobs(JobRequest::GetJobProgress { job }))
                .await?
                .remove(0);
            if progress.finished_count() >= result_count.min(progress.get_final_result_count()) {
                return Ok(());
            }
            sleep(JOB_POLL_INTERVAL).await;
        }
    }

    /// Names the running jobs once per `WARNING_INTERVAL` until `wait` completes.
    async fn warn_during_wait(&self, id: BackupId, wait: impl Future<Output = Result<()>>) -> Result<()> {
        let warn = async {
            loop {
                sleep(WARNING_INTERVAL).await;
                let job_ids = Vec::from_iter(self.list_running_job_records(id).await?.into_iter().map(|job| job.name));
                tracing::warn!("waiting for the unfinished programs of {job_ids:?}; `meshvm job cancel` ends them");
            }
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            error = warn => error,
        }
    }

    /// Returns the running jobs that have had calls. Fails if another job is running.
    async fn list_running_services(&self, id: BackupId) -> Result<Vec<JobNumber>> {
        let jobs = self.list_running_job_records(id).await?;
        match jobs.iter().find(|job| !job.accepts_calls) {
            None => Ok(jobs.iter().map(|job| job.number).collect()),
            Some(job) => Err(ClientError::InvalidArgument(format!(
                "job {:?} has unfinished programs, whose records the restore would replace; wait for them, or use \
                 `meshvm job cancel`",
                job.name
            ))),
        }
    }

    async fn list_running_job_records(&self, id: BackupId) -> Result<Vec<JobRecord>> {
        let running_jobs = self.list_running_jobs(id).await?;
        Ok(self.list_job_records().await?.into_iter().filter(|job| running_jobs.contains(&job.number)).collect())
    }

    async fn list_running_jobs(&self, id: BackupId) -> Result<HashSet<JobNumber>> {
        Ok(self.list_restore_statuses(id).await?.into_iter().flat_map(|(_, status)| status.running_jobs).collect())
    }

    /// Like `advance_phases`, but succeeds if another command has completed this restore or a later one of the same backup.
    /// After an error, the caller could repeat the command, which would begin a new restore and overwrite later writes.
    async fn run_phases(
        &self,
        id: BackupId,
        run: RestoreRun,
        prepare: impl Future<Output = Result<()>>,
        load: impl AsyncFnOnce(&BTreeSet<ShardId>) -> Result<()>,
        launch: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let outcome = Box::pin(self.advance_phases(id, run, prepare, load, launch)).await;
        let is_complete = |(_, status): &(ShardId, RestoreStatus)| {
            status.phase == Some(RestorePhase::Complete) && status.run.number >= run.number
        };
        if outcome.is_err()
            && self.list_restore_statuses(id).await.is_ok_and(|statuses| statuses.iter().all(is_complete))
        {
            return Ok(());
        }
        outcome
    }

    /// `load` gets the shards to skip. They have the whole backup, and may have later writes.
    async fn advance_phases(
        &self,
        id: BackupId,
        run: RestoreRun,
        prepare: impl Future<Output = Result<()>>,
        load: impl AsyncFnOnce(&BTreeSet<ShardId>) -> Result<()>,
        launch: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let create_request =
            |phase| ShardRequest::Operations(OperationRequest::Restore(id, RestoreRequest::Advance(run, phase)));
        let advance_catalog = |phase| self.send_request(ShardId::METADATA, create_request(phase));
        let advance_data_shards =
            |phase| self.broadcast_request(self.map().data_shards().collect(), create_request(phase));
        advance_catalog(RestorePhase::Loading).await?;
        if self.get_restore_status(id).await?.phase == Some(RestorePhase::Complete)
            && self
                .list_restore_statuses(id)
                .await?
                .iter()
                .all(|(_, status)| status.run == run && !status.is_incomplete)
        {
            return Ok(());
        }
        prepare.await?;
        // Each shard records its incarnation, which `prepare` may have advanced.
        advance_catalog(RestorePhase::Loading).await?;
        advance_data_shards(RestorePhase::Loading).await?;
        let statuses = self.list_restore_statuses(id).await?;
        let loaded_statuses = statuses.iter().filter(|(_, status)| status.phase > Some(RestorePhase::Loading));
        let loaded_shards = BTreeSet::from_iter(loaded_statuses.map(|&(shard, _)| shard));
        if loaded_shards.len() < statuses.len()
            && let Err(error) = load(&loaded_shards).await
        {
            self.check_overtaken_load(id, run, &statuses, error).await?;
        }
        advance_catalog(RestorePhase::Launching).await?;
        // The data shards still refuse other writes, so the feeds miss none.
        self.install_feeds().await?;
        advance_data_shards(RestorePhase::Launching).await?;
        launch.await?;
        advance_data_shards(RestorePhase::Complete).await?;
        advance_catalog(RestorePhase::Complete).await?;
        // The restore is complete, and a repeat would be a new one.
        if let Err(error) = Box::pin(self.settle_feeds()).await {
            tracing::warn!("the feeds are still starting, and `meshvm feed list` shows when they are ready: {error}");
        }
        Ok(())
    }

    /// Follows the `error` of a load that began with `earlier_statuses`. Succeeds if another command has completed that load.
    async fn check_overtaken_load(
        &self,
        id: BackupId,
        run: RestoreRun,
        earlier_statuses: &[(ShardId, RestoreStatus)],
        error: ClientError,
    ) -> Result<()> {
        let Ok(statuses) = self.list_restore_statuses(id).await else { return Err(error) };
        if statuses.iter().any(|(_, status)| status.run.number > run.number) {
            return Err(ClientError::InvalidArgument(
                "another `meshvm restore` has replaced this restore; the outcome is that of the other command, and a new \
                 restore would overwrite later writes"
                    .to_owned(),
            ));
        }
        let earlier_statuses = BTreeMap::from_iter(earlier_statuses.iter().map(|(shard, status)| (shard, status)));
        // A command advances a shard only after it has loaded all of them, but a recovery may lose what it has loaded.
        let has_left_loading = statuses.iter().any(|(shard, status)| {
            earlier_statuses[shard].phase == Some(RestorePhase::Loading) && status.phase > Some(RestorePhase::Loading)
        });
        let has_recovery =
            statuses.iter().any(|(shard, status)| earlier_statuses[shard].incarnation != status.incarnation);
        if has_left_loading && !has_recovery { Ok(()) } else { Err(error) }
    }

    /// Sends JSON lines to the shards of the restore of the backup `id`.
    pub async fn load_records(&self, id: BackupId, records: Source, loaded_shards: &BTreeSet<ShardId>) -> Result<()> {
        let (options, progress) = (FileOptions::default(), ImportProgress::default());
        match self.import_source(records.into(), &options, &progress, Some(id), loaded_shards).await {
            // Their advice is an import, which would not complete the restore, and could overwrite later writes.
            Err(ClientError::ImportFailed { cause, .. } | ClientError::PartialImport { cause, .. }) => Err(*cause),
            outcome => outcome.map(drop),
        }
    }

    /// Loads the ids of operations and the epochs of writers. It follows the records, so that the repeat of an import does not
    /// report rows that an abandoned restore lacks.
    async fn merge_catalog(&self, backup: &impl StoredBackup, loaded_shards: &BTreeSet<ShardId>) -> Result<()> {
        if loaded_shards.contains(&ShardId::METADATA) || !self.is_version_active(CLUSTER_VERSION_5).await? {
            return Ok(());
        }
        let mut blocks = pin!(backup.read_job_blocks().try_filter(|block| std::future::ready(!block.is_empty())));
        while let Some(block) = blocks.try_next().await? {
            let extract_entry = |entry| if let JobEntry::Catalog(entry) = entry { Some(entry) } else { None };
            let entries = Vec::from_iter(block.into_iter().filter_map(extract_entry));
            // The catalog precedes all other blocks.
            if entries.is_empty() {
                break;
            }
            let request = OperationRequest::Restore(backup.get_id(), RestoreRequest::MergeCatalog(entries));
            self.send_request(ShardId::METADATA, ShardRequest::Operations(request)).await?;
        }
        Ok(())
    }

    /// A deleted job has no programs, so nothing else would show a recovery that the catalog has lost it.
    async fn record_last_job(&self, id: BackupId, jobs: &JobPhases, loaded_shards: &BTreeSet<ShardId>) -> Result<()> {
        let Some((&job, _)) = jobs.last_key_value() else { return Ok(()) };
        let shards = self.map().data_shards().filter(|shard| !loaded_shards.contains(shard)).collect();
        self.broadcast_request(
            shards,
            ShardRequest::Operations(OperationRequest::Restore(id, RestoreRequest::RecordLastJob(job))),
        )
        .await
        .map(drop)
    }

    /// Purges those of the loaded `jobs` that a user has deleted since an earlier command had completed this restore.
    async fn purge_deleted_jobs(&self, id: BackupId, jobs: &JobPhases) -> Result<()> {
        if self.get_restore_status(id).await?.is_incomplete {
            return Ok(());
        }
        let (mut records, mut deleted_jobs) = (self.stream_all_job_records(), BTreeSet::new());
        while let Some(job) = records.try_next().await? {
            if job.phase >= JobPhase::Deleting && jobs.get(&job.number).is_some_and(|&phase| phase < JobPhase::Deleted)
            {
                deleted_jobs.insert(job.number);
            }
        }
        for job in deleted_jobs {
            self.purge_on_shards(job).await?;
        }
        Ok(())
    }

    /// The catalog precedes the programs. Otherwise their job numbers would prove that it has lost entries.
    pub async fn load_job_entries(
        &self,
        backup: &impl StoredBackup,
        loaded_shards: &BTreeSet<ShardId>,
    ) -> Result<LoadedJobs> {
        let (id, mut jobs) = (backup.get_id(), JobPhases::new());
        let (window, mut retry_origins) = (self.create_load_window(), BTreeSet::new());
        let mut queues = ShardQueues::new(&window, |shard, queue| {
            load_shard(self.clone(), id, shard, queue, RestoreRequest::LoadPrograms)
        });
        let mut history_queues = ShardQueues::new(&window, |shard, queue| {
            load_shard(self.clone(), id, shard, queue, RestoreRequest::LoadHistory)
        });
        let mut state_queues = ShardQueues::new(&window, |shard, queue| {
            load_shard(self.clone(), id, shard, queue, RestoreRequest::LoadStates)
        });
        let send_to_catalog = |request| {
            self.send_request(ShardId::METADATA, ShardRequest::Operations(OperationRequest::Restore(id, request)))
        };
        let (mut incomplete_jobs, mut is_loading_catalog) =
            (HashSet::new(), !loaded_shards.contains(&ShardId::METADATA));
        if is_loading_catalog {
            send_to_catalog(RestoreRequest::BeginCatalog).await?;
        }
        // A part of a backup lacks the summaries of the jobs.
        let last_loaded_job = if is_loading_catalog { None } else { self.get_restore_status(id).await?.last_job };
        let mut blocks = pin!(backup.read_job_blocks());
        while let Some(block) = blocks.try_next().await? {
            let (mut catalog, mut programs, mut history, mut states) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for entry in block {
                match entry {
                    JobEntry::Catalog(_) | JobEntry::Definition(..) if loaded_shards.contains(&ShardId::METADATA) => {}
                    JobEntry::Catalog(entry) => catalog.push(entry),
                    JobEntry::Summary(job) => {
                        jobs.insert(job.number, job.phase);
                        if matches!(job.phase, JobPhase::Cancelled | JobPhase::Deleting) {
                            let request = ShardRequest::Jobs(JobRequest::CancelJob { job: job.number });
                            self.broadcast_request(self.map().data_shards().collect(), request).await?;
                        }
                    }
                    JobEntry::Schedule(job, schedule) => self.send_schedule(job, schedule).await?,
                    JobEntry::Definition(job, definition) => {
                        send_to_catalog(RestoreRequest::LoadDefinition(job, definition)).await?;
                    }
                    JobEntry::Program(_, ProgramState::Queued { .. }) => {}
                    JobEntry::Program(program, ProgramState::Suspended { mut state, .. }) => {
                        state.trace = self.convert_trace(backup, state.trace);
                        let byte_count = size_of::<JobEntry>()
                            + program.program_id.len()
                            + state.packed_image.len()
                            + state.trace.len();
                        states.push((
                            self.map().locate_program(program.job, &program.program_id),
                            byte_count,
                            (program, state),
                        ));
                    }
                    JobEntry::ProgramIds(job, block) => {
                        let shard = self.map().locate_program(job, block.ids.first().map_or("", String::as_str));
                        let byte_count = block.ids.iter().map(|id| size_of_val(id) + id.len()).sum::<usize>();
                        history.push((shard, size_of::<JobEntry>() + byte_count, JobEntry::ProgramIds(job, block)));
                    }
                    JobEntry::Child(job, path, state) => history.push(self.route_child(backup, job, path, state)),
                    JobEntry::CombinedValue(job, value) => history.push(self.route_value(job, value)),
                    JobEntry::StartDeadline(job, ref program_id, _) => {
                        let home = self.map().locate_program(job, program_id);
                        history.push((home, size_of::<JobEntry>() + program_id.len(), entry));
                    }
                    // A backup also has the blocks of jobs that were created after its cut. Nothing would purge them.
                    JobEntry::IdBlock(job, ..) if Some(job) > jobs.keys().next_back().copied().or(last_loaded_job) => {}
                    JobEntry::IdBlock(job, address, block) => history.push(self.route_id_block(job, address, block)),
                    JobEntry::History(block) => history.extend(split_history_block(block, self.map())),
                    JobEntry::IncompleteHistory(ref numbers) => {
                        if incomplete_jobs.insert(numbers.clone()) {
                            let shards = self.map().data_shards();
                            history.extend(shards.map(|shard| (shard, size_of::<JobEntry>(), entry.clone())));
                        }
                    }
                    JobEntry::RetryOrigin(origin) => _ = retry_origins.insert(origin),
                    JobEntry::Program(program, state) => programs.push(self.route_program(backup, program, state)?),
                }
            }
            if !catalog.is_empty() {
                send_to_catalog(RestoreRequest::LoadCatalog(catalog)).await?;
            }
            if !(programs.is_empty() && history.is_empty() && states.is_empty())
                && std::mem::take(&mut is_loading_catalog)
            {
                send_to_catalog(RestoreRequest::EndCatalog).await?;
            }
            programs.retain(|(shard, ..)| !loaded_shards.contains(shard));
            history.retain(|(shard, ..)| !loaded_shards.contains(shard));
            states.retain(|(shard, ..)| !loaded_shards.contains(shard));
            for group in group_by_shard(states) {
                state_queues.push_group(group).await?;
            }
            for group in group_by_shard(programs) {
                queues.push_group(group).await?;
            }
            for group in group_by_shard(history) {
                history_queues.push_group(group).await?;
            }
        }
        if is_loading_catalog {
            send_to_catalog(RestoreRequest::EndCatalog).await?;
        }
        state_queues.finish().await?;
        history_queues.finish().await?;
        queues.finish().await?;
        Ok(LoadedJobs { phases: jobs, retry_origins })
    }

    fn create_load_window(&self) -> Arc<Window> {
        let bytes_max = self.options().unacknowledged_bytes_max as usize;
        Window::new(self.map().members.len(), self.map().count_hosts(), bytes_max)
    }

    /// Returns the home of `program`, and the size and the content of its load.
    fn route_program(
        &self,
        backup: &impl StoredBackup,
        program: LaunchedProgram,
        state: ProgramState,
    ) -> Result<(ShardId, usize, (LaunchedProgram, Option<RestoredResult>))> {
        let mut result = create_result(&program, state)?;
        let mut byte_count = size_of::<JobEntry>() + program.program_id.len();
        if let Some(RestoredResult { packed_outcome, trace, retained_input, .. }) = &mut result {
            *trace = self.convert_trace(backup, std::mem::take(trace));
            byte_count += packed_outcome.len() + trace.len() + retained_input.as_ref().map_or(0, Bytes::len);
        }
        Ok((self.map().locate_program(program.job, &program.program_id), byte_count, (program, result)))
    }

    /// Like `route_program`. A value belongs to the home of its first program.
    fn route_value(&self, job: JobNumber, value: CombinedValue) -> (ShardId, usize, JobEntry) {
        let home = self.map().locate_program(job, &value.first_program_id);
        (home, value.estimate_bytes(), JobEntry::CombinedValue(job, value))
    }

    /// Like `route_program`. A child belongs to the home of its root.
    fn route_child(
        &self,
        backup: &impl StoredBackup,
        job: JobNumber,
        path: ProgramPath,
        mut state: ChildState,
    ) -> (ShardId, usize, JobEntry) {
        let (ChildState::Suspended(SuspendedState { packed_image: body, trace, .. })
        | ChildState::Finished { packed_outcome: body, trace }) = &mut state;
        *trace = self.convert_trace(backup, std::mem::take(trace));
        let byte_count = size_of::<JobEntry>() + path.root_id.len() + body.len() + trace.len();
        (self.map().locate_program(job, &path.root_id), byte_count, JobEntry::Child(job, path, state))
    }

    /// Like `route_program`.
    fn route_id_block(&self, job: JobNumber, address: IdBlockAddress, block: IdBlock) -> (ShardId, usize, JobEntry) {
        let shard = self.map().locate_id_list(address.origin.unwrap_or_default());
        (shard, size_of::<JobEntry>() + block.0.len(), JobEntry::IdBlock(job, address, block))
    }

    fn convert_trace(&self, backup: &impl StoredBackup, trace: Bytes) -> Bytes {
        let has_same_shards = backup.get_data_shard_count() == Some(self.map().data_shards().count());
        if has_same_shards { trace } else { mark_unknown_shards(trace) }
    }

    /// A home continues the programs whose states it has loaded, and starts the others.
    pub async fn launch_unfinished_programs(&self, backup: &impl StoredBackup) -> Result<()> {
        let mut definitions = HashMap::new();
        let mut split_block = |block: Vec<JobEntry>| {
            let mut batches: BTreeMap<(ShardId, JobNumber), Vec<Launch>> = BTreeMap::new();
            for entry in block {
                match entry {
                    JobEntry::Definition(job, definition) => drop(definitions.insert(job, definition)),
                    JobEntry::Program(
                        LaunchedProgram { job, program_id, input_hash },
                        ProgramState::Queued { packed_input } | ProgramState::Suspended { packed_input, .. },
                    ) => {
                        let home = self.map().locate_program(job, &program_id);
                        batches.entry((home, job)).or_default().push(Launch { program_id, input_hash, packed_input });
                    }
                    _ => {}
                }
            }
            let batches = batches.into_iter().map(|((home, job), launches)| match definitions.get(&job) {
                Some(definition) => Ok((home, job, definition.clone(), launches)),
                None => {
                    Err(ClientError::InvalidArgument(format!("the backup lacks the definition of job number {job}")))
                }
            });
            stream::iter(batches.collect::<Vec<_>>())
        };
        let has_abandoned_jobs = AtomicBool::new(false);
        backup
            .read_job_blocks()
            .map_ok(&mut split_block)
            .try_flatten()
            .try_for_each_concurrent(EXPORT_CONCURRENCY, async |(home, job, definition, launches)| {
                match self.launch_batch(home, job, definition, launches, None).await {
                    // The home may have lost these launches after they ran.
                    Err(ClientError::Refused(RequestError::JobAbandoned)) => {
                        has_abandoned_jobs.store(true, Relaxed);
                        Ok(())
                    }
                    // A user has deleted the job since an earlier command had completed this restore.
                    Err(ClientError::Refused(RequestError::JobDeleted)) => Ok(()),
                    outcome => outcome.map(drop),
                }
            })
            .await?;
        if has_abandoned_jobs.into_inner() {
            tracing::warn!(
                "`meshvm cluster recover` has abandoned the unfinished programs of the backup, so they are not launched; \
                 to run them, restore into a new cluster"
            );
        }
        Ok(())
    }
}

/// Yields each shard that has a record of `block`, with the size and the content of its part.
fn split_history_block(
    block: HistoryBlock,
    map: &ClusterMap,
) -> impl Iterator<Item = (ShardId, usize, JobEntry)> + use<> {
    let (HistoryBlock { position, job, writes }, mut parts) = (block, BTreeMap::<_, Vec<_>>::new());
    writes
        .into_iter()
        .for_each(|write| parts.entry(map.locate_partition(&write.record.partition)).or_default().push(write));
    parts.into_iter().map(move |(shard, writes)| {
        let part = HistoryBlock { position, job, writes };
        (shard, size_of::<JobEntry>() + part.estimate_bytes(), JobEntry::History(part))
    })
}

/// Sends one batch at a time, because the first entry of a program counts.
async fn load_shard<T>(
    client: Client,
    id: BackupId,
    shard: ShardId,
    mut queue: BatchReceiver<T>,
    create_request: fn(Vec<T>) -> RestoreRequest,
) -> Result<()> {
    while let Some(batch) = queue.receive_batch().await {
        client
            .send_request(shard, ShardRequest::Operations(OperationRequest::Restore(id, create_request(batch.items))))
            .await?;
        drop(batch.permit);
    }
    Ok(())
}

fn create_result(program: &LaunchedProgram, state: ProgramState) -> Result<Option<RestoredResult>> {
    Ok(match state {
        ProgramState::Finished { packed_outcome, trace, retained_input } => {
            let result = ProgramResult { program_id: program.program_id.clone(), packed_outcome };
            let outcome = result.unpack_outcome()?;
            Some(RestoredResult {
                status: outcome.status,
                retry_count: outcome.attempts.map_or(0, |attempts| attempts.attempt_count.saturating_sub(1)),
                packed_outcome: result.packed_outcome,
                trace,
                retained_input,
            })
        }
        // A restore of only records resumes nothing.
        ProgramState::Running | ProgramState::Suspended { .. } => {
            let outcome = create_unknown_outcome(
                "the program was running when the backup was made, so the restored records have the writes of none, some \
                 or all of its stops; it is never run again"
                    .to_owned(),
            );
            Some(RestoredResult {
                status: outcome.status,
                retry_count: 0,
                packed_outcome: ProgramResult::pack_outcome(&outcome),
                trace: Bytes::new(),
                retained_input: None,
            })
        }
        ProgramState::Queued { .. } | ProgramState::Abandoned => None,
    })
}
