//! The metadata shard's leader as the author of the cluster map. One new version is in the log at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use meshvm_protocol::{
    ClusterMap, ClusterResponse, Configuration, Epoch, MembershipChange, NAME_BYTES_MAX, NodeId, NodeState,
    REPLICA_COUNT, RequestError, Response, ShardId, TokenRequest,
};

use super::capacity::{Capacity, SpaceSurvey};
use super::outages::OutageDetector;
use super::weights::WeightChanges;
use super::{encode_map, placement, versions};
use crate::context::Context;
use crate::error::create_progress_error;
use crate::io::Timestamp;
use crate::replica::Replica;
use crate::state::ControlEntry;
use crate::wire::{Body, MembershipMessage, Report};

const PATH_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Authority {
    /// The epoch and the version of the last proposal.
    proposal: (Epoch, u64),
    /// The version in which the planner found nothing to do.
    planned_version: Option<u64>,
    faults: placement::Faults,
    /// The epoch, and the version of the last requested change or else of the map at that epoch's first request.
    last_change: (Epoch, u64),
    configurations: Vec<(ShardId, Configuration)>,
    /// Whether each reported node is alive.
    liveness: BTreeMap<NodeId, bool>,
    /// A node repeats its report until the map has its domain, so a delayed report of an earlier process does no lasting harm.
    failure_domains: BTreeMap<NodeId, String>,
    pub(super) outage_detector: OutageDetector,
    next_path_probe: Timestamp,
    pub(super) survey: SpaceSurvey,
    pub(super) weight_changes: WeightChanges,
    /// Those that must replace a replica, for which no node has room.
    pub shards_without_space: Vec<ShardId>,
}

impl Authority {
    pub(super) fn record_report(&mut self, sender: NodeId, mut report: Report, context: &mut Context) {
        self.outage_detector.record_contact(sender, context.now);
        if report.is_disk_stalled {
            self.outage_detector.stall_times.insert(sender, context.now);
        }
        self.outage_detector.record_cut_paths(sender, &report.silent_nodes);
        report
            .silent_nodes
            .retain(|&node| context.map.members.contains_key(&node) && !self.outage_detector.has_contact(node));
        for &node in &report.silent_nodes {
            context.send(node, Body::Membership(MembershipMessage::ReportRequest));
        }
        self.outage_detector.record_silence(&report.silent_nodes, context.now);
        self.configurations.retain(|old| !report.configurations.contains(old));
        self.configurations.extend(report.configurations);
        self.liveness.extend(report.dead_nodes.into_iter().map(|node| (node, false)));
        self.liveness.insert(sender, true);
        self.failure_domains.extend(report.failure_domain.map(|name| (sender, name)));
    }

    /// Whether the node's map is the last one in the log of `replica`, and a successor can be proposed.
    fn can_propose(&self, replica: &Replica, context: &Context) -> bool {
        let applied_version = replica.shard.ledger.map.as_ref().map_or(0, |map| map.version);
        replica.leader.is_some()
            && replica.group.can_propose()
            && applied_version == context.map.version
            && self.proposal != (replica.group.epoch(), applied_version + 1)
    }

    /// Plans on top of `base`, and proposes the result unless it equals the node's map. Returns false, without any effect on
    /// the map, while the plan waits for the nodes' disk space.
    fn propose_map(&mut self, base: ClusterMap, replica: &mut Replica, context: &mut Context) -> bool {
        let mut map = base.clone();
        let mut shards_without_space = placement::plan_moves(&mut map, &self.faults, &Capacity::default());
        if map.count_moves() > 0 && context.estimate_disk_space().is_some() {
            let Some(capacity) = self.survey.poll_capacity(context) else { return false };
            map = base;
            shards_without_space = placement::plan_moves(&mut map, &self.faults, capacity);
        }
        if self.shards_without_space.is_empty() && !shards_without_space.is_empty() {
            tracing::warn!(shards = ?shards_without_space, "no node has the disk space for another replica");
        }
        self.shards_without_space = shards_without_space;
        if map == context.map {
            self.planned_version = Some(map.version);
        } else {
            self.propose_successor(map, replica, context);
        }
        true
    }

