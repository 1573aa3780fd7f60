//! Starts the acknowledged launches of a home shard as memory allows. Until then they wait on disk.
//!
//! The children of `map_parallel` go first, the deepest first, and their parked parents do not count as running. So trees
//! finish before new ones begin, and no parent keeps its own children from starting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Range};
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{ClusterMap, JobNumber};
use meshvm_vm::State;
use rustc_hash::FxHashMap;

use super::backlog::Backlog;
use super::cancellations::{may_cancel_ranges, propose_cancellation};
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::flow::Reservation;
use crate::io::LoadSequence;
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::children::read_child_start;
use crate::leader::custody::{Arrival, ArrivalCause, Inbox};
use crate::leader::services::LeaderServices;
use crate::leader::tail::{DecisionCompletion, Tail};
use crate::state::{HomeJob, JobFlags, Shard, StartDeadline};
use crate::store::{LOAD_COUNT_MAX, UnpackedCommands, keys};
use crate::token::ProgramKey;

/// Programs in motion go first: a job starts none while this many of its queues are runnable.
const RUNNABLE_COUNT_MAX: usize = 32;
/// A job may run this many programs per home even when the node is full, so a large job cannot starve a small one.
const GUARANTEED_PROGRAM_COUNT: u64 = 16;
/// For one job. More programs, however small, only lengthen the queues that all jobs share
/// (journal/decisions/workers.md).
const RUNNING_PROGRAMS_PER_NODE_MAX: u64 = 4096;
/// A job with more launches per node keeps those queues full for seconds, so it has a lower limit
/// (journal/decisions/large-jobs.md).
const LARGE_JOB_LAUNCHES_PER_NODE: u64 = 32_768;
const LARGE_JOB_RUNNING_PROGRAMS_PER_NODE_MAX: u64 = 1024;
/// If the next input is not resident, this many are loaded.
const PREFETCHED_INPUT_COUNT: usize = 64;
const ATTEMPTS_PER_STEP: usize = 16;
const DEADLINE_READS_PER_STEP: usize = 256;
/// The number of programs of an atomic job that a home runs at first.
const INITIAL_WINDOW: u64 = 4;
/// A window grows by one for each attempt that met no lock, and shrinks by this for each other one. So it settles
/// where a third of the attempts wait, beyond which two-phase locking thrashes (see `journal/decisions/atomic.md`).
const WINDOW_DECREMENT: u64 = 2;
/// The growth until the first attempt waits, so that a short job without conflicts is not spent on opening its window.
const INITIAL_WINDOW_INCREMENT: u64 = 3;

struct Window {
    size: u64,
    increment: u64,
}

#[derive(Default)]
pub(crate) struct Launcher {
    backlogs: BTreeMap<JobNumber, Backlog>,
    /// Without children, which do not count against the limit on queued launches.
    queued_count: u64,
    /// By atomic job, the limit on its running programs, if it differs from `INITIAL_WINDOW`.
    windows: FxHashMap<JobNumber, Window>,
    /// The deadlines of queued calls, each with the job and the serial.
    deadlines: BTreeSet<(StartDeadline, JobNumber, u64)>,
    /// The launches that may be missing from `deadlines`.
    unread_deadlines: VecDeque<(JobNumber, Range<u64>)>,
    cached_inputs: FxHashMap<u64, (Bytes, Reservation)>,
    last_read: UnpackedCommands,
    /// The last load of inputs, and the number of loads since a program last started.
    pending_load: (LoadSequence, u8),
    /// The cancellation of a range is proposed and not applied.
    pub is_cancelling: bool,
    /// Jobs take turns.
    last_job: JobNumber,
}

/// Returns how many programs of a job may run at a home at which the job has `launched_count` launches.
fn compute_running_limit(launched_count: u64, map: &ClusterMap) -> u64 {
    // The children of a single tree cannot spread over the other homes of the node.
    if launched_count == 1 {
        return RUNNING_PROGRAMS_PER_NODE_MAX;
    }
    let is_large = launched_count > map.scale_to_shard(LARGE_JOB_LAUNCHES_PER_NODE);
    map.scale_to_shard(if is_large { LARGE_JOB_RUNNING_PROGRAMS_PER_NODE_MAX } else { RUNNING_PROGRAMS_PER_NODE_MAX })
}

