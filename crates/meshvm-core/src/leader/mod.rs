//! Everything volatile that only the leader of a shard does.
//!
//! A `Leader` exists from the moment that a replica has applied the first entry of its own epoch, and therefore
//! all entries of earlier epochs, until that epoch ends. Dropping it discards all uncommitted work; nothing in it
//! is needed for correctness.
//!
//! | Topic | Modules |
//! |---|---|
//! | A hop, in order | `inbox`, `executor`, `stop_record`, `proposals` and, once it is committed, `outbox` |
//! | What a stop may lack | `module_waits`, `remote_input`, `input_prefetch`; `retry` repeats their requests |
//! | Copies of partitions | `partition_cache` for local stops, `fetch` for a delegate |
//! | The custody chain | `rebuild` reads links, and `collector` deletes them |
//! | A job at its home | `launches`, `launcher`, `results`, `purge` |
//! | Atomic programs | `participant` and `waiters` at the data, `coordinator` at the home |
//! | Client requests | `requests`, `failure`, `reads`, `partition_list`, `imports`, `trace_requests` |
//! | Exports and backups | `cuts`, `before_images`, `backup` |
//! | The metadata shard | `catalog` |

mod atomic;
mod custody;
mod execution;
mod export;
mod failure;
mod jobs;
mod records;
mod requests;
mod retry;
mod tail;

use std::collections::VecDeque;
use std::time::Duration;

use meshvm_protocol::{Epoch, JobProgress, NodeId, RequestError, Response, ShardId};
use meshvm_vm::State;

use self::atomic::{Coordinator, Release, Waiters, load_locks};
pub(crate) use self::custody::FinishedPrograms;
use self::custody::{Inbox, Outbox, Rebuilder, Sweep};
pub(crate) use self::execution::read_input_part;
use self::execution::{Executor, Fetches, InputPrefetcher, ModuleWaits, RemoteInputs};
pub(crate) use self::jobs::read_last_job;
use self::jobs::{Launcher, Purges, ResultReaders};
use self::records::{BlockedReads, Imports};
use self::tail::{Completion, Cuts, Inbound, Proposals};
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::locks::LockTable;
use crate::raft::Group;
use crate::state::{Applied, Command, JobFlags, Shard};
use crate::store::Memtable;
use crate::token::{FencingToken, TransferKind, hash_state};
use crate::wire::{Acknowledgement, Body, CustodyMessage, FetchMessage, PayloadId};

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Leader {
    shard: ShardId,
    pub epoch: Epoch,
    pub start_time: Timestamp,
    inbox: Inbox,
    executor: Executor,
    module_waits: ModuleWaits,
    fetches: Fetches,
    proposals: Proposals,
    outbox: Outbox,
    rebuilder: Rebuilder,
    launcher: Launcher,
    remote_inputs: RemoteInputs,
    prefetcher: InputPrefetcher,
    result_readers: ResultReaders,
    locks: LockTable,
    waiters: Waiters,
    /// The ends of attempts that this shard has learned of, and not yet proposed.
    releases: VecDeque<Release>,
    blocked_reads: BlockedReads,
    coordinator: Coordinator,
    cuts: Cuts,
    imports: Imports,
    /// Includes the uncommitted tail.
    job_flags: JobFlags,
    purges: Purges,
    sweep: Sweep,
    next_disk_probe: Timestamp,
    /// Reused for encoding each command's writes.
    write_buffer: Vec<u8>,
}

impl Leader {
    pub(crate) fn new(shard: &Shard, epoch: Epoch, context: &mut Context) -> Result<Self> {
        tracing::info!(shard = %shard.id, %epoch, "leading");
        context.counters.leaderships_gained += 1;
        context.routes.learn_leader(shard.id, epoch, context.node, &context.map);
        Ok(Self {
            shard: shard.id,
            epoch,
            start_time: context.now,
            inbox: Inbox::default(),
            executor: Executor::default(),
            module_waits: ModuleWaits::default(),
            fetches: Fetches::default(),
            proposals: Proposals::default(),
            outbox: Outbox::revive(shard, epoch, context),
            rebuilder: Rebuilder::new(shard.id),
            remote_inputs: RemoteInputs::default(),
            prefetcher: InputPrefetcher::default(),
            launcher: Launcher::new(shard),
            result_readers: ResultReaders::default(),
            locks: load_locks(shard, context)?,
            waiters: Waiters::default(),
            releases: VecDeque::new(),
            blocked_reads: BlockedReads::default(),
            coordinator: Coordinator::load(shard)?,
            imports: Imports::default(),
            cuts: Cuts::load(shard, context.now)?,
            job_flags: shard.ledger.job_flags.clone(),
            purges: Purges::default(),
            sweep: Sweep::new(shard),
            next_disk_probe: context.now,
            write_buffer: Vec::new(),
        })
    }