    fn clear_reports(&mut self) {
        self.configurations.clear();
        self.failure_domains.clear();
        self.liveness.clear();
        self.weight_changes.clear_changes();
    }

    fn propose_successor(&mut self, mut map: ClusterMap, replica: &mut Replica, context: &mut Context) {
        map.version += 1;
        map.founding = context.founding;
        tracing::info!(version = map.version, move_count = map.count_moves(), "proposing a cluster map");
        context.counters.maps_proposed += 1;
        context.counters.weight_changes += u64::from(map.weights != context.map.weights);
        self.proposal = (replica.group.epoch(), map.version);
        replica.group.propose(ControlEntry::Map(encode_map(&map)).encode());
    }

    /// No heartbeat shows the repair of a path that no shard uses.
    fn probe_cut_paths(&mut self, context: &mut Context) {
        if context.now >= self.next_path_probe {
            self.next_path_probe = context.now + PATH_PROBE_INTERVAL;
            let paths = &mut self.outage_detector.cut_paths;
            paths.retain(|(reporter, node)| [reporter, node].iter().all(|id| context.map.members.contains_key(id)));
            for &(reporter, node) in &*paths {
                context.send(node, Body::Membership(MembershipMessage::PathProbeRequest(reporter)));
            }
        }
    }

    pub(super) fn tick(&mut self, replica: Option<&mut Replica>, context: &mut Context) {
        let rebuild_timeout = context.config.rebuild_timeout;
        self.outage_detector.expire_reports(rebuild_timeout, context.now);
        if self.survey.expire_reports(context.now) {
            self.planned_version = None;
        }
        let Some(replica) = replica.filter(|replica| replica.leader.is_some()) else {
            self.shards_without_space.clear();
            return self.clear_reports();
        };
        self.probe_cut_paths(context);
        if self.weight_changes.is_size_sample_due(context)
            && let Some(capacity) = self.survey.poll_capacity(context)
        {
            self.weight_changes.sample_sizes(capacity, context);
        }
        let mut silent_nodes = self.outage_detector.list_outage_nodes(&context.map);
        silent_nodes.extend(self.outage_detector.stall_times.keys());
        let faults = placement::Faults { silent_nodes, cut_paths: self.outage_detector.cut_paths.clone() };
        if faults != self.faults {
            (self.faults, self.planned_version) = (faults, None);
        }
        if self.planned_version != Some(context.map.version) && has_even_first_placement(&context.map) {
            self.planned_version = Some(context.map.version);
        }
        let is_plan_current = self.planned_version == Some(context.map.version);
        if (is_plan_current && self.liveness.is_empty() && self.weight_changes.is_empty())
            || !self.can_propose(replica, context)
        {
            return;
        }
        let mut map = context.map.clone();
        self.weight_changes.apply_changes(&mut map);
        for &(shard, configuration) in &self.configurations {
            let published = &mut map.get_replica_set_mut(shard).configuration;
            if configuration.version > published.version {
                *published = configuration;
            }
        }
        for (node, name) in self.failure_domains.clone() {
            if let Some(member) = map.members.get_mut(&node).filter(|member| member.failure_domain != name) {
                tracing::info!(%node, "changing the failure domain from {:?} to {name:?}", member.failure_domain);
                member.failure_domain = name;
            }
        }
        for (&node, &is_alive) in &self.liveness {
            if is_alive {
                if map.dead_nodes.remove(&node) {
                    placement::cancel_rebuilds(&mut map, node);
                }
            } else if map.members.contains_key(&node)
                && !self.faults.silent_nodes.contains(&node)
                && !self.outage_detector.is_recent(node, rebuild_timeout, context.now)
                && map.dead_nodes.insert(node)
            {
                tracing::warn!(%node, "the node was silent for the rebuild timeout, so its replicas will move");
            }
        }
        if (is_plan_current && map == context.map) || self.propose_map(map, replica, context) {
            self.clear_reports();
        }
    }

