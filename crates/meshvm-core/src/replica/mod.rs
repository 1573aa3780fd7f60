//! One shard on one node: its Raft group, its applied state and, while it leads, its `Leader`.

mod audit_state;
mod elected_leader;

use meshvm_protocol::{AuditState, NodeId, ReplicaRole, ReplicaStatus, RequestError, ShardId, ShardRequest};

pub(crate) use self::audit_state::Audit;
use self::elected_leader::ElectedLeader;
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::flow::CHECKPOINT_STALL_TIMEOUT;
use crate::io::{NEXT_TICK, RequestId, Timestamp};
use crate::leader::{Leader, LeaderServices, read_input_part};
use crate::raft::{Group, RaftServices, Snapshots};
use crate::state::{Applied, Shard};
use crate::store::{LOAD_STALL_TIMEOUT, Table, keys};
use crate::wire::{
    Body, CustodyMessage, DelegateMessage, GroupMessage, PayloadId, STALL_TIMEOUT, SnapshotChunk, SnapshotMessage,
};

/// Where an installed snapshot is. The replica acknowledges nothing until a checkpoint has made it durable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    Durable,
    NeedsCheckpoint,
    InCheckpoint,
}

pub(crate) struct Replica {
    pub group: Group,
    pub shard: Shard,
    pub leader: Option<Leader>,
    /// Present from a won election until `leader` is.
    elected_leader: Option<ElectedLeader>,
    pub snapshots: Snapshots,
    pub durability: Durability,
    pub audit: Option<Audit>,
}

impl Replica {
    pub(crate) fn new(group: Group, shard: Shard) -> Self {
        let mut replica = Self {
            group,
            shard,
            leader: None,
            elected_leader: None,
            snapshots: Snapshots::default(),
            durability: Durability::Durable,
            audit: None,
        };
        replica.learn_applied_configuration();
        replica
    }

    /// The shard's table, and that of a snapshot which is being copied.
    pub(crate) fn iter_tables(&mut self) -> impl Iterator<Item = &mut Table> {
        [&mut self.shard.table].into_iter().chain(self.snapshots.get_download_table())
    }

    /// Ends the leader's work as soon as its epoch has ended. Call after anything that can change the Raft role.
    pub(crate) fn check_leadership(&mut self, raft_services: &RaftServices, context: &mut Context) {
        if self
            .leader
            .as_ref()
            .is_some_and(|leader| !self.group.is_leader() || leader.get_epoch() != self.group.epoch())
            || self.group.get_mark().is_unconfirmed()
        {
            self.dismiss_leader(raft_services, context);
        }
        let (is_elected, epoch) = (self.group.is_leader() && self.get_audit_state().is_none(), self.group.epoch());
        if let Some(elected_leader) = self.elected_leader.take_if(|elected| !is_elected || elected.epoch != epoch) {
            elected_leader.resign(&mut self.shard, context);
        }
        if is_elected && self.leader.is_none() && self.elected_leader.is_none() {
            self.elected_leader = Some(ElectedLeader::announce(&self.shard, epoch, context));
        }
    }

    /// Discards the leader's volatile state. If the replica still leads, `advance` creates it again.
    pub(crate) fn dismiss_leader(&mut self, raft_services: &RaftServices, context: &mut Context) {
        if let Some(leader) = self.leader.take() {
            self.shard.table.defer_records();
            leader.resign(self.group.get_leader(raft_services, context), context);
        }
    }

    /// Whether the replica leads in Raft, and has applied its whole log, which has an entry of its epoch.
    pub(crate) fn is_caught_up_leader(&self) -> bool {
        self.group.is_leader()
            && self.shard.applied == self.group.get_last_entry()
            && self.shard.applied.epoch == self.group.epoch()
    }

    /// A new shard serves only once all its disks have an entry. If two are lost then, the third shows that the shard is not new.
    pub(crate) fn is_founded(&self) -> bool {
        let ledger = &self.shard.ledger;
        self.group.has_replicated_entry() || ledger.has_data() || ledger.configuration.is_some() || ledger.map.is_some()
    }

    /// Returns the leader if it may start new work.
    pub(crate) fn get_working_leader(&mut self) -> Option<(&mut Leader, &Shard)> {
        self.leader.as_mut().filter(|_| !self.group.is_handing_over()).map(|leader| (leader, &self.shard))
    }

