//! A replica's part in `meshvm cluster recover` (see `meshvm_protocol::RecoveryPlan`).
//!
//! An overridden replica turns its state into a snapshot at the first epoch and index of the new incarnation. That is
//! later than any log that the shard has had, so every other replica, with an empty disk or not, must copy it.

use meshvm_protocol::{
    ClusterResponse, Configuration, Epoch, Incarnation, JobNumber, RecoveryProgress, RecoveryStep,
    ReplicaRecoveryState, RequestError, Response, RetentionSetting, ShardId, ShardOverride,
};

use super::history::merge_history;
use crate::codec::encode;
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::leader::end_recovered_operations;
use crate::leader::read_last_job;
use crate::membership::{decode_map, encode_map};
use crate::raft::RaftServices;
use crate::replica::{Durability, Replica};
use crate::state::{ControlEntry, EntryId, has_program_effects};
use crate::store::keys;

impl Replica {
    pub(crate) fn get_last_job(&self) -> Result<JobNumber> {
        match self.shard.id {
            ShardId::METADATA => read_last_job(&self.shard, &self.shard.table.read()),
            _ => Ok(self.shard.ledger.last_job),
        }
    }

    pub(crate) fn get_recovery_state(&self, context: &Context) -> Result<ReplicaRecoveryState> {
        let (last_entry, floor) = (self.group.get_last_entry(), self.group.get_floor());
        let salvageable_entry = self.group.get_salvageable_entry();
        Ok(ReplicaRecoveryState {
            shard: self.shard.id,
            is_leader: self.leader.is_some(),
            audit: self.get_audit_state(),
            mark_generation: match self.group.is_rejoining() {
                true => ReplicaRecoveryState::REJOINING_GENERATION,
                false => self.group.get_mark().generation,
            },
            awaited_nodes: self.group.list_awaited_nodes(context),
            pin: self.group.get_pin_state(),
            has_uncertain_tail: self.group.has_uncertain_tail(),
            configuration: *self.group.get_committed_configuration(),
            has_seen_loss: self.group.has_seen_loss(context) || self.shard.ledger.has_regressed,
            holds_lost_entries: self.group.holds_lost_entries(),
            is_unconfirmed: self.group.get_mark().is_unconfirmed(),
            last_entry: (last_entry.epoch, last_entry.index),
            salvageable_entry: (salvageable_entry.epoch, salvageable_entry.index),
            floor: (floor.epoch, floor.index),
            incarnation: self.shard.ledger.incarnation.max(Incarnation::from_number(self.group.epoch().0)),
            last_job: self.get_last_job()?,
        })
    }

    pub(crate) fn override_shard(
        &mut self,
        request: ShardOverride,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Result<Response> {
        let ShardOverride { boot_id, shard, history, voters, map_version, salvageable_entry: (epoch, index), .. } =
            request;
        let incarnation = history.get_incarnation();
        let number = incarnation.get_first_number();
        if boot_id != context.boot_id {
            return Ok(Response::Error(RequestError::Invalid(format!("node {} has restarted", context.node))));
        }
        if self.group.epoch().0 >= number {
            return Ok(Response::Done);
        }
        if context.map.version < map_version {
            return Ok(Response::Error(create_busy_error(format!(
                "version {map_version} of the cluster map is missing"
            ))));
        }
        let is_valid =
            |node| context.map.members.contains_key(node) && voters.iter().filter(|id| *id == node).count() == 1;
        if !voters.contains(&context.node) || !voters.iter().all(is_valid) {
            let message = format!("voters {voters:?} are not distinct members that include node {}", context.node);
            return Ok(Response::Error(RequestError::Invalid(message)));
        }
        tracing::warn!(%shard, incarnation = incarnation.0, "restarting the shard from this replica");
        merge_history(&history, context);
        self.dismiss_leader(raft_services, context);
        self.snapshots.cancel_download(raft_services, context);
        let applied_map = self.shard.ledger.map.clone().filter(|map| map.version > context.map.version);
        self.apply_salvageable_entries(EntryId { epoch, index }, context)?;

        let plan_version = context.map.get_replica_set(shard).configuration.plan_version;
        let configuration =
            Configuration { version: number, entry: (Epoch(number), number), plan_version, voters, joiner: None };
        if shard == ShardId::METADATA {
            let mut map = applied_map.map_or_else(|| Ok(context.map.clone()), |map| decode_map(&map.data))?;
            if context.map.tokens.map_version > map.tokens.map_version {
                map.tokens = context.map.tokens.clone();
            }
            (map.version, map.founding) = (number, context.founding);
            map.tokens.revoke_all(number);
            self.shard.ledger.map = Some(encode_map(&map));
            self.shard.ledger.last_job = history.get_job_number_base();
            end_recovered_operations(&mut self.shard, context)?;
            self.disable_retention(number)?;
        }
        self.shard.apply_recovery_step(incarnation, RecoveryStep::AbandonPrograms)?;
        self.shard.applied = EntryId { epoch: Epoch(number), index: number };
        (self.shard.ledger.configuration, self.shard.ledger.has_regressed) = (Some(configuration), false);
        self.group.restart_from_snapshot(self.shard.applied, &configuration, context);
        self.check_leadership(raft_services, context);
        self.durability = Durability::NeedsCheckpoint;
        Ok(Response::Done)
    }

    /// The lost entries may have extended the retention, or turned it off. `version` is above all that they can have had.
    fn disable_retention(&mut self, version: u64) -> Result<()> {
        let key = keys::encode_retention();
        if self.shard.table.read().get(&key)?.is_some() {
            self.shard.table.active.put(key, encode(&RetentionSetting { duration: None, version })[..].into());
        }
        Ok(())
    }

    /// Applies the entries that may be committed, up to the first that could contradict what a lost entry did.
    fn apply_salvageable_entries(&mut self, salvageable_entry: EntryId, context: &mut Context) -> Result<()> {
        self.group.log_pending_changes(context);
        self.group.extend_salvage(salvageable_entry);
        let entries = self.group.entries_mut();
        while entries.applied_index() < entries.salvageable_index
            || !entries.iter_unapplied().next().map_or(Ok(true), |(_, data)| has_program_effects(data))?
        {
            entries.apply_next(&mut self.shard)?;
        }
        Ok(())
    }

    /// The replica must be a working leader, or one that waits for its audit. It starts afresh once the step is applied.
    pub(crate) fn commit_recovery_step(
        &mut self,
        incarnation: Incarnation,
        step: RecoveryStep,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Result<Response> {
        if self.shard.ledger.has_committed(incarnation, step) {
            // The programs are abandoned, so none can run twice.
            if self.needs_audit() && self.shard.ledger.incarnation == incarnation {
                self.group.confirm_mark();
            }
            return Ok(Response::Cluster(ClusterResponse::RecoveryProgress(RecoveryProgress {
                applied_index: self.shard.applied.index,
                outbox_length: self.shard.ledger.count_unacknowledged(),
                last_job: self.get_last_job()?,
            })));
        }
        self.dismiss_leader(raft_services, context);
        self.group.propose(ControlEntry::Recovery(incarnation, step).encode());
        Ok(Response::Error(create_busy_error(format!("shard {} is committing a recovery step", self.shard.id))))
    }
}