    /// Tells the clients and custodians that wait for this leader to look for its successor.
    pub(crate) fn resign(self, successor: Option<NodeId>, context: &mut Context) {
        tracing::info!(shard = %self.shard, epoch = %self.epoch, "no longer leading");
        let mut requests: Vec<_> =
            self.result_readers.into_requests().chain(self.blocked_reads.into_requests()).collect();
        requests.extend(self.imports.into_requests());
        for completion in self.proposals.into_completions() {
            match completion {
                Completion::Respond(request, _)
                | Completion::RespondWithProgress(request, _)
                | Completion::Launch { request, .. } => requests.push(request),
                Completion::Stop(_) | Completion::Result(_) | Completion::Decision(_) => {
                    context.counters.fenced_stops += 1
                }
                Completion::Nothing | Completion::Wound(_) | Completion::NotCommitted(..) | Completion::Release(_) => {}
            }
        }
        for request in requests {
            context.refuse(request, RequestError::NotLeader { shard: self.shard, leader: successor });
        }
        for holder in self.inbox.list_holders() {
            context.send(holder, Body::Redirect { shard: self.shard, epoch: self.epoch, leader: None });
        }
    }

    pub(crate) fn is_drained(&self) -> bool {
        self.proposals.is_empty()
    }

    pub(crate) fn has_runnable_stops(&self, context: &Context) -> bool {
        self.inbox.count_runnable() > 0 || self.executor.find_resumable_stop(context).is_some()
    }

    pub(crate) fn count_waiting_tokens(&self) -> usize {
        self.inbox.count_waiting_tokens()
    }

    /// The transfers that this shard has admitted or offered, and that are not acknowledged yet.
    pub(crate) fn count_transfers(&self) -> usize {
        self.inbox.len() + self.outbox.len()
    }

    pub(crate) fn count_blocked_stops(&self) -> u64 {
        self.waiters.len() as u64
    }

    pub(crate) fn count_stored_cuts(&self) -> u64 {
        self.cuts.count_stored() as u64
    }

    pub(crate) fn needs_tick(&self) -> bool {
        self.outbox.needs_tick()
            || self.cuts.count_stored() > 0
            || self.inbox.needs_tick()
            || self.executor.needs_tick()
            || self.module_waits.needs_tick()
            || self.rebuilder.needs_tick()
            || self.remote_inputs.needs_tick()
            || self.blocked_reads.needs_tick()
            || self.imports.needs_tick()
            || self.waiters.needs_tick()
            || self.launcher.queued_count() > 0
            || !self.result_readers.is_empty()
    }

