//! Imports of directories that the nodes read: with equal keys in several files, with an invalid row, or cancelled.

use std::collections::BTreeSet;
use std::time::Duration;

use meshvm_client::{Client, ClientError, FileOptions, OperationPhase, StorageUrl, UrlImportSummary};
use meshvm_protocol::RequestError;
use rand::Rng;
use serde_json::json;

use super::Context;
use super::operations::is_injected_failure;
use super::records::Line;
use crate::Violation;
use crate::violation::require;

const CANCELLATION_PROBABILITY: f64 = 0.2;
const LATE_CANCELLATION_PROBABILITY: f64 = 0.3;
const INVALID_ROW_PROBABILITY: f64 = 0.2;
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(50);

impl Context {
    /// Imports `lines` from a URL, and returns whether that has stored them. Otherwise it has stored none.
    pub(super) async fn import_from_url(&self, lines: &[Line], is_merge: bool) -> Result<bool, Violation> {
        let (mut id, url) = self.prepare_operation("import").await?;
        let mut rows = Vec::from_iter(lines.iter().map(|line| json!(line).to_string()));
        let file_length = self.get_scheduler().random.random_range(1..=rows.len());
        let invalid_index = self.draw_bool(INVALID_ROW_PROBABILITY).then(|| {
            let index = self.get_scheduler().random.random_range(0..rows.len());
            rows.iter_mut().skip(index).step_by(5).for_each(|row| row.truncate(10));
            index
        });
        let get_file_url = |index: usize| url.join(&format!("{index:03}.jsonl")).expect("the name is valid");
        for (index, rows) in rows.chunks(file_length).enumerate() {
            self.object_store.write_object(&get_file_url(index), rows.join("\n").into());
        }
        let options = FileOptions { is_merge, ..FileOptions::default() };
        if let Some(index) = invalid_index {
            let position = format!("{}, line {}:", get_file_url(index / file_length), index % file_length + 1);
            return self.expect_invalid_row(&id, &url, &options, &position).await.map(|()| false);
        }
        let mut cancellation_probability = CANCELLATION_PROBABILITY;
        if self.draw_bool(LATE_CANCELLATION_PROBABILITY) {
            self.cancel_after_decision(&id, &url, &options).await?;
        }
        loop {
            let start =
                async |client: &Client| client.start_url_import(url.clone(), options.clone(), Some(id.clone())).await;
            let status = self.run_operation(&id, cancellation_probability, start).await?;
            match status.state {
                OperationPhase::Succeeded => {
                    let key_count = BTreeSet::from_iter(lines.iter().map(|line| (&line.partition, &line.key))).len();
                    let replaced_row_count = if is_merge { 0 } else { (lines.len() - key_count) as u64 };
                    let expected =
                        UrlImportSummary { record_count: lines.len() as u64, replaced_row_count, warnings: Vec::new() };
                    require!(
                        status.parse_summary().ok() == Some(expected),
                        CommandsKeepPromises,
                        "{lines:?} gave {status:?}"
                    );
                    self.count_event("imports from a URL");
                    return Ok(true);
                }
                OperationPhase::Cancelled => return Ok(false),
                // It may have lost a split after its decision, and so have stored a part.
                _ => (id, cancellation_probability) = (format!("{id}-repeat"), 0.0),
            }
        }
    }

    /// Starts the import, and requires that it cannot be cancelled once it installs rows.
    async fn cancel_after_decision(&self, id: &str, url: &StorageUrl, options: &FileOptions) -> Result<(), Violation> {
        let cancel = async |client: Client| {
            let mut status = client.start_url_import(url.clone(), options.clone(), Some(id.to_owned())).await?;
            while !status.has_ended() && !status.progress.step.starts_with("install") {
                self.sleep_randomly(POLL_INTERVAL_MAX).await;
                status = client.get_operation_status(id).await?;
            }
            match client.cancel_operation_and_wait(id).await {
                Err(ClientError::Refused(RequestError::OperationConflict(_))) => Ok(None),
                status => status.map(|status| Some(status.state)),
            }
        };
        let state = self.prepare_command(id).repeat(cancel).await?;
        require!(
            state != Some(OperationPhase::Cancelled),
            CommandsKeepPromises,
            "{id} is cancelled after its decision"
        );
        self.count_event("late cancellations of imports");
        Ok(())
    }

    async fn expect_invalid_row(
        &self,
        id: &str,
        url: &StorageUrl,
        options: &FileOptions,
        position: &str,
    ) -> Result<(), Violation> {
        let import = async |client: Client| {
            let started = client.start_url_import(url.clone(), options.clone(), Some(id.to_owned())).await?;
            match client.follow_operation(started, false).await {
                Err(ClientError::OperationFailed { error, .. }) => Ok(error),
                status => status.map(|_| None),
            }
        };
        let error = self.prepare_command(id).repeat(import).await?;
        let is_expected = error.as_ref().is_some_and(|error| error.contains(position) || is_injected_failure(error));
        require!(is_expected, CommandsKeepPromises, "{id} has the error {error:?}, expected one at {position}");
        self.count_event("refused imports from a URL");
        Ok(())
    }
}
