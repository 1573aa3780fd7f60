//! The coordinator of `backup URL`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use meshvm_client::{BackupHeader, BackupSummary, JobPart, JobTally, encode_manifest};
use meshvm_protocol::{BackupId, CutScope, ErrorKind, JobNumber, NodeId};
use serde::{Deserialize, Serialize};

use super::point::{FILE_DIRECTORY, Manifest, PointId, ShardFiles, StoredFile, list_points, remove_partial_files};
use super::uploads::{UploadJobs, UploadRecords, UploadedJobs, Uploader};
use crate::coordinator::{Coordinator, StoredCut};
use crate::error::{Error, Result};
use crate::store::{ObjectInfo, Store};

const PLAN_STEP: &str = "plan";

#[derive(Serialize, Deserialize)]
struct Plan {
    point: PointId,
    version_1_jobs: Vec<JobNumber>,
    /// By shard, also the metadata shard, the files of the latest restore point. Those that are damaged have no version.
    /// The step's output omits them and their nodes, because its size is limited.
    earlier_files: Vec<Vec<StoredFile>>,
    /// By data shard, the node of those files.
    earlier_nodes: Vec<NodeId>,
}

impl Plan {
    fn create_uploader(&self, cut: &StoredCut, shard_index: usize) -> Uploader {
        let files = self.earlier_files.get(shard_index).into_iter().flatten();
        let earlier_files = files.map(|file| (file.get_content_name().to_owned(), file.clone())).collect();
        Uploader { directory: self.point.get_cut_directory(cut.attempt), earlier_files }
    }

    fn summarize_backup(&self, manifest: &Manifest) -> BackupSummary {
        let intact_files = self.earlier_files.iter().flatten().filter(|file| file.version.is_some());
        let shared_files = BTreeSet::from_iter(intact_files.map(|file| (&file.name, &file.version)));
        let is_uploaded = |file: &&StoredFile| !shared_files.contains(&(&file.name, &file.version));
        let uploads = Vec::from_iter(manifest.iter_files().filter(is_uploaded));
        BackupSummary {
            point: manifest.summarize(self.point),
            uploaded_file_count: uploads.len() as u64,
            uploaded_byte_count: uploads.iter().map(|file| file.byte_count).sum(),
        }
    }
}

pub(super) async fn list_files(store: &Store) -> Result<BTreeMap<String, ObjectInfo>> {
    Ok(store.list(FILE_DIRECTORY).await?.into_iter().map(|object| (object.name.clone(), object)).collect())
}

async fn create_plan(coordinator: &Coordinator) -> Result<Plan> {
    let latest_point = list_points(coordinator.get_store()?).await?.pop();
    let number = latest_point.map_or(1, |point| point.number.saturating_add(1));
    Ok(Plan {
        point: PointId { number, nonce: coordinator.operation.nonce as u32 },
        version_1_jobs: coordinator.client.list_version_1_jobs().await?,
        earlier_files: Vec::new(),
        earlier_nodes: Vec::new(),
    })
}

/// Returns the plan with the files that the backup may share.
async fn load_plan(coordinator: &Coordinator) -> Result<Plan> {
    let (store, mut plan) =
        (coordinator.get_store()?, coordinator.run_step(PLAN_STEP, create_plan(coordinator)).await?);
    // The output of cluster version 4 has them.
    if !plan.earlier_files.is_empty() {
        return Ok(plan);
    }
    let earlier_points = list_points(store).await?.into_iter().filter(|id| id.number == plan.point.number - 1);
    let Ok(latest_point) = earlier_points.exactly_one() else { return Ok(plan) };
    let mut manifest = match Manifest::read(latest_point, store).await {
        Err(error) if error.get_kind() == ErrorKind::Permanent => {
            tracing::warn!(operation = coordinator.operation.id, "uploading all files again: {error}");
            return Ok(plan);
        }
        manifest => manifest?,
    };
    let objects = list_files(store).await?;
    for file in manifest.iter_files_mut().filter(|file| !file.is_unchanged(objects.get(&file.name))) {
        file.version = None;
    }
    plan.earlier_files.push(manifest.catalog_files);
    for shard in manifest.shards {
        plan.earlier_files.push(shard.iter_files().cloned().collect());
        plan.earlier_nodes.push(shard.node);
    }
    Ok(plan)
}

/// Fails if a restore point has been added since `point` got its number. A prune that keeps it may delete files of `point`.
async fn refuse_concurrent_backup(point: PointId, store: &Store) -> Result<()> {
    match list_points(store).await?.into_iter().find(|&id| id != point && id.number >= point.number) {
        None => Ok(()),
        Some(id) => Err(Error::permanent(format!(
            "another backup has written {} meanwhile; repeat this backup, or give each cluster a URL of its own",
            store.describe_object(&id.get_manifest_name())
        ))),
    }
}

