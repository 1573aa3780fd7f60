//! Asks all nodes whether a reshard can start, and decides when an automatic one does.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use itertools::Itertools;
use meshvm_protocol::{ClusterMap, NodeId};

use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::{Body, MembershipMessage, NodeReadiness};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of surveys in `Config::automatic_reshard_delay`. A restart takes longer than their interval.
const SURVEY_COUNT: u32 = 30;
/// A cluster with fewer shards per node reshards itself after it has grown.
const SHARDS_PER_NODE_MIN: u32 = 2;

pub(super) type Answers = BTreeMap<NodeId, NodeReadiness>;

fn iter_living_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    map.members.keys().copied().filter(|node| !map.dead_nodes.contains(node))
}

pub(super) fn has_too_few_shards(shard_count: u32, map: &ClusterMap) -> bool {
    shard_count < SHARDS_PER_NODE_MIN * map.count_active_nodes()
}

/// Call when a node has joined `map`. The replacement of a node is no growth, even in a cluster that had too few shards before.
pub(super) fn request_reshard_after_growth(map: &mut ClusterMap) {
    if map.resharding.base_node_count == 0 {
        map.resharding.base_node_count = map.count_active_nodes() - 1;
    }
    let base_count = map.resharding.base_node_count;
    let living_count = map.members.keys().filter(|&&node| map.may_hold_replicas(node)).count() as u32;
    let layout = map.resharding.plan.map_or(map.get_layout(), |plan| plan.target);
    map.resharding.is_due |= 3 * living_count >= 4 * base_count && has_too_few_shards(layout.shard_count, map);
}

#[derive(Default)]
pub(super) struct ReadinessSurvey {
    /// `None` unless the nodes are being asked.
    request_time: Option<Timestamp>,
    answers: Answers,
}

impl ReadinessSurvey {
    pub(super) fn record_answer(&mut self, node: NodeId, answer: NodeReadiness) {
        self.answers.extend(self.request_time.map(|_| (node, answer)));
    }

    /// Returns `None` while it waits for answers. The call after a result begins a new survey.
    pub(super) fn poll_answers(&mut self, context: &mut Context) -> Option<Answers> {
        if self.request_time.is_some_and(|time| context.now - time >= 2 * ANSWER_TIMEOUT) {
            // An earlier caller has abandoned this survey.
            *self = Self::default();
        }
        let nodes = Vec::from_iter(iter_living_nodes(&context.map).filter(|node| !self.answers.contains_key(node)));
        if context.now - *self.request_time.get_or_insert(context.now) >= ANSWER_TIMEOUT || nodes.is_empty() {
            return Some(mem::take(self).answers);
        }
        nodes.into_iter().for_each(|node| context.send(node, Body::Membership(MembershipMessage::ReadinessRequest)));
        None
    }
}

pub(super) enum Decision {
    Wait,
    Start,
    /// This node has no automatic reshards.
    Refuse(NodeId),
}

/// Decides about `Resharding::is_due`. The result does not depend on the node that leads the metadata shard.
#[derive(Default)]
pub(super) struct AutomaticStart {
    /// The last node of the map, and since when all surveys have found the nodes ready.
    ready_time: Option<(NodeId, Timestamp)>,
    next_survey_time: Timestamp,
}

impl AutomaticStart {
    pub(super) fn poll_decision(&mut self, survey: &mut ReadinessSurvey, context: &mut Context) -> Decision {
        if context.now < self.next_survey_time {
            return Decision::Wait;
        }
        let Some(answers) = survey.poll_answers(context) else { return Decision::Wait };
        if let Some((&node, _)) = answers.iter().find(|(_, answer)| answer.automatic_reshard_delay.is_none()) {
            return Decision::Refuse(node);
        }
        let delay = answers.values().filter_map(|answer| answer.automatic_reshard_delay).max().unwrap_or_default();
        let (map, now) = (&context.map, context.now);
        // Another node has led meanwhile, or this is a later request.
        let has_gap = now - self.next_survey_time >= 2 * ANSWER_TIMEOUT;
        self.next_survey_time = now + delay / SURVEY_COUNT;
        self.ready_time.take_if(|(last_node, _)| has_gap || *last_node != map.last_node);
        let is_ready = map.members.keys().all(|node| answers.contains_key(node) || !map.may_hold_replicas(*node))
            && answers.values().map(|answer| answer.installed_version).all_equal();
        if !is_ready {
            self.ready_time = None;
            return Decision::Wait;
        }
        let (_, ready_time) = *self.ready_time.get_or_insert((map.last_node, now));
        // The moves free space on the old nodes, and a rebuild has priority.
        if now - ready_time >= delay && map.count_moves() == 0 { Decision::Start } else { Decision::Wait }
    }
}
