//! Asks all other shards whether a marked shard (see `raft::mark`) has lost committed entries.
//!
//! They may know: they have consumed transfers that it no longer remembers sending, or have acknowledgements for
//! transfers that it no longer remembers consuming. A timeout is never evidence, so a marked shard serves only once
//!
//! 1. the current leader of every shard, or a quorum of a stalled one and all nodes but one (`stall`), has answered, and no
//!    answer contradicts it;
//! 2. every other marked shard has passed step 1, because shards on the same disks roll back together, and only some of
//!    them may be contradicted;
//! 3. if it has lost a disk, a data shard that has not is among those that answered;
//! 4. no disk that is a copy or lost is beside another, or beside an uncertain one, because a write that stays in one shard leaves no evidence;
//! 5. no two of its disks lack a watermark (`raft::watermarks`).
//!
//! Otherwise it waits for `meshvm cluster accept-disks` or `meshvm cluster recover`. One round serves all shards that a
//! node leads, and one answer covers many replicas of a node, so the traffic follows the node count.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{AcceptanceError, AuditState, DiskAcceptance, NodeId, RequestError, Response, ShardId};

use super::round::Round;
use super::stall::{LEADER_POLL_INTERVAL, poll_stalled_shards, resume_audits};
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::raft::RaftServices;
use crate::replica::{Audit, Replica};
use crate::wire::{AuditResponse, Body, WatermarkQuery};

/// The pairs of an audited shard and a witness in one response. This bounds its size, and the delay of heartbeats.
const PAIR_COUNT_MAX: usize = 1 << 16;

type Replicas = BTreeMap<ShardId, Replica>;

#[derive(Default)]
pub(crate) struct Auditor {
    round: Option<Round>,
    next_poll_time: Timestamp,
}

impl Auditor {
    pub(crate) fn tick(
        &mut self,
        replicas: &mut Replicas,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        if context.now >= self.next_poll_time {
            self.next_poll_time = context.now + LEADER_POLL_INTERVAL;
            poll_stalled_shards(replicas, context);
        }
        // A node without replicas is in no round, but it passes its map on. So this check also runs while the shard serves.
        if let Some(replica) = replicas.get_mut(&ShardId::METADATA) {
            replica.check_map_version(context.map.version, raft_services, context);
        }
        let mut shards = Vec::new();
        for (&shard, replica) in replicas.iter_mut() {
            drop_outdated_audit(replica);
            if replica.needs_audit() && replica.audit.is_none() {
                let (epoch, generation) = (replica.group.epoch(), replica.group.get_mark().generation);
                replica.audit =
                    Some(Audit { epoch, generation, leaderless_shards: None, state: AuditState::AwaitingLeader });
                // The answers so far say nothing about this shard.
                self.round = None;
            }
            if replica.update_stall(context)? {
                self.round = None;
            }
            shards.extend((replica.audit.is_some() || replica.has_unverified_stall()).then_some(shard));
        }
        if shards.is_empty() {
            self.round = None;
            return Ok(());
        }
        self.round.take_if(|round| round.last_shard != context.map.all_shards().last());
        let round = self.round.get_or_insert_with(|| Round::new(context.draw_random(), &context.map));
        for (node, first_witness) in round.poll_recipients(context) {
            let epochs = shards.iter().map(|shard| replicas[shard].audit.as_ref().map(|audit| audit.epoch)).collect();
            context
                .send(node, Body::AuditRequest { nonce: round.nonce, shards: shards.clone(), epochs, first_witness });
        }
        if round.get_awaited_shards().is_empty() {
            let leaders = replicas.values().filter(|replica| replica.audit.is_some());
            for voter in leaders.flat_map(|replica| replica.group.list_voter_sets()).flatten() {
                round.rollback_check.poll_voter(voter, round.nonce, raft_services, context);
            }
        }
        if round.is_compared() && replicas.values().any(Replica::has_unverified_stall) {
            round.rollback_check.poll_voter(context.node, round.nonce, raft_services, context);
        }
        for replica in replicas.values_mut() {
            replica.advance_stall(round, context);
            advance_audit(replica, round, context);
        }
        Ok(())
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
        replicas: &mut Replicas,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        let led_shards = evidence.iter().filter_map(|evidence| evidence.leader.map(|_| evidence.witness));
        resume_audits(&Vec::from_iter(led_shards), replicas, raft_services, context);
        let Some(round) = self.round.as_mut().filter(|round| round.nonce == nonce) else { return Ok(()) };
        for replica in replicas.values_mut() {
            if (replica.get_audit().is_some() || replica.has_unverified_stall())
                && let Some(proof) = replica.find_contradiction(&evidence, map_version, &context.map)?
            {
                match replica.stall.as_mut().filter(|_| replica.group.is_rejoining()) {
                    Some(stall) => stall.is_contradicted = true,
                    None => replica.report_regression(&proof, raft_services, context),
                }
            }
            // A replica that is contradicted, or that misses an answer, leaves the round.
            drop_outdated_audit(replica);
        }
        round.rollback_check.add_watermarks(watermarks);
        round.answered_nodes.insert(sender);
        evidence.iter().for_each(|evidence| round.add_evidence(sender, evidence));
        if let Some(next_witness) = next_witness {
            round.advance_cursor(sender, first_witness, next_witness);
        }
        Ok(())
    }
}

