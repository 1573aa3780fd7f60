//! A leader's uncommitted tail, and the only way to add to it.
//!
//! Every write goes through [`Tail::propose`], which runs all hooks in order: it advances the cut clock, logs the
//! before-images that open cuts lack, outdates the copies of the written partitions, adds the writes to the history,
//! and makes them visible to later commands.

mod before_images;
mod completion;
mod cuts;
mod feeds;
mod history;
mod installed_files;
mod job_images;
mod partition_cache;
mod proposals;
mod recent_writes;
mod restores;
mod versions;
mod watches;
mod write_prefetch;

use std::time::Duration;

use meshvm_protocol::{CUT_COPY_BYTES_MAX, Epoch, NodeId, REPLACED_BYTES_MAX, Response, ShardId};

pub(crate) use self::before_images::{CutValue, read_cut_page, scan_cut};
pub(crate) use self::completion::{Completion, DecisionCompletion, Inbound, StopCompletion, Successor};
pub(crate) use self::cuts::Cuts;
use self::feeds::FeedClock;
pub(crate) use self::feeds::{FeedSnapshot, ShardFeed, ShardFeeds, SnapshotPhase};
use self::history::{HistoryItem, HistoryRecorder};
pub(crate) use self::history::{Writer, read_span};
pub(crate) use self::job_images::{
    UnfinishedProgram, describe_transfer, is_running_transfer, list_logged_transfers, read_launch,
    read_unfinished_program,
};
use self::proposals::Proposals;
pub(crate) use self::recent_writes::BatchVersion;
pub(crate) use self::restores::{ResumedJobs, StoredRestore, refuse_during_restore};
use self::versions::Versions;
use self::watches::Watches;
pub(crate) use self::write_prefetch::WritePrefetch;
use crate::context::{Context, EntryAdmission};
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::{NEXT_TICK, RequestId, Timestamp};
use crate::leader::failure::Failure;
use crate::locks::FOOTPRINT_BYTES_MAX;
use crate::raft::Group;
use crate::state::{Command, EntryBuilder, EntryId, JobFlags, Shard};
use crate::store::{Key, LinkId, Memtable, Slice, TableReader, encode_writes};
use crate::wire::Body;

/// The largest entry commits an atomic program. It has the writes, their copy and the old values in the history, and the
/// patched before-images. Without compression, a plain stop with a long partition name has a little more.
const ENTRY_BYTES_MAX: usize = 128 << 20;
const _: () = assert!(2 * FOOTPRINT_BYTES_MAX + REPLACED_BYTES_MAX + CUT_COPY_BYTES_MAX < ENTRY_BYTES_MAX);
/// The capacity that `Tail::write_buffer` keeps between steps.
const WRITE_BUFFER_BYTES_MAX: usize = 1 << 20;
/// Keeps the entry of a request well below `ENTRY_BYTES_MAX`.
pub(crate) const REQUEST_BYTES_MAX: usize = 24 << 20;
/// The memory that a pending request takes beyond its data.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 256;
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// What accompanies a command into the tail.
#[derive(Default)]
pub(crate) struct Proposal {
    pub writes: Memtable,
    /// For the commit of an atomic program, the cut clock at which its home decided it.
    pub decision_clock: Option<u32>,
    pub completion: Completion,
    /// Held until the command is committed.
    pub reservation: Option<Reservation>,
}

pub(crate) struct Tail {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub watches: Watches,
    pub versions: Versions,
    pub resumed_jobs: ResumedJobs,
    pub feed_clock: FeedClock,
    proposals: Proposals,
    cuts: Cuts,
    history: HistoryRecorder,
    feeds: ShardFeeds,
    job_flags: JobFlags,
    next_disk_probe: Timestamp,
    /// Reused for encoding each command's writes.
    write_buffer: Vec<u8>,
}

