//! What a replica tells an audit, and its comparison with the ledger of an audited shard.

use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;
use meshvm_protocol::{Incarnation, ShardId};

use crate::error::Result;
use crate::leader::Leader;
use crate::replica::Replica;
use crate::wire::{Evidence, Exchange, LeaderEvidence, OvertakenTransfer};

fn find_last_sequences(transfers: impl Iterator<Item = (ShardId, u64)>) -> HashMap<ShardId, u64> {
    transfers.into_grouping_map().max()
}

impl Evidence {
    fn get_exchange(&self, audited: ShardId) -> Option<&Exchange> {
        let index = self.exchanges.binary_search_by_key(&audited, |exchange| exchange.audited).ok()?;
        Some(&self.exchanges[index])
    }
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

    /// `evidence` is what this replica has just collected.
    pub(super) fn list_overtaken_transfers(&self, evidence: &Evidence) -> Vec<OvertakenTransfer> {
        let (witness, ledger) = (self.shard.id, &self.shard.ledger);
        let acknowledged: HashSet<_> =
            self.leader.iter().flat_map(|leader| leader.iter_unapplied_acknowledgements(ledger)).collect();
        let is_overtaken = |key @ &&(audited, sequence): &&(ShardId, u64)| {
            let last_sequence = evidence.get_exchange(audited).and_then(|exchange| exchange.last_acknowledged);
            Some(sequence) < last_sequence && !acknowledged.contains(*key)
        };
        let keys = ledger.outbox.unacknowledged.keys().filter(is_overtaken);
        keys.map(|&(audited, sequence)| OvertakenTransfer { witness, audited, sequence }).collect()
    }

    /// The replica must be a caught-up leader, which has applied every entry on which anything outside the shard depends.
    pub(crate) fn find_contradiction(&self, evidence: &[Evidence], map_version: u64) -> Result<Option<String>> {
        let (shard, ledger, last_job) = (self.shard.id, &self.shard.ledger, self.get_last_job()?);
        let proof = evidence.iter().find(|evidence| {
            let Evidence { witness, last_job: witnessed_job, .. } = **evidence;
            let is_lost = |exchange: &Exchange| {
                exchange.last_consumed.is_some_and(|sequence| ledger.has_lost_outbound(witness, sequence))
                    || exchange.last_acknowledged.is_some_and(|sequence| ledger.has_lost_inbound(witness, sequence))
            };
            evidence.get_exchange(shard).is_some_and(is_lost)
                || (shard == ShardId::METADATA && witnessed_job > last_job)
        });
        Ok(proof.map(|proof| format!("{proof:?}")).or_else(|| self.find_lost_map(map_version)))
    }

    /// Shards consume transfers in any order, so one that has the last acknowledged transfer may have lost an earlier one.
    /// The replica must be a caught-up leader.
    pub(super) fn find_lost_earlier_transfer(
        &self,
        evidence: &[Evidence],
        overtaken: &BTreeSet<OvertakenTransfer>,
    ) -> Option<String> {
        let (audited, ledger) = (self.shard.id, &self.shard.ledger);
        evidence.iter().find_map(|evidence| {
            let (witness, last_sequence) = (evidence.witness, evidence.get_exchange(audited)?.last_acknowledged?);
            let first_sequence = Incarnation::from_number(last_sequence).max(ledger.incarnation).get_first_number();
            let sequence = (ledger.iter_unconsumed(witness, first_sequence..last_sequence))
                .find(|&sequence| !overtaken.contains(&OvertakenTransfer { witness, audited, sequence }))?;
            Some(format!("shard {witness} has the acknowledgement of its transfer {sequence}"))
        })
    }

    /// The replica must be a caught-up leader, because a follower can publish a map before the leader applies it.
    pub(super) fn find_lost_map(&self, map_version: u64) -> Option<String> {
        let is_lost = self.shard.id == ShardId::METADATA
            && map_version > self.shard.ledger.map.as_ref().map_or(0, |map| map.version);
        is_lost.then(|| format!("version {map_version} of the cluster map"))
    }
}