fn drop_outdated_audit(replica: &mut Replica) {
    if replica.get_audit().is_none() {
        replica.audit = None;
    }
}

fn advance_audit(replica: &mut Replica, round: &Round, context: &mut Context) {
    let mark = replica.group.get_mark();
    let (Some(audit), awaited) = (&mut replica.audit, round.get_awaited_shards()) else { return };
    if round.is_compared() {
        audit.leaderless_shards = Some(round.leaderless_shards.clone());
    }
    let voter_sets = replica.group.list_voter_sets();
    let get_verdict = |node: &NodeId| round.rollback_check.is_rolled_back(*node);
    let count_old_disks = |voters: &[NodeId]| voters.iter().filter(|node| get_verdict(node) == Some(true)).count();
    let old_count = voter_sets.iter().map(|voters| count_old_disks(voters)).max().unwrap_or(0);
    let find_wait = |shards: &BTreeSet<ShardId>| {
        shards.first().map(|&first_shard| AuditState::AwaitingShards { first_shard, shard_count: shards.len() })
    };
    // The operator decides only once all leaders have answered, because `accept_disks` ends the audit.
    let ask_operator = |state| find_wait(&round.leaderless_shards).unwrap_or(state);
    let target = context.map.resharding.plan.map(|plan| plan.target);
    let has_leaderless_target =
        target.is_some_and(|target| round.leaderless_shards.iter().any(|&shard| target.has_shard(shard)));
    if round.last_incarnation > replica.shard.ledger.incarnation {
        // A recovery discards evidence.
        audit.state = AuditState::AwaitingRecovery;
    } else if let Some(state) = find_wait(awaited) {
        audit.state = state;
    } else if let Some(state) = find_wait(&round.leaderless_shards)
        && (!round.has_heard_enough_nodes(&context.map)
            || round.count_outside_peers(voter_sets.as_flattened(), &context.map)
                < context.config.outside_peer_count_min)
    {
        audit.state = state;
    } else if old_count >= 2 {
        audit.state = ask_operator(AuditState::RolledBack);
    } else if voter_sets.iter().flatten().any(|node| get_verdict(node).is_none()) {
        audit.state = AuditState::AwaitingShards { first_shard: replica.shard.id, shard_count: 1 };
    } else if let Some(state) = find_wait(&round.leaderless_shards).filter(|_| has_leaderless_target) {
        // A cancellation deletes such a shard, and a deferred comparison with it would never end.
        audit.state = state;
    } else if mark.has_unconfirmed_copies() || (mark.has_unconfirmed_loss() && !round.has_intact_witness) {
        audit.state = ask_operator(AuditState::AwaitingOperator);
    } else if replica.defer_comparisons(&round.leaderless_shards) {
        let stalled_shard_count = round.leaderless_shards.len();
        tracing::info!(shard = %replica.shard.id, stalled_shard_count, "the other shards have confirmed the disks");
        context.counters.shards_confirmed += 1;
        context.counters.shards_confirmed_provisionally += u64::from(stalled_shard_count > 0);
        replica.group.confirm_mark();
    }
}

impl AuditResponse {
    /// After the last replica, the evidence continues with the first.
    pub(crate) fn new(
        nonce: u64,
        audited_shards: &[ShardId],
        led_shards: &[ShardId],
        first_witness: ShardId,
        replicas: &Replicas,
        raft_services: &RaftServices,
        context: &Context,
    ) -> Self {
        let mut witnesses = replicas.range(first_witness..).chain(replicas.range(..first_witness));
        let witness_count = PAIR_COUNT_MAX.div_ceil(audited_shards.len().max(1));
        let evidence = witnesses
            .by_ref()
            .take(witness_count)
            .map(|(_, replica)| replica.collect_evidence(audited_shards, led_shards));
        let (evidence, next_witness) = (evidence.collect(), witnesses.next().map(|(&shard, _)| shard));
        let watermarks = raft_services.watermarks.table.clone();
        let map_version = context.get_witnessed_map_version();
        Self { nonce, first_witness, map_version, evidence, watermarks, next_witness }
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
            replica.defer_comparisons(&BTreeSet::new());
            replica.group.confirm_mark();
        }
    }
    Response::Done
}
