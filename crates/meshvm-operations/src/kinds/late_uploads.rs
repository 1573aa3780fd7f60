//! Deletes the files of exports that an earlier process of this node has uploaded too late. See `upload_notes`.

use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use meshvm_protocol::{ErrorKind, OperationOutcome, OperationState};
use tokio::time::{Instant, sleep};

use super::export::read_own_manifest;
use crate::context::WorkerContext;
use crate::error::Result;
use crate::lease::{Lease, RevocationGuard};
use crate::upload_notes::UploadNote;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn remove_late_uploads(worker: Rc<WorkerContext>, mut note_paths: Vec<PathBuf>) {
    while !note_paths.is_empty() {
        sleep(POLL_INTERVAL).await;
        for path in std::mem::take(&mut note_paths) {
            let is_settled = match UploadNote::read(&path) {
                Some(note) => remove_if_obsolete(&worker, &note).await.unwrap_or_else(|error| {
                    tracing::info!(operation = note.operation_id, "cannot check the upload of {}: {error}", note.name);
                    error.get_kind() == ErrorKind::Permanent
                }),
                None => true,
            };
            match is_settled {
                true => _ = std::fs::remove_file(path),
                false => note_paths.push(path),
            }
        }
    }
}

/// Returns `false` while the export has not ended.
async fn remove_if_obsolete(worker: &WorkerContext, note: &UploadNote) -> Result<bool> {
    let client = worker.get_client().await?;
    let (operation, locations) = (client.read_operation(&note.operation_id).await?, client.list_locations().await?);
    if operation.nonce != note.nonce
        || !locations.locations.iter().any(|location| Some(&location.url) == operation.location.as_ref())
    {
        return Ok(true);
    }
    let OperationState::Ended(outcome) = &operation.state else { return Ok(false) };
    let has_succeeded = matches!(outcome, OperationOutcome::Succeeded(_));
    // Nothing changes the files of an operation that has ended, so this needs no confirmation.
    let lease = RevocationGuard(Lease::new(worker.get_change_lock(&note.operation_id)));
    let context = worker.open_operation(operation, client, lease.0.clone());
    // A recovery may have made a complete export one that has failed.
    if read_own_manifest(&context).await?.map_or(!has_succeeded, |manifest| !manifest.contains(&note.name)) {
        lease.0.renew(Instant::now());
        context.get_store()?.delete(std::slice::from_ref(&note.name)).await?;
    }
    Ok(true)
}
