//! The threads that run long stops. They start on demand, and have a lower priority than the node's other threads.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, Thread};

use meshvm_core::StopTask;

use crate::inbox::{Event, Inbox};

/// On a full core, a worker gets about a tenth of the time of any other thread.
const NICE_INCREMENT: i32 = 10;
/// That of a main thread, on which the first slice of a stop runs.
const STACK_BYTES: usize = 8 << 20;

/// When it is dropped, each thread ends after its task, which the core interrupts.
pub(crate) struct WorkerPool {
    sender: mpsc::Sender<StopTask>,
    receiver: Arc<Mutex<mpsc::Receiver<StopTask>>>,
    inbox: Inbox,
    unstarted_count: usize,
}

impl WorkerPool {
    pub(crate) fn new(worker_count: usize, inbox: Inbox) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender, receiver: Arc::new(Mutex::new(receiver)), inbox, unstarted_count: worker_count }
    }

    /// Must be called on the core's thread.
    pub(crate) fn submit_task(&mut self, task: StopTask) -> io::Result<()> {
        if self.unstarted_count > 0 {
            self.unstarted_count -= 1;
            let (receiver, inbox, core_thread) = (self.receiver.clone(), self.inbox.clone(), thread::current());
            let builder = thread::Builder::new().name("worker".into()).stack_size(STACK_BYTES);
            builder.spawn(move || run_tasks(&receiver, &inbox, &core_thread))?;
        }
        self.sender.send(task).expect("the pool has a receiver");
        Ok(())
    }
}

/// On Linux, it applies to the calling thread only.
pub(crate) fn lower_priority() {
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::warn!("cannot lower the priority of a worker: {error}");
    }
}

fn run_tasks(receiver: &Mutex<mpsc::Receiver<StopTask>>, inbox: &Inbox, core_thread: &Thread) {
    lower_priority();
    let receive_task = || receiver.lock().expect("no thread panics with the lock").recv();
    while let Ok(task) = receive_task() {
        let result = task.run(|request| {
            let (sender, receiver) = mpsc::sync_channel(1);
            inbox.push(Event::PageRequest(request, sender));
            core_thread.unpark();
            receiver.recv().ok()
        });
        inbox.push(Event::TaskFinished(Box::new(result)));
        core_thread.unpark();
    }
}
