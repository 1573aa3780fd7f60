//! Connects the node's `WatermarkTracker` to its replicas and its messages.

use meshvm_protocol::NodeId;

use super::Node;
use crate::replica::{Durability, Replica};
use crate::wire::{Body, GroupMessage};

impl Node {
    pub(super) fn update_timeline(&mut self) {
        let (tracker, context) = (&mut self.raft_services.watermarks, &self.context);
        if tracker.has_caught_up(context.process) || self.replicas.values().all(|replica| replica.group.is_rejoining())
        {
            return;
        }
        let is_current = |replica: &Replica| {
            replica.group.has_caught_up(context)
                && replica.durability == Durability::Durable
                && replica.group.has_applied_confirmation()
                // A node that the audit has not heard may have watermarks.
                && replica.shard.ledger.deferred_comparisons.is_empty()
        };
        // An old map may lack some of the node's replicas.
        let has_caught_up = self.replicas.values().all(is_current) && !self.membership.has_seen_later_map(context);
        if has_caught_up {
            context.disk.log.0.borrow_mut().clear_uncertain_tail();
        }
        tracker.record_process(context.process, has_caught_up, &context.disk);
    }

    pub(super) fn attach_disk_evidence(&mut self, recipient: NodeId, body: &mut Body) {
        let is_rejoin = |(_, message): &(_, GroupMessage)| {
            matches!(message, GroupMessage::RejoinQuery(_) | GroupMessage::RejoinAnswer(_))
        };
        let Body::Consensus { watermark, relayed_watermarks, disk_evidence, messages, .. } = body else { return };
        let tracker = &mut self.raft_services.watermarks;
        if watermark.is_some() {
            *relayed_watermarks = tracker.poll_relay(recipient, self.context.now);
        }
        if messages.iter().any(is_rejoin) {
            *disk_evidence = Some(Box::new(tracker.collect_evidence(recipient, &self.context.map)));
        }
    }

    pub(super) fn publish_watermarks(&mut self) {
        let (tracker, context) = (&mut self.raft_services.watermarks, &mut self.context);
        context.announce_watermark(tracker.get_own_watermark(context.process, &context.disk));
        tracker.log_table(&context.map, &context.disk, context.now);
    }
}
