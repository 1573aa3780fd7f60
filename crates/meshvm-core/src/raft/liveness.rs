//! Failure detection between the nodes that share a shard.

use std::cmp::Reverse;
use std::time::Duration;

use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

use crate::config::Config;
use crate::io::Timestamp;
use crate::wire::IDLE_HEARTBEAT_PERIOD;

/// One observation cannot put the estimate of the scheduling delay above this.
const DELAY_SAMPLE_MAX: Duration = Duration::from_secs(1);
const DELAY_DECAY_TIME: Duration = Duration::from_secs(3);
/// Electing a leader on a machine that is this overloaded would only add load.
const DELAY_TIMEOUT_FACTOR: u32 = 3;
/// Delays up to this are normal under load, and the base timeout covers them.
const TOLERATED_DELAY: Duration = Duration::from_millis(50);
/// A peer that is late this many times within `REPETITION_WINDOW` is overloaded, not paused
/// (journal/decisions/scale.md).
const REPETITION_COUNT: usize = 3;
const REPETITION_WINDOW: Duration = Duration::from_secs(10);

/// The next interruption of a thread may be several times as long as those that have recurred.
const JITTER_FACTOR: u32 = 2;
/// For this long after a part of a long message, the sender's link counts as congested rather than broken.
const CONGESTION_DURATION: Duration = Duration::from_secs(10);

struct Peer {
    boot_id: u64,
    /// Later than the last message by the heartbeats that the peer will skip.
    last_heard: Timestamp,
    /// The start of the period in which the peer has not been silent for a timeout.
    stable_since: Timestamp,
    /// When the peer was late within `REPETITION_WINDOW`, and by how much beyond `TOLERATED_DELAY`.
    recent_lateness: Vec<(Timestamp, Duration)>,
}

impl Peer {
    /// Returns the lateness that the peer has reached `REPETITION_COUNT` times recently, including now.
    fn record_lateness(&mut self, excess: Duration, now: Timestamp) -> Duration {
        if excess.is_zero() {
            return excess;
        }
        self.recent_lateness.retain(|&(time, _)| now - time < REPETITION_WINDOW);
        self.recent_lateness.push((now, excess));
        self.recent_lateness.sort_unstable_by_key(|&(_, excess)| Reverse(excess));
        self.recent_lateness.get(REPETITION_COUNT - 1).map_or(Duration::ZERO, |&(_, excess)| excess)
    }
}

pub(crate) struct Liveness {
    peers: FxHashMap<NodeId, Peer>,
    base_timeout: Duration,
    heartbeat_interval: Duration,
    /// How late at least two peers, or one peer repeatedly, have been recently, beyond `TOLERATED_DELAY`.
    scheduling_delay: Duration,
    /// By peer: when it was last late, and by how much.
    lateness: FxHashMap<NodeId, (Timestamp, Duration)>,
    last_step: Timestamp,
    /// By peer: when a part of a long message last arrived.
    progress_times: FxHashMap<NodeId, Timestamp>,
}

impl Liveness {
    pub(crate) fn new(config: &Config, now: Timestamp) -> Self {
        Self {
            peers: FxHashMap::default(),
            base_timeout: config.election_timeout,
            heartbeat_interval: config.heartbeat_interval,
            scheduling_delay: Duration::ZERO,
            lateness: FxHashMap::default(),
            last_step: now,
            progress_times: FxHashMap::default(),
        }
    }

    /// The silence after which a peer is suspected. It grows while the machine or the network is overloaded.
    pub(crate) fn get_timeout(&self) -> Duration {
        self.base_timeout + DELAY_TIMEOUT_FACTOR * self.scheduling_delay
    }

    /// The silence after which this node agrees with another's suspicion. It is bounded, so that one long timeout does
    /// not delay a failover.
    pub(crate) fn get_confirmation_timeout(&self) -> Duration {
        (self.get_timeout() * 2 / 3).min(self.base_timeout * 3 / 2)
    }

    /// Records a step that was due at `deadline`. If it is late, returns for how long the node could not listen.
    pub(crate) fn record_step(&mut self, now: Timestamp, deadline: Timestamp) -> Option<Duration> {
        let decay = (now - self.last_step).div_duration_f64(DELAY_DECAY_TIME);
        let delay = now - deadline.max(self.last_step);
        self.scheduling_delay = self.scheduling_delay.div_f64(1.0 + decay);
        self.last_step = now;
        (delay > TOLERATED_DELAY).then(|| {
            self.peers.values_mut().for_each(|peer| peer.last_heard = peer.last_heard + delay);
            delay
        })
    }

    /// This node or a peer is interrupted repeatedly, for `excess` beyond the normal. That precedes late heartbeats.
    pub(super) fn record_jitter(&mut self, excess: Duration) {
        self.scheduling_delay = self.scheduling_delay.max((JITTER_FACTOR * excess).min(DELAY_SAMPLE_MAX / 2));
    }

