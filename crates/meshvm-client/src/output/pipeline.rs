//! Runs the steps of a conversion on a few threads, and returns their outputs in order.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};

const THREAD_COUNT_MAX: usize = 6;

pub(super) struct Pipeline<T>(VecDeque<JoinHandle<T>>);

impl<T: Send + 'static> Pipeline<T> {
    pub(super) fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Starts `step`, which should take milliseconds. If all threads are busy, waits for the oldest output.
    pub(super) fn push_step(&mut self, step: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.0.push_back(thread::spawn(step));
        if self.0.len() < THREAD_COUNT_MAX { None } else { self.pop_output() }
    }

    pub(super) fn pop_output(&mut self) -> Option<T> {
        Some(self.0.pop_front()?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }
}
