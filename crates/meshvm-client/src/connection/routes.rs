//! The presumed leader of each shard.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use meshvm_protocol::{ClusterMap, NodeId};

pub(super) struct Route {
    /// The id of the presumed leader, or 0.
    pub(super) leader: AtomicU32,
    /// The highest epoch that a probe has reported.
    pub(super) epoch: AtomicU64,
}

impl Route {
    pub(super) fn new(leader: Option<NodeId>) -> Self {
        Self { leader: leader.map_or(0, |node| node.0).into(), epoch: AtomicU64::default() }
    }
}

/// Returns the nodes that should lead shards, and lead none by `routes`. They are probably down or slow.
pub(super) fn list_displaced_nodes(map: &ClusterMap, routes: &[Route]) -> BTreeSet<NodeId> {
    let (mut preferred_leaders, mut leaders) = (BTreeSet::new(), BTreeSet::new());
    for (shard, route) in map.all_shards().zip(routes) {
        let preferred_leader = map.get_replicas(shard)[0];
        preferred_leaders.insert(preferred_leader);
        leaders.insert(Some(NodeId(route.leader.load(Relaxed))).filter(|node| node.0 > 0).unwrap_or(preferred_leader));
    }
    &preferred_leaders - &leaders
}
