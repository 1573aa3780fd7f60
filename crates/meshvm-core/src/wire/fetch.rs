//! The messages between a delegate and the leader of a partition (see `placement`).

use bytes::Bytes;
use meshvm_protocol::{Epoch, ShardId};
use serde::{Deserialize, Serialize};

use crate::stop::PreparedStop;
use crate::store::PartitionCopy;
use crate::token::FencingToken;

/// Names one copy of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CopyVersion {
    pub epoch: Epoch,
    pub number: u64,
}

/// A stop that a delegate has run on the copy `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FetchedStop {
    pub token: FencingToken,
    pub version: CopyVersion,
    pub stop: PreparedStop,
    pub writes: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FetchMessage {
    Records {
        version: CopyVersion,
        records: Box<PartitionCopy>,
    },
    TooLarge,
    /// Another stop uses the partition, or has changed it.
    Conflict,
    /// The delegate's stop is committed, and this is its outbound transfer.
    Committed {
        destination: ShardId,
        token: FencingToken,
    },
}
