//! The coordinators of `backup list` and `backup prune`.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use meshvm_client::{PrunePlan, PruneSummary, RestorePointList};
use meshvm_protocol::ErrorKind;

use super::create::list_files;
use super::point::{Manifest, PointId, StoredFile, create_no_point_error, list_points};
use super::restore::verify_files;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::store::Store;

const READ_CONCURRENCY: usize = 8;

pub(crate) async fn list_restore_points(coordinator: &Coordinator) -> Result<RestorePointList> {
    let store = coordinator.get_store()?;
    let read_summary = async |id: PointId| match Manifest::read(id, store).await {
        // A prune may run meanwhile.
        Err(_) if store.find(&id.get_manifest_name()).await?.is_none() => Ok(None),
        Err(error) if error.get_kind() == ErrorKind::Permanent => Ok(Some(Err(error.to_string()))),
        manifest => Ok::<_, Error>(Some(Ok(manifest?.summarize(id)))),
    };
    let summaries = stream::iter(list_points(store).await?).map(read_summary).buffered(READ_CONCURRENCY);
    let (restore_points, warnings) = summaries.try_collect::<Vec<_>>().await?.into_iter().flatten().partition_result();
    Ok(RestorePointList { restore_points, warnings })
}

/// Returns the restore points to keep and to delete.
async fn select_points(keep_count: usize, store: &Store) -> Result<(Vec<PointId>, Vec<PointId>)> {
    let mut deleted_points = list_points(store).await?;
    let kept_points = deleted_points.split_off(deleted_points.len().saturating_sub(keep_count));
    Ok((kept_points, deleted_points))
}

/// Fails if a file of the last of `kept_points` is missing, or has been replaced by other bytes. It may be the only one left.
async fn check_latest_point(coordinator: &Coordinator, kept_points: &[PointId]) -> Result<()> {
    let store = coordinator.get_store()?;
    let latest_point = *kept_points.last().ok_or_else(|| create_no_point_error(store))?;
    let (manifest, objects) = (Manifest::read(latest_point, store).await?, list_files(store).await?);
    let is_changed = |file: &StoredFile| !file.is_unchanged(objects.get(&file.name));
    if manifest.iter_files().any(is_changed) {
        verify_files(coordinator, &manifest, is_changed).await?;
    }
    Ok(())
}

/// Returns the names and the sizes of the files that `kept_points` do not need, without those of later backups.
async fn list_unused_files(kept_points: &[PointId], store: &Store) -> Result<Vec<(String, u64)>> {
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

pub(crate) async fn coordinate(coordinator: &Coordinator) -> Result<PruneSummary> {
    let (store, PrunePlan { keep_count }) = (coordinator.get_store()?, coordinator.parse_plan()?);
    let (kept_points, deleted_points) = coordinator.run_step("points", select_points(keep_count.get(), store)).await?;
    check_latest_point(coordinator, &kept_points).await?;
    let unused_files = list_unused_files(&kept_points, store).await?;
    let count_files = async { Ok((unused_files.len() as u64, unused_files.iter().map(|(_, bytes)| bytes).sum())) };
    let (deleted_file_count, deleted_byte_count) = coordinator.run_step("counts", count_files).await?;
    coordinator.commit().await?;
    // First, so that every restore point has its files at all times.
    store.delete(&Vec::from_iter(deleted_points.iter().map(|point| point.get_manifest_name()))).await?;
    store.delete(&Vec::from_iter(unused_files.into_iter().map(|(name, _)| name))).await?;
    let format_ids = |points: Vec<PointId>| points.iter().map(PointId::to_string).collect();
    Ok(PruneSummary {
        kept_restore_points: format_ids(kept_points),
        deleted_restore_points: format_ids(deleted_points),
        deleted_file_count,
        deleted_byte_count,
    })
}
