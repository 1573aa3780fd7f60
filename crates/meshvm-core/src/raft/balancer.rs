//! Decides when a node that leads a very hot shard gives up its other leaderships (journal/leader-balancing.md).
//!
//! Every replica counts its shard's stops, so a node compares the shards that it holds and needs no global view.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::{NodeId, ShardId};

use crate::io::Timestamp;

const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// A hot shard has at least this many times the stops of the node's median shard.
const HOT_RATIO: f64 = 12.0;
/// It stays hot down to this part of both thresholds.
const DEAD_BAND_FACTOR: f64 = 0.5;
/// The node takes its leaderships back once the shard has not been hot for this long.
const COOLING_TIME: Duration = Duration::from_secs(10);

pub(crate) struct ShardLoad {
    pub shard: ShardId,
    /// Since the process started.
    pub stop_count: u64,
    pub is_led: bool,
}

#[derive(Default)]
pub(crate) struct Balancer {
    window_start: Timestamp,
    start_counts: BTreeMap<ShardId, u64>,
    /// The shard that the node keeps, and when it was last hot.
    hot_shard: Option<(ShardId, Timestamp)>,
    shedding_peers: BTreeSet<NodeId>,
    /// The process is about to exit, so the node gives up all its leaderships.
    pub is_stopping: bool,
}

impl Balancer {
    /// A shard with fewer than `hot_stop_rate` stops per second is not hot.
    pub(crate) fn update(&mut self, loads: impl Iterator<Item = ShardLoad>, hot_stop_rate: u32, now: Timestamp) {
        let elapsed = now - self.window_start;
        if elapsed < WINDOW_DURATION {
            return;
        }
        let (mut rates, mut counts) = (Vec::new(), BTreeMap::new());
        for ShardLoad { shard, stop_count, is_led } in loads {
            let new_count = self.start_counts.get(&shard).map_or(0, |&start| stop_count.saturating_sub(start));
            rates.push((new_count as f64 / elapsed.as_secs_f64(), shard, is_led));
            counts.insert(shard, stop_count);
        }
        (self.window_start, self.start_counts) = (now, counts);
        rates.sort_by(|first, second| first.0.total_cmp(&second.0));
        let threshold =
            (rates.get(rates.len() / 2).map_or(0.0, |median| median.0) * HOT_RATIO).max(hot_stop_rate.into());
        let find_hottest = |is_listed: &dyn Fn(ShardId) -> bool, rate_min: f64| {
            let hottest = rates.iter().rfind(|&&(rate, shard, is_led)| is_led && rate >= rate_min && is_listed(shard));
            hottest.map(|&(_, shard, _)| (shard, now))
        };
        self.hot_shard = match self.hot_shard {
            Some((hot_shard, last_hot)) if now - last_hot < COOLING_TIME => {
                find_hottest(&|shard| shard == hot_shard, threshold * DEAD_BAND_FACTOR).or(self.hot_shard)
            }
            _ => find_hottest(&|_| true, threshold),
        };
    }

    pub(crate) fn is_shedding(&self) -> bool {
        self.hot_shard.is_some() || self.is_stopping
    }

    pub(crate) fn record_peer(&mut self, node: NodeId, is_shedding: bool) {
        if is_shedding {
            self.shedding_peers.insert(node);
        } else {
            self.shedding_peers.remove(&node);
        }
    }

    pub(crate) fn is_peer_shedding(&self, node: NodeId) -> bool {
        self.shedding_peers.contains(&node)
    }

    /// Whether this node should hand `shard` to a peer.
    pub(crate) fn should_shed(&self, shard: ShardId) -> bool {
        self.hot_shard.is_some_and(|(hot_shard, _)| hot_shard != shard && shard != ShardId::METADATA)
    }
}
