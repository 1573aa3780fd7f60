//! What a node knows about the leaders of all shards.
//!
//! Routes are learned from offers and redirects, never from the metadata shard. The highest epoch seen for a
//! shard is also the fence: an offer from a lower epoch comes from a zombie.

use std::mem;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, Epoch, NodeId, ShardId};
use rustc_hash::FxHashMap;

use crate::io::Timestamp;

/// The least silence of a presumed leader after which the shard's replicas are asked for the leader.
const SILENCE_TIMEOUT_MIN: Duration = Duration::from_millis(150);
/// All nodes retry at a slow node, so in a large cluster each must retry less often (journal/decisions/scale.md).
const SILENCE_TIMEOUT_PER_NODE: Duration = Duration::from_micros(1250);
const LARGE_CLUSTER_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// For the same reason, the interval between the queries of a watch grows up to this.
const QUERY_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);
/// Timeouts are multiples of the hop latency, so that retries do not add to an overload.
const LATENCY_TIMEOUT_FACTOR: u32 = 3;
/// One slow hop, such as one that met a failover, cannot move the estimate by more than this factor allows.
const LATENCY_SAMPLE_FACTOR_MAX: u32 = 8;
const LATENCY_MAX: Duration = Duration::from_secs(3);
const LATENCY_SMOOTHING_DIVISOR: u32 = 64;
/// The queries of one watch. A sender that still needs the shard then starts a new watch with its next retry.
const QUERY_COUNT_MAX: u32 = 12;
/// The queries of all watches per third of the timeout. Many silent shards mean overload, which queries would add to.
const ROUND_QUERY_COUNT_MAX: usize = 6;
/// Above this, most silences are queueing delays, so a query goes to one replica instead of all.
const ALL_REPLICAS_NODE_COUNT_MAX: u32 = 128;

#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub leader: NodeId,
    pub epoch: Epoch,
    /// `leader` has said that it does not serve the shard.
    is_refuted: bool,
}

/// A shard whose presumed leader owes this node a sign of life.
struct Watch {
    started: Timestamp,
    next_query: Timestamp,
    query_count: u32,
}

#[derive(Default)]
pub(crate) struct Routes {
    learned: FxHashMap<ShardId, Route>,
    watches: FxHashMap<ShardId, Watch>,
    last_heard: FxHashMap<NodeId, Timestamp>,
    /// The shards whose leader has changed since `take_changed`.
    changed: Vec<ShardId>,
    /// The nodes that have lost a leadership since `take_replaced_leaders`.
    replaced_leaders: Vec<NodeId>,
    /// A moving average of the time from an offer to its acknowledgement.
    hop_latency: Duration,
    node_count: u32,
    round_end: Timestamp,
    round_query_count: usize,
}

impl Routes {
    pub(crate) fn new(map: &ClusterMap) -> Self {
        Self { node_count: map.members.len() as u32, ..Self::default() }
    }

    pub(crate) fn update_node_count(&mut self, map: &ClusterMap) {
        self.node_count = map.members.len() as u32;
    }

    pub(crate) fn record_hop_latency(&mut self, latency: Duration) {
        let sample = latency.min(self.get_timeout() * LATENCY_SAMPLE_FACTOR_MAX).min(LATENCY_MAX);
        self.hop_latency = (self.hop_latency * (LATENCY_SMOOTHING_DIVISOR - 1) + sample) / LATENCY_SMOOTHING_DIVISOR;
    }

    /// One message has been arriving for `duration`. The average would follow only after many repetitions of it.
    pub(crate) fn raise_hop_latency(&mut self, duration: Duration) {
        self.hop_latency = self.hop_latency.max(duration.min(LATENCY_MAX));
    }

    pub(crate) fn get_hop_latency(&self) -> Duration {
        self.hop_latency
    }

    /// The time after which an answer from another shard is late.
    pub(crate) fn get_timeout(&self) -> Duration {
        self.get_timeout_min().max(LATENCY_TIMEOUT_FACTOR * self.hop_latency)
    }

    /// No node of the cluster has a shorter timeout.
    pub(crate) fn get_timeout_min(&self) -> Duration {
        (SILENCE_TIMEOUT_PER_NODE * self.node_count).clamp(SILENCE_TIMEOUT_MIN, LARGE_CLUSTER_SILENCE_TIMEOUT)
    }

    /// Lets the estimate fall while nothing is measured. Call once per heartbeat interval.
    pub(crate) fn age_hop_latency(&mut self) {
        self.record_hop_latency(Duration::ZERO);
    }

    /// For a shard that `map` lacks, it names a node that may have a later map.
    pub(crate) fn get(&self, shard: ShardId, map: &ClusterMap) -> Route {
        let get_default = || Route {
            leader: *map.get_replicas(shard).first().unwrap_or(&map.get_replicas(ShardId::METADATA)[0]),
            epoch: Epoch(0),
            is_refuted: false,
        };
        self.learned.get(&shard).copied().unwrap_or_else(get_default)
    }

