//! The protocol.

use stateright::{Model, Property};

use crate::state::{
    Action, Cluster, Delegate, Delta, ExecutionState, HOME_SHARD, LeaderState, Message, Payload, SHARD_COUNT, ShardId,
    StopRecord, Transfer, TransferId,
};
use crate::{CustodyModel, Defect, properties, recovery};

impl Model for CustodyModel {
    type State = Cluster;
    type Action = Action;

    /// The launch is committed at the home shard, and its first transfer is in the outbox.
    fn init_states(&self) -> Vec<Cluster> {
        let mut cluster = Cluster::default();
        cluster.get_shard(HOME_SHARD).replicated.has_input = true;
        let id = TransferId { source: HOME_SHARD, destination: 1, sequence: 0 };
        self.take_custody(&mut cluster, Transfer { id, payload: Payload::Hop, state_hash: Vec::new() }, true);
        vec![cluster]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        for message in &cluster.network {
            actions.extend([Action::Deliver, Action::Duplicate, Action::Lose].map(|action| action(message.clone())));
        }
        if let Some(delegate) = &cluster.delegate {
            actions.push(Action::MoveState);
            actions.extend(delegate.proposed.is_none().then_some(Action::FetchPartition));
        }
        self.list_recovery_actions(cluster, actions);
        let can_fail = cluster.fault_count < self.fault_count_max;
        for (id, shard) in (0..).zip(&cluster.shards) {
            let (replicated, leader) = (&shard.replicated, &shard.leader);
            if self.defect != Some(Defect::NoRevival) || replicated.epoch == 0 {
                actions.extend(replicated.outbox.iter().cloned().map(Action::Probe));
            }
            let is_collectible = !cluster.results.is_empty()
                || (self.defect == Some(Defect::EarlyLinkCollection) && replicated.outbox.is_empty());
            // An import or a cancellation is ordered behind the leader's uncommitted tail.
            let can_write = leader.uncommitted.is_none() && cluster.results.is_empty();
            let candidates = [
                (leader.uncommitted.is_some(), Action::Commit(id)),
                (leader.rebuild.is_some(), Action::FetchLink(id)),
                (is_collectible && !replicated.links.is_empty(), Action::CollectLinks(id)),
                (shard.zombie.is_some(), Action::CommitAsZombie(id)),
                (can_fail && (!replicated.outbox.is_empty() || leader.uncommitted.is_some()), Action::Elect(id)),
                (can_fail && !leader.ghosts.is_empty(), Action::EvictGhosts(id)),
                (can_fail && can_write && !replicated.is_cancelled, Action::Cancel(id)),
                (can_write && !cluster.has_imported, Action::Import(id)),
            ];
            actions.extend(candidates.into_iter().filter_map(|(is_enabled, action)| is_enabled.then_some(action)));
        }
    }

