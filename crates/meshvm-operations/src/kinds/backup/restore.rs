//! `restore URL`. The coordinator runs the phases of any restore (`meshvm_client::RestoreSource`), and tasks do their loads.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use meshvm_client::{
    BackupHeader, Client, ClientError, LoadedJobs, RestorePlan, RestoreSource, RestoreSummary, StoredBackup,
    decode_job_blocks,
};
use meshvm_protocol::{
    BackupId, Incarnation, JobEntry, OperationError, OperationRequest, RestoreRequest, RetryOrigin, ShardId,
    ShardRequest,
};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::pins::{pin_point, unpin_all_points, unpin_point};
use super::point::{Manifest, PointId, Runs, ShardFiles, StoredFile, create_no_point_error, list_points};
use super::record_merge::{copy_records, list_overlapping_shards};
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::store::Store;
use crate::task::{Task, TaskContext};

const POINT_STEP: &str = "point";

type ClientResult<T> = Result<T, ClientError>;

/// Lets an error of the store or of a task pass through the client with its kind.
fn wrap_error(Error(error): Error) -> ClientError {
    ClientError::Backup(error.into())
}

fn unwrap_error(error: ClientError) -> Error {
    match error {
        ClientError::Backup(error) => error.downcast::<OperationError>().map_or_else(Error::permanent, Error),
        error => error.into(),
    }
}

/// Some of the job files of a restore point.
#[derive(Serialize, Deserialize)]
struct JobFiles {
    backup: BackupId,
    incarnation: Incarnation,
    format_version: u32,
    data_shard_count: usize,
    files: Vec<StoredFile>,
}

impl JobFiles {
    fn new(manifest: &Manifest, files: &[StoredFile]) -> Self {
        let BackupHeader { id: backup, incarnation, format_version, .. } = manifest.header;
        Self { backup, incarnation, format_version, data_shard_count: manifest.shards.len(), files: files.to_vec() }
    }
}

/// Reads `jobs` from `store`. With a coordinator and the manifest as `C`, it also has the tasks that load all shards.
struct PointReader<'a, C> {
    jobs: JobFiles,
    store: &'a Store,
    context: C,
}

impl<C> StoredBackup for PointReader<'_, C> {
    fn get_id(&self) -> BackupId {
        self.jobs.backup
    }

    fn get_incarnation(&self) -> Incarnation {
        self.jobs.incarnation
    }

    fn get_data_shard_count(&self) -> Option<usize> {
        Some(self.jobs.data_shard_count)
    }

    fn read_job_blocks(&self) -> impl Stream<Item = ClientResult<Vec<JobEntry>>> {
        let read_file = async |file: &StoredFile| {
            let content = file.read_job_file(self.store).await.map_err(wrap_error)?;
            let blocks = decode_job_blocks(
                std::io::Cursor::new(content),
                self.store.describe_object(&file.name),
                self.jobs.format_version,
            )?;
            // Decoding a block takes milliseconds, in which the worker answers no coordinator.
            let yield_block = async |block| (tokio::task::yield_now().await, block).1;
            ClientResult::Ok(stream::iter(blocks).then(yield_block))
        };
        stream::iter(&self.jobs.files).then(read_file).try_flatten()
    }
}

impl PointReader<'_, (&Coordinator, &Manifest)> {
    /// Differs for each restore of the cluster, and after each recovery, which may have lost what earlier tasks have loaded.
    async fn get_load_id(&self, client: &Client) -> ClientResult<u64> {
        let statuses = client.list_restore_statuses(self.get_id()).await?;
        let run_number = statuses.iter().map(|(_, status)| status.run.number).max().unwrap_or(0);
        let incarnation_sum: u64 = statuses.iter().map(|(_, status)| u64::from(status.incarnation.0)).sum();
        let seed = self.context.0.operation.nonce;
        Ok(XxHash3_64::oneshot_with_seed(seed, &[run_number.to_le_bytes(), incarnation_sum.to_le_bytes()].concat()))
    }

    async fn run_tasks<T: Task>(&self, name: &str, load_id: u64, tasks: Vec<T>) -> ClientResult<Vec<T::Output>> {
        self.context.0.with_step_prefix(format!("{load_id:x}/")).run_tasks(name, tasks).await.map_err(wrap_error)
    }
}

