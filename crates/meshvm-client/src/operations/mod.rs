//! Starts, watches and cancels the operations that the nodes carry out themselves.

pub(crate) mod export;
pub(crate) mod import;
pub(crate) mod locations;
pub(crate) mod status;

use std::time::Duration;

use clap::Args;
use meshvm_protocol::{
    ControlRequest, Epoch, OPERATION_PAGE_LENGTH_MAX, Operation, OperationDefinition, OperationKind, OperationRequest,
    OperationResponse, Response, ShardId, ShardRequest, StorageUrl,
};
use rand::Rng;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::status::{OperationList, OperationPhase, OperationStatus};
use crate::environment::Random;
use crate::{Client, ClientError, Result};

/// The interval between two polls is a part of the time waited so far, within these limits.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);
const POLL_INTERVAL_DIVISOR: u32 = 16;

#[derive(Args, Clone, Debug, Default)]
pub struct OperationArguments {
    /// With a URL: a repeat with this id continues or reports the same operation [default: a random id]
    #[arg(long, value_name = "ID")]
    pub operation_id: Option<String>,
    /// With a URL: return once the operation has started; `meshvm operation status` shows its progress
    #[arg(long)]
    pub detach: bool,
}

impl OperationArguments {
    /// For a command whose files pass through the client.
    pub fn refuse_without_url(&self) -> Result<()> {
        if self.operation_id.is_some() || self.detach {
            let message = "--operation-id and --detach need a URL, such as s3://bucket/path or file:///mnt/path";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        Ok(())
    }
}

pub(crate) fn compute_poll_interval(start_time: Instant) -> Duration {
    (start_time.elapsed() / POLL_INTERVAL_DIVISOR).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX)
}

impl Client {
    /// Starts an operation, unless one with `id` and the same definition exists.
    pub async fn start_operation(
        &self,
        kind: OperationKind,
        url: Option<StorageUrl>,
        plan: &impl Serialize,
        id: Option<String>,
    ) -> Result<OperationStatus> {
        let plan = serde_json::to_string(plan).map_err(|error| ClientError::InvalidArgument(error.to_string()))?;
        let (nonce, definition) = (Random.random(), OperationDefinition { kind, url, plan });
        let id = id.unwrap_or_else(|| Operation::generate_id(kind, nonce));
        Ok(self.request_operation(ControlRequest::Start { id, nonce, definition }).await?.into())
    }

    pub async fn get_operation_status(&self, id: &str) -> Result<OperationStatus> {
        Ok(self.read_operation(id).await?.into())
    }

    pub async fn read_operation(&self, id: &str) -> Result<Operation> {
        self.request_operation(ControlRequest::Get(id.to_owned())).await
    }

    /// Returns the latest `limit` operations, the latest first.
    pub async fn list_operations(&self, limit: usize) -> Result<OperationList> {
        Ok(OperationList { operations: self.read_operations(limit).await?.into_iter().map(Into::into).collect() })
    }

    /// Returns the operations that a recovery has ended, among those that have started in `first_epoch` or later.
    pub async fn list_recovered_operations(&self, first_epoch: Epoch) -> Result<Vec<OperationStatus>> {
        let is_selected =
            |operation: &Operation| operation.is_ended_by_recovery() && operation.start_epoch >= first_epoch;
        Ok(self.read_operations(usize::MAX).await?.into_iter().filter(is_selected).map(Into::into).collect())
    }

    async fn read_operations(&self, limit: usize) -> Result<Vec<Operation>> {
        let mut operations: Vec<Operation> = Vec::new();
        while operations.len() < limit {
            let limit = (limit - operations.len()).min(OPERATION_PAGE_LENGTH_MAX as usize);
            let before_number = operations.last().map(|operation| operation.number);
            let page = self.request_operations(ControlRequest::List { before_number, limit: limit as u32 }).await?;
            let is_last_page = page.len() < limit;
            operations.extend(page);
            if is_last_page {
                break;
            }
        }
        Ok(operations)
    }

    /// Returns the operations that need a coordinator, without their plans.
    pub async fn list_active_operations(&self) -> Result<Vec<Operation>> {
        self.request_operations(ControlRequest::ListActive).await
    }

    /// Returns once the operation has removed what it has staged.
    pub async fn cancel_operation_and_wait(&self, id: &str) -> Result<OperationStatus> {
        self.cancel_operation(id, self.read_operation(id).await?.definition.kind).await?;
        self.wait_for_operation_end(id, |_| {}).await
    }

    pub(crate) async fn cancel_operation(&self, id: &str, kind: OperationKind) -> Result<()> {
        self.request_operation(ControlRequest::Cancel(id.to_owned(), kind)).await.map(drop)
    }

    /// Returns the status of the operation once it has ended, whatever its outcome.
    async fn wait_for_operation_end(
        &self,
        id: &str,
        mut report_progress: impl FnMut(&OperationStatus),
    ) -> Result<OperationStatus> {
        let start_time = Instant::now();
        loop {
            let status = self.get_operation_status(id).await?;
            if status.has_ended() {
                return Ok(status);
            }
            report_progress(&status);
            sleep(compute_poll_interval(start_time)).await;
        }
    }

    /// The same, but fails unless the operation succeeds.
    pub async fn wait_for_operation(
        &self,
        id: &str,
        report_progress: impl FnMut(&OperationStatus),
    ) -> Result<OperationStatus> {
        let status = self.wait_for_operation_end(id, report_progress).await?;
        match status.state {
            OperationPhase::Succeeded => Ok(status),
            _ => Err(ClientError::OperationFailed { operation_id: status.operation_id, error: status.error }),
        }
    }

    /// Like `wait_for_operation`, but returns `started` if that `is_detached` and has not ended.
    pub async fn follow_operation(&self, started: OperationStatus, is_detached: bool) -> Result<OperationStatus> {
        if is_detached && !started.has_ended() {
            return Ok(started);
        }
        self.wait_for_operation(&started.operation_id, |_| {}).await
    }

    async fn request_operation(&self, request: ControlRequest) -> Result<Operation> {
        match self.send_control_request(request).await? {
            OperationResponse::Operation(operation) => Ok(*operation),
            _ => Err(ClientError::unexpected_response("an operation")),
        }
    }

    async fn request_operations(&self, request: ControlRequest) -> Result<Vec<Operation>> {
        match self.send_control_request(request).await? {
            OperationResponse::Operations(operations) => Ok(operations),
            _ => Err(ClientError::unexpected_response("a list of operations")),
        }
    }

    async fn send_control_request(&self, request: ControlRequest) -> Result<OperationResponse> {
        match self.send_request(ShardId::METADATA, ShardRequest::Operations(OperationRequest::Control(request))).await?
        {
            Response::Operations(response) => Ok(response),
            _ => Err(ClientError::unexpected_response("a response about operations")),
        }
    }
}
