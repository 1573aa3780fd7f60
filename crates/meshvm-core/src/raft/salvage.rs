//! Records which entries `meshvm cluster recover` may apply if only this disk is left (journal/bug-recovery-drops-stops.md).
//!
//! An entry logs the commit index of its own time, so the last commits would be unknown after a crash. The whole log will not do:
//! the other two disks may have replaced its end with other runs of the same stops.
//!
//! They cannot replace an entry that this replica has received from its author. Their quorum includes the author, which has
//! the entry, or learns of it in its rejoin. The author itself logs the commit, and applies the entry once that record is durable.

use bytes::Bytes;
use meshvm_protocol::NodeId;
use raft::eraftpb::Entry;

use super::{Group, LogRecord};
use crate::context::Context;
use crate::error::Result;
use crate::state::{ControlEntry, has_program_effects};

impl Group {
    /// Whether the last of `entries` is from the current leader, which forms a quorum with this follower in the committed
    /// configuration and in every later one.
    pub(super) fn forms_quorum(&self, entries: &[Entry], context: &Context) -> bool {
        let leader = NodeId(self.raw.raft.leader_id as u32);
        let mut configurations = (entries.iter().filter_map(|entry| ControlEntry::read_configuration(&entry.data)))
            .chain(self.configurations.pending.iter().copied())
            .chain([self.configurations.committed]);
        entries.last().is_some_and(|entry| entry.term == self.epoch().0)
            && leader != context.node
            && configurations
                .all(|configuration| configuration.has_quorum(|node| [leader, context.node].contains(node)))
    }

    /// Logs `committed_index` unless a recovery would apply the first unapplied entry anyway, which must be committed.
    pub(crate) fn log_commit(&mut self, committed_index: u64, context: &Context) -> Result<()> {
        self.unsynced_commits.retain(|&(_, position)| position > context.disk.synced_position);
        let (id, data) = self.entries().iter_unapplied().next().expect("an entry is unapplied");
        let first_index = self.entries().salvageable_index + 1;
        // Behind a waiting entry, later commits are logged at once, so that their syncs overlap.
        if committed_index >= first_index
            && (self.awaits_commit_sync(context) || (id.index >= first_index && has_program_effects(data)?))
        {
            self.entries_mut().salvageable_index = committed_index;
            LogRecord::Commit { shard: self.shard, index: committed_index }.append_to(&context.disk.log, Bytes::new());
            self.unsynced_commits.push((first_index, context.disk.log.end()));
        }
        Ok(())
    }

    /// Whether this replica leads, and the commit record of its first unapplied entry is not durable.
    pub(crate) fn awaits_commit_sync(&self, context: &Context) -> bool {
        let (next_index, synced_position) = (self.entries().applied_index() + 1, context.disk.synced_position);
        self.is_leader()
            && self.unsynced_commits.iter().any(|&(index, position)| index <= next_index && position > synced_position)
    }
}
