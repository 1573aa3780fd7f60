//! Opens a node from its last checkpoint and the log records after it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use meshvm_protocol::format::decode_as_version;
use meshvm_protocol::{ClusterMap, FoundingId, Incarnation, NodeId, RecoveryHistory, ShardId, check_installed_version};

use super::Node;
use super::checkpoint::{Checkpointer, MANIFEST_PREFIX, Manifest, SavedReplica, encode_partial_key};
use crate::codec::{decode, decode_next};
use crate::config::{Config, Identity};
use crate::context::Context;
use crate::error::FatalError;
use crate::flow::Memory;
use crate::io::{Log, LogPosition, StoreView, Timestamp};
use crate::membership::{adopt_version, reconcile_replicas};
use crate::raft::{Group, LogRecord, PinRecord, RaftLog, RaftServices, Vote, WatermarkTracker};
use crate::replica::Replica;
use crate::state::{EntryId, Shard};
use crate::store::{Disk, Memtable, SharedLog, StoreState, Table, TableId, Tables};
use crate::wire::{Mark, ProcessId, Timeline, WatermarkTable};

struct ReplayedReplica {
    shard: Shard,
    entries: RaftLog,
    vote: Option<Vote>,
    mark: Mark,
    pin: Option<PinRecord>,
}

impl ReplayedReplica {
    fn new(shard: Shard, vote: Option<Vote>, mark: Mark) -> Self {
        Self { entries: RaftLog::new(shard.applied), shard, vote, mark, pin: None }
    }

    /// Applies the entries of which a partial checkpoint may have stored some writes. They were committed.
    fn apply_stored_entries(&mut self, store: &dyn StoreView) -> Result<(), FatalError> {
        let Some(stored) = store.get(&encode_partial_key(self.shard.table.id))? else { return Ok(()) };
        let id: EntryId = decode(stored)?;
        if self.entries.applied_index() < id.index && self.entries.get_id(id.index) != Some(id) {
            let message = format!("the store has writes of shard {} as of {id:?}, which the log lacks", self.shard.id);
            return Err(FatalError::Damaged(message));
        }
        while self.entries.applied_index() < id.index {
            self.entries.apply_next(&mut self.shard)?;
        }
        Ok(())
    }
}

/// A node that is being opened: create it, pass it the log with [`Startup::replay_record`], then [`Startup::finish`].
pub struct Startup {
    identity: Identity,
    config: Config,
    tables: Tables,
    replay_position: LogPosition,
    manifest_tables: BTreeSet<TableId>,
    replicas: BTreeMap<ShardId, ReplayedReplica>,
    processes: BTreeMap<NodeId, ProcessId>,
    recovery_history: RecoveryHistory,
    founding: Option<FoundingId>,
    cluster_version: u32,
    timeline: Timeline,
    watermarks: WatermarkTable,
    /// See [`Memory::get_apply_limit`].
    apply_limit: usize,
    /// What replay has added to the memtables.
    memtable_bytes: usize,
    /// Whether the tables keep only the last write of each record, which is slower.
    is_indexing: bool,
}

impl Startup {
    /// An empty `store` means a new or wiped node.
    pub fn new(mut identity: Identity, config: Config, store: StoreState) -> Result<Self, FatalError> {
        let manifest = read_manifest(&*store.view, config.installed_version)?;
        let tables = Tables::open(store, manifest.next_table, manifest.orphan_tables);
        let mut replicas = BTreeMap::new();
        if let Some(map) = manifest.map.filter(|map| map.version > identity.map.version) {
            identity.map = map;
        }
        for (id, SavedReplica { table, applied, vote, mark, ledger, logged_values }) in manifest.replicas {
            let mut table = Table::new(table, &tables.store);
            table.active = Memtable::from_logged(&logged_values);
            replicas.insert(
                id,
                ReplayedReplica::new(Shard { applied, ledger, ..Shard::create_empty(id, table) }, vote, mark),
            );
        }
        Ok(Self {
            apply_limit: Memory::new(config.memory_budget_bytes).get_apply_limit(),
            memtable_bytes: 0,
            is_indexing: false,
            identity,
            config,
            tables,
            replay_position: manifest.log_position,
            manifest_tables: replicas.values().map(|replica| replica.shard.table.id).collect(),
            replicas,
            processes: manifest.processes,
            recovery_history: manifest.recovery_history,
            timeline: manifest.timeline,
            watermarks: manifest.watermarks,
            cluster_version: manifest.format_version,
            founding: manifest.founding.or(matches!(manifest.format_version, 1 | 2).then_some(FoundingId::UPGRADED)),
        })
    }

    /// Where replay starts: an earlier value of [`Log::end`], or 0 without a checkpoint.
    pub fn replay_position(&self) -> LogPosition {
        self.replay_position
    }

