//! Measures timeouts in the time for which this process has run. A suspended process could not have read a response,
//! so that time says nothing about the cluster.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(250);
/// Of a longer interval between two readings, the rest counts as a suspension.
const INTERVAL_MAX: Duration = Duration::from_millis(300);

/// It must be read every `TICK`, so its owner waits only through its methods.
pub(crate) struct Stopwatch {
    elapsed: Duration,
    read_at: Instant,
}

impl Stopwatch {
    pub(crate) fn start() -> Self {
        Self { elapsed: Duration::ZERO, read_at: Instant::now() }
    }

    pub(crate) fn read_elapsed(&mut self) -> Duration {
        let previous = std::mem::replace(&mut self.read_at, Instant::now());
        self.elapsed += (self.read_at - previous).min(INTERVAL_MAX);
        self.elapsed
    }

    pub(crate) async fn sleep(&mut self, duration: Duration) {
        let end = self.read_elapsed().saturating_add(duration);
        while self.read_elapsed() < end {
            sleep((end - self.elapsed).min(TICK)).await;
        }
    }

    /// Like `run_with_timeout`, but the time does not count, and starts again, if `is_progressing` holds at its end.
    pub(crate) async fn run_until_stalled<T>(
        &mut self,
        timeout: Duration,
        future: impl Future<Output = T>,
        is_progressing: impl Fn() -> bool,
    ) -> Option<T> {
        let (mut future, start) = (pin!(future), self.read_elapsed());
        loop {
            match self.run_with_timeout(timeout, &mut future).await {
                None if is_progressing() => self.elapsed = start,
                output => return output,
            }
        }
    }

    /// Returns `None` if `future` is not ready within `timeout`.
    pub(crate) async fn run_with_timeout<T>(
        &mut self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep(timeout) => None,
        }
    }
}
