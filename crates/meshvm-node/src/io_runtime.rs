//! Decides which threads run the socket tasks.
//!
//! Waking another thread costs more than handling a small message (journal/transport.md). So the core's thread runs
//! the tasks itself while it has time to spare, and I/O threads take them over while it is busy. All sockets and
//! timers belong to one single-threaded runtime, which either the core's thread or the first I/O thread drives.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::sync::oneshot;

/// I/O threads start when the core's thread has used more than this share of a core for this long.
const OFFLOAD_THRESHOLD: (f64, Duration) = (0.7, Duration::from_millis(20));
/// They stop when it has used less than this share for this long.
const INLINE_THRESHOLD: (f64, Duration) = (0.25, Duration::from_millis(250));
/// Enough for every connection, so that none waits for the next round.
const TASK_COUNT_PER_YIELD: u32 = 256;

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IoMode {
    Inline,
    Offloaded,
}

pub(crate) struct IoThreads {
    /// With 0, the mode is always inline.
    pub count: usize,
    /// Without them, I/O threads only take CPU time from other nodes, so only the cluster's bottleneck uses them.
    pub has_spare_cores: bool,
}

pub(crate) struct IoRuntime {
    has_spare_cores: bool,
    /// The I/O threads after the first. Their tasks use `runtime`, so they stop first.
    _pool: Option<Runtime>,
    runtime: Runtime,
    spawner: Arc<Spawner>,
}

impl IoRuntime {
    pub(crate) fn new(IoThreads { count: thread_count, has_spare_cores }: IoThreads) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().event_interval(TASK_COUNT_PER_YIELD).build()?;
        let build_pool = || Builder::new_multi_thread().worker_threads(thread_count - 1).thread_name("io").build();
        let pool = (thread_count > 1).then(build_pool).transpose()?;
        let spawner = Spawner {
            runtime: runtime.handle().clone(),
            pool: pool.as_ref().map(|pool| pool.handle().clone()),
            thread_count,
            task_count: AtomicUsize::new(0),
            is_offloaded: AtomicBool::new(false),
        };
        Ok(Self { has_spare_cores, _pool: pool, runtime, spawner: Arc::new(spawner) })
    }

    pub(crate) fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    pub(crate) fn spawner(&self) -> Arc<Spawner> {
        self.spawner.clone()
    }

    /// Runs `future` on the calling thread, and meanwhile the tasks on the threads of `mode`.
    pub(crate) fn block_on<T>(&self, mode: IoMode, future: impl Future<Output = T>) -> io::Result<T> {
        self.spawner.is_offloaded.store(mode == IoMode::Offloaded, Relaxed);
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
            is_enabled: self.spawner.thread_count > 0,
            has_spare_cores: self.has_spare_cores,
            window_start: Instant::now(),
            cpu_time: read_cpu_time(ClockId::ThreadCPUTime),
        }
    }
}

pub(crate) struct Spawner {
    runtime: Handle,
    pool: Option<Handle>,
    thread_count: usize,
    task_count: AtomicUsize,
    is_offloaded: AtomicBool,
}

impl Spawner {
    /// Spawns the task of a connection. In offloaded mode, such tasks are spread over the I/O threads.
    pub(crate) fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        if self.pool.is_none() || self.task_count.fetch_add(1, Relaxed).is_multiple_of(self.thread_count) {
            self.runtime.spawn(task);
        } else {
            self.clone().spawn_migrating(Box::pin(task));
        }
    }

    /// Runs `task` where the current mode puts it. The first poll after a change of mode spawns it again.
    fn spawn_migrating(self: Arc<Self>, task: Task) {
        let was_offloaded = self.is_offloaded.load(Relaxed);
        let executor = self.pool.as_ref().filter(|_| was_offloaded).unwrap_or(&self.runtime).clone();
        let mut slot = Some(task);
        executor.spawn(poll_fn(move |context| {
            if let Some(task) = slot.take_if(|_| self.is_offloaded.load(Relaxed) != was_offloaded) {
                self.clone().spawn_migrating(task);
            }
            let _guard = was_offloaded.then(|| self.runtime.enter());
            slot.as_mut().map_or(Poll::Ready(()), |task| task.as_mut().poll(context))
        }));
    }
}

/// Measures CPU time, not busy time: on a host without a free core, more threads would not help.
pub(crate) struct LoadMeter {
    mode: IoMode,
    is_enabled: bool,
    has_spare_cores: bool,
    window_start: Instant,
    cpu_time: Duration,
}

impl LoadMeter {
    /// Returns the mode that suits the calling thread's recent load.
    pub(crate) fn choose_mode(&mut self, leads_hot_shard: bool) -> IoMode {
        let (threshold, window) = if self.mode == IoMode::Inline { OFFLOAD_THRESHOLD } else { INLINE_THRESHOLD };
        let elapsed = self.window_start.elapsed();
        if self.is_enabled && elapsed >= window {
            let cpu_time = read_cpu_time(ClockId::ThreadCPUTime);
            let is_busy = (cpu_time - self.cpu_time).div_duration_f64(elapsed) > threshold;
            self.mode =
                if is_busy && (self.has_spare_cores || leads_hot_shard) { IoMode::Offloaded } else { IoMode::Inline };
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
        let runtime = IoRuntime::new(IoThreads { count: 2, has_spare_cores: true }).unwrap();
        let _guard = runtime.enter();
        let core_thread = thread::current().id();
        // One task stays on the runtime and one migrates. Each answers whether it runs on the core's thread.
        let mut sockets = [(); 2].map(|()| {
            let (socket, mut task_socket) = UnixStream::pair().unwrap();
            runtime.spawner().spawn(async move {
                while task_socket.read_u8().await.is_ok() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    task_socket.write_u8((thread::current().id() == core_thread).into()).await.unwrap();
                }
            });
            socket
        });
        for mode in [IoMode::Inline, IoMode::Offloaded].repeat(20) {
            for socket in &mut sockets {
                let exchange = async { socket.write_u8(0).await.and(socket.read_u8().await) };
                assert_eq!(runtime.block_on(mode, exchange).unwrap().unwrap(), u8::from(mode == IoMode::Inline));
            }
        }
    }
}
