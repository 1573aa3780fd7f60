//! Chooses the nodes for the new shards of a reshard. A shard starts only once all its three nodes reach each other.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use meshvm_protocol::{NodeId, REPLICA_COUNT, ShardId};

use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::{Body, MembershipMessage};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const ATTEMPT_COUNT_MAX: u32 = 5;

#[derive(Default)]
pub(super) struct FounderSelection {
    operation_nonce: u64,
    attempt_count: u32,
    /// `None` unless the nodes are being asked.
    request_time: Option<Timestamp>,
    responsive_nodes: BTreeSet<NodeId>,
    /// They may have kept shards from starting. Once the others have started, the planner moves replicas to them.
    avoided_nodes: BTreeSet<NodeId>,
}

impl FounderSelection {
    pub(super) fn record_contact(&mut self, node: NodeId) {
        self.responsive_nodes.extend(self.request_time.map(|_| node));
    }

    /// Avoids one of the nodes that have the most of `unstarted_shards`.
    pub(super) fn record_failure(&mut self, unstarted_shards: impl Iterator<Item = ShardId>, context: &mut Context) {
        let nodes = unstarted_shards.flat_map(|shard| context.map.get_replicas(shard)).copied().sorted();
        let candidates = nodes.dedup_with_count().max_set_by_key(|(count, _)| *count);
        let index = context.draw_random() as usize % candidates.len().max(1);
        self.avoided_nodes.extend(candidates.get(index).map(|&(_, node)| node));
    }

    /// Returns `None` while it waits for answers. The error fails the operation.
    pub(super) fn poll_nodes(
        &mut self,
        operation_nonce: u64,
        context: &mut Context,
    ) -> Result<Option<BTreeSet<NodeId>>, String> {
        if self.operation_nonce != operation_nonce {
            *self = Self { operation_nonce, ..Self::default() };
        }
        if self.attempt_count >= ATTEMPT_COUNT_MAX {
            return Err(format!(
                "the new shards have not started in {ATTEMPT_COUNT_MAX} attempts; they need {REPLICA_COUNT} active nodes that \
                 answer and reach each other, which `meshvm cluster status` shows"
            ));
        }
        let members = context.map.members.keys().copied().filter(|&node| context.map.may_hold_replicas(node));
        let (mut nodes, silent_nodes): (BTreeSet<_>, _) =
            members.partition(|node| self.responsive_nodes.contains(node));
        if context.now - *self.request_time.get_or_insert(context.now) < ANSWER_TIMEOUT && !silent_nodes.is_empty() {
            silent_nodes
                .into_iter()
                .for_each(|node| context.send(node, Body::Membership(MembershipMessage::ReportRequest)));
            return Ok(None);
        }
        (self.request_time, self.responsive_nodes, self.attempt_count) =
            (None, BTreeSet::new(), self.attempt_count + 1);
        match &nodes - &self.avoided_nodes {
            preferred_nodes if preferred_nodes.len() >= REPLICA_COUNT => nodes = preferred_nodes,
            _ => self.avoided_nodes.clear(),
        }
        Ok(Some(nodes).filter(|nodes| nodes.len() >= REPLICA_COUNT))
    }
}
