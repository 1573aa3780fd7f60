//! Backups that the nodes write to the object store, and their restores.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use meshvm_client::{
    BackupCounts, BackupSummary, Client, ClientError, OperationPhase, OperationStatus, RestorePlan,
    RestorePointSummary, RestoreSummary, StorageUrl,
};
use meshvm_protocol::{BackupId, RequestError};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Context;
use super::operations::is_injected_failure;
use crate::Violation;
use crate::history::{BackupHistory, BackupStorage, UrlBackup};
use crate::violation::{require, violation};

const CANCELLATION_PROBABILITY: f64 = 0.2;
const CONFLICT_RETRY_DELAY: Duration = Duration::from_millis(100);
const PRUNE_DELAY_MAX: Duration = Duration::from_millis(500);

/// Repeats `start` while another operation has its URL.
async fn start_when_free(
    start: impl AsyncFn() -> Result<OperationStatus, ClientError>,
) -> Result<OperationStatus, ClientError> {
    loop {
        match start().await {
            Err(ClientError::Refused(RequestError::OperationConflict(_))) => {
                tokio::time::sleep(CONFLICT_RETRY_DELAY).await
            }
            outcome => return outcome,
        }
    }
}

/// Repeats the restore while the faults of the store end it. `name` tells it from other restores of the cluster.
pub(super) async fn restore_from_url(
    client: &Client,
    backup: &UrlBackup,
    name: &str,
    may_overwrite: bool,
) -> Result<BackupCounts, ClientError> {
    let plan = RestorePlan { restore_point: Some(backup.restore_point.clone()), may_overwrite };
    for attempt in 0.. {
        let started = client.start_url_restore(backup.url.clone(), &plan, Some(format!("{name}-{attempt}"))).await?;
        match client.follow_operation(started, false).await {
            Err(ClientError::OperationFailed { error: Some(error), .. }) if is_injected_failure(&error) => {}
            Err(ClientError::OperationFailed { error: Some(error), .. }) => {
                return Err(ClientError::InvalidArgument(error));
            }
            status => return Ok(status?.parse_summary::<RestoreSummary>()?.counts),
        }
    }
    unreachable!("the faults of the store end")
}

impl Context {
    /// Returns the first restore point that a backup to `url` completes, and when that began.
    pub(super) async fn add_restore_point(
        &self,
        url: &StorageUrl,
    ) -> Result<(RestorePointSummary, Duration), Violation> {
        loop {
            let ((id, _), sent_time) = (self.prepare_operation("backup").await?, self.get_time());
            let start = async |client: &Client| {
                start_when_free(async || client.start_url_backup(url.clone(), Some(id.clone())).await).await
            };
            let status = self.run_operation(&id, CANCELLATION_PROBABILITY, start).await?;
            if status.state == OperationPhase::Succeeded {
                let summary: BackupSummary =
                    status.parse_summary().map_err(|error| violation!(ResponsesAreValid, "{status:?}: {error}"))?;
                if summary.uploaded_byte_count < summary.point.byte_count {
                    self.count_event("incremental backups");
                }
                return Ok((summary.point, sent_time));
            }
        }
    }

    pub(super) async fn prune_backups(&self, url: &StorageUrl) -> Result<OperationStatus, Violation> {
        let (id, _) = self.prepare_operation("prune").await?;
        let start = async |client: &Client| {
            start_when_free(async || client.start_backup_prune(url.clone(), NonZeroUsize::MIN, Some(id.clone())).await)
                .await
        };
        self.run_operation(&id, CANCELLATION_PROBABILITY, start).await
    }

    /// Writes a restore point at once, and another after `wait_for_launch` that competes with a prune. Keeps one of them.
    pub(super) async fn write_url_backups(
        &self,
        wait_for_launch: impl Future<Output = ()>,
    ) -> Result<BackupHistory, Violation> {
        let (_, url) = self.prepare_operation("backups").await?;
        let first_point = self.add_restore_point(&url).await?;
        wait_for_launch.await;
        let prune = async {
            self.sleep_randomly(PRUNE_DELAY_MAX).await;
            if self.draw_bool(0.7) { self.prune_backups(&url).await.map(drop) } else { Ok(()) }
        };
        let (last_point, ()) = try_join(self.add_restore_point(&url), prune).await?;
        if self.draw_bool(0.5) && self.prune_backups(&url).await?.state == OperationPhase::Succeeded {
            self.check_pruned_directory(&url, &last_point.0)?;
        }

        let list = async |client: Client| match client.list_restore_points(url.clone()).await {
            Err(ClientError::OperationFailed { error: Some(error), .. }) if is_injected_failure(&error) => Ok(None),
            list => list.map(|list| Some(list.restore_points)),
        };
        let points =
            self.prepare_command("backup list").repeat(list).await?.unwrap_or_else(|| vec![last_point.0.clone()]);
        require!(
            points.last() == Some(&last_point.0),
            CommandsKeepPromises,
            "{points:?} do not end with {last_point:?}"
        );
        let takes_first = points.contains(&first_point.0) && self.draw_bool(0.3);
        let (RestorePointSummary { restore_point, counts, .. }, sent_time) =
            if takes_first { first_point } else { last_point };
        let backup = UrlBackup { objects: self.object_store.read_directory(&url), url, restore_point };
        Ok(BackupHistory { sent_time, storage: BackupStorage::Url(backup), counts })
    }

