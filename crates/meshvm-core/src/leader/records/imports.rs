//! Import batches. A batch that meets a lock waits with a claim on all its keys, like a plain stop, so a succession of
//! atomic programs cannot starve it.
//!
//! The client of a batch may have died. So a batch that would overwrite a write of which its client cannot know is refused.
//! A live client confirms it at once, and the other writers of its keys wait for that. Once a writer waits, the shard drains:
//! it refuses no further batch until all protections have ended and the woken stops have run.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{
    InstallationPart, KEY_BYTES_MAX, OPEN_IMPORT_COUNT_MAX, PARTITION_BYTES_MAX, PartContent, RECORD_BYTES_MAX, Record,
    RecordResponse, RequestError, Response, ShardId, SpaceUse, WriterEpoch,
};

use super::installations::{self, create_status_response, install_file_or_report};
use super::reads::measure_record;
use super::writers::admit_writer;
use crate::codec::{decode, decode_next, encode};
use crate::context::Context;
use crate::error::{Result, create_busy_error, create_progress_error};
use crate::flow::Reservation;
use crate::io::{RequestId, Timestamp};
use crate::leader::atomic::Participant;
use crate::leader::custody::Inbox;
use crate::leader::failure::{
    Failure, RESHARD_REASON, check_disk_space, check_length, check_shard, create_invalid_failure, create_quota_failure,
};
use crate::leader::tail::{BatchVersion, REQUEST_BYTES_MAX, Tail};
use crate::locks::{Access, LockTable, Owner};
use crate::state::Shard;
use crate::store::{Key, Memtable, SLOT_OVERHEAD_BYTES, keys};
use crate::token::{AttemptId, QueueKey};

/// After this, a blocked batch is refused with the reason, and its client tries again. Until then, it keeps only its claims
/// on keys that it has found locked, so one long holder does not keep other programs from the whole batch. Once one of
/// those has overtaken it, it keeps all.
const LOCK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long the other writers of its keys wait for the repeat of a refused batch.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(3);
/// That doubles with each confirmation that came too late, up to this.
const REPEAT_TIMEOUT_MAX: Duration = Duration::from_secs(24);
/// How long the records of an outdated batch are kept for `ConfirmBatch`.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(60);
/// A small batch can update large records, so it is merged in parts that end after this many bytes.
const MERGE_PART_BYTES: usize = 8 << 20;
/// It names no key, because the client takes another reason for progress.
const PROTECTION_REASON: &str = "a long stop or another import is using a key of the batch";
const EMPTY_MAP: &[u8] = &[0x80];

pub(crate) struct ImportBatch {
    pub request: RequestId,
    pub import_id: u128,
    pub batch_index: u64,
    pub records: Vec<Record>,
    pub is_merge: bool,
    /// `import_id` is that of an installation, and `batch_index` the index of the first record.
    pub is_installation: bool,
    /// See `RecordRequest::Import`.
    pub known_index: u64,
    /// How often this leader has refused the batch as outdated.
    pub refusal_count: u32,
}

impl ImportBatch {
    fn get_version(&self, applied_index: u64) -> BatchVersion {
        BatchVersion { import_id: self.import_id, batch_index: self.batch_index, applied_index }
    }

    /// Refuses a batch that would find no room again soon. Its client sends all its bytes with each repeat.
    fn pace_error(&self, mut error: RequestError) -> RequestError {
        let byte_count: usize = self.records.iter().map(measure_record).sum();
        if let RequestError::Busy { retry_after_ms, .. } = &mut error {
            *retry_after_ms = (byte_count >> 10).clamp(20, 1000) as u32;
        }
        error
    }

    fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.records.iter().map(get_key)
    }

    /// Returns `None` unless the import is open.
    fn read_next_index(&self, tail: &Tail, shard: &Shard) -> Result<Option<u64>> {
        if self.is_installation {
            return installations::read_next_index(self.import_id as u64, tail, shard).map(Some);
        }
        read_next_batch_index(self.import_id, tail, shard)
    }

    /// Whether the batch is due, and may overwrite a write that its client has not outlived.
    fn is_outdated(&self, tail: &Tail, shard: &Shard) -> Result<bool> {
        let version = self.get_version(self.known_index.max((self.import_id >> 64) as u64));
        Ok(!self.is_installation
            && self.read_next_index(tail, shard)? == Some(self.batch_index)
            && !tail.watches.imports.is_current(version, self.iter_keys()))
    }
}

