//! The execution of one stop, wherever it runs: at the leader of its partition, or at a delegate that has a copy
//! of it. Both use this code, so results, gas and log records do not depend on the placement.

mod attempt;
mod host;
mod inline_slice;
mod locking_host;
mod modules;
mod panics;
mod predicted_parts;
mod prepared;
mod reloads;
mod shared_input;
mod stopwatch;
mod task;
mod trace;

use std::ops::Range;

use bytes::Bytes;
use meshvm_protocol::{INPUT_BYTES_MAX, get_vm_version, unpack};
use meshvm_vm::{Host, InputPart, Interruption, Machine, MissingInput, State, Step, read_summary};

pub(crate) use self::attempt::Attempt;
use self::host::StopHost;
pub(crate) use self::host::scan_partition;
pub(crate) use self::locking_host::AccessTracker;
use self::locking_host::{LockView, LockingHost};
pub(crate) use self::modules::{LoadedJob, ModuleCache};
pub(crate) use self::panics::VmPanic;
pub use self::panics::install_panic_hook;
use self::panics::{GuardedHost, catch_vm_panic};
pub(crate) use self::predicted_parts::PredictedParts;
pub(crate) use self::prepared::Ending;
use self::shared_input::InputSlot;
pub(crate) use self::shared_input::SharedInput;
pub(crate) use self::stopwatch::Stopwatch;
pub use self::task::{PageRequest, StopTask, TaskResult};
pub(crate) use self::task::{RunEnd, StopRun};
pub(crate) use self::trace::{StopMode, Tracer};
use crate::config::Config;
use crate::context::Context;
use crate::error::Result;
use crate::locks::{Holder, LockTable};
use crate::store::{GapCache, Key, KeyRange, Memtable, TableReader, keys};
use crate::token::{InputReference, ProgramKey};

/// The work of a stop outside the interpreter, in gas.
pub(crate) const STOP_OVERHEAD_GAS: u64 = 4000;
/// A delegate runs the stops of all jobs in one order, so a costlier stop runs at the leader, where jobs take turns.
pub(crate) const DELEGATED_GAS_MAX: u64 = 200_000;
/// A machine that has grown beyond this is freed instead of reused.
const SPARE_MACHINE_BYTES_MAX: usize = 4 << 20;

/// What all stops on a node's core thread share.
#[derive(Default)]
pub(crate) struct Runtime {
    pub modules: ModuleCache,
    pub predicted_parts: PredictedParts,
    /// Reused by the stops that finish within one slice.
    spare_machine: Option<Box<Machine>>,
}

pub(crate) struct RunningStop {
    machine: Box<Machine>,
    pub partition_prefix: Key,
    writes: Memtable,
    /// Describes `writes` over the partition.
    gaps: GapCache,
    /// The gas that the program had used before this stop.
    initial_gas: u64,
    inline_gas_max: u64,
    /// Only for scheduling; see `Stopwatch::measure_work`.
    pub slice_gas_used: u64,
    pub scanned_bytes: usize,
    /// If the caller sets it, the ranges of record keys that the stop has read.
    pub reads: Option<Vec<KeyRange>>,
}

impl RunningStop {
    /// Begins stop 0. `launch` has the packed input and, for a child, `meshvm_vm::Fork::child_start` as its image. The error
    /// says why the input is unusable.
    pub(crate) fn start(
        job: &LoadedJob,
        launch: &State,
        runtime: &mut Runtime,
        context: &Context,
    ) -> Result<Self, String> {
        let input = unpack(&launch.input, INPUT_BYTES_MAX).map_err(|error| error.to_string())?;
        Self::start_unpacked(job, &launch.image, input, runtime, context)
    }

    /// Like `start`. `child_start` is empty unless the program is a child.
    pub(crate) fn start_unpacked(
        job: &LoadedJob,
        child_start: &[u8],
        input: Bytes,
        runtime: &mut Runtime,
        context: &Context,
    ) -> Result<Self, String> {
        // The VM refuses data access before the first hop, so the partition is not used.
        let mut stop = Self::new(job, "", 0, runtime);
        // Later stops and children take the VM version from their state, so an activation changes no program in flight.
        let vm_version = get_vm_version(context.cluster_version);
        catch_vm_panic(|| match child_start {
            [] => stop.machine.start_with_version(&job.module, job.budget, input, vm_version),
            child_start => stop.machine.start_child(&job.module, child_start, input),
        })?
        .map_err(|error| error.to_string())?;
        // The gas of the module's top-level code is charged, but that code does not run.
        stop.initial_gas = stop.machine.get_usage().gas_used;
        Ok(stop)
    }

    /// Begins the stop that `state`, without its trailers, has hopped to. The error says why the state is unusable.
    pub(crate) fn resume(job: &LoadedJob, state: &State, runtime: &mut Runtime) -> Result<Self, String> {
        let summary = read_summary(&state.image).map_err(|error| error.to_string())?;
        let mut stop = Self::new(job, summary.partition, summary.usage.gas_used, runtime);
        catch_vm_panic(|| stop.machine.resume_with_parts(&job.module, job.budget, state))?
            .map_err(|error| error.to_string())?;
        Ok(stop)
    }

