//! Tells the death of a few nodes from an outage of many, such as a zone or a switch.
//!
//! Rebuilding the replicas of many nodes would load the network and fill the disks of the others when they are needed
//! most, and such nodes usually return together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId};

use crate::io::Timestamp;

/// An outage has more silent nodes than both this count and this part of the members.
const SILENT_COUNT_MAX: usize = 2;
const SILENT_SHARE_DIVISOR: usize = 5;
/// Within this part of the rebuild timeout, every reporter is heard several times.
const WINDOW_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct OutageDetector {
    /// The first and the last time at which each node was reported as silent.
    report_times: BTreeMap<NodeId, (Timestamp, Timestamp)>,
    /// When each node last sent a report itself.
    contact_times: BTreeMap<NodeId, Timestamp>,
    /// When each node last reported that its disk is stalled.
    pub stall_times: BTreeMap<NodeId, Timestamp>,
    /// The first node has reported the second as silent, although that one runs, and no probe has passed since.
    pub cut_paths: BTreeSet<(NodeId, NodeId)>,
}

impl OutageDetector {
    pub(super) fn record_silence(&mut self, nodes: &[NodeId], now: Timestamp) {
        nodes.iter().for_each(|&node| self.report_times.entry(node).or_insert((now, now)).1 = now);
    }

    pub(super) fn record_contact(&mut self, node: NodeId, now: Timestamp) {
        self.contact_times.insert(node, now);
        self.report_times.remove(&node);
    }

    /// Whether `node` has just shown that it runs, whatever its peers report.
    pub(super) fn has_contact(&self, node: NodeId) -> bool {
        self.contact_times.contains_key(&node)
    }

    pub(super) fn record_cut_paths(&mut self, reporter: NodeId, silent_nodes: &[NodeId]) {
        let running_nodes = silent_nodes.iter().filter(|node| self.contact_times.contains_key(node));
        self.cut_paths.extend(running_nodes.map(|&node| (reporter, node)));
    }

    pub(super) fn expire_reports(&mut self, rebuild_timeout: Duration, now: Timestamp) {
        self.contact_times.retain(|_, time| now - *time <= rebuild_timeout / WINDOW_DIVISOR);
        let is_recent = |time: Timestamp| now - time <= rebuild_timeout / WINDOW_DIVISOR + Duration::from_secs(1);
        self.report_times.retain(|_, (_, last)| is_recent(*last));
        self.stall_times.retain(|_, time| is_recent(*time));
    }

    /// Whether `node` was first reported as silent so recently that it may still answer, or that a new leader of the
    /// metadata shard has not heard of the other silent nodes yet.
    pub(super) fn is_recent(&self, node: NodeId, rebuild_timeout: Duration, now: Timestamp) -> bool {
        self.report_times.get(&node).is_none_or(|&(first, _)| now - first < rebuild_timeout / WINDOW_DIVISOR)
    }

    /// Returns the silent nodes that are not marked dead because they are too many. Those that have no replica to
    /// rebuild, or that the operator drains or removes, are never among them.
    pub(super) fn list_outage_nodes(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        Some(self.list_silent_voters(map)).filter(|nodes| is_outage(nodes, map)).unwrap_or_default()
    }

    fn list_silent_voters(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        if self.report_times.is_empty() {
            return BTreeSet::new();
        }
        let voters = map.all_shards().flat_map(|shard| map.get_replicas(shard)).copied();
        voters.filter(|node| self.report_times.contains_key(node) && map.may_hold_replicas(*node)).collect()
    }
}

fn is_outage(silent_nodes: &BTreeSet<NodeId>, map: &ClusterMap) -> bool {
    silent_nodes.len() > SILENT_COUNT_MAX.max(map.members.len() / SILENT_SHARE_DIVISOR)
}