    /// The start of the part of the log that the node needs, which includes the values that the checkpoint has left there.
    pub fn get_first_needed_position(&self) -> LogPosition {
        let positions = self.replicas.values().filter_map(|replica| replica.shard.table.first_log_position());
        positions.fold(self.replay_position, LogPosition::min)
    }

    /// Takes each intact record from `replay_position` on, in order. The records must be durable.
    pub fn replay_record(&mut self, position: LogPosition, record: Bytes) -> Result<(), FatalError> {
        let mut data = &record[..];
        let header = decode_next(&mut data)?;
        let create_error =
            |problem: &str| FatalError::ViolatedInvariant(format!("log record {header:?} at {position} {problem}"));
        let report_old_store = || {
            FatalError::Damaged(format!("the store lacks a snapshot that precedes log record {header:?} at {position}"))
        };
        match header {
            LogRecord::Map => {
                let map: ClusterMap = crate::membership::decode_map(data)?;
                if map.version > self.identity.map.version {
                    self.identity.map = map;
                }
            }
            LogRecord::Process { node, process } => drop(self.processes.insert(node, process)),
            LogRecord::Snapshot { shard, applied } => {
                if self.replicas.get(&shard).is_none_or(|replica| replica.shard.applied < applied) {
                    return Err(report_old_store());
                }
            }
            LogRecord::Removal { shard } => {
                self.tables.dropped.extend(self.replicas.remove(&shard).map(|replica| replica.shard.table.id));
            }
            LogRecord::Vote { shard, .. }
            | LogRecord::Entry { shard, .. }
            | LogRecord::QuorumEntry { shard, .. }
            | LogRecord::Mark { shard, .. }
            | LogRecord::Pin { shard, .. }
            | LogRecord::MarkOfVersion2 { shard, .. }
                if shard.0 > self.identity.map.data_shard_count() =>
            {
                return Err(create_error("is for a shard that the cluster does not have"));
            }
            LogRecord::Vote { shard, vote } => self.open_replica(shard).vote = Some(vote),
            LogRecord::Mark { shard, mark } => self.open_replica(shard).mark = mark,
            LogRecord::Pin { shard, record } => self.open_replica(shard).pin = record,
            LogRecord::MarkOfVersion2 { shard, generations } => {
                self.open_replica(shard).mark = Mark::from_version_2(generations)
            }
            LogRecord::Commit { shard, index } => {
                if self.replicas.get(&shard).is_none_or(|replica| index > replica.entries.last_index()) {
                    return Err(create_error("is for an entry that the log lacks"));
                }
                self.apply_entries(shard, index)?;
            }
            LogRecord::Founding(id) => {
                self.founding = Some(id);
                (self.recovery_history, self.watermarks) = Default::default();
            }
            LogRecord::ClusterVersion(version) => self.cluster_version = version,
            LogRecord::Timeline => self.timeline = decode(data)?,
            LogRecord::Watermarks => self.watermarks.append(&mut decode(data)?),
            LogRecord::RecoveryHistory => self.recovery_history = decode(data)?,
            LogRecord::Entry { shard, id, committed_index } | LogRecord::QuorumEntry { shard, id, committed_index } => {
                let replica = self.open_replica(shard);
                let entries = &mut replica.entries;
                // A checkpoint that never finished has logged some entries a second time.
                if entries.get_id(id.index) != Some(id) {
                    // Format versions 1 and 2 have no `Snapshot` record.
                    if id.index > entries.last_index() + 1 {
                        return Err(report_old_store());
                    }
                    if id.index <= entries.applied_index() {
                        return Err(create_error(&format!("does not follow entry {}", entries.last_index())));
                    }
                    entries.append(id, Bytes::copy_from_slice(data), position + (record.len() - data.len()) as u64);
                }
                if let LogRecord::QuorumEntry { .. } = header {
                    entries.salvageable_index = entries.salvageable_index.max(id.index);
                }
                self.apply_entries(shard, committed_index.min(id.index))?;
            }
        }
        Ok(())
    }

    /// Applies at most what a running node holds in its frozen and its active memtables. The node applies the rest
    /// between checkpoints.
    fn apply_entries(&mut self, shard: ShardId, committed_index: u64) -> Result<(), FatalError> {
        if !self.is_indexing && self.memtable_bytes > self.apply_limit {
            (self.is_indexing, self.memtable_bytes) = (true, 0);
            for replica in self.replicas.values_mut() {
                replica.shard.table.index_records()?;
                self.memtable_bytes += replica.shard.table.active_bytes();
            }
        }
        let ReplayedReplica { shard, entries, .. } = self.replicas.get_mut(&shard).expect("the replica is open");
        entries.salvageable_index = entries.salvageable_index.max(committed_index);
        while entries.applied_index() < committed_index && self.memtable_bytes <= 2 * self.apply_limit {
            let old_bytes = shard.table.active_bytes();
            entries.apply_next(shard)?;
            if self.is_indexing {
                shard.table.index_records()?;
            }
            self.memtable_bytes = (self.memtable_bytes + shard.table.active_bytes()).saturating_sub(old_bytes);
        }
        Ok(())
    }

