//! Whether a replica keeps up with its shard. No safety rule depends on that.
//!
//! Under load a follower always lacks the newest entries, so the measure is time: how long the replica takes to reach
//! the index that was committed at a heartbeat.

use std::collections::VecDeque;
use std::time::Duration;

use meshvm_protocol::{NodeId, ShardId};
use rustc_hash::FxHashMap;

use super::group::APPEND_BYTES_MAX;
use super::{Group, Liveness};
use crate::context::Context;
use crate::io::Timestamp;

pub(super) const LAG_MAX: Duration = Duration::from_secs(2);
/// For this long after a silence, heartbeats may be old ones from the queues of their connection.
const STALE_HEARTBEAT_DURATION: Duration = Duration::from_secs(1);
/// Above the size of any batch of small entries.
const LARGE_MESSAGE_BYTES: usize = 2 << 20;
/// The rate of commits is the mean over this many updates.
const RATE_UPDATE_COUNT: usize = 4;
/// A follower that takes longer to acknowledge an entry may have a backlog on its connection.
const BACKLOG_DELAY_MIN: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub(super) struct LagDetector {
    /// A committed index, and when it was reported. The first heartbeat after it is reached replaces it.
    target: Option<(u64, Timestamp)>,
    /// The replica is behind until it has reached, in time, a target that was reported from this time on.
    first_valid_time: Option<Timestamp>,
    has_reached_target: bool,
    /// How long the replica took to reach the previous target.
    previous_duration: Duration,
}

impl LagDetector {
    pub(super) fn record_heartbeat(&mut self, committed_index: u64, reached_index: u64, now: Timestamp) {
        match self.target {
            Some((index, _)) if reached_index < index => return,
            Some((_, time)) if now - time > LAG_MAX => self.first_valid_time = Some(now + STALE_HEARTBEAT_DURATION),
            Some((_, time)) => _ = self.first_valid_time.take_if(|first_time| time >= *first_time),
            None => {}
        }
        self.previous_duration = self.target.map_or(Duration::ZERO, |(_, time)| now - time);
        self.has_reached_target = self.target.replace((committed_index, now)).is_some();
    }

    /// The longer of the current wait and the previous one.
    fn get_duration(&self, now: Timestamp) -> Duration {
        self.previous_duration.max(self.target.map_or(Duration::ZERO, |(_, time)| now - time))
    }

    pub(super) fn keeps_pace(&self, now: Timestamp) -> bool {
        self.has_reached_target && !self.is_behind(now)
    }

    pub(super) fn is_behind(&self, now: Timestamp) -> bool {
        self.first_valid_time.is_some() || self.target.is_some_and(|(_, time)| now - time > LAG_MAX)
    }
}

impl Group {
    pub(crate) fn iter_backlogged_peers(&self, now: Timestamp) -> impl Iterator<Item = NodeId> {
        let peers = self.peers.iter().filter(move |peer| {
            let is_late = |(index, time)| self.get_match_index(peer.node) < index && now - time > BACKLOG_DELAY_MIN;
            self.is_leader()
                && (peer.lag.target.is_some_and(is_late)
                    || peer.acknowledgement_delay.get_duration(now) > BACKLOG_DELAY_MIN)
        });
        peers.map(|peer| peer.node)
    }

    /// Returns the leader that this replica follows, unless its process is silent.
    fn get_running_leader(&self, liveness: &Liveness, now: Timestamp) -> Option<NodeId> {
        Some(NodeId(self.raw.raft.leader_id as u32)).filter(|&node| !self.is_leader() && liveness.is_alive(node, now))
    }
}

