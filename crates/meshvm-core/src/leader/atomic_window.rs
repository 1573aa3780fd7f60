//! Limits the programs of an atomic job that one home runs at a time (journal/atomic.md).

use std::time::Duration;

use crate::io::Timestamp;

const INITIAL_SIZE: u64 = 4;
/// A window grows by one for each attempt that met no lock, and shrinks by this for each other one. So it settles
/// where a third of the attempts wait, beyond which two-phase locking thrashes.
const DECREMENT: u64 = 2;
/// The growth until the first attempt waits, so that a short job without conflicts is not spent on opening its window.
const INITIAL_INCREMENT: u64 = 3;
/// With many homes, even one program each may be too many. The home then pauses after each attempt, for a multiple of
/// its duration. That multiple doubles when an attempt must be repeated, and otherwise shrinks by this factor.
const PAUSE_DECAY: f64 = 0.7;
const PAUSE_FACTOR_MAX: f64 = 16.0;
const PAUSE_MAX: Duration = Duration::from_millis(500);

pub(super) enum AttemptEnd {
    Uncontended,
    Waited,
    Repeated,
}

pub(super) struct Window {
    size: u64,
    increment: u64,
    pause_factor: f64,
    last_start: Option<Timestamp>,
    pause_end: Timestamp,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            increment: INITIAL_INCREMENT,
            pause_factor: 0.0,
            last_start: None,
            pause_end: Timestamp::default(),
        }
    }
}

impl Window {
    pub(super) fn has_room(&self, running_count: u64, now: Timestamp) -> bool {
        running_count < self.size && now >= self.pause_end
    }

    pub(super) fn record_start(&mut self, now: Timestamp) {
        self.last_start = Some(now);
    }

    pub(super) fn record_end(&mut self, end: AttemptEnd, has_backlog: bool, now: Timestamp) {
        self.pause_factor = match end {
            AttemptEnd::Repeated if self.size == 1 => (2.0 * self.pause_factor + 1.0).min(PAUSE_FACTOR_MAX),
            _ => self.pause_factor * PAUSE_DECAY,
        };
        match end {
            AttemptEnd::Uncontended if has_backlog && self.pause_factor < 1.0 => self.size += self.increment,
            AttemptEnd::Uncontended => {}
            _ => (self.size, self.increment) = (self.size.saturating_sub(DECREMENT).max(1), 1),
        }
        let duration = self.last_start.filter(|_| self.size == 1).map_or(Duration::ZERO, |start| now - start);
        self.pause_end = now + duration.mul_f64(self.pause_factor).min(PAUSE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_attempts_pause_the_home_until_attempts_succeed_again() {
        const DURATION: Duration = Duration::from_millis(10);
        let (mut window, mut now) = (Window::default(), Timestamp::default());
        let mut run_attempt = |end| {
            window.record_start(now);
            now = now + DURATION;
            window.record_end(end, true, now);
            let pause = window.pause_end - now;
            assert_eq!(window.has_room(0, now), pause.is_zero());
            now = now + pause;
            (pause, window.has_room(1, now))
        };
        assert_eq!([(); 3].map(|()| run_attempt(AttemptEnd::Waited).0), [Duration::ZERO; 3]);
        assert_eq!([(); 3].map(|()| run_attempt(AttemptEnd::Repeated).0), [1, 3, 7].map(|factor| DURATION * factor));
        assert_eq!([(); 7].map(|()| run_attempt(AttemptEnd::Uncontended))[6], (Duration::ZERO, true));
    }
}
