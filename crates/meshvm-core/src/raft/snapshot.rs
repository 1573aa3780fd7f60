//! Copies a shard to a replica whose log is too far behind.
//!
//! The receiver pulls one chunk at a time into a new table, so memory stays bounded and its old state stays valid
//! until the copy is complete. All downloads of a node share one limit on bytes per second.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Configuration, NodeId, ShardId};

use super::RaftServices;
use crate::context::Context;
use crate::error::Result;
use crate::io::{LogPosition, Timestamp};
use crate::state::{EntryId, Shard};
use crate::store::{Table, UnpackedCommands, keys};
use crate::wire::{Body, SnapshotChunk};

const DOWNLOAD_COUNT_MAX: usize = 3;
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_COUNT_MAX: u32 = 6;
/// Also the time that the receiver has to make the snapshot durable before the entries after it may be compacted.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

struct Upload {
    snapshot: Shard,
    last_request: Timestamp,
}

struct Download {
    source: NodeId,
    /// Known from the first chunk on.
    applied: Option<EntryId>,
    table: Table,
    last_key: Vec<u8>,
    next_request: Timestamp,
    unanswered_count: u32,
}

#[derive(Default)]
pub(crate) struct Snapshots {
    uploads: BTreeMap<NodeId, Upload>,
    download: Option<Download>,
}

impl Snapshots {
    pub(crate) fn get_download_table(&mut self) -> Option<&mut Table> {
        self.download.as_mut().map(|download| &mut download.table)
    }

    pub(crate) fn get_upload_table(&self, receiver: NodeId) -> Option<&Table> {
        self.uploads.get(&receiver).map(|upload| &upload.snapshot.table)
    }

    pub(crate) fn is_downloading(&self) -> bool {
        self.download.is_some()
    }

    /// The entries after this index must be kept for the receivers.
    pub(crate) fn get_pinned_index(&self) -> Option<u64> {
        self.uploads.values().map(|upload| upload.snapshot.applied.index).min()
    }

    pub(crate) fn get_pinned_position(&self) -> Option<LogPosition> {
        self.uploads.values().filter_map(|upload| upload.snapshot.table.first_log_position()).min()
    }

    /// Drops the snapshots from which the log cannot continue, because this replica has since installed one itself.
    pub(crate) fn drop_uploads_before(&mut self, compacted: EntryId) {
        self.uploads.retain(|_, upload| upload.snapshot.applied.index >= compacted.index);
    }

    pub(crate) fn serve_request(
        &mut self,
        receiver: NodeId,
        index: Option<u64>,
        start_after: Vec<u8>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if index.is_none() {
            self.uploads
                .entry(receiver)
                .or_insert_with(|| Upload { snapshot: shard.clone(), last_request: context.now });
        }
        let upload = self.uploads.get_mut(&receiver);
        let Some(upload) = upload.filter(|upload| index.is_none_or(|index| index == upload.snapshot.applied.index))
        else {
            return Ok(());
        };
        upload.last_request = context.now;
        upload.snapshot.table.index_records()?;
        let (mut pairs, mut bytes) = (Vec::new(), 0);
        let mut cache = UnpackedCommands::default();
        upload.snapshot.table.read().scan(&[], &keys::get_successor(&start_after), |key, value| {
            let value = value.read_cached(&context.disk.log, &mut cache)?;
            bytes += key.len() + value.len();
            pairs.push((Bytes::copy_from_slice(key), value));
            Ok(if bytes < context.config.snapshot_chunk_bytes {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        let ledger = (bytes < context.config.snapshot_chunk_bytes).then(|| Box::new(upload.snapshot.ledger.clone()));
        let configuration = ledger.as_ref().and_then(|ledger| ledger.configuration);
        let processes = context.list_processes(configuration.iter().flat_map(Configuration::iter_members));
        let chunk = SnapshotChunk { applied: upload.snapshot.applied, start_after, pairs, ledger, processes };
        context.send(receiver, Body::SnapshotChunk(shard.id, chunk));
        Ok(())
    }

    pub(crate) fn begin_download(
        &mut self,
        source: NodeId,
        shard: ShardId,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) {
        if self.download.is_none() && raft_services.snapshot_download_count < DOWNLOAD_COUNT_MAX {
            raft_services.snapshot_download_count += 1;
            self.download = Some(Download {
                source,
                applied: None,
                table: context.disk.tables.create(),
                last_key: Vec::new(),
                next_request: raft_services.snapshot_throttle.get_resume_time(),
                unanswered_count: 0,
            });
            self.tick(shard, raft_services, context);
        }
    }

    fn end_download(&mut self, raft_services: &mut RaftServices) -> Option<Table> {
        let download = self.download.take()?;
        raft_services.snapshot_download_count -= 1;
        Some(download.table)
    }

    pub(crate) fn cancel_download(&mut self, raft_services: &mut RaftServices, context: &mut Context) {
        let table = self.end_download(raft_services);
        context.disk.tables.dropped.extend(table.map(|table| table.id));
    }

    /// Returns the copied shard after the last chunk.
    pub(crate) fn handle_chunk(
        &mut self,
        sender: NodeId,
        chunk: SnapshotChunk,
        raft_services: &mut RaftServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Option<Shard> {
        let download = self.download.as_mut().filter(|download| {
            (download.source, &download.last_key) == (sender, &chunk.start_after)
                && download.applied.is_none_or(|applied| applied == chunk.applied)
        })?;
        download.applied = Some(chunk.applied);
        download.next_request = raft_services.snapshot_throttle.record_bytes(chunk.estimate_bytes(), context.now);
        download.unanswered_count = 0;
        if let Some((last_key, _)) = chunk.pairs.last() {
            download.last_key = last_key.to_vec();
        }
        for (key, value) in chunk.pairs {
            download.table.active.insert_new(key[..].into(), value[..].into());
        }
        let Some(ledger) = chunk.ledger else {
            self.tick(shard.id, raft_services, context);
            return None;
        };
        context.merge_processes(&chunk.processes);
        let table = self.end_download(raft_services)?;
        Some(Shard { id: shard.id, applied: chunk.applied, ledger: *ledger, table, stop_count: shard.stop_count })
    }

    pub(crate) fn tick(&mut self, shard: ShardId, raft_services: &mut RaftServices, context: &mut Context) {
        self.uploads.retain(|_, upload| context.now - upload.last_request < UPLOAD_IDLE_TIMEOUT);
        let Some(download) = self.download.as_mut().filter(|download| context.now >= download.next_request) else {
            return;
        };
        if download.unanswered_count == REQUEST_COUNT_MAX {
            self.cancel_download(raft_services, context);
        } else if !context.memory.must_await_checkpoint() {
            download.unanswered_count += 1;
            download.next_request = context.now + REQUEST_INTERVAL;
            let (index, start_after) = (download.applied.map(|applied| applied.index), download.last_key.clone());
            context.send(download.source, Body::SnapshotRequest { shard, index, start_after });
        }
    }
}
