//! Makes the launches of sweeps yield to the programs of other jobs (journal/decisions/sweeps.md).
//!
//! A sweep can fill every step of a node, and each hop of another job waits for several steps in sequence. So while other jobs
//! have stops on the node, sweeps start programs only for a part of the time, and few in one step.

use std::time::Duration;

use meshvm_protocol::{JobNumber, Priority};

use crate::io::Timestamp;

/// Each stop of another job makes sweeps yield for this much longer, so rare calls cost them little.
const YIELD_DURATION_PER_STOP: Duration = Duration::from_millis(20);
const YIELD_DURATION_MAX: Duration = Duration::from_millis(300);
/// Meanwhile they get this much work together, which is about a tenth of a core.
const GAS_PER_MICROSECOND: u64 = 16;
/// The unused time that they may make up for. A waiting launcher runs once per tick.
const BURST_DURATION_MAX: Duration = Duration::from_millis(10);
/// The longest wait for gas that was used. Running programs and small jobs are not paced, and must not delay a later sweep.
const WAIT_DURATION_MAX: Duration = Duration::from_secs(1);
/// A program may start this often regardless, because the running ones may use all that gas.
const START_INTERVAL_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct SweepPacer {
    /// By priority, until when its sweeps yield.
    yield_ends: [Timestamp; Priority::High as usize + 1],
    /// When the yielding sweeps have earned the gas that they have used.
    next_start: Timestamp,
    last_start: Timestamp,
}

impl SweepPacer {
    pub(crate) fn record_stop(&mut self, job: JobNumber, priority: Priority, gas: u64, now: Timestamp) {
        if !job.is_colocated() {
            for end in &mut self.yield_ends[..=priority as usize] {
                *end = (now.max(*end) + YIELD_DURATION_PER_STOP).min(now + YIELD_DURATION_MAX);
            }
        } else if self.is_yielding(priority, now) {
            let earliest_start = Timestamp(now.0.saturating_sub(BURST_DURATION_MAX));
            let duration = Duration::from_micros(gas / GAS_PER_MICROSECOND);
            self.next_start = (self.next_start.max(earliest_start) + duration).min(now + WAIT_DURATION_MAX);
        }
    }

    pub(crate) fn is_yielding(&self, priority: Priority, now: Timestamp) -> bool {
        now < self.yield_ends[priority as usize]
    }

    /// Whether a yielding sweep may start a program.
    pub(crate) fn has_credit(&self, now: Timestamp) -> bool {
        self.next_start.min(self.last_start + START_INTERVAL_MAX) <= now
    }

    pub(crate) fn record_start(&mut self, now: Timestamp) {
        self.last_start = now;
    }
}

#[test]
fn yielding_lasts_as_long_as_the_other_stops_warrant_and_never_ends_all_starts() {
    let (mut pacer, get_time) = (SweepPacer::default(), |milliseconds| Timestamp(Duration::from_millis(milliseconds)));
    for (stop_count, last_millisecond) in [(1, 19), (100, 299)] {
        (0..stop_count).for_each(|_| pacer.record_stop(JobNumber(1), Priority::Normal, 1, get_time(0)));
        let times = [last_millisecond, last_millisecond + 1].map(get_time);
        assert_eq!(times.map(|time| pacer.is_yielding(Priority::Normal, time)), [true, false]);
    }
    pacer.record_stop(JobNumber(1).find_colocated(), Priority::Normal, 1 << 40, get_time(0));
    assert_eq!([99, 100].map(|milliseconds| pacer.has_credit(get_time(milliseconds))), [false, true]);
}