/// A batch whose keys are protected or claimed until its repeat arrives.
struct RefusedBatch {
    import_id: u128,
    /// Without their values.
    records: Vec<Record>,
    /// The owner of its claims, if it has waited for a lock.
    owner: Option<Owner>,
    deferral: Option<Deferral>,
    deadline: Timestamp,
    _reservation: Reservation,
}

impl RefusedBatch {
    fn new(import_id: u128, records: &[Record], owner: Option<Owner>, timeout: Duration, context: &Context) -> Self {
        let records = Vec::from_iter(records.iter().map(|record| Record { value: Bytes::new(), ..record.clone() }));
        let _reservation = context.memory.uncommitted_requests.reserve(records.iter().map(measure_record).sum());
        Self { import_id, records, owner, deferral: None, deadline: context.now + timeout, _reservation }
    }
}

struct RetainedBatch {
    batch: ImportBatch,
    deadline: Timestamp,
    _reservation: Reservation,
}

struct DeferredBatch {
    batch: ImportBatch,
    deferral: Deferral,
    _reservation: Reservation,
}

#[derive(Clone, Copy)]
struct Deferral {
    deadline: Timestamp,
    /// Whether a long stop protected one of the batch's keys at its arrival.
    is_caused_by_task: bool,
}

impl Deferral {
    fn is_before(self, time: Timestamp) -> bool {
        self.deadline <= time + LOCK_TIMEOUT
    }
}

struct BlockedImport {
    batch: ImportBatch,
    owner: Owner,
    /// A holder of a conflicting lock, and the index of the record.
    blocker: (AttemptId, usize),
    /// The keys that its previous copy has kept claimed.
    contended_keys: BTreeSet<Key>,
    /// Without memory for its records, it times out at once.
    may_wait: bool,
    deadline: Timestamp,
    _reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct Imports {
    blocked: Vec<BlockedImport>,
    /// Batches that would outdate a protected long stop or batch, and outdated ones during a drain.
    deferred: Vec<DeferredBatch>,
    retained: Vec<RetainedBatch>,
    refused: Vec<RefusedBatch>,
    /// The partitions whose stops the end of a protection has woken, until those have run.
    woken_partitions: BTreeSet<QueueKey>,
    last_serial: u64,
}

impl Imports {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.blocked
            .iter()
            .map(|import| import.deadline)
            .chain(self.deferred.iter().map(|batch| batch.deferral.deadline))
            .chain(self.retained.iter().map(|batch| batch.deadline))
            .chain(self.refused.iter().map(|batch| batch.deadline))
            .min()
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        let deferred_batches = self.deferred.into_iter().map(|deferred| deferred.batch);
        self.blocked.into_iter().map(|import| import.batch).chain(deferred_batches).map(|batch| batch.request)
    }

    /// Whether a waiting batch goes before the protected run of a stop on `partition`. A batch that arrived after
    /// `waiting_since` does so only if it has waited for a run, since imports can defer each other without end, and if
    /// it can proceed, since it may wait for an endless run on another partition.
    pub(crate) fn has_preceding_batch(&self, partition: QueueKey, waiting_since: Timestamp, tail: &Tail) -> bool {
        let has_partition = |records: &[Record]| records.iter().any(|record| get_queue_key(record) == partition);
        let mut refused = self.refused.iter().filter(|batch| {
            batch.deferral.is_some_and(|deferral| deferral.is_caused_by_task || deferral.is_before(waiting_since))
        });
        refused.any(|batch| has_partition(&batch.records))
            || self.deferred.iter().any(|DeferredBatch { batch, deferral, .. }| {
                has_partition(&batch.records)
                    && (deferral.is_before(waiting_since)
                        || (deferral.is_caused_by_task && find_protected_record(batch, tail, u64::MAX).is_none()))
            })
    }

    pub(crate) fn take_retained_batch(&mut self, import_id: u128, batch_index: u64) -> Option<ImportBatch> {
        let index = self
            .retained
            .iter()
            .position(|RetainedBatch { batch, .. }| (batch.import_id, batch.batch_index) == (import_id, batch_index))?;
        Some(self.retained.swap_remove(index).batch)
    }

    /// `resume_imports` then wakes the writers that have waited.
    fn end_protection(&mut self, import_id: u128, tail: &mut Tail, now: Timestamp) {
        tail.watches.imports.end_protection(import_id);
        self.retained.retain(|retained| retained.batch.import_id != import_id);
        self.refused.iter_mut().filter(|batch| batch.import_id == import_id).for_each(|batch| batch.deadline = now);
    }

