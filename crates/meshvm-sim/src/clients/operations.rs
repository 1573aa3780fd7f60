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

impl Context {
    /// Returns a new operation id that starts with `name`, and the URL of a new directory within a location.
    pub(super) async fn prepare_operation(&self, name: &str) -> Result<(String, StorageUrl), Violation> {
        let id = format!("{name}-{}", self.operation_count.replace(self.operation_count.get() + 1));
        let location: StorageUrl = LOCATION_URL.parse().expect("the URL is valid");
        let add_location = async |client: Client| client.add_location("bucket".to_owned(), location.clone()).await;
        self.prepare_command("location add").repeat(add_location).await?;
        Ok((id.clone(), location.join(&id).expect("the id is a valid name")))
    }

    /// Runs the operation that `start` starts with `id`, and cancels it with `cancellation_probability`. Returns its last
    /// status. It may fail only through the faults of the object store.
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
            self.sleep_randomly(CANCELLATION_DELAY_MAX).await;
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
            OperationPhase::Failed => status.error.as_ref().is_some_and(|error| error.contains(INJECTED_FAILURE)),
            OperationPhase::Running | OperationPhase::Aborting => false,
        };
        require!(is_expected, CommandsKeepPromises, "{status:?} follows the cancellation {cancelled_status:?}");
        let list = command.repeat(async |client| client.list_operations(usize::MAX).await).await?;
        require!(list.operations.contains(&status), CommandsKeepPromises, "{list:?} lacks {status:?}");
        self.count_event(&format!("operations {}", status.state));
        Ok(status)
    }
}
