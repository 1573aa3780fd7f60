//! Asks all other shards whether a marked shard (see `raft::mark`) has lost committed entries.
//!
//! They may know: they have consumed transfers that it no longer remembers sending, or have acknowledgements for
//! transfers that it no longer remembers consuming. A timeout is never evidence, so a marked shard serves only once
//!
//! 1. the current leader of every shard has answered, and no answer contradicts it;
//! 2. every other marked shard has passed step 1, because shards on the same disks roll back together, and only some of
//!    them may be contradicted;
//! 3. if it has lost a disk, a data shard that has not is among those that answered;
//! 4. no disk that is a copy or lost is beside another, or beside an uncertain one, because a write that stays in one shard leaves no evidence;
//! 5. no two of its disks lack a watermark (`raft::watermarks`).
//!
//! Otherwise it waits for `meshvm cluster accept-disks` or `meshvm cluster recover`. One round serves all shards that a
//! node leads, and one answer covers many replicas of a node, so the traffic follows the node count.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{
    AcceptanceError, AuditState, CLUSTER_VERSION_5, DiskAcceptance, NodeId, RequestError, Response, ShardId,
};

use super::round::Round;
use crate::context::Context;
use crate::error::Result;
use crate::raft::RaftServices;
use crate::replica::{Audit, Replica};
use crate::wire::{AuditResponse, Body, Evidence, OvertakenTransfer, WatermarkQuery};

/// The pairs of an audited shard and a witness in one response. This bounds its size, and the delay of heartbeats.
const PAIR_COUNT_MAX: usize = 1 << 16;

type Replicas = BTreeMap<ShardId, Replica>;

#[derive(Default)]
pub(crate) struct Auditor {
    round: Option<Round>,
}

impl Auditor {
    pub(crate) fn tick(&mut self, replicas: &mut Replicas, raft_services: &RaftServices, context: &mut Context) {
        // A node without replicas is in no round, but it passes its map on. So this check also runs while the shard serves.
        if let Some(replica) = replicas.get_mut(&ShardId::METADATA).filter(|replica| replica.can_report_regression())
            && let Some(proof) = replica.find_lost_map(context.map.version)
        {
            replica.report_regression(&proof, raft_services, context);
        }
        let mut shards = Vec::new();
        for (&shard, replica) in replicas.iter_mut() {
            replica.audit = replica.get_audit();
            if replica.needs_audit() && replica.audit.is_none() {
                let (epoch, generation) = (replica.group.epoch(), replica.group.get_mark().generation);
                replica.audit =
                    Some(Audit { epoch, generation, is_compared: false, state: AuditState::AwaitingLeader });
                // The answers so far say nothing about this shard.
                self.round = None;
            }
            shards.extend(replica.audit.map(|_| shard));
        }
        if shards.is_empty() {
            self.round = None;
            return;
        }
        let round = self.round.get_or_insert_with(|| Round::new(context));
        for (node, first_witness) in round.poll_recipients(context) {
            let epochs = shards.iter().map(|shard| Some(replicas[shard].group.epoch())).collect();
            context
                .send(node, Body::AuditRequest { nonce: round.nonce, shards: shards.clone(), epochs, first_witness });
        }
        if round.get_awaited_shards().is_empty() {
            for voter in shards.iter().flat_map(|shard| replicas[shard].group.list_voter_sets()).flatten() {
                round.rollback_check.poll_voter(voter, round.nonce, raft_services, context);
            }
        }
        replicas.values_mut().for_each(|replica| advance_audit(replica, round, context));
    }

