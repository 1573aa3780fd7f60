//! What the workloads of all persisted operations share: the location, and starting, cancelling and awaiting one.

use std::time::Duration;

use meshvm_client::{Client, ClientError, OperationPhase, OperationStatus, StorageUrl};
use meshvm_protocol::RequestError;

use super::Context;
use super::command::CommandError;
use crate::Violation;
use crate::object_store::INJECTED_FAILURE;
use crate::violation::require;

const LOCATION_URL: &str = "s3://bucket";
const CANCELLATION_DELAY_MAX: Duration = Duration::from_millis(1500);
const FIRST_FILE_TIMEOUT: Duration = Duration::from_secs(5);
const FILE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Whether the `error` of an operation is a fault of the object store or a full disk.
pub(super) fn is_injected_failure(error: &str) -> bool {
    error.contains(INJECTED_FAILURE) || error.contains("bytes are free, and its reserve is")
}

pub(super) fn get_directory(id: &str) -> StorageUrl {
    format!("{LOCATION_URL}/{id}").parse().expect("the id is a valid name")
}

impl Context {
    /// Returns a new operation id that starts with `name`, and the URL of a new directory within a location.
    pub(super) async fn prepare_operation(&self, name: &str) -> Result<(String, StorageUrl), Violation> {
        let id = format!("{name}-{}", self.operation_count.replace(self.operation_count.get() + 1));
        self.add_location().await?;
        Ok((id.clone(), get_directory(&id)))
    }

    pub(super) async fn add_location(&self) -> Result<(), Violation> {
        let location = get_directory("");
        let add_location = async |client: Client| client.add_location("bucket".to_owned(), location.clone()).await;
        self.prepare_command("location add").repeat(add_location).await?;
        Ok(())
    }

    /// Returns once the directory of the operation `id` has a file, or after a timeout.
    pub(super) async fn wait_for_first_file(&self, id: &str) {
        let deadline = self.get_time() + FIRST_FILE_TIMEOUT;
        while self.get_time() < deadline && self.object_store.read_directory(&get_directory(id)).is_empty() {
            self.sleep_until(self.get_time() + FILE_POLL_INTERVAL).await;
        }
    }

    /// Runs the operation that `start` starts with `id`, and cancels it with `cancellation_probability`. Returns its last
    /// status. It may fail only through the faults of the object store, or on a full disk.
    pub(super) async fn run_operation(
        &self,
        id: &str,
        cancellation_probability: f64,
        start: impl AsyncFn(&Client) -> Result<OperationStatus, ClientError>,
    ) -> Result<OperationStatus, Violation> {
        let (command, is_cancelled) = (self.prepare_command(id), self.draw_bool(cancellation_probability));
        let mut cancelled_status = None;
        if is_cancelled {
            command.repeat(async |client| start(&client).await).await?;
            match self.draw_bool(0.3) {
                true => self.sleep_randomly(CANCELLATION_DELAY_MAX).await,
                false => self.wait_for_first_file(id).await,
            }
            cancelled_status = match command.repeat(async |client| client.cancel_operation_and_wait(id).await).await {
                Err(CommandError { cause: ClientError::Refused(RequestError::OperationConflict(_)), .. }) => None,
                status => Some(status?),
            };
        }
        let follow = async |client: Client| match client.follow_operation(start(&client).await?, false).await {
            Err(ClientError::OperationFailed { .. }) => client.get_operation_status(id).await,
            status => status,
        };
        let status = command.repeat(follow).await?;
        let is_expected = match status.state {
            OperationPhase::Succeeded => cancelled_status.is_none(),
            OperationPhase::Cancelled => cancelled_status.as_ref() == Some(&status),
            OperationPhase::Failed => status.error.as_ref().is_some_and(|error| is_injected_failure(error)),
            OperationPhase::Running | OperationPhase::Aborting => false,
        };
        require!(is_expected, CommandsKeepPromises, "{status:?} follows the cancellation {cancelled_status:?}");
        let list = command.repeat(async |client| client.list_operations(usize::MAX).await).await?;
        require!(list.operations.contains(&status), CommandsKeepPromises, "{list:?} lacks {status:?}");
        self.count_event(&format!("operations {}", status.state));
        Ok(status)
    }
}