impl RestoreSource for PointReader<'_, (&Coordinator, &Manifest)> {
    async fn load_jobs(&self, client: &Client, loaded_shards: &BTreeSet<ShardId>) -> ClientResult<LoadedJobs> {
        let (manifest, load_id) = (self.context.1, self.get_load_id(client).await?);
        let catalog =
            PointReader { jobs: JobFiles::new(manifest, &manifest.catalog_files), store: self.store, context: () };
        let mut jobs = client.load_job_entries(&catalog, loaded_shards).await?;
        let loaded_shards = Arc::new(loaded_shards | &BTreeSet::from([ShardId::METADATA]));
        let tasks = manifest.shards.iter().map(|shard| LoadJobs {
            jobs: JobFiles::new(manifest, &shard.job_files),
            loaded_shards: loaded_shards.clone(),
        });
        jobs.retry_origins.extend(self.run_tasks("jobs", load_id, tasks.collect()).await?.into_iter().flatten());
        Ok(jobs)
    }

    async fn load_records(&self, client: &Client, loaded_shards: &BTreeSet<ShardId>) -> ClientResult<()> {
        let (manifest, load_id) = (self.context.1, self.get_load_id(client).await?);
        let shard_count = client.map().data_shards().count();
        let tasks = client.map().data_shards().enumerate().map(|(index, shard)| {
            let sources = &manifest.shards[list_overlapping_shards(index, shard_count, manifest.shards.len())];
            let sources =
                (!loaded_shards.contains(&shard)).then(|| sources.iter().map(|source| source.runs.clone()).collect());
            InstallRecords { backup: self.get_id(), installation_id: load_id, shard, sources }
        });
        let record_counts = self.run_tasks("records", load_id, tasks.collect()).await?;
        let expected_count = manifest.header.counts.record_count;
        match record_counts.into_iter().sum::<Option<u64>>() {
            Some(record_count) if record_count != expected_count => Err(wrap_error(Error::permanent(format!(
                "the files of the restore point have {record_count} records, but its manifest states {expected_count}"
            )))),
            _ => Ok(()),
        }
    }

    async fn launch_programs(&self, client: &Client) -> ClientResult<()> {
        let (manifest, load_id) = (self.context.1, self.get_load_id(client).await?);
        let shards = manifest.shards.iter().filter(|shard| shard.launch_file_count > 0);
        let list_files =
            |shard: &ShardFiles| Vec::from_iter(shard.job_files.iter().take(shard.launch_file_count).cloned());
        let tasks = shards.map(|shard| LaunchPrograms(JobFiles::new(manifest, &list_files(shard))));
        self.run_tasks("launches", load_id, tasks.collect()).await.map(drop)
    }
}

async fn select_point(expected_id: Option<String>, store: &Store) -> Result<PointId> {
    let points = list_points(store).await?;
    let latest_point = *points.last().ok_or_else(|| create_no_point_error(store))?;
    let Some(expected_id) = expected_id else { return Ok(latest_point) };
    points.into_iter().find(|point| point.to_string() == expected_id).ok_or_else(|| {
        let url = store.describe_object("");
        Error::permanent(format!(
            "{url} has no restore point {expected_id:?}; `meshvm backup list {url}` shows those that it has"
        ))
    })
}

pub(crate) async fn coordinate(coordinator: &Coordinator) -> Result<RestoreSummary> {
    let (store, client) = (coordinator.get_store()?, &coordinator.client);
    let RestorePlan { restore_point, may_overwrite } = coordinator.parse_plan()?;
    let point = coordinator.run_step(POINT_STEP, select_point(restore_point, store)).await?;
    let manifest = pin_point(coordinator, point).await?;
    verify_files(coordinator, &manifest).await?;

    let shard_files = manifest.shards.iter().flat_map(|shard| &shard.job_files);
    let job_files = Vec::from_iter(manifest.catalog_files.iter().chain(shard_files).cloned());
    let reader = PointReader { jobs: JobFiles::new(&manifest, &job_files), store, context: (coordinator, &manifest) };
    // A replay must not choose again: after its own loads, it would refuse the cluster or begin another restore.
    let choose_run = async {
        let notice = Cell::new(None);
        let keep_notice = |text: &str| notice.set(Some(text.to_owned()));
        let run = client.choose_restore_run(&reader, &manifest.header, may_overwrite, keep_notice).await;
        Ok((run.map_err(unwrap_error)?, notice.take()))
    };
    let (run, notice) = coordinator.run_step("run", choose_run).await?;
    coordinator.commit().await?;
    let counts = client.run_restore(&reader, manifest.header.counts, run).await.map_err(unwrap_error)?;
    unpin_all_points(coordinator).await?;
    Ok(RestoreSummary { restore_point: point.to_string(), counts, notice })
}

