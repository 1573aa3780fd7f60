//! Failure detection between the nodes that share a shard.

use std::time::Duration;

use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

use crate::io::Timestamp;

/// One late step cannot add more than this to the estimate of the scheduling delay.
const DELAY_SAMPLE_MAX: Duration = Duration::from_millis(400);
const DELAY_HALF_LIFE: Duration = Duration::from_secs(1);
/// Electing a leader on a machine that is this overloaded would only add load.
const DELAY_TIMEOUT_FACTOR: u32 = 4;

struct Peer {
    boot_id: u64,
    last_heard: Timestamp,
    /// The start of the period in which the peer has not been silent for a timeout.
    stable_since: Timestamp,
}

pub(crate) struct Liveness {
    peers: FxHashMap<NodeId, Peer>,
    base_timeout: Duration,
    /// How late this node's own steps have been recently.
    scheduling_delay: Duration,
    last_step: Timestamp,
}

impl Liveness {
    pub(crate) fn new(base_timeout: Duration, now: Timestamp) -> Self {
        Self { peers: FxHashMap::default(), base_timeout, scheduling_delay: Duration::ZERO, last_step: now }
    }

    /// The silence after which a peer is suspected. It grows while this node is itself paused or starved.
    pub(crate) fn get_timeout(&self) -> Duration {
        self.base_timeout + DELAY_TIMEOUT_FACTOR * self.scheduling_delay
    }

    /// Records a step that was due at `deadline`, and returns whether the node was paused.
    pub(crate) fn record_step(&mut self, now: Timestamp, deadline: Timestamp) -> bool {
        let half_lives = (now - self.last_step).div_duration_f64(DELAY_HALF_LIFE);
        let delay = now - deadline.max(self.last_step);
        self.scheduling_delay = self.scheduling_delay.div_f64(1.0 + half_lives).max(delay.min(DELAY_SAMPLE_MAX));
        self.last_step = now;
        let was_paused = delay > self.base_timeout / 2;
        if was_paused {
            self.peers.values_mut().for_each(|peer| peer.last_heard = peer.last_heard + delay);
        }
        was_paused
    }

    /// Records a consensus message, and returns whether the peer's previous message had another boot id.
    pub(crate) fn record_message(&mut self, node: NodeId, boot_id: u64, now: Timestamp) -> bool {
        let timeout = self.get_timeout();
        let peer = self.peers.entry(node).or_insert(Peer { boot_id, last_heard: now, stable_since: now });
        let has_restarted = peer.boot_id != boot_id;
        if has_restarted || now - peer.last_heard > timeout {
            peer.stable_since = now;
        }
        (peer.boot_id, peer.last_heard) = (boot_id, now);
        has_restarted
    }

    pub(crate) fn is_alive(&self, node: NodeId, now: Timestamp) -> bool {
        self.peers.get(&node).is_some_and(|peer| now - peer.last_heard <= self.get_timeout())
    }

    pub(crate) fn is_stable_for(&self, node: NodeId, duration: Duration, now: Timestamp) -> bool {
        self.is_alive(node, now) && now - self.peers[&node].stable_since >= duration
    }
}
