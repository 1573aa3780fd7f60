//! Whether a replica may serve, or waits for the audit of its shard (see `recovery`).

use meshvm_protocol::{AuditState, ClusterResponse, Epoch, JobNumber, Receipt, RequestError, Response};

use super::Replica;
use crate::context::Context;
use crate::error::create_busy_error;
use crate::raft::RaftServices;
use crate::state::ControlEntry;

/// Bounds the work of one request. A client has one receipt per epoch.
const RECEIPT_COUNT_MAX: usize = 1024;

/// A leader's part in its node's round.
#[derive(Clone, Copy)]
pub(crate) struct Audit {
    pub epoch: Epoch,
    pub generation: u32,
    /// Step 1 is complete.
    pub is_compared: bool,
    pub state: AuditState,
}

impl Replica {
    pub(crate) fn needs_audit(&self) -> bool {
        self.group.get_mark().is_unconfirmed() && self.can_report_regression()
    }

    /// Returns `None` unless the replica has been waiting, in one epoch and generation, since the round began.
    pub(crate) fn get_audit(&self) -> Option<Audit> {
        let key = (self.group.epoch(), self.group.get_mark().generation);
        self.audit.filter(|audit| self.needs_audit() && (audit.epoch, audit.generation) == key)
    }

    pub(crate) fn get_audit_state(&self) -> Option<AuditState> {
        if self.shard.ledger.has_regressed {
            return Some(AuditState::Contradicted);
        }
        let state = self.get_audit().map_or(AuditState::AwaitingLeader, |audit| audit.state);
        self.group.get_mark().is_unconfirmed().then_some(state)
    }

    /// Marks the shard again if a leader of cluster version 4 has confirmed it without the leaders of all other shards. The replica
    /// must be a caught-up leader.
    pub(super) fn resume_deferred_audit(&mut self, raft_services: &RaftServices, context: &mut Context) {
        if self.get_audit_state().is_none() && !self.shard.ledger.deferred_comparisons.is_empty() {
            tracing::warn!(shard = %self.shard.id, "an earlier audit has not heard all shards; repeating it");
            self.group.raise_mark();
            self.check_leadership(raft_services, context);
        }
    }

    /// The replica must have an audit. If the entry that ends the deferred comparisons is lost, the audit is repeated.
    pub(crate) fn confirm_disks(&mut self) {
        if !self.shard.ledger.deferred_comparisons.is_empty() {
            self.group.propose(ControlEntry::DeferComparisons(Default::default()).encode());
        }
        self.group.confirm_mark();
    }

    pub(crate) fn can_report_regression(&self) -> bool {
        self.is_caught_up_leader() && self.group.can_propose() && !self.shard.ledger.has_regressed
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

#[test]
fn transfer_that_waits_for_a_deferred_comparison_hides_no_lost_one() {
    let (destination, mut ledger) = (meshvm_protocol::ShardId(2), crate::state::Ledger::default());
    ledger.outbox = std::collections::BTreeMap::from([(destination, (5, Vec::new()))]).into();
    assert!(!ledger.has_lost_outbound(destination, 4));
    ledger.deferred_comparisons.insert(destination, 4);
    assert!(ledger.has_lost_outbound(destination, 4) && !ledger.has_lost_outbound(destination, 3));
}
