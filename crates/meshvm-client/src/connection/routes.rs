//! The presumed leader of each shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use meshvm_protocol::{ClusterMap, NodeId, ShardId};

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
pub(super) fn list_displaced_nodes(map: &ClusterMap, routes: &[Arc<Route>]) -> BTreeSet<NodeId> {
    let (mut preferred_leaders, mut leaders) = (BTreeSet::new(), BTreeSet::new());
    for (shard, route) in map.iter_serving_shards().filter_map(|shard| Some((shard, routes.get(shard.0 as usize)?))) {
        let preferred_leader = map.get_replicas(shard)[0];
        preferred_leaders.insert(preferred_leader);
        leaders.insert(Some(NodeId(route.leader.load(Relaxed))).filter(|node| node.0 > 0).unwrap_or(preferred_leader));
    }
    &preferred_leaders - &leaders
}

/// A map and the routes of its shards. A map with other shards is appended, so that references to earlier ones stay valid.
pub(super) struct ShardDirectory {
    pub(super) map: ClusterMap,
    /// Indexed by shard id.
    pub(super) routes: Vec<Arc<Route>>,
    successor: OnceLock<Box<Self>>,
}

impl ShardDirectory {
    pub(super) fn new(map: ClusterMap, leaders: &BTreeMap<ShardId, NodeId>, earlier_routes: &[Arc<Route>]) -> Self {
        let ids = earlier_routes.len() as u32..map.get_shard_id_end();
        let new_routes = ids.map(|id| Arc::new(Route::new(leaders.get(&ShardId(id)).copied())));
        Self { routes: earlier_routes.iter().cloned().chain(new_routes).collect(), map, successor: OnceLock::new() }
    }

    pub(super) fn get_latest(&self) -> &Self {
        std::iter::successors(Some(self), |directory| directory.successor.get().map(|next| &**next))
            .last()
            .unwrap_or(self)
    }

    /// `map` must be later than all earlier ones.
    pub(super) fn adopt_map(&self, map: &ClusterMap) {
        let (latest, get_shards) =
            (self.get_latest(), |map: &ClusterMap| (map.get_layout_index(), map.get_shard_id_end()));
        if get_shards(map) != get_shards(&latest.map) {
            latest.successor.get_or_init(|| Box::new(Self::new(map.clone(), &BTreeMap::new(), &latest.routes)));
        }
    }
}
