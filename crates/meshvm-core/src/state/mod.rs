//! The replicated state machine of a shard.
//!
//! Every replica applies the same commands in the same order. The leader takes the decisions; applying a command
//! only checks its fencing conditions and records its effects. No bytecode runs here.

mod apply;
mod command;
mod control;
mod forks;
pub(crate) mod history;
mod home_jobs;
mod incarnation;
pub(crate) mod link;
mod outbox;
mod receipts;
mod sequence_set;
mod start_deadlines;
mod trailer;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use meshvm_protocol::{
    Configuration, Epoch, Incarnation, JobNumber, JobProgress, JobSchedule, Priority, RecoveryStep, ShardId, SpaceUse,
};
use rangemap::RangeSet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::apply::Applied;
pub(crate) use self::command::{
    Command, Decision, EntryBuilder, LaunchRecord, RestoredProgram, StopRecord, UnpackedBlocks, adds_data,
    has_program_effects, needs_commit_record,
};
pub(crate) use self::control::{ControlEntry, EncodedMap};
pub(crate) use self::forks::{ForkRecord, JobForks};
pub(crate) use self::outbox::OutboxKey;
use self::outbox::ReplicatedOutbox;
use self::sequence_set::SequenceSet;
pub(crate) use self::start_deadlines::StartDeadline;
pub(crate) use self::trailer::{close_trace, split_trace, strip_trace};
use crate::store::Table;
use crate::token::{Transfer, TransferId, TransferKind};

/// The applied state of one replica.
#[derive(Clone)]
pub(crate) struct Shard {
    pub id: ShardId,
    pub applied: EntryId,
    pub ledger: Ledger,
    /// Records, links, launches and results.
    pub table: Table,
    /// The stops applied since this process started.
    pub stop_count: u64,
}

impl Shard {
    pub(crate) fn create_empty(id: ShardId, table: Table) -> Self {
        Self { id, applied: EntryId::default(), ledger: Ledger::default(), table, stop_count: 0 }
    }
}

/// The part of the state that is small and changes with every stop. A checkpoint or snapshot stores it whole.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// By source shard, the sequence numbers that have been consumed. Entries never expire.
    consumed: FxHashMap<ShardId, SequenceSet>,
    pub outbox: ReplicatedOutbox,
    /// By home shard, the number of links stored here.
    pub link_counts: FxHashMap<ShardId, u64>,
    /// The number of atomic stops whose locks are stored here.
    pub footprint_count: u64,
    pub next_serial: u64,
    /// The `Write` commands that were not empty.
    write_batch_count: u64,

    pub finished_serials: RangeSet<u64>,
    /// The jobs that have unfinished programs with this home (see `home_jobs`).
    pub jobs: BTreeMap<JobNumber, HomeJob>,
    pub job_flags: JobFlags,
    /// `None` until the first change.
    pub configuration: Option<Configuration>,
    /// In the metadata shard, the cluster map from its first change on.
    pub map: Option<EncodedMap>,
    pub incarnation: Incarnation,
    recovery_step: RecoveryStep,
    /// The highest job number that has had a launch or a stop here. In the metadata shard, the highest that a recovery skips.
    pub last_job: JobNumber,
    /// Other shards have proved that this one has lost committed entries, so it serves nothing.
    pub has_regressed: bool,
    /// The last entry of each recent epoch and the epoch that followed it, latest first (see `receipts`).
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<3, _, _>")]
    epoch_changes: VecDeque<(EntryId, Epoch)>,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<4, _, _>")]
    pub forks: BTreeMap<JobNumber, JobForks>,
    /// For each shard whose leader an audit of cluster version 4 has not heard, the next sequence number at that time. The shard
    /// does not serve until an audit has compared those.
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<4, _, _>")]
    pub deferred_comparisons: BTreeMap<ShardId, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HomeJob {
    pub progress: JobProgress,
    pub is_atomic: bool,
    /// The programs whose first stop is not committed.
    pub queued_serials: RangeSet<u64>,
}

/// Where a home keeps the packed input of a program that a retry may launch again.
#[derive(Serialize, Deserialize)]
pub(crate) enum RetainedInput {
    /// Under the launch's key, so that it is not logged a second time.
    Launch {
        serial: u64,
    },
    Restored(bytes::Bytes),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobFlags {
    /// A purge removes its job, which stays in `closed`.
    cancelled: RangeSet<u64>,
    closed: RangeSet<u64>,
    /// These take no new programs. A job that is closed leaves this set.
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<3, _, _>")]
    sealed: RangeSet<u64>,
    /// Those that were ever changed. A job that is closed leaves this map.
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<4, _, _>")]
    schedules: BTreeMap<JobNumber, JobSchedule>,
}

impl JobFlags {
    pub(crate) fn cancel(&mut self, job: JobNumber, closes: bool) {
        if !self.is_closed(job) {
            self.cancelled.insert(job.0..job.0 + 1);
        }
        if closes {
            self.closed.insert(job.0..job.0 + 1);
            self.sealed.remove(job.0..job.0 + 1);
            self.schedules.remove(&job);
        }
    }

