//! Detects that the large packets of this node are lost, which heartbeats do not show
//! (journal/bugs/B112-mtu-black-hole.md).
//!
//! The live peers take turns at returning a padded message, so the fault of one peer or link does not count against this node.

use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

use super::Node;
use crate::io::Timestamp;
use crate::wire::Body;

/// Fills a jumbo frame.
static PADDING: [u8; 9 << 10] = [0; _];
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const UNANSWERED_COUNT_MAX: u64 = 10;

#[derive(Default)]
pub(super) struct MtuCheck {
    next_probe: Timestamp,
    probe_count: usize,
    unanswered_count: u64,
    next_early_answers: FxHashMap<NodeId, Timestamp>,
}

impl MtuCheck {
    pub(super) fn has_failed(&self) -> bool {
        self.unanswered_count > UNANSWERED_COUNT_MAX
    }
}

impl Node {
    fn send_padded_message(&mut self, peer: NodeId, is_answer: bool) {
        self.context.send(peer, Body::MtuProbe { is_answer, padding: Bytes::from_static(&PADDING) });
    }

    pub(super) fn handle_mtu_probe(&mut self, peer: NodeId, is_answer: bool) {
        if is_answer {
            (self.mtu_check.next_probe, self.mtu_check.unanswered_count) = (self.context.now + PROBE_INTERVAL, 0);
        } else {
            self.send_padded_message(peer, true);
        }
    }

    /// A long message of `peer` is arriving, so its large packets are not lost. That message may delay its probes.
    pub(super) fn answer_delayed_mtu_probes(&mut self, peer: NodeId) {
        let next_answer = self.mtu_check.next_early_answers.entry(peer).or_default();
        if self.context.now >= *next_answer {
            *next_answer = self.context.now + PROBE_INTERVAL;
            self.send_padded_message(peer, true);
        }
    }

    pub(super) fn send_mtu_probe(&mut self) {
        let now = self.context.now;
        if now < self.mtu_check.next_probe {
            return;
        }
        let is_alive = |&peer: &_| self.raft_services.liveness.is_alive(peer, now);
        let (peers, check) = (Vec::from_iter(self.list_peers().into_iter().filter(is_alive)), &mut self.mtu_check);
        check.next_probe = now + RETRY_INTERVAL;
        if let Some(index) = check.probe_count.checked_rem(peers.len()) {
            check.probe_count += 1;
            check.unanswered_count += 1;
            self.send_padded_message(peers[index], false);
        }
    }
}
