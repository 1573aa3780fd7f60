//! What a replica tells an audit, and its comparison with the ledger of an audited shard.

use std::collections::HashMap;

use itertools::Itertools;
use meshvm_protocol::{ClusterMap, JobNumber, ShardId};

use crate::error::Result;
use crate::leader::{AssignedJobs, Leader, read_last_job};
use crate::replica::Replica;
use crate::state::Shard;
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
        let known_jobs = [ledger.last_job].into_iter().chain(ledger.jobs_before_skips.iter().copied());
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
            known_jobs: known_jobs.filter(|_| audited_shards.first() == Some(&ShardId::METADATA)).collect(),
            exchanges: exchanges
                .filter(|exchange| exchange.last_consumed.or(exchange.last_acknowledged).is_some())
                .collect(),
        }
    }

    /// The replica must be a caught-up leader, which has applied every entry on which anything outside the shard depends, or
    /// have a stall.
    pub(crate) fn find_contradiction(
        &self,
        evidence: &[Evidence],
        map_version: u64,
        own_map: &ClusterMap,
    ) -> Result<Option<String>> {
        let (shard, ledger) = (self.shard.id, self.get_evidence_ledger());
        let assigned_jobs = match self.get_stall() {
            _ if shard != ShardId::METADATA => None,
            Some(stall) => Some(stall.assigned_jobs.clone()),
            None => Some(AssignedJobs::read(&self.shard)?),
        };
        let is_lost_job = |job: &JobNumber| assigned_jobs.as_ref().is_some_and(|jobs| !jobs.contains(*job));
        let proof = evidence.iter().find(|&&Evidence { witness, ref exchanges, ref known_jobs, .. }| {
            let is_lost = |exchange: &Exchange| {
                exchange.last_consumed.is_some_and(|sequence| ledger.has_lost_outbound(witness, sequence))
                    || exchange.last_acknowledged.is_some_and(|sequence| ledger.has_lost_inbound(witness, sequence))
            };
            exchanges
                .binary_search_by_key(&shard, |exchange| exchange.audited)
                .is_ok_and(|index| is_lost(&exchanges[index]))
                || known_jobs.iter().any(is_lost_job)
        });
        Ok(proof.map(|proof| format!("{proof:?}")).or_else(|| self.find_lost_map(map_version, own_map)))
    }
}
