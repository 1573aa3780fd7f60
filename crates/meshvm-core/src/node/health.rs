//! Exchanges health reports with the peers, on a lane on which no entries wait.

use std::collections::BTreeSet;

use meshvm_protocol::NodeId;

use super::Node;
use crate::wire::{Body, HealthReport};

impl Node {
    /// Call once per heartbeat interval.
    pub(super) fn update_health(&mut self) {
        let (services, context) = (&mut self.raft_services, &mut self.context);
        let groups = self.replicas.values().map(|replica| &replica.group);
        let is_report_due =
            services.health.update_state(groups.clone(), self.mtu_check.has_failed(), &mut services.liveness, context);
        context.announce_slowness(services.health.avoids_leadership);
        if services.is_stopping || services.health.avoids_relaying() {
            context.router.withdraw_as_relay(context.now);
        }
        // On a congested link, the leader's answer stands in for its heartbeat. It knows best whether it should resign.
        let late_leaders = groups.filter_map(|group| group.get_late_leader(context));
        let mut peers =
            BTreeSet::from_iter(late_leaders.filter(|&node| services.liveness.is_congested(node, context.now)));
        if is_report_due {
            peers.extend(self.list_peers());
        }
        peers.into_iter().for_each(|peer| self.send_health_report(peer, true));
    }

    fn send_health_report(&mut self, peer: NodeId, is_query: bool) {
        let report = self.raft_services.health.create_report(peer, &self.context);
        self.context.send(peer, Body::Health { report, is_query });
    }

    pub(super) fn handle_health_report(&mut self, peer: NodeId, report: HealthReport, is_query: bool) {
        let (services, now) = (&mut self.raft_services, self.context.now);
        services.health.record_report(peer, report, &mut services.liveness, now);
        if is_query {
            self.send_health_report(peer, false);
        } else if services.liveness.is_congested(peer, now) {
            services.liveness.record_keepalive(peer, now);
            self.replicas.values_mut().for_each(|replica| replica.group.extend_leader_contact(peer, now));
        }
    }
}
