//! Checkpoints: they move the memtables into the store, atomically with each shard's ledger and applied entry, so
//! that the log before them can be deleted.
//!
//! Records go to new files, which are durable before the checkpoint's one transaction lists them. If the disk has no room
//! for the pages of that transaction, *partial* checkpoints first store the scattered keys (see `checkpoint_plan`).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{ClusterMap, FoundingId, NodeId, RecoveryHistory, Response, ShardId, SpaceUse};
use serde::{Deserialize, Serialize};

use super::checkpoint_plan::{CheckpointPlan, PartialTables, plan_checkpoint};
use crate::codec::encode;
use crate::context::Context;
use crate::error::FatalError;
use crate::io::{LogPosition, LogReader, RequestId, StoreSink, StoreWrite, Timestamp};
use crate::raft::{LogRecord, RaftServices, Vote};
use crate::replica::{Durability, Replica};
use crate::state::{EntryId, Ledger};
use crate::store::{
    FrozenTable, Key, LoggedValue, Memtable, RecordWriter, StoreState, TableId, UnpackedCommands, ValueRef, keys,
};
use crate::wire::{Mark, ProcessId, Timeline, WatermarkTable};

/// Followed by the index of a part.
pub(crate) const MANIFEST_PREFIX: &[u8] = b"manifest";
/// Followed by a table id. The value is the `EntryId` as of which a partial checkpoint has stored some writes.
const PARTIAL_PREFIX: &[u8] = b"partial";
/// Fits in one page. A value of megabytes needs a run of free pages, and without one the store's file grows.
const MANIFEST_PART_BYTES: usize = 4000;
/// Bounds the memory of the entry indexes, and the replay time, when entries are small.
const NEW_ENTRY_COUNT_MAX: usize = 200_000;
/// A node whose log has grown by less than `IDLE_GROWTH_BYTES_MAX` in this time frees its memtables and log, if they
/// are worth it. Periodic requests append a few entries also to an idle log.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Replaces `IDLE_TIMEOUT` while the disk is full, so that deletions free their space soon.
const FULL_DISK_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Measuring a checkpoint takes linear time, so one that does not fit is measured again only after this.
const BLOCKED_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_GROWTH_BYTES_MAX: u64 = 64 << 10;
/// Growth at the start of that time does not count. It is the end of a burst, and may be just below the limit.
const BURST_END_DURATION: Duration = Duration::from_secs(2);
const IDLE_LOG_BYTES_MIN: u64 = 4 << 20;
/// A deletion takes little log, but may free a large value in the store.
const IDLE_TOMBSTONE_COUNT_MIN: usize = 32;
/// About twice the memory of one, so that the values that a checkpoint leaves in the log fill half the memtables.
const MEMTABLE_BYTES_PER_KEPT_VALUE: usize = 240;
/// A client's request for a checkpoint is ignored while the memtables are below this part of their limit.
const REQUEST_THRESHOLD_DIVISOR: usize = 16;
/// The key order of links alternates between the blocks of their entry.
const CACHED_BLOCK_COUNT: usize = 16;
/// In units of `Config::snapshot_chunk_bytes`. A smaller log is replayed sooner than a snapshot's checkpoint is written.
const REPLAYED_CHUNK_COUNT_MAX: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The active cluster version.
    pub format_version: u32,
    /// Replay starts here.
    pub log_position: LogPosition,
    pub next_table: TableId,
    /// Incomplete snapshots, to be deleted after a restart.
    pub orphan_tables: Vec<TableId>,
    pub replicas: BTreeMap<ShardId, SavedReplica>,
    /// Present from its first change on.
    pub map: Option<ClusterMap>,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<3, _, _>")]
    pub processes: BTreeMap<NodeId, ProcessId>,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<3, _, _>")]
    pub recovery_history: RecoveryHistory,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<3, _, _>")]
    pub founding: Option<FoundingId>,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<4, _, _>")]
    pub timeline: Timeline,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<4, _, _>")]
    pub watermarks: WatermarkTable,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedReplica {
    pub table: TableId,
    pub applied: EntryId,
    pub vote: Option<Vote>,
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<2, _, _>")]
    pub mark: Mark,
    pub ledger: Ledger,
    /// Values that are not in the store, but in the log before `Manifest::log_position`.
    pub logged_values: Vec<(Key, LoggedValue)>,
}

