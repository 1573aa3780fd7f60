//! The core's thread: take the queued events, step, and hand the effects to the other threads.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use meshvm_core::{
    Config, Effects, FatalError, Identity, Input, LoadSequence, Node, PeerMessage, RequestId, Startup, Timestamp,
};
use meshvm_protocol::{Request, Response};
use meshvm_storage::{DataDirectory, LogReplay, PageLoader, SEGMENT_BYTES, Store};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::clients::Responder;
use crate::disk::{BackgroundLogReader, SharedLog, SnapshotView};
use crate::inbox::{Event, Inbox};
use crate::io_runtime::{IoMode, IoRuntime, Spawner};
use crate::memory_monitor::MemoryMonitor;
use crate::metrics::Metrics;
use crate::peers::PeerLinks;
use crate::store_thread::StoreThread;
use crate::workers::WorkerPool;
use crate::{NodeError, NodeOptions};

/// A shorter sleep would save less than it costs.
const SLEEP_DURATION_MIN: Duration = Duration::from_micros(200);
/// A delegate that holds a grant prolongs its round by up to this.
const TURN_EXTENSION_MAX: Duration = Duration::from_millis(40);

pub(crate) struct Driver {
    links: PeerLinks,
    responders: FxHashMap<RequestId, Responder>,
    next_request_id: u64,
    /// The core answers these after a checkpoint, which a compaction then follows.
    compaction_requests: Vec<RequestId>,
    store_thread: StoreThread,
    page_loader: PageLoader,
    /// Workers' requests for records that are being loaded.
    delayed_events: Vec<(LoadSequence, Event)>,
    workers: WorkerPool,
    log: SharedLog,
    node: Node,
    clock_origin: Instant,
    metrics: Arc<Metrics>,
    memory_monitor: Option<MemoryMonitor>,
    credentials: Option<meshvm_transport::Credentials>,
}

impl Driver {
    /// Rebuilds the core from the last checkpoint and the log behind it.
    pub(crate) fn recover(
        options: &NodeOptions,
        directory: &DataDirectory,
        inbox: &Inbox,
        spawner: Arc<Spawner>,
    ) -> Result<Self, NodeError> {
        let store = Store::open(&directory.store_path())?;
        let identity = Identity { node: options.node, boot_id: rand::random(), map: options.map.clone() };
        let clock_origin = Instant::now();
        let worker_count = options.choose_worker_count();
        let config = Config {
            worker_count,
            spans_hosts: options.count_local_nodes() < options.map.members.len(),
            ..options.config.clone()
        };
        let (loader_inbox, core_thread) = (inbox.clone(), std::thread::current());
        let page_loader = PageLoader::start(move |load| {
            loader_inbox.push(Event::PagesLoaded(load));
            core_thread.unpark();
        })?;
        let mut startup =
            Startup::new(identity, config, Rc::new(SnapshotView(store.take_snapshot()?, page_loader.clone())))?;
        let mut replay = LogReplay::open(&directory.log_path(), startup.replay_position())?;
        while let Some((position, record)) = replay.read_record()? {
            startup.replay_record(position, record)?;
        }
        let (log_inbox, core_thread) = (inbox.clone(), std::thread::current());
        let appender = replay.finish(SEGMENT_BYTES, move |result| {
            log_inbox.push(result.map_or_else(|error| Event::Failure(FatalError::Io(error)), Event::LogSynced));
            core_thread.unpark();
        })?;
        let metrics = Arc::<Metrics>::default();
        let store_thread =
            StoreThread::start(store, BackgroundLogReader(appender.reader().clone()), inbox.clone(), metrics.clone())?;
        let log = SharedLog(Rc::new(RefCell::new(appender)), page_loader.clone());
        Ok(Self {
            links: PeerLinks::new(options, inbox.clone(), metrics.clone(), spawner),
            responders: FxHashMap::default(),
            next_request_id: 0,
            workers: WorkerPool::new(worker_count, inbox.clone()),
            compaction_requests: Vec::new(),
            store_thread,
            page_loader,
            delayed_events: Vec::new(),
            node: startup.finish(Box::new(log.clone()), Timestamp(clock_origin.elapsed()))?,
            log,
            clock_origin,
            metrics,
            memory_monitor: MemoryMonitor::open(options),
            credentials: options.credentials.clone(),
        })
    }

    /// Passes the tokens of the core's map to the tasks that serve clients.
    pub(crate) fn publish_tokens(&self) {
        if let Some(credentials) = &self.credentials {
            credentials.get_authenticator().update_named_tokens(&self.node.map().tokens);
        }
    }

    pub(crate) fn metrics(&self) -> Arc<Metrics> {
        self.metrics.clone()
    }

    /// Returns `Ok` after [`Event::Stop`].
    pub(crate) fn run(mut self, runtime: &IoRuntime, receiver: &mut UnboundedReceiver<Event>) -> Result<(), NodeError> {
        let mut next_mode = Some(IoMode::Inline);
        while let Some(mode) = next_mode {
            tracing::debug!("the I/O mode is {mode:?}");
            next_mode = runtime.block_on(mode, self.run_in_mode(mode, runtime, receiver))??;
        }
        Ok(())
    }

