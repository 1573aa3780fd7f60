//! Chooses the nodes for the new shards of a reshard. A shard starts only once all its three nodes reach each other.

use std::collections::BTreeSet;

use itertools::Itertools;
use meshvm_protocol::{NodeId, REPLICA_COUNT, ShardId};

use super::readiness::{Answers, ReadinessSurvey};
use crate::context::Context;

const ATTEMPT_COUNT_MAX: u32 = 5;

#[derive(Default)]
pub(super) struct FounderSelection {
    operation_nonce: u64,
    attempt_count: u32,
    /// They may have kept shards from starting. Once the others have started, the planner moves replicas to them.
    avoided_nodes: BTreeSet<NodeId>,
}

impl FounderSelection {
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
        survey: &mut ReadinessSurvey,
        context: &mut Context,
    ) -> Result<Option<(BTreeSet<NodeId>, Answers)>, String> {
        if self.operation_nonce != operation_nonce {
            *self = Self { operation_nonce, ..Self::default() };
        }
        if self.attempt_count >= ATTEMPT_COUNT_MAX {
            return Err(format!(
                "the new shards have not started in {ATTEMPT_COUNT_MAX} attempts; they need {REPLICA_COUNT} active nodes that \
                 answer and reach each other, which `meshvm cluster status` shows"
            ));
        }
        let Some(answers) = survey.poll_answers(context) else { return Ok(None) };
        let members = context.map.members.keys().copied().filter(|&node| context.map.may_hold_replicas(node));
        let mut nodes = BTreeSet::from_iter(members.filter(|node| answers.contains_key(node)));
        self.attempt_count += 1;
        match &nodes - &self.avoided_nodes {
            preferred_nodes if preferred_nodes.len() >= REPLICA_COUNT => nodes = preferred_nodes,
            _ => self.avoided_nodes.clear(),
        }
        Ok((nodes.len() >= REPLICA_COUNT).then_some((nodes, answers)))
    }
}