    pub(crate) fn record_verdict(&mut self, sender: NodeId, query: &WatermarkQuery, is_rolled_back: bool) {
        if let Some(round) = self.round.as_mut().filter(|round| round.nonce == query.nonce) {
            round.rollback_check.record_verdict(sender, query, is_rolled_back);
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        sender: NodeId,
        AuditResponse { nonce, first_witness, map_version, evidence, watermarks, next_witness }: AuditResponse,
        overtaken: Option<BTreeSet<OvertakenTransfer>>,
        replicas: &mut Replicas,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        let Some(round) = self.round.as_mut().filter(|round| round.nonce == nonce) else { return Ok(()) };
        for replica in replicas.values_mut() {
            if replica.get_audit().is_some()
                && let Some(proof) = (replica.find_contradiction(&evidence, map_version)?)
                    .or_else(|| replica.find_lost_earlier_transfer(&evidence, overtaken.as_ref()?))
            {
                replica.report_regression(&proof, raft_services, context);
            }
            // A replica that is contradicted, or that misses an answer, leaves the round.
            replica.audit = replica.get_audit();
        }
        round.rollback_check.add_watermarks(watermarks);
        evidence.iter().for_each(|evidence| round.add_evidence(sender, evidence));
        if let Some(next_witness) = next_witness {
            round.advance_cursor(sender, first_witness, next_witness);
        }
        Ok(())
    }
}

fn advance_audit(replica: &mut Replica, round: &Round, context: &mut Context) {
    let mark = replica.group.get_mark();
    let (Some(audit), awaited) = (&mut replica.audit, round.get_awaited_shards()) else { return };
    audit.is_compared |= round.is_compared();
    let voter_sets = replica.group.list_voter_sets();
    let get_verdict = |node: &NodeId| round.rollback_check.is_rolled_back(*node);
    let count_old_disks = |voters: &[NodeId]| voters.iter().filter(|node| get_verdict(node) == Some(true)).count();
    let old_count = voter_sets.iter().map(|voters| count_old_disks(voters)).max().unwrap_or(0);
    if round.last_incarnation > replica.shard.ledger.incarnation {
        // A recovery discards evidence.
        audit.state = AuditState::AwaitingRecovery;
    } else if let Some(&first_shard) = awaited.first() {
        audit.state = AuditState::AwaitingShards { first_shard, shard_count: awaited.len() };
    } else if old_count >= 2 {
        audit.state = AuditState::RolledBack;
    } else if voter_sets.iter().flatten().any(|node| get_verdict(node).is_none()) {
        audit.state = AuditState::AwaitingShards { first_shard: replica.shard.id, shard_count: 1 };
    } else if mark.has_unconfirmed_copies() || (mark.has_unconfirmed_loss() && !round.has_intact_witness) {
        audit.state = AuditState::AwaitingOperator;
    } else {
        tracing::info!(shard = %replica.shard.id, "the other shards have confirmed the disks");
        context.counters.shards_confirmed += 1;
        replica.confirm_disks();
    }
}

impl AuditResponse {
    /// After the last replica, the evidence continues with the first.
    pub(crate) fn new(
        nonce: u64,
        audited_shards: &[ShardId],
        first_witness: ShardId,
        replicas: &Replicas,
        raft_services: &RaftServices,
        context: &Context,
    ) -> Self {
        let mut witnesses = replicas.range(first_witness..).chain(replicas.range(..first_witness));
        let witness_count = PAIR_COUNT_MAX.div_ceil(audited_shards.len().max(1));
        let evidence = witnesses.by_ref().take(witness_count).map(|(_, replica)| {
            replica.collect_evidence(audited_shards, replica.get_audit().is_some_and(|audit| audit.is_compared))
        });
        let (evidence, next_witness) = (evidence.collect(), witnesses.next().map(|(&shard, _)| shard));
        let watermarks = raft_services.watermarks.table.clone();
        Self { nonce, first_witness, map_version: context.map.version, evidence, watermarks, next_witness }
    }

    pub(crate) fn into_body(self, replicas: &Replicas, context: &Context) -> Body {
        if context.cluster_version < CLUSTER_VERSION_5 {
            return Body::AuditResponse(self);
        }
        let list_overtaken = |evidence: &Evidence| replicas[&evidence.witness].list_overtaken_transfers(evidence);
        let overtaken = self.evidence.iter().flat_map(list_overtaken).collect();
        Body::AuditResponseWithGaps(self, overtaken)
    }
}

/// A delayed request changes nothing, because a later restart has another `boot_id` or raises the generation.
pub(crate) fn accept_disks(
    request: DiskAcceptance,
    replicas: &mut Replicas,
    raft_services: &RaftServices,
    context: &mut Context,
) -> Response {
    if request.boot_id != context.boot_id {
        return Response::Done;
    }
    let is_uncertain = |shard| replicas.get(shard).is_some_and(|replica| replica.group.has_uncertain_tail());
    if let Some((shard, absent_nodes)) = request.rejoining_shards.iter().find(|(shard, _)| is_uncertain(shard))
        && !request.accepts_uncertain_tails
    {
        let error =
            AcceptanceError::UncertainTail { shard: *shard, node: context.node, absent_nodes: absent_nodes.clone() };
        return Response::Error(RequestError::Invalid(error.to_string()));
    }
    for (shard, id) in request.pins {
        if let Some(replica) = replicas.get_mut(&shard) {
            replica.group.force_release(id, raft_services, context);
        }
    }
    for (shard, absent_nodes) in request.rejoining_shards {
        if let Some(replica) = replicas.get_mut(&shard) {
            replica.group.rejoin_without(&absent_nodes, context);
        }
    }
    for (shard, generation) in request.shards {
        if let Some(replica) = replicas.get_mut(&shard)
            && replica.get_audit().is_some_and(|audit| audit.generation == generation)
        {
            tracing::warn!(%shard, "the operator has accepted the disks");
            context.counters.shards_accepted += 1;
            replica.confirm_disks();
        }
    }
    Response::Done
}
