//! Measures how long a connection has had no bytes to read. The wait for a body's next frame also includes its decoding.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// An extension of each HTTP request. Clones share the time. Until a read is recorded, all time counts.
#[derive(Clone)]
pub struct ReadWaitClock(Arc<Mutex<ClockState>>);

struct ClockState {
    ended_wait_time: Duration,
    wait_start: Option<Instant>,
}

impl Default for ReadWaitClock {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(ClockState { ended_wait_time: Duration::ZERO, wait_start: Some(Instant::now()) })))
    }
}

impl ReadWaitClock {
    /// A wait lasts from a pending read to the next one that is ready.
    pub fn record_read(&self, is_pending: bool) {
        let mut state = self.0.lock().unwrap();
        if is_pending {
            state.wait_start.get_or_insert_with(Instant::now);
        } else if let Some(wait_start) = state.wait_start.take() {
            state.ended_wait_time += wait_start.elapsed();
        }
    }

    pub fn get_wait_time(&self) -> Duration {
        let state = self.0.lock().unwrap();
        state.ended_wait_time + state.wait_start.map_or(Duration::ZERO, |wait_start| wait_start.elapsed())
    }
}
