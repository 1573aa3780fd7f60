//! What a replica tells an audit, and its comparison with the ledger of an audited shard.

use std::collections::HashMap;

use itertools::Itertools;
use meshvm_protocol::ShardId;

use crate::error::Result;
use crate::leader::Leader;
use crate::replica::Replica;
use crate::wire::{Evidence, Exchange, LeaderEvidence};

fn find_last_sequences(transfers: impl Iterator<Item = (ShardId, u64)>) -> HashMap<ShardId, u64> {
    transfers.into_grouping_map().max()
}

impl Replica {
    /// `is_compared` tells whether this replica's own audit has heard every other shard.
    pub(crate) fn collect_evidence(&self, audited_shards: &[ShardId], is_compared: bool) -> Evidence {
        let (group, ledger, applied) = (&self.group, &self.shard.ledger, self.shard.applied);
        // A transfer and its acknowledgement leave a shard only after a commit, so those in memory are evidence too.
        let admitted = find_last_sequences(self.leader.iter().flat_map(Leader::iter_admitted_transfers));
        let acknowledged =
            find_last_sequences(self.leader.iter().flat_map(|leader| leader.iter_unapplied_acknowledgements(ledger)));
        let exchanges = audited_shards.iter().map(|&audited| Exchange {
            audited,
            last_consumed: ledger.get_last_consumed(audited).max(admitted.get(&audited).copied()),
            last_acknowledged: ledger.get_last_acknowledged(audited).max(acknowledged.get(&audited).copied()),
        });
        let is_confirmed = !group.get_mark().is_unconfirmed() && ledger.deferred_comparisons.is_empty();
        Evidence {
            witness: self.shard.id,
            epoch: (!group.is_rejoining()).then(|| group.epoch()),
            mark: group.get_mark(),
            leader: (group.is_leader() && applied.epoch == group.epoch()).then(|| LeaderEvidence {
                voters: group.get_own_voter_set(),
                applied_index: applied.index,
                last_index: group.get_last_entry().index,
                incarnation: ledger.incarnation,
                is_consistent: !ledger.has_regressed && (is_compared || is_confirmed),
                is_provisional: false,
            }),
            stall: None,
            known_leader: group.get_last_leader(),
            last_job: ledger.last_job,
            exchanges: exchanges
                .filter(|exchange| exchange.last_consumed.or(exchange.last_acknowledged).is_some())
                .collect(),
        }
    }

    /// The replica must be a caught-up leader, which has applied every entry on which anything outside the shard depends.
    pub(crate) fn find_contradiction(&self, evidence: &[Evidence], map_version: u64) -> Result<Option<String>> {
        let (shard, ledger, last_job) = (self.shard.id, &self.shard.ledger, self.get_last_job()?);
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
            && map_version > self.shard.ledger.map.as_ref().map_or(0, |map| map.version);
        is_lost.then(|| format!("version {map_version} of the cluster map"))
    }
}
