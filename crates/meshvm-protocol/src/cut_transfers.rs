//! The requests with which a backup finds the plain programs that run at its cut, and reads their states.
//!
//! A program runs at the cut `n` if its transfer has a clock below `n`, and was not consumed below `n`. A destination that
//! consumes such a transfer later logs it first, and the source's outbox has it until then. So the requests that are sent
//! in the order of `TransferRequest` find each one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardId;

/// The maximum number of transfers in a request or a response.
pub const TRANSFER_PAGE_LENGTH: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferName {
    pub source: ShardId,
    pub destination: ShardId,
    pub sequence: u64,
}

/// A hop or a result of a plain program, whose clock is below that of the cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutTransfer {
    pub name: TransferName,
    pub home: ShardId,
    pub serial: u64,
    /// The entry of the source's outbox, which is opaque to clients.
    pub encoded: Bytes,
}

/// To a data shard. Valid like `CutRequest::ReadJobs`, which must wait until all shards have answered all of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferRequest {
    /// Returns `Transfers`: the next page of the shard's outbox, in the order of their names.
    ListUnacknowledged { start_after: Option<TransferName> },
    /// To their destination. Returns `Transfers`: those that it has not consumed.
    SelectUnconsumed(Vec<CutTransfer>),
    /// Returns `Transfers`: the next page of those that the shard has consumed since it has reached the cut. The
    /// transfer of a parent of `map_parallel` counts as consumed by its join, and is listed while the parent is parked.
    ListConsumedLater { start_after: Option<TransferName> },
    /// To their home. Returns `RebuiltPrograms` with any number of them.
    RebuildStates(Vec<CutTransfer>),
}
