//! Dispatches the messages of peers, and those that the node sends to itself.

use meshvm_protocol::{NodeId, RecoveryHistory};

use super::Node;
use super::prefetch::Delivery;
use crate::error::FatalError;
use crate::placement::divert_offer;
use crate::raft::answer_without_replica;
use crate::recovery::admit_history;
use crate::replica::Replica;
use crate::wire::{
    AuditResponse, Body, DelegateMessage, GroupMessage, Lane, MembershipMessage, PeerMessage, RunAheadMessage,
    SnapshotMessage,
};

impl Node {
    /// Takes a message from the connection to `peer`, which is its source or a relay.
    pub(super) fn receive_message(&mut self, peer: NodeId, message: PeerMessage) -> Result<(), FatalError> {
        if !self.admit_founding(peer, &message)? {
            return Ok(());
        }
        self.membership.compare_cluster_versions(peer, message.cluster_version, &mut self.context)?;
        let (PeerMessage { mut body, mut relay, .. }, context) = (message, &mut self.context);
        if let Some(header) = relay.as_mut().filter(|header| header.destination != context.node) {
            body = divert_offer(header, body, context);
        }
        let sender = relay.map_or(peer, |header| header.source);
        if let Some(header) = relay.filter(|header| header.destination != context.node) {
            if !context.map.members.contains_key(&header.destination) {
                self.membership.observe_node(header.destination, context);
            } else if let Some(body) = self.services.delegate.caches.merge_request(header, body, context) {
                context.forward(header, body);
            }
        } else if context.map.members.contains_key(&sender) {
            // A message that a timer repeats does not show that its sender receives anything.
            if body.get_lane() == Lane::Transfer
                && !matches!(
                    body,
                    Body::Ping(_)
                        | Body::Pong { .. }
                        | Body::RelayWithdrawal
                        | Body::PathLoss(_)
                        | Body::Gateway(_)
                        | Body::DelayedJob { .. }
                        | Body::Membership(_)
                        | Body::FindLeader(_)
                        | Body::Snapshot(..)
                        | Body::AuditRequest { .. }
                        | Body::WatermarkQuery(_)
                        | Body::KnownProcess(_)
                )
            {
                context.routes.record_message(sender, context.now);
            }
            self.handle_message(sender, body)?;
        } else {
            // The sender has joined in a later version of the map, or was removed.
            match body {
                Body::Membership(MembershipMessage::Map(..)) => self.handle_message(sender, body)?,
                _ if sender <= context.map.last_node => self.membership.send_map(sender, context),
                _ => self.membership.observe_node(sender, context),
            }
        }
        Ok(())
    }

    /// Only clocks order two conflicting lineages. So the later one replaces this node's only if its sender takes part in a
    /// shard, which a directory that has merely returned does not, or if most nodes have it.
    fn admit_lineage(&mut self, sender: NodeId, history: &RecoveryHistory, body: &Body) -> Result<bool, FatalError> {
        let own_history = &self.context.recovery_history;
        if history.conflicts_with(own_history) && history.is_later_than(own_history) {
            let is_sender_active = matches!(body, Body::Consensus { messages, .. } if messages.iter().any(|(_, message)| {
                matches!(message, GroupMessage::Raft(..) | GroupMessage::Heartbeat { .. })
            }));
            if !self.record_foreign_peer(sender) && !is_sender_active {
                return Ok(false);
            }
            self.foreign_peers.clear();
        }
        self.foreign_peers.remove(&sender);
        admit_history(sender, history, &self.replicas, &mut self.context)
    }

    fn handle_message(&mut self, sender: NodeId, body: Body) -> Result<(), FatalError> {
        if let Body::Consensus { recovery_history, .. } | Body::Membership(MembershipMessage::Map(_, recovery_history)) =
            &body
            && !self.admit_lineage(sender, recovery_history, &body)?
        {
            self.membership.send_map(sender, &mut self.context);
            return Ok(());
        }
        if let Body::Consensus { process, recipient, .. } = body
            && !self.admit_process(sender, process, recipient)
        {
            return Ok(());
        }
        if matches!(
            body,
            Body::PayloadRequest { .. }
                | Body::Snapshot(_, SnapshotMessage::Request(_))
                | Body::RunAhead(RunAheadMessage::RecordsRequest { .. })
        ) {
            return self.deliver_when_resident(Delivery::Message(sender, body), 0);
        }
        self.dispatch_message(sender, body)
    }

