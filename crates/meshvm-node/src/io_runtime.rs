//! Decides which thread runs the socket tasks.
//!
//! Waking another thread costs more than handling a small message (journal/decisions/transport.md). So the core's
//! thread runs the tasks itself while it has time to spare, and an I/O thread takes them over while it is busy. All
//! sockets and timers belong to one single-threaded runtime, which either of the two threads drives.

use std::io;
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, EnterGuard, Runtime};
use tokio::sync::oneshot;

/// The I/O thread starts when the core's thread has used more than this share of a core for this long.
const OFFLOAD_THRESHOLD: (f64, Duration) = (0.7, Duration::from_millis(20));
/// It stops when the core's thread has used less than this share for this long.
const INLINE_THRESHOLD: (f64, Duration) = (0.25, Duration::from_millis(250));
/// Enough for every connection, so that none waits for the next round.
const TASK_COUNT_PER_YIELD: u32 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IoMode {
    Inline,
    Offloaded,
}

/// When the I/O thread takes over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OffloadPolicy {
    Never,
    /// Without a spare core, the thread only takes CPU time from other nodes, so only the cluster's bottleneck uses it.
    WhileBusyWithHotShard,
    WhileBusy,
}

pub(crate) struct IoRuntime {
    policy: OffloadPolicy,
    runtime: Runtime,
}

impl IoRuntime {
    pub(crate) fn new(policy: OffloadPolicy) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().event_interval(TASK_COUNT_PER_YIELD).build()?;
        Ok(Self { policy, runtime })
    }

    pub(crate) fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    /// Runs `future` on the calling thread, and meanwhile the tasks on the thread of `mode`.
    pub(crate) fn block_on<T>(&self, mode: IoMode, future: impl Future<Output = T>) -> io::Result<T> {
        if mode == IoMode::Inline {
            return Ok(self.runtime.block_on(future));
        }
        thread::scope(|scope| {
            let (_keep_running, stopped) = oneshot::channel::<()>();
            thread::Builder::new().name("io".into()).spawn_scoped(scope, || self.runtime.block_on(stopped))?;
            // Unlike the runtime's own `block_on`, the handle's never runs tasks.
            Ok(self.runtime.handle().block_on(future))
        })
    }

    pub(crate) fn create_load_meter(&self, mode: IoMode) -> LoadMeter {
        LoadMeter {
            mode,
            policy: self.policy,
            window_start: Instant::now(),
            cpu_time: read_cpu_time(ClockId::ThreadCPUTime),
        }
    }
}

/// Measures CPU time, not busy time: on a host without a free core, more threads would not help.
pub(crate) struct LoadMeter {
    mode: IoMode,
    policy: OffloadPolicy,
    window_start: Instant,
    cpu_time: Duration,
}

impl LoadMeter {
    /// Returns the mode that suits the calling thread's recent load.
    pub(crate) fn choose_mode(&mut self, leads_hot_shard: bool) -> IoMode {
        let (threshold, window) = if self.mode == IoMode::Inline { OFFLOAD_THRESHOLD } else { INLINE_THRESHOLD };
        let elapsed = self.window_start.elapsed();
        if self.policy != OffloadPolicy::Never && elapsed >= window {
            let cpu_time = read_cpu_time(ClockId::ThreadCPUTime);
            let is_busy = (cpu_time - self.cpu_time).div_duration_f64(elapsed) > threshold;
            self.mode = if is_busy && (self.policy == OffloadPolicy::WhileBusy || leads_hot_shard) {
                IoMode::Offloaded
            } else {
                IoMode::Inline
            };
            (self.window_start, self.cpu_time) = (self.window_start + elapsed, cpu_time);
        }
        self.mode
    }
}

pub(crate) fn read_cpu_time(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    use super::*;

    #[test]
    fn tasks_keep_their_sockets_and_timers_when_they_change_threads() {
        let runtime = IoRuntime::new(OffloadPolicy::WhileBusy).unwrap();
        let _guard = runtime.enter();
        let core_thread = thread::current().id();
        let (mut socket, mut task_socket) = UnixStream::pair().unwrap();
        // The task answers whether it runs on the core's thread.
        tokio::spawn(async move {
            while task_socket.read_u8().await.is_ok() {
                tokio::time::sleep(Duration::from_millis(1)).await;
                task_socket.write_u8((thread::current().id() == core_thread).into()).await.unwrap();
            }
        });
        for mode in [IoMode::Inline, IoMode::Offloaded].repeat(20) {
            let exchange = async { socket.write_u8(0).await.and(socket.read_u8().await) };
            assert_eq!(runtime.block_on(mode, exchange).unwrap().unwrap(), u8::from(mode == IoMode::Inline));
        }
    }
}