impl Tail {
    pub(crate) fn new(shard: &Shard, epoch: Epoch, now: Timestamp) -> Result<Self> {
        let feeds = ShardFeeds::read(&shard.table.read())?;
        Ok(Self {
            shard: shard.id,
            epoch,
            watches: Watches::default(),
            versions: Versions::new(epoch),
            resumed_jobs: ResumedJobs::load(shard)?,
            proposals: Proposals::default(),
            cuts: Cuts::load(shard, now)?,
            history: HistoryRecorder::new(shard),
            feed_clock: FeedClock::new(&feeds, now),
            feeds,
            job_flags: shard.ledger.job_flags.clone(),
            next_disk_probe: now,
            write_buffer: Vec::new(),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.proposals.is_empty()
    }

    pub(crate) fn get_cuts(&self) -> &Cuts {
        &self.cuts
    }

    pub(crate) fn get_job_flags(&self) -> &JobFlags {
        &self.job_flags
    }

    /// Reads the shard as it will be once every command is applied.
    pub(crate) fn read<'a>(&'a self, shard: &'a Shard) -> TableReader<'a> {
        self.proposals.read(shard)
    }

    /// Like `read`, for a stop that accesses only the partition with `prefix` and may scan `scanned_bytes` of it.
    pub(crate) fn read_partition<'a>(
        &'a mut self,
        prefix: &Key,
        scanned_bytes: usize,
        shard: &'a Shard,
        context: &Context,
    ) -> Result<TableReader<'a>> {
        self.proposals.read_partition(prefix, scanned_bytes, shard, context)
    }

    /// Adds the command that `build_command` makes of the encoded writes of `proposal`.
    ///
    /// The before-images go into one command. So a caller whose writes can be large logs them in parts first, with
    /// `preserve_records` or `preserve_catalog`.
    #[inline]
    pub(crate) fn propose<'a>(
        &'a mut self,
        proposal: Proposal,
        shard: &Shard,
        context: &mut Context,
        build_command: impl FnOnce(&mut EntryBuilder, Slice<'a>) -> Command<'a>,
    ) -> Result<()> {
        let writer = match &proposal.completion {
            Completion::Stop(stop) => Writer::Program(stop.outbound.program),
            _ => Writer::Other,
        };
        self.propose_as(writer, proposal, shard, context, build_command)
    }

    /// Like `propose`, for a command whose completion does not name its `writer`.
    #[inline]
    pub(crate) fn propose_as<'a>(
        &'a mut self,
        writer: Writer<'_>,
        proposal: Proposal,
        shard: &Shard,
        context: &mut Context,
        build_command: impl FnOnce(&mut EntryBuilder, Slice<'a>) -> Command<'a>,
    ) -> Result<()> {
        if let Some(inbound) = proposal.completion.get_inbound() {
            self.advance_cut_clock(inbound.transfer.clock, context);
            self.log_cut_transfer(inbound, context);
        }
        if self.cuts.has_open_cuts() {
            let keys = proposal.writes.iter_from(&[]).map(|(key, _)| key);
            self.log_record_images(keys, proposal.decision_clock, usize::MAX, shard, context)?;
            if let Some(program) = proposal.completion.get_home_program() {
                self.log_program_images(program, shard, context)?;
            }
            self.log_launch_images(&proposal.writes, context);
            self.log_value_images(&proposal.writes, usize::MAX, shard, context)?;
        }
        self.watches.record_writes(&proposal.writes);
        self.watches.imports.record_writes(&proposal.writes, shard.applied.index);
        self.versions.record_writes(&proposal.writes, context);
        let history = self.build_history_items(writer, &proposal, shard, context)?;
        self.append_with_history(proposal, history, context, build_command);
        Ok(())
    }

    /// Follows `propose` with a command that has omitted its write of `key`. The entry then ends with one write of that key, for
    /// all such commands in it.
    pub(crate) fn defer_write(&mut self, key: Key, value_bytes: usize) {
        self.proposals.defer_write(key, value_bytes);
    }

    /// Skips the hooks. Only the hooks' own writes may.
    #[inline]
    fn append_command<'a>(
        &'a mut self,
        proposal: Proposal,
        context: &Context,
        build_command: impl FnOnce(&mut EntryBuilder, Slice<'a>) -> Command<'a>,
    ) {
        self.append_with_history(proposal, None, context, build_command);
    }

