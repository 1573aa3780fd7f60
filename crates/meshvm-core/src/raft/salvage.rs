//! Records which entries `meshvm cluster recover` may apply if only this disk is left
//! (journal/bugs/B038-recovery-drops-stops.md).
//!
//! An entry logs the commit index of its own time, so the last commits would be unknown after a crash. The whole log will not do:
//! the other two disks may have replaced its end with other runs of the same stops.
//!
//! They cannot replace an entry that this replica has received from its author. Their quorum includes the author, which has
//! the entry, or learns of it in its rejoin. The author itself logs the commit, and applies the entry once that record is durable.
//!
//! That record is in a later group commit than the entry, so it also shows that the entry was synced, and damage to the entry is
//! not taken for a torn write. Therefore every write waits for it, although a recovery needs it only for program effects.
//!
//! During a move, the author and a follower may be no quorum, so that follower cannot tell. The leader then proposes an empty entry, a
//! barrier, after each commit. Its record has that commit's index, so the leader applies a stop once the barrier is committed.

use bytes::Bytes;
use meshvm_protocol::{Configuration, Epoch, NodeId};
use raft::eraftpb::Entry;

use super::{Group, LogRecord};
use crate::context::Context;
use crate::error::Result;
use crate::state::{ControlEntry, EntryId, has_program_effects, needs_commit_record};

/// The barriers of the leader of `epoch`.
#[derive(Default)]
pub(super) struct Barriers {
    epoch: Epoch,
    /// The last entry that a follower may have received while the shard had four voters.
    held_index: u64,
    /// The entries up to this one have a barrier, or need none.
    covered_index: u64,
    /// Of each uncommitted barrier, the first index that it covers, and its own.
    pending: Vec<(u64, u64)>,
}

impl Group {
    /// Call before raft-rs takes an append. The replica acknowledges it even if its epoch or its leader changes before the
    /// entries are logged, so their author is kept until then.
    pub(super) fn record_appender(&mut self, epoch: Epoch, leader: NodeId, context: &mut Context) {
        if self.last_appender != Some((epoch, leader)) {
            self.log_pending_changes(context);
            self.last_appender = Some((epoch, leader));
        }
    }

    /// Returns the epoch of the last of `entries` if its author has sent it, and forms a quorum with this follower in the
    /// committed configuration and in every later one.
    pub(super) fn find_quorum_epoch(&self, entries: &[Entry], context: &Context) -> Option<Epoch> {
        let (epoch, leader) = self.last_appender?;
        let configurations: Vec<_> = (entries.iter().filter_map(|entry| ControlEntry::read_configuration(&entry.data)))
            .chain(self.configurations.pending.iter().copied())
            .chain([self.configurations.committed])
            .collect();
        // The append may have committed a configuration, which is not applied yet.
        let log = &self.raw.raft.raft_log;
        let is_committed = |Configuration { entry: (epoch, index), .. }: &&Configuration| {
            *index <= log.committed && log.match_term(*index, epoch.0)
        };
        let committed_version = configurations.iter().filter(is_committed).map(|committed| committed.version).max();
        let has_quorum = entries.last().is_some_and(|entry| entry.term == epoch.0)
            && (configurations.iter().filter(|configuration| Some(configuration.version) >= committed_version))
                .all(|configuration| configuration.has_quorum(|node| [leader, context.node].contains(node)));
        has_quorum.then_some(epoch)
    }

    /// Logs `committed_index` unless the first unapplied entry, which must be committed, has a commit record or needs none.
    pub(crate) fn log_commit(&mut self, committed_index: u64, context: &mut Context) -> Result<()> {
        self.propose_barrier(committed_index, context)?;
        self.unsynced_commits.retain(|&(_, position)| position > context.disk.synced_position);
        let (id, data) = self.entries().iter_unapplied().next().expect("an entry is unapplied");
        let first_index = self.entries().salvageable_index + 1;
        // Behind a waiting entry, later commits are logged at once, so that their syncs overlap.
        if committed_index >= first_index
            && (self.awaits_commit_sync(context)
                || (id.index >= first_index && needs_commit_record(data, self.entries().get_proposed_blocks(id))?))
        {
            self.entries_mut().salvageable_index = committed_index;
            LogRecord::Commit { shard: self.shard, index: committed_index }.append_to(&context.disk.log, Bytes::new());
            self.unsynced_commits.push((first_index, context.disk.log.end()));
        }
        Ok(())
    }

    /// Proposes a barrier if this replica leads, and a held entry up to `committed_index` has program effects and no barrier.
    fn propose_barrier(&mut self, committed_index: u64, context: &mut Context) -> Result<()> {
        if !self.is_leader() {
            return Ok(());
        }
        if self.barriers.epoch != self.epoch() {
            self.barriers = Barriers { epoch: self.epoch(), ..Barriers::default() };
        }
        self.barriers.pending.retain(|&(_, index)| index > committed_index);
        let (committed, applied_index) = (&self.configurations.committed, self.entries().applied_index());
        let has_four_voters =
            |configuration: &Configuration| configuration.joiner.is_some_and(|joiner| joiner.is_voter);
        // The map can show the end of a move before a new leader has committed it.
        if self.configurations.pending.iter().chain([committed]).any(has_four_voters)
            || applied_index < committed.entry.1
        {
            self.barriers.held_index = self.get_last_entry().index;
        }
        let first_index = self.barriers.covered_index.max(applied_index) + 1;
        let last_index = committed_index.min(self.barriers.held_index);
        if first_index > last_index {
            return Ok(());
        }
        self.barriers.covered_index = last_index;
        let mut has_effects = false;
        for (id, data) in self.entries().iter_unapplied().take_while(|(id, _)| id.index <= last_index) {
            has_effects = has_effects || (id.index >= first_index && has_program_effects(data)?);
        }
        if has_effects {
            self.raw.raft.abort_leader_transfer();
            let index = self.propose(Vec::new());
            self.barriers.pending.push((first_index, index));
            self.log_pending_changes(context);
        }
        Ok(())
    }

    /// Whether this replica leads, and the commit record of its first unapplied entry is not durable, or its barrier not committed.
    pub(crate) fn awaits_commit_sync(&self, context: &Context) -> bool {
        let (next_index, synced_position) = (self.entries().applied_index() + 1, context.disk.synced_position);
        let awaits_barrier =
            self.barriers.epoch == self.epoch() && self.barriers.pending.iter().any(|&(index, _)| index <= next_index);
        let awaits_record =
            self.unsynced_commits.iter().any(|&(index, position)| index <= next_index && position > synced_position);
        self.is_leader() && (awaits_barrier || awaits_record)
    }

    /// The last entry that a recovery from this disk would apply whatever its commands.
    pub(crate) fn get_salvageable_entry(&self) -> EntryId {
        let entries = self.entries();
        entries.get_id(entries.salvageable_index.max(entries.applied_index())).unwrap_or_default()
    }

    /// `id` is the `get_salvageable_entry` of another disk. The longest log need not have the latest, as that of a learner shows.
    pub(crate) fn extend_salvage(&mut self, id: EntryId) {
        let entries = self.entries_mut();
        if entries.get_id(id.index) == Some(id) {
            entries.salvageable_index = entries.salvageable_index.max(id.index);
        }
    }
}