pub(crate) fn encode_partial_key(table: TableId) -> Key {
    keys::extend(PARTIAL_PREFIX, &table.0.to_be_bytes())
}

/// The changes that bring the store up to one point of the log. It is written on any thread.
pub struct Checkpoint {
    dropped_tables: Vec<TableId>,
    tables: Vec<Arc<FrozenTable>>,
    extent: Extent,
    bytes_max: u64,
}

enum Extent {
    Complete(Box<Manifest>),
    /// The applied entry of each table, which a start must replay.
    Partial(BTreeMap<TableId, EntryId>),
}

impl Checkpoint {
    /// The disk space that it was admitted with.
    pub fn get_bytes_max(&self) -> u64 {
        self.bytes_max
    }

    /// Whether the store keeps its manifest, and gets only some of the writes that follow it.
    pub fn is_partial(&self) -> bool {
        matches!(self.extent, Extent::Partial(_))
    }

    /// Whether the core has released the memtables, so that dropping this frees them on the caller's thread.
    pub fn is_released(&self) -> bool {
        self.tables.iter().all(|table| Arc::strong_count(table) == 1)
    }

    /// The size of the records' values before their compression, for tests of the memtables' limits.
    pub fn measure_record_bytes(&self) -> Result<usize, FatalError> {
        let measure_table = |table: &Arc<FrozenTable>| {
            let values = table.iter_record_writes()?.filter_map(|(_, value)| value);
            Ok(values.map(|value| value.expect_inline().len()).sum::<usize>())
        };
        self.tables.iter().map(measure_table).sum()
    }

    /// Writes the records to files, and passes the other changes to `sink` as one transaction. After an error,
    /// `records` must not be used again.
    pub fn write_to(
        &self,
        log: &dyn LogReader,
        records: &mut RecordWriter,
        sink: &mut StoreSink<'_>,
    ) -> Result<(), FatalError> {
        self.dropped_tables.iter().for_each(|&table| records.drop_table(table));
        self.tables.iter().try_for_each(|table| records.write_table(table))?;
        records.commit_with(sink, |sink| self.write_other_keys(log, sink))
    }

    fn write_other_keys(&self, log: &dyn LogReader, sink: &mut StoreSink<'_>) -> Result<(), FatalError> {
        match &self.extent {
            Extent::Complete(manifest) => {
                sink(StoreWrite::DeletePrefix { prefix: PARTIAL_PREFIX })?;
                sink(StoreWrite::DeletePrefix { prefix: MANIFEST_PREFIX })?;
                for (index, value) in (0u32..).zip(encode(manifest).chunks(MANIFEST_PART_BYTES)) {
                    sink(StoreWrite::Put { key: &keys::extend(MANIFEST_PREFIX, &index.to_be_bytes()), value })?;
                }
            }
            Extent::Partial(entries) => {
                for (&table, entry) in entries {
                    sink(StoreWrite::Put { key: &encode_partial_key(table), value: &encode(entry) })?;
                }
            }
        }
        for table in &self.dropped_tables {
            sink(StoreWrite::DeletePrefix { prefix: &table.build_store_key(&[]) })?;
        }
        let mut cache = std::array::from_fn(|_| UnpackedCommands::default());
        for table in &self.tables {
            table.iter_other_writes().try_for_each(|write| pass_write(table.id, write, log, &mut cache, sink))?;
        }
        Ok(())
    }
}

