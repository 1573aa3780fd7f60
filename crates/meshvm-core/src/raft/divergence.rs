//! Detects a disk that is put back after its shard has gone on without some of its committed entries.
//!
//! Raft would not notice: it never compares applied entries, and a shard that has lost entries may reuse their ids.

use meshvm_protocol::Incarnation;
use raft::INVALID_ID;

use super::Group;
use super::rejoin::Rejoin;
use crate::context::Context;
use crate::wire::{LogSummary, RaftMessage};

/// The entries on each side of the last applied one that are compared. One would not do: the first entries of all
/// leaders are equal, and so are those that confirm reads.
const COMPARED_ENTRY_COUNT: u64 = 32;

impl Group {
    pub(super) fn summarize_log(&self) -> LogSummary {
        let (entries, index) = (self.entries(), self.entries().applied_index());
        let indexes = index.saturating_sub(COMPARED_ENTRY_COUNT)..=index + COMPARED_ENTRY_COUNT;
        LogSummary {
            applied: entries.get_id(index).expect("the last applied entry has an id"),
            checksums: indexes.filter_map(|index| entries.get_id(index).zip(entries.get_checksum(index))).collect(),
            position: self.get_last_entry().max(self.get_floor()),
        }
    }

    /// Whether the other log shows that this one lacks a committed entry. A deposed leader may be mistaken.
    pub(crate) fn has_diverged_from(&self, &LogSummary { applied, ref checksums, position }: &LogSummary) -> bool {
        let (entries, epoch) = (self.entries(), self.epoch());
        if Incarnation::from_number(position.epoch.0) != Incarnation::from_number(epoch.0)
            || applied.index < Incarnation::from_number(epoch.0).get_first_number()
        {
            return false;
        }
        let must_have_entry = applied.index <= entries.applied_index() || (self.is_leader() && applied.epoch <= epoch);
        let has_entry = match entries.get_id(applied.index) {
            Some(id) => id == applied,
            None => applied.index < entries.compacted().index && applied.epoch <= entries.compacted().epoch,
        };
        // A leader has every entry of its epoch, unless the epoch has had another leader.
        let has_reused_epoch = self.is_leader() && position.epoch == epoch && position > self.get_last_entry();
        let has_reused_id = checksums.iter().any(|&(id, checksum)| {
            entries.get_id(id.index) == Some(id) && entries.get_checksum(id.index).is_some_and(|own| own != checksum)
        });
        (must_have_entry && !has_entry) || has_reused_epoch || has_reused_id
    }

    /// Whether the leader that sent `append` lacks an entry that this replica has applied. A rejoin cannot detect that
    /// while the shard has no leader.
    pub(super) fn contradicts_applied_entry(&self, append: &RaftMessage) -> bool {
        let (entries, previous) = (self.entries(), append.position);
        previous.index <= entries.applied_index()
            && entries.get_id(previous.index).map_or(previous.epoch > entries.compacted().epoch, |id| id != previous)
    }

    /// The queries of the new rejoin give the evidence to the leader that sent `append`.
    pub(super) fn repeat_rejoin(&mut self, append: &RaftMessage, context: &mut Context) {
        tracing::error!(shard = %self.shard, entry = ?append.position, "the leader's log contradicts an applied entry");
        self.raw.raft.become_follower(append.epoch.0, INVALID_ID);
        self.log_pending_changes(context);
        self.pins.drop_held_pins();
        self.rejoin = Some(Rejoin::new(context.draw_random(), self.has_uncertain_tail()));
    }
}
