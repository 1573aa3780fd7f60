//! Everything volatile that only the leader of a shard does.
//!
//! A `Leader` exists from the moment that a replica has applied the first entry of its own epoch, and therefore
//! all entries of earlier epochs, until that epoch ends. Dropping it discards all uncommitted work; nothing in it
//! is needed for correctness.
//!
//! `Leader` only dispatches. Each subsystem owns its state, and imports only from the rows above its own.
//!
//! | Module | Job |
//! |---|---|
//! | `failure` | The ways to refuse a request |
//! | `finished_programs`, `services` | What the leaders of one node share |
//! | `payloads` | Requests modules, inputs and links from other shards, with retries |
//! | `tail` | Uncommitted commands, and the one write path |
//! | `custody` | Inbox, outbox, rebuilds and the collection of links |
//! | `children` | Parks the parents of `map_parallel`, and joins them with the results of their children |
//! | `atomic` | Locks at the data, and decisions at the home |
//! | `delegation` | Assigns delegates to hot partitions, and commits their stops |
//! | `execution` | Runs stops, and requests the modules and inputs that they lack |
//! | `history` | Reads, undoes, restores and purges the changes of jobs |
//! | `jobs` | Launches, results, traces, purges and the catalog |
//! | `records` | Clients' reads and imports |
//! | `operations` | Locations, and the records of persisted operations |
//! | `export` | Cuts, backups and restores |
//! | `feeds` | Change feeds: their table, reads, snapshots and retention |
//! | `messages`, `requests` | Dispatch |

mod atomic;
mod children;
mod custody;
mod delegation;
mod execution;
mod export;
mod failure;
mod feeds;
mod finished_programs;
mod history;
mod jobs;
mod messages;
mod operations;
mod payloads;
mod records;
mod requests;
mod services;
mod tail;

use bytes::Bytes;
use meshvm_protocol::{
    Epoch, FeedUsage, JobNumber, JobProgress, JobResponse, NodeId, Priority, RecordResponse, RequestError, Response,
};

use self::atomic::{Coordinator, Participant};
use self::children::Joins;
use self::custody::{Custody, LinkCollector};
use self::delegation::{Delegation, DelegationServer};
pub(crate) use self::execution::read_input_part;
use self::execution::{Executor, RemoteInputs, StartableStop, StopRunner};
use self::export::{CutRequests, TransferRequests};
use self::feeds::{FeedMaintenance, FeedWaiters};
use self::history::Undos;
pub(crate) use self::jobs::read_last_job;
use self::jobs::{Calls, DelayMonitor, Launcher, Purger, ResultReaders};
pub(crate) use self::operations::end_recovered_operations;
use self::payloads::PayloadRequests;
use self::records::{Imports, Reads};
pub(crate) use self::services::LeaderServices;
use self::tail::{Completion, StoredRestore, Tail};
use crate::context::Context;
use crate::error::Result;
use crate::flow::TaskId;
use crate::io::{LoadSequence, Timestamp, find_earliest};
use crate::placement::encode_records;
use crate::raft::Group;
use crate::state::{Applied, Shard};
use crate::stop::{PageRequest, StopTask, TaskResult};
use crate::store::RecordPage;
use crate::wire::{Body, CustodyMessage, PayloadId};

pub(crate) struct Leader {
    start_time: Timestamp,
    /// Of the last `CatalogRequest::MeasureJobAges`, or else `start_time`.
    last_age_measurement: Timestamp,
    payloads: PayloadRequests,
    tail: Tail,
    custody: Custody,
    collector: LinkCollector,
    participant: Participant,
    coordinator: Coordinator,
    executor: Executor,
    delegation: Delegation,
    launcher: Launcher,
    delay_monitor: DelayMonitor,
    joins: Joins,
    result_readers: ResultReaders,
    calls: Calls,
    purger: Purger,
    reads: Reads,
    imports: Imports,
    undos: Undos,
    cut_requests: CutRequests,
    transfer_requests: TransferRequests,
    feed_maintenance: FeedMaintenance,
    feed_waiters: FeedWaiters,
    operation_start_count: u64,
}

