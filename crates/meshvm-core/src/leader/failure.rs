//! The ways in which a leader refuses a client's request, and the checks that several requests share.

use meshvm_protocol::{RequestError, ShardId, SpaceUse};

use crate::context::Context;
use crate::error::{FatalError, create_busy_error};

pub(crate) const RESHARD_REASON: &str = "the cluster is switching to its new shards";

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

/// Checks the name that a user has chosen for `object`, such as "a feed".
pub(crate) fn check_name(object: &str, name: &str) -> Result<(), Failure> {
    const BYTES_MAX: usize = 64;
    let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    if !name.starts_with(char::is_alphanumeric) || name.len() > BYTES_MAX || !name.chars().all(is_name_character) {
        return Err(create_invalid_failure(format!(
            "the name of {object} has 1 to {BYTES_MAX} letters, digits, `-`, `_` and `.`, and starts with a letter or a \
             digit"
        )));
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

/// Fails unless each replica of `shard` has room for `usage`. A request waits if a checkpoint will show whether it has.
pub(super) fn check_disk_space(shard: ShardId, usage: SpaceUse, context: &mut Context) -> Result<(), Failure> {
    let shortage = context.iter_shortages(shard, usage).min_by_key(|(_, estimate)| estimate.current.has_room(usage, 0));
    let Some((node, estimate)) = shortage else { return Ok(()) };
    let Err(full_disk) = estimate.current.check_room(node, usage) else {
        let reason = format!("node {node} has little disk space, and is writing a checkpoint");
        return Err(Failure::Immediate(create_busy_error(reason)));
    };
    context.counters.requests_refused_disk_full += 1;
    // The successor of a deposed leader may have accepted an earlier copy of the request.
    Err(Failure::Confirmed(full_disk.into()))
}