    pub(super) fn dispatch_message(&mut self, sender: NodeId, body: Body) -> Result<(), FatalError> {
        let (replicas, context) = (&mut self.replicas, &mut self.context);
        match body {
            Body::Custody(shard, _) | Body::PayloadRequest { shard, .. } | Body::FindLeader(shard)
                if !replicas.contains_key(&shard) =>
            {
                self.membership.redirect_sender(sender, shard, context)
            }
            Body::Gateway(message) => self.handle_gateway_message(sender, message)?,
            Body::RunAhead(message) => self.handle_run_ahead_message(sender, message)?,
            Body::Keepalive => self.raft_services.liveness.record_keepalive(sender, context.now),
            Body::Ping(clock) => context.router.answer_ping(sender, clock, context.now),
            Body::Pong { mean_delay_ms } => context.router.handle_pong(sender, mean_delay_ms, context.now),
            Body::RelayWithdrawal => context.router.record_withdrawal(sender, context.now),
            Body::PathLoss(node) => context.router.record_relay_loss(node),
            Body::Membership(message) => {
                self.membership.handle_message(sender, message, replicas, &mut self.raft_services, context)?
            }
            Body::DelayedJob { job, dimension_count } => {
                context.router.broadcast(
                    dimension_count,
                    |dimension_count| Body::DelayedJob { job, dimension_count },
                    context.now,
                );
                self.services.call_admission.record_delay(job, context.now);
            }
            Body::FoundingRefusal(_) | Body::VersionNotice => {}
            Body::KnownProcess(process) => self.handle_known_process(process),
            Body::MtuProbe { is_answer, .. } => self.handle_mtu_probe(sender, is_answer),
            Body::DiskSpace(estimate) => context.record_space_estimate(sender, estimate),
            Body::Health { report, is_query } => self.handle_health_report(sender, report, is_query),
            Body::Admission(message) => self.handle_admission_message(sender, message)?,
            Body::Consensus {
                process,
                recipient,
                map_version,
                is_stopping,
                is_idle,
                is_lagging,
                watermark,
                relayed_watermarks,
                disk_evidence,
                mut messages,
                ..
            } => {
                // A message for an earlier process may be from a history that both nodes have lost.
                if recipient != context.process {
                    // A rejoining replica only learns from it whom to query. A pin message names what it is for.
                    let is_rejoining =
                        |shard: &_| replicas.get(shard).is_some_and(|replica| replica.group.is_rejoining());
                    messages.retain(|(shard, message)| {
                        matches!(message, GroupMessage::RejoinQuery(_) | GroupMessage::Pin(_)) || is_rejoining(shard)
                    });
                }
                context.memory.checkpoint_lag.record_peer(sender, is_lagging, context.now);
                self.raft_services.record_peer(sender, is_stopping);
                context.router.record_contact(sender, context.now);
                if let Some(watermark) = watermark {
                    self.raft_services.watermarks.record_heartbeat(sender, watermark, relayed_watermarks);
                }
                if let Some(evidence) = disk_evidence {
                    self.raft_services.watermarks.record_evidence(sender, process, *evidence, &context.disk);
                    if self.raft_services.watermarks.timeline.is_rolled_back {
                        replicas.values_mut().for_each(|replica| replica.group.distrust_disk());
                    }
                }
                self.membership.compare_versions(sender, map_version, context);
                if self.raft_services.liveness.record_message(sender, process.boot_id, is_idle, context.now) {
                    replicas.values_mut().for_each(|replica| replica.group.reset_progress(sender));
                }
                for (shard, message) in messages {
                    if let Some(replica) = replicas.get_mut(&shard) {
                        replica.handle_group_message(sender, message, &mut self.raft_services, context);
                    } else if context.has_shard(shard) {
                        answer_without_replica(sender, shard, message, context);
                    }
                }
            }
            Body::Custody(shard, message) => {
                if let Some(replica) = replicas.get_mut(&shard) {
                    replica.handle_custody_message(
                        sender,
                        message,
                        &mut self.services,
                        &self.raft_services,
                        context,
                    )?;
                }
            }
            Body::PayloadRequest { shard, reply_to, payload } => {
                if let Some(replica) = replicas.get_mut(&shard) {
                    replica.serve_payload(sender, reply_to, payload, &self.raft_services, context)?;
                }
            }
            Body::Receipts { acknowledgements, congested_queues } => {
                for acknowledgement in acknowledgements {
                    self.services.delegate.acknowledge(acknowledgement.destination, acknowledgement.id, context);
                    if let Some(Replica { leader: Some(leader), .. }) = replicas.get_mut(&acknowledgement.id.source) {
                        leader.handle_acknowledgement(acknowledgement, context);
                    }
                }
                context.congestion.add_queues(congested_queues, context.now);
            }
            Body::StateRequest { destination, id, is_forwarded, committed_stop } => {
                if let Some(stop) = committed_stop {
                    let message = DelegateMessage::Committed(vec![*stop]);
                    self.services.delegate.handle_message(
                        sender,
                        id.source,
                        message,
                        &mut self.services.runtime,
                        context,
                    );
                }
                if self.services.delegate.resend_state(destination, id, &mut self.services.runtime, context) {
                    return Ok(());
                }
                match replicas.get_mut(&id.source).and_then(|replica| replica.leader.as_mut()) {
                    Some(leader) => leader.handle_state_request(destination, id.sequence, &mut self.services, context),
                    // This node is a former delegate or custodian. The receiver is keeping room for the state.
                    None if !is_forwarded => context.route(
                        id.source,
                        Body::StateRequest { destination, id, is_forwarded: true, committed_stop: None },
                    ),
                    None => {}
                }
            }
            Body::Delegate(shard, message) => {
                self.services.delegate.handle_message(sender, shard, message, &mut self.services.runtime, context)
            }
            Body::FindFinished(homes) => {
                let mut serials = Vec::new();
                for home in homes {
                    let Some(replica) = replicas.get(&home) else {
                        self.membership.redirect_sender(sender, home, context);
                        continue;
                    };
                    serials.push((home, replica.shard.ledger.finished_serials.clone()));
                    if replica.leader.is_none() {
                        context.send(sender, replica.create_redirect(&self.raft_services, context));
                    }
                }
                context.send(sender, Body::Finished(serials));
            }
            Body::Finished(serials) => {
                serials.into_iter().for_each(|(home, serials)| self.services.finished_programs.update(home, serials))
            }
            Body::AuditRequest { nonce, shards, epochs, first_witness } => {
                // The answer misses the offers that are still on their way, so it fences them.
                for (shard, epoch) in shards.iter().zip(epochs).filter_map(|(&shard, epoch)| Some((shard, epoch?))) {
                    context.routes.learn_leader(shard, epoch, sender, &context.map);
                }
                let response =
                    AuditResponse::new(nonce, &shards, first_witness, replicas, &self.raft_services, context);
                context.send(sender, response.into_body(replicas, context))
            }
            Body::AuditResponse(response) => {
                self.auditor.handle_response(sender, response, None, replicas, &self.raft_services, context)?
            }
            Body::AuditResponseWithGaps(response, overtaken) => self.auditor.handle_response(
                sender,
                response,
                Some(overtaken),
                replicas,
                &self.raft_services,
                context,
            )?,
            Body::WatermarkQuery(query) => {
                let is_rolled_back = self.raft_services.watermarks.detect_rollback(&query.watermarks, &context.disk);
                context.send(sender, Body::WatermarkAnswer { query, is_rolled_back })
            }
            Body::WatermarkAnswer { query, is_rolled_back } => {
                self.auditor.record_verdict(sender, &query, is_rolled_back)
            }
            Body::FindLeader(shard) => {
                if let Some(replica) = replicas.get(&shard) {
                    context.send(sender, replica.create_redirect(&self.raft_services, context));
                }
            }
            Body::Elected { shard, epoch, leader, dimension_count } => {
                let create_body = |dimension_count| Body::Elected { shard, epoch, leader, dimension_count };
                context.router.broadcast(dimension_count, create_body, context.now);
                self.handle_message(sender, Body::Redirect { shard, epoch, leader: Some(leader) })?;
            }
            Body::Redirect { shard, .. } if !context.has_shard(shard) => {}
            Body::Redirect { shard, leader: None, .. } => {
                context.routes.refute_leader(shard, sender, &context.map, context.now)
            }
            Body::Redirect { shard, epoch, leader: Some(leader) } => {
                self.membership.observe_node(leader, context);
                context.routes.learn_leader(shard, epoch, leader, &context.map);
                if let Some(replica) = replicas.get_mut(&shard).filter(|replica| replica.group.is_leader()) {
                    replica.group.observe_epoch(epoch);
                    replica.check_leadership(&self.raft_services, context);
                }
            }
            Body::Snapshot(shard, message) => match (replicas.get_mut(&shard), message) {
                (Some(replica), message) => {
                    replica.handle_snapshot_message(sender, message, &mut self.raft_services, context)?
                }
                (None, SnapshotMessage::Request(request)) => {
                    context.send(sender, Body::Snapshot(shard, SnapshotMessage::Refusal { nonce: request.nonce }))
                }
                (None, _) => {}
            },
        }
        Ok(())
    }