impl Leader {
    pub(crate) fn new(
        shard: &Shard,
        epoch: Epoch,
        services: &mut LeaderServices,
        context: &mut Context,
    ) -> Result<Self> {
        tracing::info!(shard = %shard.id, %epoch, "leading");
        context.counters.leaderships_gained += 1;
        context.routes.learn_leader(shard.id, epoch, context.node, &context.map);
        let mut tail = Tail::new(shard, epoch, context.now)?;
        feeds::replace_outdated_feeds(&mut tail, shard, context)?;
        Ok(Self {
            start_time: context.now,
            last_age_measurement: context.now,
            payloads: PayloadRequests::new(shard.id),
            tail,
            custody: Custody::revive(shard, epoch, services, context),
            collector: LinkCollector::new(shard),
            participant: Participant::load(services, shard, context)?,
            coordinator: Coordinator::load(shard)?,
            executor: Executor::new(shard, context),
            delegation: Delegation::default(),
            launcher: Launcher::new(shard, context.now)?,
            delay_monitor: DelayMonitor::default(),
            joins: Joins::new(shard),
            result_readers: ResultReaders::default(),
            calls: Calls::default(),
            purger: Purger::default(),
            reads: Reads::default(),
            imports: Imports::default(),
            undos: Undos::default(),
            cut_requests: CutRequests::default(),
            transfer_requests: TransferRequests::default(),
            feed_maintenance: FeedMaintenance::default(),
            feed_waiters: FeedWaiters::default(),
            operation_start_count: operations::count_initial_starts(shard)?,
        })
    }

    pub(crate) fn get_epoch(&self) -> Epoch {
        self.tail.epoch
    }

    /// Grows whenever an operation may need a new coordinator, and is 0 until one does.
    pub(crate) fn count_operation_starts(&self) -> u64 {
        self.operation_start_count
    }

    pub(crate) fn get_start_time(&self) -> Timestamp {
        self.start_time
    }

    pub(crate) fn get_remote_inputs(&mut self) -> &mut RemoteInputs {
        self.executor.get_remote_inputs()
    }

    pub(crate) fn is_drained(&self) -> bool {
        self.tail.is_empty()
    }

    pub(crate) fn has_runnable_stops(&self, shard: &Shard, context: &Context) -> bool {
        self.custody.inbox.has_runnable_stops(shard, context)
    }

    pub(crate) fn has_queued_stops(&self, priority: Priority, shard: &Shard) -> bool {
        self.custody.inbox.has_queued_stops(priority, shard)
    }

    /// Iterates over the long stops that a worker could run now, one for each job.
    pub(crate) fn iter_startable_stops(&self) -> impl Iterator<Item = StartableStop> {
        self.executor.long_stops.iter_startable_stops(&self.custody.inbox, |partition, time| {
            !self.imports.has_preceding_batch(partition, time, &self.tail)
        })
    }

    pub(crate) fn mark_task_expired(&mut self, task: TaskId) {
        self.executor.long_stops.mark_task_expired(task);
    }