    /// `replica` must lead the metadata shard.
    pub(crate) fn handle_request(
        &mut self,
        change: MembershipChange,
        known_version: u64,
        replica: &mut Replica,
        context: &mut Context,
    ) -> Response {
        if self.can_propose(replica, context) {
            let mut map = context.map.clone();
            if self.last_change.0 != replica.group.epoch() {
                self.last_change = (replica.group.epoch(), map.version);
            }
            match apply_change(change, &mut map) {
                Err(message) => return Response::Error(RequestError::Invalid(message)),
                Ok(()) if map == context.map => return Response::Cluster(ClusterResponse::ClusterMap(map)),
                Ok(()) if known_version < self.last_change.1 => {
                    return Response::Cluster(ClusterResponse::ClusterMap(context.map.clone()));
                }
                Ok(()) => {
                    if self.propose_map(map, replica, context) {
                        self.last_change = self.last_change.max(self.proposal);
                    }
                }
            }
        }
        create_busy_response(context)
    }

    /// The second phase of `cluster upgrade`. `replica` must lead the metadata shard.
    pub(crate) fn activate_version(
        &mut self,
        version: u32,
        last_node: NodeId,
        replica: &mut Replica,
        context: &mut Context,
    ) -> Response {
        if self.can_propose(replica, context) {
            let mut map = context.map.clone();
            if version <= map.get_cluster_version() || last_node != map.last_node {
                return Response::Cluster(ClusterResponse::ClusterMap(map));
            }
            if let Err(error) = versions::check_support(version, context) {
                return Response::Error(error);
            }
            map.activated_version = version;
            map.tokens.change_count += 1;
            self.propose_successor(map, replica, context);
        }
        create_busy_response(context)
    }

    /// `replica` must lead the metadata shard.
    pub(crate) fn handle_token_request(
        &mut self,
        request: TokenRequest,
        replica: &mut Replica,
        context: &mut Context,
    ) -> Response {
        if self.can_propose(replica, context) {
            let mut map = context.map.clone();
            match map.tokens.apply_request(request, map.version + 1) {
                Err(message) => return Response::Error(RequestError::Invalid(message)),
                Ok(false) => return Response::Cluster(ClusterResponse::Tokens(map.tokens)),
                Ok(true) => self.propose_successor(map, replica, context),
            }
        }
        create_busy_response(context)
    }
}

/// The placement of a new cluster needs no planning if its failure domains have the same size.
fn has_even_first_placement(map: &ClusterMap) -> bool {
    map.version == map.tokens.change_count
        && map.members.values().counts_by(|member| &member.failure_domain).into_values().all_equal()
}

fn create_busy_response(context: &Context) -> Response {
    let version = context.map.version;
    Response::Error(create_progress_error(format!("version {version} of the cluster map is changing"), version))
}

fn apply_change(change: MembershipChange, map: &mut ClusterMap) -> Result<(), String> {
    match change {
        MembershipChange::Join(member) => {
            if [&member.address, &member.failure_domain].iter().any(|text| !(1..=NAME_BYTES_MAX).contains(&text.len()))
            {
                return Err(format!("a node's address and failure domain must have 1 to {NAME_BYTES_MAX} bytes"));
            }
            if map.find_node(&member.address).is_none() {
                map.last_node.0 += 1;
                map.members.insert(map.last_node, member);
            }
        }
        MembershipChange::SetState(node, state) if !map.members.contains_key(&node) => {
            let was_removed = (NodeId(1)..=map.last_node).contains(&node);
            if !was_removed || state != NodeState::Removing {
                return Err(format!("node {node} is not a member of the cluster"));
            }
        }
        MembershipChange::SetState(node, NodeState::Active) => drop(map.node_states.remove(&node)),
        MembershipChange::SetState(node, state) => {
            map.node_states.insert(node, state);
            let active_count = map.members.len() - map.node_states.len();
            if active_count < REPLICA_COUNT {
                return Err(format!(
                    "without node {node} the cluster has {active_count} active nodes, but needs {REPLICA_COUNT}; \
                     add a node first"
                ));
            }
        }
    }
    Ok(())
}
