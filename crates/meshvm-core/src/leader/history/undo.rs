//! Reverts the changes of a job, page by page.
//!
//! A page is decided only when the plan includes the whole tail. Its writes and their history, which marks the records
//! as reverted, are in one log entry. A page ends before a locked record. If that is its first, it waits with a claim like
//! a plain stop, so a succession of atomic programs cannot starve it.
//!
//! A request whose plan is behind stays with the leader, which advances the plan in each step. With one part of the
//! history per request, and so per commit, other writers could stay ahead for ever.

use std::ops::ControlFlow;
use std::time::Duration;

use meshvm_protocol::{
    Author, BATCH_BYTES, HistoryResponse, JobResponse, KEY_BYTES_MAX, PARTITION_BYTES_MAX, REPLACED_BYTES_MAX,
    RecordCursor, RequestError, Response, ShardId, UndoMode, UndoPage, UndoRequest,
};

use super::plan::{PlanUpdate, advance_plan};
use super::plan_entry::{Decision, PlanEntry};
use super::scan::{check_decisions_arrived, find_key_range};
use crate::codec::decode;
use crate::context::Context;
use crate::error::{Result, create_busy_error, create_progress_error};
use crate::io::{NEXT_TICK, RequestId, Timestamp};
use crate::leader::atomic::Participant;
use crate::leader::custody::Inbox;
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::{
    Completion, Proposal, REQUEST_OVERHEAD_BYTES, StoredRestore, Tail, Writer, refuse_during_restore,
};
use crate::locks::{Access, LockTable, Owner};
use crate::state::{Command, Shard};
use crate::store::{Memtable, TableReader, keys};
use crate::token::{AttemptId, QueueKey};

/// After this, a blocked request is refused with the reason, and its client tries again.
const LOCK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a refused request keeps its claim for that repeat.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(3);
/// After this, a request whose plan is still behind gets an empty page.
const PLAN_TIMEOUT: Duration = Duration::from_millis(500);
/// What a page counts for each record beyond its bytes.
const RECORD_OVERHEAD_BYTES: usize = 512;

struct BlockedUndo {
    id: RequestId,
    request: UndoRequest,
    lock: Lock,
    owner: Owner,
    deadline: Timestamp,
}

struct PendingUndo {
    id: RequestId,
    request: UndoRequest,
    plan_deadline: Timestamp,
}

/// Why a request has no answer yet.
enum Wait {
    Lock(Lock),
    Plan,
}

struct Lock {
    access: Access,
    partition: QueueKey,
    holder: Owner,
}

#[derive(Default)]
pub(crate) struct Undos {
    blocked: Vec<BlockedUndo>,
    /// Requests that have timed out. They keep their claims until their repeats arrive.
    refused: Vec<BlockedUndo>,
    planning: Vec<PendingUndo>,
    claim_count: u64,
}

fn describe_record(key: &[u8]) -> Result<String> {
    keys::decode_record(key).map(|(partition, key)| format!("key {key:?} of partition {partition:?}"))
}

