//! Interrupts a stop wherever it is charged gas, at no cost per charge.
//!
//! `Heap::gas_remaining` holds only one slice of the budget, and the rest is in the reserve. So only a charge that would
//! fail looks at the reserve and at the cancellation flag.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::fault::{Fault, Result};
use crate::heap::Heap;

#[derive(Debug, Default)]
pub(crate) struct GasReserve {
    pub gas: Cell<u64>,
    pub is_interrupted: Cell<bool>,
    slice_gas: u64,
    /// Without it, no further slice is released.
    cancellation: Option<Arc<AtomicBool>>,
}

impl Heap {
    pub(crate) fn reserve_gas(&mut self, slice_gas: u64, cancellation: Option<Arc<AtomicBool>>) {
        let gas = self.gas_remaining.get().saturating_sub(slice_gas);
        self.gas_remaining.set(self.gas_remaining.get() - gas);
        self.gas_reserve = GasReserve { gas: gas.into(), is_interrupted: false.into(), slice_gas, cancellation };
    }

    /// Moves `required_gas` and one slice out of the reserve, unless the stop must be interrupted.
    #[cold]
    pub(crate) fn release_gas(&self, required_gas: u64) {
        let reserve = &self.gas_reserve;
        let gas = reserve.gas.get().min(required_gas.saturating_add(reserve.slice_gas));
        if reserve.cancellation.as_ref().is_some_and(|is_cancelled| !is_cancelled.load(Ordering::Relaxed)) {
            reserve.gas.set(reserve.gas.get() - gas);
            self.gas_remaining.set(self.gas_remaining.get() + gas);
        } else if gas > 0 {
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