    fn refuse_outdated_batch(
        &mut self,
        batch: ImportBatch,
        owner: Option<Owner>,
        tail: &mut Tail,
        shard: &Shard,
        context: &Context,
    ) {
        let applied_index = shard.applied.index;
        self.end_protection(batch.import_id, tail, context.now);
        tail.watches.imports.begin_watch(batch.get_version(applied_index), batch.iter_keys());
        tail.respond_after_commit(
            batch.request,
            Response::Records(RecordResponse::BatchOutdated { applied_index }),
            0,
            context,
        );
        let timeout = (REPEAT_TIMEOUT * 2_u32.saturating_pow(batch.refusal_count)).min(REPEAT_TIMEOUT_MAX);
        self.refused.push(RefusedBatch::new(batch.import_id, &batch.records, owner, timeout, context));
        if let Some(reservation) =
            context.memory.retained_batches.try_reserve(batch.records.iter().map(measure_record).sum())
        {
            self.retained.push(RetainedBatch {
                batch: ImportBatch { refusal_count: batch.refusal_count + 1, ..batch },
                deadline: context.now + RETENTION_TIMEOUT,
                _reservation: reservation,
            });
        }
    }

    fn release_refused_batches(
        &mut self,
        participant: &mut Participant,
        tail: &mut Tail,
        inbox: &mut Inbox,
        context: &mut Context,
    ) {
        let now = context.now;
        self.retained.retain(|batch| now < batch.deadline);
        for batch in Vec::from_iter(self.refused.extract_if(.., |batch| batch.deadline <= now)) {
            if self.refused.iter().all(|later| later.import_id != batch.import_id) {
                tail.watches.imports.end_protection(batch.import_id);
            }
            for partition in batch.records.iter().map(get_queue_key) {
                inbox.unpark_partition(partition);
                self.woken_partitions.extend(inbox.has_resumed_stops(partition).then_some(partition));
            }
            if let Some(owner) = batch.owner {
                remove_claims(&batch.records, owner, &mut participant.locks);
                participant.notify_dependents(owner.id, inbox, tail, context);
            }
        }
    }

    fn propose_or_defer(
        &mut self,
        batch: ImportBatch,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if find_protected_record(&batch, tail, shard.applied.index).is_none() {
            if !batch.is_outdated(tail, shard)? {
                return propose_import(batch, tail, shard, context);
            } else if !tail.watches.imports.is_draining() {
                self.refuse_outdated_batch(batch, None, tail, shard, context);
                return Ok(());
            }
        }
        context.counters.writers_deferred += 1;
        if !context.memory.has_room_for_waiting_request() {
            context.refuse(batch.request, batch.pace_error(create_busy_error(PROTECTION_REASON)));
            return Ok(());
        }
        let reservation = context.memory.uncommitted_requests.reserve(batch.records.iter().map(measure_record).sum());
        let is_caused_by_task = batch.iter_keys().any(|key| tail.watches.is_protected_by_task(&key));
        let deferral = Deferral { deadline: context.now + LOCK_TIMEOUT, is_caused_by_task };
        self.deferred.push(DeferredBatch { batch, deferral, _reservation: reservation });
        Ok(())
    }

    pub(crate) fn close_import(
        &mut self,
        request: RequestId,
        import_id: u128,
        shard: &Shard,
        tail: &mut Tail,
        context: &mut Context,
    ) -> Result<()> {
        let mut writes = Memtable::default();
        writes.delete(keys::encode_import(import_id));
        let response = match self.release_batches(import_id, tail, context.now) {
            Some(reason) => Response::Records(RecordResponse::BlockedImportClosed { reason }),
            None => Response::Done,
        };
        tail.write_and_respond(writes, request, response, shard, context)
    }

    /// Ends the protections and the claims of a closed import. Returns the lock for which one of its batches was waiting.
    fn release_batches(&mut self, import_id: u128, tail: &mut Tail, now: Timestamp) -> Option<String> {
        self.end_protection(import_id, tail, now);
        let mut reason = None;
        for import in self.blocked.iter_mut().filter(|import| import.batch.import_id == import_id) {
            import.deadline = now;
            reason = Some(describe_lock(&import.batch.records[import.blocker.1]));
        }
        reason
    }

