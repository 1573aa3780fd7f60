//! What nodes answer to an audit (see `recovery`).

use std::collections::BTreeSet;

use meshvm_protocol::{Epoch, Incarnation, JobNumber, NodeId, REPLICA_COUNT, ShardId};
use serde::{Deserialize, Serialize};

use super::raft::Mark;
use super::watermark::WatermarkTable;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AuditResponse {
    /// From the request.
    pub nonce: u64,
    pub first_witness: ShardId,
    pub map_version: u64,
    pub evidence: Vec<Evidence>,
    pub watermarks: WatermarkTable,
    /// The first replica of the sender that `evidence` omits.
    pub next_witness: Option<ShardId>,
}

impl AuditResponse {
    pub(crate) fn estimate_bytes(&self) -> usize {
        self.evidence.iter().map(|evidence| size_of_val(evidence) + size_of_val(&evidence.exchanges[..])).sum()
    }
}

/// A transfer of `witness` that `audited` has not acknowledged, although it has acknowledged a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct OvertakenTransfer {
    pub witness: ShardId,
    pub audited: ShardId,
    pub sequence: u64,
}

/// What one replica has applied. Any replica can contradict a shard, but only a leader can confirm one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub witness: ShardId,
    /// `None` while the replica rejoins, because its disk may be old.
    pub epoch: Option<Epoch>,
    pub mark: Mark,
    pub leader: Option<LeaderEvidence>,
    /// Only nodes of cluster version 4 send this, and it is ignored.
    pub stall: Option<StallEvidence>,
    /// The leader that the replica follows, which the map may lack.
    pub known_leader: Option<NodeId>,
    pub last_job: JobNumber,
    /// Sorted. Omits the audited shards with which the witness has exchanged nothing.
    pub exchanges: Vec<Exchange>,
}

/// From an elected leader that has applied an entry of its epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaderEvidence {
    pub voters: [NodeId; REPLICA_COUNT],
    pub applied_index: u64,
    pub last_index: u64,
    pub incarnation: Incarnation,
    /// The shard is not marked, or it has been compared with every other shard.
    pub is_consistent: bool,
    /// That comparison lacks the leader of a shard, so it does not count. Only nodes of cluster version 4 set this.
    pub is_provisional: bool,
}

/// See `Evidence::stall`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StallEvidence {
    voters: BTreeSet<NodeId>,
    awaited_nodes: Vec<NodeId>,
    incarnation: Incarnation,
    is_current: bool,
    is_consistent: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub audited: ShardId,
    /// The audited shard has sent the witness a transfer with this sequence number.
    pub last_consumed: Option<u64>,
    /// The audited shard has acknowledged the witness's transfer with this sequence number.
    pub last_acknowledged: Option<u64>,
}