    fn new(job: &LoadedJob, partition: &str, gas_used: u64, runtime: &mut Runtime) -> Self {
        let machine = runtime.spare_machine.take().unwrap_or_else(|| Box::new(Machine::new()));
        Self {
            machine,
            partition_prefix: keys::encode_record(partition, ""),
            writes: Memtable::default(),
            gaps: GapCache::default(),
            initial_gas: gas_used,
            inline_gas_max: job.inline_slice.get_gas_max(),
            slice_gas_used: 0,
            scanned_bytes: 0,
            reads: None,
        }
    }

    /// Runs against the records of `reader`. After `None`, the stop is void: it lacks a part of its input, or it must run on
    /// a worker.
    pub(crate) fn run_slice(
        &mut self,
        reader: TableReader<'_>,
        locking: Option<(&LockTable, &mut AccessTracker)>,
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
        let slice_gas = self.inline_gas_max.min(context.config.slice_gas);
        let stopwatch = Stopwatch::start(&context.config);
        let limits = RunLimits {
            slice_gas,
            ..RunLimits::new(&self.partition_prefix, stopwatch.get_interruption(), &context.config)
        };
        let ending = if let Some((locks, tracker)) = locking {
            let mut locking_host = LockingHost { records: host, locks: LockView::Table(locks), earlier, tracker };
            let ending = run_machine(&mut self.machine, &mut locking_host, limits);
            host = locking_host.records;
            ending
        } else {
            run_machine(&mut self.machine, &mut host, limits)
        };
        self.scanned_bytes = host.scanned_bytes;
        let mut failure = host.failure;
        // The history needs the old values. If one is not in memory, the stop waits for it here instead of blocking later.
        if failure.is_none() && host.reader.is_backed_by_store() {
            failure = host.writes.iter_from(&[]).find_map(|(key, _)| host.reader.get_record(key).err());
        }
        // A panic fails the program only if it recurs on a worker, whose reads are validated.
        let ending = ending.unwrap_or_default();
        self.slice_gas_used = stopwatch.measure_work(self.measure_gas(ending.as_ref()), &context.config);
        failure.map_or(Ok(ending), Err)
    }

    fn measure_gas(&self, ending: Option<&Ending>) -> u64 {
        ending.map_or_else(|| self.machine.get_usage(), Ending::get_usage).gas_used.saturating_sub(self.initial_gas)
    }

    /// If there is any, the stop cannot continue, and must run again with it.
    pub(crate) fn get_missing_input(&self) -> Option<MissingInput> {
        self.machine.get_missing_input()
    }

    /// Lets a resumed stop of `program` read its `input` from the memory of the home, if that is on this host.
    pub(crate) fn open_shared_input(&mut self, program: ProgramKey, input: InputReference, context: &Context) {
        if let Some(slot) = InputSlot::find(program, input, context) {
            self.machine.set_input_source(Box::new(slot));
        }
    }

    /// Returns the parts that the stop has read in that way.
    pub(crate) fn take_shared_parts(&mut self) -> impl Iterator<Item = InputPart> + use<> {
        self.machine.take_supplied_parts()
    }

    /// Lets a resumed stop read a few parts of its whole `input`, which `take_input_reads` then returns.
    pub(crate) fn observe_input(&mut self, input: Bytes) {
        self.machine.observe_input(input);
    }

    pub(crate) fn take_input_reads(&mut self) -> Vec<Range<usize>> {
        self.machine.take_input_reads()
    }

    pub(crate) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Ends the stop, and keeps its machine for the next one.
    pub(crate) fn into_writes(self, runtime: &mut Runtime) -> Memtable {
        if self.machine.memory_bytes() <= SPARE_MACHINE_BYTES_MAX {
            runtime.spare_machine = Some(self.machine);
        }
        self.writes
    }
}

pub(super) struct RunLimits {
    slice_gas: u64,
    interruption: Interruption,
    injects_panic: bool,
}

impl RunLimits {
    fn new(partition_prefix: &[u8], interruption: Interruption, config: &Config) -> Self {
        let injects_panic = config
            .vm_panic_partition
            .as_ref()
            .is_some_and(|name| keys::get_partition_name(partition_prefix) == Some(name.as_bytes()));
        Self { slice_gas: config.slice_gas, interruption, injects_panic }
    }
}

/// Returns `None` if the run was interrupted or lacks input.
#[inline]
pub(super) fn run_machine(
    machine: &mut Machine,
    host: &mut impl Host,
    limits: RunLimits,
) -> Result<Option<Ending>, VmPanic> {
    let step = catch_vm_panic(|| {
        let step = machine.run_until_interrupted(&mut GuardedHost(host), limits.slice_gas, limits.interruption);
        assert!(!limits.injects_panic, "injected by vm_panic_partition");
        step
    });
    let step = step.map_err(|message| {
        let machine = std::mem::replace(machine, Machine::new());
        VmPanic { message, usage: machine.get_usage(), stop_output: machine.get_stop_output().to_owned() }
    })?;
    Ok(match step.filter(|_| machine.get_missing_input().is_none()) {
        Some(Step::Hopped(state)) => Some(Ending::Hopped(state)),
        Some(Step::Finished(outcome)) => Some(Ending::Finished(outcome)),
        Some(Step::Yielded) | None => None,
    })
}
