//! The coordinators of `backup list` and `backup prune`.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use meshvm_client::{PrunePlan, PruneReport, PruneSummary, RestorePointList};
use meshvm_protocol::ErrorKind;

use super::create::list_files;
use super::pins::list_pins;
use super::point::{Manifest, PointId, create_no_point_error, list_points};
use super::restore::verify_files;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::store::Store;

const READ_CONCURRENCY: usize = 8;

pub(crate) async fn list_restore_points(coordinator: &Coordinator) -> Result<RestorePointList> {
    let store = coordinator.get_store()?;
    let read_summary = async |id: PointId| match Manifest::read_if_present(&id.get_manifest_name(), store).await {
        Err(error) if error.get_kind() == ErrorKind::Permanent => Ok(Some(Err(error.to_string()))),
        manifest => Ok::<_, Error>(manifest?.map(|manifest| Ok(manifest.summarize(id)))),
    };
    let summaries = stream::iter(list_points(store).await?).map(read_summary).buffered(READ_CONCURRENCY);
    let (restore_points, warnings) = summaries.try_collect::<Vec<_>>().await?.into_iter().flatten().partition_result();
    Ok(RestorePointList { restore_points, warnings })
}

/// Returns the restore points to keep and to delete.
async fn select_points(keep_count: usize, store: &Store) -> Result<(Vec<PointId>, Vec<PointId>)> {
    let (points, pins) = (list_points(store).await?, list_pins(store).await?);
    let first_kept = points.get(points.len().saturating_sub(keep_count)).ok_or_else(|| create_no_point_error(store))?;
    // Of concurrent backups with one number, only the first is certain to be complete.
    let is_kept = |point: &PointId| point.number >= first_kept.number || pins.iter().any(|(id, _)| id == point);
    Ok(points.iter().copied().partition(is_kept))
}

/// Fails if a file of the last of `kept_points` is missing or damaged. It may be the only one left.
async fn check_latest_point(coordinator: &Coordinator, kept_points: &[PointId]) -> Result<()> {
    let store = coordinator.get_store()?;
    let latest_point = *kept_points.last().ok_or_else(|| create_no_point_error(store))?;
    // The step "verification" of cluster version 4 reads only some files.
    let coordinator = coordinator.with_step_prefix("all files/".to_owned());
    let verify_point = async { verify_files(&coordinator, &Manifest::read(latest_point, store).await?).await };
    verify_point.await.map_err(|error| match error.get_kind() {
        ErrorKind::Permanent => Error::permanent(format!("{error}; prune again after a new backup")),
        _ => error,
    })
}

/// Returns the names and the sizes of the files that `kept_points` do not need, without those of later backups.
async fn list_unused_files(kept_points: &[PointId], store: &Store) -> Result<BTreeMap<String, u64>> {
    let mut used_names = BTreeSet::new();
    for &id in kept_points {
        used_names.extend(Manifest::read(id, store).await?.iter_files().map(|file| file.name.clone()));
    }
    let last_number = kept_points.last().map_or(0, |point| point.number);
    let is_unused = |name: &str| {
        PointId::find_in_file_name(name).is_some_and(|point| point.number <= last_number) && !used_names.contains(name)
    };
    let objects = list_files(store).await?.into_values().filter(|object| is_unused(&object.name));
    Ok(objects.map(|object| (object.name, object.byte_count)).collect())
}

pub(crate) async fn coordinate(coordinator: &Coordinator) -> Result<PruneReport> {
    let (store, PrunePlan { keep_count }) = (coordinator.get_store()?, coordinator.parse_plan()?);
    let (kept_points, deleted_points) = coordinator.run_step("points", select_points(keep_count.get(), store)).await?;
    check_latest_point(coordinator, &kept_points).await?;
    let mut unused_files = list_unused_files(&kept_points, store).await?;
    coordinator.commit().await?;
    // First, so that every restore point has its files at all times.
    store.delete(&Vec::from_iter(deleted_points.iter().map(|point| point.get_manifest_name()))).await?;
    let mut warnings = Vec::new();
    for (point, name) in list_pins(store).await? {
        if !kept_points.contains(&point) {
            let Some(manifest) = Manifest::read_if_present(&name, store).await? else { continue };
            manifest.iter_files().for_each(|file| _ = unused_files.remove(&file.name));
        }
        let url = store.describe_object(&name);
        warnings.push(format!("{url} keeps the files of {point} for a restore; delete it if that restore has ended"));
    }
    let count_files = async { Ok((unused_files.len() as u64, unused_files.values().sum())) };
    let (deleted_file_count, deleted_byte_count) = coordinator.run_step("counts", count_files).await?;
    store.delete(&Vec::from_iter(unused_files.into_keys())).await?;
    let format_ids = |points: Vec<PointId>| points.iter().map(PointId::to_string).collect();
    let summary = PruneSummary {
        kept_restore_points: format_ids(kept_points),
        deleted_restore_points: format_ids(deleted_points),
        deleted_file_count,
        deleted_byte_count,
    };
    Ok(PruneReport { summary, warnings })
}
