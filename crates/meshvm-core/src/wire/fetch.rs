//! The messages between a delegate and the leader of a partition (see `placement`).

use bytes::Bytes;
use meshvm_protocol::{Epoch, ShardId};
use serde::{Deserialize, Serialize};

use crate::store::PartitionCopy;
use crate::token::{FencingToken, LinkLocation, Transfer};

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

/// A stop's record, without its writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PreparedStop {
    pub destination: ShardId,
    pub outbound: Transfer,
    pub link: Bytes,
    /// If the link is a checkpoint and the chain before it is worth collecting at once, the end of that chain.
    pub superseded_link: Option<LinkLocation>,
}