    fn open_replica(&mut self, shard: ShardId) -> &mut ReplayedReplica {
        let create = || ReplayedReplica::new(Shard::create_empty(shard, self.tables.create()), None, Mark::default());
        self.replicas.entry(shard).or_insert_with(create)
    }

    pub fn finish(mut self, log: Box<dyn Log>, now: Timestamp) -> Result<Node, FatalError> {
        if log.end() < self.replay_position {
            let message = format!("the log ends at {}, before its checkpoint at {}", log.end(), self.replay_position);
            return Err(FatalError::Damaged(message));
        }
        self.replicas.values_mut().try_for_each(|replica| replica.apply_stored_entries(&*self.tables.store.view))?;
        self.replicas.values_mut().for_each(|replica| replica.shard.table.defer_records());
        let disk = Disk::new(SharedLog(Rc::new(RefCell::new(log))), self.tables, now);
        let watermarks = WatermarkTracker::open(self.timeline, self.watermarks, &disk);
        let mut context = Context::new(self.identity, self.config, disk, now).with_saved_processes(self.processes);
        context.cluster_version = context.cluster_version.max(self.cluster_version);
        adopt_version(context.map.activated_version, &mut context)?;
        // Format version 2 has no history.
        for replica in self.replicas.values() {
            self.recovery_history.pad_to(Incarnation::from_number(replica.shard.applied.index));
        }
        context.recovery_history = self.recovery_history;
        let has_vote = self.replicas.values().any(|replica| replica.vote.is_some());
        let upgraded_founding = (has_vote || context.map.version > 0).then_some(FoundingId::UPGRADED);
        context.founding = self.founding.or(context.map.founding).or(upgraded_founding);
        let mut raft_services = RaftServices::new(watermarks, &context);
        let replicas = self.replicas.into_iter().map(|(id, ReplayedReplica { shard, entries, vote, mark, pin })| {
            (
                id,
                Replica::new(
                    Group::new(id, entries, vote, &mut context).with_saved_mark(mark).with_pin_record(pin, now),
                    Shard { stop_count: 0, ..shard },
                ),
            )
        });
        let mut replicas = replicas.collect();
        reconcile_replicas(&mut replicas, &mut raft_services, &mut context);
        Ok(Node::new(
            replicas,
            Checkpointer::new(self.replay_position, self.manifest_tables, now),
            raft_services,
            context,
        ))
    }
}

fn read_manifest(store: &dyn StoreView, installed_version: u32) -> Result<Manifest, FatalError> {
    let mut bytes = Vec::new();
    for entry in store.scan(MANIFEST_PREFIX)? {
        match entry? {
            (key, part) if key.starts_with(MANIFEST_PREFIX) => bytes.extend_from_slice(part),
            _ => break,
        }
    }
    if bytes.is_empty() {
        return Ok(Manifest::default());
    }
    let version = decode(&bytes)?;
    check_installed_version(version, installed_version)?;
    decode_as_version(version, || decode(&bytes))
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::Epoch;

    use super::*;
    use crate::codec::encode;
    use crate::io::StoreCursor;

    /// Has only the marker of an incomplete checkpoint of table 7.
    struct PartialStore(Vec<u8>);

    impl StoreView for PartialStore {
        fn get(&self, key: &[u8]) -> std::io::Result<Option<&[u8]>> {
            Ok((*key == *encode_partial_key(TableId(7))).then_some(&self.0))
        }

        fn scan(&self, _: &[u8]) -> std::io::Result<StoreCursor<'_>> {
            Ok(Box::new(std::iter::empty()))
        }

        fn load_file_ranges(&self, _: Vec<meshvm_sorted_files::FileRange>) -> crate::LoadSequence {
            unreachable!("the store lists no files")
        }
    }

    #[test]
    fn replay_reaches_the_entry_of_an_incomplete_checkpoint_or_reports_damage() {
        for (table, epoch, index, expected_index) in
            [(7, 1, 2, Some(2)), (8, 1, 2, Some(0)), (7, 1, 4, None), (7, 2, 2, None)]
        {
            let store = Rc::new(PartialStore(encode(&EntryId { epoch: Epoch(epoch), index }).to_vec()));
            let state = StoreState { view: store.clone(), record_files: Default::default() };
            let shard = Shard::create_empty(ShardId(1), Table::new(TableId(table), &state));
            let mut replica = ReplayedReplica::new(shard, None, Mark::default());
            (1..=3).for_each(|index| replica.entries.append(EntryId { epoch: Epoch(1), index }, Bytes::new(), 0));
            let applied_index = match replica.apply_stored_entries(&*store) {
                Err(FatalError::Damaged(_)) => None,
                result => result.map(|()| Some(replica.shard.applied.index)).unwrap(),
            };
            assert_eq!(applied_index, expected_index, "table {table}, epoch {epoch}, index {index}");
        }
    }
}