    pub(crate) fn handle_message(
        &mut self,
        sender: NodeId,
        message: CustodyMessage,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        match message {
            CustodyMessage::Offer(token, state) => {
                if check_epoch(&[token], sender, context) {
                    self.handle_offer(token, Some(state), sender, shard, context);
                }
            }
            CustodyMessage::SampleRequest { partition, reply_to } => {
                self.serve_sample(&partition, sender, reply_to, shard, context)?;
            }
            CustodyMessage::Sample(queue, records) => self.prefetcher.store_sample(queue, *records),
            CustodyMessage::Probe(tokens) => {
                if check_epoch(&tokens, sender, context) {
                    tokens.into_iter().for_each(|token| self.handle_offer(token, None, sender, shard, context));
                }
            }
            CustodyMessage::FetchRequest { token, partition, bytes_max } => {
                if check_epoch(&[token], sender, context) {
                    self.serve_fetch(token, &partition, bytes_max, sender, shard, context)?;
                }
            }
            CustodyMessage::FetchedStop(fetched) => {
                let token = fetched.token;
                if check_epoch(&[token], sender, context)
                    && !self.commit_fetched_stop(*fetched, sender, shard, context)?
                {
                    context
                        .send(sender, Body::Fetch { shard: shard.id, id: token.id, message: FetchMessage::Conflict });
                }
            }
            CustodyMessage::PayloadResponse { payload: PayloadId::JobDefinition(job), data } => {
                self.handle_job_definition(job, &data, context);
            }
            CustodyMessage::PayloadResponse {
                payload: PayloadId::InputPart { home, serial, range, input_hash },
                data,
            } => {
                self.handle_input_part(home, serial, range, input_hash, data);
            }
            CustodyMessage::PayloadResponse { payload, data } => {
                if let Some((key, state)) = self.rebuilder.handle_payload(payload, data, context) {
                    self.outbox.resend_state(key, Some(state), context);
                }
            }
            CustodyMessage::DropLink(link) => self.collect_superseded(link, shard, context)?,
            CustodyMessage::AttemptQuery { attempt, wounds, reply_to } => {
                self.handle_attempt_query(attempt, wounds, reply_to, shard, context)?;
            }
            CustodyMessage::AttemptAborted(attempt) => self.handle_aborted_attempt(attempt, context),
            CustodyMessage::CommitQuery { query, reply_to } => {
                self.handle_commit_query(query, reply_to, shard, context)?
            }
            CustodyMessage::NotCommitted(query) => self.blocked_reads.unblock_reads(query, self.epoch),
        }
        Ok(())
    }

    fn handle_offer(
        &mut self,
        token: FencingToken,
        state: Option<State>,
        holder: NodeId,
        shard: &Shard,
        context: &mut Context,
    ) {
        self.advance_cut_clock(token.transfer.clock, context);
        if shard.ledger.is_obsolete(&token) {
            context.counters.duplicate_offers += 1;
            self.acknowledge_inbound(Inbound { id: token.id, holder }, context);
        } else if let TransferKind::Decision { commits } = token.transfer.kind {
            if !self.inbox.is_admitted(token.id) {
                self.inbox.admit_without_state(token, holder);
                let (attempt, inbound) = (token.transfer.get_attempt_id(), Some(Inbound { id: token.id, holder }));
                let commit_clock = commits.then_some(token.transfer.clock);
                self.releases.push_back(Release { attempt, commit_clock, inbound });
            }
        } else if state.as_ref().is_some_and(|state| hash_state(state) != token.transfer.state_hash) {
            context.counters.fenced_states += 1;
        } else {
            let attempt = token.transfer.get_attempt_id();
            let blocks_others = attempt.is_atomic() || self.waiters.get_owner(attempt).is_some();
            self.inbox.admit(token, state, holder, blocks_others, context);
        }
    }

    pub(crate) fn handle_state_request(&mut self, destination: ShardId, sequence: u64, context: &mut Context) {
        if !self.outbox.resend_state((destination, sequence), None, context) {
            self.rebuilder.enqueue((destination, sequence));
        }
    }

    pub(crate) fn handle_acknowledgement(&mut self, acknowledgement: Acknowledgement, context: &mut Context) {
        if let Some(transfer) =
            self.outbox.acknowledge((acknowledgement.destination, acknowledgement.id.sequence), context)
        {
            self.rebuilder.cancel(&transfer);
            self.prefetcher.cancel(transfer.program);
        }
    }

    pub(crate) fn handle_route_changes(&mut self, destinations: &[ShardId], context: &mut Context) {
        self.outbox.probe_destinations(destinations, context);
        self.remote_inputs.repeat_requests(destinations, self.shard, context);
        self.outbox.tick(context);
    }

    /// Wakes the stops whose locks are released and starts queued launches. Returns whether it started any.
    pub(crate) fn start_programs(&mut self, shard: &Shard, context: &mut Context) -> Result<bool> {
        self.release_locks(shard, context)?;
        self.launcher.start_programs(shard, &mut self.inbox, context)
    }

    /// Uses the memory that this step has freed, and appends the batches that are due to the log.
    pub(crate) fn finish_step(&mut self, group: &mut Group, context: &mut Context) {
        self.request_states(context);
        self.rebuilder.start_queued(&self.outbox, context);
        if let Some(transfers) = self.outbox.take_acknowledgements(self.proposals.is_next_batch_due(), context.now) {
            self.proposals.open_batch().add(&Command::Acknowledge(transfers), Completion::Nothing);
        }
        while group.can_propose() && self.proposals.is_next_batch_due() {
            self.proposals.propose_next(self.epoch, |entry| {
                context.counters.entries_proposed += 1;
                context.counters.entry_bytes_proposed += entry.len() as u64;
                group.propose(entry)
            });
        }
    }

