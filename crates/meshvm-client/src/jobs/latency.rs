//! Percentiles of latencies.

use std::time::Duration;

use rand::Rng;

use crate::environment::Random;

/// A uniform random sample of bounded length.
#[derive(Default)]
pub(crate) struct LatencySample {
    pub(crate) latencies: Vec<Duration>,
    added_count: usize,
}

impl LatencySample {
    const LENGTH_MAX: usize = 1 << 16;

    pub(crate) fn add_latency(&mut self, latency: Duration) {
        self.added_count += 1;
        if self.added_count <= Self::LENGTH_MAX {
            self.latencies.push(latency);
        } else if let Some(slot) = self.latencies.get_mut(Random.random_range(0..self.added_count)) {
            *slot = latency;
        }
    }
}

/// Returns the nearest-rank percentile in milliseconds, or `None` if `durations` is empty. Reorders `durations`.
pub fn find_percentile_ms(durations: &mut [Duration], percent: usize) -> Option<f64> {
    let index = (durations.len() * percent).div_ceil(100).checked_sub(1)?;
    Some(durations.select_nth_unstable(index).1.as_secs_f64() * 1e3)
}
