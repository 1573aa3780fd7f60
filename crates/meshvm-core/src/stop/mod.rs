//! The execution of one stop, wherever it runs: at the leader of its partition, or at a delegate that has a copy
//! of it. Both use this code, so results, gas and log records do not depend on the placement.

mod attempt;
mod host;
mod locking_host;
mod modules;
mod prepared;
mod trace;

use meshvm_protocol::{INPUT_BYTES_MAX, unpack};
use meshvm_vm::{Machine, MissingInput, State, Step, read_summary};

pub(crate) use self::attempt::Attempt;
use self::host::StopHost;
pub(crate) use self::host::scan_partition;
pub(crate) use self::locking_host::AccessTracker;
use self::locking_host::LockingHost;
pub(crate) use self::modules::{LoadedJob, ModuleCache};
pub(crate) use self::prepared::Ending;
pub(crate) use self::trace::Tracer;
use crate::context::Context;
use crate::error::Result;
use crate::flow::Pacer;
use crate::locks::{Holder, LockTable};
use crate::store::{GapCache, Key, KeyRange, Memtable, TableReader, keys};

/// The work of a stop outside the interpreter, in gas.
pub(crate) const STOP_OVERHEAD_GAS: u64 = 4000;
/// A machine that has grown beyond this is freed instead of reused.
const SPARE_MACHINE_BYTES_MAX: usize = 4 << 20;

/// What all stops on a node's core thread share.
#[derive(Default)]
pub(crate) struct Runtime {
    pub modules: ModuleCache,
    pub pacer: Pacer,
    /// Reused by the stops that finish within one slice.
    spare_machine: Option<Box<Machine>>,
}

pub(crate) struct RunningStop {
    machine: Box<Machine>,
    pub partition_prefix: Key,
    writes: Memtable,
    /// Describes `writes` over the partition. Any other write to a range that the stop has scanned discards the stop.
    gaps: GapCache,
    /// The gas that the program had used before the next slice.
    pub gas_used: u64,
    /// The gas that the program had used before this stop.
    pub initial_gas: u64,
    /// The gas of the last slice.
    pub slice_gas_used: u64,
    /// Whether any slice has used far more gas than it was given.
    pub has_overrun: bool,
    pub scanned_bytes: usize,
    /// If the caller sets it, the ranges of record keys that the stop has read.
    pub reads: Option<Vec<KeyRange>>,
}

impl RunningStop {
    /// Begins stop 0. The error says why the input is unusable.
    pub(crate) fn start(job: &LoadedJob, packed_input: &[u8], runtime: &mut Runtime) -> Result<Self, String> {
        let input = unpack(packed_input, INPUT_BYTES_MAX).map_err(|error| error.to_string())?;
        // The VM refuses data access before the first hop, so the partition is not used.
        let mut stop = Self::new("", 0, runtime);
        stop.machine.start(&job.module, job.budget, input).map_err(|error| error.to_string())?;
        // The gas of the module's top-level code is charged, but that code does not run.
        stop.gas_used = stop.machine.get_usage().gas_used;
        stop.initial_gas = stop.gas_used;
        Ok(stop)
    }

    /// Begins the stop that `state`, without its trailers, has hopped to. The error says why the state is unusable.
    pub(crate) fn resume(job: &LoadedJob, state: &State, runtime: &mut Runtime) -> Result<Self, String> {
        let summary = read_summary(&state.image).map_err(|error| error.to_string())?;
        let mut stop = Self::new(summary.partition, summary.usage.gas_used, runtime);
        stop.machine.resume_with_parts(&job.module, job.budget, state).map_err(|error| error.to_string())?;
        Ok(stop)
    }

    fn new(partition: &str, gas_used: u64, runtime: &mut Runtime) -> Self {
        let machine = runtime.spare_machine.take().unwrap_or_else(|| Box::new(Machine::new()));
        Self {
            machine,
            partition_prefix: keys::encode_record(partition, ""),
            writes: Memtable::default(),
            gaps: GapCache::default(),
            gas_used,
            initial_gas: gas_used,
            slice_gas_used: 0,
            has_overrun: false,
            scanned_bytes: 0,
            reads: None,
        }
    }

    /// Runs against the records of `reader` for one slice. Returns `None` if the stop has not ended yet.
    pub(crate) fn run_slice(
        &mut self,
        reader: TableReader<'_>,
        locking: Option<(&LockTable, &mut AccessTracker)>,
        runtime: &mut Runtime,
        context: &Context,
    ) -> Result<Option<Ending>> {
        let holder = locking.as_ref().and_then(|(locks, tracker)| locks.get_holder(tracker.owner.id));
        let earlier = holder.and_then(Holder::get_modifications);
        let reader = reader.overlay(earlier.map(|footprint| &footprint.writes));
        let mut host = StopHost {
            reader,
            partition_prefix: &self.partition_prefix,
            writes: &mut self.writes,
            gaps: &mut self.gaps,
            scanned_bytes: 0,
            reads: self.reads.as_mut(),
            failure: None,
        };
        let step = if let Some((locks, tracker)) = locking {
            let mut locking_host = LockingHost { records: host, locks, earlier, tracker };
            let step = self.machine.run(&mut locking_host, context.config.slice_gas);
            host = locking_host.records;
            step
        } else {
            self.machine.run(&mut host, context.config.slice_gas)
        };
        self.scanned_bytes += host.scanned_bytes;
        host.failure.map_or(Ok(()), Err)?;
        let ending = match step {
            Step::Yielded => None,
            Step::Hopped(state) => Some(Ending::Hopped(state)),
            Step::Finished(outcome) => Some(Ending::Finished(outcome)),
        };
        let gas_used = ending.as_ref().map_or_else(|| self.machine.get_usage(), Ending::get_usage).gas_used;
        self.slice_gas_used = gas_used.saturating_sub(std::mem::replace(&mut self.gas_used, gas_used));
        self.has_overrun |= runtime.pacer.record_slice(self.slice_gas_used, context.config.slice_gas);
        Ok(ending.filter(|_| self.get_missing_input().is_none()))
    }

    /// If there is any, the stop cannot continue, and must run again with it.
    pub(crate) fn get_missing_input(&self) -> Option<MissingInput> {
        self.machine.get_missing_input()
    }

    pub(crate) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Machine>() + self.machine.memory_bytes() + self.writes.memory_bytes()
    }

    /// Ends the stop without effect.
    pub(crate) fn discard(self, runtime: &mut Runtime) {
        self.into_writes(runtime);
    }

    /// Ends the stop, and keeps its machine for the next one.
    pub(crate) fn into_writes(self, runtime: &mut Runtime) -> Memtable {
        if self.machine.memory_bytes() <= SPARE_MACHINE_BYTES_MAX {
            runtime.spare_machine = Some(self.machine);
        }
        self.writes
    }
}
