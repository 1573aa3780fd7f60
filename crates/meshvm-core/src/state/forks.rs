//! A home's record of its parked parents and their children (docs/architecture/children.md).
//!
//! The children of one call have consecutive serials, so the ledger needs only a few numbers per parent. Flow control
//! bounds the number of parents, because a home starts no new one while children are queued.

use std::collections::BTreeMap;
use std::ops::Range;

use meshvm_protocol::{ChildRange, JobNumber, ProgramIdBlock, ProgramReference};
use meshvm_vm::limits::CHILD_DEPTH_MAX;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{Applied, Ledger, Shard};
use crate::codec::encode;
use crate::error::Result;
use crate::store::{Slice, keys};
use crate::token::{ProgramKey, TransferId};

/// At the home shard: consumes the transfer of a parent, parks it, and launches its children.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ForkRecord<'a> {
    pub inbound: TransferId,
    pub parent: ProgramKey,
    pub children: ChildRange,
    /// The packed input of each child. `None` if a restore has loaded its result.
    #[serde(borrow)]
    pub items: Vec<Option<Slice<'a>>>,
    /// The keys `Fork` and `ParkedState`.
    pub writes: Slice<'a>,
}

/// Exists while the job has a parked parent on the home.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobForks {
    /// By the serial of each parked parent, those of its children. No range is empty.
    children: BTreeMap<u64, Range<u64>>,
    /// By the serial of its first child, that of each parked parent.
    parents: BTreeMap<u64, u64>,
    /// By the depth of their parent, the children whose first stop is not committed.
    pub queued_serials: [RangeSet<u64>; CHILD_DEPTH_MAX],
    /// Includes the children that are parked themselves.
    pub unfinished_count: u64,
}

impl JobForks {
    pub(crate) fn count_parents(&self) -> u64 {
        self.parents.len() as u64
    }

    /// Yields the serial of each parked parent, and those of its children.
    pub(crate) fn iter_parents(&self) -> impl Iterator<Item = (u64, Range<u64>)> {
        self.children.iter().map(|(&parent, children)| (parent, children.clone()))
    }

    pub(crate) fn is_queued(&self, serial: u64) -> bool {
        self.queued_serials.iter().any(|serials| serials.contains(&serial))
    }
}

impl Ledger {
    /// Returns the parent of a child, and the index of its item, until that parent has continued.
    #[inline]
    pub(crate) fn find_parent(&self, child: ProgramKey) -> Option<(ProgramKey, u64)> {
        let forks = self.forks.get(&child.job)?;
        let (&first_serial, &serial) = forks.parents.range(..=child.serial).next_back()?;
        let is_child = forks.children[&serial].contains(&child.serial);
        is_child.then_some((ProgramKey { serial, ..child }, child.serial - first_serial))
    }

    /// Returns the serials of the children of a parked `parent`.
    pub(crate) fn find_children(&self, parent: ProgramKey) -> Option<Range<u64>> {
        self.forks.get(&parent.job)?.children.get(&parent.serial).cloned()
    }

    /// Whether `parent` is parked, and all its children have ended.
    pub(crate) fn is_joinable(&self, parent: ProgramKey) -> bool {
        self.find_children(parent).is_some_and(|serials| self.finished_serials.gaps(&serials).next().is_none())
    }
}

