//! `map_parallel`. A parent suspends in a *fork*, whose image also has the items. Its host runs one child per item, and
//! collects their outcomes in a [`Join`], which returns the image from which the parent resumes.
//!
//! The image of a child, and of a program that has forked, has a [`Trailer`] after the name of its partition. Other
//! programs pay nothing for all this.

mod entry;
mod fork;
mod join;
mod top_levels;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::entry::ChildEntry;
pub(crate) use self::entry::ChildNative;
pub use self::fork::Fork;
pub(super) use self::fork::PendingFork;
pub use self::join::Join;
pub(super) use self::join::read_child_output;
pub(super) use self::top_levels::TopLevels;
use super::{Interpreter, Machine, StateError};
use crate::module::Module;
use crate::{Budget, Outcome, Status};

/// The gas for preparing the read set of a child that has ended, which is not charged to it.
const FINAL_READ_SET_GAS: u64 = 1 << 32;
/// From VM version 2 on, begins the [`Outcome::reads`] of a child that has failed with an exception that `except` could have
/// caught. Any other failure, also one that the host reports, ends the parent too.
const CATCHABLE_MARKER: &[u8] = &[1];
/// Begins a [`Fork::child_start`] of VM version 2, and is followed by the [`TopLevels`]. [`Child::depth`] is never zero.
const VERSION_2_MARKER: &[u8] = &[0];

/// A program's position in its tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// `None` for the program that a client has launched.
    pub child: Option<Child>,
    /// The calls of `map_parallel` so far.
    pub fork_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Child {
    /// The number of ancestors.
    depth: u8,
    /// Replaces the budget of the job.
    pub budget: Budget,
    entry: ChildEntry,
    /// The length of the beginning of the read set that is the parent's. Zero once that has been compacted.
    inherited_read_bytes: usize,
}

impl Lineage {
    pub(super) fn record_compaction(&mut self) {
        self.child.iter_mut().for_each(|child| child.inherited_read_bytes = 0);
    }
}

/// The call in which a program is suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Suspension {
    #[default]
    Hop,
    /// The payload has what the children start from, until [`Fork::split`] removes it.
    Fork { child_count: u32, returns_exceptions: bool },
    /// The payload has the outcomes of the children.
    Join,
}

/// Followed by the payload of its `suspension`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Trailer {
    pub lineage: Lineage,
    pub has_partition: bool,
    pub suspension: Suspension,
}

impl Trailer {
    /// What an image without a trailer implies.
    pub(super) const PLAIN: Self =
        Self { lineage: Lineage { child: None, fork_count: 0 }, has_partition: true, suspension: Suspension::Hop };

    /// Returns what follows the heap in an image.
    pub(super) fn encode_suffix(&self, partition: &str, top_levels: Option<&[u8]>, payload: &[u8]) -> Vec<u8> {
        let top_levels = top_levels.map(|bytes| encode(&bytes)).unwrap_or_default();
        [partition.as_bytes(), &encode(self), &top_levels, payload].concat()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to a vector cannot fail")
}

impl Machine {
    /// Prepares to run the top level of `module` and then the function of a [`Fork`] on one of its items. Any stop in
    /// progress is discarded.
    pub fn start_child(
        &mut self,
        module: &std::sync::Arc<Module>,
        child_start: &[u8],
        item: Bytes,
    ) -> Result<(), StateError> {
        let decoded = match child_start.strip_prefix(VERSION_2_MARKER) {
            Some(bytes) => {
                postcard::take_from_bytes(bytes).map(|((top_levels, child), rest)| (2, top_levels, child, rest))
            }
            None => postcard::take_from_bytes(child_start).map(|(child, rest)| (1, TopLevels::default(), child, rest)),
        };
        let (vm_version, top_levels, child, read_log): (_, _, Child, _) =
            decoded.map_err(|_| StateError::Corrupt { part: "fork" })?;
        self.start_with_version(module, child.budget, item, vm_version)?;
        (self.interpreter.lineage.child, self.interpreter.top_levels) = (Some(child), top_levels);
        self.interpreter.stop.read_set.is_inherited = true;
        self.interpreter.stop.read_set.log.extend_from_slice(read_log);
        Ok(())
    }
}

impl Interpreter {
    /// Adds what a child returns to its parent besides its `outcome`.
    pub(super) fn attach_reads(&mut self, outcome: Outcome) -> Outcome {
        let Some(child) = self.lineage.child else { return outcome };
        if self.heap.vm_version >= 2 && outcome.status != Status::Completed && outcome.reads != CATCHABLE_MARKER {
            return outcome;
        }
        let gas_remaining = self.heap.gas_remaining.replace(FINAL_READ_SET_GAS);
        let log = self.stop.read_set.finish_child(&self.heap, child.inherited_read_bytes);
        self.heap.gas_remaining.set(gas_remaining);
        Outcome { reads: [&outcome.reads[..], &log].concat().into(), ..outcome }
    }

    /// The initial [`Outcome::reads`] of a program that an exception ends. A loop would not have run a top level again, so
    /// the parent must not catch an exception from that.
    pub(super) fn get_exception_marker(&self) -> Bytes {
        let is_catchable = self.heap.vm_version >= 2 && self.lineage.child.is_some() && !self.top_levels.is_replaying();
        Bytes::from_static(if is_catchable { CATCHABLE_MARKER } else { &[] })
    }
}
