//! Estimates the number of hops of a program from its first stop, which needs no records.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::{Flow, Machine};
use crate::value::Kind;
use crate::{Budget, Module};

/// A program that needs more before its first hop has no estimate, so that estimating stays cheaper than launching.
const GAS_MAX: u64 = 20_000;

impl Machine {
    /// Runs `main(input)` up to its first hop, and returns the product of the iteration counts of the `for` loops around
    /// that hop. Returns 0 if the program ends or fails earlier. Any stop in progress is discarded.
    pub fn estimate_hop_count(&mut self, module: &Arc<Module>, input: Bytes) -> u64 {
        let (budget, mut hop_count) = (Budget { gas: GAS_MAX, ..Budget::default() }, 0);
        if self.start(module, budget, input).is_ok()
            && let interpreter = &mut self.interpreter
            && let Ok(Flow::Hop { .. }) = interpreter.execute_until_flow(module, &mut BTreeMap::new(), 0)
        {
            interpreter.clear_dead_registers(module);
            let stack = &interpreter.stack[..interpreter.get_stack_length(module)];
            let iterators = stack.iter().filter(|value| value.has_tag(Kind::Iterator));
            let counts = iterators.map(|&iterator| interpreter.heap.count_remaining_items(iterator).unwrap_or(0) + 1);
            hop_count = counts.fold(1, u64::saturating_mul);
        }
        self.end_stop();
        hop_count
    }
}