    /// Returns the next mode when the load has changed, or `None` after [`Event::Stop`].
    async fn run_in_mode(
        &mut self,
        mode: IoMode,
        runtime: &IoRuntime,
        receiver: &mut UnboundedReceiver<Event>,
    ) -> Result<Option<IoMode>, NodeError> {
        let (mut effects, mut events) = (Effects::default(), Vec::new());
        let mut load_meter = runtime.create_load_meter(mode);
        let mut timer = pin!(tokio::time::sleep_until(self.clock_origin.into()));
        while load_meter.choose_mode(self.node.leads_hot_shard()) == mode {
            self.node.set_clock_origin(UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(self.read_clock().0));
            let round_end = self.read_clock() + self.node.get_batching_delay();
            let mut deadline = self.step_until(round_end, &mut effects, receiver, &mut events).await?;
            let can_sync_inline = self.submit_unless_inline(mode);
            let has_output = !effects.messages.is_empty() || !effects.responses.is_empty();
            self.dispatch_effects(&mut effects)?;
            if can_sync_inline {
                if has_output {
                    // The followers get their entries before this thread blocks.
                    tokio::task::yield_now().await;
                }
                let is_idle = deadline > self.read_clock() && receiver.is_empty();
                let mut log = self.log.0.borrow_mut();
                if is_idle { log.submit_inline() } else { log.submit() }
            }
            while round_end - self.read_clock() >= SLEEP_DURATION_MIN {
                if mode == IoMode::Inline {
                    // The socket tasks write this round's messages.
                    tokio::task::yield_now().await;
                }
                // Arriving messages accumulate instead of waking the thread one by one. Only a worker or a finished
                // sync wakes it, so that a commit takes one round.
                if self.node.awaits_urgent_message() {
                    let arrival = tokio::time::timeout_at((self.clock_origin + round_end.0).into(), receiver.recv());
                    events.extend(arrival.await.ok().flatten());
                } else {
                    std::thread::park_timeout(round_end - self.read_clock());
                }
                if self.handle_urgent_messages(receiver, &mut events)? {
                    deadline = self.step_until(round_end, &mut effects, receiver, &mut events).await?;
                    self.log.0.borrow_mut().submit();
                    self.dispatch_effects(&mut effects)?;
                }
                events.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
                let is_awaited = |event: &mut Event| {
                    matches!(
                        event,
                        Event::LogSynced(_) | Event::PagesLoaded(_) | Event::PageRequest(..) | Event::TaskFinished(_)
                    )
                };
                if events.iter_mut().any(is_awaited) {
                    let now = self.read_clock();
                    for event in events.extract_if(.., is_awaited) {
                        _ = self.handle_event(now, event)?;
                    }
                    deadline = self.node.step(now, &mut effects)?;
                    self.log.0.borrow_mut().submit();
                    self.dispatch_effects(&mut effects)?;
                }
            }
            if deadline > self.read_clock() && receiver.is_empty() && events.is_empty() {
                let deadline = (self.clock_origin + deadline.0).into();
                if timer.deadline() != deadline {
                    timer.as_mut().reset(deadline);
                }
                tokio::select! {
                    biased;
                    event = receiver.recv() => events.extend(event),
                    () = &mut timer => {}
                }
            } else if mode == IoMode::Inline {
                // The runtime polls the sockets at the end of one yield, and runs their tasks during the next.
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
            }
            // The events keep their permits until they are handled, so producers cannot prolong this round.
            events.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let now = self.read_clock();
            if let Some(bytes) =
                self.memory_monitor.as_mut().and_then(|monitor| monitor.poll(self.clock_origin + now.0))
            {
                self.node.handle(now, Input::MemoryMeasured(bytes))?;
            }
            for event in events.drain(..) {
                if self.handle_event(now, event)?.is_break() {
                    return Ok(None);
                }
            }
            // Entries that a follower has just appended reach the disk while the step runs.
            self.submit_unless_inline(mode);
        }
        Ok(Some(load_meter.choose_mode(self.node.leads_hot_shard())))
    }

    /// Steps once, and again while there is work before `round_end`. Returns the deadline of the next step.
    async fn step_until(
        &mut self,
        round_end: Timestamp,
        effects: &mut Effects,
        receiver: &mut UnboundedReceiver<Event>,
        events: &mut Vec<Event>,
    ) -> Result<Timestamp, FatalError> {
        loop {
            let deadline = self.node.step(self.read_clock(), effects)?;
            if self.send_urgent_messages(effects) {
                tokio::task::yield_now().await;
            }
            let now = self.read_clock();
            if self.node.holds_grant() && now < round_end + TURN_EXTENSION_MAX {
                continue;
            }
            if deadline > now || now >= round_end {
                return Ok(deadline);
            }
            if self.node.awaits_urgent_message() {
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
                self.handle_urgent_messages(receiver, events)?;
            }
        }
    }