    /// Makes `token` the current epoch of its writer. With `nonce`, it also opens an import of that epoch.
    pub(crate) fn fence_writer(
        &mut self,
        request: RequestId,
        token: &WriterEpoch,
        nonce: Option<u64>,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let mut writes = Memtable::default();
        let opened_id = nonce.map(|nonce| create_import(nonce, &mut writes, tail, shard)).transpose()?;
        let closed_ids = admit_writer(token, opened_id, &mut writes, &tail.read(shard))?;
        for import_id in closed_ids {
            self.release_batches(import_id, tail, context.now);
        }
        tail.preserve_catalog(&writes, shard, context)?;
        let response =
            opened_id.map_or(Response::Done, |import_id| Response::Records(RecordResponse::ImportOpened { import_id }));
        Ok(tail.write_and_respond(writes, request, response, shard, context)?)
    }

    pub(crate) fn install_part(
        &mut self,
        request: RequestId,
        part: InstallationPart,
        locks: &mut LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let is_merge = matches!(part.content, PartContent::Merges(_));
        let Some(InstallationPart {
            installation_id,
            first_index: batch_index,
            content: PartContent::Records(records) | PartContent::Merges(records),
        }) = install_file_or_report(request, part, locks, tail, shard, context)?
        else {
            return Ok(());
        };
        let batch = ImportBatch {
            request,
            import_id: installation_id.into(),
            batch_index,
            records,
            is_merge,
            is_installation: true,
            known_index: 0,
            refusal_count: 0,
        };
        self.handle_import(batch, locks, tail, shard, context)
    }

    pub(crate) fn handle_import(
        &mut self,
        batch: ImportBatch,
        locks: &mut LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let next_index = batch.read_next_index(tail, shard)?;
        if let Some(next_index) = next_index.filter(|&next_index| batch.batch_index > next_index) {
            let row_index = read_merged_count(batch.import_id, tail, shard)?;
            let reason =
                format!("import batch {} arrived before batch {next_index}, row {row_index}", batch.batch_index);
            let waits_for_lock = self.blocked.iter().any(|import| import.batch.import_id == batch.import_id)
                || self.refused.iter().any(|refused| refused.import_id == batch.import_id && refused.owner.is_some());
            let error = create_progress_error(reason, (next_index, row_index));
            return Err(Failure::Immediate(if waits_for_lock { batch.pace_error(error) } else { error }));
        }
        if Some(batch.batch_index) == next_index {
            check_disk_space(shard.id, SpaceUse::NewData, context)?;
        }
        let byte_count = batch.records.iter().map(|record| SLOT_OVERHEAD_BYTES + measure_record(record)).sum();
        if !context.memory.checkpoint_lag.try_record_import(batch.import_id, byte_count) {
            return Err(create_quota_failure("the import", context));
        }
        check_records(&batch.records, shard.id, context)?;
        Ok(self.admit_batch(batch, locks, tail, shard, context)?)
    }

    fn admit_batch(
        &mut self,
        batch: ImportBatch,
        locks: &mut LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let next_index = batch.read_next_index(tail, shard)?;
        if Some(batch.batch_index) == next_index {
            self.end_protection(batch.import_id, tail, context.now);
        }
        let conflict = find_youngest_holder(&batch.records, locks)?.filter(|_| Some(batch.batch_index) == next_index);
        let Some((holder, record_index)) = conflict else { return self.propose_or_defer(batch, tail, shard, context) };

        context.counters.imports_blocked += 1;
        let may_wait = context.memory.has_room_for_waiting_request();
        let claimed_records = self
            .refused
            .iter()
            .filter(|refused| refused.import_id == batch.import_id && refused.owner.is_some())
            .flat_map(|refused| &refused.records);
        let contended_keys = claimed_records.map(get_key).collect();
        self.last_serial += 1;
        // No program has the metadata shard as its home.
        let id = AttemptId { home: ShardId::METADATA, serial: self.last_serial, number: 0 };
        let (owner, mut bytes) = (Owner::follow(holder, id), 0);
        for record in &batch.records {
            let access = get_access(record);
            bytes += measure_record(record) + access.memory_bytes();
            locks.add_claim(access, owner, get_queue_key(record));
        }
        self.blocked.push(BlockedImport {
            batch,
            owner,
            blocker: (holder.id, record_index),
            contended_keys,
            may_wait,
            deadline: if may_wait { context.now + LOCK_TIMEOUT } else { context.now },
            _reservation: context.memory.uncommitted_requests.reserve(bytes),
        });
        Ok(())
    }

