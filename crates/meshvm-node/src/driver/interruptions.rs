//! Measures the time in which the machine does not run the core's thread: it is stopped, throttled, blocked, or on a
//! virtual CPU that its host has taken. A thread that is merely busy loses no such time.

use std::time::Duration;

use meshvm_core::Timestamp;

/// Timers and wake-ups are this late on a healthy machine.
const INTERRUPTION_MIN: Duration = Duration::from_millis(2);
/// A round may take this many times its CPU time, so that the busiest of four nodes on one core does not seem slow.
const CORE_SHARER_COUNT: u32 = 4;
const STEAL_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The kernel counts in ticks of 10 ms, and an idle node should not pay for the samples.
const SAMPLED_CPU_TIME_MIN: Duration = Duration::from_millis(20);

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

/// Samples the share of stolen time. Unlike an interruption, it also shows slices that are too short for a round to notice.
#[derive(Default)]
pub(super) struct StealMeter {
    next_sample: Timestamp,
    cpu_time: Duration,
    busy_and_stolen_time: Option<[Duration; 2]>,
}

impl StealMeter {
    /// Returns the percentage since the last sample, if one is due. `cpu_time` is that of the core's thread.
    pub(super) fn poll(
        &mut self,
        now: Timestamp,
        cpu_time: Duration,
        read_times: impl FnOnce() -> Option<[Duration; 2]>,
    ) -> Option<u32> {
        if now < self.next_sample || cpu_time - self.cpu_time < SAMPLED_CPU_TIME_MIN {
            return None;
        }
        (self.next_sample, self.cpu_time) = (now + STEAL_SAMPLE_INTERVAL, cpu_time);
        let [busy_time, stolen_time] = read_times()?;
        let [earlier_busy_time, earlier_stolen_time] = self.busy_and_stolen_time.replace([busy_time, stolen_time])?;
        let stolen_time = stolen_time.saturating_sub(earlier_stolen_time);
        let work_time = busy_time.saturating_sub(earlier_busy_time) + stolen_time;
        (100 * stolen_time.as_micros()).checked_div(work_time.as_micros()).map(|percent| percent as u32)
    }
}

#[test]
fn steal_is_a_share_of_the_work_time_and_is_sampled_only_under_load() {
    let mut meter = StealMeter::default();
    let samples = [(0, 100, [100, 0]), (500, 200, [200, 300]), (600, 300, [300, 300]), (5000, 201, [300, 300])];
    let percents = samples.map(|(now_ms, cpu_ms, times_ms)| {
        let [now, cpu_time] = [now_ms, cpu_ms].map(Duration::from_millis);
        meter.poll(Timestamp(now), cpu_time, || Some(times_ms.map(Duration::from_millis)))
    });
    assert_eq!(percents, [None, Some(75), None, None]);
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
