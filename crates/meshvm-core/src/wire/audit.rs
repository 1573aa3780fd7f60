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
    /// See `Context::get_witnessed_map_version`.
    pub map_version: u64,
    pub evidence: Vec<Evidence>,
    pub watermarks: WatermarkTable,
    /// The first replica of the sender that `evidence` omits.
    pub next_witness: Option<ShardId>,
}

impl AuditResponse {
    pub(crate) fn estimate_bytes(&self) -> usize {
        let estimate_evidence = |evidence: &Evidence| {
            size_of_val(evidence) + size_of_val(&evidence.known_jobs[..]) + size_of_val(&evidence.exchanges[..])
        };
        self.evidence.iter().map(estimate_evidence).sum()
    }
}

/// What one replica has applied or, with `stall`, logged. Any replica can contradict a shard, but only a leader or a stalled
/// quorum can confirm one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub witness: ShardId,
    /// `None` while the replica rejoins, because its disk may be old.
    pub epoch: Option<Epoch>,
    pub mark: Mark,
    pub leader: Option<LeaderEvidence>,
    pub stall: Option<StallEvidence>,
    /// The leader that the replica follows, which the map may lack.
    pub known_leader: Option<NodeId>,
    /// `Ledger::last_job` and `Ledger::jobs_before_skips`, if the metadata shard is audited.
    pub known_jobs: Vec<JobNumber>,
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
    /// The shard is not marked, or it has been compared with every other shard. In either case it has heard the leader of each
    /// shard that the asking node leads.
    pub is_consistent: bool,
    /// Its comparison lacks the leader of a stalled shard.
    pub is_provisional: bool,
}

/// From a replica that answers for a shard without a leader (see `recovery::stall`).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StallEvidence {
    /// A quorum of each configuration that the shard may have. All of them must answer.
    pub voters: BTreeSet<NodeId>,
    /// The other members of those configurations.
    pub awaited_nodes: Vec<NodeId>,
    pub incarnation: Incarnation,
    /// The replica's own round has heard every shard and all nodes but one, and its disk has all watermarks of those answers.
    pub is_current: bool,
    /// No answer of that round contradicts its log.
    pub is_consistent: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub audited: ShardId,
    /// The audited shard has sent the witness a transfer with this sequence number.
    pub last_consumed: Option<u64>,
    /// The audited shard has acknowledged the witness's transfer with this sequence number.
    pub last_acknowledged: Option<u64>,
}
