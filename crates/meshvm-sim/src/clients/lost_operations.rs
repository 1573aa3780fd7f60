//! A recovery and a `restore --overwrite` beside running operations, a feed and a tree (see `catalog_loss.rs`).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{try_join, try_join3};
use meshvm_client::{Client, ClientError, ExportPlan, FileOptions, OperationPhase, OperationStatus, StorageUrl};
use meshvm_protocol::{CLUSTER_VERSION_5, Epoch, FeedDefinition, FeedPart, RequestError};
use meshvm_serializability::feeds::FeedConsumer;
use serde_json::json;
use tokio::time::sleep;

use super::Context;
use super::command::collect_lines;
use super::lost_retries::REPLICATION_DELAY;
use super::operations::get_directory;
use super::records::Line;
use super::url_backups::restore_from_url;
use crate::Violation;
use crate::history::UrlBackup;
use crate::violation::require;

const FEED: &str = "recovered";
const PARTITION_PREFIX: &str = "recovered/";
const PARTITION_COUNT: usize = 12;
const BACKUPS: &str = "recovered-backups";
/// The ids of the operations that run when a replica of the metadata shard stops.
const IMPORT_ID: &str = "recovered-import";
const BACKUP_ID: &str = "recovered-backup";
const EXPORT_ID: &str = "recovered-export";
const DELAY_MAX: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What the users have seen before the loss.
pub(crate) struct EndedOperations {
    statuses: Vec<OperationStatus>,
    files: Vec<(String, bytes::Bytes)>,
}

/// Returns one record with `key` in each partition.
fn list_lines(key: &str, value: &str) -> Vec<Line> {
    let create_line =
        |index| Line { partition: format!("{PARTITION_PREFIX}{index}"), key: key.into(), value: json!(value) };
    (0..PARTITION_COUNT).map(create_line).collect()
}

impl Context {
    fn write_import_file(&self, id: &str, lines: &[Line]) -> StorageUrl {
        let (url, text) = (get_directory(id), String::from_iter(lines.iter().map(|line| format!("{}\n", json!(line)))));
        self.object_store.write_object(&url.join("rows.jsonl").expect("the name is valid"), text.into());
        url
    }

    fn list_written_files(&self) -> Vec<(String, bytes::Bytes)> {
        [BACKUPS, EXPORT_ID]
            .into_iter()
            .flat_map(|name| self.object_store.read_directory(&get_directory(name)))
            .collect()
    }

    /// Returns the distinct values of the records with `key`.
    async fn read_distinct_values(&self, key: &str) -> Result<BTreeSet<String>, Violation> {
        let export = async |client: Client| collect_lines::<Line>(client.export_records(PARTITION_PREFIX)).await;
        let lines = self.prepare_command("export").repeat(export).await?;
        Ok(lines.into_iter().filter(|line| line.key == key).map(|line| line.value.to_string()).collect())
    }

