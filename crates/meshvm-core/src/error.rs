//! Errors that stop a node, and the error that makes a client repeat its request.

use std::time::Duration;

use meshvm_protocol::RequestError;

const BUSY_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The node must stop, because continuing could make its replicas diverge.
#[derive(Debug, thiserror::Error)]
pub enum FatalError {
    #[error("storage failed: {0}")]
    Io(#[from] std::io::Error),
    /// The data directory cannot be trusted.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
}

pub(crate) type Result<T, E = FatalError> = std::result::Result<T, E>;

pub(crate) fn create_busy_error(reason: impl Into<String>) -> RequestError {
    RequestError::Busy { reason: reason.into(), retry_after_ms: BUSY_RETRY_DELAY.as_millis() as u32 }
}