    pub(crate) fn handle_group_message(
        &mut self,
        sender: NodeId,
        message: GroupMessage,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) {
        if self.durability != Durability::Durable {
            return;
        }
        if let GroupMessage::RejoinQuery(query) = &message
            && (self.can_report_regression() || (self.leader.is_some() && self.group.can_propose()))
            && self.group.has_diverged_from(&query.log)
        {
            self.report_regression(&format!("node {sender} has {:?}", query.log), raft_services, context);
        }
        if let Some(source) = self.group.handle_message(sender, message, raft_services, context) {
            self.snapshots.begin_download(source, self.shard.id, raft_services, context);
        }
        self.check_leadership(raft_services, context);
    }

    pub(crate) fn handle_snapshot_message(
        &mut self,
        sender: NodeId,
        message: SnapshotMessage,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        match message {
            SnapshotMessage::Request(request) => {
                self.snapshots.drop_uploads_before(self.group.entries().compacted());
                let response = match self.group.has_peer(sender) {
                    true => self.snapshots.serve_request(sender, request, &self.shard, context)?,
                    false => SnapshotMessage::Refusal { nonce: request.nonce },
                };
                context.send(sender, Body::Snapshot(self.shard.id, response));
                self.snapshots.request_resumption(self.shard.id, context);
            }
            SnapshotMessage::Keepalive { index, is_complete, awaits_disk } => {
                self.snapshots.keep_upload(sender, index, is_complete, awaits_disk, context)
            }
            SnapshotMessage::Chunk(_) if self.group.is_excluded_by_pin(sender) => {}
            SnapshotMessage::Chunk(chunk) => self.handle_snapshot_chunk(sender, chunk, raft_services, context),
            SnapshotMessage::ChunkSent { nonce } => _ = self.snapshots.abandon_request(nonce),
            SnapshotMessage::Resume { index } => self.snapshots.resume_download(sender, index, context.now),
            SnapshotMessage::Expiry { index } => {
                if self.snapshots.is_downloading_from(sender, index) {
                    self.snapshots.cancel_download(raft_services, context);
                }
            }
            SnapshotMessage::Refusal { nonce } => {
                if self.snapshots.abandon_request(nonce) {
                    self.snapshots.cancel_download(raft_services, context);
                }
            }
        }
        Ok(())
    }

    fn handle_snapshot_chunk(
        &mut self,
        sender: NodeId,
        chunk: SnapshotChunk,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) {
        let Some(mut shard) = self.snapshots.handle_chunk(sender, chunk, raft_services, &self.shard, context) else {
            return;
        };
        // If the log has the snapshot's entry, the entries after it may be acknowledged, and must be kept.
        if !self.group.contains(shard.applied) {
            tracing::info!(shard = %shard.id, index = shard.applied.index, "installing a snapshot");
            context.counters.snapshots_installed += 1;
            self.group.reset_to_snapshot(shard.applied, context);
            self.check_leadership(raft_services, context);
            self.durability = Durability::NeedsCheckpoint;
            std::mem::swap(&mut self.shard, &mut shard);
            self.learn_applied_configuration();
        }
        context.disk.tables.dropped.push(shard.table.id);
    }

    fn learn_applied_configuration(&mut self) {
        if let Some(configuration) = &self.shard.ledger.configuration {
            self.group.learn_configuration(configuration);
        }
    }

    /// Says who serves the shard, as far as this replica knows.
    pub(crate) fn create_redirect(&self, raft_services: &RaftServices, context: &Context) -> Body {
        Body::Redirect {
            shard: self.shard.id,
            epoch: self.group.epoch(),
            leader: self.group.get_leader(raft_services, context),
        }
    }

    pub(crate) fn handle_custody_message(
        &mut self,
        sender: NodeId,
        message: CustodyMessage,
        services: &mut LeaderServices,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        match (&mut self.leader, &mut self.elected_leader) {
            (Some(leader), _) => leader.handle_message(sender, message, services, &self.shard, context)?,
            (None, Some(elected_leader)) => elected_leader.defer_message(sender, message, context),
            (None, None) => context.send(sender, self.create_redirect(raft_services, context)),
        }
        Ok(())
    }