    /// Sends all messages for the peers that have an urgent one, and returns whether there were any.
    fn send_urgent_messages(&mut self, effects: &mut Effects) -> bool {
        let urgent_messages = effects.messages.iter().filter(|(_, message)| message.is_urgent());
        let peers: Vec<_> = urgent_messages.map(|(peer, _)| *peer).collect();
        if !peers.is_empty() {
            self.links.send(effects.messages.extract_if(.., |(peer, _)| peers.contains(peer)));
        }
        !peers.is_empty()
    }

    /// Handles the messages of the peers that have sent an urgent one, and returns whether there were any. The other
    /// events stay in `events` until the round ends.
    fn handle_urgent_messages(
        &mut self,
        receiver: &mut UnboundedReceiver<Event>,
        events: &mut Vec<Event>,
    ) -> Result<bool, FatalError> {
        if !self.node.awaits_urgent_message() {
            return Ok(false);
        }
        events.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        let get_urgent_sender = |event: &Event| match event {
            Event::Messages { sender, messages, .. } if messages.iter().any(PeerMessage::is_urgent) => Some(*sender),
            _ => None,
        };
        let (peers, now) = (Vec::from_iter(events.iter().filter_map(get_urgent_sender)), self.read_clock());
        for event in
            events.extract_if(.., |event| matches!(event, Event::Messages { sender, .. } if peers.contains(sender)))
        {
            _ = self.handle_event(now, event)?;
        }
        Ok(!peers.is_empty())
    }

    /// Hands the appended records to the log's thread, or keeps them and returns true if this thread may sync them.
    fn submit_unless_inline(&self, mode: IoMode) -> bool {
        let mut log = self.log.0.borrow_mut();
        let can_sync_inline = mode == IoMode::Inline && !self.store_thread.is_writing() && log.can_submit_inline();
        if !can_sync_inline {
            log.submit();
        }
        can_sync_inline
    }

    fn read_clock(&self) -> Timestamp {
        Timestamp(self.clock_origin.elapsed())
    }

    fn handle_event(&mut self, now: Timestamp, event: Event) -> Result<ControlFlow<()>, FatalError> {
        match event {
            Event::Messages { sender, messages, .. } => {
                messages.into_iter().try_for_each(|message| self.node.handle(now, Input::Message { sender, message }))
            }
            Event::Request(request, responder) => {
                let id = RequestId(self.next_request_id);
                self.next_request_id += 1;
                self.responders.insert(id, responder);
                self.compaction_requests.extend(matches!(request, Request::CompactStore).then_some(id));
                self.node.handle(now, Input::Request { id, request })
            }
            Event::LogSynced(position) => self.node.handle(now, Input::LogSynced(position)),
            Event::CheckpointWritten(snapshot) => self
                .node
                .handle(now, Input::CheckpointWritten(Rc::new(SnapshotView(snapshot, self.page_loader.clone())))),
            Event::StoreReplaced(snapshot) => {
                self.node.handle(now, Input::StoreReplaced(Rc::new(SnapshotView(snapshot, self.page_loader.clone()))))
            }
            Event::PagesLoaded(finished_load) => {
                for (_, event) in Vec::from_iter(self.delayed_events.extract_if(.., |(load, _)| *load <= finished_load))
                {
                    _ = self.handle_event(now, event)?;
                }
                self.node.handle(now, Input::PagesLoaded(finished_load))
            }
            Event::PeerConnected(hello, halves) => {
                self.links.add_connection(hello, *halves);
                Ok(())
            }
            Event::PeerUnreachable(peer) => self.node.handle(now, Input::PeerUnreachable(peer)),
            Event::PageRequest(mut request, sender) => {
                if let Some(load) = self.node.prefetch_page(&mut request) {
                    self.delayed_events.push((load, Event::PageRequest(request, sender)));
                } else if let Some(page) = self.node.read_page(request)? {
                    _ = sender.send(page);
                }
                Ok(())
            }
            Event::TaskFinished(result) => self.node.handle(now, Input::TaskFinished(result)),
            Event::HandOver(answer) => {
                let _ = answer.send(self.node.hand_over_leaderships());
                Ok(())
            }
            Event::Failure(error) => Err(error),
            Event::Stop => return Ok(ControlFlow::Break(())),
        }
        .map(ControlFlow::Continue)
    }

    fn dispatch_effects(&mut self, effects: &mut Effects) -> Result<(), NodeError> {
        self.publish_tokens();
        self.links.update_members(self.node.map());
        self.links.send(effects.messages.drain(..));
        for (id, mut response) in effects.responses.drain(..) {
            if let Response::NodeStatus(status) = &mut response {
                self.metrics.extend_status(status, self.log.0.borrow().statistics());
                self.links.extend_status(status);
            }
            let responder = self.responders.remove(&id).expect("the core answers each request once");
            if self.compaction_requests.extract_if(.., |request| *request == id).next().is_some() {
                self.store_thread.compact_store(responder);
            } else {
                responder.respond(response);
            }
        }
        effects.tasks.drain(..).try_for_each(|task| self.workers.submit_task(task))?;
        if let Some(checkpoint) = effects.checkpoint.take() {
            self.store_thread.write_checkpoint(checkpoint);
        }
        Ok(())
    }
}
