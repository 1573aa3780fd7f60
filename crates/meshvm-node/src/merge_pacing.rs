//! How much of its time the store thread gives to merges (journal/decisions/record-store.md).
//!
//! A `backlog` is a value of [`meshvm_core::RecordWriter::measure_merge_backlog`].

use std::time::{Duration, Instant};

use rustix::time::ClockId;

use crate::io_runtime::read_cpu_time;

/// A checkpoint waits for one step, which takes some milliseconds.
const STEP_BYTES: usize = 1 << 20;
/// Back-to-back checkpoints leave one step between them, so a step is larger while merging is behind.
const CATCH_UP_STEP_BYTES: usize = 16 << 20;
const IDLE_PAUSE_FACTOR: u32 = 1;
const BUSY_PAUSE_FACTOR: u32 = 9;
/// Up to this backlog, a merge only frees space. A busy node postpones it for this long after a checkpoint.
const OPTIONAL_BACKLOG_MAX: usize = 1;
const POSTPONEMENT_MAX: Duration = Duration::from_secs(60);
const PACED_BACKLOG_MAX: usize = 2;
/// Above this backlog, merges get a multiple of the time of each checkpoint before the next one. Otherwise writes that
/// keep the thread busy would add deltas without limit, each with its filter and its descriptors.
const URGENT_BACKLOG: usize = 4;
const URGENT_DURATION_FACTOR: u32 = 2;
/// Far below the time after which a checkpoint counts as stalled.
const URGENT_DURATION_MAX: Duration = Duration::from_secs(2);
const SAMPLE_DURATION_MIN: Duration = Duration::from_millis(100);
const SAMPLE_DURATION_MAX: Duration = Duration::from_secs(5);
/// A node is busy if its other threads use more than this fraction of a core.
const BUSY_CORE_DIVISOR: u32 = 10;

#[derive(Debug, PartialEq)]
pub(crate) struct MergePace {
    pub work_bytes: usize,
    /// After the step, merging pauses for this multiple of its duration.
    pub pause_factor: u32,
}

/// Returns `None` if merging is postponed. With `is_awaited`, a client waits for it.
pub(crate) fn choose_pace(
    backlog: usize,
    is_awaited: bool,
    is_busy: bool,
    checkpoint_age: Duration,
) -> Option<MergePace> {
    let (work_bytes, pause_factor) = if backlog > PACED_BACKLOG_MAX {
        (CATCH_UP_STEP_BYTES, 0)
    } else if is_awaited {
        (STEP_BYTES, 0)
    } else if !is_busy {
        (STEP_BYTES, IDLE_PAUSE_FACTOR)
    } else if backlog > OPTIONAL_BACKLOG_MAX || checkpoint_age >= POSTPONEMENT_MAX {
        (STEP_BYTES, BUSY_PAUSE_FACTOR)
    } else {
        return None;
    };
    Some(MergePace { work_bytes, pause_factor })
}

pub(crate) fn is_urgent(backlog: usize) -> bool {
    backlog > URGENT_BACKLOG
}

/// For how long after a checkpoint of `checkpoint_duration` urgent merges precede the next one.
pub(crate) fn compute_urgent_duration(checkpoint_duration: Duration) -> Duration {
    URGENT_DURATION_MAX.min(checkpoint_duration * URGENT_DURATION_FACTOR)
}

/// Measures the CPU time of the process apart from that of the one thread that calls [`Self::is_busy`].
pub(crate) struct LoadSampler {
    last_sample: Option<(Instant, Duration)>,
    is_busy: bool,
}

impl LoadSampler {
    pub(crate) fn new() -> Self {
        Self { last_sample: None, is_busy: true }
    }

    pub(crate) fn is_busy(&mut self) -> bool {
        if self.last_sample.is_none_or(|(time, _)| time.elapsed() >= SAMPLE_DURATION_MIN) {
            let cpu_time = read_cpu_time(ClockId::ProcessCPUTime).saturating_sub(read_cpu_time(ClockId::ThreadCPUTime));
            if let Some((time, last_cpu_time)) = self.last_sample.replace((Instant::now(), cpu_time)) {
                // An average over a long time says little about the present, so the next sample decides.
                self.is_busy = time.elapsed() > SAMPLE_DURATION_MAX
                    || cpu_time.saturating_sub(last_cpu_time) > time.elapsed() / BUSY_CORE_DIVISOR;
            }
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_optional_merge_of_a_busy_node_is_postponed_and_only_for_a_limited_time() {
        for (backlog, is_awaited, is_busy, age_seconds, expected_factor) in [
            (1, false, true, 59, None),
            (1, false, true, 60, Some(9)),
            (1, false, false, 0, Some(1)),
            (1, true, true, 0, Some(0)),
            (2, false, true, 0, Some(9)),
            (3, false, true, 0, Some(0)),
        ] {
            let pace = choose_pace(backlog, is_awaited, is_busy, Duration::from_secs(age_seconds));
            assert_eq!(pace.map(|pace| pace.pause_factor), expected_factor, "{backlog}, {is_awaited}, {is_busy}");
        }
    }
}