pub(crate) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    // The cluster may have an incomplete restore, which only this restore point can complete.
    if coordinator.operation.is_committed {
        return Ok(());
    }
    let Some(point) = coordinator.read_step(POINT_STEP).await? else { return Ok(()) };
    unpin_point(coordinator, point).await
}

/// Reads all files of `manifest`, and fails if one is missing or damaged.
pub(super) async fn verify_files(coordinator: &Coordinator, manifest: &Manifest) -> Result<()> {
    let shard_files = manifest
        .shards
        .iter()
        .map(|shard| VerifyFiles { job_files: shard.job_files.clone(), record_files: shard.runs.concat() });
    let catalog_files = VerifyFiles { job_files: manifest.catalog_files.clone(), record_files: Vec::new() };
    coordinator.run_tasks("verification", shard_files.chain([catalog_files]).collect()).await.map(drop)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyFiles {
    job_files: Vec<StoredFile>,
    record_files: Vec<StoredFile>,
}

impl Task for VerifyFiles {
    const NAME: &str = "verify files";
    const MEMORY_BYTES: usize = 24 << 20;
    type Output = ();

    async fn run(self, context: &TaskContext) -> Result<()> {
        for file in self.job_files.iter().chain(&self.record_files) {
            file.verify_content(context.get_store()?).await?;
            context.add_progress(0, file.byte_count);
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LoadJobs {
    jobs: JobFiles,
    loaded_shards: Arc<BTreeSet<ShardId>>,
}

impl Task for LoadJobs {
    const NAME: &str = "load jobs";
    const MEMORY_BYTES: usize = 48 << 20;
    type Output = BTreeSet<RetryOrigin>;

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let reader = PointReader { jobs: self.jobs, store: context.get_store()?, context: () };
        Ok(context.client.load_job_entries(&reader, &self.loaded_shards).await.map_err(unwrap_error)?.retry_origins)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LaunchPrograms(JobFiles);

impl Task for LaunchPrograms {
    const NAME: &str = "launch programs";
    const MEMORY_BYTES: usize = 48 << 20;
    type Output = ();

    async fn run(self, context: &TaskContext) -> Result<()> {
        let reader = PointReader { jobs: self.0, store: context.get_store()?, context: () };
        context.client.launch_unfinished_programs(&reader).await.map_err(unwrap_error)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InstallRecords {
    backup: BackupId,
    installation_id: u64,
    shard: ShardId,
    /// The shards of the restore point that have records of `shard`. `None` if that has the whole backup already.
    sources: Option<Vec<Runs>>,
}

impl Task for InstallRecords {
    const NAME: &str = "install records";
    /// One file of the base and of each of a few deltas.
    const MEMORY_BYTES: usize = 64 << 20;
    /// The number of records.
    type Output = Option<u64>;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<Option<u64>> {
        let Self { backup, installation_id, shard, sources: Some(sources) } = self else { return Ok(None) };
        let build_request =
            move |part| ShardRequest::Operations(OperationRequest::Restore(backup, RestoreRequest::Install(part)));
        let mut installation = context.client.open_installation_with(shard, installation_id, build_request).await?;
        let mut record_count = 0;
        for runs in &sources {
            let install_file = async |content: Vec<u8>| {
                let (byte_count, first_index) = (content.len() as u64, installation.get_position());
                installation.install_file(content.into()).await?;
                context.add_progress(installation.get_position() - first_index, byte_count);
                Ok(())
            };
            record_count += copy_records(runs, shard, context, install_file).await?;
        }
        Ok(Some(record_count))
    }
}