impl Launcher {
    pub(crate) fn new(shard: &Shard, now: Timestamp) -> Result<Self> {
        let mut launcher = Self::default();
        for (&job, home_job) in &shard.ledger.jobs {
            let children = shard.ledger.forks.get(&job).into_iter().flat_map(|forks| &forks.queued_serials);
            for (depth, serials) in [&home_job.queued_serials].into_iter().chain(children).enumerate() {
                serials.iter().for_each(|serials| launcher.enqueue_serials(job, depth, serials.clone(), now));
            }
            launcher.watch_deadlines(job, home_job.queued_serials.iter().cloned(), shard)?;
        }
        Ok(launcher)
    }

    pub(crate) fn get_deadline(&self, job_flags: &JobFlags) -> Option<Timestamp> {
        let has_deadlines = !self.deadlines.is_empty() || !self.unread_deadlines.is_empty();
        (has_deadlines || self.backlogs.keys().any(|&job| !job_flags.is_paused(job))).then_some(NEXT_TICK)
    }

    /// Returns the number of queued launches if it has reached `count_max` for `job`. Paused jobs neither count nor have a
    /// limit, because a restore must be able to launch all their programs.
    pub(super) fn find_excessive_count(&self, job: JobNumber, count_max: u64, job_flags: &JobFlags) -> Option<u64> {
        if self.queued_count < count_max || job_flags.is_paused(job) {
            return None;
        }
        let backlogs = self.backlogs.iter().filter(|&(&other, _)| !job_flags.is_paused(other));
        Some(backlogs.map(|(_, backlog)| backlog.launch_count).sum()).filter(|&count| count >= count_max)
    }

    /// Leaves the cache to the jobs that are not paused.
    pub(crate) fn release_inputs(&mut self, job: JobNumber) {
        if let Some(backlog) = self.backlogs.get(&job) {
            self.cached_inputs.retain(|&serial, _| !backlog.has_launch(serial));
        }
    }

    /// Adds committed launches, whose serials are consecutive.
    pub(crate) fn enqueue(
        &mut self,
        job: JobNumber,
        first_serial: u64,
        packed_inputs: Vec<Bytes>,
        shard: &Shard,
        context: &Context,
    ) -> Result<()> {
        if packed_inputs.is_empty() {
            return Ok(());
        }
        let serials = first_serial..first_serial + packed_inputs.len() as u64;
        self.enqueue_serials(job, 0, serials.clone(), context.now);
        for (serial, input) in serials.clone().zip(packed_inputs).filter(|_| !shard.ledger.job_flags.is_paused(job)) {
            if let Some(reservation) = context.memory.launch_inputs.try_reserve(size_of::<Arrival>() + input.len()) {
                self.cached_inputs.insert(serial, (input, reservation));
            }
        }
        self.watch_deadlines(job, [serials], shard)
    }

    /// `launches` are queued.
    fn watch_deadlines(
        &mut self,
        job: JobNumber,
        launches: impl IntoIterator<Item = Range<u64>>,
        shard: &Shard,
    ) -> Result<()> {
        if let Some(backlog) = self.backlogs.get_mut(&job)
            && shard.has_start_deadlines(job)?
        {
            backlog.has_deadlines = true;
            self.unread_deadlines.extend(launches.into_iter().map(|serials| (job, serials)));
        }
        Ok(())
    }

    /// Yields each job with queued launches, and the time since which the oldest one waits.
    pub(super) fn iter_waits(&self) -> impl Iterator<Item = (JobNumber, Timestamp)> {
        self.backlogs.iter().filter_map(|(&job, backlog)| Some((job, backlog.get_first_launch_time()?)))
    }

    /// Returns how long a new launch of `job` would wait for its start.
    pub(super) fn estimate_wait(&self, job: JobNumber, now: Timestamp) -> Duration {
        self.backlogs.get(&job).map_or(Duration::ZERO, |backlog| backlog.estimate_wait(now))
    }

    /// Adds the children of `parent`, whose fork has just been committed.
    pub(crate) fn enqueue_children(&mut self, parent: ProgramKey, shard: &Shard, now: Timestamp) {
        let Some(children) = shard.ledger.find_children(parent) else { return };
        for (depth, queued) in (1..).zip(&shard.ledger.forks[&parent.job].queued_serials) {
            for serials in queued.overlapping(&children) {
                self.enqueue_serials(
                    parent.job,
                    depth,
                    serials.start.max(children.start)..serials.end.min(children.end),
                    now,
                );
            }
        }
    }

    /// The lowest serial of a depth starts first, so a repeated attempt goes ahead of new programs.
    fn enqueue_serials(&mut self, job: JobNumber, depth: usize, serials: Range<u64>, now: Timestamp) {
        self.queued_count += if depth == 0 { serials.end - serials.start } else { 0 };
        self.backlogs.entry(job).or_default().insert_serials(depth, serials, now);
    }