    #[inline]
    fn append_with_history<'a>(
        &'a mut self,
        Proposal { writes, completion, mut reservation, .. }: Proposal,
        history: impl IntoIterator<Item = HistoryItem>,
        context: &Context,
        build_command: impl FnOnce(&mut EntryBuilder, Slice<'a>) -> Command<'a>,
    ) {
        let batch = self.proposals.open_batch();
        for item in history {
            reservation.iter_mut().for_each(|reservation| reservation.grow(item.encoded.len()));
            batch.add_history(item);
        }
        batch.reservations.extend(reservation);
        let command = build_command(&mut batch.entry, encode_writes(&writes, &mut self.write_buffer));
        batch.add(&command, completion);
        self.proposals.expose_writes(writes, context);
    }

    pub(crate) fn propose_writes(&mut self, proposal: Proposal, shard: &Shard, context: &mut Context) -> Result<()> {
        self.propose(proposal, shard, context, |_, writes| Command::Write(writes))
    }

    /// Sends `response` once `writes` are committed.
    pub(crate) fn write_and_respond(
        &mut self,
        writes: Memtable,
        id: RequestId,
        response: Response,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let reservation =
            Some(context.memory.uncommitted_requests.reserve(REQUEST_OVERHEAD_BYTES + 2 * writes.memory_bytes()));
        let completion = Completion::Respond(id, response);
        self.propose_writes(Proposal { writes, completion, reservation, decision_clock: None }, shard, context)
    }

    /// Sends `response` once the tail is committed up to here.
    pub(crate) fn respond_after_commit(
        &mut self,
        id: RequestId,
        response: Response,
        response_bytes: usize,
        context: &Context,
    ) {
        self.complete_after_commit(Completion::Respond(id, response), response_bytes, context);
    }

    /// The same for a message to `node`.
    pub(crate) fn send_after_commit(&mut self, node: NodeId, body: Body, context: &Context) {
        let bytes = body.estimate_bytes();
        self.complete_after_commit(Completion::Send(node, Box::new(body)), bytes, context);
    }

    fn complete_after_commit(&mut self, completion: Completion, bytes: usize, context: &Context) {
        let reservation = Some(context.memory.uncommitted_requests.reserve(REQUEST_OVERHEAD_BYTES + bytes));
        let proposal = Proposal { completion, reservation, ..Proposal::default() };
        self.append_command(proposal, context, |_, writes| Command::Write(writes));
    }

