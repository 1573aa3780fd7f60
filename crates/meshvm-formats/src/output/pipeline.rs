//! Runs the steps of a conversion on a few threads, and returns their outputs in order.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};

use meshvm_document::panics::catch_conversion_panic;

const THREAD_COUNT_MAX: usize = 6;
/// The JSON text that one thread converts at a time.
const BATCH_BYTES: usize = 1 << 20;
const SMALL_BATCH_BYTES: usize = 128 << 10;

pub(super) struct Pipeline<T> {
    threads: VecDeque<JoinHandle<Result<T, String>>>,
    thread_count_max: usize,
    /// The input that a step should have.
    pub(super) batch_bytes: usize,
}

impl<T: Send + 'static> Pipeline<T> {
    pub(super) fn new() -> Self {
        Self { threads: VecDeque::new(), thread_count_max: THREAD_COUNT_MAX, batch_bytes: BATCH_BYTES }
    }

    pub(super) fn limit_memory(&mut self) {
        (self.thread_count_max, self.batch_bytes) = (1, SMALL_BATCH_BYTES);
    }

    /// Starts `step`, which should take milliseconds. If all threads are busy, waits for the oldest output.
    pub(super) fn push_step(&mut self, step: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.threads.push_back(thread::spawn(|| catch_conversion_panic(step)));
        if self.threads.len() < self.thread_count_max { None } else { self.pop_output() }
    }

    pub(super) fn pop_output(&mut self) -> Option<T> {
        let outcome = self.threads.pop_front()?.join().expect("the thread catches its panics");
        Some(outcome.unwrap_or_else(|message| std::panic::resume_unwind(Box::new(message))))
    }
}