    pub(crate) fn finish_attempt(&mut self, completion: &DecisionCompletion, shard: &Shard, now: Timestamp) {
        let program = completion.decision.program;
        if !completion.is_final {
            self.enqueue_serials(program.job, 0, program.serial..program.serial + 1, now);
        }
        self.adjust_window(program.job, completion.has_waited || !completion.is_final, shard);
    }

    fn adjust_window(&mut self, job: JobNumber, was_contended: bool, shard: &Shard) {
        let window =
            self.windows.entry(job).or_insert(Window { size: INITIAL_WINDOW, increment: INITIAL_WINDOW_INCREMENT });
        if was_contended {
            *window = Window { size: window.size.saturating_sub(WINDOW_DECREMENT).max(1), increment: 1 };
        } else if self.backlogs.contains_key(&job) {
            window.size += window.increment;
        }
        let progress = shard.ledger.jobs.get(&job).map(|job| &job.progress);
        if progress.is_none_or(|progress| progress.finished_count() == progress.launched_count) {
            self.windows.remove(&job);
        }
    }

    /// Moves launches to `inbox`, with the packed input as their state's input, and returns whether any moved.
    pub(crate) fn start_programs(
        &mut self,
        tail: &mut Tail,
        services: &LeaderServices,
        shard: &Shard,
        inbox: &mut Inbox,
        context: &mut Context,
    ) -> Result<bool> {
        for program in std::mem::take(&mut inbox.suspended_launches) {
            let levels = shard.ledger.forks.get(&program.job).into_iter().flat_map(|forks| &forks.queued_serials);
            let depth =
                (1..).zip(levels).find(|(_, serials)| serials.contains(&program.serial)).map_or(0, |(depth, _)| depth);
            let serials = program.serial..program.serial + 1;
            self.enqueue_serials(program.job, depth, serials.clone(), context.now);
            self.watch_deadlines(program.job, [serials], shard)?;
        }
        let mut has_started = self.start_expired_calls(shard, inbox, context)?;
        for _ in 0..ATTEMPTS_PER_STEP {
            let later_jobs = self.backlogs.range((Bound::Excluded(self.last_job), Bound::Unbounded));
            let mut jobs = later_jobs.chain(&self.backlogs);
            let Some((&job, backlog)) = jobs.find(|&(&job, _)| !tail.get_job_flags().is_paused(job)) else { break };
            self.last_job = job;
            if may_cancel_ranges(job, tail, shard, context) {
                // One range at a time, so that the next one sees the space that this one has taken.
                if self.is_cancelling
                    || !context.memory.can_run_stop()
                    || !context.has_shard_room(shard.id, tail.get_job_flags().get_space_use(job))
                {
                    continue;
                }
                let (depth, serials) = backlog.get_first_range().expect("a backlog is not empty");
                if let Some(serials) = propose_cancellation(job, serials, backlog.has_deadlines, tail, shard, context)?
                {
                    self.cached_inputs.retain(|serial, _| !serials.contains(serial));
                    self.remove_serials(job, depth, serials);
                    self.is_cancelling = true;
                    continue;
                }
            }
            let HomeJob { progress, is_atomic, .. } = &shard.ledger.jobs[&job];
            let parked_count = shard.ledger.forks.get(&job).map_or(0, |forks| forks.count_parents());
            let running_count = shard.ledger.count_unfinished_programs(job) - parked_count - backlog.count;
            let priority = shard.ledger.job_flags.get_priority(job);
            // More programs would only join the queue of a bottleneck, and push the ghosts there out of memory.
            let has_capacity = !services.quotas.is_exceeded(job, &context.memory)
                && running_count < compute_running_limit(progress.launched_count, &context.map)
                && !context.priorities.is_throttled(priority)
                && context.memory.can_start_program(context.priorities.count_lower_priorities(priority))
                && inbox.count_runnable_queues(job) < RUNNABLE_COUNT_MAX;
            let is_admitted = !is_atomic
                || running_count == 0
                || shard.ledger.job_flags.is_cancelled(job)
                || (running_count < self.windows.get(&job).map_or(INITIAL_WINDOW, |window| window.size)
                    && context.memory.locks.is_below_limit());
            if is_admitted
                && (has_capacity || (running_count < GUARANTEED_PROGRAM_COUNT && context.memory.inbox.is_below_limit()))
                && self.prefetch_inputs(job, shard, context)
            {
                let (depth, serial) = self.backlogs[&job].iter_serials().next().expect("a backlog is not empty");
                let program = ProgramKey { job, home: shard.id, serial };
                let image = read_child_start(program, shard)?;
                let state = State { image, input: self.take_input(program, shard, context)?, ..State::default() };
                has_started = true;
                inbox.enqueue(self.dequeue(program, depth, state, shard, context)?);
            } else if self.backlogs.len() == 1 {
                break;
            }
        }
        Ok(has_started)
    }

