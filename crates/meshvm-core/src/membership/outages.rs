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
}

impl OutageDetector {
    pub(super) fn record_silence(&mut self, nodes: &[NodeId], now: Timestamp) {
        nodes.iter().for_each(|&node| self.report_times.entry(node).or_insert((now, now)).1 = now);
    }

    pub(super) fn expire_reports(&mut self, rebuild_timeout: Duration, now: Timestamp) {
        self.report_times
            .retain(|_, (_, last)| now - *last <= rebuild_timeout / WINDOW_DIVISOR + Duration::from_secs(1));
    }

    /// Returns the silent nodes that must not be marked dead now. Those that have no replica to rebuild, or that the
    /// operator drains or removes, are never among them.
    pub(super) fn list_deferred_nodes(
        &self,
        map: &ClusterMap,
        rebuild_timeout: Duration,
        now: Timestamp,
    ) -> BTreeSet<NodeId> {
        let voters = map.all_shards().flat_map(|shard| map.get_replicas(shard)).copied();
        let mut nodes: BTreeSet<_> =
            voters.filter(|node| self.report_times.contains_key(node) && map.may_hold_replicas(*node)).collect();
        if nodes.len() <= SILENT_COUNT_MAX.max(map.members.len() / SILENT_SHARE_DIVISOR) {
            // A new leader of the metadata shard has not heard of the other silent nodes yet.
            nodes.retain(|node| now - self.report_times[node].0 < rebuild_timeout / WINDOW_DIVISOR);
        }
        nodes
    }
}