/// Returns the longest duration that more than half of `durations` reach.
fn find_majority_duration(durations: impl Iterator<Item = Duration>) -> Duration {
    let mut durations = Vec::from_iter(durations);
    durations.sort_unstable();
    durations.get(durations.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

/// The lag of all replicas of a node, which shows the faults of its links that heartbeats do not show.
#[derive(Default)]
pub(super) struct NodeLag {
    /// By led shard, whether its commits keep up with its log.
    commit_lags: FxHashMap<ShardId, LagDetector>,
    /// The leader and the lag of each followed shard.
    follower_lags: Vec<(NodeId, Duration)>,
    /// Until then, the parts of a large message explain the lag.
    large_message_end: Timestamp,
    /// The bytes that this node had committed as a leader, at the last updates with the same led shards.
    committed_totals: VecDeque<(Timestamp, u64)>,
    /// What most followed shards have. It is zero while a large message arrives, which delays every follower.
    pub inbound_lag: Duration,
    /// What most led shards have. It is zero while one has a large entry, which any leader would commit late.
    pub outbound_lag: Duration,
    pub is_behind_in_any_shard: bool,
    /// In bytes per second, if the appends on their way have almost arrived.
    pub commit_rate_bound: u64,
    /// The highest rate of finished commits so far.
    pub commit_rate_max: u64,
}

impl NodeLag {
    /// `byte_count` bytes of one message have arrived.
    pub(super) fn record_progress(&mut self, byte_count: usize, now: Timestamp) {
        if byte_count >= LARGE_MESSAGE_BYTES {
            self.large_message_end = now + LAG_MAX;
        }
    }

    pub(super) fn is_commit_late(&self, shard: ShardId, now: Timestamp) -> bool {
        self.commit_lags.get(&shard).is_some_and(|lag| lag.is_behind(now))
    }

    /// Returns the longest lag of which no fault of `peer` is the cause.
    pub(super) fn find_longest_lag(&self, peer: NodeId, now: Timestamp) -> Duration {
        let follower_lags = self.follower_lags.iter().filter(|(leader, _)| *leader != peer).map(|&(_, lag)| lag);
        follower_lags.chain(self.commit_lags.values().map(|lag| lag.get_duration(now))).max().unwrap_or_default()
    }

    fn update_commit_lags<'a>(&mut self, leaders: impl Iterator<Item = &'a Group>, context: &Context) {
        let (earlier_lags, now) = (std::mem::take(&mut self.commit_lags), context.now);
        let (mut uncommitted_bytes, mut has_large_entry) = (0, false);
        for group in leaders {
            let (log, mut lag) =
                (&group.raw.raft.raft_log, earlier_lags.get(&group.shard).copied().unwrap_or_default());
            lag.record_heartbeat(log.last_index(), log.committed, now);
            for (_, data) in group.entries().iter_unapplied() {
                uncommitted_bytes += data.len() as u64;
                has_large_entry |= data.len() >= LARGE_MESSAGE_BYTES / 2;
            }
            self.commit_lags.insert(group.shard, lag);
        }
        let lags = self.commit_lags.values().filter(|_| !has_large_entry);
        self.outbound_lag = find_majority_duration(lags.map(|lag| lag.get_duration(now)));

        // The entries of a lost leadership are not committed, and a large one was on its way for longer than it seems.
        if has_large_entry || earlier_lags.keys().any(|shard| !self.commit_lags.contains_key(shard)) {
            self.committed_totals.clear();
        }
        let total = context.counters.entry_bytes_proposed.saturating_sub(uncommitted_bytes);
        if self.committed_totals.len() == RATE_UPDATE_COUNT
            && let Some((time, earlier_total)) = self.committed_totals.pop_front()
        {
            let compute_rate = |bytes: u64| (bytes as f64 / (now - time).as_secs_f64()) as u64;
            let committed_bytes = total.saturating_sub(earlier_total);
            let arriving_bytes = uncommitted_bytes.min(APPEND_BYTES_MAX * self.commit_lags.len() as u64);
            self.commit_rate_bound = compute_rate(committed_bytes + arriving_bytes);
            self.commit_rate_max = self.commit_rate_max.max(compute_rate(committed_bytes));
        }
        self.committed_totals.extend((!has_large_entry).then_some((now, total)));
    }

    pub(super) fn update_lags<'a>(
        &mut self,
        groups: impl Iterator<Item = &'a Group> + Clone,
        liveness: &Liveness,
        context: &Context,
    ) {
        let now = context.now;
        self.update_commit_lags(groups.clone().filter(|group| group.is_leader()), context);
        let get_lag = |group: &Group| Some((group.get_running_leader(liveness, now)?, group.lag.get_duration(now)));
        self.follower_lags = groups.clone().filter_map(get_lag).collect();
        let lags = self.follower_lags.iter().filter(|_| now >= self.large_message_end);
        self.inbound_lag = find_majority_duration(lags.map(|&(_, lag)| lag));
        self.is_behind_in_any_shard = { groups }.any(|group| !group.is_leader() && group.lag.is_behind(now));
    }
}
