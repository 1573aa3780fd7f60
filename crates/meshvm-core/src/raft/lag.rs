//! Whether a replica keeps up with its shard. No safety rule depends on that.
//!
//! Under load a follower always lacks the newest entries, so the measure is time: how long the replica takes to reach
//! the index that was committed at a heartbeat.

use std::time::Duration;

use meshvm_protocol::{NodeId, ShardId};
use raft::INVALID_ID;
use rustc_hash::FxHashMap;

use super::Group;
use crate::io::Timestamp;

const LAG_MAX: Duration = Duration::from_secs(2);
/// For this long after a silence, heartbeats may be old ones from the queues of their connection.
const STALE_HEARTBEAT_DURATION: Duration = Duration::from_secs(1);
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const LASTING_LAG_DURATION: Duration = Duration::from_secs(10);
/// Above the size of any batch of small entries.
const LARGE_MESSAGE_BYTES: usize = 2 << 20;
/// A node whose commits were late leads nothing for this long, because as a follower it cannot tell whether its link has recovered.
const LEADERSHIP_BACKOFF: Duration = Duration::from_secs(60);
/// A follower that takes longer to acknowledge an entry may have a backlog on its connection.
const BACKLOG_DELAY_MIN: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub(super) struct LagDetector {
    /// A committed index, and when it was reported. The first heartbeat after it is reached replaces it.
    target: Option<(u64, Timestamp)>,
    /// The replica is behind until it has reached, in time, a target that was reported from this time on.
    first_valid_time: Option<Timestamp>,
    has_reached_target: bool,
}

impl LagDetector {
    pub(super) fn record_heartbeat(&mut self, committed_index: u64, reached_index: u64, now: Timestamp) {
        match self.target {
            Some((index, _)) if reached_index < index => return,
            Some((_, time)) if now - time > LAG_MAX => self.first_valid_time = Some(now + STALE_HEARTBEAT_DURATION),
            Some((_, time)) => _ = self.first_valid_time.take_if(|first_time| time >= *first_time),
            None => {}
        }
        self.has_reached_target = self.target.replace((committed_index, now)).is_some();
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

    /// Whether this replica is behind a leader other than `peer`, so that no fault of `peer` is the cause.
    pub(crate) fn is_behind_third_node(&self, peer: NodeId, now: Timestamp) -> bool {
        !self.is_leader() && ![INVALID_ID, peer.0.into()].contains(&self.raw.raft.leader_id) && self.lag.is_behind(now)
    }
}

/// A node that is behind in most shards which it follows, commits late in most that it leads, or loses large packets,
/// has a fault that heartbeats do not show. If that lasts, the node hands its own shards over until it has caught up in all.
#[derive(Default)]
pub(crate) struct NodeLag {
    next_update: Timestamp,
    start_time: Option<Timestamp>,
    /// By led shard, whether its commits keep up with its log.
    commit_lags: FxHashMap<ShardId, LagDetector>,
    backoff_end: Timestamp,
    /// In most shards that it follows, or in most that it leads.
    pub is_behind: bool,
    pub is_lasting: bool,
    /// Behind in most shards throughout the last `LASTING_LAG_DURATION`, in which no large message has arrived and no peer
    /// was behind too. It stays set for `LEADERSHIP_BACKOFF` after late commits.
    pub is_continuous: bool,
}

impl NodeLag {
    /// `byte_count` bytes of one message have arrived. A large entry delays every follower, so it shows no fault of this one.
    pub(crate) fn record_progress(&mut self, byte_count: usize) {
        if byte_count >= LARGE_MESSAGE_BYTES {
            self.start_time = None;
        }
    }

    /// A peer is behind too, so it would be no better leader.
    pub(crate) fn record_peer_lag(&mut self) {
        self.start_time = None;
    }

    pub(crate) fn has_late_commits(&self, now: Timestamp) -> bool {
        self.commit_lags.values().any(|lag| lag.is_behind(now))
    }

    pub(super) fn is_commit_late(&self, shard: ShardId, now: Timestamp) -> bool {
        self.commit_lags.get(&shard).is_some_and(|lag| lag.is_behind(now))
    }

    /// Returns whether most of `leaders` commit late, and none has a large entry, which any leader would commit late.
    fn update_commit_lags<'a>(&mut self, leaders: impl Iterator<Item = &'a Group>, now: Timestamp) -> bool {
        let (earlier_lags, mut has_large_entry) = (std::mem::take(&mut self.commit_lags), false);
        for group in leaders {
            let (log, mut lag) =
                (&group.raw.raft.raft_log, earlier_lags.get(&group.shard).copied().unwrap_or_default());
            lag.record_heartbeat(log.last_index(), log.committed, now);
            has_large_entry |= group.entries().iter_unapplied().any(|(_, data)| data.len() >= LARGE_MESSAGE_BYTES / 2);
            self.commit_lags.insert(group.shard, lag);
        }
        let late_count = self.commit_lags.values().filter(|lag| lag.is_behind(now)).count();
        2 * late_count > self.commit_lags.len() && !has_large_entry
    }

    pub(crate) fn update_state<'a>(
        &mut self,
        groups: impl Iterator<Item = &'a Group> + Clone,
        loses_large_packets: bool,
        now: Timestamp,
    ) {
        if now < self.next_update {
            return;
        }
        self.next_update = now + UPDATE_INTERVAL;
        let commits_late = self.update_commit_lags(groups.clone().filter(|group| group.is_leader()), now);
        let followers = groups.filter(|group| !group.is_leader());
        let behind_count = followers.clone().filter(|group| group.lag.is_behind(now)).count();
        self.is_behind = commits_late || 2 * behind_count > followers.count();
        self.start_time = self.is_behind.then(|| self.start_time.unwrap_or(now));
        self.is_continuous = self.start_time.is_some_and(|time| now - time > LASTING_LAG_DURATION);
        if self.is_continuous && commits_late {
            self.backoff_end = now + LEADERSHIP_BACKOFF;
        }
        self.is_continuous |= now < self.backoff_end;
        self.is_lasting = loses_large_packets || (self.is_lasting && behind_count > 0) || self.is_continuous;
    }
}
