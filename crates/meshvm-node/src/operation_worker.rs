//! The thread that runs the coordinators and tasks of persisted operations. It starts with the first of them.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use meshvm_core::WorkerEvent;
use meshvm_operations::{ClientOptions, EnvironmentStores, ScratchDirectory, WorkerOptions, run_worker};
use tokio::sync::mpsc;

use crate::NodeOptions;
use crate::disk_meter::DiskMeter;
use crate::inbox::{Event, Inbox};
use crate::workers::lower_priority;

/// How long a stopping node waits for blocking calls, which may hang on a network file system.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct OperationWorker {
    options: WorkerOptions,
    inbox: Inbox,
    thread: Option<(mpsc::UnboundedSender<WorkerEvent>, JoinHandle<()>)>,
}

impl OperationWorker {
    pub(crate) fn new(options: &NodeOptions, inbox: Inbox) -> Self {
        let disk_meter = DiskMeter::new(options);
        let measure_space = Arc::new(move || disk_meter.measure_space());
        let note_directory = options.data_directory.join("uploads");
        let has_notes = !meshvm_operations::list_upload_notes(&note_directory).is_empty();
        let options = WorkerOptions::new(
            options.node,
            options.map.members[&options.node].address.clone(),
            ClientOptions { credentials: options.credentials.clone(), ..ClientOptions::default() },
            options.config.memory_budget_bytes,
            Arc::new(EnvironmentStores::read()),
            ScratchDirectory { node: options.node, path: options.data_directory.clone(), measure_space },
        );
        let options = WorkerOptions { upload_note_directory: Some(note_directory), ..options };
        let mut worker = Self { options, inbox, thread: None };
        // After a failure, the first event tries again.
        worker.thread = has_notes.then(|| worker.start_thread().ok()).flatten();
        worker
    }

    /// Must be called on the core's thread.
    pub(crate) fn send_event(&mut self, event: WorkerEvent) -> io::Result<()> {
        let (sender, _) = match &mut self.thread {
            Some(thread) => thread,
            None => self.thread.insert(self.start_thread()?),
        };
        sender.send(event).map_err(|_| io::Error::other("the thread of the operations has panicked"))
    }

    fn start_thread(&self) -> io::Result<(mpsc::UnboundedSender<WorkerEvent>, JoinHandle<()>)> {
        let ((sender, receiver), options, inbox) =
            (mpsc::unbounded_channel(), self.options.clone(), self.inbox.clone());
        let runtime =
            tokio::runtime::Builder::new_current_thread().thread_name("operation-task").enable_all().build()?;
        let thread = thread::Builder::new().name("operations".into()).spawn(move || {
            // The runtime's blocking threads inherit it.
            lower_priority();
            runtime.block_on(run_worker(options, receiver, move |call| inbox.push(Event::Call(call))));
            runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        })?;
        Ok((sender, thread))
    }
}

impl Drop for OperationWorker {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            // A panic has been logged.
            let _ = thread.join();
        }
    }
}