    pub(super) async fn wait_for_active_operations(&self) -> Result<(), Violation> {
        let wait = async |client: Client| {
            while !client.list_active_operations().await?.is_empty() {
                sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        Ok(self.prepare_command("wait for the operations").repeat(wait).await?)
    }

    /// Returns while the operations and the tree are running.
    pub(crate) async fn start_recovered_operations(&self) -> Result<(), Violation> {
        let definition = FeedDefinition {
            name: FEED.to_owned(),
            partition_prefix: PARTITION_PREFIX.to_owned(),
            retention: Duration::from_secs(3600),
            has_snapshot: false,
        };
        self.prepare_command("feed create").repeat(async |client| client.create_feed(definition.clone()).await).await?;
        self.add_restore_point(&get_directory(BACKUPS)).await?;
        self.sleep_until(self.get_time() + REPLICATION_DELAY).await;
        let import_url = self.write_import_file(IMPORT_ID, &list_lines("imported", "import"));
        self.launch_tree("recovered-tree").await?;
        let start = async |client: Client| {
            client.start_url_backup(get_directory(BACKUPS), Some(BACKUP_ID.to_owned())).await?;
            client
                .start_url_export(get_directory(EXPORT_ID), &ExportPlan::default(), Some(EXPORT_ID.to_owned()))
                .await?;
            client.start_url_import(import_url.clone(), FileOptions::default(), Some(IMPORT_ID.to_owned())).await
        };
        self.prepare_command("start the operations").repeat(start).await?;
        self.sleep_randomly(self.choose_item(&[Duration::ZERO, DELAY_MAX])).await;
        Ok(())
    }

    /// Cancels the import if it can, and lets a later restore point share the files of the backup.
    pub(crate) async fn end_recovered_operations(&self) -> Result<EndedOperations, Violation> {
        let cancel = async |client: Client| match client.cancel_operation_and_wait(IMPORT_ID).await {
            Err(ClientError::Refused(RequestError::OperationConflict(_))) => Ok(()),
            outcome => outcome.map(drop),
        };
        self.prepare_command("operation cancel").repeat(cancel).await?;
        self.wait_for_active_operations().await?;
        self.add_restore_point(&get_directory(BACKUPS)).await?;
        self.prune_backups(&get_directory(BACKUPS)).await?;
        let list = self
            .prepare_command("operation list")
            .repeat(async |client| client.list_operations(usize::MAX).await)
            .await?;
        Ok(EndedOperations { statuses: list.operations, files: self.list_written_files() })
    }

    /// Follows the recovery at once, so nothing has restarted the feeds yet.
    pub(crate) async fn check_recovered_operations(&self, ended: &EndedOperations) -> Result<(), Violation> {
        self.import_lines(&list_lines("state", "backup")).await?;
        self.wait_for_active_operations().await?;
        let list = async |client: Client| {
            Ok((
                client.list_operations(usize::MAX).await?.operations,
                client.list_recovered_operations(Epoch(0)).await?,
            ))
        };
        let (statuses, recovered) = self.prepare_command("operation list").repeat(list).await?;
        let revived = statuses.iter().find(|status| !ended.statuses.contains(status) && !recovered.contains(status));
        require!(revived.is_none(), WritesApplyOnce, "{revived:?} has run again after the recovery");
        require!(self.list_written_files() == ended.files, CommandsKeepPromises, "the recovery has changed files");
        let is_cancelled =
            |status: &OperationStatus| status.operation_id == IMPORT_ID && status.state == OperationPhase::Cancelled;
        let values = self.read_distinct_values("imported").await?;
        require!(
            values.is_empty() || !ended.statuses.iter().any(is_cancelled),
            WritesApplyOnce,
            "a cancelled import has stored rows"
        );
        if !recovered.is_empty() {
            self.count_event("recoveries that end operations");
        }

        self.prepare_command("settle the feeds").repeat(async |client| client.settle_feeds().await).await?;
        let mut consumer = FeedConsumer::new(|_, _, _| true);
        self.read_feed(FEED, FeedPart::WHOLE, None, &mut consumer).await??;
        let change_count = consumer.records.keys().filter(|(_, key)| key == "state").count();
        // In cluster version 4, a feed begins when its table is installed.
        let has_placeholder = self.latest_map.borrow().get_cluster_version() >= CLUSTER_VERSION_5;
        require!(
            change_count == PARTITION_COUNT || !has_placeholder,
            FeedsAreExact,
            "the feed has {change_count} writes after the recovery"
        );

        self.restore_beside_import().await?;
        self.delete_all_jobs().await?;
        self.check_restarted_feeds(None).await
    }

    /// Either command may be refused. The records must have the outcome of one order of the others.
    async fn restore_beside_import(&self) -> Result<(), Violation> {
        let (url, import_id) = (get_directory(BACKUPS), "overwritten-import");
        let restore_point = self.add_restore_point(&url).await?.0.restore_point;
        let backup = UrlBackup { url, restore_point, objects: Vec::new() };
        let import_url = self.write_import_file(import_id, &list_lines("state", "import"));
        let restore = async |client: Client| match restore_from_url(&client, &backup, "overwrite", true).await {
            Err(ClientError::InvalidArgument(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        };
        let import = async |client: Client| match client
            .start_url_import(import_url.clone(), FileOptions::default(), Some(import_id.to_owned()))
            .await
        {
            Err(ClientError::Refused(RequestError::RestoreIncomplete)) => Ok(false),
            started => client.follow_operation(started?, false).await.map(|_| true),
        };
        let restore = async { Ok(self.prepare_command("restore --overwrite").repeat(restore).await?) };
        let import = async {
            self.sleep_randomly(self.choose_item(&[DELAY_MAX, 4 * DELAY_MAX])).await;
            Ok(self.prepare_command(import_id).repeat(import).await?)
        };
        let (is_restored, is_imported) = match self.draw_bool(0.3) {
            true => try_join3(restore, import, self.launch_tree("overwritten-tree"))
                .await
                .map(|(restore, import, ())| (restore, import))?,
            false => try_join(restore, import).await?,
        };
        let values = self.read_distinct_values("state").await?;
        let has_value = |expected: &str| values == BTreeSet::from([json!(expected).to_string()]);
        require!(
            (is_imported && has_value("import")) || ((is_restored || !is_imported) && has_value("backup")),
            CommandsKeepPromises,
            "the records have {values:?}, is_restored is {is_restored}, and is_imported is {is_imported}"
        );
        self.count_event(if is_restored && is_imported {
            "restores beside an import"
        } else {
            "restores that exclude an import"
        });
        Ok(())
    }
}
