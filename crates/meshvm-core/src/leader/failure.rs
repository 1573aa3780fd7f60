//! The ways in which a leader refuses a client's request, and the checks that several requests share.

use meshvm_protocol::{RequestError, ShardId};

use crate::context::Context;
use crate::error::{FatalError, create_busy_error};

pub(crate) enum Failure {
    /// Follows from the request or from this node's load, so it is sent at once.
    Immediate(RequestError),
    /// Follows from the shard's state, so it is sent once that state is committed.
    Confirmed(RequestError),
    Fatal(FatalError),
}

impl From<FatalError> for Failure {
    fn from(error: FatalError) -> Self {
        Self::Fatal(error)
    }
}

pub(crate) fn create_invalid_failure(message: String) -> Failure {
    Failure::Immediate(RequestError::Invalid(message))
}

pub(crate) fn check_length(name: &str, length: usize, length_max: usize) -> Result<(), Failure> {
    if length > length_max {
        return Err(create_invalid_failure(format!("{name} has {length} bytes, but the limit is {length_max}")));
    }
    Ok(())
}

pub(crate) fn check_shard(name: &str, expected: ShardId, actual: ShardId) -> Result<(), Failure> {
    if expected != actual {
        return Err(create_invalid_failure(format!("{name:?} belongs to shard {expected}, not to shard {actual}")));
    }
    Ok(())
}

/// Refuses a request of `writer`, which has used its quota of `CheckpointLag`.
pub(super) fn create_quota_failure(writer: &str, context: &Context) -> Failure {
    let reason = format!("{writer} waits for a checkpoint of node {} or of its peers", context.node);
    Failure::Immediate(create_busy_error(reason))
}