    /// A part of a long message from `node` has arrived.
    pub(crate) fn record_progress(&mut self, node: NodeId, now: Timestamp) {
        self.progress_times.insert(node, now);
        self.record_keepalive(node, now);
    }

    pub(crate) fn is_congested(&self, node: NodeId, now: Timestamp) -> bool {
        self.progress_times.get(&node).is_some_and(|&time| now - time < CONGESTION_DURATION)
    }

    /// One late peer was probably paused. Two at about the same time mean overload.
    fn record_lateness(&mut self, node: NodeId, excess: Duration, now: Timestamp) {
        if !excess.is_zero() {
            self.lateness.retain(|&other, (time, _)| other != node && now - *time < DELAY_DECAY_TIME / 3);
            let confirmed = self.lateness.values().map(|&(_, other)| other.min(excess)).max().unwrap_or_default();
            self.scheduling_delay = self.scheduling_delay.max(confirmed);
            self.lateness.insert(node, (now, excess));
        }
    }

    /// Records a consensus message, and returns whether the peer's previous message had another boot id.
    pub(crate) fn record_message(&mut self, node: NodeId, boot_id: u64, is_idle: bool, now: Timestamp) -> bool {
        let timeout = self.get_timeout();
        let skipped_time = if is_idle { self.heartbeat_interval * (IDLE_HEARTBEAT_PERIOD - 1) } else { Duration::ZERO };
        let peer = self.peers.entry(node).or_insert(Peer {
            boot_id,
            last_heard: now,
            stable_since: now,
            recent_lateness: Vec::new(),
        });
        let has_restarted = peer.boot_id != boot_id;
        let silence = now - peer.last_heard;
        if has_restarted || silence > timeout {
            peer.stable_since = now;
        }
        let excess = silence.saturating_sub(self.heartbeat_interval + TOLERATED_DELAY).min(DELAY_SAMPLE_MAX);
        (peer.boot_id, peer.last_heard) = (boot_id, peer.last_heard.max(now + skipped_time));
        if !has_restarted {
            self.scheduling_delay = self.scheduling_delay.max(peer.record_lateness(excess, now));
            // A longer silence is a fault. After a cut, this node would take the silence of all its peers for overload.
            if silence <= timeout {
                self.record_lateness(node, excess, now);
            }
        }
        has_restarted
    }

    pub(crate) fn get_boot_id(&self, node: NodeId) -> Option<u64> {
        self.peers.get(&node).map(|peer| peer.boot_id)
    }

    pub(crate) fn record_keepalive(&mut self, node: NodeId, now: Timestamp) {
        if let Some(peer) = self.peers.get(&node) {
            self.record_message(node, peer.boot_id, false, now);
        }
    }

    /// The time from which the silence of `node` counts, if it has just sent a message.
    pub(crate) fn get_contact_time(&self, node: NodeId, now: Timestamp) -> Timestamp {
        self.peers.get(&node).map_or(now, |peer| peer.last_heard.max(now))
    }

    pub(crate) fn get_silence(&self, node: NodeId, now: Timestamp) -> Duration {
        self.peers.get(&node).map_or(Duration::MAX, |peer| now - peer.last_heard)
    }

    pub(crate) fn is_alive(&self, node: NodeId, now: Timestamp) -> bool {
        self.get_silence(node, now) <= self.get_timeout()
    }

    pub(crate) fn is_stable_for(&self, node: NodeId, duration: Duration, now: Timestamp) -> bool {
        self.is_alive(node, now) && now - self.peers[&node].stable_since >= duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_extends_the_timeout_only_when_it_is_late_repeatedly() {
        let (config, mut now) = (Config::default(), Timestamp::default());
        let mut liveness = Liveness::new(&config, now);
        let mut record_silence = |milliseconds| {
            now = now + Duration::from_millis(milliseconds);
            liveness.record_message(NodeId(2), 0, false, now);
            liveness.get_timeout()
        };
        for milliseconds in [0, 2000, 100, 500] {
            assert_eq!(record_silence(milliseconds), config.election_timeout);
        }
        assert_eq!(record_silence(400), config.election_timeout + DELAY_TIMEOUT_FACTOR * Duration::from_millis(250));
    }

    #[test]
    fn two_late_peers_extend_the_timeout_unless_they_have_exceeded_it() {
        for (silence_ms, expected_ms) in [(240, 250 + 3 * 90), (2000, 250)] {
            let mut liveness = Liveness::new(&Config::default(), Timestamp::default());
            for (node, milliseconds) in [(2, 0), (3, 0), (2, silence_ms), (3, silence_ms)] {
                liveness.record_message(NodeId(node), 0, false, Timestamp(Duration::from_millis(milliseconds)));
            }
            assert_eq!(liveness.get_timeout(), Duration::from_millis(expected_ms));
        }
    }
}