    pub(crate) fn start_task(
        &mut self,
        job: JobNumber,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<StopTask>> {
        let may_protect = |partition, time| !self.imports.has_preceding_batch(partition, time, &self.tail);
        let stop = self.executor.long_stops.find_startable_stop(job, &self.custody.inbox, may_protect);
        self.borrow_runner(services).start_task(job, stop.expect("the job has a startable stop").index, shard, context)
    }

    /// Returns `None` for the task of an earlier leader.
    pub(crate) fn read_page(
        &self,
        request: PageRequest,
        shard: &Shard,
        context: &Context,
    ) -> Result<Option<RecordPage>> {
        let bytes_max = request.bytes_max.min(context.config.page_bytes_max);
        let read_page = || RecordPage::read(&self.tail.read(shard), request.first_key, bytes_max);
        self.tail.watches.has_task(request.task).then(read_page).transpose()
    }

    pub(crate) fn resume_loaded_stops(&mut self, finished_load: LoadSequence) {
        while let Some(arrival) = self.executor.disk_waits.pop_loaded(finished_load) {
            self.custody.inbox.enqueue_first(arrival);
        }
    }

    pub(crate) fn store_task_result(&mut self, result: TaskResult) {
        self.executor.long_stops.store_result(result);
    }

    pub(crate) fn count_waiting_tokens(&self) -> usize {
        self.custody.inbox.count_waiting_tokens()
    }

    /// The transfers that this shard has admitted or offered, and that are neither acknowledged nor suspended.
    pub(crate) fn count_transfers(&self) -> usize {
        self.custody.inbox.len() + self.custody.outbox.count_active()
    }

    pub(crate) fn count_blocked_stops(&self) -> u64 {
        self.participant.count_waiters() as u64
    }

    /// False if the answer would wait for the disk.
    pub(crate) fn has_incomplete_restore(&self, shard: &Shard) -> bool {
        let stored = shard.table.call_without_blocking(|| StoredRestore::read(&self.tail.read(shard)));
        matches!(stored, Ok(Ok(Some(stored))) if stored.is_incomplete_on(shard.id))
    }

    pub(crate) fn get_feed_usages(&self) -> &[FeedUsage] {
        &self.feed_maintenance.usages
    }

    pub(crate) fn has_feed_data(&self) -> bool {
        self.tail.get_feeds().has_data()
    }

    pub(crate) fn count_stored_cuts(&self) -> u64 {
        self.tail.get_cuts().count_stored() as u64
    }

    /// Proposes the workers' results, wakes what waited for released locks, and starts queued launches. Returns whether it
    /// started any, or has more parents to join.
    pub(crate) fn start_programs(
        &mut self,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        self.borrow_runner(services).finish_tasks(shard, context)?;
        self.borrow_runner(services).resume_cached_stops(context);
        let (predicted_parts, inbox) = (&services.runtime.predicted_parts, &mut self.custody.inbox);
        self.executor.get_remote_inputs().resume_predicted_stops(predicted_parts, inbox, &mut self.payloads);
        self.participant.release_locks(&mut self.tail, &mut self.custody.inbox, shard, context)?;
        self.imports.resume_imports(&mut self.participant, &mut self.tail, &mut self.custody.inbox, shard, context)?;
        self.undos.resume_requests(&mut self.participant, &mut self.tail, &mut self.custody.inbox, shard, context)?;
        self.cut_requests.resume_reads(&mut self.tail, shard, context)?;
        self.reads.resume_reads(&mut self.participant, &mut self.tail, &mut self.custody.inbox, shard, context)?;
        let has_more_joins = self.joins.join_parents(&mut self.tail, shard, context)?;
        Ok(self.launcher.start_programs(&mut self.tail, services, shard, &mut self.custody.inbox, context)?
            || has_more_joins)
    }

    pub(crate) fn borrow_runner<'a>(&'a mut self, services: &'a mut LeaderServices) -> StopRunner<'a> {
        let Self {
            executor, custody: Custody { inbox, .. }, delegation, participant, coordinator, payloads, tail, ..
        } = self;
        StopRunner {
            executor,
            inbox,
            hot_partitions: &mut delegation.hot_partitions,
            participant,
            coordinator,
            payloads,
            tail,
            services,
        }
    }

    fn borrow_delegation_server<'a>(&'a mut self, shard: &'a Shard) -> DelegationServer<'a> {
        let Self { delegation, tail, custody, participant, .. } = self;
        DelegationServer { delegation, tail, custody, locks: &participant.locks, shard }
    }

    pub(crate) fn issue_grants(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        self.borrow_delegation_server(shard).issue_grants(context)
    }

    pub(crate) fn has_hot_partition(&self) -> bool {
        self.delegation.hot_partitions.iter_queues().next().is_some()
    }

    pub(crate) fn awaits_batch(&self) -> bool {
        self.delegation.awaits_batch()
    }

    /// Uses the memory that this step has freed, and appends the batches that are due to the log.
    pub(crate) fn finish_step(&mut self, group: &mut Group, context: &mut Context) {
        self.tail.set_committed_index(group.entries().salvageable_index);
        self.participant.request_states(&mut self.custody.inbox, &self.tail, context);
        self.custody.finish_step(&mut self.tail, &mut self.payloads, context);
        self.tail.flush_batches(group, context);
    }

    /// Answers `RunAheadMessage::RecordsRequest`. The records include uncommitted writes, and only guide a prediction.
    pub(crate) fn encode_records(
        &mut self,
        prefix: &[u8],
        scanned_bytes: usize,
        shard: &Shard,
        context: &Context,
    ) -> Result<Option<Bytes>> {
        encode_records(&self.tail.read_partition(&prefix.into(), scanned_bytes, shard, context)?, prefix)
    }

    /// Tells the clients and custodians that wait for this leader to look for its successor.
    pub(crate) fn resign(self, successor: Option<NodeId>, context: &mut Context) {
        let (shard, epoch) = (self.tail.shard, self.tail.epoch);
        tracing::info!(%shard, %epoch, "no longer leading");
        let mut requests: Vec<_> = self.result_readers.into_requests().chain(self.reads.into_requests()).collect();
        requests.extend(self.imports.into_requests().chain(self.calls.into_requests()));
        requests.extend(self.undos.into_requests().chain(self.cut_requests.into_requests()));
        requests.extend(self.transfer_requests.into_requests().chain(self.feed_waiters.into_requests()));
        for completion in self.tail.into_completions() {
            match completion {
                Completion::Respond(request, _) | Completion::RespondWithProgress(request, _) => requests.push(request),
                Completion::Launch { request, .. } => requests.extend(request),
                Completion::Stop(_)
                | Completion::Result(..)
                | Completion::Decision(_)
                | Completion::Fork(..)
                | Completion::ChildResult(..) => context.counters.fenced_stops += 1,
                Completion::Nothing
                | Completion::Send(..)
                | Completion::CancelLaunches(_)
                | Completion::CancelChildren(_)
                | Completion::Wound(_)
                | Completion::NotCommitted(..)
                | Completion::Release(_) => {}
            }
        }
        for request in requests {
            context.refuse(request, RequestError::NotLeader { shard, leader: successor });
        }
        for holder in self.custody.inbox.list_holders() {
            context.send(holder, Body::Redirect { shard, epoch, leader: None });
        }
    }

    /// Acts on an entry that this leader proposed and `shard` has just applied. Only now may anything that
    /// depends on the entry leave the shard.
    pub(crate) fn complete_entry(
        &mut self,
        outcomes: Vec<Applied>,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let (completions, _reservations) = self.tail.take_applied(shard.applied.index, context);
        assert_eq!(completions.len(), outcomes.len(), "commands in entry {:?}", shard.applied);
        for pair in completions.into_iter().zip(outcomes) {
            match pair {
                (Completion::Nothing, _) => {}
                (Completion::Respond(request, mut response), _) => {
                    if let Response::Records(RecordResponse::BatchImported { receipt, .. }) = &mut response {
                        *receipt = shard.create_receipt(&context.receipt_key, context.founding);
                    }
                    context.respond(request, response)
                }
                (Completion::Send(node, body), _) => context.send(node, *body),
                (Completion::RespondWithProgress(request, job), _) => {
                    if shard.ledger.job_flags.is_paused(job) {
                        self.launcher.release_inputs(job);
                    }
                    let progress =
                        JobProgress { lock_waits: self.participant.list_lock_waits(job), ..shard.read_progress(job)? };
                    context.respond(request, Response::Jobs(JobResponse::JobProgress(progress)));
                }
                (Completion::Launch { request, job, packed_inputs, new_count }, Applied::Launch { first_serial }) => {
                    context.counters.programs_launched += packed_inputs.len() as u64;
                    let sync_time = context.disk.log.0.borrow().get_last_sync_time();
                    if let Some(request) = request {
                        let receipt = shard.create_receipt(&context.receipt_key, context.founding);
                        context
                            .respond(request, Response::Jobs(JobResponse::Launched { new_count, sync_time, receipt }));
                    }
                    self.launcher.enqueue(job, first_serial, packed_inputs, shard, context)?;
                }
                (Completion::Stop(stop), Applied::Stop { sequence }) => {
                    self.custody.complete_stop(stop, sequence, shard.applied.index, services, context)
                }
                (Completion::Result(inbound, _, end), outcome) => {
                    if outcome != Applied::Fenced {
                        end.record_commit(&mut context.counters, &mut context.distributions);
                    }
                    self.custody.acknowledge_inbound(inbound, context);
                }
                (Completion::Fork(inbound, parent), Applied::Other) => {
                    self.launcher.enqueue_children(parent, shard, context.now);
                    self.joins.enqueue_if_joinable(parent, shard);
                    self.custody.acknowledge_inbound(inbound, context);
                }
                (Completion::ChildResult(inbound, parent), Applied::Other) => {
                    self.joins.enqueue_if_joinable(parent, shard);
                    self.custody.acknowledge_inbound(inbound, context);
                }
                (Completion::CancelLaunches(count), Applied::Other) => {
                    self.launcher.is_cancelling = false;
                    context.counters.results_committed += count;
                    context.counters.programs_cancelled += count;
                }
                (Completion::CancelChildren(parent), Applied::Other) => {
                    self.launcher.is_cancelling = false;
                    self.joins.enqueue_if_joinable(parent, shard);
                }
                (Completion::NotCommitted(query, reply_to), Applied::Other) => {
                    context.send_to_leader(reply_to, CustodyMessage::NotCommitted(query))
                }
                (Completion::Wound(attempt), Applied::Other) => self.coordinator.complete_wound(attempt, context),
                (Completion::Decision(decision), Applied::Decision { sequences }) => {
                    self.coordinator.complete_decision(&decision, sequences, &mut self.custody, context);
                    self.launcher.finish_attempt(&decision, shard, context.now);
                }
                (Completion::Release(inbound), Applied::Other) => self.custody.acknowledge_inbound(inbound, context),
                // Later stops may have read this command's writes, so the leader cannot continue.
                (_, outcome) => panic!("entry {:?} of shard {} has the outcome {outcome:?}", shard.applied, shard.id),
            }
        }
        self.custody.confirm_delegated_stops(context);
        self.feed_waiters.answer_due(&mut self.tail, shard, context)?;
        self.calls.answer_due(shard, context)?;
        self.result_readers.answer_due(shard, context)
    }

    /// Returns when `handle_timeouts` and a step are due.
    pub(crate) fn get_deadline(&self, shard: &Shard, context: &Context) -> Option<Timestamp> {
        find_earliest([
            self.payloads.get_deadline(),
            self.tail.get_deadline(context),
            self.custody.get_deadline(),
            self.collector.get_deadline(shard),
            self.participant.get_deadline(),
            self.executor.get_deadline(),
            self.delegation.get_deadline(&self.tail),
            self.launcher.get_deadline(self.tail.get_job_flags()),
            self.delay_monitor.get_deadline(&self.custody.inbox, &self.launcher),
            self.joins.get_deadline(),
            self.result_readers.get_deadline(),
            self.calls.get_deadline(),
            self.reads.get_deadline(),
            self.imports.get_deadline(),
            self.undos.get_deadline(),
            self.cut_requests.get_deadline(),
            self.transfer_requests.get_deadline(),
            self.feed_maintenance.get_deadline(&self.tail),
            self.feed_waiters.get_deadline(),
        ])
    }

    pub(crate) fn handle_timeouts(
        &mut self,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        for payload in self.payloads.handle_timeouts(context) {
            let inbox = &mut self.custody.inbox;
            match payload {
                PayloadId::JobDefinition(job) => self.executor.module_waits.handle_failed_request(job, inbox),
                PayloadId::InputPart { .. } => self.executor.get_remote_inputs().handle_failed_request(payload, inbox),
                PayloadId::Link(..) | PayloadId::LaunchInput { .. } => {
                    self.custody.handle_failed_request(payload, &mut self.payloads)
                }
            }
        }
        self.executor.handle_timeouts(&mut self.custody.inbox, services, &self.tail, shard, context);
        self.participant.handle_timeouts(&mut self.custody.inbox, &self.tail, context);
        let stop_waits = self.custody.inbox.iter_waits().chain(self.participant.iter_waits());
        let stop_waits = stop_waits.chain(self.executor.long_stops.iter_waits());
        self.delay_monitor.report_delays(stop_waits, &self.launcher, services, context);
        self.reads.handle_timeouts(&self.participant.locks, &self.tail, context);
        self.custody.handle_timeouts(&self.tail, services, context);
        self.borrow_delegation_server(shard).handle_timeouts(&services.node_load, context);
        self.transfer_requests.handle_timeouts(&mut self.tail, context);
        self.collector.sweep_links(services, &mut self.tail, shard, context)?;
        self.feed_maintenance.handle_timeouts(&mut self.tail, shard, context)?;
        self.tail.handle_timeouts(shard, context)?;
        self.feed_waiters.answer_due(&mut self.tail, shard, context)?;
        self.calls.answer_due(shard, context)?;
        self.result_readers.answer_due(shard, context)
    }
}