impl Undos {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.blocked
            .iter()
            .chain(&self.refused)
            .map(|undo| undo.deadline)
            .chain(self.planning.first().map(|_| NEXT_TICK))
            .min()
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.blocked.into_iter().map(|undo| undo.id).chain(self.planning.into_iter().map(|undo| undo.id))
    }

    pub(crate) fn handle_request(
        &mut self,
        id: RequestId,
        request: UndoRequest,
        locks: &mut LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        for refused in self.refused.iter_mut().filter(|refused| refused.request.jobs == request.jobs) {
            refused.deadline = context.now;
        }
        let undo = PendingUndo { id, request, plan_deadline: context.now + PLAN_TIMEOUT };
        self.advance_request(undo, locks, tail, shard, context)
    }

    fn advance_request(
        &mut self,
        undo: PendingUndo,
        locks: &mut LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        match propose_page(&undo, locks, tail, shard, context)? {
            None => {}
            Some(Wait::Plan) => self.planning.push(undo),
            Some(Wait::Lock(lock)) => self.block_request(undo, lock, locks, context),
        }
        Ok(())
    }

    fn block_request(&mut self, undo: PendingUndo, lock: Lock, locks: &mut LockTable, context: &Context) {
        let PendingUndo { id, request, .. } = undo;
        self.claim_count += 1;
        // No program has the metadata shard as its home, and imports count their serials up.
        let claim_id = AttemptId { home: ShardId::METADATA, serial: u64::MAX - self.claim_count, number: 0 };
        let owner = Owner::follow(lock.holder, claim_id);
        locks.add_claim(lock.access.clone(), owner, lock.partition);
        self.blocked.push(BlockedUndo { id, request, lock, owner, deadline: context.now + LOCK_TIMEOUT });
    }

    /// Advances the plans, continues the requests whose record is no longer locked, and refuses those that have timed
    /// out.
    pub(crate) fn resume_requests(
        &mut self,
        participant: &mut Participant,
        tail: &mut Tail,
        inbox: &mut Inbox,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        // One plan per step, in turn.
        let has_memory =
            context.memory.uncommitted_requests.is_below_limit() && !context.memory.must_await_checkpoint();
        if let Some(index) = self.planning.iter().position(|undo| has_memory || context.now >= undo.plan_deadline) {
            let undo @ PendingUndo { id, .. } = self.planning.remove(index);
            if let Err(failure) = self.advance_request(undo, &mut participant.locks, tail, shard, context) {
                tail.report_failure(id, failure, context)?;
            }
        }
        let now = context.now;
        for BlockedUndo { lock, owner, .. } in self.refused.extract_if(.., |undo| undo.deadline <= now) {
            participant.locks.remove_claim(lock.access, owner, lock.partition);
            participant.notify_dependents(owner.id, inbox, tail, context);
        }
        for undo in std::mem::take(&mut self.blocked) {
            let (locks, access) = (&mut participant.locks, undo.lock.access.clone());
            let is_locked = locks.find_youngest_holder(&access).is_some();
            if is_locked && context.now < undo.deadline {
                self.blocked.push(undo);
                continue;
            }
            if is_locked {
                let reason = format!("an atomic program has locked {}", describe_record(access.get_key())?);
                context.refuse(undo.id, create_busy_error(reason));
                self.refused.push(BlockedUndo { deadline: context.now + REPEAT_TIMEOUT, ..undo });
                continue;
            }
            let BlockedUndo { id, request, lock, owner, .. } = undo;
            locks.remove_claim(access, owner, lock.partition);
            if let Err(failure) = self.handle_request(id, request, locks, tail, shard, context) {
                tail.report_failure(id, failure, context)?;
            }
            participant.notify_dependents(owner.id, inbox, tail, context);
        }
        Ok(())
    }
}

