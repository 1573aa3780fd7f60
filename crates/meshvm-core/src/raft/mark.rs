//! The durable mark of a shard that may have lost committed entries.
//!
//! A commit is on two disks. If two members restart together, both disks may be old or empty, and the third may never
//! have had the commit. The replica that sees this raises the mark before it votes (`rejoin`). Every Raft message and
//! heartbeat carries the mark, so a leader has it before it counts that replica's vote or acknowledgement. It then
//! serves nothing until other shards (`audit`) or the operator have confirmed the shard.
//!
//! Old disks have lost their marks too, so they can raise a generation that was confirmed before, and a delayed message
//! or a disk that is put back can still have that confirmation. Therefore an unconfirmed replica takes a confirmation
//! only from its leader, and an unconfirmed leader, vote or rejoin answer revokes the confirmation of its recipient
//! (journal/decisions/unconfirmed-shards.md).

use meshvm_protocol::Epoch;

use super::Group;
use crate::wire::Mark;

impl Group {
    pub(crate) fn get_mark(&self) -> Mark {
        self.mark
    }

    pub(crate) fn with_saved_mark(mut self, mark: Mark) -> Self {
        (self.mark, self.saved_mark) = (mark, mark);
        self
    }

    /// `leader` has the epoch that the sender of `mark` leads and its commit index, if its message shows that.
    pub(super) fn receive_mark(&mut self, mark: Mark, leader: Option<(Epoch, u64)>) {
        if let Some((_, committed_index)) = leader.filter(|&(epoch, _)| epoch >= self.epoch()) {
            if self.mark != mark {
                self.confirmation_index = self.confirmation_index.max(committed_index);
            }
            self.mark.merge(mark);
            self.mark.retain_unconfirmed(mark);
        } else {
            self.mark.merge_without_confirming(mark);
        }
    }

    /// Whether the shard is confirmed, and this replica has applied the entries that precede the confirmation.
    pub(crate) fn has_applied_confirmation(&self) -> bool {
        !self.mark.is_unconfirmed() && self.entries().applied_index() >= self.confirmation_index
    }

    /// Makes the shard wait for another audit. The replica must lead.
    pub(crate) fn raise_mark(&mut self) {
        self.mark.raise_generation(false);
    }

    /// The replica must be a caught-up leader. The confirmation reaches each disk before any later entry does.
    pub(crate) fn confirm_mark(&mut self) {
        self.mark.confirm_generation();
    }
}
