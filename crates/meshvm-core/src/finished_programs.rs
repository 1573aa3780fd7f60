//! What a node knows about finished programs, so that its leaders can collect their links.
//!
//! The node asks the homes of its links in turn. The rate follows the node's own stops, not the number of shards,
//! so collection costs the same per stop in a cluster of any size.

use std::collections::BTreeSet;
use std::time::Duration;

use meshvm_protocol::ShardId;
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::io::Timestamp;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A poll asks this many homes, plus one per `STOPS_PER_HOME` stops since the last one.
const HOME_COUNT_MIN: usize = 16;
const STOPS_PER_HOME: u64 = 128;

#[derive(Default)]
pub(crate) struct FinishedPrograms {
    serials: FxHashMap<ShardId, RangeSet<u64>>,
    next_poll: Timestamp,
    last_home: ShardId,
    stop_count: u64,
}

impl FinishedPrograms {
    pub(crate) fn contains(&self, home: ShardId, serial: u64) -> bool {
        self.serials.get(&home).is_some_and(|serials| serials.contains(&serial))
    }

    pub(crate) fn update(&mut self, home: ShardId, serials: RangeSet<u64>) {
        self.serials.insert(home, serials);
    }

    /// Returns the next of `homes` to ask, if a poll is due. `stop_count` is the node's total.
    pub(crate) fn poll(
        &mut self,
        homes: impl Iterator<Item = ShardId>,
        stop_count: u64,
        now: Timestamp,
    ) -> Vec<ShardId> {
        if now < self.next_poll {
            return Vec::new();
        }
        let homes: BTreeSet<_> = homes.collect();
        self.serials.retain(|home, _| homes.contains(home));
        let count = HOME_COUNT_MIN + ((stop_count - self.stop_count) / STOPS_PER_HOME) as usize;
        let (earlier, later): (Vec<_>, Vec<_>) = homes.into_iter().partition(|&home| home <= self.last_home);
        let chosen: Vec<_> = later.into_iter().chain(earlier).take(count).collect();
        self.last_home = chosen.last().copied().unwrap_or_default();
        (self.next_poll, self.stop_count) = (now + POLL_INTERVAL, stop_count);
        chosen
    }
}
