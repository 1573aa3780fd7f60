//! The gas that a job's stop may use on the core's thread before it is discarded and starts again on a worker.
//!
//! Other jobs wait for every discarded slice, so the slice shrinks toward the job's short stops
//! (journal/decisions/workers.md).

use std::cell::Cell;

/// The least slice is this part of `Config::slice_gas`, which is about `STOP_OVERHEAD_GAS`.
const SLICE_DIVISOR_MAX: u64 = 256;

pub(crate) struct InlineSlice {
    gas_max: Cell<u64>,
}

impl Default for InlineSlice {
    fn default() -> Self {
        Self { gas_max: Cell::new(u64::MAX) }
    }
}

impl InlineSlice {
    /// `Config::slice_gas` applies too.
    pub(crate) fn get_gas_max(&self) -> u64 {
        self.gas_max.get()
    }

    /// `used_gas` is `None` for a run that was interrupted.
    pub(crate) fn record_run(&self, used_gas: Option<u64>, slice_gas: u64) {
        self.gas_max.set(match used_gas.filter(|&gas| gas <= slice_gas) {
            Some(gas) => self.get_gas_max().max(gas.saturating_mul(2)),
            None => (self.get_gas_max().min(slice_gas) / 2).max(slice_gas.div_ceil(SLICE_DIVISOR_MAX)),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slice_shrinks_with_long_stops_and_grows_only_to_fit_short_ones() {
        let slice = InlineSlice::default();
        for (used_gas, repeat_count, expected_gas) in [
            (Some(10), 1, 6400),
            (None, 1, 3200),
            (Some(10), 9, 3200),
            (Some(6401), 9, 25),
            (Some(1000), 1, 2000),
            (Some(6400), 1, 6400),
        ] {
            (0..repeat_count).for_each(|_| slice.record_run(used_gas, 6400));
            assert_eq!(slice.get_gas_max().min(6400), expected_gas, "after {repeat_count} runs of {used_gas:?} gas");
        }
    }
}
