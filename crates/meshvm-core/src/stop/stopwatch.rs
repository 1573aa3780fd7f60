//! Bounds the work on the core's thread by real time, in case gas understates it. No result or gas count depends on it.

use std::time::{Duration, Instant};

use meshvm_vm::Interruption;

use crate::config::Config;

/// Has the start time and `Config::slice_timeout`, or does nothing.
pub(crate) struct Stopwatch(Option<(Instant, Duration)>);

impl Stopwatch {
    pub(crate) fn start(config: &Config) -> Self {
        Self(config.slice_timeout.map(|timeout| (Instant::now(), timeout)))
    }

    pub(super) fn get_interruption(&self) -> Interruption {
        self.0.map_or(Interruption::Slice, |(start_time, timeout)| Interruption::SliceOrDeadline(start_time + timeout))
    }

    /// Returns the work since the start for scheduling: `used_gas`, or more if the time is a greater part of a slice.
    pub(crate) fn measure_work(&self, used_gas: u64, config: &Config) -> u64 {
        let slice_part = self.0.map_or(0.0, |(start_time, timeout)| start_time.elapsed().div_duration_f64(timeout));
        used_gas.max((slice_part.min(1.0) * config.slice_gas as f64) as u64)
    }
}