fn pass_write(
    table: TableId,
    (key, value): (&[u8], Option<ValueRef<'_>>),
    log: &dyn LogReader,
    cache: &mut [UnpackedCommands; CACHED_BLOCK_COUNT],
    sink: &mut StoreSink<'_>,
) -> Result<(), FatalError> {
    let key = &table.build_store_key(key);
    Ok(match value {
        Some(ValueRef::Inline(value)) => sink(StoreWrite::Put { key, value }),
        Some(ValueRef::Logged(value)) => {
            let block = &mut cache[value.slice.checksum as usize % CACHED_BLOCK_COUNT];
            sink(StoreWrite::Put { key, value: &value.read(log, block)? })
        }
        None => sink(StoreWrite::Delete { key }),
    }?)
}

enum Phase {
    Idle,
    /// The log must be durable up to the given position first, because replay will start just before it.
    AwaitingSync(Box<Checkpoint>, LogPosition),
    Writing,
}

/// Decides when to take a checkpoint, and truncates the log after it.
pub(crate) struct Checkpointer {
    phase: Phase,
    /// The replay position of the latest checkpoint.
    log_position: LogPosition,
    /// The latest checkpoint refers to nothing before this position; 0 if that is unknown.
    referenced_position: LogPosition,
    /// How far the log may grow until the checkpoint in progress is written.
    log_end_max: LogPosition,
    retained_entry_count: usize,
    /// Clients that wait for the checkpoint in progress, and for the next one.
    current_requests: Vec<RequestId>,
    next_requests: Vec<RequestId>,
    /// The next checkpoint leaves nothing in the log, and is taken however small the memtables are.
    is_forced: bool,
    /// The applied index of each table in the latest checkpoint that has begun, and in the latest that is written.
    frozen_indexes: BTreeMap<TableId, u64>,
    stored_indexes: BTreeMap<TableId, u64>,
    /// `request_entry` needs another checkpoint.
    is_entry_requested: bool,
    /// The tables of the replicas in the latest manifest. A start may give the id of any other to another shard.
    manifest_tables: BTreeSet<TableId>,
    /// Present while a checkpoint is due and has not begun: when to plan it next.
    next_attempt: Option<Timestamp>,
    /// The checkpoint in progress is partial.
    is_partial: bool,
    last_growth: (LogPosition, Timestamp),
}

impl Checkpointer {
    pub(crate) fn new(log_position: LogPosition, manifest_tables: BTreeSet<TableId>, now: Timestamp) -> Self {
        Self {
            phase: Phase::Idle,
            log_position,
            referenced_position: 0,
            log_end_max: LogPosition::MAX,
            retained_entry_count: 0,
            current_requests: Vec::new(),
            next_requests: Vec::new(),
            is_forced: false,
            frozen_indexes: BTreeMap::new(),
            stored_indexes: BTreeMap::new(),
            is_entry_requested: false,
            manifest_tables,
            next_attempt: None,
            is_partial: false,
            last_growth: (log_position, now),
        }
    }

    pub(crate) fn request(&mut self, request: RequestId) {
        self.next_requests.push(request);
    }

    /// Requests a checkpoint that leaves nothing in the log.
    pub(crate) fn force_checkpoint(&mut self, request: RequestId) {
        self.is_forced = true;
        self.request(request);
    }

    /// Returns whether the store has `table` as of its applied entry `index` or a later one, and else brings that about.
    pub(crate) fn request_entry(&mut self, table: TableId, index: u64) -> bool {
        self.is_entry_requested |= self.frozen_indexes.get(&table) < Some(&index);
        self.stored_indexes.get(&table) >= Some(&index)
    }

    /// Updates the memtable accounting, and returns a checkpoint when one is ready to be written.
    pub(crate) fn poll(
        &mut self,
        replicas: &mut BTreeMap<ShardId, Replica>,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> Option<Checkpoint> {
        context.disk.tables.expire_spare_files(raft_services.is_downloading(), context.now);
        measure_memtables(replicas, context);
        context.space.unstored_position.get_or_insert_with(|| {
            let positions = replicas.values().filter_map(|replica| replica.shard.table.first_log_position());
            positions.fold(self.log_position, u64::min)
        });
        if !self.is_forced && context.memory.memtable_bytes < context.memory.memtable_limit / REQUEST_THRESHOLD_DIVISOR
        {
            self.current_requests.append(&mut self.next_requests);
        }
        if matches!(self.phase, Phase::Idle) {
            self.current_requests.drain(..).for_each(|request| context.respond(request, Response::Done));
            self.begin_if_due(replicas, raft_services, context);
        }
        // Large values take log but no memtable, so without this a slow checkpoint would let the log fill the disk.
        context.memory.remaining_log_bytes = self.log_end_max.saturating_sub(context.disk.log.end());
        context.memory.unlogged_bytes = 0;
        let wait_start = context.memory.checkpoint_wait_start.unwrap_or(context.now);
        context.memory.checkpoint_wait_start = context.memory.must_await_checkpoint().then_some(wait_start);
        match mem::replace(&mut self.phase, Phase::Writing) {
            Phase::AwaitingSync(checkpoint, position) if position <= context.disk.synced_position => Some(*checkpoint),
            phase => {
                self.phase = phase;
                None
            }
        }
    }

    /// Call after `poll`. Returns whether the quotas of [`crate::flow::CheckpointLag`] have just ended or been renewed.
    pub(crate) fn update_lag(&self, replicas: &mut BTreeMap<ShardId, Replica>, context: &mut Context) -> bool {
        let memory = &mut context.memory;
        let is_lagging = !matches!(self.phase, Phase::Idle) && memory.memtable_bytes >= memory.memtable_limit;
        let has_ended = memory.checkpoint_lag.update_state(is_lagging, context.now);
        // A snapshot would take the room that the peers leave.
        let is_announced = memory.checkpoint_lag.is_announced(context.now)
            && replicas.values_mut().all(|replica| replica.snapshots.get_download_table().is_none());
        context.announce_checkpoint_lag(is_announced);
        let (lag, disk) = (&mut context.memory.checkpoint_lag, &context.disk);
        lag.update_pacing(disk.synced_position, disk.log.end(), context.now) || has_ended
    }

    fn begin_if_due(
        &mut self,
        replicas: &mut BTreeMap<ShardId, Replica>,
        raft_services: &RaftServices,
        context: &mut Context,
    ) {
        let end = context.disk.log.end();
        if context.now - self.last_growth.1 < BURST_END_DURATION {
            self.last_growth.0 = end;
        }
        let has_grown = end - self.last_growth.0 >= IDLE_GROWTH_BYTES_MAX;
        let is_disk_full = !context.has_disk_room(SpaceUse::NewData, 0);
        let idle_timeout = if is_disk_full { FULL_DISK_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        let has_timed_out = !has_grown && context.now - self.last_growth.1 >= idle_timeout;
        if has_grown || has_timed_out {
            self.last_growth = (end, context.now);
        }
        let has_garbage =
            end - self.referenced_position >= IDLE_LOG_BYTES_MIN || !context.disk.tables.dropped.is_empty();
        let is_idle = has_timed_out && (has_garbage || has_many_tombstones(replicas));
        let log_bytes_max = context.get_checkpoint_log_bytes();
        let lacks_space = context.measure_unstored_bytes() > context.get_checkpoint_space_limit();
        let is_due = mem::take(&mut self.is_entry_requested)
            || lacks_space
            || is_idle
            || !self.next_requests.is_empty()
            || end - self.log_position >= log_bytes_max
            || context.memory.memtable_bytes >= context.memory.memtable_limit
            || count_entries(replicas) >= self.retained_entry_count + NEW_ENTRY_COUNT_MAX
            || replicas.values().any(|replica| replica.durability == Durability::NeedsCheckpoint);
        if is_due {
            self.next_attempt.get_or_insert(context.now);
        }
        if self.next_attempt.is_none_or(|time| context.now < time) {
            return;
        }
        self.is_forced |= is_idle;
        let CheckpointPlan { partial_tables, complete_bytes, is_blocked } =
            plan_checkpoint(replicas, &self.manifest_tables, context);
        context.space.is_checkpoint_blocked = is_blocked;
        match (partial_tables, complete_bytes) {
            (Some(PartialTables { tables, entries, bytes_max }), _) => {
                context.freeze_unstored_bytes(bytes_max, None);
                let checkpoint =
                    Checkpoint { dropped_tables: Vec::new(), tables, extent: Extent::Partial(entries), bytes_max };
                self.await_sync(checkpoint, replicas, context);
            }
            (None, _) if is_blocked => self.next_attempt = Some(context.now + BLOCKED_RETRY_INTERVAL),
            (None, bytes_max) => self.begin_complete(bytes_max, lacks_space, replicas, raft_services, context),
        }
    }

    /// Without `bytes_max`, the disk has room for many times the checkpoint.
    fn begin_complete(
        &mut self,
        bytes_max: Option<u64>,
        lacks_space: bool,
        replicas: &mut BTreeMap<ShardId, Replica>,
        raft_services: &RaftServices,
        context: &mut Context,
    ) {
        let (end, log_bytes_max) = (context.disk.log.end(), context.get_checkpoint_log_bytes());
        // Values that are smaller than their keys in the memtables cost more to keep in the log than to store.
        let has_small_values = context.memory.memtable_bytes >= context.memory.memtable_limit
            && end - self.log_position < context.memory.memtable_limit as u64 / 2;
        let keep_position = if mem::take(&mut self.is_forced) || has_small_values || lacks_space {
            end
        } else {
            end.saturating_sub(log_bytes_max)
        };
        let (tables, manifest) = freeze(replicas, keep_position, raft_services, context);
        self.frozen_indexes = manifest.replicas.values().map(|saved| (saved.table, saved.applied.index)).collect();
        self.manifest_tables = self.frozen_indexes.keys().copied().collect();
        let kept_values = manifest.replicas.values().flat_map(|saved| &saved.logged_values);
        let kept_positions = kept_values.map(|(_, value)| value.slice.position);
        (self.log_position, self.referenced_position) = (end, kept_positions.fold(end, u64::min));
        let kept_bytes = context.disk.log.end() - self.referenced_position;
        let bytes_max = bytes_max.unwrap_or_else(|| context.measure_unstored_bytes().saturating_sub(kept_bytes));
        context.freeze_unstored_bytes(bytes_max, Some(self.referenced_position));
        self.current_requests.append(&mut self.next_requests);
        self.log_end_max = context.disk.log.end().saturating_add(context.config.checkpoint_log_bytes.saturating_mul(2));
        self.next_attempt = None;
        let (dropped_tables, extent) = (mem::take(&mut context.disk.tables.dropped), Extent::Complete(manifest.into()));
        self.await_sync(Checkpoint { dropped_tables, tables, extent, bytes_max }, replicas, context);
    }

    fn await_sync(&mut self, checkpoint: Checkpoint, replicas: &mut BTreeMap<ShardId, Replica>, context: &mut Context) {
        measure_memtables(replicas, context);
        (self.is_partial, context.memory.checkpoint_start) = (checkpoint.is_partial(), Some(context.now));
        self.phase = Phase::AwaitingSync(Box::new(checkpoint), context.disk.log.end());
    }

    pub(crate) fn finish(
        &mut self,
        store: StoreState,
        replicas: &mut BTreeMap<ShardId, Replica>,
        raft_services: &RaftServices,
        context: &mut Context,
    ) {
        assert!(matches!(self.phase, Phase::Writing), "no checkpoint was being written");
        (self.phase, self.log_end_max) = (Phase::Idle, LogPosition::MAX);
        (context.memory.checkpoint_wait_start, context.memory.checkpoint_start) = (None, None);
        context.counters.checkpoints_written += 1;
        context.space.finish_checkpoint();
        replicas.values_mut().flat_map(Replica::iter_tables).for_each(|table| table.finish_checkpoint(&store));
        context.disk.tables.store = store;
        if self.is_partial {
            return;
        }
        self.stored_indexes = self.frozen_indexes.clone();
        let retained_bytes = context.config.retained_log_bytes.min(context.get_checkpoint_space_limit());
        let retained_position = self.log_position.saturating_sub(retained_bytes);
        // A snapshot would put more load on a follower that is behind because of its load.
        let follower_position =
            retained_position.min(self.log_position.saturating_sub(context.get_checkpoint_log_bytes()));
        let mut needed_position = self.referenced_position;
        for replica in replicas.values_mut() {
            if replica.durability == Durability::InCheckpoint {
                replica.durability = Durability::Durable;
                let record = LogRecord::Snapshot { shard: replica.shard.id, applied: replica.shard.applied };
                record.append_to(&context.disk.log, Bytes::new());
            }
            let pinned_index =
                replica.snapshots.get_pinned_index(|node| replica.group.get_match_index(node)).unwrap_or(u64::MAX);
            let match_index = replica.group.find_slowest_match(raft_services, context.now).unwrap_or(u64::MAX);
            replica.group.compact(pinned_index.min(match_index), retained_position);
            replica.group.compact(pinned_index, follower_position);
            // Without the first entry, an empty replica gets a snapshot, whose records are compressed and sorted.
            let replayed_bytes_max = REPLAYED_CHUNK_COUNT_MAX * context.config.snapshot_chunk_bytes;
            if replica.group.entries().measure_complete_log().is_some_and(|bytes| bytes > replayed_bytes_max) {
                replica.group.compact(pinned_index.min(match_index).min(1), self.log_position);
            }
            let positions = [
                replica.group.entries().first_position(),
                replica.shard.table.first_log_position(),
                replica.snapshots.get_pinned_position(),
            ];
            needed_position = positions.into_iter().flatten().fold(needed_position, u64::min);
        }
        self.retained_entry_count = count_entries(replicas);
        context.disk.log.0.borrow_mut().discard_before(needed_position);
    }
}

/// `store` has the same entries as the current one.
pub(crate) fn replace_store(store: StoreState, replicas: &mut BTreeMap<ShardId, Replica>, context: &mut Context) {
    replicas.values_mut().flat_map(Replica::iter_tables).for_each(|table| table.replace_store(&store));
    context.disk.tables.store = store;
}

fn measure_memtables(replicas: &mut BTreeMap<ShardId, Replica>, context: &mut Context) {
    let (mut byte_count, mut put_count) = (0, 0);
    for table in replicas.values_mut().flat_map(Replica::iter_tables) {
        (byte_count, put_count) = (byte_count + table.active_bytes(), put_count + table.scattered_put_count);
    }
    context.memory.memtable_bytes = byte_count;
    context.space.split_page_bytes = put_count * context.disk.tables.store.view.get_page_bytes();
}

fn has_many_tombstones(replicas: &BTreeMap<ShardId, Replica>) -> bool {
    replicas.values().map(|replica| replica.shard.table.count_tombstones()).sum::<usize>() >= IDLE_TOMBSTONE_COUNT_MIN
}

fn count_entries(replicas: &BTreeMap<ShardId, Replica>) -> usize {
    replicas.values().map(|replica| replica.group.entries().len()).sum()
}

/// Short-lived values that the log holds from `keep_position` on are left there.
fn freeze(
    replicas: &mut BTreeMap<ShardId, Replica>,
    keep_position: LogPosition,
    raft_services: &RaftServices,
    context: &mut Context,
) -> (Vec<Arc<FrozenTable>>, Manifest) {
    let mut manifest = Manifest {
        format_version: context.cluster_version,
        log_position: context.disk.log.end(),
        next_table: context.disk.tables.next_id,
        map: (context.map.version > 0).then(|| context.map.clone()),
        processes: context.processes.clone(),
        recovery_history: context.recovery_history.clone(),
        founding: context.founding,
        timeline: raft_services.watermarks.timeline.clone(),
        watermarks: raft_services.watermarks.table.clone(),
        ..Manifest::default()
    };
    let mut tables = Vec::new();
    let mut keep_count = context.memory.memtable_limit / MEMTABLE_BYTES_PER_KEPT_VALUE;
    for (&id, replica) in replicas {
        let shard = &mut replica.shard;
        shard.table.index_footprints();
        let recent_links = shard.table.index_old_links(keep_position, keep_count);
        keep_count -= recent_links.len();
        // Splitting takes linear time.
        let (kept, mut logged_values) = if keep_count > 0 && keep_position < manifest.log_position {
            shard.table.active.split_logged(keys::get_short_lived_range(), keep_position, keep_count)
        } else {
            Default::default()
        };
        keep_count -= logged_values.len();
        logged_values.extend(recent_links);
        tables.push(shard.table.begin_checkpoint(kept));
        if let Some(table) = replica.snapshots.get_download_table() {
            tables.push(table.begin_checkpoint(Memtable::default()));
            manifest.orphan_tables.push(table.id);
        }
        if replica.durability == Durability::NeedsCheckpoint {
            replica.durability = Durability::InCheckpoint;
        }
        let (vote, ledger) = (replica.group.begin_checkpoint(context), shard.ledger.clone());
        let (table, applied, mark) = (shard.table.id, shard.applied, replica.group.get_mark());
        manifest.replicas.insert(id, SavedReplica { table, applied, vote, mark, ledger, logged_values });
    }
    (tables, manifest)
}