    pub(crate) fn seal(&mut self, job: JobNumber) {
        if !self.is_closed(job) {
            self.sealed.insert(job.0..job.0 + 1);
        }
    }

    pub(crate) fn advance_schedule(&mut self, job: JobNumber, schedule: JobSchedule) {
        if !self.is_closed(job) {
            self.schedules.entry(job).or_default().advance_to(schedule);
        }
    }

    pub(crate) fn get_priority(&self, job: JobNumber) -> Priority {
        self.schedules.get(&job).map(|schedule| schedule.priority).unwrap_or_default()
    }

    /// A cancellation ends a pause, so that the programs can end.
    pub(crate) fn is_paused(&self, job: JobNumber) -> bool {
        self.schedules.get(&job).is_some_and(|schedule| schedule.is_paused) && !self.is_cancelled(job)
    }

    /// Whether `transfer` waits for its job to be resumed. Results go home, and an attempt goes on so that it releases its locks.
    pub(crate) fn suspends(&self, transfer: &Transfer) -> bool {
        self.is_paused(transfer.program.job)
            && transfer.is_plain()
            && matches!(transfer.kind, TransferKind::Hop { .. } | TransferKind::Join { .. })
    }

    pub(crate) fn is_sealed(&self, job: JobNumber) -> bool {
        self.sealed.contains(&job.0)
    }

    pub(crate) fn is_cancelled(&self, job: JobNumber) -> bool {
        self.cancelled.contains(&job.0) || self.is_closed(job)
    }

    /// How much disk space the programs of `job` must leave.
    pub(crate) fn get_space_use(&self, job: JobNumber) -> SpaceUse {
        match (self.is_closed(job), self.cancelled.contains(&job.0)) {
            (true, _) => SpaceUse::Deletion,
            (false, true) => SpaceUse::Cancellation,
            (false, false) => SpaceUse::Programs,
        }
    }

    pub(crate) fn record_purge(&mut self, job: JobNumber) {
        self.cancelled.remove(job.0..job.0 + 1);
    }

    pub(crate) fn has_purge(&self, job: JobNumber) -> bool {
        self.is_closed(job) && !self.cancelled.contains(&job.0)
    }

    pub(crate) fn iter_purges(&self) -> impl Iterator<Item = Range<u64>> {
        self.closed.iter().flat_map(|closed| self.cancelled.gaps(closed))
    }

    pub(crate) fn is_closed(&self, job: JobNumber) -> bool {
        self.closed.contains(&job.0)
    }
}

impl Ledger {
    pub(crate) fn is_consumed(&self, id: TransferId) -> bool {
        self.consumed.get(&id.source).is_some_and(|sequences| sequences.contains(id.sequence))
    }

    /// Returns `false` if the transfer was already consumed.
    fn consume(&mut self, id: TransferId) -> bool {
        self.consumed.entry(id.source).or_default().insert(id.sequence)
    }

    /// Returns the sequence number.
    fn add_to_outbox(&mut self, destination: ShardId, transfer: Transfer) -> u64 {
        self.outbox.add_transfer(destination, transfer, self.incarnation.get_first_number())
    }

    /// Returns the programs of this home that are neither queued nor finished, without children.
    pub(crate) fn list_running_serials(&self) -> RangeSet<u64> {
        let mut serials: RangeSet<_> = self.finished_serials.gaps(&(0..self.next_serial)).collect();
        self.jobs.values().flat_map(|job| job.queued_serials.iter()).for_each(|range| serials.remove(range.clone()));
        self.forks.values().flat_map(JobForks::iter_parents).for_each(|(_, children)| serials.remove(children));
        serials
    }

    /// Counts the unfinished programs and children of `job` at this home.
    pub(crate) fn count_unfinished_programs(&self, job: JobNumber) -> u64 {
        let Some(HomeJob { progress, .. }) = self.jobs.get(&job) else { return 0 };
        let child_count = self.forks.get(&job).map_or(0, |forks| forks.unfinished_count);
        progress.launched_count - progress.finished_count() + child_count
    }

    /// Counts the unfinished programs of this home, without those of paused jobs.
    pub(crate) fn count_active_programs(&self) -> u64 {
        let jobs = self.jobs.iter().filter(|&(&job, _)| !self.job_flags.is_paused(job));
        jobs.map(|(_, job)| job.progress.launched_count - job.progress.finished_count()).sum()
    }

    pub(crate) fn has_data(&self) -> bool {
        self.next_serial > 0 || self.write_batch_count > 0 || !self.consumed.is_empty()
    }

    pub(crate) fn count_links(&self) -> u64 {
        self.link_counts.values().sum()
    }

    pub(crate) fn count_unacknowledged(&self) -> u64 {
        self.outbox.unacknowledged.len() as u64
    }
}

/// Names a log entry. Of two logs, the one with the greater last id is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub epoch: Epoch,
    pub index: u64,
}
