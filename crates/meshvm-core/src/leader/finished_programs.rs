//! What a node knows about finished programs, so that its leaders can collect their links.
//!
//! The node asks the homes of its links in turn. The rate follows the node's own stops, not the number of shards,
//! so collection costs the same per stop in a cluster of any size.

use std::time::Duration;

use meshvm_protocol::{NodeId, ShardId};
use rangemap::RangeSet;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::io::Timestamp;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A poll asks this many leaders, plus one per `STOPS_PER_LEADER` stops since the last one.
const LEADER_COUNT_MIN: usize = 3;
const STOPS_PER_LEADER: u64 = 128;
/// A node without stops asks this many, so that it collects the links of 400 homes in half a minute.
const IDLE_LEADER_COUNT: usize = 12;

#[derive(Default)]
pub(crate) struct FinishedPrograms {
    serials: FxHashMap<ShardId, RangeSet<u64>>,
    next_poll: Timestamp,
    last_leader: NodeId,
    stop_count: u64,
}

impl FinishedPrograms {
    pub(crate) fn contains(&self, home: ShardId, serial: u64) -> bool {
        self.serials.get(&home).is_some_and(|serials| serials.contains(&serial))
    }

    pub(crate) fn update(&mut self, home: ShardId, serials: RangeSet<u64>) {
        self.serials.insert(home, serials);
    }

    /// If a poll is due, returns the next of `homes` to ask, in one group per leader. `stop_count` is the node's total.
    pub(crate) fn poll(
        &mut self,
        homes: impl Iterator<Item = ShardId>,
        get_leader: impl Fn(ShardId) -> NodeId,
        stop_count: u64,
        now: Timestamp,
    ) -> Vec<Vec<ShardId>> {
        if now < self.next_poll {
            return Vec::new();
        }
        let mut homes =
            Vec::from_iter(homes.collect::<FxHashSet<_>>().into_iter().map(|home| (get_leader(home), home)));
        homes.sort_unstable();
        self.serials.retain(|&home, _| homes.binary_search(&(get_leader(home), home)).is_ok());
        let first_index = homes.partition_point(|&(leader, _)| leader <= self.last_leader);
        homes.rotate_left(first_index);
        let count = match stop_count - self.stop_count {
            0 => IDLE_LEADER_COUNT,
            new_count => LEADER_COUNT_MIN + (new_count / STOPS_PER_LEADER) as usize,
        };
        (self.next_poll, self.stop_count) = (now + POLL_INTERVAL, stop_count);
        let groups = homes.chunk_by(|first, second| first.0 == second.0).take(count);
        groups
            .map(|group| {
                self.last_leader = group[0].0;
                group.iter().map(|&(_, home)| home).collect()
            })
            .collect()
    }
}
