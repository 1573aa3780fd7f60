//! Virtual time, the event queue, and the one source of randomness of a run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Wake;
use std::time::Duration;

use futures::channel::oneshot;
use meshvm_core::{LogPosition, RequestId};
use meshvm_protocol::{ClusterMap, NodeId, Response};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use crate::faults::FaultKind;
use crate::network::ConnectionEnd;
use crate::shared_files::HostFiles;

const TRACE_LINE_CHARACTERS_MAX: usize = 600;

pub(crate) enum Event {
    /// A peer message in its wire encoding.
    Message {
        sender: NodeId,
        recipient: NodeId,
        /// See `replacements`.
        is_from_old_machine: bool,
        encoded: Vec<u8>,
    },
    /// A request in its wire encoding. Duplicates have the same `call_id`.
    Request {
        recipient: NodeId,
        call_id: RequestId,
        encoded: Vec<u8>,
        /// Present if a client process has sent it.
        connection: Option<ConnectionEnd>,
    },
    /// Ends a call of a client with the response, or with `None` for a timeout, a reset connection or the end of a sleep.
    Completion {
        call_id: RequestId,
        response: Option<Box<Response>>,
    },
    ConnectionRefused {
        node: NodeId,
        peer: NodeId,
    },
    /// Ignored if the process of that `boot_id` has ended.
    Process {
        node: NodeId,
        boot_id: u64,
        event: ProcessEvent,
    },
    Start(NodeId),
    /// A new machine, with the map that admitted it.
    Join {
        node: NodeId,
        map: Box<ClusterMap>,
    },
    /// The fault at this index of the scenario is due.
    FaultDue(usize),
    Inject {
        node: NodeId,
        kind: FaultKind,
        duration: Duration,
    },
    Heal,
    /// The operator looks for shards that wait for `cluster accept-disks`.
    AcceptDisks,
    CrashDuringRecovery(NodeId),
    /// The operator follows `RecoveryError::UnknownNode`. Ignored if `node` has a machine.
    RestartObservers {
        node: NodeId,
        observers: Vec<NodeId>,
    },
    /// Begins or extends the scenario's outage.
    RenewOutage,
}

pub(crate) enum ProcessEvent {
    Wake,
    SyncLog(LogPosition),
    WriteCheckpoint,
    ReportCheckpoint,
    MergeFiles,
    ReportLoad(meshvm_core::LoadSequence),
    /// From the worker of persisted operations.
    Call(meshvm_core::NodeCall),
    RunTask(Box<meshvm_core::StopTask>),
    ReportTask(Box<meshvm_core::TaskResult>, Duration),
}

/// Whether the clients must be polled before the next event.
#[derive(Default)]
pub(crate) struct WakeFlag(AtomicBool);

impl WakeFlag {
    pub(crate) fn take(&self) -> bool {
        self.0.load(Relaxed) && self.0.swap(false, Relaxed)
    }
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

pub(crate) struct Scheduler {
    pub shared_files: Rc<HostFiles>,
    pub(crate) now: Duration,
    pub(crate) random: SmallRng,
    /// The simulation starts these after the current event.
    pub(crate) new_workers: Vec<crate::clients::NewWorker>,
    /// The due time, the sequence number and the key in `events` of each event.
    queue: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    events: Slab<Event>,
    event_count: u64,
    calls: FxHashMap<RequestId, oneshot::Sender<Option<Response>>>,
    /// Those of `calls` that are on a connection.
    connection_calls: FxHashSet<RequestId>,
    call_count: u64,
    is_tracing: bool,
}

impl Scheduler {
    pub(crate) fn new(seed: u64, is_tracing: bool) -> Self {
        Self {
            shared_files: Rc::default(),
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(!seed),
            new_workers: Vec::new(),
            queue: BinaryHeap::new(),
            events: Slab::new(),
            event_count: 0,
            calls: FxHashMap::default(),
            connection_calls: FxHashSet::default(),
            call_count: 0,
            is_tracing,
        }
    }

    pub(crate) fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.queue.push(Reverse((self.now + delay, self.event_count, self.events.insert(event))));
    }

    /// Advances to the next event, unless it is due after `deadline`.
    pub(crate) fn pop_event(&mut self, deadline: Duration) -> Option<Event> {
        self.now = deadline;
        let &Reverse((due_time, _, key)) = self.queue.peek().filter(|Reverse((due_time, ..))| *due_time <= deadline)?;
        self.queue.pop();
        self.now = due_time;
        Some(self.events.remove(key))
    }

    /// Opens a call that the first [`Event::Completion`] with its id ends, after `timeout` at the latest.
    pub(crate) fn open_call(&mut self, timeout: Duration) -> (RequestId, oneshot::Receiver<Option<Response>>) {
        let (call_id, receiver) = self.register_call();
        self.schedule_event(timeout, Event::Completion { call_id, response: None });
        (call_id, receiver)
    }

    /// Opens a call without a timeout.
    pub(crate) fn open_connection_call(&mut self) -> (RequestId, oneshot::Receiver<Option<Response>>) {
        let (call_id, receiver) = self.register_call();
        self.connection_calls.insert(call_id);
        (call_id, receiver)
    }

    fn register_call(&mut self) -> (RequestId, oneshot::Receiver<Option<Response>>) {
        self.call_count += 1;
        let (sender, receiver) = oneshot::channel();
        self.calls.insert(RequestId(self.call_count), sender);
        (RequestId(self.call_count), receiver)
    }

    pub(crate) fn is_connection_call(&self, call_id: RequestId) -> bool {
        self.connection_calls.contains(&call_id)
    }

    pub(crate) fn complete_call(&mut self, call_id: RequestId, response: Option<Response>) {
        self.connection_calls.remove(&call_id);
        if let Some(sender) = self.calls.remove(&call_id) {
            // The receiver is gone if its client has crashed.
            sender.send(response).ok();
        }
    }

    pub(crate) fn draw_duration(&mut self, duration_max: Duration) -> Duration {
        duration_max.mul_f64(self.random.random())
    }

    pub(crate) fn trace_event(&self, description: fmt::Arguments<'_>) {
        if self.is_tracing {
            println!("{:11.6} {:.TRACE_LINE_CHARACTERS_MAX$}", self.now.as_secs_f64(), description.to_string());
        }
    }
}
