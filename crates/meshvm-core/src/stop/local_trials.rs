//! Limits the work that a job loses in failed trials to complete its programs with one command.

use std::cell::Cell;

/// A failed trial adds this to the penalty, a successful one subtracts it, and a skipped one subtracts 1.
const PENALTY_PER_TRIAL: u32 = 32;
const PENALTY_MAX: u32 = 8 * PENALTY_PER_TRIAL;

#[derive(Default)]
pub(crate) struct LocalTrials {
    penalty: Cell<u32>,
}

impl LocalTrials {
    pub(crate) fn admit_trial(&self) -> bool {
        let is_admitted = self.penalty.get() < PENALTY_MAX;
        self.penalty.update(|penalty| penalty - u32::from(!is_admitted));
        is_admitted
    }

    pub(crate) fn record_trial(&self, is_successful: bool) {
        self.penalty.update(|penalty| match is_successful {
            true => penalty.saturating_sub(PENALTY_PER_TRIAL),
            false => penalty + PENALTY_PER_TRIAL,
        });
    }
}

#[test]
fn trials_are_rare_only_while_most_fail() {
    let trials = LocalTrials::default();
    let count_trials = |failure_interval: u32| {
        let admitted = (0..3300).filter(|_| trials.admit_trial()).zip(0..);
        admitted.map(|(_, index)| trials.record_trial(index % failure_interval != 0)).count()
    };
    let counts = [4, 1, 4].map(count_trials);
    assert!(counts[0] == 3300 && (100..110).contains(&counts[1]) && counts[2] > 3200, "{counts:?}");
}
