//! Opens a node from its last checkpoint and the log records after it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use meshvm_protocol::ShardId;

use crate::checkpoint::{Checkpointer, MANIFEST_KEY, Manifest, SavedReplica};
use crate::config::{Config, Identity};
use crate::context::{Context, SharedLog, Tables};
use crate::error::{FatalError, decode, decode_next};
use crate::io::{Log, LogPosition, StoreView, Timestamp};
use crate::replica::Replica;
use crate::replication::{EntryId, Group, LogRecord, RaftLog, Vote};
use crate::state::{Ledger, Shard};
use crate::store::Table;
use crate::{DISK_FORMAT_VERSION, Node};

struct RecoveringReplica {
    shard: Shard,
    entries: RaftLog,
    vote: Option<Vote>,
}

pub struct Recovery {
    identity: Identity,
    config: Config,
    tables: Tables,
    replay_position: LogPosition,
    replicas: BTreeMap<ShardId, RecoveringReplica>,
}

impl Recovery {
    /// An empty `store` means a new or wiped node.
    pub fn new(identity: Identity, config: Config, store: Rc<dyn StoreView>) -> Result<Self, FatalError> {
        let mut manifest = read_manifest(&*store)?;
        let mut tables = Tables { store, next_id: manifest.next_table, dropped: manifest.orphan_tables };
        let mut replicas = BTreeMap::new();
        for id in identity.map.all_shards().filter(|&shard| identity.map.get_replicas(shard).contains(&identity.node)) {
            let (table, applied, vote, ledger) = match manifest.replicas.remove(&id) {
                Some(SavedReplica { table, applied, vote, ledger, logged_values }) => {
                    let mut table = Table::new(table, tables.store.clone());
                    table.restore_logged(&logged_values);
                    (table, applied, vote, ledger)
                }
                None => (tables.create(), EntryId::default(), None, Ledger::default()),
            };
            let shard = Shard { id, applied, ledger, table, stop_count: 0, last_stop_job: None };
            replicas.insert(id, RecoveringReplica { shard, entries: RaftLog::new(applied), vote });
        }
        Ok(Self { identity, config, tables, replay_position: manifest.log_position, replicas })
    }

    /// Where replay starts: an earlier value of [`Log::end`], or 0 without a checkpoint.
    pub fn replay_position(&self) -> LogPosition {
        self.replay_position
    }

    /// Takes each intact record from `replay_position` on, in order. The records must be durable.
    pub fn replay_record(&mut self, position: LogPosition, record: Bytes) -> Result<(), FatalError> {
        let mut data = &record[..];
        let header = decode_next(&mut data)?;
        let (LogRecord::Entry { shard, .. } | LogRecord::Vote { shard, .. }) = header;
        let corrupt = |problem: &str| FatalError::Corrupt(format!("log record {header:?} at {position} {problem}"));
        let replica = self.replicas.get_mut(&shard).ok_or_else(|| corrupt("is for a shard of another node"))?;
        match header {
            LogRecord::Vote { vote, .. } => replica.vote = Some(vote),
            LogRecord::Entry { id, committed_index, .. } => {
                let entries = &mut replica.entries;
                // A checkpoint that never finished has logged some entries a second time.
                if entries.get_id(id.index) != Some(id) {
                    if id.index <= entries.applied_index() || id.index > entries.last_index() + 1 {
                        return Err(corrupt(&format!("does not follow entry {}", entries.last_index())));
                    }
                    entries.append(id, Bytes::copy_from_slice(data), position + (record.len() - data.len()) as u64);
                }
                while entries.applied_index() < committed_index.min(id.index) {
                    entries.apply_next(&mut replica.shard)?;
                }
            }
        }
        Ok(())
    }

    pub fn finish(self, log: Box<dyn Log>, now: Timestamp) -> Result<Node, FatalError> {
        if log.end() < self.replay_position {
            let message = format!("the log ends at {}, before its checkpoint at {}", log.end(), self.replay_position);
            return Err(FatalError::Corrupt(message));
        }
        let context = Context::new(self.identity, self.config, SharedLog(Rc::new(RefCell::new(log))), self.tables, now);
        let replicas = self.replicas.into_iter().map(|(id, RecoveringReplica { shard, entries, vote })| {
            (id, Replica::new(Group::new(id, entries, vote, &context), Shard { stop_count: 0, ..shard }))
        });
        Ok(Node::new(replicas.collect(), Checkpointer::new(self.replay_position, now), context))
    }
}

fn read_manifest(store: &dyn StoreView) -> Result<Manifest, FatalError> {
    let Some(bytes) = store.get(MANIFEST_KEY)? else { return Ok(Manifest::default()) };
    match decode(bytes)? {
        DISK_FORMAT_VERSION => decode(bytes),
        // Not `Corrupt`: another release can read the data, so it must stay where it is.
        version => Err(std::io::Error::other(format!(
            "the checkpoint has format version {version}, but this release reads version {DISK_FORMAT_VERSION}"
        ))
        .into()),
    }
}