    fn handle_run_ahead_message(&mut self, sender: NodeId, message: RunAheadMessage) -> Result<(), FatalError> {
        let (services, context) = (&mut self.services, &mut self.context);
        match message {
            RunAheadMessage::RecordsRequest { shard, partition_prefix, scanned_bytes } => {
                if let Some(Replica { leader: Some(leader), shard, .. }) = self.replicas.get_mut(&shard) {
                    let records = leader.encode_records(&partition_prefix, scanned_bytes, shard, context)?;
                    context.send(sender, Body::RunAhead(RunAheadMessage::Records { partition_prefix, records }));
                }
            }
            RunAheadMessage::Records { partition_prefix, records } => {
                services.run_ahead.store_records(&partition_prefix, records, context)?
            }
            RunAheadMessage::InputParts(stop, parts) => {
                let score = services.runtime.modules.get(stop.program.job).map(|job| job.prediction_score);
                services.runtime.predicted_parts.insert(stop, parts, score, &context.memory.previews);
            }
            RunAheadMessage::Run { next_stop, image, input } => {
                if let Some(job) = services.runtime.modules.get(next_stop.program.job) {
                    services.run_ahead.adopt_run(next_stop, job, image, input, context);
                }
            }
        }
        Ok(())
    }

    /// Handles the messages that the node has sent to itself so far, and the route changes.
    pub(super) fn handle_local_messages(&mut self) -> Result<(), FatalError> {
        for body in self.context.take_local_messages() {
            self.handle_message(self.context.node, body)?;
        }
        let changed_shards = self.context.routes.take_changed();
        if !changed_shards.is_empty() {
            self.redirect_forwarded_calls(&changed_shards);
            self.services.delegate.handle_route_changes(&changed_shards, &mut self.context);
            for leader in self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut()) {
                leader.handle_route_changes(&changed_shards, &mut self.services, &mut self.context);
            }
        }
        let mut lost_nodes = self.context.router.take_lost_nodes();
        self.context.routes.hasten_queries(&lost_nodes, &self.context.map, self.context.now);
        // The node of a replaced leader has probably failed, and only its neighbours can see what it has not relayed.
        lost_nodes.append(&mut self.context.routes.take_replaced_leaders());
        if !lost_nodes.is_empty() {
            for Replica { leader, shard, .. } in self.replicas.values_mut() {
                if let Some(leader) = leader {
                    leader.handle_lost_nodes(shard.id, &lost_nodes, &mut self.services, &mut self.context);
                }
            }
        }
        Ok(())
    }
}
