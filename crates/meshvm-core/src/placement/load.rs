//! Compares the stops that a node leads with those of the other nodes, as the shards that it follows show them.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, REPLICA_COUNT, ShardId};

use crate::io::Timestamp;

/// The interval over which loads are measured.
pub(crate) const LOAD_INTERVAL: Duration = Duration::from_millis(50);
/// The weight of the earlier intervals.
const DECAY: f64 = 0.75;
/// A bottleneck leads more than this many times the stops of a typical node (journal/decisions/delegates.md).
const BOTTLENECK_RATIO: f64 = 4.0;

pub(crate) struct ShardLoad {
    pub shard: ShardId,
    /// Since the process started.
    pub stop_count: u64,
    pub is_led: bool,
}

#[derive(Default)]
pub(crate) struct NodeLoad {
    stop_counts: BTreeMap<ShardId, u64>,
    next_update: Timestamp,
    /// The recent stops of the shards that this node leads.
    pub(super) own_stop_count: f64,
    /// The same for a node that leads an average number of typical shards.
    pub(super) typical_stop_count: f64,
}

impl NodeLoad {
    pub(crate) fn update_counts(&mut self, loads: impl Iterator<Item = ShardLoad>, map: &ClusterMap, now: Timestamp) {
        if now < self.next_update {
            return;
        }
        self.next_update = now + LOAD_INTERVAL;
        let (mut led_count, mut followed_counts) = (0, Vec::new());
        for ShardLoad { shard, stop_count, is_led } in loads.filter(|load| load.shard != ShardId::METADATA) {
            let count = stop_count.saturating_sub(self.stop_counts.insert(shard, stop_count).unwrap_or(stop_count));
            if is_led { led_count += count } else { followed_counts.push(count) }
        }
        followed_counts.sort_unstable();
        // One other hot shard says nothing about the delegates, if there are other nodes to choose from.
        followed_counts.pop_if(|_| map.members.len() > REPLICA_COUNT);
        let mean = followed_counts.iter().sum::<u64>() as f64 / followed_counts.len().max(1) as f64;
        let shards_per_node = f64::from(map.data_shard_count()) / map.members.len() as f64;
        self.own_stop_count = DECAY * self.own_stop_count + led_count as f64;
        self.typical_stop_count = DECAY * self.typical_stop_count + mean * shards_per_node;
    }

    pub(crate) fn is_bottleneck(&self) -> bool {
        self.own_stop_count > BOTTLENECK_RATIO * self.typical_stop_count
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, Member};

    use super::*;

    #[test]
    fn node_is_a_bottleneck_only_while_a_shard_that_it_leads_is_hot() {
        let members = (1..=8).map(|id| Member { address: format!("127.0.0.1:{id}"), failure_domain: id.to_string() });
        let map = ClusterMap::new(ClusterId(1), members.collect(), None).unwrap();
        let (mut load, mut stop_counts, mut now) = (NodeLoad::default(), [0; 12], Timestamp::default());
        // The node leads the first four shards.
        for (hot_index, expected) in [(None, false), (Some(0), true), (None, false), (Some(11), false)] {
            for _ in 0..10 {
                now = now + LOAD_INTERVAL;
                let loads = stop_counts.iter_mut().enumerate().map(|(index, stop_count)| {
                    *stop_count += if Some(index) == hot_index { 2000 } else { 100 };
                    ShardLoad { shard: ShardId(index as u32 + 1), stop_count: *stop_count, is_led: index < 4 }
                });
                load.update_counts(loads, &map, now);
            }
            assert_eq!(load.is_bottleneck(), expected, "{hot_index:?}");
        }
    }
}