    /// Applies the batches whose keys are no longer locked, and refuses those that have timed out.
    pub(crate) fn resume_imports(
        &mut self,
        participant: &mut Participant,
        tail: &mut Tail,
        inbox: &mut Inbox,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        // The results of workers have seen only the protections that ended before this call.
        let is_drained = !tail.watches.imports.has_protected_keys();
        self.release_refused_batches(participant, tail, inbox, context);
        self.woken_partitions.retain(|&partition| inbox.has_resumed_stops(partition));
        let is_overdue = || self.deferred.iter().any(|deferred| deferred.deferral.deadline <= context.now);
        if is_drained && (self.woken_partitions.is_empty() || is_overdue()) {
            tail.watches.imports.end_drain();
        }
        for deferred in std::mem::take(&mut self.deferred) {
            let (batch, may_wait) = (&deferred.batch, context.now < deferred.deferral.deadline);
            if may_wait && tail.watches.imports.is_draining() {
                self.deferred.push(deferred);
                continue;
            }
            match find_protected_record(batch, tail, shard.applied.index) {
                // The writers that have waited for one protection run before the next begins.
                None if may_wait
                    && batch.records.iter().any(|record| inbox.has_resumed_stops(get_queue_key(record)))
                    && batch.is_outdated(tail, shard)? =>
                {
                    self.deferred.push(deferred)
                }
                None => {
                    let refused_count = self.refused.len();
                    self.admit_batch(deferred.batch, &mut participant.locks, tail, shard, context)?;
                    if let Some(refused) = self.refused.get_mut(refused_count) {
                        refused.deferral = Some(deferred.deferral);
                    }
                }
                Some(_) if may_wait => self.deferred.push(deferred),
                Some(_) => context.refuse(batch.request, create_busy_error(PROTECTION_REASON)),
            }
        }
        for mut import in std::mem::take(&mut self.blocked) {
            let (locks, mut blocker) = (&mut participant.locks, Some(import.blocker));
            if locks.get_holder(import.blocker.0).is_none() {
                blocker = find_youngest_holder(&import.batch.records, locks)?.map(|(holder, index)| (holder.id, index));
            }
            if let Some(blocker) = blocker.filter(|_| context.now < import.deadline) {
                import.blocker = blocker;
                self.blocked.push(import);
                continue;
            }
            let is_draining = tail.watches.imports.is_draining();
            // It keeps its claims, or the next atomic program could lock its keys during each drain.
            if is_draining && context.now < import.deadline && import.batch.is_outdated(tail, shard)? {
                self.blocked.push(import);
                continue;
            }
            let BlockedImport { mut batch, owner, contended_keys, may_wait, .. } = import;
            if blocker.is_none()
                && !is_draining
                && find_protected_record(&batch, tail, shard.applied.index).is_none()
                && batch.is_outdated(tail, shard)?
            {
                self.refuse_outdated_batch(batch, Some(owner), tail, shard, context);
                continue;
            }
            if let Some((_, index)) = blocker {
                let error = create_progress_error(describe_lock(&batch.records[index]), index);
                context.refuse(batch.request, if may_wait { error } else { batch.pace_error(error) });
                if batch.read_next_index(tail, shard)? == Some(batch.batch_index) {
                    let is_locked = |record: &Record| locks.find_youngest_holder(&get_access(record)).is_some();
                    let was_contended = |record: &Record| contended_keys.contains(&get_key(record));
                    let is_overtaken = !contended_keys.is_empty()
                        && batch.records.iter().any(|record| is_locked(record) && !was_contended(record));
                    let contended_records = Vec::from_iter(
                        batch
                            .records
                            .extract_if(.., |record| is_overtaken || was_contended(record) || is_locked(record)),
                    );
                    let refused =
                        RefusedBatch::new(batch.import_id, &contended_records, Some(owner), REPEAT_TIMEOUT, context);
                    self.refused.push(refused);
                }
                remove_claims(&batch.records, owner, locks);
            } else {
                remove_claims(&batch.records, owner, locks);
                self.propose_or_defer(batch, tail, shard, context)?;
            }
            participant.notify_dependents(owner.id, inbox, tail, context);
        }
        Ok(())
    }
}