    pub(crate) fn record_message(&mut self, sender: NodeId, now: Timestamp) {
        self.last_heard.insert(sender, now);
    }

    /// Records that `leader` leads `shard` in `epoch`, unless a later epoch is known.
    pub(crate) fn learn_leader(&mut self, shard: ShardId, epoch: Epoch, leader: NodeId, map: &ClusterMap) {
        let old = self.get(shard, map);
        let is_current = (old.epoch, old.leader, old.is_refuted) == (epoch, leader, false);
        if epoch < old.epoch || is_current || !map.members.contains_key(&leader) {
            return;
        }
        self.learned.insert(shard, Route { leader, epoch, is_refuted: false });
        // The first confirmation of the preferred leader means that nothing sent so far was misdirected.
        if old.leader != leader || old.is_refuted || old.epoch != Epoch(0) {
            self.changed.push(shard);
        }
        if old.leader != leader && !self.replaced_leaders.contains(&old.leader) {
            self.replaced_leaders.push(old.leader);
        }
    }

    /// Records that `sender` knows no serving leader of `shard`.
    pub(crate) fn refute_leader(&mut self, shard: ShardId, sender: NodeId, map: &ClusterMap, now: Timestamp) {
        let route = self.get(shard, map);
        if route.leader == sender {
            self.learned.insert(shard, Route { is_refuted: true, ..route });
            self.watches.entry(shard).or_insert(Watch { started: now, next_query: now, query_count: 0 });
        }
    }

    /// Records that a message was sent to the presumed leader of `shard`.
    pub(crate) fn watch(&mut self, shard: ShardId, now: Timestamp) {
        let next_query = now + self.get_timeout();
        self.watches.entry(shard).or_insert(Watch { started: now, next_query, query_count: 0 });
    }

    /// Makes the watches of the shards that `nodes` lead due.
    pub(crate) fn hasten_queries(&mut self, nodes: &[NodeId], map: &ClusterMap, now: Timestamp) {
        if !nodes.is_empty() {
            let mut watches = mem::take(&mut self.watches);
            let affected = watches.iter_mut().filter(|(shard, _)| nodes.contains(&self.get(**shard, map).leader));
            affected.for_each(|(_, watch)| watch.next_query = now);
            self.watches = watches;
        }
    }

    pub(crate) fn has_watches(&self) -> bool {
        !self.watches.is_empty()
    }

    /// Returns the watched shards whose leader is to be queried now, with each replica to ask.
    pub(crate) fn poll_watches(&mut self, map: &ClusterMap, now: Timestamp) -> Vec<(ShardId, NodeId)> {
        let interval = self.get_timeout() / 3;
        if now >= self.round_end {
            (self.round_end, self.round_query_count) = (now + interval, 0);
        }
        let mut due_watches = Vec::new();
        let mut watches = mem::take(&mut self.watches);
        watches.retain(|&shard, watch| {
            let route = self.get(shard, map);
            let has_answered = self.last_heard.get(&route.leader).is_some_and(|&heard| heard > watch.started);
            let is_needed = (!has_answered || route.is_refuted) && watch.query_count < QUERY_COUNT_MAX;
            if is_needed && now >= watch.next_query {
                due_watches.push((watch.next_query, shard));
            }
            is_needed
        });
        due_watches.sort_unstable();
        due_watches.truncate(ROUND_QUERY_COUNT_MAX - self.round_query_count);
        self.round_query_count += due_watches.len();
        let mut queries = Vec::new();
        for (_, shard) in due_watches {
            let watch = watches.get_mut(&shard).expect("due watches are retained");
            queries.extend(self.choose_replicas(shard, watch.query_count, map).into_iter().map(|node| (shard, node)));
            let backoff = ((now - watch.started) / 2).min(QUERY_INTERVAL_PER_NODE * self.node_count);
            (watch.next_query, watch.query_count) = (now + interval.max(backoff), watch.query_count + 1);
        }
        self.watches = watches;
        queries
    }

    /// In a large cluster the replicas take turns, and the presumed leader is the last.
    fn choose_replicas(&self, shard: ShardId, query_count: u32, map: &ClusterMap) -> Vec<NodeId> {
        let (mut replicas, route) = (map.get_replicas(shard).to_vec(), self.get(shard, map));
        if self.node_count <= ALL_REPLICAS_NODE_COUNT_MAX || route.is_refuted {
            return replicas;
        }
        replicas.sort_by_key(|&node| node == route.leader);
        vec![replicas[query_count as usize % replicas.len()]]
    }

    pub(crate) fn take_replaced_leaders(&mut self) -> Vec<NodeId> {
        mem::take(&mut self.replaced_leaders)
    }

    pub(crate) fn take_changed(&mut self) -> Vec<ShardId> {
        mem::take(&mut self.changed)
    }
}