    /// Any replica may answer, because what it has applied is committed. It stays silent if it lacks the payload.
    pub(crate) fn serve_payload(
        &mut self,
        sender: NodeId,
        reply_to: Option<ShardId>,
        payload: PayloadId,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        let (table, log) = (&self.shard.table, &context.disk.log);
        let read = |key: &[u8]| table.read().get(key)?.map(|value| value.read(log)).transpose();
        let data = match payload {
            PayloadId::Link(_, link) => table.get_link(link)?.map(|value| value.read(log)).transpose()?,
            PayloadId::JobDefinition(job) => read(&keys::encode_job_definition(job))?,
            PayloadId::LaunchInput { serial, .. } => read(&keys::encode_launch_input(serial))?,
            PayloadId::InputPart { serial, range, input_hash, .. } => {
                let inputs = self.leader.as_mut().map(Leader::get_remote_inputs);
                let read_input = || read(&keys::encode_launch_input(serial));
                read_input_part(inputs, serial, range, input_hash, read_input, &context.memory.resident_inputs)?
            }
        };
        if let Some(data) = data {
            let response = match reply_to {
                Some(shard) => Body::Custody(shard, CustodyMessage::PayloadResponse { payload, data }),
                None => Body::Delegate(self.shard.id, DelegateMessage::PayloadResponse { payload, data }),
            };
            context.send(sender, response);
        }
        if self.leader.is_none() {
            context.send(sender, self.create_redirect(raft_services, context));
        }
        Ok(())
    }