/// Returns `None` unless the import is open.
pub(super) fn read_next_batch_index(import_id: u128, tail: &Tail, shard: &Shard) -> Result<Option<u64>> {
    tail.read(shard).get_inline(&keys::encode_import(import_id))?.map(decode).transpose()
}

fn find_protected_record<'a>(batch: &'a ImportBatch, tail: &Tail, applied_index: u64) -> Option<&'a Record> {
    let start_index = tail.watches.imports.get_start_index(batch.get_version(applied_index));
    let is_protected = |record: &&Record| {
        let key = get_key(record);
        tail.watches.is_protected_by_task(&key) || tail.watches.imports.blocks_write(&key, start_index)
    };
    if tail.watches.has_protected_keys() { batch.records.iter().find(is_protected) } else { None }
}

fn remove_claims(records: &[Record], owner: Owner, locks: &mut LockTable) {
    for record in records {
        locks.remove_claim(get_access(record), owner, get_queue_key(record));
    }
}

fn get_key(record: &Record) -> Key {
    keys::encode_record(&record.partition, &record.key)
}

fn get_access(record: &Record) -> Access {
    Access::Write(get_key(record))
}

fn get_queue_key(record: &Record) -> QueueKey {
    QueueKey::hash(record.partition.as_bytes())
}

fn describe_lock(Record { partition, key, .. }: &Record) -> String {
    format!("an atomic program has locked key {key:?} of partition {partition:?}")
}

fn check_records(records: &[Record], shard: ShardId, context: &Context) -> Result<(), Failure> {
    check_length("the import batch", records.iter().map(measure_record).sum(), REQUEST_BYTES_MAX)?;
    records.iter().try_for_each(|Record { partition, key, value }| check_record(partition, key, value, shard, context))
}

pub(super) fn check_record(
    partition: &str,
    key: &str,
    value: &[u8],
    shard: ShardId,
    context: &Context,
) -> Result<(), Failure> {
    check_length("a partition name", partition.len(), PARTITION_BYTES_MAX)?;
    check_length("a record key", key.len(), KEY_BYTES_MAX)?;
    check_length("a record value", value.len(), RECORD_BYTES_MAX)?;
    check_shard(partition, context.map.locate_partition(partition), shard)?;
    meshvm_document::validate(value).map_err(|error| {
        create_invalid_failure(format!("the value of key {key:?} of partition {partition:?} is malformed: {error}"))
    })
}

