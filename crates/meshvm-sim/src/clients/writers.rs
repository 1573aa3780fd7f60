//! A writer that restarts with ever higher epochs, while the import of its previous epoch keeps sending rows.

use std::time::Duration;

use futures::future::try_join;
use meshvm_client::{Client, FileOptions, ImportProgress, Source};
use meshvm_protocol::{Record, RecordQuery, RecordResponse, RequestError, Response, WriterEpoch};

use serde_json::json;

use super::{Context, reject_response};
use crate::violation::require;
use crate::workload::encode_document;
use crate::{Scenario, Violation};

const WRITER: &str = "feed";
const PARTITION: &str = "fenced";
const KEY: &str = "epoch";
const RESTART_INTERVAL_MAX: Duration = Duration::from_millis(800);

fn build_record(epoch: u64) -> Record {
    Record { partition: PARTITION.to_owned(), key: KEY.to_owned(), value: encode_document(&epoch) }
}

impl Context {
    /// Runs one epoch after the other until the faults end.
    pub(super) async fn restart_writer(&self, scenario: &Scenario) -> Result<(), Violation> {
        let mut previous_id = None;
        for epoch in self.iter_rounds(scenario, scenario.has_client_rounds).map(|index| u64::from(index) + 1) {
            let racing_batch = async {
                let Some(import_id) = previous_id else { return Ok(false) };
                self.sleep_randomly(RESTART_INTERVAL_MAX / 8).await;
                self.send_fenced_batch(import_id, 1, epoch - 1).await
            };
            let (_, is_stored) = try_join(self.begin_epoch(epoch), racing_batch).await?;
            if let Some(import_id) = previous_id {
                self.sleep_randomly(RESTART_INTERVAL_MAX).await;
                let is_stored = self.send_fenced_batch(import_id, 1 + u64::from(is_stored), epoch - 1).await?;
                require!(!is_stored, LowerEpochsStoreNothing, "an open import stored a row after epoch {epoch} began");
                let is_opened = self.open_fenced_import(epoch - 1).await?.is_some();
                require!(!is_opened, LowerEpochsStoreNothing, "a lower epoch opened an import after epoch {epoch}");
                self.count_event("superseded imports");
            }
            previous_id = self.open_fenced_import(epoch).await?;
            let is_imported = self.send_fenced_batch(previous_id.unwrap_or_default(), 0, epoch).await?;
            require!(is_imported, LowerEpochsStoreNothing, "the highest epoch, {epoch}, was refused");
            self.sleep_randomly(RESTART_INTERVAL_MAX).await;
            let records = self.read_records(RecordQuery::for_partition(PARTITION, "", None, None)).await?;
            require!(records == [build_record(epoch)], LowerEpochsStoreNothing, "read {records:?} in epoch {epoch}");
        }
        Ok(())
    }

    /// Repeats an import of `epoch`, which has one row or none, until it succeeds.
    async fn begin_epoch(&self, epoch: u64) -> Result<(), Violation> {
        let row = self.draw_bool(0.5).then(|| json!({"partition": PARTITION, "key": KEY, "value": epoch}));
        let options = FileOptions { writer_epoch: Some((WRITER.to_owned(), epoch)), ..FileOptions::default() };
        let import = async |client: Client| {
            let blocks = row.clone().map(|row| Ok(format!("{row}\n").into_bytes())).into_iter();
            client
                .import_records(Source::from_json_blocks("records", blocks), &options, &ImportProgress::default())
                .await
        };
        self.prepare_command(format!("import of epoch {epoch}")).repeat(import).await?;
        Ok(())
    }

    /// Returns `None` if `epoch` is superseded.
    async fn open_fenced_import(&self, epoch: u64) -> Result<Option<u128>, Violation> {
        let token = WriterEpoch { writer: WRITER.to_owned(), epoch };
        match self.open_raw_import(PARTITION, Some(token)).await {
            Ok(import_id) => Ok(Some(import_id)),
            Err(Response::Error(RequestError::WriterSuperseded { .. })) => Ok(None),
            Err(response) => Err(reject_response("OpenFencedImport", &response)),
        }
    }

    /// Returns whether the batch was imported. Like a node that receives an upload, it confirms an outdated batch.
    async fn send_fenced_batch(&self, import_id: u128, batch_index: u64, epoch: u64) -> Result<bool, Violation> {
        match self.send_batch(import_id, batch_index, vec![build_record(epoch)]).await {
            Response::Records(RecordResponse::BatchImported { .. }) => Ok(true),
            Response::Error(RequestError::ImportClosed(_)) => Ok(false),
            response => Err(reject_response("Import", &response)),
        }
    }
}
