//! Addresses and buffers a node's messages and responses, until a step hands them to the driver.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use meshvm_protocol::{NodeId, RequestError, Response, ShardId};

use super::Context;
use crate::io::{RequestId, Timestamp};
use crate::token::QueueKey;
use crate::wire::{
    Acknowledgement, Body, CustodyMessage, GroupMessage, Lane, MembershipMessage, PayloadId, PeerMessage, RaftKind,
    RelayHeader, Watermark,
};

/// The size at which a batch of consensus messages is closed.
const CONSENSUS_BATCH_BYTES: usize = 1 << 20;
/// A peer's `Lane::Bypass` is used for this long after a backlog.
const BYPASS_DURATION: Duration = Duration::from_secs(60);

/// The messages and their size.
type ConsensusBatch = (Vec<(ShardId, GroupMessage)>, usize);

#[derive(Default)]
struct Receipts {
    acknowledgements: Vec<Acknowledgement>,
    congested_queues: BTreeSet<QueueKey>,
}

#[derive(Default)]
pub(super) struct Outgoing {
    messages: Vec<(NodeId, PeerMessage)>,
    responses: Vec<(RequestId, Response)>,
    /// By peer and by whether they bypass entries.
    consensus_batches: BTreeMap<(NodeId, bool), ConsensusBatch>,
    /// By peer, the last time at which it had a backlog of this node's entries.
    backlog_times: BTreeMap<NodeId, Timestamp>,
    /// By custodian node. They are sent together, in one message each.
    receipts: BTreeMap<NodeId, Receipts>,
    /// Messages from this node to itself.
    local_messages: VecDeque<Body>,
    /// See `Body::Consensus`.
    is_stopping: bool,
    is_slow: bool,
    is_idle: bool,
    is_lagging: bool,
    /// For the batches of this step.
    watermark: Option<Watermark>,
}

impl Context {
    pub(crate) fn send(&mut self, node: NodeId, body: Body) {
        if node == self.node {
            self.outgoing.local_messages.push_back(body);
        } else if matches!(body.get_lane(), Lane::Consensus | Lane::Bypass)
            || matches!(body, Body::Snapshot(..) | Body::Membership(MembershipMessage::PathProbe))
        {
            // Replicas need their direct link anyway, and a detour would reorder the messages of a snapshot.
            self.outgoing.messages.push((node, body.into()));
        } else {
            self.router.send(node, body, self.get_detour_timeout(), self.now);
        }
    }

    /// Passes on a message of another node.
    pub(crate) fn forward(&mut self, header: RelayHeader, body: Body) {
        self.counters.messages_relayed += 1;
        self.router.forward(header, body, self.get_detour_timeout(), self.now);
    }

    /// Follows the delay of pongs, because a detour adds to an overload. The hop latency would include the queues of stops.
    pub(crate) fn get_detour_timeout(&self) -> Duration {
        2 * self.routes.get_timeout_min().max(2 * self.router.get_pong_delay())
    }

    /// Sends `message` to the presumed leader of `shard`, and looks for another leader if that node stays silent.
    pub(crate) fn send_to_leader(&mut self, shard: ShardId, message: CustodyMessage) {
        self.route(shard, Body::Custody(shard, message));
    }

    pub(crate) fn request_payload(&mut self, shard: ShardId, payload: PayloadId, reply_to: Option<ShardId>) {
        self.route(shard, Body::PayloadRequest { shard, reply_to, payload });
    }

    pub(crate) fn route(&mut self, shard: ShardId, body: Body) {
        if !self.has_shard(shard) {
            return;
        }
        // A `DropLink` has no answer, and a sweep makes up for its loss.
        if !matches!(body, Body::Custody(_, CustodyMessage::DropLink(_))) {
            self.watch_leader(shard);
        }
        self.send(self.get_presumed_leader(shard), body);
    }

    /// Looks for another leader of `shard` if the presumed one stays silent.
    pub(crate) fn watch_leader(&mut self, shard: ShardId) {
        if self.get_presumed_leader(shard) != self.node {
            self.routes.watch(shard, self.now);
        }
    }

    pub(crate) fn record_backlog(&mut self, node: NodeId) {
        self.outgoing.backlog_times.insert(node, self.now);
    }