    /// The URL has the manifest of `point`, and exactly the files that it names.
    fn check_pruned_directory(&self, url: &StorageUrl, point: &RestorePointSummary) -> Result<(), Violation> {
        let (manifests, files): (Vec<_>, Vec<_>) =
            self.object_store.read_directory(url).into_iter().partition(|(name, _)| name.starts_with("points/"));
        require!(manifests.len() == 1, CommandsKeepPromises, "a prune has left {} restore points", manifests.len());
        let manifest = String::from_utf8_lossy(&manifests[0].1);
        let expected_names = BTreeSet::from_iter(manifest.split('"').filter(|text| text.starts_with("files/")));
        let names = BTreeSet::from_iter(files.iter().map(|(name, _)| &name[..]));
        require!(
            names == expected_names,
            NothingLeaks,
            "{point:?} has {expected_names:?}, but a prune has left {names:?}"
        );
        self.count_event("prunes");
        Ok(())
    }

    fn replace_object(&self, backup: &UrlBackup, name: &str, content: Option<Bytes>) {
        let url = backup.url.join(name).expect("the name is that of an object");
        match content {
            Some(content) => self.object_store.write_object(&url, content),
            None => self.object_store.delete_object(&url),
        }
    }

    async fn store_backup_files(&self, backup: &UrlBackup) -> Result<(), Violation> {
        for (name, content) in &backup.objects {
            self.replace_object(backup, name, Some(content.clone()));
        }
        self.prepare_operation("restore").await.map(drop)
    }

    /// The recovery may have lost the location, and one of only data shards leaves a restore running.
    pub(super) async fn prepare_restore_after_recovery(&self, backup: &UrlBackup) -> Result<(), Violation> {
        self.store_backup_files(backup).await?;
        self.wait_for_active_operations().await
    }

    /// Puts the files of another cluster's backup into the store. A restore may first find one of them damaged.
    pub(super) async fn receive_url_backup(&self, backup: &UrlBackup) -> Result<(), Violation> {
        self.store_backup_files(backup).await?;
        if !self.draw_bool(0.3) {
            return Ok(());
        }
        let manifest = backup.get_manifest();
        let is_needed = |(name, content): &&(String, Bytes)| {
            content == manifest || String::from_utf8_lossy(manifest).contains(name)
        };
        let needed_objects = Vec::from_iter(backup.objects.iter().filter(is_needed));
        let (name, content) = *needed_objects.choose(&mut self.get_scheduler().random).expect("the manifest exists");
        let offset = self.get_scheduler().random.random_range(0..content.len() - 2);
        let mut changed = content.to_vec();
        changed[offset] ^= 0x80;
        let damages = [Some(changed.into()), Some(content.slice(..offset)), None];
        let damage = damages[..2 + usize::from(content != manifest)].choose(&mut self.get_scheduler().random).cloned();
        self.replace_object(backup, name, damage.flatten());
        let restore = async |client: Client| match restore_from_url(&client, backup, "damaged", false).await {
            Err(ClientError::InvalidArgument(message)) => {
                Ok(Some((message, client.find_incomplete_restore(BackupId::EMPTY).await?)))
            }
            outcome => outcome.map(|_| None),
        };
        let refusal = self.prepare_command("restore of a damaged backup").repeat(restore).await?;
        let is_refused = refusal.as_ref().is_some_and(|(message, restore)| message.contains(name) && restore.is_none());
        require!(is_refused, CommandsKeepPromises, "the restore of the damaged {name} has ended with {refusal:?}");
        self.count_event("restores of a damaged backup");
        self.replace_object(backup, name, Some(content.clone()));
        Ok(())
    }
}
