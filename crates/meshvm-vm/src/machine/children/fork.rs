//! The call of `map_parallel`, and the image in which it suspends the parent.

use bytes::Bytes;

use super::entry::ChildEntry;
use super::{Child, Suspension, VERSION_2_MARKER, encode};
use crate::Budget;
use crate::fault::{Fault, Result, exception};
use crate::limits::{CHILD_COUNT_MAX, CHILD_DEPTH_MAX, CHILD_DOCUMENTS_BYTES_MAX, RESULT_BYTES_MAX};
use crate::machine::image::Image;
use crate::machine::{Interpreter, StateError};
use crate::module::Module;
use crate::native::Arguments;
use crate::value::Value;

/// The cost of launching one child, besides its item.
const CHILD_GAS: usize = 200;

/// The checked arguments of a call of `map_parallel`.
#[derive(Debug)]
pub(in crate::machine) struct PendingFork {
    entry: ChildEntry,
    items: Vec<Bytes>,
    returns_exceptions: bool,
    /// The beginning of [`Fork::child_start`], which is empty in VM version 1.
    prefix: Vec<u8>,
}

/// The parts of the image of a program that has called `map_parallel`.
#[derive(Clone, Debug)]
pub struct Fork {
    /// For [`super::Join::new`].
    pub parent: Bytes,
    /// For [`crate::Machine::start_child`]: the function, the budget and the inherited read set.
    pub child_start: Bytes,
    /// One document per child.
    pub items: Vec<Bytes>,
}

impl Fork {
    /// Splits an `image` whose [`crate::Summary::child_count`] is present.
    pub fn split(image: &[u8]) -> Result<Self, StateError> {
        let parsed = Image::parse(image)?;
        let payload = postcard::from_bytes::<(Bytes, Vec<Bytes>)>(parsed.payload).ok();
        match (parsed.trailer.suspension, payload) {
            (Suspension::Fork { child_count, .. }, Some((child_start, items)))
                if items.len() == child_count as usize =>
            {
                let parent = parsed.replace_trailer(parsed.get_usage(), parsed.trailer, &[]);
                Ok(Self { parent, child_start, items })
            }
            _ => Err(StateError::Corrupt { part: "fork" }),
        }
    }
}

impl Interpreter {
    /// `items` is a list. An exception leaves the program as it was.
    pub(super) fn prepare_fork(
        &mut self,
        module: &Module,
        &[function, items, returns_exceptions, ..]: &Arguments,
    ) -> Result<()> {
        if module.is_atomic() {
            return Err(exception!(
                RuntimeError,
                "map_parallel() cannot be used in an @atomic program; use a loop, or remove @atomic"
            ));
        }
        if self.is_at_top_level(module)? {
            return Err(exception!(
                RuntimeError,
                "map_parallel() cannot be called at the top level, which each child runs again; call it from main"
            ));
        }
        self.check_top_levels(module)?;
        let entry = self.find_entry(module, function)?;
        if self.lineage.child.is_some_and(|child| usize::from(child.depth) >= CHILD_DEPTH_MAX) {
            return Err(exception!(
                RecursionError,
                "map_parallel() is nested more than {CHILD_DEPTH_MAX} levels deep; use a loop in this child"
            ));
        }
        let values = self.heap.collect_items(items)?;
        if values.len() > CHILD_COUNT_MAX {
            return Err(exception!(
                ValueError,
                "map_parallel() got {} items, and the limit is {CHILD_COUNT_MAX}; \
                 give each child a list of items, or make several calls",
                values.len()
            ));
        }
        let (mut documents, mut ends) = (Vec::new(), vec![0]);
        for (index, value) in values.into_iter().enumerate() {
            self.heap.encode_document(value, RESULT_BYTES_MAX, &mut documents).map_err(|fault| match *fault {
                Fault::Exception { class, message } => {
                    Fault::Exception { class, message: format!("invalid item {index} of map_parallel(): {message}") }
                }
                fault => fault,
            })?;
            self.heap.charge(CHILD_GAS + (documents.len() - ends[index]) / 2)?;
            ends.push(documents.len());
            if documents.len() > CHILD_DOCUMENTS_BYTES_MAX {
                return Err(exception!(
                    ValueError,
                    "the items of map_parallel() exceed the limit of {CHILD_DOCUMENTS_BYTES_MAX} bytes in total; \
                     pass keys instead of records, or make several calls"
                ));
            }
        }
        let documents = Bytes::from(documents);
        let items = ends.windows(2).map(|ends| documents.slice(ends[0]..ends[1])).collect();
        let prefix = match self.heap.vm_version {
            1 => Vec::new(),
            _ => [VERSION_2_MARKER, &self.prepare_replay(module, entry.definition).encode()].concat(),
        };
        self.pending_fork =
            Some(PendingFork { entry, items, returns_exceptions: returns_exceptions == Value::TRUE, prefix });
        Ok(())
    }

    /// Returns the suspension and the payload of `fork`. All its gas and its hop must have been counted.
    pub(in crate::machine) fn encode_fork(&mut self, fork: PendingFork) -> (Suspension, Vec<u8>) {
        let (PendingFork { entry, items, returns_exceptions, prefix }, usage) = (fork, self.get_usage());
        self.lineage.fork_count += 1;
        let child = Child {
            depth: self.lineage.child.map_or(0, |child| child.depth) + 1,
            budget: Budget {
                gas: (self.budget.gas - usage.gas_used) / items.len().max(1) as u64,
                hops: self.budget.hops - usage.hop_count,
            },
            entry,
            inherited_read_bytes: self.stop.read_set.log.len(),
        };
        let child_start = Bytes::from([&prefix[..], &encode(&child), &self.stop.read_set.log].concat());
        (Suspension::Fork { child_count: items.len() as u32, returns_exceptions }, encode(&(child_start, items)))
    }
}
