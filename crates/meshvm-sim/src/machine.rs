//! One simulated machine: its disk, its clock, and the process that drives the core.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_core::{
    Checkpoint, Config, Effects, FatalError, HostLocks, Identity, Input, Log, Node, RecordWriter, RequestId, Startup,
    Timestamp,
};
use meshvm_protocol::{ClusterMap, Configuration, FoundingId, NodeId, NodeStatus, ReplicaRole, Request, ShardId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Scenario;
use crate::clients::NewWorker;
use crate::disk::{Disk, DiskImage, LogDamage};
use crate::pause_monitor::PauseMonitor;
use crate::scheduler::{Event, ProcessEvent, Scheduler};
use crate::upgrades::{Installation, NEXT_VERSION};

/// Every step takes virtual time, so that a busy node cannot stop the clock.
const STEP_DURATION_MIN: Duration = Duration::from_micros(20);
/// The range of the time that one unit of gas takes, on a worker or on the thread of the core.
const NANOSECONDS_PER_GAS: std::ops::Range<u64> = 1..10;
/// How often a task that has run ahead of the clock is checked for its cancellation.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(2);
/// Just above one phase of the grid's schedule.
const SYNC_DEFERRAL_MAX: Duration = Duration::from_millis(9);
const THROTTLED_RUN_DURATION: Duration = Duration::from_millis(20);
const DISK_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);
const DEFAULT_DISK_BYTES: u64 = 1 << 40;
/// One of this many consecutive seeds runs under memory pressure.
const MEMORY_PRESSURE_SEED_PERIOD: u64 = 7;
/// In one of this many consecutive seeds, reads miss the page cache.
const COLD_CACHE_SEED_PERIOD: u64 = 11;
/// One of this many starts follows a reboot.
const REBOOT_PERIOD: u64 = 4;
/// A step of a merge has 2 to one of these powers bytes of work.
const MERGE_STEP_EXPONENTS: std::ops::Range<u32> = 8..16;
/// Before a step, as `cluster compact` requests.
const FULL_MERGE_PROBABILITY: f64 = 0.02;

pub(crate) struct Machine {
    id: NodeId,
    /// What the node is started with.
    first_map: ClusterMap,
    /// The latest map that an earlier process had.
    map_version_max: u64,
    /// The map that a process had when it began its last completed sync, unless the disk has lost data since.
    pub(crate) synced_map_version: u64,
    first_boot_id: Option<u64>,
    /// Of the last process.
    host_locks: Option<HostLocks>,
    pub(crate) has_new_directory: bool,
    pub(crate) has_lost_data: bool,
    pub(crate) disk: Disk,
    /// Earlier contents of the disk, to which it can be rolled back.
    pub(crate) backups: Vec<DiskImage>,
    pub(crate) log_damage: Option<LogDamage>,
    /// The status of the last process when it ended, unless the disk has lost data since.
    pub(crate) last_status: Option<NodeStatus>,
    last_configurations: Vec<(ShardId, Configuration)>,
    /// The most that the log has grown during one checkpoint.
    pub(crate) checkpoint_log_growth_max: u64,
    /// The commits of merges, by all processes.
    pub(crate) merge_commit_count: u64,
    /// The steps after which log records have waited for a later sync.
    pub(crate) sync_deferral_count: u64,
    pub(crate) paused_until: Duration,
    pub(crate) disk_stalled_until: Duration,
    /// The parameter of `FaultKind::SlowDisk`, and the end of that fault.
    pub(crate) sync_delay: (Duration, Duration),
    /// The same for `FaultKind::ThrottleCpu`.
    pub(crate) throttle_period: (Duration, Duration),
    /// The size of the disk during a `FaultKind::FullDisk`, and the end of that fault.
    pub(crate) disk_capacity: (u64, Duration),
    pub(crate) clock_offset: Duration,
    pub(crate) installation: Installation,
    process: Option<Process>,
}