pub(crate) fn open_import(
    request: RequestId,
    nonce: u64,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<()> {
    let mut writes = Memtable::default();
    let import_id = create_import(nonce, &mut writes, tail, shard)?;
    tail.write_and_respond(
        writes,
        request,
        Response::Records(RecordResponse::ImportOpened { import_id }),
        shard,
        context,
    )
}

/// Adds a new import to `writes`, and returns its id. That contains the applied index. A client learns it only once that
/// index has grown, so a delayed copy of the request cannot open the same import again.
fn create_import(nonce: u64, writes: &mut Memtable, tail: &mut Tail, shard: &Shard) -> Result<u128> {
    let mut open_keys = Vec::new();
    tail.read(shard).scan(&keys::get_import_prefix(), &[], |key, _| {
        open_keys.push(Key::from_slice(key));
        Ok(ControlFlow::Continue(()))
    })?;
    open_keys.into_iter().rev().skip(OPEN_IMPORT_COUNT_MAX - 1).for_each(|key| writes.delete(key));
    tail.watches.imports.enable_tracking(shard.applied.index);
    let import_id = u128::from(shard.applied.index) << 64 | u128::from(nonce);
    writes.put(keys::encode_import(import_id), encode(&0u64)[..].into());
    Ok(import_id)
}

/// Returns the youngest holder of a lock on any of `records`, and the index of that record.
fn find_youngest_holder(records: &[Record], locks: &mut LockTable) -> Result<Option<(Owner, usize)>> {
    let mut youngest = None;
    for (index, record) in records.iter().enumerate() {
        if locks.index_partition(get_queue_key(record))? {
            youngest = youngest.max(locks.find_youngest_holder(&get_access(record)).map(|holder| (holder, index)));
        }
    }
    Ok(youngest)
}

/// Writes nothing for a batch that was applied before, so a delayed copy cannot undo a later correction.
fn propose_import(batch: ImportBatch, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<()> {
    if !context.map.serves_records(shard.id) {
        context.refuse(batch.request, create_busy_error(RESHARD_REASON));
        return Ok(());
    }
    let mut writes = Memtable::default();
    let Some(next_index) = batch.read_next_index(tail, shard)? else {
        tail.write_and_respond(
            writes,
            batch.request,
            Response::Error(RequestError::ImportClosed(shard.id)),
            shard,
            context,
        )?;
        return Ok(());
    };
    // `Leader::complete_entry` sets the receipt.
    let mut response = Response::Records(RecordResponse::BatchImported {
        applied_index: shard.applied.index,
        receipt: Default::default(),
    });
    if batch.is_installation {
        response = create_status_response(next_index, shard);
    }
    if batch.batch_index == next_index {
        let mut applied_count = batch.records.len();
        if batch.is_merge {
            match merge_next_part(&batch, tail, shard)? {
                Ok(part) => (writes, applied_count) = part,
                Err(error) => {
                    tail.write_and_respond(writes, batch.request, Response::Error(error), shard, context)?;
                    return Ok(());
                }
            }
        } else {
            for Record { partition, key, value } in &batch.records {
                writes.put(keys::encode_record(partition, key), value[..].into());
            }
        }

        if !tail.preserve_written_records(&writes, shard, context)? {
            let image_count = context.counters.before_images_logged;
            let reason = format!("node {} has copied {image_count} records for exports so far", context.node);
            context.refuse(batch.request, create_progress_error(reason, image_count));
            return Ok(());
        }
        if batch.is_installation {
            let next_index = next_index + applied_count as u64;
            installations::write_next_index(batch.import_id as u64, next_index, &mut writes);
            let response = create_status_response(next_index, shard);
            return tail.write_and_respond(writes, batch.request, response, shard, context);
        }
        let mut position = encode(&(batch.batch_index + 1));
        if applied_count < batch.records.len() {
            position = encode(&(batch.batch_index, applied_count));
            response = Response::Error(create_progress_error(
                format!("{applied_count} rows of a batch are merged"),
                applied_count,
            ));
        }
        writes.put(keys::encode_import(batch.import_id), position[..].into());
    }
    tail.write_and_respond(writes, batch.request, response, shard, context)?;
    Ok(())
}

/// Returns how many records of the import's next batch are merged already.
/// Returns `None` unless the import is open.
pub(crate) fn read_import_position(
    import_id: u128,
    tail: &Tail,
    shard: &Shard,
) -> Result<Option<meshvm_protocol::ImportPosition>> {
    let row_index = read_merged_count(import_id, tail, shard)? as u64;
    Ok(read_next_batch_index(import_id, tail, shard)?
        .map(|batch_index| meshvm_protocol::ImportPosition { batch_index, row_index }))
}

fn read_merged_count(import_id: u128, tail: &Tail, shard: &Shard) -> Result<usize> {
    let Some(mut position) = tail.read(shard).get_inline(&keys::encode_import(import_id))? else {
        return Ok(0);
    };
    decode_next::<u64>(&mut position)?;
    if position.is_empty() { Ok(0) } else { decode(position) }
}

/// Returns the writes of the next part of `batch`, and the index of the record after it.
fn merge_next_part(batch: &ImportBatch, tail: &Tail, shard: &Shard) -> Result<Result<(Memtable, usize), RequestError>> {
    let (reader, mut writes, mut byte_count) = (tail.read(shard), Memtable::default(), 0);
    let records = batch.records.iter().enumerate().skip(read_merged_count(batch.import_id, tail, shard)?);
    let mut merged = Vec::new();
    for (index, Record { partition, key, value }) in records {
        if byte_count >= MERGE_PART_BYTES {
            return Ok(Ok((writes, index)));
        }
        let table_key = keys::encode_record(partition, key);
        let stored = reader.overlay([&writes]).get_record(&table_key)?;
        merged.clear();
        let problem = match meshvm_document::merge_maps(stored.as_deref().unwrap_or(EMPTY_MAP), value, &mut merged) {
            Ok(()) if merged.len() <= RECORD_BYTES_MAX => {
                byte_count += merged.len();
                writes.put(table_key, merged[..].into());
                continue;
            }
            Ok(()) => format!("the record would have {} bytes, but the limit is {RECORD_BYTES_MAX}", merged.len()),
            Err(error) => error.to_string(),
        };
        let message = format!("cannot merge into key {key:?} of partition {partition:?}: {problem}");
        return Ok(Err(RequestError::Invalid(message)));
    }
    Ok(Ok((writes, batch.records.len())))
}
