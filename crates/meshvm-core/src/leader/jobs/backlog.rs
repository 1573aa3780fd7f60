//! The programs of one job that wait at their home for their start.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use meshvm_vm::limits::CHILD_DEPTH_MAX;
use rangemap::RangeSet;

use crate::io::Timestamp;

/// Launches within this interval share one `LaunchTime`.
const TIME_RESOLUTION: Duration = Duration::from_millis(50);

struct LaunchTime {
    /// It applies to the serials from the previous item up to this one.
    end_serial: u64,
    time: Timestamp,
    /// `Backlog::start_count` at `time`.
    start_count: u64,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// By the number of their ancestors.
    serials: [RangeSet<u64>; CHILD_DEPTH_MAX + 1],
    pub count: u64,
    /// Without children, like `launch_times` and `start_count`.
    pub launch_count: u64,
    launch_times: VecDeque<LaunchTime>,
    start_count: u64,
    pub has_deadlines: bool,
}

impl Backlog {
    /// Yields the depth and the serial of each program, in the order in which they start.
    pub(super) fn iter_serials(&self) -> impl Iterator<Item = (usize, u64)> {
        let levels = self.serials.iter().enumerate().rev();
        levels.flat_map(|(depth, serials)| serials.iter().cloned().flatten().map(move |serial| (depth, serial)))
    }

    pub(super) fn has_launch(&self, serial: u64) -> bool {
        self.serials[0].contains(&serial)
    }

    pub(super) fn insert_serials(&mut self, depth: usize, serials: Range<u64>, now: Timestamp) {
        let (count, end_serial) = (serials.end - serials.start, serials.end);
        self.serials[depth].insert(serials);
        self.count += count;
        if depth > 0 {
            return;
        }
        self.launch_count += count;
        match self.launch_times.back_mut() {
            Some(last) if end_serial <= last.end_serial || now - last.time < TIME_RESOLUTION => {
                last.end_serial = last.end_serial.max(end_serial)
            }
            _ => self.launch_times.push_back(LaunchTime { end_serial, time: now, start_count: self.start_count }),
        }
    }

    /// Returns the depth and the serials of the consecutive programs that start next.
    pub(super) fn get_first_range(&self) -> Option<(usize, Range<u64>)> {
        self.serials.iter().enumerate().rev().find_map(|(depth, serials)| Some((depth, serials.first()?.clone())))
    }

    pub(super) fn remove_serials(&mut self, depth: usize, serials: Range<u64>) {
        let count = serials.end - serials.start;
        self.serials[depth].remove(serials);
        self.count -= count;
        if depth == 0 {
            (self.launch_count, self.start_count) = (self.launch_count - count, self.start_count + count);
            let first_serial = self.serials[0].first().map_or(u64::MAX, |serials| serials.start);
            while self.launch_times.pop_front_if(|first| first.end_serial <= first_serial).is_some() {}
        }
    }

    /// Returns since when the oldest launch waits.
    pub(super) fn get_first_launch_time(&self) -> Option<Timestamp> {
        self.launch_times.front().map(|first| first.time)
    }

    /// Returns how long a new launch would wait, at the rate of starts since the oldest one arrived.
    pub(super) fn estimate_wait(&self, now: Timestamp) -> Duration {
        self.launch_times.front().map_or(Duration::ZERO, |first| {
            (now - first.time).mul_f64(self.launch_count as f64 / (self.start_count - first.start_count + 1) as f64)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_is_that_of_the_oldest_launch_and_its_estimate_follows_the_rate_of_starts() {
        let (at_second, mut backlog) = (|seconds| Timestamp(Duration::from_secs(seconds)), Backlog::default());
        backlog.insert_serials(0, 0..4, at_second(1));
        backlog.insert_serials(1, 4..6, at_second(2));
        backlog.insert_serials(0, 6..13, at_second(3));
        backlog.remove_serials(0, 0..3);
        assert_eq!(backlog.get_first_launch_time(), Some(at_second(1)));
        assert_eq!(backlog.estimate_wait(at_second(5)), Duration::from_secs(8));
        backlog.remove_serials(0, 3..4);
        assert_eq!(backlog.get_first_launch_time(), Some(at_second(3)));
        backlog.remove_serials(0, 6..13);
        assert_eq!((backlog.get_first_launch_time(), backlog.count), (None, 2));
    }
}