    pub(crate) fn handle_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        raft_services: &RaftServices,
        services: &mut LeaderServices,
        context: &mut Context,
    ) -> Result<()> {
        let shard = self.shard.id;

        if let Some((leader, shard)) = self.get_working_leader() {
            return leader.handle_request(id, request, services, shard, context);
        }
        let error = if let Some(state) = self.get_reportable_audit_state() {
            create_busy_error(format!("shard {shard}: {state}"))
        } else if self.group.is_leader() {
            create_busy_error(format!("shard {shard} is changing its leader"))
        } else {
            RequestError::NotLeader { shard, leader: self.group.get_leader(raft_services, context) }
        };
        context.refuse(id, error);
        Ok(())
    }

    pub(crate) fn tick_group(&mut self, raft_services: &mut RaftServices, context: &mut Context) -> Result<()> {
        // The chunks of that source are dropped. During a move it may stay alive, and so would never be replaced.
        if self.snapshots.get_download_source().is_some_and(|source| self.group.is_excluded_by_pin(source)) {
            self.snapshots.cancel_download(raft_services, context);
        }
        self.snapshots.tick(self.shard.id, raft_services, context);
        if self.durability == Durability::Durable {
            self.snapshots.end_installation();
            self.group.tick(self.leader.as_ref().is_some_and(Leader::is_drained), raft_services, context);
            self.check_leadership(raft_services, context);
        }
        if let Some(elected_leader) = &self.elected_leader {
            elected_leader.prepare_table(&mut self.shard, context)?;
        }
        if self.leader.is_some() {
            self.group.advance_move(raft_services, context);
        }
        Ok(())
    }

    pub(crate) fn send_heartbeats(&mut self, raft_services: &RaftServices, context: &mut Context) {
        self.group.send_heartbeats(self.leader.is_some(), raft_services, context);
    }

    /// Each heartbeat calls `tick_group` too.
    pub(crate) fn get_group_deadline(&self, context: &Context) -> Option<Timestamp> {
        (self.group.needs_tick(context) || self.snapshots.is_downloading() || self.elected_leader.is_some())
            .then_some(NEXT_TICK)
    }

    /// Flushes the Raft group and applies the entries that are committed and durable.
    pub(crate) fn advance(
        &mut self,
        services: &mut LeaderServices,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        let applicable_index = self.group.flush(context)?;
        self.check_leadership(raft_services, context);
        while self.shard.applied.index < applicable_index {
            self.group.log_commit(applicable_index, context)?;
            if self.group.awaits_commit_sync(context) {
                break;
            }
            let (memory, old_bytes) = (&mut context.memory, self.shard.table.active_bytes());
            if self.leader.is_none() && memory.memtable_bytes > memory.get_apply_limit() {
                break;
            }
            let outcomes = self.group.entries_mut().apply_next(&mut self.shard)?;
            memory.memtable_bytes += self.shard.table.active_bytes().saturating_sub(old_bytes);
            context.counters.fenced_commands +=
                outcomes.iter().filter(|&outcome| *outcome == Applied::Fenced).count() as u64;
            if outcomes.is_empty() {
                self.learn_applied_configuration();
            }
            if self.shard.ledger.has_regressed {
                self.dismiss_leader(raft_services, context);
            }
            match &mut self.leader {
                // A control entry has no commands, and is not among the leader's proposals.
                Some(_) if outcomes.is_empty() => {}
                Some(leader) => leader.complete_entry(outcomes, services, &self.shard, context)?,
                None => {}
            }
        }
        self.group.has_apply_backlog =
            self.shard.applied.index < applicable_index && !self.group.awaits_commit_sync(context);
        if self.leader.is_none() && self.is_caught_up_leader() {
            self.resume_deferred_audit(raft_services, context);
        }
        if self.leader.is_none()
            && self.is_caught_up_leader()
            && self.get_audit_state().is_none()
            && (self.is_founded() || self.group.has_entry_on_every_voter())
        {
            self.shard.table.index_records()?;
            context.has_seen_mark |= self.group.get_mark().generation > 0;
            let leader = self.leader.insert(Leader::new(&self.shard, self.group.epoch(), services, context)?);
            if let Some(elected_leader) = self.elected_leader.take() {
                elected_leader.deliver_messages(leader, services, &self.shard, context)?;
            }
        }
        if self.durability == Durability::Durable {
            self.group.record_applied(self.shard.applied);
        }
        Ok(())
    }

    fn get_reportable_audit_state(&self) -> Option<AuditState> {
        self.get_audit_state().filter(|&state| state != AuditState::AwaitingLeader)
    }

    pub(crate) fn get_status(&self, raft_services: &RaftServices, context: &Context) -> ReplicaStatus {
        let is_copying = self.snapshots.is_downloading() || self.durability != Durability::Durable;
        let is_log_stalled = context.disk.get_sync_delay(context.now) > STALL_TIMEOUT;
        let is_checkpoint_stalled = context.memory.is_checkpoint_stalled(context.now);
        let role = match &self.leader {
            _ if is_log_stalled || is_checkpoint_stalled => ReplicaRole::Recovering,
            Some(_) => ReplicaRole::Leader,
            None if is_copying || !self.group.has_caught_up(context) => ReplicaRole::Recovering,
            None if !self.is_founded() => ReplicaRole::Recovering,
            None if !raft_services.watermarks.is_timeline_durable(&context.disk) => ReplicaRole::Recovering,
            None if self.group.is_follower() => ReplicaRole::Follower,
            None => ReplicaRole::Candidate,
        };
        ReplicaStatus {
            shard: self.shard.id,
            role,
            epoch: self.group.epoch(),
            leader: self.group.get_leader(raft_services, context),
            applied_index: self.shard.applied.index,
            stop_count: self.shard.stop_count,
            outbox_length: self.shard.ledger.count_unacknowledged(),
            incarnation: self.shard.ledger.incarnation,
            is_unconfirmed: self.group.get_mark().is_unconfirmed(),
            problem: if is_log_stalled {
                Some(format!("no sync of the log has finished for over {STALL_TIMEOUT:?}; check the disk"))
            } else if context.disk.is_load_stalled(context.now) {
                Some(format!("no read has finished for over {LOAD_STALL_TIMEOUT:?}; check the disk"))
            } else if is_copying && !is_checkpoint_stalled {
                Some("copying a snapshot".to_owned())
            } else if let Some(state) = self.get_reportable_audit_state() {
                Some(state.to_string())
            } else if is_checkpoint_stalled {
                Some(format!(
                    "a checkpoint has blocked all writes for over {CHECKPOINT_STALL_TIMEOUT:?}; check the disk"
                ))
            } else {
                self.group.describe_problem(raft_services, context).or_else(|| {
                    (!self.is_founded()).then(|| "the shard is new, and waits for all three replicas".to_owned())
                })
            },
        }
    }
}