struct Process {
    node: Node,
    boot_id: u64,
    inputs: Vec<Input>,
    wake_time: Duration,
    next_disk_measurement: Duration,
    pause_monitor: PauseMonitor,
    is_syncing: bool,
    sync_duration: Duration,
    sync_position: u64,
    sync_map_version: u64,
    checkpoint: Option<Checkpoint>,
    /// The end of the log when the checkpoint in progress was handed over.
    checkpoint_position: u64,
    has_unreported_checkpoint: bool,
    is_merge_scheduled: bool,
    /// Separate, so that merges do not change the other random choices of a run.
    merge_random: SmallRng,
    /// The call behind each unanswered request. A duplicate arrives as a new request.
    call_ids: BTreeMap<RequestId, RequestId>,
    request_count: u64,
    /// Dropping it ends the worker.
    worker_events: Option<tokio::sync::mpsc::UnboundedSender<meshvm_core::WorkerEvent>>,
}

impl Process {
    fn schedule_event(&self, scheduler: &mut Scheduler, node: NodeId, delay: Duration, event: ProcessEvent) {
        scheduler.schedule_event(delay, Event::Process { node, boot_id: self.boot_id, event });
    }

    fn schedule_merge(&mut self, scheduler: &mut Scheduler, node: NodeId, scenario: &Scenario) {
        if !std::mem::replace(&mut self.is_merge_scheduled, true) {
            let delay = self.merge_random.random_range(Duration::ZERO..=scenario.checkpoint_duration_max / 4);
            self.schedule_event(scheduler, node, delay, ProcessEvent::MergeFiles);
        }
    }

    fn wake_by(&mut self, scheduler: &mut Scheduler, node: NodeId, delay: Duration) {
        if scheduler.now + delay < self.wake_time {
            self.wake_time = scheduler.now + delay;
            self.schedule_event(scheduler, node, delay, ProcessEvent::Wake);
        }
    }
}

fn draw_gas_duration(gas: u64, scheduler: &mut Scheduler) -> Duration {
    Duration::from_nanos(gas * scheduler.random.random_range(NANOSECONDS_PER_GAS))
}

fn replay_log(disk: &Disk, startup: &mut Startup) -> Result<(), FatalError> {
    let records = disk.list_records(startup.replay_position()).map_err(FatalError::Io)?;
    records.into_iter().try_for_each(|(position, record)| startup.replay_record(position, record))
}

impl Machine {
    pub(crate) fn new(id: NodeId, first_map: ClusterMap) -> Self {
        Self {
            id,
            first_map,
            map_version_max: 0,
            synced_map_version: 0,
            first_boot_id: None,
            host_locks: None,
            has_new_directory: false,
            has_lost_data: false,
            disk: Disk::default(),
            backups: Vec::new(),
            log_damage: None,
            last_status: None,
            last_configurations: Vec::new(),
            checkpoint_log_growth_max: 0,
            merge_commit_count: 0,
            sync_deferral_count: 0,
            paused_until: Duration::ZERO,
            disk_stalled_until: Duration::ZERO,
            sync_delay: Default::default(),
            throttle_period: Default::default(),
            disk_capacity: Default::default(),
            clock_offset: Duration::ZERO,
            installation: Installation::default(),
            process: None,
        }
    }

