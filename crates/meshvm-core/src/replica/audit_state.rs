//! Whether a replica may serve, or waits for the audit of its shard (see `recovery`).

use std::collections::BTreeSet;

use meshvm_protocol::{
    AuditState, ClusterMap, ClusterResponse, Epoch, JobNumber, NodeId, Receipt, RequestError, Response, ShardId,
};

use super::Replica;
use crate::context::Context;
use crate::error::create_busy_error;
use crate::leader::AssignedJobs;
use crate::raft::RaftServices;
use crate::state::{ControlEntry, Ledger};

/// Bounds the work of one request. A client has one receipt per epoch.
const RECEIPT_COUNT_MAX: usize = 1024;

/// A leader's part in its node's round.
pub(crate) struct Audit {
    pub epoch: Epoch,
    pub generation: u32,
    /// Once step 1 is complete, the shards for which only their stalled replicas have answered.
    pub leaderless_shards: Option<BTreeSet<ShardId>>,
    pub state: AuditState,
}

/// The part of a replica that answers for a stalled shard (see `recovery::stall`).
pub(crate) struct Stall {
    pub voters: BTreeSet<NodeId>,
    pub awaited_nodes: Vec<NodeId>,
    /// These two include the whole log.
    pub ledger: Ledger,
    pub assigned_jobs: AssignedJobs,
    pub is_current: bool,
    pub is_contradicted: bool,
}

impl Replica {
    pub(crate) fn needs_audit(&self) -> bool {
        self.group.get_mark().is_unconfirmed() && self.can_report_regression()
    }

    /// Returns `None` unless the replica has been waiting, in one epoch and generation, since the round began.
    pub(crate) fn get_audit(&self) -> Option<&Audit> {
        let key = (self.group.epoch(), self.group.get_mark().generation);
        self.audit.as_ref().filter(|audit| self.needs_audit() && (audit.epoch, audit.generation) == key)
    }

    /// The log does not change during a rejoin.
    pub(crate) fn get_stall(&self) -> Option<&Stall> {
        self.stall.as_deref().filter(|_| self.group.is_rejoining())
    }

    pub(crate) fn get_audit_state(&self) -> Option<AuditState> {
        if self.shard.ledger.has_regressed {
            return Some(AuditState::Contradicted);
        }
        let state = self.get_audit().map_or(AuditState::AwaitingLeader, |audit| audit.state);
        self.group.get_mark().is_unconfirmed().then_some(state)
    }

    pub(crate) fn can_report_regression(&self) -> bool {
        self.is_caught_up_leader() && self.group.can_propose() && !self.shard.ledger.has_regressed
    }

    pub(crate) fn get_evidence_ledger(&self) -> &Ledger {
        self.get_stall().map_or(&self.shard.ledger, |stall| &stall.ledger)
    }

    /// The replica must be a caught-up leader, because a follower can publish a map before the leader applies it.
    /// After a recovery, the node's `own_map` may still be the earlier one, whose skips no longer count.
    pub(crate) fn find_lost_map(&self, map_version: u64, own_map: &ClusterMap) -> Option<String> {
        let last_version = self.get_evidence_ledger().map.as_ref().map_or(0, |map| map.version);
        let is_skipped = own_map.version == last_version && own_map.has_skipped_version(map_version);
        let is_lost = self.shard.id == ShardId::METADATA && (map_version > last_version || is_skipped);
        is_lost.then(|| format!("version {map_version} of the cluster map"))
    }

    /// Stalls the metadata shard if some node's `map_version` proves a loss.
    pub(crate) fn check_map_version(&mut self, map_version: u64, raft_services: &RaftServices, context: &mut Context) {
        if self.can_report_regression()
            && let Some(proof) = self.find_lost_map(map_version, &context.map)
        {
            self.report_regression(&proof, raft_services, context);
        }
    }

    /// Only a shard that was marked can have lost entries. A recovery or a deletion removes results on purpose.
    pub(crate) fn report_lost_results(&mut self, job: JobNumber, raft_services: &RaftServices, context: &mut Context) {
        let ledger = &self.shard.ledger;
        let is_explained = ledger.is_abandoned(job) || ledger.job_flags.is_closed(job);
        let is_serving = self.leader.is_some() && self.group.can_propose();
        if is_serving && self.group.get_mark().generation > 0 && !is_explained {
            self.report_regression(&format!("a client has other results of {job:?}"), raft_services, context);
        }
    }

    pub(crate) fn verify_receipts(
        &mut self,
        receipts: &[Receipt],
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Response {
        let is_lost = |&&receipt: &&Receipt| self.shard.has_lost_entry(receipt, &context.receipt_key, context.founding);
        let (shard, is_serving) = (self.shard.id, self.leader.is_some() && self.group.can_propose());
        match receipts.iter().take(RECEIPT_COUNT_MAX).find(is_lost) {
            Some(_) if self.shard.ledger.has_regressed => Response::Cluster(ClusterResponse::EntryLost),
            Some(Receipt { epoch, index, .. }) if is_serving => {
                self.report_regression(&format!("a client has entry {index} of epoch {epoch}"), raft_services, context);
                Response::Cluster(ClusterResponse::EntryLost)
            }
            None if is_serving => Response::Done,
            _ if self.group.is_leader() => Response::Error(create_busy_error(format!("shard {shard} is not serving"))),
            _ => Response::Error(RequestError::NotLeader {
                shard,
                leader: self.group.get_leader(raft_services, context),
            }),
        }
    }

    /// A deposed leader may see evidence of its successor's work, but cannot commit its verdict.
    pub(crate) fn report_regression(&mut self, proof: &str, raft_services: &RaftServices, context: &mut Context) {
        tracing::error!(shard = %self.shard.id, proof, "another node knows of entries that this leader lacks");
        context.counters.regressions_detected += 1;
        self.dismiss_leader(raft_services, context);
        self.group.propose(ControlEntry::Regression.encode());
    }
}
