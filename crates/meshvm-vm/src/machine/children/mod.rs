//! `map_parallel`. A parent suspends in a *fork*, whose image also has the items. Its host runs one child per item, and
//! collects their outcomes in a [`Join`], which returns the image from which the parent resumes.
//!
//! The image of a child, and of a program that has forked, has a [`Trailer`] after the name of its partition. Other
//! programs pay nothing for all this.

mod entry;
mod fork;
mod join;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::entry::ChildEntry;
pub(crate) use self::entry::ChildNative;
pub use self::fork::Fork;
pub(super) use self::fork::PendingFork;
pub use self::join::Join;
pub(super) use self::join::read_child_output;
use super::{Interpreter, Machine, StateError};
use crate::module::Module;
use crate::{Budget, Outcome};

/// The gas for preparing the read set of a child that has ended, which is not charged to it.
const FINAL_READ_SET_GAS: u64 = 1 << 32;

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
    pub(super) fn encode_suffix(&self, partition: &str, payload: &[u8]) -> Vec<u8> {
        [partition.as_bytes(), &encode(self), payload].concat()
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
        let (child, read_log): (Child, _) =
            postcard::take_from_bytes(child_start).map_err(|_| StateError::Corrupt { part: "fork" })?;
        self.start(module, child.budget, item)?;
        self.interpreter.lineage.child = Some(child);
        self.interpreter.stop.read_set.is_inherited = true;
        self.interpreter.stop.read_set.log.extend_from_slice(read_log);
        Ok(())
    }
}

impl Interpreter {
    /// Adds what a child returns to its parent besides its `outcome`.
    pub(super) fn attach_reads(&mut self, outcome: Outcome) -> Outcome {
        let Some(child) = self.lineage.child else { return outcome };
        let gas_remaining = self.heap.gas_remaining.replace(FINAL_READ_SET_GAS);
        let reads = self.stop.read_set.finish_child(&self.heap, child.inherited_read_bytes).into();
        self.heap.gas_remaining.set(gas_remaining);
        Outcome { reads, ..outcome }
    }
}