    #[cfg(test)]
    pub(crate) fn is_writing_checkpoint(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.checkpoint.is_some())
    }

    /// Moves the process and a copy of the disk to another machine, and returns that.
    pub(crate) fn detach_process(&mut self) -> Self {
        self.map_version_max = self.map_version_max.max(self.get_map().map_or(0, |map| map.version));
        self.last_configurations = self.list_configurations();
        let disk = std::mem::take(&mut self.disk);
        disk.0.borrow().reads.lock().pending_damage = None;
        disk.0.borrow().reads.lock().reads_until_error = None;
        self.disk.0.borrow_mut().image = disk.0.borrow().image.clone();
        let (process, clock_offset) = (self.process.take(), self.clock_offset);
        self.host_locks = None;
        Self {
            disk,
            process,
            clock_offset,
            installation: self.installation,
            ..Self::new(self.id, self.first_map.clone())
        }
    }

    pub(crate) fn has_process(&self, boot_id: u64) -> bool {
        self.process.as_ref().is_some_and(|process| process.boot_id == boot_id)
    }

    pub(crate) fn get_boot_id(&self) -> Option<u64> {
        self.process.as_ref().map(|process| process.boot_id)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn get_status(&self) -> Option<NodeStatus> {
        self.get_node().map(Node::get_status)
    }

    pub(crate) fn get_node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }

    pub(crate) fn get_map(&self) -> Option<&ClusterMap> {
        self.get_node().map(Node::map)
    }

    /// Returns the configurations of the process, or of the last one.
    pub(crate) fn list_configurations(&self) -> Vec<(ShardId, Configuration)> {
        let process = self.process.as_ref();
        process.map_or_else(|| self.last_configurations.clone(), |process| process.node.iter_configurations().collect())
    }

    /// A replica that is being added does not count, unless the node may have had it before and lost it, or
    /// `is_promoted` holds for its shard.
    pub(crate) fn has_recovered(&self, is_promoted: impl Fn(ShardId) -> bool) -> bool {
        let is_new = |shard| {
            !self.has_lost_data
                && self.get_map().is_some_and(|map| !map.get_replicas(shard).contains(&self.id))
                && !is_promoted(shard)
        };
        self.get_status().or_else(|| self.last_status.clone()).is_some_and(|status| {
            status.gauges["map_version"] >= self.map_version_max
                && status
                    .replicas
                    .iter()
                    .all(|replica| replica.role != ReplicaRole::Recovering || is_new(replica.shard))
        })
    }

    pub(crate) fn start_process(&mut self, scheduler: &mut Scheduler, scenario: &Scenario) -> Result<(), FatalError> {
        let boot_id = scheduler.random.random();
        let identity = Identity { node: self.id, boot_id, map: self.first_map.clone() };
        let mut config = scenario.config.clone();
        config.failure_domain = scenario.choose_failure_domain(boot_id);
        let format_version = self.disk.0.borrow().image.format_version;
        config.installed_version =
            self.installation.choose_release(scenario, scheduler.now, boot_id, self.has_lost_data, format_version);
        let mut startup = Startup::new(identity, config, self.disk.open_store()?)?;
        if let Some(damage) = self.log_damage.take() {
            self.disk.corrupt_log(damage, startup.replay_position(), &mut scheduler.random);
        }
        replay_log(&self.disk, &mut startup)?;
        let sync_position = self.disk.end();
        self.clock_offset = scheduler.draw_duration(Duration::from_secs(100));
        let mut node = startup.finish(Box::new(self.disk.clone()), Timestamp(scheduler.now + self.clock_offset))?;
        node.set_host_locks(self.renew_host_locks(boot_id));
        if scenario.shares_inputs {
            scheduler.shared_files.create_file(self.id, boot_id);
            node.set_shared_files(scheduler.shared_files.clone());
        }
        let has_cold_cache = scenario.seed % COLD_CACHE_SEED_PERIOD == COLD_CACHE_SEED_PERIOD - 1;
        self.disk.0.borrow_mut().page_cache = has_cold_cache.then(Default::default);
        let process = self.process.insert(Process {
            node,
            boot_id,
            inputs: Vec::new(),
            wake_time: Duration::MAX,
            next_disk_measurement: Duration::ZERO,
            pause_monitor: PauseMonitor::default(),
            is_syncing: false,
            sync_duration: Duration::ZERO,
            sync_position,
            sync_map_version: 0,
            checkpoint: None,
            checkpoint_position: 0,
            has_unreported_checkpoint: false,
            is_merge_scheduled: false,
            merge_random: SmallRng::seed_from_u64(boot_id),
            call_ids: BTreeMap::new(),
            request_count: 0,
            worker_events: None,
        });
        process.wake_by(scheduler, self.id, Duration::ZERO);
        process.schedule_merge(scheduler, self.id, scenario);
        // The operator repeats `cluster init` until the disk loses data. Then only a delayed request arrives.
        let first_boot_id = *self.first_boot_id.get_or_insert(boot_id);
        let boot_id = if self.has_lost_data { first_boot_id } else { boot_id };
        let (call_id, _) = scheduler.open_call(Duration::ZERO);
        self.enqueue_request(scheduler, call_id, Request::Initialize { boot_id, founding: FoundingId(1) });
        Ok(())
    }

    /// Some starts follow a reboot, and most losses of data replace the directory.
    fn renew_host_locks(&mut self, boot_id: u64) -> HostLocks {
        let locks = self.host_locks.get_or_insert(HostLocks { machine: boot_id, directory: boot_id });
        if boot_id.is_multiple_of(REBOOT_PERIOD) {
            locks.machine = boot_id;
        }
        if std::mem::take(&mut self.has_new_directory) {
            locks.directory = boot_id;
        }
        *locks
    }

    pub(crate) fn has_pin(&self) -> bool {
        let state = self.get_node().and_then(|node| node.get_recovery_state().ok());
        state.is_some_and(|state| state.replicas.iter().any(|replica| replica.pin.is_some()))
    }

    /// Returns what a start would find if the whole log were synced.
    pub(crate) fn open_disk_copy(&self, scenario: &Scenario) -> Node {
        let disk = Disk::default();
        disk.0.borrow_mut().image = self.disk.0.borrow().image.clone();
        let identity = Identity { node: self.id, boot_id: 0, map: self.first_map.clone() };
        let node = disk.open_store().and_then(|store| {
            let mut startup =
                Startup::new(identity, Config { installed_version: NEXT_VERSION, ..scenario.config.clone() }, store)?;
            replay_log(&disk, &mut startup)?;
            startup.finish(Box::new(disk), Timestamp::default())
        });
        node.expect("a copy of a disk can be opened")
    }

    /// Returns the last status of the process, if one was running.
    pub(crate) fn lose_power(&mut self, scheduler: &mut Scheduler) -> Option<NodeStatus> {
        let status = self.get_status();
        self.last_status = status.clone().or(self.last_status.take());
        self.map_version_max = self.map_version_max.max(self.get_map().map_or(0, |map| map.version));
        self.last_configurations = self.list_configurations();
        if let Some(process) = self.process.take() {
            self.disk.interrupt_store_work(process.checkpoint.as_ref(), &mut scheduler.random);
        }
        self.paused_until = Duration::ZERO;
        self.disk.0.borrow_mut().image.lose_power(&mut scheduler.random);
        status
    }

    pub(crate) fn enqueue_input(&mut self, scheduler: &mut Scheduler, input: Input) {
        if let Some(process) = &mut self.process {
            process.inputs.push(input);
            process.wake_by(scheduler, self.id, STEP_DURATION_MIN);
        }
    }

    pub(crate) fn enqueue_request(&mut self, scheduler: &mut Scheduler, call_id: RequestId, request: Request) {
        if let Some(process) = &mut self.process {
            process.request_count += 1;
            let id = RequestId(process.request_count);
            process.call_ids.insert(id, call_id);
            self.enqueue_input(scheduler, Input::Request { id, request });
        }
    }

    /// Returns the call that a response answers, or `None` if the request is not open.
    pub(crate) fn close_request(&mut self, id: RequestId) -> Option<RequestId> {
        self.process.as_mut()?.call_ids.remove(&id)
    }

    pub(crate) fn count_open_requests(&self) -> usize {
        self.process.as_ref().map_or(0, |process| process.call_ids.len())
    }

    /// Adds the messages and responses that the event causes to `effects`.
    pub(crate) fn handle_event(
        &mut self,
        scheduler: &mut Scheduler,
        scenario: &Scenario,
        boot_id: u64,
        event: ProcessEvent,
        effects: &mut Effects,
    ) -> Result<(), FatalError> {
        let Some(process) = self.process.as_mut().filter(|process| process.boot_id == boot_id) else { return Ok(()) };
        let stall_duration = self.disk_stalled_until.saturating_sub(scheduler.now);
        match event {
            ProcessEvent::Wake if process.wake_time != scheduler.now => {}
            ProcessEvent::Wake => self.step_node(scheduler, scenario, effects)?,
            ProcessEvent::RunTask(task) => {
                let (node, failure) = (RefCell::new(&mut process.node), Cell::new(Ok(())));
                let result = task.run(|request| {
                    node.borrow_mut().read_page(request).map_err(|error| failure.set(Err(error))).ok()?
                });
                failure.into_inner()?;
                let end_time = scheduler.now + draw_gas_duration(result.get_gas(), scheduler);
                process.schedule_event(
                    scheduler,
                    self.id,
                    Duration::ZERO,
                    ProcessEvent::ReportTask(Box::new(result), end_time),
                );
            }
            ProcessEvent::ReportTask(mut result, end_time) => {
                if scheduler.now >= end_time || result.interrupt_if_cancelled() {
                    self.enqueue_input(scheduler, Input::TaskFinished(result));
                } else {
                    let delay = CANCELLATION_INTERVAL.min(end_time - scheduler.now);
                    process.schedule_event(scheduler, self.id, delay, ProcessEvent::ReportTask(result, end_time));
                }
            }
            ProcessEvent::Call(call) => self.enqueue_input(scheduler, Input::Call(call)),
            _ if !stall_duration.is_zero() => process.schedule_event(scheduler, self.id, stall_duration, event),
            ProcessEvent::SyncLog(position) => {
                process.is_syncing = false;
                self.disk.0.borrow_mut().last_sync_duration = process.sync_duration;
                self.synced_map_version = if scenario.has_lying_disks { 0 } else { process.sync_map_version };
                self.disk.sync_log(position, !scenario.has_lying_disks || scheduler.random.random_bool(0.02));
                self.enqueue_input(scheduler, Input::LogSynced(position));
            }
            ProcessEvent::WriteCheckpoint => {
                self.disk.write_checkpoint(&process.checkpoint.take().expect("a checkpoint is in progress"))?;
                process.has_unreported_checkpoint = true;
                let delay = scheduler.draw_duration(scenario.checkpoint_duration_max);
                process.schedule_event(scheduler, self.id, delay, ProcessEvent::ReportCheckpoint);
            }
            ProcessEvent::ReportLoad(load) => self.enqueue_input(scheduler, Input::PagesLoaded(load)),
            ProcessEvent::MergeFiles => {
                process.is_merge_scheduled = false;
                // The store thread reports a checkpoint before it does anything else.
                if process.has_unreported_checkpoint {
                    return Ok(());
                }
                let random = &mut process.merge_random;
                if random.random_bool(FULL_MERGE_PROBABILITY) {
                    self.disk.use_record_writer(RecordWriter::request_full_merges);
                }
                let is_replaced =
                    self.disk.merge_files(1 << random.random_range(MERGE_STEP_EXPONENTS), random.random())?;
                if self.disk.use_record_writer(|writer| writer.has_merge_work()) {
                    process.schedule_merge(scheduler, self.id, scenario);
                }
                if is_replaced {
                    self.merge_commit_count += 1;
                    self.enqueue_input(scheduler, Input::StoreReplaced(self.disk.view_store()));
                }
            }
            ProcessEvent::ReportCheckpoint => {
                process.has_unreported_checkpoint = false;
                process.schedule_merge(scheduler, self.id, scenario);
                let growth = self.disk.end() - process.checkpoint_position;
                self.checkpoint_log_growth_max = self.checkpoint_log_growth_max.max(growth);
                self.enqueue_input(scheduler, Input::CheckpointWritten(self.disk.view_store()));
            }
        }
        Ok(())
    }

    fn step_node(
        &mut self,
        scheduler: &mut Scheduler,
        scenario: &Scenario,
        effects: &mut Effects,
    ) -> Result<(), FatalError> {
        let process = self.process.as_mut().expect("the process is running");
        process.wake_time = Duration::MAX;
        if scheduler.now < self.paused_until {
            process.wake_by(scheduler, self.id, self.paused_until - scheduler.now);
            return Ok(());
        }
        if let (period, end_time) = self.throttle_period
            && scheduler.now < end_time
        {
            let phase = Duration::from_nanos((scheduler.now.as_nanos() % period.as_nanos()) as u64);
            let delay = period.saturating_sub(phase + THROTTLED_RUN_DURATION);
            if !delay.is_zero() {
                self.paused_until = scheduler.now + delay;
                process.inputs.push(Input::ThreadInterrupted(delay));
                process.wake_by(scheduler, self.id, delay);
                return Ok(());
            }
        }
        let now = Timestamp(scheduler.now + self.clock_offset);
        let earlier_load = self.disk.0.borrow().last_load;
        if let Some(reserve_bytes) = scenario.disk_reserve_bytes
            && scheduler.now >= process.next_disk_measurement
        {
            process.next_disk_measurement = scheduler.now + DISK_MEASUREMENT_INTERVAL;
            let capacity_bytes =
                if scheduler.now < self.disk_capacity.1 { self.disk_capacity.0 } else { DEFAULT_DISK_BYTES };
            let measurement = self.disk.measure_space(capacity_bytes, reserve_bytes, |image, space| {
                process.pause_monitor.check_growth(self.id, image, space, process.checkpoint.is_some())
            });
            process.node.handle(now, measurement)?;
        }
        for input in process.inputs.drain(..) {
            let version = if let Input::Message { message, .. } = &input { message.cluster_version } else { 0 };
            process.node.handle(now, input)?;
            self.disk.0.borrow_mut().record_version_use(version, &self.installation);
        }
        if scenario.seed % MEMORY_PRESSURE_SEED_PERIOD == MEMORY_PRESSURE_SEED_PERIOD - 1 {
            // The measurement rises from 0 to the budget, and falls back, once per second.
            let fraction = scheduler.now.as_secs_f64().fract();
            process
                .node
                .handle(now, Input::MemoryMeasured((scenario.config.memory_budget_bytes as f64 * fraction) as usize))?;
        }
        let earlier_gas = process.node.get_inline_gas();
        let deadline = process.node.step(now, effects)?;
        self.disk.0.borrow_mut().record_version_use(process.node.map().activated_version, &self.installation);
        // The node handles nothing while its own thread runs programs.
        self.paused_until = scheduler.now + draw_gas_duration(process.node.get_inline_gas() - earlier_gas, scheduler);
        for task in effects.tasks.drain(..) {
            let delay = scheduler.draw_duration(scenario.sync_duration_max);
            process.schedule_event(scheduler, self.id, delay, ProcessEvent::RunTask(Box::new(task)));
        }
        for event in effects.worker_events.drain(..) {
            let start_worker = || {
                let (sender, events) = tokio::sync::mpsc::unbounded_channel();
                scheduler.new_workers.push(NewWorker { node: self.id, boot_id: process.boot_id, events });
                sender
            };
            process.worker_events.get_or_insert_with(start_worker).send(event).expect("the worker is running");
        }
        let step_duration = STEP_DURATION_MIN + scheduler.draw_duration(scenario.step_duration_max);
        process.wake_by(scheduler, self.id, (deadline - now).max(step_duration));

        let due_log_end = process.node.get_due_log_end();
        if due_log_end < self.disk.end() {
            assert!(deadline - now <= SYNC_DEFERRAL_MAX, "node {} defers a sync for {:?}", self.id, deadline - now);
            self.sync_deferral_count += 1;
        }
        if !process.is_syncing && process.sync_position < due_log_end {
            process.is_syncing = true;
            (process.sync_position, process.sync_map_version) = (self.disk.end(), process.node.map().version);
            let fault_delay = if scheduler.now < self.sync_delay.1 { self.sync_delay.0 } else { Duration::ZERO };
            let delay = scheduler.draw_duration(scenario.sync_duration_max) + fault_delay;
            process.sync_duration = delay;
            process.schedule_event(scheduler, self.id, delay, ProcessEvent::SyncLog(process.sync_position));
        }
        let last_load = self.disk.0.borrow().last_load;
        if last_load > earlier_load {
            let delay = scheduler.draw_duration(scenario.sync_duration_max);
            process.schedule_event(scheduler, self.id, delay, ProcessEvent::ReportLoad(last_load));
        }
        if let Some(checkpoint) = effects.checkpoint.take() {
            assert!(process.checkpoint.replace(checkpoint).is_none(), "node {} began two checkpoints", self.id);
            process.checkpoint_position = self.disk.end();
            let delay = scheduler.draw_duration(scenario.checkpoint_duration_max);
            process.schedule_event(scheduler, self.id, delay, ProcessEvent::WriteCheckpoint);
        }
        Ok(())
    }
}
