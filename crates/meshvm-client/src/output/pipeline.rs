//! Runs the steps of a conversion on a few threads, and returns their outputs in order.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};

use meshvm_protocol::panics::catch_conversion_panic;

const THREAD_COUNT_MAX: usize = 6;

pub(super) struct Pipeline<T>(VecDeque<JoinHandle<Result<T, String>>>);

impl<T: Send + 'static> Pipeline<T> {
    pub(super) fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Starts `step`, which should take milliseconds. If all threads are busy, waits for the oldest output.
    pub(super) fn push_step(&mut self, step: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.0.push_back(thread::spawn(|| catch_conversion_panic(step)));
        if self.0.len() < THREAD_COUNT_MAX { None } else { self.pop_output() }
    }

    pub(super) fn pop_output(&mut self) -> Option<T> {
        let outcome = self.0.pop_front()?.join().expect("the thread catches its panics");
        Some(outcome.unwrap_or_else(|message| std::panic::resume_unwind(Box::new(message))))
    }
}
