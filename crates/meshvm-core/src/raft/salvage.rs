//! Records which entries `meshvm cluster recover` may apply if only this disk is left (journal/bug-recovery-drops-stops.md).
//!
//! An entry logs the commit index of its own time, so the last commits would be unknown after a crash. The whole log will not do:
//! the other two disks may have replaced its end with other runs of the same stops.
//!
//! They cannot replace an entry that this replica has received from its author. Their quorum includes the author, which has
//! the entry, or learns of it in its rejoin. The author itself logs the commit, and results wait until that record is durable.

use bytes::Bytes;
use meshvm_protocol::NodeId;
use raft::eraftpb::Entry;

use super::{Group, LogRecord};
use crate::context::Context;
use crate::state::ControlEntry;

impl Group {
    /// Whether the last of `entries` is from the current leader, which forms a quorum of three voters with this follower.
    pub(super) fn forms_quorum(&self, entries: &[Entry], context: &Context) -> bool {
        let (configuration, leader) = (&self.configurations.committed, NodeId(self.raw.raft.leader_id as u32));
        entries.last().is_some_and(|entry| entry.term == self.epoch().0)
            && leader != context.node
            && [leader, context.node].into_iter().all(|node| configuration.has_voter(node))
            && configuration.joiner.is_none_or(|joiner| !joiner.is_voter)
            && self.configurations.pending.is_empty()
            && entries.iter().all(|entry| ControlEntry::read_configuration(&entry.data).is_none())
    }

    /// Logs that the applied entry `index` is committed, unless a recovery would apply it anyway.
    pub(crate) fn log_commit(&mut self, index: u64, context: &mut Context) {
        if index > self.entries().salvageable_index {
            self.entries_mut().salvageable_index = index;
            LogRecord::Commit { shard: self.shard, index }.append_to(&context.disk.log, Bytes::new());
            context.hold_results_until_sync();
        }
    }
}
