//! Measures the process's anonymous memory for the core, and makes the allocator return its free pages.
//!
//! The allocator keeps freed pages for a second, and for as long as the node is idle
//! (journal/decisions/memory-budget.md).

use std::time::{Duration, Instant};

use meshvm_core::MEMORY_PRESSURE_PERCENT;
use meshvm_procfs::AnonymousMemoryReader;
use rustix::time::ClockId;

use crate::NodeOptions;
use crate::io_runtime::read_cpu_time;

/// A node receives about 1 GB/s at most.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Reusing a released page costs a page fault.
const RELEASE_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// A node that used less than `IDLE_CORE_SHARE` of a core during this interval is idle.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_CORE_SHARE: f64 = 0.03;

pub(crate) struct MemoryMonitor {
    reader: AnonymousMemoryReader,
    release_free_memory: fn(),
    pressure_bytes: usize,
    next_sample: Instant,
    next_release: Instant,
    /// The start of the current `IDLE_INTERVAL`, and the thread's CPU time then.
    interval_start: (Instant, Duration),
}

impl MemoryMonitor {
    /// Returns `None` if the node shares its process, or if the system has no `/proc`.
    pub(crate) fn open(options: &NodeOptions) -> Option<Self> {
        let now = Instant::now();
        Some(Self {
            release_free_memory: options.release_free_memory?,
            reader: AnonymousMemoryReader::open()?,
            pressure_bytes: options.config.memory_budget_bytes / 100 * MEMORY_PRESSURE_PERCENT,
            next_sample: now,
            next_release: now,
            interval_start: (now, read_cpu_time(ClockId::ThreadCPUTime)),
        })
    }

    /// Returns the anonymous memory in bytes, if a sample is due. Call it from the core's thread.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<usize> {
        if now < self.next_sample {
            return None;
        }
        self.next_sample = now + SAMPLE_INTERVAL;
        let (is_idle, bytes) = (self.has_completed_idle_interval(now), self.reader.read_bytes()?);
        if now < self.next_release || (!is_idle && bytes <= self.pressure_bytes) {
            return Some(bytes);
        }
        (self.release_free_memory)();
        self.next_release = Instant::now() + RELEASE_INTERVAL_MIN;
        self.reader.read_bytes()
    }

    fn has_completed_idle_interval(&mut self, now: Instant) -> bool {
        let (start, start_cpu_time) = self.interval_start;
        if now - start < IDLE_INTERVAL {
            return false;
        }
        self.interval_start = (now, read_cpu_time(ClockId::ThreadCPUTime));
        (self.interval_start.1 - start_cpu_time).div_duration_f64(now - start) < IDLE_CORE_SHARE
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use meshvm_protocol::{ClusterId, ClusterMap, Member, NodeId};

    use super::*;

    static RELEASE_COUNT: AtomicUsize = AtomicUsize::new(0);

    fn open_monitor(memory_budget_bytes: usize) -> MemoryMonitor {
        let members = (1..=3).map(|id| Member { address: format!("127.0.0.1:{id}"), failure_domain: id.to_string() });
        let map = ClusterMap::new(ClusterId(1), members.collect(), None).unwrap();
        let mut options = NodeOptions::new(Default::default(), NodeId(1), map);
        options.config.memory_budget_bytes = memory_budget_bytes;
        options.release_free_memory = Some(|| _ = RELEASE_COUNT.fetch_add(1, Relaxed));
        MemoryMonitor::open(&options).unwrap()
    }

    #[test]
    fn free_memory_is_released_only_under_pressure_or_when_idle() {
        let touched_pages = std::hint::black_box(vec![1u8; 128 << 20]);
        // The kernel sums its page counts from the cores lazily.
        let measured_bytes_min = touched_pages.len() / 2;
        for (memory_budget_bytes, elapsed, expected_count) in [
            (usize::MAX, SAMPLE_INTERVAL, 0),
            (measured_bytes_min, SAMPLE_INTERVAL, 1),
            (usize::MAX, 1000 * IDLE_INTERVAL, 1),
        ] {
            let mut monitor = open_monitor(memory_budget_bytes);
            let now = monitor.next_sample + elapsed;
            assert!(monitor.poll(now).unwrap() >= measured_bytes_min);
            assert_eq!(monitor.poll(now), None);
            assert_eq!(RELEASE_COUNT.swap(0, Relaxed), expected_count, "{memory_budget_bytes} bytes, {elapsed:?}");
        }
    }
}