    /// Acts on an entry that this leader proposed and `shard` has just applied. Only now may anything that
    /// depends on the entry leave the shard.
    pub(crate) fn complete_entry(
        &mut self,
        outcomes: Vec<Applied>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let batch = self.proposals.take_applied(shard.applied.index);
        assert_eq!(batch.completions.len(), outcomes.len(), "commands in entry {:?}", shard.applied);
        for pair in batch.completions.into_iter().zip(outcomes) {
            match pair {
                (Completion::Nothing, _) => {}
                (Completion::Respond(request, response), _) => context.respond(request, response),
                (Completion::RespondWithProgress(request, job), _) => {
                    let progress =
                        JobProgress { lock_waits: self.list_lock_waits(job), ..shard.ledger.get_progress(job) };
                    context.respond(request, Response::JobProgress(progress));
                }
                (Completion::Launch { request, job, packed_inputs, new_count }, Applied::Launch { first_serial }) => {
                    context.counters.programs_launched += packed_inputs.len() as u64;
                    let sync_time = context.log.0.borrow().get_last_sync_time();
                    context.respond(request, Response::Launched { new_count, sync_time });
                    self.launcher.enqueue(job, first_serial, packed_inputs, context);
                }
                (Completion::Stop(stop), Applied::Stop { sequence }) => {
                    self.complete_stop(stop, sequence, shard.applied.index, context)
                }
                (Completion::Result(inbound), outcome) => {
                    context.counters.results_committed += u64::from(outcome != Applied::Fenced);
                    self.acknowledge_inbound(inbound, context);
                }
                (Completion::NotCommitted(query, reply_to), Applied::Other) => {
                    context.send_to_leader(reply_to, CustodyMessage::NotCommitted(query))
                }
                (Completion::Wound(attempt), Applied::Other) => self.complete_wound(attempt, context),
                (Completion::Decision(decision), Applied::Decision { sequences }) => {
                    self.complete_decision(decision, sequences, shard, context);
                }
                (Completion::Release(inbound), Applied::Other) => self.acknowledge_inbound(inbound, context),
                // Later stops may have read this command's writes, so the leader cannot continue.
                (_, outcome) => panic!("entry {:?} of shard {} has the outcome {outcome:?}", shard.applied, shard.id),
            }
        }
        self.result_readers.answer_due(shard, context)
    }

    pub(crate) fn tick(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        self.inbox.expire_requests(context.now);
        self.fetches.expire(context.now);
        self.request_modules(context);
        self.resume_postponed_stop(context);
        self.tick_waiters(context);
        self.tick_cuts(shard, context)?;
        self.tick_blocked_reads(context);
        self.outbox.tick(context);
        self.rebuilder.tick(context);
        self.tick_remote_inputs(shard, context);
        self.prefetcher.expire_samples(context.now);
        self.sweep_links(shard, context)?;
        // A leader resigns when its followers commit what its disk does not sync. Without an entry it never would.
        if context.memory.must_await_checkpoint() && self.proposals.is_empty() && context.now >= self.next_disk_probe {
            self.next_disk_probe = context.now + DISK_PROBE_INTERVAL;
            self.proposals.add_writes(Memtable::default(), Completion::Nothing, context);
        }
        self.result_readers.answer_due(shard, context)
    }
}

/// The data node's fence. Returns whether `tokens`, which share their source and epoch, come from the latest known
/// leader of that source. If not, the sender is a zombie, and it is told so.
fn check_epoch(tokens: &[FencingToken], sender: NodeId, context: &mut Context) -> bool {
    let Some(&FencingToken { id, source_epoch, custodian, .. }) =
        tokens.first().filter(|token| context.has_shard(token.id.source))
    else {
        return false;
    };
    let known = context.routes.get(id.source, &context.map);
    if source_epoch < known.epoch {
        context.counters.fenced_offers += tokens.len() as u64;
        context.send(sender, Body::Redirect { shard: id.source, epoch: known.epoch, leader: Some(known.leader) });
        return false;
    }
    if source_epoch > known.epoch {
        context.routes.learn_leader(id.source, source_epoch, custodian, &context.map);
    }
    true
}