    pub(crate) fn send_to_group(&mut self, node: NodeId, shard: ShardId, message: GroupMessage) {
        // A leader's heartbeats stay behind its entries, so that it is replaced if those do not arrive. So do votes,
        // because on congested links each winner would soon be replaced
        // (journal/bugs/B312-concurrent-large-entries.md).
        let may_bypass = match &message {
            GroupMessage::Raft(message, _) => message.kind == RaftKind::AppendResponse,
            GroupMessage::Heartbeat { committed, .. } => committed.is_none(),
            _ => false,
        };
        let bypasses_entries =
            may_bypass && self.outgoing.backlog_times.get(&node).is_some_and(|&time| self.now - time < BYPASS_DURATION);
        let (messages, bytes) = self.outgoing.consensus_batches.entry((node, bypasses_entries)).or_default();
        *bytes += message.estimate_bytes();
        messages.push((shard, message));
        if *bytes >= CONSENSUS_BATCH_BYTES {
            *bytes = 0;
            let messages = mem::take(messages);
            self.send(node, self.build_consensus_batch(node, bypasses_entries, messages));
        }
    }

    pub(crate) fn discard_group_messages(&mut self) {
        self.outgoing.consensus_batches.clear();
    }

    fn build_consensus_batch(
        &self,
        node: NodeId,
        bypasses_entries: bool,
        messages: Vec<(ShardId, GroupMessage)>,
    ) -> Body {
        let is_stopping = self.outgoing.is_stopping || self.outgoing.is_slow;
        Body::Consensus {
            process: self.process,
            recipient: self.get_process(node),
            map_version: self.map.version,
            recovery_lineage: self.recovery_lineage.clone(),
            is_stopping,
            is_idle: self.outgoing.is_idle,
            is_lagging: self.outgoing.is_lagging,
            watermark: self.outgoing.watermark,
            relayed_watermarks: Vec::new(),
            disk_evidence: None,
            bypasses_entries,
            messages,
        }
    }

    pub(crate) fn announce_shutdown(&mut self) {
        self.outgoing.is_stopping = true;
    }

    pub(crate) fn announce_slowness(&mut self, is_slow: bool) {
        self.outgoing.is_slow = is_slow;
    }

    pub(crate) fn announce_idleness(&mut self, is_idle: bool) {
        self.outgoing.is_idle = is_idle;
    }

    pub(crate) fn announce_checkpoint_lag(&mut self, is_lagging: bool) {
        self.outgoing.is_lagging = is_lagging;
    }

    pub(crate) fn announce_watermark(&mut self, watermark: Option<Watermark>) {
        self.outgoing.watermark = watermark;
    }

    pub(crate) fn has_local_messages(&self) -> bool {
        !self.outgoing.local_messages.is_empty()
    }

    pub(crate) fn take_local_messages(&mut self) -> VecDeque<Body> {
        mem::take(&mut self.outgoing.local_messages)
    }

    pub(crate) fn add_acknowledgement(&mut self, node: NodeId, acknowledgement: Acknowledgement) {
        self.outgoing.receipts.entry(node).or_default().acknowledgements.push(acknowledgement);
    }

    pub(crate) fn report_congestion(&mut self, node: NodeId, queue: QueueKey) {
        self.outgoing.receipts.entry(node).or_default().congested_queues.insert(queue);
    }

    pub(crate) fn has_receipts(&self) -> bool {
        !self.outgoing.receipts.is_empty()
    }

    pub(crate) fn send_receipts(&mut self) {
        for (node, Receipts { acknowledgements, congested_queues }) in mem::take(&mut self.outgoing.receipts) {
            self.send(node, Body::Receipts { acknowledgements, congested_queues: Vec::from_iter(congested_queues) });
        }
    }

    pub(crate) fn respond(&mut self, id: RequestId, response: Response) {
        self.outgoing.responses.push((id, response));
    }

    pub(crate) fn refuse(&mut self, id: RequestId, error: RequestError) {
        self.counters.requests_refused_busy += u64::from(matches!(error, RequestError::Busy { .. }));
        self.respond(id, Response::Error(error));
    }

    pub(crate) fn drain_responses(&mut self, responses: &mut Vec<(RequestId, Response)>) {
        responses.append(&mut self.outgoing.responses);
    }

    /// Appends the buffered messages that are due, consensus first.
    pub(crate) fn drain_messages(&mut self, messages: &mut Vec<(NodeId, PeerMessage)>) {
        messages.append(&mut self.outgoing.messages);
        for ((node, bypasses_entries), (batch, _)) in mem::take(&mut self.outgoing.consensus_batches) {
            if !batch.is_empty() {
                messages.push((node, self.build_consensus_batch(node, bypasses_entries, batch).into()));
            }
        }
        self.outgoing.watermark = None;
        self.router.drain_due(messages, self.now);
    }
}
