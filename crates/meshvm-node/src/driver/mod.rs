//! The core's thread: take the queued events, step, and hand the effects to the other threads.

mod interruptions;
mod rounds;

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshvm_core::{Config, Effects, FatalError, Identity, Input, LoadSequence, Node, RequestId, Startup, Timestamp};
use meshvm_protocol::{ClusterResponse, NodeId, Request, Response};
use meshvm_storage::{
    CopiedDirectory, DataDirectory, HostId, HostLockGuard, LogReplay, PageLoader, SEGMENT_BYTES, has_quarantined_data,
};
use rustc_hash::FxHashMap;

use self::interruptions::StealMeter;
use crate::clients::Responder;
use crate::disk::{BackgroundLogReader, SharedLog};
use crate::disk_meter::DiskMeter;
use crate::inbox::{Event, Inbox};
use crate::memory_monitor::MemoryMonitor;
use crate::metrics::Metrics;
use crate::operation_worker::OperationWorker;
use crate::peers::{KeepaliveThread, PeerChannels};
use crate::record_maintenance::RecordMaintenance;
use crate::shared_files::HostFiles;
use crate::store_files::StoreFiles;
use crate::store_thread::StoreThread;
use crate::workers::WorkerPool;
use crate::{NodeError, NodeOptions};

const DISK_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);
/// Only whole segments of the log are freed, so one takes at most this part of the disk's reserve, and at most
/// `Config::checkpoint_log_bytes`.
const RESERVE_SEGMENT_COUNT: u64 = 8;
const SEGMENT_BYTES_MIN: u64 = 1 << 20;

pub(crate) struct Driver {
    channels: PeerChannels,
    _keepalive_thread: KeepaliveThread,
    responders: FxHashMap<RequestId, Responder>,
    next_request_id: u64,
    /// The core answers these after a checkpoint, which a compaction then follows.
    compaction_requests: Vec<RequestId>,
    store_thread: StoreThread,
    page_loader: PageLoader,
    /// Workers' requests for records that are being loaded.
    delayed_events: Vec<(LoadSequence, Event)>,
    workers: WorkerPool,
    operation_worker: OperationWorker,
    log: SharedLog,
    node: Node,
    /// Present until all replicas have caught up.
    copied_directory: Option<CopiedDirectory>,
    clock_origin: Instant,
    metrics: Arc<Metrics>,
    memory_monitor: Option<MemoryMonitor>,
    shared_files: Option<Rc<HostFiles>>,
    steal_meter: StealMeter,
    disk_meter: DiskMeter,
    next_disk_measurement: Timestamp,
    node_id: NodeId,
    data_directory: PathBuf,
    credentials: Option<meshvm_transport::Credentials>,
    _host_lock_guard: Option<HostLockGuard>,
}

