//! Errors that stop a node, and the error that makes a client repeat its request.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use meshvm_protocol::{FoundingConflict, NodeId, RequestError, VersionError};
use rustc_hash::FxBuildHasher;

const BUSY_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The node must stop, because continuing could make its replicas diverge.
#[derive(Debug, thiserror::Error)]
pub enum FatalError {
    #[error("storage failed: {0}")]
    Io(#[from] std::io::Error),
    /// Data with a valid checksum cannot be decoded, or violates an invariant. The other replicas may have the same
    /// data, so the node leaves its files alone.
    #[error("an invariant is violated: {0}")]
    ViolatedInvariant(String),
    /// The disk has changed or lost bytes that were synced. The node sets its files aside and rebuilds from its peers.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Another process runs with this node's id.
    #[error("node {} has admitted another process in place of this one", .0.peer)]
    Superseded(Supersession),
    /// The disk belongs to another cluster than that of a peer. The node leaves its files alone.
    #[error(transparent)]
    ForeignFounding(#[from] FoundingConflict),
    #[error(transparent)]
    Version(#[from] VersionError),
}

#[derive(Debug)]
pub struct Supersession {
    pub peer: NodeId,
    /// Whether a peer has ever admitted a process on this disk.
    pub was_admitted: bool,
}

pub(crate) type Result<T, E = FatalError> = std::result::Result<T, E>;

pub(crate) fn create_busy_error(reason: impl Into<String>) -> RequestError {
    RequestError::Busy { reason: reason.into(), retry_after_ms: BUSY_RETRY_DELAY.as_millis() as u32, progress: None }
}

/// Like `create_busy_error`. `position` is how far the work is for which the request waits.
pub(crate) fn create_progress_error(reason: String, position: impl Hash) -> RequestError {
    let (retry_after_ms, progress) = (BUSY_RETRY_DELAY.as_millis() as u32, Some(FxBuildHasher.hash_one(position)));
    RequestError::Busy { reason, retry_after_ms, progress }
}
