//! Measures the time in which the machine does not run the core's thread: it is stopped, throttled, blocked, or on a
//! virtual CPU that its host has taken. A thread that is merely busy loses no such time.

use std::time::Duration;

use meshvm_core::Timestamp;

/// Timers and wake-ups are this late on a healthy machine.
const INTERRUPTION_MIN: Duration = Duration::from_millis(2);
/// A round may take this many times its CPU time, so that the busiest of four nodes on one core does not seem slow.
const CORE_SHARER_COUNT: u32 = 4;

pub(super) struct InterruptionMeter {
    round_start: Timestamp,
    cpu_time: Duration,
}

impl InterruptionMeter {
    pub(super) fn new(now: Timestamp, cpu_time: Duration) -> Self {
        Self { round_start: now, cpu_time }
    }

    /// Ends a round in which the thread meant to sleep from `sleep_start` until `sleep_end` at the latest.
    pub(super) fn finish_round(
        &mut self,
        [sleep_start, sleep_end]: [Timestamp; 2],
        now: Timestamp,
        cpu_time: Duration,
    ) -> Option<Duration> {
        let start = std::mem::replace(self, Self::new(now, cpu_time));
        let explained_duration = (sleep_end.min(now) - sleep_start) + CORE_SHARER_COUNT * (cpu_time - start.cpu_time);
        (now - start.round_start).checked_sub(explained_duration).filter(|&duration| duration >= INTERRUPTION_MIN)
    }
}

#[test]
fn only_time_that_neither_work_nor_sleep_explains_is_an_interruption() {
    let get_time = |milliseconds| Timestamp(Duration::from_millis(milliseconds));
    for (sleep_ms, end_ms, cpu_ms, expected_ms) in [
        ([1, 100], 100, 1, None),
        ([300, 8], 300, 300, None),
        ([80, 8], 80, 20, None),
        ([85, 8], 85, 5, Some(65)),
        ([1, 8], 88, 1, Some(77)),
    ] {
        let mut meter = InterruptionMeter::new(get_time(0), Duration::ZERO);
        let interruption = meter.finish_round(sleep_ms.map(get_time), get_time(end_ms), Duration::from_millis(cpu_ms));
        assert_eq!(interruption, expected_ms.map(Duration::from_millis));
    }
}
