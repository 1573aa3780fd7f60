//! The durable mark of a shard that may have lost committed entries.
//!
//! A commit is on two disks. If two members restart together, both disks may be old or empty, and the third may never
//! have had the commit. The replica that sees this raises the mark before it votes (`rejoin`). Every Raft message and
//! heartbeat carries the mark, so a leader has it before it counts that replica's vote or acknowledgement. It then
//! serves nothing until other shards (`audit`) or the operator have confirmed the shard.

use serde::{Deserialize, Serialize};

use super::Group;

/// All fields only grow, so replicas merge their marks in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Incremented by each rejoin that overlaps another.
    pub generation: u32,
    /// The last generation in which a disk was also empty, or known to be old.
    loss_generation: u32,
    confirmed_generation: u32,
}

impl Mark {
    pub(crate) fn is_unconfirmed(self) -> bool {
        self.generation > self.confirmed_generation
    }

    pub(crate) fn has_unconfirmed_loss(self) -> bool {
        self.loss_generation > self.confirmed_generation
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.generation = self.generation.max(other.generation);
        self.loss_generation = self.loss_generation.max(other.loss_generation);
        self.confirmed_generation = self.confirmed_generation.max(other.confirmed_generation);
    }

    pub(super) fn raise_generation(&mut self, has_lost_disk: bool) {
        self.generation += 1;
        if has_lost_disk {
            self.loss_generation = self.generation;
        }
    }
}

impl Group {
    pub(crate) fn get_mark(&self) -> Mark {
        self.mark
    }

    pub(crate) fn with_saved_mark(mut self, mark: Mark) -> Self {
        (self.mark, self.saved_mark) = (mark, mark);
        self
    }

    /// The replica must be a settled leader. The confirmation reaches each disk before any later entry does.
    pub(crate) fn confirm_mark(&mut self) {
        self.mark.confirmed_generation = self.mark.generation;
    }
}
