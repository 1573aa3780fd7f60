//! Audits beside a shard that has no leader, because two of its replicas have restarted and the third is missing.
//! journal/decisions/stalled-witnesses.md numbers the rules, and has a counterexample for each.
//!
//! Those two answer from their whole logs, and take part in their nodes' rounds like leaders. An audited shard then logs that it
//! has not heard this shard's leader, and serves. But the missing disk may have evidence that they lack. So the audited shard
//! exchanges no offer with this one, and marks itself again as soon as it has a leader.
//!
//! Only one node may be missing, and every other member must have answered. Two could be a quorum that the others have forgotten.
//! Nor may the missing node be the only one outside the audited shard that gets the watermarks of its voters.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::ShardId;

use super::round::Round;
use crate::context::Context;
use crate::error::Result;
use crate::leader::AssignedJobs;
use crate::raft::RaftServices;
use crate::replica::{Replica, Stall};
use crate::state::ControlEntry;
use crate::wire::Body;

/// A marked leader asks all shards by itself, so only one that the operator has accepted waits for this.
pub(super) const LEADER_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Replica {
    /// Returns whether the replica begins to answer for its shard.
    pub(super) fn update_stall(&mut self, context: &Context) -> Result<bool> {
        let Some(voters) = self.group.list_stalled_voters(context) else {
            (self.stall_start, self.stall) = (None, None);
            return Ok(false);
        };
        let has_waited = context.now - *self.stall_start.get_or_insert(context.now) >= context.config.stall_delay;
        let awaited_nodes = self.group.list_awaited_nodes(context);
        let is_unchanged = |stall: &Stall| stall.voters == voters && stall.awaited_nodes == awaited_nodes;
        if !has_waited || self.stall.as_deref().is_some_and(is_unchanged) {
            return Ok(false);
        }
        let shard = self.group.entries().apply_to_copy(&self.shard)?;
        let assigned_jobs = AssignedJobs::read(&shard)?;
        let (ledger, is_current, is_contradicted) = (shard.ledger, false, false);
        self.stall =
            Some(Box::new(Stall { voters, awaited_nodes, ledger, assigned_jobs, is_current, is_contradicted }));
        Ok(true)
    }

    /// Whether the replica answers for its shard, and its own comparison is not complete.
    pub(super) fn has_unverified_stall(&self) -> bool {
        self.get_stall().is_some_and(|stall| !stall.is_current)
    }

    pub(super) fn advance_stall(&mut self, round: &Round, context: &Context) {
        if let Some(stall) = self.stall.as_mut().filter(|stall| !stall.ledger.has_regressed) {
            stall.is_current |= round.is_compared()
                && round.has_heard_enough_nodes(&context.map)
                && round.rollback_check.is_rolled_back(context.node) == Some(false);
        }
    }

    /// Returns whether the shard may be confirmed without the leaders of `shards`. The confirmation could outlast an entry that is
    /// not committed, so another round follows that entry. The loss of one that only removes shards just repeats the audit.
    pub(super) fn defer_comparisons(&mut self, shards: &BTreeSet<ShardId>) -> bool {
        let logged_shards = BTreeSet::from_iter(self.shard.ledger.deferred_comparisons.keys().copied());
        if *shards != logged_shards {
            self.group.propose(ControlEntry::DeferComparisons(shards.clone()).encode());
        }
        shards.is_subset(&logged_shards)
    }
}

/// Asks for the leaders of the shards that the serving ones among `replicas` have not heard.
pub(super) fn poll_stalled_shards(replicas: &BTreeMap<ShardId, Replica>, context: &mut Context) {
    let leaders = replicas.values().filter(|replica| replica.leader.is_some());
    let shards = leaders.flat_map(|replica| replica.shard.ledger.deferred_comparisons.keys());
    let nodes = shards
        .filter(|&&shard| context.map.has_shard(shard))
        .flat_map(|&shard| context.map.get_replica_set(shard).iter_nodes());
    for node in BTreeSet::from_iter(nodes) {
        let (nonce, shards, epochs) = Default::default();
        context.send(node, Body::AuditRequest { nonce, shards, epochs, first_witness: ShardId::METADATA });
    }
}

/// Marks each serving shard that has deferred its comparison with one of `led_shards`, which have a leader again.
pub(crate) fn resume_audits(
    led_shards: &[ShardId],
    replicas: &mut BTreeMap<ShardId, Replica>,
    raft_services: &RaftServices,
    context: &mut Context,
) {
    for replica in replicas.values_mut().filter(|replica| replica.leader.is_some()) {
        if replica.shard.ledger.deferred_comparisons.keys().any(|shard| led_shards.contains(shard)) {
            tracing::info!(shard = %replica.shard.id, "a stalled shard has a leader again; repeating the audit");
            replica.group.raise_mark();
            replica.check_leadership(raft_services, context);
        }
    }
}