    fn next_state(&self, previous: &Cluster, action: Action) -> Option<Cluster> {
        let mut next = previous.clone();
        let cluster = &mut next;
        cluster.fault_count +=
            u8::from(matches!(action, Action::Elect(_) | Action::EvictGhosts(_) | Action::Cancel(_)));
        match action {
            Action::Deliver(message) => {
                cluster.network.remove(&message);
                self.receive_message(cluster, message);
            }
            Action::Duplicate(message) => self.receive_message(cluster, message),
            Action::Lose(message) => {
                cluster.network.remove(&message);
            }
            Action::Commit(shard) => {
                let record = cluster.get_shard(shard).leader.uncommitted.take()?;
                self.apply_record(cluster, record);
            }
            Action::CommitAsZombie(shard) => {
                let record = cluster.get_shard(shard).zombie.take()?;
                self.apply_record(cluster, record);
            }
            Action::FetchPartition => self.fetch_partition(cluster),
            Action::MoveState => self.move_state(cluster),
            Action::Probe(transfer) => self.send_offer(cluster, transfer, false),
            Action::FetchLink(shard) => self.fetch_link(cluster, shard),
            Action::CollectLinks(shard) => cluster.get_shard(shard).replicated.links.clear(),
            Action::Elect(shard) => {
                let shard = cluster.get_shard(shard);
                shard.replicated.epoch += 1;
                shard.zombie = shard.leader.uncommitted.take().or(shard.zombie.take());
                shard.leader = LeaderState::default();
            }
            Action::EvictGhosts(shard) => cluster.get_shard(shard).leader.ghosts.clear(),
            Action::Cancel(shard) => cluster.get_shard(shard).replicated.is_cancelled = true,
            Action::StopReplication(shard) => {
                cluster.survivor = Some((shard, cluster.get_shard(shard).replicated.clone()))
            }
            Action::Override => recovery::override_shard(cluster)?,
            Action::AbandonPrograms(shard) => recovery::abandon_programs(cluster.get_shard(shard)),
            Action::Import(shard) => {
                cluster.has_imported = true;
                cluster.get_shard(shard).replicated.counter += 1;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}

impl CustodyModel {
    /// A full network loses the message.
    pub(crate) fn send_message(&self, cluster: &mut Cluster, message: Message) {
        if cluster.network.len() < self.network_capacity {
            cluster.network.insert(message);
        }
    }

    fn send_offer(&self, cluster: &mut Cluster, transfer: Transfer, has_state: bool) {
        let source_epoch = cluster.get_shard(transfer.id.source).replicated.epoch;
        let has_state = has_state || transfer.payload != Payload::Hop;
        self.send_message(cluster, Message::Offer { transfer, source_epoch, has_state });
    }

    /// Whether the transfer is consumed, or may have been by an entry that is lost.
    pub(crate) fn is_consumed(&self, cluster: &mut Cluster, id: TransferId) -> bool {
        let replicated = &cluster.get_shard(id.destination).replicated;
        (replicated.consumed.contains(&id) && self.defect != Some(Defect::NoDeduplication))
            || (replicated.is_abandoned && self.defect != Some(Defect::NoIncarnationCheck))
    }

    fn receive_message(&self, cluster: &mut Cluster, message: Message) {
        match message {
            Message::Offer { transfer, source_epoch, has_state } => {
                if check_epoch(cluster, transfer.id, source_epoch) {
                    self.receive_offer(cluster, transfer, has_state);
                }
            }
            Message::FetchedStop { transfer, source_epoch, version } => {
                if check_epoch(cluster, transfer.id, source_epoch) {
                    self.receive_fetched_stop(cluster, transfer, version);
                }
            }
            Message::NextToken { transfer, source_epoch } => self.receive_next_token(cluster, transfer, source_epoch),
            Message::StateRequest(id) => {
                let shard = cluster.get_shard(id.source);
                let Some(transfer) = shard.replicated.outbox.iter().find(|entry| entry.id == id).cloned() else {
                    return;
                };
                if shard.leader.ghosts.contains(&transfer.state_hash) {
                    self.send_offer(cluster, transfer, true);
                } else {
                    shard.leader.rebuild.get_or_insert((transfer, ExecutionState::new()));
                }
            }
            Message::CustodyAck(id) => {
                let shard = cluster.get_shard(id.source);
                shard.replicated.outbox.retain(|entry| entry.id != id);
                shard.replicated.has_input &= self.defect != Some(Defect::EarlyInputDeletion);
                let outbox = &shard.replicated.outbox;
                shard.leader.ghosts.retain(|ghost| outbox.iter().any(|entry| entry.state_hash == *ghost));
            }
        }
    }

    fn receive_offer(&self, cluster: &mut Cluster, inbound: Transfer, has_state: bool) {
        let id = inbound.id;
        let is_consumed = self.is_consumed(cluster, id);
        // A stop that gets no answer from the home is dropped, and the custodian offers it again.
        let can_run = inbound.payload != Payload::Hop || cluster.has_input();
        let shard = cluster.get_shard(id.destination);
        if is_consumed {
            self.send_message(cluster, Message::CustodyAck(id));
        } else if !has_state {
            self.send_message(cluster, Message::StateRequest(id));
        } else if can_run && shard.leader.uncommitted.is_none() {
            let delta = (inbound.payload == Payload::Hop && !shard.replicated.is_cancelled)
                .then_some(Delta { shard: id.destination, counter_read: shard.replicated.counter });
            let record = StopRecord { epoch: shard.replicated.epoch, inbound, delta, is_fetched: false };
            shard.leader.uncommitted = Some(record.clone());
            if self.defect == Some(Defect::OfferBeforeCommit)
                && let Some(outbound) = self.build_outbound(cluster, &record)
            {
                self.send_offer(cluster, outbound, true);
            }
        }
    }

    fn build_outbound(&self, cluster: &mut Cluster, record: &StopRecord) -> Option<Transfer> {
        let source = record.inbound.id.destination;
        let mut state_hash = record.inbound.state_hash.clone();
        state_hash.extend(record.delta);
        let (payload, destination) = match record.delta {
            _ if record.inbound.payload != Payload::Hop => return None,
            None => (Payload::Cancelled, HOME_SHARD),
            Some(_) if state_hash.len() >= self.stop_count => (Payload::Completed, HOME_SHARD),
            Some(delta) => (Payload::Hop, (source + 1 + delta.counter_read) % SHARD_COUNT),
        };
        let sequence = cluster.get_shard(source).replicated.next_sequences[usize::from(destination)];
        Some(Transfer { id: TransferId { source, destination, sequence }, payload, state_hash })
    }

    /// Consumes the inbound transfer, writes, and names the successor, in one commit.
    fn apply_record(&self, cluster: &mut Cluster, record: StopRecord) {
        let id = record.inbound.id;
        let is_current_epoch = record.epoch == cluster.get_shard(id.destination).replicated.epoch;
        if self.is_consumed(cluster, id) || !(is_current_epoch || self.defect == Some(Defect::NoEpochCheck)) {
            return;
        }
        let outbound = self.build_outbound(cluster, &record);
        let replicated = &mut cluster.shards[usize::from(id.destination)].replicated;
        replicated.consumed.insert(id);
        if let Some(delta) = record.delta {
            cluster.history.push((record.inbound.state_hash.clone(), delta, replicated.counter));
            replicated.counter = delta.counter_read + 1;
            replicated.links.insert((record.inbound.state_hash.len(), delta));
        }
        match outbound {
            Some(transfer) if record.is_fetched => {
                self.send_message(
                    cluster,
                    Message::NextToken { transfer: transfer.clone(), source_epoch: record.epoch },
                );
                self.take_custody(cluster, transfer, false);
            }
            Some(outbound) => self.take_custody(cluster, outbound, is_current_epoch),
            None => {
                cluster.get_shard(HOME_SHARD).replicated.has_input = false;
                cluster.results.push(record.inbound);
            }
        }
        self.send_message(cluster, Message::CustodyAck(id));
    }

    /// With `has_state`, the current leader executed the stop, so it delegates the state, or offers it and keeps a ghost.
    fn take_custody(&self, cluster: &mut Cluster, transfer: Transfer, has_state: bool) {
        let shard = cluster.get_shard(transfer.id.source);
        shard.replicated.next_sequences[usize::from(transfer.id.destination)] += 1;
        shard.replicated.outbox.insert(transfer.clone());
        if !has_state {
            return;
        }
        if transfer.payload == Payload::Hop {
            if self.is_fetching {
                cluster.delegate = Some(Delegate { transfer, source_epoch: shard.replicated.epoch, proposed: None });
                return;
            }
            shard.leader.ghosts.insert(transfer.state_hash.clone());
        }
        self.send_offer(cluster, transfer, true);
    }

    /// A missing link abandons the rebuild, and the next probe decides whether the state is still needed.
    fn fetch_link(&self, cluster: &mut Cluster, shard: ShardId) {
        let Some((transfer, mut state)) = cluster.get_shard(shard).leader.rebuild.take() else { return };
        if let Some(expected) = transfer.state_hash.get(state.len()) {
            let links = &cluster.get_shard(expected.shard).replicated.links;
            let Some(&(_, delta)) = links.iter().find(|(hop_index, _)| *hop_index == state.len()) else { return };
            state.push(delta);
        }
        let custodian = cluster.get_shard(shard);
        if state.len() < transfer.state_hash.len() {
            custodian.leader.rebuild = Some((transfer, state));
        } else if state == transfer.state_hash && custodian.replicated.outbox.contains(&transfer) {
            custodian.leader.ghosts.insert(state);
            self.send_offer(cluster, transfer, true);
        }
    }
}

/// The receiver's fence: returns whether `source_epoch` is the highest that it knows of the source.
fn check_epoch(cluster: &mut Cluster, id: TransferId, source_epoch: u8) -> bool {
    let highest_epoch = &mut cluster.get_shard(id.destination).leader.highest_source_epochs[usize::from(id.source)];
    *highest_epoch = source_epoch.max(*highest_epoch);
    *highest_epoch == source_epoch
}
