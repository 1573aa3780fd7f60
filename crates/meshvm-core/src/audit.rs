//! Asks other shards whether this one has lost committed entries.
//!
//! After two replicas have restarted together, both disks could be old copies, and the third may never have had what
//! they lost. Other shards may know: they have consumed transfers that this shard no longer remembers sending, or have
//! acknowledgements for transfers that it no longer remembers consuming. So its next leader asks before it serves.
//!
//! No evidence proves nothing, so the leader does not wait long for a silent node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::{Epoch, JobNumber, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::message::{Body, GroupMessage};
use crate::replica::Replica;
use crate::state::{ControlEntry, Shard};

const TIMEOUT: Duration = Duration::from_secs(1);
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// In a larger cluster, a leader asks this many nodes with consecutive ids, from a random one on.
const NODE_COUNT_MAX: usize = 32;

/// What one replica has applied about the audited shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Evidence {
    witness: ShardId,
    /// The audited shard has sent the witness a transfer with this sequence number.
    last_consumed: Option<u64>,
    /// The audited shard has acknowledged the witness's transfer with this sequence number.
    last_acknowledged: Option<u64>,
    last_job: JobNumber,
    /// The metadata shard has committed the map of this version.
    map_version: u64,
}

impl Evidence {
    pub(crate) fn collect(witness: &Shard, audited: ShardId, context: &Context) -> Self {
        Self {
            witness: witness.id,
            last_consumed: witness.ledger.get_last_consumed(audited),
            last_acknowledged: witness.ledger.get_last_acknowledged(audited),
            last_job: witness.ledger.last_job,
            map_version: context.map.version,
        }
    }
}

struct Round {
    epoch: Epoch,
    silent_nodes: BTreeSet<NodeId>,
    next_request: Timestamp,
    deadline: Timestamp,
}

pub(crate) struct Audit {
    /// Whether this replica has started, and which others have, since a serving leader had all of them as followers.
    has_started: bool,
    started_peers: BTreeSet<NodeId>,
    /// The nonce of each peer's last start, so that repeated queries count once.
    peer_nonces: BTreeMap<NodeId, u64>,
    round: Option<Round>,
}

impl Default for Audit {
    fn default() -> Self {
        Self { has_started: true, started_peers: BTreeSet::new(), peer_nonces: BTreeMap::new(), round: None }
    }
}

impl Audit {
    pub(crate) fn is_pending(&self) -> bool {
        usize::from(self.has_started) + self.started_peers.len() >= 2
    }

    pub(crate) fn clear(&mut self) {
        (self.has_started, self.started_peers, self.round) = Default::default();
    }

    pub(crate) fn observe_message(&mut self, sender: NodeId, message: &GroupMessage, own_epoch: Epoch) {
        match *message {
            GroupMessage::RejoinQuery { nonce, is_voter: true }
                if self.peer_nonces.insert(sender, nonce) != Some(nonce) =>
            {
                self.started_peers.insert(sender);
            }
            GroupMessage::Heartbeat { epoch, replicated_index: 1.., .. } if epoch == own_epoch => self.clear(),
            _ => {}
        }
    }
}

impl Replica {
    /// The replica must be a settled leader.
    pub(crate) fn advance_audit(&mut self, context: &mut Context) {
        if !self.audit.is_pending() {
            return;
        }
        let (epoch, now) = (self.group.epoch(), context.now);
        self.audit.round.take_if(|round| round.epoch != epoch);
        let round = self.audit.round.get_or_insert_with(|| {
            let first_index = context.draw_random() as usize % context.map.members.len();
            let members = context.map.members.keys().copied().cycle().skip(first_index);
            let members = members.take(NODE_COUNT_MAX.min(context.map.members.len()));
            let silent_nodes = members.filter(|node| !context.map.dead_nodes.contains(node)).collect();
            Round { epoch, silent_nodes, next_request: now, deadline: now + TIMEOUT }
        });
        if round.silent_nodes.is_empty() || now >= round.deadline {
            self.audit.clear();
        } else if now >= round.next_request {
            round.next_request = now + RESEND_INTERVAL;
            round.silent_nodes.iter().for_each(|&node| context.send(node, Body::AuditRequest(self.shard.id)));
        }
    }

    /// A deposed leader may see evidence of its successor's work, but cannot commit its verdict.
    pub(crate) fn handle_evidence(
        &mut self,
        sender: NodeId,
        evidence: &[Evidence],
        context: &mut Context,
    ) -> Result<()> {
        let has_complete_state = self.group.can_propose() && self.shard.applied.epoch == self.group.epoch();
        if !has_complete_state || self.shard.ledger.has_regressed {
            return Ok(());
        }
        if let Some(round) = &mut self.audit.round {
            round.silent_nodes.remove(&sender);
        }
        // A leader applies an entry before anything that depends on it leaves the shard.
        let (ledger, last_job) = (&self.shard.ledger, self.get_last_job()?);
        // But a follower publishes a map when it applies it, which can be before the leader does.
        let map_version = self.is_settled_leader().then(|| ledger.map.as_ref().map_or(0, |map| map.version));
        let lacks_metadata = |evidence: &Evidence| {
            evidence.last_job > last_job || map_version.is_some_and(|version| evidence.map_version > version)
        };
        let proof = evidence.iter().find(|evidence| {
            evidence.last_consumed.is_some_and(|sequence| ledger.has_lost_outbound(evidence.witness, sequence))
                || evidence
                    .last_acknowledged
                    .is_some_and(|sequence| ledger.has_lost_inbound(evidence.witness, sequence))
                || (self.shard.id == ShardId::METADATA && lacks_metadata(evidence))
        });
        if let Some(proof) = proof {
            tracing::error!(shard = %self.shard.id, ?proof, "another shard knows of entries that this one lacks");
            context.counters.regressions_detected += 1;
            self.dismiss_leader(context);
            self.group.propose(ControlEntry::Regression.encode());
        }
        Ok(())
    }
}
