//! What a replica tells an audit, and its comparison with the ledger of an audited shard.

use std::collections::HashMap;

use itertools::Itertools;
use meshvm_protocol::{JobNumber, ShardId};

use crate::error::Result;
use crate::leader::{Leader, read_last_job};
use crate::replica::Replica;
use crate::state::{Ledger, Shard};
use crate::wire::{Evidence, Exchange, LeaderEvidence, StallEvidence};

fn find_last_sequences(transfers: impl Iterator<Item = (ShardId, u64)>) -> HashMap<ShardId, u64> {
    transfers.into_grouping_map().max()
}

pub(super) fn get_last_job(shard: &Shard) -> Result<JobNumber> {
    match shard.id {
        ShardId::METADATA => read_last_job(shard, &shard.table.read()),
        _ => Ok(shard.ledger.last_job),
    }
}

impl Replica {
    fn get_evidence_ledger(&self) -> &Ledger {
        self.get_stall().map_or(&self.shard.ledger, |stall| &stall.ledger)
    }

    /// Whether the shard has been compared with all others, and with the leaders of those that satisfy `needs_leader`.
    fn is_compared(&self, needs_leader: impl Fn(&ShardId) -> bool) -> bool {
        if !self.group.get_mark().is_unconfirmed() {
            return !self.shard.ledger.deferred_comparisons.keys().any(needs_leader);
        }
        let leaderless_shards = self.get_audit().and_then(|audit| audit.leaderless_shards.as_ref());
        leaderless_shards.is_some_and(|shards| !shards.iter().any(needs_leader))
    }

    /// The asking node leads `led_shards`, which are among `audited_shards`. Those must not serve before this shard has heard
    /// their leader, because they could run a transfer that it has lost and repeated.
    pub(crate) fn collect_evidence(&self, audited_shards: &[ShardId], led_shards: &[ShardId]) -> Evidence {
        let (group, ledger, applied) = (&self.group, self.get_evidence_ledger(), self.shard.applied);
        // A transfer and its acknowledgement leave a shard only after a commit, so those in memory are evidence too.
        let admitted = find_last_sequences(self.leader.iter().flat_map(Leader::iter_admitted_transfers));
        let acknowledged =
            find_last_sequences(self.leader.iter().flat_map(|leader| leader.iter_unapplied_acknowledgements(ledger)));
        let exchanges = audited_shards.iter().map(|&audited| Exchange {
            audited,
            last_consumed: ledger.get_last_consumed(audited).max(admitted.get(&audited).copied()),
            last_acknowledged: ledger.get_last_acknowledged(audited).max(acknowledged.get(&audited).copied()),
        });
        Evidence {
            witness: self.shard.id,
            epoch: (!group.is_rejoining()).then(|| group.epoch()),
            mark: group.get_mark(),
            leader: (group.is_leader() && applied.epoch == group.epoch()).then(|| LeaderEvidence {
                voters: group.get_own_voter_set(),
                applied_index: applied.index,
                last_index: group.get_last_entry().index,
                incarnation: ledger.incarnation,
                is_consistent: !ledger.has_regressed && self.is_compared(|shard| led_shards.contains(shard)),
                is_provisional: !self.is_compared(|_| true),
            }),
            stall: self.get_stall().map(|stall| StallEvidence {
                voters: stall.voters.clone(),
                awaited_nodes: stall.awaited_nodes.clone(),
                incarnation: ledger.incarnation,
                is_current: stall.is_current,
                is_consistent: !stall.is_contradicted,
            }),
            known_leader: group.get_last_leader(),
            last_job: ledger.last_job,
            exchanges: exchanges
                .filter(|exchange| exchange.last_consumed.or(exchange.last_acknowledged).is_some())
                .collect(),
        }
    }

    /// The replica must be a caught-up leader, which has applied every entry on which anything outside the shard depends, or
    /// have a stall.
    pub(crate) fn find_contradiction(&self, evidence: &[Evidence], map_version: u64) -> Result<Option<String>> {
        let (shard, ledger) = (self.shard.id, self.get_evidence_ledger());
        let last_job = self.get_stall().map_or_else(|| get_last_job(&self.shard), |stall| Ok(stall.last_job))?;
        let proof = evidence.iter().find(|&&Evidence { witness, ref exchanges, last_job: witnessed_job, .. }| {
            let is_lost = |exchange: &Exchange| {
                exchange.last_consumed.is_some_and(|sequence| ledger.has_lost_outbound(witness, sequence))
                    || exchange.last_acknowledged.is_some_and(|sequence| ledger.has_lost_inbound(witness, sequence))
            };
            exchanges
                .binary_search_by_key(&shard, |exchange| exchange.audited)
                .is_ok_and(|index| is_lost(&exchanges[index]))
                || (shard == ShardId::METADATA && witnessed_job > last_job)
        });
        Ok(proof.map(|proof| format!("{proof:?}")).or_else(|| self.find_lost_map(map_version)))
    }

    /// The replica must be a caught-up leader, because a follower can publish a map before the leader applies it.
    pub(super) fn find_lost_map(&self, map_version: u64) -> Option<String> {
        let is_lost = self.shard.id == ShardId::METADATA
            && map_version > self.get_evidence_ledger().map.as_ref().map_or(0, |map| map.version);
        is_lost.then(|| format!("version {map_version} of the cluster map"))
    }
}