impl Shard {
    pub(super) fn apply_fork(&mut self, fork: ForkRecord<'_>) -> Result<Applied> {
        let ForkRecord { inbound, parent: ProgramKey { job, serial: parent, .. }, children, items, writes } = fork;
        if !self.ledger.consume(inbound) {
            return Ok(Applied::Fenced);
        }
        self.table.apply_writes(writes)?;
        let ledger = &mut self.ledger;
        // A call without items takes one serial, so that no two ranges start at the same one.
        let serials = ledger.next_serial..ledger.next_serial + items.len().max(1) as u64;
        ledger.next_serial = serials.end;
        let forks = ledger.forks.entry(job).or_default();
        forks.children.insert(parent, serials.clone());
        forks.parents.insert(serials.start, parent);
        let queued_serials = &mut forks.queued_serials[children.parent.positions.len()];
        queued_serials.insert(serials.clone());
        for (index, serial) in serials.clone().enumerate() {
            if let Some(Some(Slice(item))) = items.get(index) {
                self.table.active.insert_new(keys::encode_launch_input(serial), (*item).into());
                forks.unfinished_count += 1;
            } else {
                queued_serials.remove(serial..serial + 1);
                ledger.finished_serials.insert(serial..serial + 1);
            }
        }
        let first_program = ProgramReference { restore_count: 0, home: self.id, serial: serials.start };
        let ids = vec![children.parent.root_id.clone()];
        let block = encode(&ProgramIdBlock { first_program, ids, children: Some(children) });
        self.table.active.insert_new(keys::encode_program_id_block(job, first_program), block[..].into());
        Ok(Applied::Other)
    }

    pub(super) fn apply_child_result(
        &mut self,
        inbound: TransferId,
        ProgramKey { job, serial, .. }: ProgramKey,
        writes: Slice<'_>,
    ) -> Result<Applied> {
        if !self.ledger.consume(inbound) {
            return Ok(Applied::Fenced);
        }
        self.table.apply_writes(writes)?;
        self.table.active.delete(keys::encode_launch_input(serial));
        self.ledger.finished_serials.insert(serial..serial + 1);
        self.ledger.forks.entry(job).and_modify(|forks| forks.unfinished_count -= 1);
        Ok(Applied::Other)
    }

    /// Returns `false`, without an effect, unless `serials` are queued children of one depth.
    pub(super) fn cancel_queued_children(&mut self, job: JobNumber, serials: &Range<u64>) -> bool {
        let Some(forks) = self.ledger.forks.get_mut(&job) else { return false };
        let Some(queued) = forks.queued_serials.iter_mut().find(|queued| queued.gaps(serials).next().is_none()) else {
            return false;
        };
        queued.remove(serials.clone());
        forks.unfinished_count -= serials.end - serials.start;
        self.ledger.finished_serials.insert(serials.clone());
        serials.clone().for_each(|serial| self.table.active.delete(keys::encode_launch_input(serial)));
        true
    }

    /// Takes custody for a stop that consumes no transfer: the first stop of a child, or the join of a parent. Returns
    /// `false` if `program` is neither queued nor joinable.
    pub(super) fn dequeue_tree_program(&mut self, program: ProgramKey) -> bool {
        let (ProgramKey { job, serial, .. }, is_joinable) = (program, self.ledger.is_joinable(program));
        let Some(forks) = self.ledger.forks.get_mut(&job) else { return false };
        if !is_joinable {
            let serials = forks.queued_serials.iter_mut().find(|serials| serials.contains(&serial));
            return serials.map(|serials| serials.remove(serial..serial + 1)).is_some();
        }
        if let Some(children) = forks.children.remove(&serial) {
            forks.parents.remove(&children.start);
        }
        if forks.parents.is_empty() {
            self.ledger.forks.remove(&job);
        }
        self.delete_parked_state(serial);
        true
    }

    fn delete_parked_state(&mut self, parent: u64) {
        self.table.active.delete(keys::encode_fork(parent));
        self.table.active.delete(keys::encode_parked_state(parent));
    }

    /// Must precede the update of `finished_serials`. The results of children stay until their job is purged.
    pub(super) fn abandon_forks(&mut self) {
        let forks: BTreeMap<JobNumber, JobForks> = std::mem::take(&mut self.ledger.forks);
        for (parent, children) in forks.values().flat_map(JobForks::iter_parents) {
            self.delete_parked_state(parent);
            for serial in self.ledger.finished_serials.gaps(&children).flatten() {
                self.table.active.delete(keys::encode_launch_input(serial));
            }
        }
    }
}
