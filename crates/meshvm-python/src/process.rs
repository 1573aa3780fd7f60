//! What the calls of one process share. A forked child has none of its parent's threads, so it starts its own.

use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// How often a waiting thread runs Python's signal handlers and passes on warnings.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Parsing has its own threads, so more workers only lengthen the start (journal/decisions/client-launch-path.md).
const WORKER_COUNT_MAX: usize = 8;

/// Not a mutex, which a fork could copy while another thread holds it.
static CURRENT: ArcSwapOption<Process> = ArcSwapOption::const_empty();

pub(crate) struct Process {
    id: u32,
    /// Dropping it in a child would wait for threads that do not exist there.
    pub(crate) runtime: ManuallyDrop<Runtime>,
    /// Queued, because a Rust thread that took the GIL could outlive the interpreter.
    warnings: Mutex<Vec<String>>,
    /// Becomes true when the interpreter exits. Each table that is being read has a receiver.
    pub(crate) exit_signal: tokio::sync::watch::Sender<bool>,
}

impl Process {
    pub(crate) fn find_current() -> Option<Arc<Self>> {
        CURRENT.load_full().filter(|process| process.id == std::process::id())
    }

    /// The GIL serializes the initialization.
    pub(crate) fn get_current(_: Python<'_>) -> io::Result<Arc<Self>> {
        if let Some(process) = Self::find_current() {
            return Ok(process);
        }
        let worker_count = std::thread::available_parallelism().map_or(1, usize::from).min(WORKER_COUNT_MAX);
        let runtime =
            Builder::new_multi_thread().worker_threads(worker_count).thread_name("meshvm").enable_all().build()?;
        let process = Arc::new(Self {
            id: std::process::id(),
            runtime: ManuallyDrop::new(runtime),
            warnings: Mutex::default(),
            exit_signal: Default::default(),
        });
        CURRENT.store(Some(process.clone()));
        Ok(process)
    }

    fn log_warnings(&self, py: Python<'_>) -> PyResult<()> {
        let warnings = std::mem::take(&mut *self.warnings.lock().unwrap());
        for warning in warnings {
            py.import("logging")?.call_method1("getLogger", ("meshvm",))?.call_method1("warning", (warning,))?;
        }
        Ok(())
    }
}

/// Waits for `future` without the GIL. Fails if a signal handler raises an exception, as that of Ctrl-C does.
pub(crate) fn wait_for<T: Send>(py: Python<'_>, future: impl Future<Output = T> + Send) -> PyResult<T> {
    let (process, mut future) = (Process::get_current(py)?, pin!(future));
    loop {
        let poll =
            py.detach(|| process.runtime.block_on(async { tokio::time::timeout(POLL_INTERVAL, &mut future).await }));
        process.log_warnings(py)?;
        match poll {
            Ok(output) => return Ok(output),
            Err(_) => py.check_signals()?,
        }
    }
}

/// Sends the warnings of the client to the Python logger `meshvm`.
pub(crate) fn install_subscriber() {
    let builder = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_writer(|| WarningWriter);
    let _ = builder.without_time().with_level(false).with_target(false).with_ansi(false).try_init();
}

/// Receives each event in one write.
struct WarningWriter;

impl Write for WarningWriter {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        if let Some(process) = &*CURRENT.load() {
            process.warnings.lock().unwrap().push(String::from_utf8_lossy(message).trim().to_owned());
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A value that refers to a runtime or its sockets. A forked child can neither use nor drop it, since both would act on
/// descriptors that the parent shares.
pub(crate) struct ProcessLocal<T> {
    process_id: u32,
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { process_id: std::process::id(), value: Some(value) }
    }

    /// Returns `None` in a forked child.
    pub(crate) fn get_mut(&mut self) -> Option<&mut T> {
        self.value.as_mut().filter(|_| self.process_id == std::process::id())
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get_mut().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}
