//! Changes of a file set. They are prepared on any thread, and applied without I/O to a set that may have changed.

use twox_hash::XxHash3_128;

use crate::error::{Error, Result};
use crate::file_set::{Delta, DeltaHeader, FileSet};
use crate::run::Run;

/// The result of a flush or a merge. Its files are durable, and are not removed while it exists.
#[derive(Clone)]
pub struct Edit(pub(crate) Change);

#[derive(Clone)]
pub(crate) enum Change {
    /// The range tombstones of `run` are right only above the records that `content_id` identifies.
    AddDelta {
        content_id: u128,
        run: Run,
        obsolete_bytes: u64,
    },
    MergeDeltas {
        inputs: Vec<Delta>,
        output: Run,
    },
    /// `new_base` has some or all changes of the oldest deltas. Applying them twice is harmless.
    MergeBase {
        old_base: Run,
        new_base: Run,
        delta_ids: Vec<u128>,
        /// What remains of each of those deltas, or `None` once the base has all their changes.
        remainders: Option<Vec<Run>>,
    },
}

impl FileSet {
    /// Returns a set with the entries of `run` above all records of this one. The result depends only on the two.
    pub fn add_run(&self, run: Run) -> Self {
        let tombstone_count: u64 = run.files.iter().map(|file| file.tombstone_count).sum();
        let obsolete_bytes = tombstone_count.saturating_mul(self.get_byte_count() / self.count_puts().max(1));
        self.add_delta(run, obsolete_bytes)
    }

    fn add_delta(&self, run: Run, obsolete_bytes: u64) -> Self {
        if run.files.is_empty() {
            return self.clone();
        }
        let hashes = std::iter::once(self.content_id).chain(run.files.iter().map(|file| file.get_reference().hash));
        let content_id = XxHash3_128::oneshot(&hashes.flat_map(u128::to_le_bytes).collect::<Vec<_>>());
        if self.is_empty() && run.files.iter().all(|file| file.tombstone_count == 0) {
            return Self { content_id, base: run, deltas: Default::default() };
        }
        let delta = Delta { header: DeltaHeader { id: content_id, obsolete_bytes, is_partly_merged: false }, run };
        Self { content_id, base: self.base.clone(), deltas: self.deltas.iter().cloned().chain([delta]).collect() }
    }

    /// Whether the set has no runs.
    pub fn is_empty(&self) -> bool {
        self.base.files.is_empty() && self.deltas.is_empty()
    }

    pub(crate) fn find_deltas(&self, deltas: &[Delta]) -> Option<usize> {
        self.deltas.windows(deltas.len()).position(|window| window == deltas)
    }

    pub(crate) fn starts_with(&self, base: &Run, delta_ids: &[u128]) -> bool {
        self.base == *base && self.deltas.iter().map(|delta| &delta.header.id).take(delta_ids.len()).eq(delta_ids)
    }

    /// Returns the changed set. Edits of flushes and merges can be applied in any order, except that a delta must have
    /// been written after the last delta or run was added. Any other edit is refused.
    pub fn apply_edit(&self, edit: &Edit) -> Result<Self> {
        let create_error = |name| Error::InvalidInput(format!("{name} was prepared for another file set"));
        let (mut base, mut deltas) = (self.base.clone(), self.deltas.to_vec());
        match &edit.0 {
            Change::AddDelta { content_id, run, obsolete_bytes } => {
                if *content_id != self.content_id {
                    return Err(create_error("a delta"));
                }
                return Ok(self.add_delta(run.clone(), *obsolete_bytes));
            }
            Change::MergeDeltas { inputs, output } => {
                let start = self.find_deltas(inputs).ok_or_else(|| create_error("a merge of deltas"))?;
                let obsolete_bytes =
                    inputs.iter().map(|delta| delta.header.obsolete_bytes).fold(0, u64::saturating_add);
                let header = DeltaHeader { obsolete_bytes, ..inputs[inputs.len() - 1].header };
                deltas.splice(start..start + inputs.len(), [Delta { header, run: output.clone() }]);
            }
            Change::MergeBase { old_base, new_base, delta_ids, remainders } => {
                if !self.starts_with(old_base, delta_ids) {
                    return Err(create_error("a merge into the base"));
                }
                base = new_base.clone();
                match remainders {
                    None => drop(deltas.drain(..delta_ids.len())),
                    Some(runs) => {
                        for (delta, run) in deltas.iter_mut().zip(runs) {
                            (delta.header.is_partly_merged, delta.run) = (true, run.clone());
                        }
                    }
                }
            }
        }
        Ok(Self { content_id: self.content_id, base, deltas: deltas.into() })
    }
}
