//! Makes long stops pay for slices that overrun.
//!
//! The VM yields between instructions, and one builtin call, such as sorting a million items, can use a hundred
//! slices of gas. The node does nothing else meanwhile. So afterwards no stop that has overrun continues until other
//! work has had its share of the time (see `journal/slice-overruns.md`).

use std::time::Duration;

use meshvm_protocol::JobNumber;

use crate::io::Timestamp;

/// The time that other work gets for each unit of gas beyond the tolerance. A unit takes a few nanoseconds.
const PAUSE_NANOSECONDS_PER_GAS: u64 = 8;
/// Without other work, the pause is shorter by this factor. It only lets such work arrive.
const IDLE_PAUSE_DIVISOR: u32 = 32;
/// A slice may use this multiple of its gas without a pause.
const TOLERANCE_FACTOR: u64 = 4;
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// Other work counts as present for this long after the node has applied a stop of another job.
const ACTIVITY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Pacer {
    /// The overruns of the current step. Their pause begins when the clock is next read.
    overrun_gas: u64,
    pause_start: Timestamp,
    pause: Duration,
    /// The job that ran such a stop last. Its own stops are not other work.
    pub overrunning_job: Option<JobNumber>,
    active_until: Timestamp,
}

impl Pacer {
    /// Returns whether the slice overran.
    pub(crate) fn record_slice(&mut self, gas_used: u64, slice_gas: u64) -> bool {
        let overrun_gas = gas_used.saturating_sub(slice_gas.saturating_mul(TOLERANCE_FACTOR));
        self.overrun_gas += overrun_gas;
        overrun_gas > 0
    }

    /// Call before each step, with the jobs whose stops the node's replicas have applied since the last call.
    pub(crate) fn begin_step(&mut self, applied_jobs: impl IntoIterator<Item = JobNumber>, now: Timestamp) {
        for job in applied_jobs {
            if Some(job) != self.overrunning_job {
                self.active_until = now + ACTIVITY_DURATION;
            }
        }
        if self.overrun_gas > 0 {
            let nanoseconds = std::mem::take(&mut self.overrun_gas).saturating_mul(PAUSE_NANOSECONDS_PER_GAS);
            let unserved = self.get_pause_end(now) - now;
            (self.pause_start, self.pause) = (now, (unserved + Duration::from_nanos(nanoseconds)).min(PAUSE_MAX));
        }
    }

    /// Returns the time from which the stops that have overrun may continue.
    fn get_pause_end(&self, now: Timestamp) -> Timestamp {
        self.pause_start + if now < self.active_until { self.pause } else { self.pause / IDLE_PAUSE_DIVISOR }
    }

    pub(crate) fn is_paused(&self, now: Timestamp) -> bool {
        self.overrun_gas > 0 || now < self.get_pause_end(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overrun_pauses_long_stops_in_full_only_if_another_job_is_active() {
        let at_ms = |milliseconds| Timestamp(Duration::from_millis(milliseconds));
        let mut pacer = Pacer { overrunning_job: Some(JobNumber(1)), ..Pacer::default() };
        pacer.record_slice(1000 * TOLERANCE_FACTOR, 1000);
        assert!(!pacer.is_paused(at_ms(0)));

        pacer.record_slice(1000 * TOLERANCE_FACTOR + 320_000_000 / PAUSE_NANOSECONDS_PER_GAS, 1000);
        assert!(pacer.is_paused(at_ms(0)));
        pacer.begin_step([JobNumber(1)], at_ms(100));
        assert!(pacer.is_paused(at_ms(100)) && !pacer.is_paused(at_ms(200)));
        pacer.begin_step([JobNumber(2)], at_ms(101));
        assert!(pacer.is_paused(at_ms(419)) && !pacer.is_paused(at_ms(420)));
    }
}
