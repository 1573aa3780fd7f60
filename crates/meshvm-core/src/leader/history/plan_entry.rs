//! What the plan of an undo stores for one record: the effect of its jobs, and the later writes of others.
//!
//! The later writes are a stack, because another undo cancels the writes that it reverts. Only their numbers are stored,
//! so an entry has the same size however many jobs follow (journal/decisions/undo-in-reverse-order.md).

use bytes::Bytes;
use meshvm_protocol::{Cancellation, WriteEffect};
use serde::{Deserialize, Serialize};

use super::record_plan::{RecordPlan, Revert};

/// The writes of others since the last write of the jobs, without the cancelled ones.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct LaterWrites {
    /// The leading writes that used only `add`.
    sum_count: u64,
    /// The first other write, and all that follow it.
    blocking_count: u64,
}

impl LaterWrites {
    fn count_writes(self) -> u64 {
        self.sum_count + self.blocking_count
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PlanEntry {
    /// `None` while the jobs have written only the value that the record had.
    plan: Option<RecordPlan>,
    /// The writes of the jobs that a revert cancels.
    own_write_count: u64,
    later_writes: LaterWrites,
}

pub(super) enum Decision {
    /// With `is_change`, the record counts as reverted. Without, `document` is its current value.
    Write {
        document: Option<Bytes>,
        is_sum: bool,
        cancellation: Cancellation,
        is_change: bool,
    },
    Conflict,
    Reverted,
    /// The jobs have not changed the record, and have no write on it that can be cancelled.
    Skip,
}

impl PlanEntry {
    /// Makes the later writes a permanent part of `plan`.
    fn merge_later_writes(mut self) -> Self {
        let later_writes = std::mem::take(&mut self.later_writes);
        if later_writes.count_writes() == 0 {
            return self;
        }
        let Some(plan) = self.plan else { return Self::default() };
        Self { plan: Some(plan.add_foreign_write(later_writes.blocking_count == 0)), ..self }
    }

    pub(super) fn add_own_write(self, effect: WriteEffect, is_sum: bool) -> Self {
        let mut entry = self.merge_later_writes();
        // A retry can follow an undo that a recovery has removed from the catalog.
        if matches!((&entry.plan, &effect), (Some(RecordPlan::Reverted), WriteEffect::Changed { .. })) {
            entry = Self::default();
        }
        let plan = RecordPlan::add_own_write(entry.plan, effect, is_sum);
        Self { plan, own_write_count: entry.own_write_count + 1, ..entry }
    }

    pub(super) fn add_own_revert(self) -> Self {
        Self { plan: self.plan.map(|_| RecordPlan::Reverted), ..Self::default() }
    }

    /// A restore may have brought back what an undo has reverted.
    pub(super) fn add_restore(self) -> Self {
        Self { plan: self.plan.map(|_| RecordPlan::Conflict), ..Self::default() }
    }

    pub(super) fn add_foreign_write(mut self, is_sum: bool) -> Self {
        let LaterWrites { sum_count, blocking_count } = &mut self.later_writes;
        *if is_sum && *blocking_count == 0 { sum_count } else { blocking_count } += 1;
        self
    }

    pub(super) fn add_foreign_revert(
        mut self,
        Cancellation { write_count, is_exact }: Cancellation,
        is_sum: bool,
    ) -> Self {
        // A subtraction reverts writes that follow the last write other than `add`, but may precede an `add` of the jobs.
        let are_all_later = is_exact
            || self.later_writes.blocking_count > 0
            || self.plan.as_ref().is_some_and(RecordPlan::has_replaced_record);
        if !are_all_later || write_count > self.later_writes.count_writes() {
            return self.add_foreign_write(is_sum);
        }
        let LaterWrites { sum_count, blocking_count } = &mut self.later_writes;
        *sum_count -= write_count.saturating_sub(*blocking_count);
        *blocking_count = blocking_count.saturating_sub(write_count);
        self
    }

    /// `current` is the record after all writes that the entry includes.
    pub(super) fn decide_revert(self, current: Option<&[u8]>) -> Decision {
        let Self { plan, own_write_count: write_count, .. } = self.merge_later_writes();
        let is_change = plan.is_some();
        let (document, is_sum, is_exact) = match plan.map(|plan| plan.decide_revert(current)) {
            None if write_count == 0 => return Decision::Skip,
            // Writes of an equal value are conflicts for earlier jobs too, so the history must show their cancellation.
            None => (current.map(Bytes::copy_from_slice), false, true),
            Some(Revert::Restore { document, is_sum }) => (document, is_sum, true),
            Some(Revert::Subtract(document)) => (Some(document), true, false),
            Some(Revert::Conflict) => return Decision::Conflict,
            Some(Revert::Done) => return Decision::Reverted,
        };
        Decision::Write { document, is_sum, cancellation: Cancellation { write_count, is_exact }, is_change }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::record_plan::encode_counter;
    use super::*;

    const JOB_COUNT: usize = 4;
    const INITIAL_VALUE: Option<i64> = Some(0);

    #[derive(Clone, Copy, Debug)]
    enum Operation {
        Put(Option<i64>),
        Add(i64),
    }

    impl Operation {
        fn apply_to(self, value: Option<i64>) -> Option<i64> {
            match self {
                Self::Put(value) => value,
                Self::Add(amount) => Some(value.unwrap_or(0) + amount),
            }
        }
    }

    /// One record, and the entry that each job has for it.
    struct Record {
        value: Option<i64>,
        entries: [Option<PlanEntry>; JOB_COUNT],
        /// The job and the operation of each write that no undo has reverted.
        writes: Vec<(usize, Operation)>,
    }

    impl Record {
        fn new() -> Self {
            Self { value: INITIAL_VALUE, entries: Default::default(), writes: Vec::new() }
        }

        fn update_others(&mut self, job: usize, update: impl Fn(PlanEntry) -> PlanEntry) {
            for (_, entry) in self.entries.iter_mut().enumerate().filter(|(other_job, _)| *other_job != job) {
                *entry = entry.take().map(&update);
            }
        }

        fn write(&mut self, job: usize, operation: Operation) {
            let (before, after) = (encode_counter(self.value), encode_counter(operation.apply_to(self.value)));
            let effect = if before == after { WriteEffect::Untracked } else { WriteEffect::Changed { before, after } };
            let is_sum = matches!(operation, Operation::Add(_));
            self.entries[job] = Some(self.entries[job].take().unwrap_or_default().add_own_write(effect, is_sum));
            self.update_others(job, |entry| entry.add_foreign_write(is_sum));
            self.value = operation.apply_to(self.value);
            self.writes.push((job, operation));
        }

        /// Returns `None` for a conflict, and else whether it has written.
        fn undo(&mut self, job: usize) -> Option<bool> {
            let Some(entry) = &self.entries[job] else { return Some(false) };
            let copy: PlanEntry = crate::codec::decode(&crate::codec::encode(entry)).unwrap();
            match copy.decide_revert(encode_counter(self.value).as_deref()) {
                Decision::Write { document, is_sum, cancellation, .. } => {
                    self.value = document.map(|document| meshvm_document::read_int(&document[3..]).unwrap());
                    self.entries[job] = self.entries[job].take().map(PlanEntry::add_own_revert);
                    self.update_others(job, |entry| entry.add_foreign_revert(cancellation, is_sum));
                    // Earlier writes of an equal value remain.
                    for _ in 0..cancellation.write_count {
                        self.writes.remove(self.writes.iter().rposition(|write| write.0 == job).unwrap());
                    }
                    Some(true)
                }
                Decision::Conflict => None,
                Decision::Reverted | Decision::Skip => Some(false),
            }
        }
    }

    #[test]
    fn write_of_a_retry_after_an_undo_is_reverted() {
        let mut record = Record::new();
        for value in [1, 2] {
            record.write(0, Operation::Put(Some(value)));
            assert_eq!((record.undo(0), record.value), (Some(true), INITIAL_VALUE));
        }
    }

    #[test]
    fn undos_of_interleaved_adds_let_the_earlier_job_be_undone() {
        let mut record = Record::new();
        record.write(0, Operation::Put(Some(10)));
        [1, 2, 1].into_iter().for_each(|job| record.write(job, Operation::Add(1)));
        let results = [0, 1, 0, 2, 0].map(|job| (record.undo(job), record.value.unwrap()));
        assert_eq!(results, [(None, 13), (Some(true), 11), (None, 11), (Some(true), 10), (Some(true), 0)]);
    }

    #[test]
    fn subtraction_of_earlier_adds_does_not_cancel_later_ones() {
        let mut record = Record::new();
        [0, 1, 2].into_iter().for_each(|job| record.write(job, Operation::Add(1)));
        record.undo(0);
        // The record has the value that job 1 wrote, but job 2 has written since, so a `put` makes a conflict.
        record.write(1, Operation::Put(Some(7)));
        assert_eq!(record.undo(1), None);
    }

    fn draw_operation() -> impl Strategy<Value = Operation> {
        prop_oneof![1 => proptest::option::of(0..2i64).prop_map(Operation::Put), 2 => (0..3i64).prop_map(Operation::Add)]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 20_000, ..ProptestConfig::default() })]

        #[test]
        fn undos_in_reverse_order_restore_each_earlier_value(jobs in vec(vec(draw_operation(), 0..4), JOB_COUNT)) {
            let (mut record, mut values) = (Record::new(), Vec::new());
            for (job, operations) in jobs.iter().enumerate() {
                values.push(record.value);
                operations.iter().for_each(|&operation| record.write(job, operation));
            }
            for (job, expected) in values.into_iter().enumerate().rev() {
                prop_assert!(record.undo(job).is_some(), "job {} has a conflict", job);
                prop_assert_eq!(record.value, expected);
            }
        }

        /// A step without an operation is an undo, which closes its job.
        #[test]
        fn undo_in_any_order_keeps_the_effect_of_all_other_writes(
            steps in vec((0..JOB_COUNT, proptest::option::weighted(0.6, draw_operation())), 0..16),
        ) {
            let (mut record, mut is_closed) = (Record::new(), [false; JOB_COUNT]);
            for (job, operation) in steps {
                match operation {
                    Some(operation) if !is_closed[job] => record.write(job, operation),
                    _ => is_closed[job] |= record.undo(job).is_some(),
                }
                // A subtraction leaves 0 in a record that an `add` has created.
                let expected = record.writes.iter().fold(INITIAL_VALUE, |value, write| write.1.apply_to(value));
                prop_assert_eq!(record.value.unwrap_or(0), expected.unwrap_or(0));
            }
        }
    }
}