/// Answers the request, unless it must wait.
fn propose_page(
    &PendingUndo { id, ref request, plan_deadline }: &PendingUndo,
    locks: &mut LockTable,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<Option<Wait>, Failure> {
    let UndoRequest { jobs, mode, start_after, page_bytes } = request;
    let refuse = |message| Err(Failure::Confirmed(RequestError::Invalid(message)));
    if let Some(RecordCursor { partition, key }) = start_after {
        check_length("the cursor", partition.len() + key.len(), PARTITION_BYTES_MAX + KEY_BYTES_MAX)?;
    }
    refuse_during_restore(&tail.read(shard), StoredRestore::is_loading)?;
    tail.seal_history();
    let range = find_key_range(jobs, &tail.read(shard))?;
    if *mode == UndoMode::Revert && !jobs.iter().all(|&job| tail.get_job_flags().is_closed(job)) {
        return refuse(format!("job number {} or a retry of it is not closed on shard {}", jobs[0], shard.id));
    }
    check_decisions_arrived(jobs, locks)?;
    let mut builder = PageBuilder::default();
    builder.page.last_record.clone_from(start_after);
    let (mut plan_writes, mut wait) = (Memtable::default(), None);
    if let Some(range) = range {
        let bytes_max = BATCH_BYTES.min(*page_bytes);
        // Reads more than a page, so that the plan catches up with other writers.
        let PlanUpdate { writes, is_current, incomplete_key } =
            advance_plan(jobs, range.start(), 4 * bytes_max, &tail.read(shard))?;
        if let Some(key) = incomplete_key {
            return refuse(format!(
                "the job cannot be undone: the history lacks the old value of {}, because one stop or atomic program \
                 replaced or deleted more than {REPLACED_BYTES_MAX} bytes",
                describe_record(&key)?
            ));
        }
        builder.page.has_more = !is_current;
        if is_current && *mode != UndoMode::Prepare {
            builder.add_records(request, bytes_max, locks, &tail.read(shard).overlay([&writes]))?;
        }
        plan_writes = writes;
        wait = (!is_current && context.now < plan_deadline).then_some(Wait::Plan);
    }

    let PageBuilder { page, mut writes, authors, byte_count, lock } = builder;
    if let Some(wait) = wait.or(lock.filter(|_| byte_count == 0).map(Wait::Lock)) {
        let reservation = Some(context.memory.uncommitted_requests.reserve(2 * plan_writes.memory_bytes()));
        tail.propose_writes(Proposal { writes: plan_writes, reservation, ..Proposal::default() }, shard, context)?;
        return Ok(Some(wait));
    }
    // It ignores the protections of imports, because a repeated request would miss the end of each drain.
    if tail.watches.has_task_conflict(&writes) {
        return Err(Failure::Immediate(create_busy_error("a long stop is using a record that the undo reverts")));
    }
    if !tail.preserve_written_records(&writes, shard, context)? {
        let image_count = context.counters.before_images_logged;
        let reason = format!("node {} has copied {image_count} records for exports so far", context.node);
        return Err(Failure::Immediate(create_progress_error(reason, image_count)));
    }
    writes.absorb(plan_writes);
    let held_bytes = REQUEST_OVERHEAD_BYTES + byte_count + 2 * writes.memory_bytes();
    let reservation = Some(context.memory.uncommitted_requests.reserve(held_bytes));
    let completion = Completion::Respond(id, Response::Jobs(JobResponse::History(HistoryResponse::Undo(page))));
    let proposal = Proposal { writes, completion, reservation, decision_clock: None };
    tail.propose_as(Writer::Undo(&authors), proposal, shard, context, |_, writes| Command::Write(writes))?;
    Ok(None)
}

#[derive(Default)]
struct PageBuilder {
    page: UndoPage,
    writes: Memtable,
    /// One for each of `writes`, in key order.
    authors: Vec<(Author, bool)>,
    byte_count: usize,
    /// The lock before whose record the page ends.
    lock: Option<Lock>,
}

impl PageBuilder {
    /// The plan in `reader` must be current.
    fn add_records(
        &mut self,
        request: &UndoRequest,
        bytes_max: usize,
        locks: &mut LockTable,
        reader: &TableReader<'_>,
    ) -> Result<()> {
        let prefix = keys::encode_undo_plan(&request.jobs);
        let last_key = request.start_after.as_ref().map(|record| keys::encode_record(&record.partition, &record.key));
        let first_key = keys::get_successor(&keys::extend(&prefix, &last_key.unwrap_or_default()));
        reader.scan(&prefix, &first_key, |plan_key, value| {
            self.page.has_more = true;
            if self.byte_count > bytes_max {
                return Ok(ControlFlow::Break(()));
            }
            let (key, plan) = (&plan_key[prefix.len()..], value.expect_inline());
            let (names, current) = (keys::decode_record(key)?, reader.get_record(key)?);
            let record = RecordCursor { partition: names.0.to_owned(), key: names.1.to_owned() };
            match decode::<PlanEntry>(plan)?.decide_revert(current.as_deref()) {
                Decision::Skip => {}
                Decision::Write { is_change: false, .. } if request.mode != UndoMode::Revert => {}
                Decision::Conflict => self.page.conflicts.push(record.clone()),
                Decision::Write { document, is_sum, cancellation, is_change } => {
                    let (partition, is_dry_run) =
                        (QueueKey::hash(record.partition.as_bytes()), request.mode != UndoMode::Revert);
                    // A dry run is a read, and a writer with a lock may have committed.
                    let access = if is_dry_run { Access::Read(key.into()) } else { Access::Write(key.into()) };
                    if locks.index_partition(partition)?
                        && let Some(holder) = locks.find_youngest_holder(&access)
                    {
                        self.lock = Some(Lock { access, partition, holder });
                        return Ok(ControlFlow::Break(()));
                    }
                    let author =
                        (Author::Revert(request.jobs[0], cancellation), document.as_deref() != current.as_deref());
                    match document {
                        _ if is_dry_run => {}
                        Some(document) if is_sum => self.writes.put_sum(key.into(), document[..].into()),
                        document => self.writes.write(key, document.as_deref()),
                    }
                    self.authors.extend((!is_dry_run).then_some(author));
                    self.page.reverted_count += u64::from(is_change);
                }
                Decision::Reverted => self.page.reverted_count += 1,
            }
            self.byte_count += RECORD_OVERHEAD_BYTES + key.len() + plan.len() + current.map_or(0, |value| value.len());
            (self.page.last_record, self.page.has_more) = (Some(record), false);
            Ok(ControlFlow::Continue(()))
        })
    }
}