    /// Returns whether the next input of `job` can be read without waiting for the disk.
    fn prefetch_inputs(&mut self, job: JobNumber, shard: &Shard, context: &Context) -> bool {
        let mut serials = self.backlogs[&job].iter_serials().map(|(_, serial)| serial).take(PREFETCHED_INPUT_COUNT);
        let Some(serial) = serials.next().filter(|serial| !self.cached_inputs.contains_key(serial)) else {
            return true;
        };
        let (last_load, load_count) = self.pending_load;
        if last_load > context.disk.finished_load {
            return false;
        }
        let prefetch_input = |serial| shard.table.prefetch_value(&keys::encode_launch_input(serial), &context.disk.log);
        let load = prefetch_input(serial).filter(|_| load_count < LOAD_COUNT_MAX);
        self.pending_load =
            load.map_or((0, 0), |load| (serials.filter_map(prefetch_input).fold(load, u64::max), load_count + 1));
        context.disk.record_load_wait(self.pending_load.0);
        load.is_none()
    }

    /// Moves the calls whose deadline has passed to `inbox`, whatever the limits of their jobs, and returns whether any
    /// moved. Their stop 0 only ends them, and so needs no input.
    fn start_expired_calls(&mut self, shard: &Shard, inbox: &mut Inbox, context: &Context) -> Result<bool> {
        for _ in 0..DEADLINE_READS_PER_STEP {
            let Some((job, mut serials)) = self.unread_deadlines.pop_front() else { break };
            let Some(serial) = serials.next() else { continue };
            if self.backlogs.get(&job).is_some_and(|backlog| backlog.has_launch(serial)) {
                let deadline = shard.read_start_deadline(ProgramKey { job, home: shard.id, serial })?;
                self.deadlines.extend(deadline.map(|deadline| (deadline, job, serial)));
            }
            self.unread_deadlines.push_front((job, serials));
        }
        let mut has_started = false;
        while let Some(&(deadline, job, serial)) = self.deadlines.first()
            && deadline.has_passed(context.get_unix_time())
            && context.memory.inbox.is_below_limit()
        {
            self.deadlines.pop_first();
            self.cached_inputs.remove(&serial);
            let program = ProgramKey { job, home: shard.id, serial };
            let mut arrival = self.dequeue(program, 0, State::default(), shard, context)?;
            // It must not run without its input if the clock is set back meanwhile.
            arrival.start_deadline = Some(StartDeadline::new(Duration::ZERO));
            inbox.enqueue(arrival);
            has_started = true;
        }
        Ok(has_started)
    }

    /// Returns stop 0 of the queued `program`.
    fn dequeue(
        &mut self,
        program: ProgramKey,
        depth: usize,
        state: State,
        shard: &Shard,
        context: &Context,
    ) -> Result<Arrival> {
        let mut arrival = Arrival::new(ArrivalCause::Launch(program), state, context);
        if self.backlogs[&program.job].has_deadlines
            && let Some(deadline) = shard.read_start_deadline(program)?
        {
            arrival.start_deadline = Some(deadline);
            self.deadlines.remove(&(deadline, program.job, program.serial));
        }
        self.remove_serials(program.job, depth, program.serial..program.serial + 1);
        Ok(arrival)
    }

    fn remove_serials(&mut self, job: JobNumber, depth: usize, serials: Range<u64>) {
        self.queued_count -= if depth == 0 { serials.end - serials.start } else { 0 };
        let backlog = self.backlogs.get_mut(&job).expect("the job has a backlog");
        backlog.remove_serials(depth, serials);
        if backlog.count == 0 {
            self.backlogs.remove(&job);
        }
    }

    fn take_input(&mut self, program: ProgramKey, shard: &Shard, context: &Context) -> Result<Bytes> {
        if let Some((input, _)) = self.cached_inputs.remove(&program.serial) {
            return Ok(input);
        }
        let input = shard.table.read().get(&keys::encode_launch_input(program.serial))?;
        input
            .ok_or_else(|| FatalError::ViolatedInvariant(format!("{program:?} has no launch input")))?
            .read_cached(&context.disk.log, &mut self.last_read)
    }
}