impl Driver {
    /// Rebuilds the core from the last checkpoint and the log behind it.
    pub(crate) fn recover(options: &NodeOptions, directory: &DataDirectory, inbox: &Inbox) -> Result<Self, NodeError> {
        let host = (!options.has_exclusive_volumes).then(HostId::read);
        let copied_directory = directory.detect_copy(host.clone().unwrap_or_default())?;
        let store = StoreFiles::open(directory, options.config.memory_budget_bytes)?;
        let maintenance = RecordMaintenance::new(directory.records_path(), &store.records.get_committed_files())?;
        let identity = Identity { node: options.node, boot_id: rand::random(), map: options.map.clone() };
        let clock_origin = Instant::now();
        let worker_count = options.choose_worker_count();
        let config = Config {
            worker_count,
            clock_origin: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
            has_own_core: options.count_cores_per_node() >= 1,
            spans_hosts: options.config.spans_hosts || options.count_local_nodes() < options.map.members.len(),
            ..options.config.clone()
        };
        let (loader_inbox, core_thread) = (inbox.clone(), std::thread::current());
        let page_loader = PageLoader::start(move |load| {
            loader_inbox.push(Event::PagesLoaded(load));
            core_thread.unpark();
        })?;
        let mut startup = Startup::new(identity, config, store.take_snapshot()?.into_state(&page_loader))?;
        let mut replay = LogReplay::open(&directory.log_path(), startup.replay_position())?;
        replay.check_segments(startup.get_first_needed_position())?;
        while let Some((position, record)) = replay.read_record()? {
            startup.replay_record(position, record)?;
        }
        let (log_inbox, core_thread) = (inbox.clone(), std::thread::current());
        let disk_meter = DiskMeter::new(options);
        let segment_bytes = disk_meter.measure_space()?.reserve_bytes / RESERVE_SEGMENT_COUNT;
        let segment_bytes =
            segment_bytes.min(options.config.checkpoint_log_bytes).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES);
        let appender = replay.finish(segment_bytes, move |result| {
            log_inbox.push(result.map_or_else(|error| Event::Failure(FatalError::Io(error)), Event::LogSynced));
            core_thread.unpark();
        })?;
        let metrics = Arc::<Metrics>::default();
        let log_reader = BackgroundLogReader(appender.reader().clone());
        let log = SharedLog(Rc::new(RefCell::new(appender)), page_loader.clone(), options.data_directory.clone());
        let mut node = startup.finish(Box::new(log.clone()), Timestamp(clock_origin.elapsed()))?;
        // It removes files, so it starts only when the store has been found to match the log.
        let store_thread =
            StoreThread::start(store, maintenance, disk_meter.clone(), log_reader, inbox.clone(), metrics.clone())?;
        if let Some(CopiedDirectory { cause, .. }) = &copied_directory {
            tracing::warn!("the data directory was copied or restored, so it may be old: {cause}");
            node.distrust_disk();
        }
        let report_failure =
            |error| tracing::warn!("a restart beside a dead node will stall, because the host locks failed: {error}");
        let host_lock_guard = directory.acquire_host_locks(host.as_ref()).map_err(report_failure).ok();
        if let Some(HostLockGuard { machine_id, directory_id, .. }) = host_lock_guard {
            node.set_host_locks(meshvm_core::HostLocks { machine: machine_id, directory: directory_id });
        }
        let shared_files = options.shares_inputs().then(|| HostFiles::create(options.map.cluster_id, options.node));
        let report_failure = |error| tracing::info!("launch inputs travel in messages, because {error}");
        let shared_files = shared_files.and_then(|files| files.map_err(report_failure).ok()).map(Rc::new);
        shared_files.iter().for_each(|files| node.set_shared_files(files.clone()));
        let channels = PeerChannels::new(options, inbox.clone(), metrics.clone());
        Ok(Self {
            _keepalive_thread: KeepaliveThread::start(&channels)?,
            channels,
            responders: FxHashMap::default(),
            next_request_id: 0,
            workers: WorkerPool::new(worker_count, inbox.clone()),
            operation_worker: OperationWorker::new(options, inbox.clone()),
            compaction_requests: Vec::new(),
            store_thread,
            page_loader,
            delayed_events: Vec::new(),
            node,
            copied_directory,
            log,
            clock_origin,
            metrics,
            memory_monitor: MemoryMonitor::open(options),
            shared_files,
            steal_meter: StealMeter::default(),
            disk_meter,
            next_disk_measurement: Timestamp::default(),
            node_id: options.node,
            data_directory: options.data_directory.clone(),
            credentials: options.credentials.clone(),
            _host_lock_guard: host_lock_guard,
        })
    }

    /// Passes the tokens of the core's map to the tasks that serve clients, and the key of receipts to the core.
    pub(crate) fn publish_tokens(&mut self) {
        if let Some(credentials) = &self.credentials {
            let (authenticator, map) = (credentials.get_authenticator(), self.node.map());
            authenticator.update_named_tokens(&map.tokens);
            authenticator.set_empty_node(self.node.may_lack_map());
            authenticator.set_removed(!map.members.contains_key(&self.node_id));
            self.node.set_receipt_key(authenticator.get_receipt_key());
        }
    }

    pub(crate) fn metrics(&self) -> Arc<Metrics> {
        self.metrics.clone()
    }

    fn measure_memory(&mut self, now: Timestamp) -> Result<(), FatalError> {
        let files = self.shared_files.as_ref().inspect(|files| files.close_unused_files(now));
        let monitor = self.memory_monitor.as_mut();
        let Some(bytes) = monitor.and_then(|monitor| monitor.poll(self.clock_origin + now.0)) else { return Ok(()) };
        self.node.handle(now, Input::MemoryMeasured(bytes + files.map_or(0, |files| files.measure_bytes())))
    }

    fn measure_disk(&mut self, now: Timestamp) -> Result<(), FatalError> {
        self.disk_meter.record_pending_bytes(self.node.estimate_pending_disk_bytes());
        if now < self.next_disk_measurement {
            return Ok(());
        }
        self.next_disk_measurement = now + DISK_MEASUREMENT_INTERVAL;
        // The next write shows whether the disk has failed.
        let Ok(space) = self.disk_meter.measure_space() else { return Ok(()) };
        self.node.handle(now, Input::DiskMeasured { space, other_key_bytes: self.metrics.get_other_key_bytes() })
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
            Event::CheckpointWritten(store) => {
                self.node.handle(now, Input::CheckpointWritten(store.into_state(&self.page_loader)))?;
                // Until the next measurement, the checkpoint counts with its bound.
                self.next_disk_measurement = now;
                self.measure_disk(now)
            }
            Event::StoreReplaced(store) => {
                self.node.handle(now, Input::StoreReplaced(store.into_state(&self.page_loader)))
            }
            Event::PagesLoaded(finished_load) => {
                for (_, event) in Vec::from_iter(self.delayed_events.extract_if(.., |(load, _)| *load <= finished_load))
                {
                    _ = self.handle_event(now, event)?;
                }
                self.node.handle(now, Input::PagesLoaded(finished_load))
            }
            Event::PeerConnected(hello, halves) => {
                self.channels.add_connection(hello, *halves);
                Ok(())
            }
            Event::ConsensusProgress(peer, byte_count) => {
                self.node.handle(now, Input::ConsensusProgress(peer, byte_count))
            }
            Event::TransferProgress(peer, duration) => self.node.handle(now, Input::TransferProgress(peer, duration)),
            Event::PeerUnreachable(peer) => self.node.handle(now, Input::PeerUnreachable(peer)),
            Event::TransferRefused(peer) => self.node.handle(now, Input::TransferRefused(peer)),
            Event::PageRequest(mut request, sender) => {
                if let Some(load) = self.node.prefetch_page(&mut request) {
                    self.delayed_events.push((load, Event::PageRequest(request, sender)));
                } else if let Some(page) = self.node.read_page(request)? {
                    _ = sender.send(page);
                }
                Ok(())
            }
            Event::TaskFinished(result) => self.node.handle(now, Input::TaskFinished(result)),
            Event::Call(call) => self.node.handle(now, Input::Call(call)),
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
        if let Some(directory) = self.copied_directory.take_if(|_| self.node.has_caught_up()) {
            directory.declare_original()?;
        }
        self.channels.update_members(self.node.map());
        self.channels.connect_neighbours(|| self.node.list_remote_neighbours());
        self.channels.send(effects.messages.drain(..));
        for (id, mut response) in effects.responses.drain(..) {
            if let Response::Cluster(ClusterResponse::NodeStatus(status)) = &mut response {
                self.metrics.extend_status(status, self.log.0.borrow().statistics());
                self.channels.extend_status(status);
            }
            if let Response::Cluster(ClusterResponse::Initialization(initialization)) = &mut response {
                initialization.has_quarantined_data = has_quarantined_data(&self.data_directory)?;
            }
            let responder = self.responders.remove(&id).expect("the core answers each request once");
            if self.compaction_requests.extract_if(.., |request| *request == id).next().is_some() {
                self.store_thread.compact_store(responder);
            } else {
                responder.respond(response);
            }
        }
        effects.tasks.drain(..).try_for_each(|task| self.workers.submit_task(task))?;
        effects.worker_events.drain(..).try_for_each(|event| self.operation_worker.send_event(event))?;
        if let Some(checkpoint) = effects.checkpoint.take() {
            self.store_thread.write_checkpoint(checkpoint);
        }
        Ok(())
    }
}
