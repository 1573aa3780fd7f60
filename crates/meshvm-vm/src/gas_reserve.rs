//! Interrupts a stop wherever it is charged gas, at no cost per charge.
//!
//! `Heap::gas_remaining` holds only one slice of the budget, and the rest is in the reserve. So only a charge that would
//! fail looks at the reserve, the cancellation flag and the clock.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crate::fault::{Fault, Result};
use crate::heap::Heap;

/// The gas between two looks at the clock or the flag. It is small in case an operation is undercharged by far.
const CHECK_INTERVAL_GAS: u64 = 4096;

/// What ends a run before the end of its stop.
#[derive(Clone, Debug, Default)]
pub enum Interruption {
    /// The end of the first slice.
    #[default]
    Slice,
    SliceOrDeadline(Instant),
    Flag(Arc<AtomicBool>),
}

#[derive(Debug, Default)]
pub(crate) struct GasReserve {
    pub gas: Cell<u64>,
    pub is_interrupted: Cell<bool>,
    interval_gas: u64,
    /// The part of `gas` that this run may still use.
    releasable_gas: Cell<u64>,
    interruption: Interruption,
}

impl GasReserve {
    pub(crate) fn clear(&self) {
        self.gas.set(0);
        self.releasable_gas.set(0);
    }
}

impl Heap {
    pub(crate) fn reserve_gas(&mut self, slice_gas: u64, interruption: Interruption) {
        let (interval_gas, run_gas) = match interruption {
            Interruption::Slice => (slice_gas, slice_gas),
            Interruption::SliceOrDeadline(_) => (slice_gas.min(CHECK_INTERVAL_GAS), slice_gas),
            Interruption::Flag(_) => (slice_gas.min(CHECK_INTERVAL_GAS), u64::MAX),
        };
        let gas = self.gas_remaining.get().saturating_sub(interval_gas);
        self.gas_remaining.set(self.gas_remaining.get() - gas);
        let (gas, releasable_gas) = (gas.into(), gas.min(run_gas - interval_gas).into());
        self.gas_reserve = GasReserve { gas, is_interrupted: false.into(), interval_gas, releasable_gas, interruption };
    }

    /// Moves `required_gas` and one interval out of the reserve, unless the stop must be interrupted.
    #[cold]
    pub(crate) fn release_gas(&self, required_gas: u64) {
        let reserve = &self.gas_reserve;
        let gas = reserve.releasable_gas.get().min(required_gas.saturating_add(reserve.interval_gas));
        let may_continue = match &reserve.interruption {
            Interruption::Slice => false,
            Interruption::SliceOrDeadline(deadline) => Instant::now() < *deadline,
            Interruption::Flag(is_cancelled) => !is_cancelled.load(Ordering::Relaxed),
        };
        if may_continue && gas >= required_gas.min(reserve.gas.get()) {
            reserve.releasable_gas.set(reserve.releasable_gas.get() - gas);
            reserve.gas.set(reserve.gas.get() - gas);
            self.gas_remaining.set(self.gas_remaining.get() + gas);
        } else if reserve.gas.get() > 0 {
            reserve.is_interrupted.set(true);
        }
    }

    #[cold]
    pub(crate) fn charge_beyond_slice(&self, gas: u64) -> Result<()> {
        self.release_gas(gas);
        let remaining = self.gas_remaining.get().checked_sub(gas);
        self.gas_remaining.set(remaining.unwrap_or(0));
        remaining.map(drop).ok_or_else(|| Box::new(Fault::GasExhausted))
    }
}
