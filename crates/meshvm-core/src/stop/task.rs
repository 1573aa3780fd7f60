//! A long stop, as a worker thread runs it. It reads pages that the core copies, and records what it has accessed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use meshvm_protocol::ShardId;
use meshvm_vm::{Host, Interruption, MissingInput, RecordVisitor};
use rangemap::RangeSet;

use super::host::StopHost;
use super::locking_host::{AccessTracker, LockView, LockingHost};
use super::prepared::Ending;
use super::{RunLimits, RunningStop, VmPanic, run_machine};
use crate::config::Config;
use crate::flow::TaskId;
use crate::locks::{Access, Footprint};
use crate::store::{GapCache, Key, Memtable, PageCache, RecordPage, TableReader};

/// Everything that a worker needs. The driver calls [`StopTask::run`] once, on another thread than the core's.
pub struct StopTask {
    pub(crate) id: TaskId,
    pub(crate) shard: ShardId,
    pub(crate) stop: RunningStop,
    /// `None` for stop 0.
    pub(crate) first_page: Option<RecordPage>,
    pub(crate) tracker: AccessTracker,
    /// The writes and adds of the attempt's earlier stops on the shard.
    pub(crate) earlier: Option<Footprint>,
    /// An upper bound on the magnitude of other stops' pending adds to any record.
    pub(crate) assumed_magnitude: u64,
    pub(crate) cancellation: Arc<AtomicBool>,
    /// What the task has read so far, so that the core can interrupt an outdated run.
    pub(crate) read_keys: Arc<Mutex<RangeSet<Key>>>,
    pub(crate) config: Config,
}

/// For [`crate::Node::read_page`].
pub struct PageRequest {
    pub(crate) task: TaskId,
    pub(crate) shard: ShardId,
    pub(crate) first_key: Key,
    pub(crate) bytes_max: usize,
    pub(crate) load_count: u8,
}

/// For [`crate::Input::TaskFinished`].
pub struct TaskResult {
    pub(crate) task: TaskId,
    pub(crate) shard: ShardId,
    pub(crate) run: StopRun,
    /// The keys on which `run` depends.
    pub(crate) accessed_keys: RangeSet<Key>,
    cancellation: Arc<AtomicBool>,
}

impl TaskResult {
    /// For a simulator, which runs a task ahead of its clock. Returns whether the core has interrupted the task since.
    pub fn interrupt_if_cancelled(&mut self) -> bool {
        let is_cancelled = self.cancellation.load(Ordering::Relaxed);
        if is_cancelled {
            self.run.end = RunEnd::Interrupted;
        }
        is_cancelled
    }

    /// The work that the task has done.
    pub fn get_gas(&self) -> u64 {
        self.run.gas
    }
}

/// One execution of a stop, inline or on a worker. It has had no effect yet.
pub(crate) struct StopRun {
    pub end: RunEnd,
    /// Absent for an inline plain stop on a partition without locks.
    pub tracker: Option<AccessTracker>,
    pub writes: Memtable,
    pub gas: u64,
    /// The time on a worker, which the leader fills in.
    pub running_us: Option<u64>,
}

pub(crate) enum RunEnd {
    Ended(Ending),
    MissingInput(MissingInput),
    Interrupted,
    Panicked(VmPanic),
}

impl RunEnd {
    pub(crate) fn new(ending: Option<Ending>, stop: &RunningStop) -> Self {
        ending.map_or_else(|| stop.get_missing_input().map_or(Self::Interrupted, Self::MissingInput), Self::Ended)
    }
}

impl StopTask {
    /// `read_page` passes a request to the core, and waits for its answer.
    pub fn run(self, read_page: impl Fn(PageRequest) -> Option<RecordPage>) -> TaskResult {
        let Self {
            id: task,
            shard,
            mut stop,
            first_page,
            mut tracker,
            earlier,
            assumed_magnitude,
            cancellation,
            read_keys,
            config,
        } = self;
        let request_page =
            |first_key, bytes_max| read_page(PageRequest { task, shard, first_key, bytes_max, load_count: 0 });
        let mut host = WorkerHost {
            pages: PageCache::new(&request_page),
            partition_prefix: &stop.partition_prefix,
            writes: &mut stop.writes,
            gaps: &mut stop.gaps,
            earlier: earlier.as_ref(),
            assumed_magnitude,
            tracker: &mut tracker,
            read_keys: &read_keys,
            cancellation: &cancellation,
        };
        if let Some(page) = first_page {
            host.pages.add_page(page);
        }
        let limits = RunLimits::new(&stop.partition_prefix, Interruption::Flag(cancellation.clone()), &config);
        let ending = run_machine(&mut stop.machine, &mut host, limits);
        let gas = stop.measure_gas(ending.as_ref().ok().and_then(Option::as_ref));
        let end = ending.map_or_else(RunEnd::Panicked, |ending| RunEnd::new(ending, &stop));

        if !tracker.owner.id.is_atomic() && tracker.get_excessive_bytes().is_some() {
            tracker.footprint.reads = [Access::from_prefix(&stop.partition_prefix)].into();
        }
        // A write replaces the read of its key.
        let written = stop.writes.iter_from(&[]).map(|(key, _)| Access::Write(key.into()));
        let ranges = tracker.footprint.iter_accesses().chain(written).map(|access| access.to_key_range());
        let accessed_keys = ranges.filter(|range| !range.is_empty()).collect();
        TaskResult {
            task,
            shard,
            run: StopRun { end, tracker: Some(tracker), writes: stop.writes, gas, running_us: None },
            accessed_keys,
            cancellation,
        }
    }
}

struct WorkerHost<'a> {
    pages: PageCache<'a>,
    partition_prefix: &'a [u8],
    writes: &'a mut Memtable,
    gaps: &'a mut GapCache,
    earlier: Option<&'a Footprint>,
    assumed_magnitude: u64,
    tracker: &'a mut AccessTracker,
    read_keys: &'a Mutex<RangeSet<Key>>,
    cancellation: &'a AtomicBool,
}

impl WorkerHost<'_> {
    /// Pages are borrowed only during one access, so they can be freed between two.
    fn access_records(&mut self, access: impl FnOnce(&mut LockingHost<'_, '_>)) {
        self.pages.clear_if_full();
        let reader = TableReader::from_pages(&self.pages).overlay(self.earlier.map(|footprint| &footprint.writes));
        let records = StopHost {
            reader,
            partition_prefix: self.partition_prefix,
            writes: self.writes,
            gaps: self.gaps,
            scanned_bytes: 0,
            reads: None,
            failure: None,
        };
        let locks = LockView::Worker { assumed_magnitude: self.assumed_magnitude, read_keys: self.read_keys };
        access(&mut LockingHost { records, locks, earlier: self.earlier, tracker: self.tracker });
        if self.tracker.owner.id.is_atomic() && self.tracker.get_excessive_bytes().is_some() {
            self.cancellation.store(true, Ordering::Relaxed);
        }
    }
}

impl Host for WorkerHost<'_> {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        self.access_records(|host| host.get(key, visit));
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        self.access_records(|host| host.scan(prefix, start_after, visitor));
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        self.access_records(|host| host.put(key, value));
    }

    fn delete(&mut self, key: &str) {
        self.access_records(|host| host.delete(key));
    }

    fn begin_add(&mut self, key: &str, field: &str, amount: i64, visit: &mut dyn FnMut(&[u8])) {
        self.access_records(|host| host.begin_add(key, field, amount, visit));
    }

    fn finish_add(&mut self, key: &str, field: &str, amount: i64, value: &[u8]) {
        self.access_records(|host| host.finish_add(key, field, amount, value));
    }
}