pub(crate) async fn coordinate(coordinator: &Coordinator) -> Result<BackupSummary> {
    let (store, plan) = (coordinator.get_store()?, load_plan(coordinator).await?);
    // An earlier coordinator may have completed the restore point, and later ones may share its files.
    if store.find(&plan.point.get_manifest_name()).await?.is_some() {
        refuse_concurrent_backup(plan.point, store).await?;
        return Ok(plan.summarize_backup(&Manifest::read(plan.point, store).await?));
    }
    let upload = async |coordinator: &Coordinator, cut: &StoredCut| upload_cut(coordinator, cut, &plan).await;
    let mut manifest = coordinator.run_with_cut(CutScope::RecordsAndJobs, upload).await?;
    // A task that was repeated elsewhere could still replace a file, and so change its version.
    coordinator.stop_tasks(false).await?;
    refuse_concurrent_backup(plan.point, store).await?;
    let objects = list_files(store).await?;
    for file in manifest.iter_files_mut() {
        let object = objects.get(&file.name);
        file.check_size(object.map(|object| object.byte_count), store)?;
        if file.version.is_none() {
            file.version = object.map(|object| object.version.clone());
        }
    }
    remove_partial_files(plan.point, store).await?;
    coordinator.commit().await?;
    store.write_staged(&plan.point.get_manifest_name(), encode_manifest(&manifest)?.into()).await?;
    refuse_concurrent_backup(plan.point, store).await?;
    Ok(plan.summarize_backup(&manifest))
}

async fn upload_cut(coordinator: &Coordinator, cut: &StoredCut, plan: &Plan) -> Result<Manifest> {
    let upload_jobs = async |step_name, parts: Vec<JobPart>| {
        let create_task = |part: JobPart| UploadJobs {
            uploader: plan.create_uploader(cut, part.get_shard().0 as usize),
            cut: cut.id,
            part,
        };
        coordinator.run_tasks(step_name, parts.into_iter().map(create_task).collect()).await
    };
    let catalog_part = JobPart::Catalog { version_1_jobs: plan.version_1_jobs.clone() };
    let catalog = upload_jobs("catalog", vec![catalog_part]).await?.remove(0);
    let catalog_tally = Arc::new(catalog.tally.clone());

    // The transfers can be listed only until the jobs are released.
    let upload_states = async {
        let mut homes = coordinator.client.find_running_programs(cut.id).await?;
        let parts = cut.shards.iter().map(|cut| JobPart::RunningPrograms {
            home: cut.shard,
            transfers: homes.remove(&cut.shard).unwrap_or_default(),
            catalog: catalog_tally.clone(),
        });
        upload_jobs("running programs", parts.collect()).await
    };
    let running_programs: Vec<UploadedJobs> = coordinator.run_step("states", upload_states).await?;
    let homes = cut.shards.iter().zip(&running_programs).map(|(cut, running)| JobPart::Home {
        shard: cut.shard,
        running_count: (running.tally.counts.running_count + running.tally.counts.finished_count) as usize,
        catalog: catalog_tally.clone(),
    });
    let homes = upload_jobs("jobs", homes.collect()).await?;
    coordinator.client.release_cut_jobs(cut.id).await?;

    let map = coordinator.client.fetch_map().await?;
    let tasks = cut.shards.iter().enumerate().map(|(index, &shard_cut)| UploadRecords {
        uploader: plan.create_uploader(cut, index + 1),
        cut: shard_cut,
        earlier_node: plan
            .earlier_nodes
            .get(index)
            .copied()
            .filter(|node| map.get_replicas(shard_cut.shard).contains(node)),
    });
    let records = coordinator.run_tasks("records", tasks.collect()).await?;

    let (mut tally, mut shards): (JobTally, _) = (catalog.tally, Vec::new());
    for ((running, home), records) in running_programs.into_iter().zip(homes).zip(records) {
        tally.counts += running.tally.counts;
        tally.counts += home.tally.counts;
        tally.counts.record_count += records.record_count;
        let launch_file_count = running.files.len() + home.launch_file_count;
        let job_files = [running.files, home.files].concat();
        shards.push(ShardFiles { node: records.node, runs: records.runs, job_files, launch_file_count });
    }
    // The tasks have read their pages with the clients of other nodes, which may know of an activation.
    coordinator.client.fetch_committed_map().await?;
    let format_version = coordinator.client.get_backup_format_version();
    Ok(Manifest {
        header: BackupHeader::new(BackupId(coordinator.operation.nonce.max(1)), format_version, shards.len(), tally),
        created_at_ms: coordinator.operation.started_at_ms,
        catalog_files: catalog.files,
        shards,
    })
}

/// Deletes no manifest, and no file that one lists. Only the URL shows whether the restore point was completed, because the
/// metadata shard may have gone back in time.
pub(crate) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    let Some(Plan { point, .. }) = coordinator.read_step(PLAN_STEP).await? else { return Ok(()) };
    let store = coordinator.get_store()?;
    let files = store.list(&point.get_file_directory()).await?;
    let mut unused_names = BTreeSet::from_iter(files.into_iter().map(|object| object.name));
    unused_names.retain(|name| PointId::find_in_file_name(name).is_some());
    for id in list_points(store).await?.into_iter().filter(|id| id.number >= point.number) {
        Manifest::read(id, store).await?.iter_files().for_each(|file| _ = unused_names.remove(&file.name));
    }
    store.delete(&Vec::from_iter(unused_names)).await?;
    remove_partial_files(point, store).await
}
