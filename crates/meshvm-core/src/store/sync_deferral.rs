//! Lets log records wait for a later sync (journal/decisions/log-writes.md).
//!
//! A node that follows the grid's schedule proposes in one phase, logs the entries of its peers in the next, and gets
//! their acknowledgements after that. So its own entries can share the sync of those. A deferral is a slow sync to all
//! other code, and safety does not depend on it.

use std::cell::Cell;

use crate::io::LogPosition;

#[derive(Default)]
pub(crate) struct SyncDeferral {
    /// The phase of the schedule until whose end records may wait.
    phase: Option<u64>,
    /// The start and the end of the last consecutive records that may wait.
    positions: Cell<(LogPosition, LogPosition)>,
}

impl SyncDeferral {
    /// Call at the start of a step. Without a `phase`, no record waits.
    pub(crate) fn set_phase(&mut self, phase: Option<u64>) {
        if self.phase != phase {
            *self = Self { phase, ..Self::default() };
        }
    }

    pub(crate) fn defer_records(&self, start: LogPosition, end: LogPosition) {
        if self.phase.is_some() {
            let (previous_start, previous_end) = self.positions.get();
            self.positions.set((if previous_end == start { previous_start } else { start }, end));
        }
    }

    /// Returns the end of the last record that must be synced now.
    pub(crate) fn get_due_end(&self, log_end: LogPosition) -> LogPosition {
        let (start, end) = self.positions.get();
        if end == log_end { start } else { log_end }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_wait_only_at_the_end_of_the_log_and_only_in_their_phase() {
        let mut deferral = SyncDeferral::default();
        deferral.defer_records(10, 20);
        assert_eq!(deferral.get_due_end(20), 20);
        for next_phase in [Some(6), None] {
            deferral.set_phase(Some(3));
            deferral.defer_records(20, 30);
            deferral.set_phase(Some(3));
            deferral.defer_records(30, 40);
            assert_eq!([40, 50].map(|log_end| deferral.get_due_end(log_end)), [20, 50]);
            deferral.defer_records(50, 60);
            assert_eq!(deferral.get_due_end(60), 50);
            deferral.set_phase(next_phase);
            assert_eq!(deferral.get_due_end(60), 60);
        }
    }
}
