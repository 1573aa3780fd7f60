//! What a replica tells an audit, and its comparison with the ledger of an audited shard.

use meshvm_protocol::{Epoch, Incarnation, JobNumber, NodeId, REPLICA_COUNT, ShardId};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::error::Result;
use crate::replica::Replica;
use crate::replication::Mark;
use crate::state::ControlEntry;

/// What one replica has applied. Any replica can contradict a shard, but only a leader can confirm one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub(super) witness: ShardId,
    /// `None` while the replica rejoins, because its disk may be old.
    pub(super) epoch: Option<Epoch>,
    pub(super) mark: Mark,
    pub(super) leader: Option<LeaderEvidence>,
    last_job: JobNumber,
    /// Omits the audited shards with which the witness has exchanged nothing.
    exchanges: Vec<Exchange>,
}

/// From an elected leader that has applied an entry of its epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LeaderEvidence {
    pub voters: [NodeId; REPLICA_COUNT],
    pub applied_index: u64,
    pub last_index: u64,
    pub incarnation: Incarnation,
    /// The shard is not marked, or it has been compared with every other shard.
    pub is_consistent: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Exchange {
    audited: ShardId,
    /// The audited shard has sent the witness a transfer with this sequence number.
    last_consumed: Option<u64>,
    /// The audited shard has acknowledged the witness's transfer with this sequence number.
    last_acknowledged: Option<u64>,
}

impl Replica {
    /// `is_compared` tells whether this replica's own audit has heard every other shard.
    pub(crate) fn collect_evidence(&self, audited_shards: &[ShardId], is_compared: bool) -> Evidence {
        let (group, ledger, applied) = (&self.group, &self.shard.ledger, self.shard.applied);
        let exchanges = audited_shards.iter().map(|&audited| Exchange {
            audited,
            last_consumed: ledger.get_last_consumed(audited),
            last_acknowledged: ledger.get_last_acknowledged(audited),
        });
        Evidence {
            witness: self.shard.id,
            epoch: (!group.is_rejoining()).then(|| group.epoch()),
            mark: group.get_mark(),
            leader: (group.is_leader() && applied.epoch == group.epoch()).then(|| LeaderEvidence {
                voters: group.get_effective_configuration().voters,
                applied_index: applied.index,
                last_index: group.get_last_entry().index,
                incarnation: ledger.incarnation,
                is_consistent: !ledger.has_regressed && (is_compared || !group.get_mark().is_unconfirmed()),
            }),
            last_job: ledger.last_job,
            exchanges: exchanges
                .filter(|exchange| exchange.last_consumed.or(exchange.last_acknowledged).is_some())
                .collect(),
        }
    }

    /// The replica must be a settled leader, which has applied every entry on which anything outside the shard depends.
    pub(crate) fn find_contradiction(&self, evidence: &[Evidence], map_version: u64) -> Result<Option<String>> {
        let (shard, ledger, last_job) = (self.shard.id, &self.shard.ledger, self.get_last_job()?);
        let proof = evidence.iter().find(|&&Evidence { witness, ref exchanges, last_job: witnessed_job, .. }| {
            let is_lost = |exchange: &Exchange| {
                exchange.last_consumed.is_some_and(|sequence| ledger.has_lost_outbound(witness, sequence))
                    || exchange.last_acknowledged.is_some_and(|sequence| ledger.has_lost_inbound(witness, sequence))
            };
            exchanges.iter().any(|exchange| exchange.audited == shard && is_lost(exchange))
                || (shard == ShardId::METADATA && witnessed_job > last_job)
        });
        Ok(proof.map(|proof| format!("{proof:?}")).or_else(|| self.find_lost_map(map_version)))
    }

    /// The replica must be a settled leader, because a follower can publish a map before the leader applies it.
    pub(super) fn find_lost_map(&self, map_version: u64) -> Option<String> {
        let is_lost = self.shard.id == ShardId::METADATA
            && map_version > self.shard.ledger.map.as_ref().map_or(0, |map| map.version);
        is_lost.then(|| format!("version {map_version} of the cluster map"))
    }

    pub(crate) fn can_report_regression(&self) -> bool {
        self.is_settled_leader() && self.group.can_propose() && !self.shard.ledger.has_regressed
    }

    /// A deposed leader may see evidence of its successor's work, but cannot commit its verdict.
    pub(crate) fn report_regression(&mut self, proof: &str, context: &mut Context) {
        tracing::error!(shard = %self.shard.id, proof, "another node knows of entries that this leader lacks");
        context.counters.regressions_detected += 1;
        self.dismiss_leader(context);
        self.group.propose(ControlEntry::Regression.encode());
    }
}
