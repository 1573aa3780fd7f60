//! The thread that tells peers that this process runs while its heartbeats are late (journal/decisions/keepalives.md).
//!
//! The core's thread is late if it has a long round, waits for the disk or shares its CPU. This thread has connections
//! of its own and uses almost no CPU time, so only a pause of the process or a network fault silences it too.

use std::io;
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use meshvm_core::{PeerMessage, STALL_TIMEOUT};
use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::PeerChannels;
use crate::io_runtime::{IoMode, IoRuntime, OffloadPolicy};

/// A peer gets a keepalive at least this often, so that the connection is open when it is needed.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(5);

struct Peer {
    heartbeat_deadline: Instant,
    last_keepalive: Option<Instant>,
}

/// Knows when each peer expects its next heartbeat.
pub(super) struct KeepaliveSchedule {
    heartbeat_interval: Duration,
    peers: Mutex<FxHashMap<NodeId, Peer>>,
}

impl KeepaliveSchedule {
    pub(super) fn new(heartbeat_interval: Duration) -> Self {
        Self { heartbeat_interval, peers: Mutex::default() }
    }

    fn lock_peers(&self) -> MutexGuard<'_, FxHashMap<NodeId, Peer>> {
        self.peers.lock().expect("no thread panics with the lock")
    }

    /// Call when a message has been written after which `node` expects the next within `interval_count` intervals.
    pub(super) fn record_heartbeat(&self, node: NodeId, interval_count: u32, now: Instant) {
        let (mut peers, heartbeat_deadline) = (self.lock_peers(), now + self.heartbeat_interval * interval_count);
        let peer = peers.entry(node).or_insert(Peer { heartbeat_deadline, last_keepalive: None });
        peer.heartbeat_deadline = peer.heartbeat_deadline.max(heartbeat_deadline);
    }

    /// Returns the peers that need a keepalive now, and the time of the next call.
    pub(super) fn poll_peers(&self, now: Instant) -> (Vec<NodeId>, Instant) {
        let get_due_time = |peer: &Peer| {
            let late_time = peer.heartbeat_deadline + self.heartbeat_interval / 4;
            let clamp = |last| late_time.min(last + RECONNECT_INTERVAL).max(last + self.heartbeat_interval / 2);
            peer.last_keepalive.map_or(now, clamp)
        };
        let (mut peers, mut due_nodes) = (self.lock_peers(), Vec::new());
        peers.retain(|_, peer| now < peer.heartbeat_deadline + STALL_TIMEOUT);
        for (&node, peer) in peers.iter_mut().filter(|(_, peer)| get_due_time(peer) <= now) {
            peer.last_keepalive = Some(now);
            due_nodes.push(node);
        }
        (due_nodes, peers.values().map(get_due_time).min().unwrap_or(now + self.heartbeat_interval))
    }
}

/// Dropping it stops the thread and closes its connections.
pub(crate) struct KeepaliveThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl KeepaliveThread {
    pub(crate) fn start(channels: &PeerChannels) -> io::Result<Self> {
        let runtime = IoRuntime::new(OffloadPolicy::Never)?;
        let (schedule, mut channels) =
            (channels.context.keepalive_schedule.clone(), PeerChannels::from_context(channels.context.clone()));
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let send_keepalives = async move {
            loop {
                let (nodes, next_time) = schedule.poll_peers(Instant::now());
                channels.send(nodes.into_iter().map(|node| (node, PeerMessage::create_keepalive())));
                if timeout_at(next_time, &mut stop_receiver).await.is_ok() {
                    return;
                }
            }
        };
        let run_thread = move || _ = runtime.block_on(IoMode::Inline, send_keepalives);
        Ok(Self(Some((stop_sender, thread::Builder::new().name("keepalive".into()).spawn(run_thread)?))))
    }
}

impl Drop for KeepaliveThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the keepalives of 12 s, if heartbeats are written until `stall_ms`.
    fn list_keepalive_times_ms(interval_count: u32, stall_ms: u64) -> Vec<u64> {
        let (schedule, start) = (KeepaliveSchedule::new(Duration::from_millis(100)), Instant::now());
        let mut next_time = start;
        let is_sent = |&milliseconds: &u64| {
            let now = start + Duration::from_millis(milliseconds);
            if milliseconds <= stall_ms && milliseconds.is_multiple_of(100 * u64::from(interval_count)) {
                schedule.record_heartbeat(NodeId(2), interval_count, now);
            }
            let mut nodes = Vec::new();
            if now >= next_time {
                (nodes, next_time) = schedule.poll_peers(now);
            }
            nodes == [NodeId(2)]
        };
        (0..12_000).filter(is_sent).collect()
    }

    #[test]
    fn keepalives_replace_late_heartbeats_until_the_stall_timeout() {
        for interval_count in [1, 3] {
            assert_eq!(list_keepalive_times_ms(interval_count, u64::MAX), [0, 5000, 10_000]);
            let deadline_ms = 600 + 100 * u64::from(interval_count);
            let expected = [0].into_iter().chain((deadline_ms + 25..deadline_ms + 2000).step_by(50));
            assert_eq!(list_keepalive_times_ms(interval_count, 600), Vec::from_iter(expected));
        }
    }
}
