//! Runs a program and its children in one process, one after another.

use std::sync::Arc;

use crate::{Budget, Fork, Join, Machine, Module, Outcome, StateError, Step, read_summary};

impl Machine {
    /// Runs the program that this machine has started to its end. `run_stop` runs the current stop to its end, at the
    /// partition that it is passed.
    pub fn run_tree<E: From<StateError>>(
        &mut self,
        module: &Arc<Module>,
        budget: Budget,
        run_stop: &mut impl FnMut(&mut Self, &str) -> Result<Step, E>,
    ) -> Result<Outcome, E> {
        let mut partition = String::new();
        loop {
            let mut state = match run_stop(self, &partition)? {
                Step::Yielded => continue,
                Step::Hopped(state) => state,
                Step::Finished(outcome) => return Ok(outcome),
            };
            let summary = read_summary(&state.image)?;
            summary.partition.clone_into(&mut partition);
            if summary.child_count.is_some() {
                let Fork { parent, child_start, items } = Fork::split(&state.image)?;
                let mut join = Join::new(parent)?;
                for item in items {
                    self.start_child(module, &child_start, item)?;
                    join.add_outcome(self.run_tree(module, budget, run_stop)?);
                }
                state.image = join.finish();
            }
            self.resume(module, budget, &state)?;
        }
    }
}