    /// Refuses the request `id`, unless `failure` is fatal.
    pub(crate) fn report_failure(&mut self, id: RequestId, failure: Failure, context: &mut Context) -> Result<()> {
        match failure {
            Failure::Immediate(error) => context.refuse(id, error),
            Failure::Confirmed(error) => self.respond_after_commit(id, Response::Error(error), 0, context),
            Failure::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    /// Runs `completion` once a quorum has confirmed this leader and its tail.
    pub(crate) fn confirm_leadership(&mut self, completion: Completion, context: &Context) {
        self.append_command(Proposal { completion, ..Proposal::default() }, context, |_, writes| {
            Command::Write(writes)
        });
    }

    /// Adds a command that has no writes, and needs no before-image.
    pub(crate) fn update_ledger(&mut self, command: &Command<'_>, completion: Completion) {
        match *command {
            Command::CancelJob { job, closes } => self.job_flags.cancel(job, closes),
            Command::SealJob(job) => self.job_flags.seal(job),
            Command::ScheduleJob(job, schedule) => self.job_flags.advance_schedule(job, schedule),
            Command::PurgeJob(job) => self.job_flags.record_purge(job),
            _ => {}
        }
        self.proposals.open_batch().add(command, completion);
    }

    /// Deletes `links`, each of which must be applied and not collected.
    pub(crate) fn collect_links(&mut self, links: Vec<LinkId>) {
        let batch = self.proposals.open_batch();
        batch.collected_links.extend(&links);
        batch.add(&Command::CollectLinks(links), Completion::Nothing);
    }

    /// Whether a command of the tail deletes `link`.
    pub(crate) fn is_collected(&self, link: LinkId) -> bool {
        self.proposals.is_collected(link)
    }

    pub(crate) fn set_committed_index(&mut self, index: u64) {
        self.proposals.committed_index = index;
    }

    pub(crate) fn is_next_batch_due(&self) -> bool {
        self.proposals.is_next_batch_due()
    }

    /// Appends the batches that are due to the log.
    pub(crate) fn flush_batches(&mut self, group: &mut Group, context: &mut Context) {
        self.write_buffer.clear();
        self.write_buffer.shrink_to(WRITE_BUFFER_BYTES_MAX);
        if context.space.is_paused(self.shard) {
            context.record_follower_progress(self.shard, group.find_lowest_match(), group.entries().applied_index());
        }
        while context.router.may_propose() && group.can_propose() && self.proposals.is_next_batch_due() {
            let byte_count = self.proposals.measure_next_batch();
            match context.admit_entries(byte_count as u64, || true) {
                EntryAdmission::Admitted => {}
                EntryAdmission::AwaitsCheckpoint => return,
                EntryAdmission::Refused => {
                    // That discards the tail, so the entry keeps no deletion waiting.
                    tracing::warn!(shard = %self.shard, "resigning: the disk has no room for {byte_count} bytes");
                    return group.observe_epoch(Epoch(self.epoch.0 + 1));
                }
            }
            self.proposals.propose_next(self.epoch, context.now, |(entry, blocks)| {
                debug_assert!(entry.len() <= ENTRY_BYTES_MAX, "an entry has {} bytes", entry.len());
                let bytes_max = context.config.entry_bytes_max;
                if entry.len() > bytes_max {
                    // Later commands depend on the entry, so the leader resigns, which discards the whole tail.
                    tracing::error!(shard = %self.shard, "resigning: an entry of {} bytes exceeds {bytes_max}", entry.len());
                    group.observe_epoch(Epoch(self.epoch.0 + 1));
                    return u64::MAX;
                }
                context.counters.entries_proposed += 1;
                context.counters.entry_bytes_proposed += entry.len() as u64;
                let index = group.propose(entry);
                group.entries_mut().keep_proposed_blocks(EntryId { epoch: self.epoch, index }, blocks);
                index
            });
        }
    }

    /// Removes the applied entry `index`, and returns the completions and the reservations of its commands.
    pub(crate) fn take_applied(&mut self, index: u64, context: &mut Context) -> (Vec<Completion>, Vec<Reservation>) {
        let batch = self.proposals.take_applied(index);
        context.distributions.commit_duration.record_duration(context.now - batch.proposed_at);
        (batch.completions, batch.reservations)
    }

    pub(crate) fn into_completions(self) -> impl Iterator<Item = Completion> {
        self.proposals.into_completions()
    }

    pub(crate) fn get_deadline(&self, context: &Context) -> Option<Timestamp> {
        if self.cuts.count_stored() > 0 {
            return Some(NEXT_TICK);
        }
        is_waiting_for_disk(context).then_some(self.next_disk_probe)
    }

    pub(crate) fn handle_timeouts(&mut self, shard: &Shard, context: &Context) -> Result<()> {
        // A leader resigns when its followers commit what its disk does not sync. Without an entry it never would.
        if is_waiting_for_disk(context) && self.is_empty() && context.now >= self.next_disk_probe {
            self.next_disk_probe = context.now + DISK_PROBE_INTERVAL;
            self.confirm_leadership(Completion::Nothing, context);
        }
        self.expire_cuts(shard, context)
    }
}

/// Whether work on this node may be waiting for its disk, without an entry in any log.
fn is_waiting_for_disk(context: &Context) -> bool {
    context.memory.must_await_checkpoint()
        || context.disk.has_load_wait()
        || context.disk.get_sync_delay(context.now) > crate::wire::STALL_TIMEOUT
}
