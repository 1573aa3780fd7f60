//! Copies a shard to a replica whose log is too far behind.
//!
//! The receiver pulls one chunk at a time into a new table, so memory stays bounded and its old state stays valid
//! until the copy is complete. All downloads of a node share one limit on bytes per second. If the
//! source's log has outgrown a transfer, the repeat keeps pace with that log, and later downloads repay the excess.
//!
//! The record files are copied as they are, and the receiver skips those that it has, also from an earlier attempt. Its
//! checkpoints write and verify them.
//!
//! No timeout can tell a slow chunk from a lost one. So the source answers a repeated request only with
//! `SnapshotMessage::ChunkSent`, which follows the chunk on its connection. If that arrives first, the chunk is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Configuration, NodeId, ShardId, SpaceUse};
use twox_hash::XxHash3_64;

use super::RaftServices;
use super::snapshot_reader::read_chunk;
use crate::codec::encode;
use crate::context::Context;
use crate::error::Result;
use crate::io::{LogPosition, Timestamp};
use crate::state::{EntryId, Shard};
use crate::store::{FileReceiver, Table, keys};
use crate::wire::{Body, SnapshotChunk, SnapshotMessage, SnapshotPair, SnapshotPosition, SnapshotRequest};

const DOWNLOAD_COUNT_MAX: usize = 3;
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A transfer ends if the other node is silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Another leader replaces a source that is silent for this long.
const SOURCE_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// It also replaces one that sends heartbeats, but owes a chunk for this long.
const CHUNK_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// While a receiver waits for its disk, the source's log may grow by this many checkpoint intervals.
const DISK_WAIT_INTERVAL_COUNT_MAX: u64 = 3;
/// During a whole transfer, it may grow by that much, and by this multiple of the bytes that the receiver has got.
/// The receiver's downloads share its rate, and all of them must outlast a log that grows at four times that rate.
const LOG_BYTES_PER_RECEIVED_BYTE: u64 = 4 * DOWNLOAD_COUNT_MAX as u64;

fn must_await_disk(context: &Context) -> bool {
    context.memory.must_await_checkpoint() || !context.has_disk_room(SpaceUse::Snapshot, 0)
}

struct Upload {
    index: u64,
    file_list_hash: u64,
    /// `None` once the receiver has all chunks, because it holds memory and a reader of the store.
    snapshot: Option<Shard>,
    /// Of the last request that was answered with a chunk.
    nonce: Option<u64>,
    last_message: Timestamp,
    /// Since when the receiver has been waiting for its disk, and the end of the log then.
    disk_wait: Option<(Timestamp, LogPosition)>,
    /// The same for the start of the transfer.
    start: (Timestamp, LogPosition),
    /// The position and the size of the furthest chunk that was sent.
    last_chunk: (SnapshotPosition, u64),
    /// The size of the chunks before it.
    received_bytes: u64,
    /// The previous transfer to this receiver has expired, so this one must keep pace with the log.
    is_repeat: bool,
}

impl Upload {
    fn new(shard: &Shard, is_repeat: bool, context: &Context) -> Self {
        Self {
            index: shard.applied.index,
            file_list_hash: XxHash3_64::oneshot(&encode(&shard.table.get_record_files().to_list())),
            snapshot: Some(shard.clone()),
            nonce: None,
            last_message: context.now,
            disk_wait: None,
            start: (context.now, context.disk.log.end()),
            last_chunk: Default::default(),
            received_bytes: 0,
            is_repeat,
        }
    }

    fn has_expired(&self, context: &Context) -> bool {
        let growth_max = context.get_checkpoint_log_bytes().saturating_mul(DISK_WAIT_INTERVAL_COUNT_MAX);
        let has_log_grown = |(time, position), bytes_max| {
            context.now - time >= SILENCE_TIMEOUT && context.disk.log.end() - position > bytes_max
        };
        // The snapshot keeps every page and file that a deletion frees on this node.
        let is_stalled = self.disk_wait.is_some_and(|(time, _)| context.now - time >= SILENCE_TIMEOUT);
        context.now - self.last_message >= SILENCE_TIMEOUT
            || (is_stalled && self.snapshot.is_some() && context.find_full_disk().is_some())
            || self.disk_wait.is_some_and(|start| has_log_grown(start, growth_max))
            || has_log_grown(self.start, growth_max.saturating_add(self.received_bytes * LOG_BYTES_PER_RECEIVED_BYTE))
    }
}

struct Download {
    source: NodeId,
    /// Known from the first chunk on.
    applied: Option<EntryId>,
    file_list_hash: u64,
    files: Option<FileReceiver>,
    table: Table,
    position: SnapshotPosition,
    /// The nonce and the time of the request whose chunk is awaited.
    request: Option<(u64, Timestamp)>,
    /// When the rate permits the next chunk.
    resume_time: Timestamp,
    awaits_disk: bool,
    last_progress: Timestamp,
}

#[derive(Default)]
pub(crate) struct Snapshots {
    uploads: BTreeMap<NodeId, Upload>,
    /// The receivers whose last transfer expired before its last chunk, although they were not silent.
    slow_receivers: BTreeSet<NodeId>,
    download: Option<Download>,
    /// The source and the index of a complete download that is not durable yet.
    installation: Option<(NodeId, u64)>,
    /// When the source gets the next keepalive or repeated request.
    next_message: Timestamp,
}

impl Snapshots {
    pub(crate) fn get_download_table(&mut self) -> Option<&mut Table> {
        self.download.as_mut().map(|download| &mut download.table)
    }

    pub(crate) fn get_upload_table(&self, receiver: NodeId) -> Option<&Table> {
        self.uploads.get(&receiver)?.snapshot.as_ref().map(|snapshot| &snapshot.table)
    }

    pub(crate) fn is_downloading(&self) -> bool {
        self.download.is_some()
    }

    pub(crate) fn get_download_source(&self) -> Option<NodeId> {
        self.download.as_ref().map(|download| download.source)
    }

    /// The entries after this index must be kept for the receivers.
    pub(crate) fn get_pinned_index(&self, get_match_index: impl Fn(NodeId) -> u64) -> Option<u64> {
        self.uploads.iter().map(|(&receiver, upload)| upload.index.max(get_match_index(receiver))).min()
    }

    pub(crate) fn get_pinned_position(&self) -> Option<LogPosition> {
        self.uploads.values().filter_map(|upload| upload.snapshot.as_ref()?.table.first_log_position()).min()
    }

    /// Drops the snapshots from which the log cannot continue, because this replica has since installed one itself.
    pub(crate) fn drop_uploads_before(&mut self, compacted: EntryId) {
        self.uploads.retain(|_, upload| upload.index >= compacted.index);
    }

    pub(crate) fn serve_request(
        &mut self,
        receiver: NodeId,
        SnapshotRequest { nonce, index, file_list_hash, position }: SnapshotRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<SnapshotMessage> {
        if index.is_none() && self.get_upload_table(receiver).is_none() && !shard.table.awaits_received_files() {
            self.uploads.insert(receiver, Upload::new(shard, self.slow_receivers.remove(&receiver), context));
        }
        let is_requested = |upload: &&mut Upload| {
            index.is_none_or(|index| (index, file_list_hash) == (upload.index, upload.file_list_hash))
        };
        let upload = self.uploads.get_mut(&receiver).filter(is_requested);
        let Some(Upload {
            file_list_hash,
            snapshot: Some(snapshot),
            nonce: last_nonce,
            last_message,
            disk_wait,
            last_chunk,
            received_bytes,
            ..
        }) = upload
        else {
            return Ok(SnapshotMessage::Refusal { nonce });
        };
        (*last_message, *disk_wait) = (context.now, None);
        if last_nonce.replace(nonce) == Some(nonce) {
            return Ok(SnapshotMessage::ChunkSent { nonce });
        }
        let bytes_max = context.config.snapshot_chunk_bytes;
        let (file_bytes, pairs) = read_chunk(&mut snapshot.table, &position, bytes_max, context)?;
        let mut chunk = SnapshotChunk {
            applied: snapshot.applied,
            file_list_hash: *file_list_hash,
            file_list: (position == SnapshotPosition::default()).then(|| snapshot.table.get_record_files().to_list()),
            position,
            file_bytes,
            pairs,
            ledger: None,
            processes: Default::default(),
        };
        if chunk.position > last_chunk.0 {
            *received_bytes += last_chunk.1;
        }
        if chunk.position >= last_chunk.0 {
            *last_chunk = (chunk.position.clone(), chunk.estimate_bytes() as u64);
        }
        if chunk.estimate_bytes() < bytes_max {
            chunk.processes =
                context.list_processes(snapshot.ledger.configuration.iter().flat_map(Configuration::iter_members));
            chunk.ledger = Some(Box::new(snapshot.ledger.clone()));
        }
        Ok(SnapshotMessage::Chunk(chunk))
    }

    pub(crate) fn keep_upload(
        &mut self,
        receiver: NodeId,
        index: u64,
        is_complete: bool,
        awaits_disk: bool,
        context: &Context,
    ) {
        if let Some(upload) = self.uploads.get_mut(&receiver).filter(|upload| upload.index == index) {
            upload.last_message = context.now;
            upload.disk_wait = awaits_disk.then(|| upload.disk_wait.unwrap_or((context.now, context.disk.log.end())));
            upload.snapshot.take_if(|_| is_complete);
        }
    }

    /// Tells the receiver of a repeat to request the next chunk at once, if its chunks do not cover the growth of the log.
    pub(crate) fn request_resumption(&self, shard: ShardId, context: &mut Context) {
        for (&receiver, upload) in &self.uploads {
            let growth = context.disk.log.end() - upload.start.1;
            if upload.is_repeat
                && upload.snapshot.is_some()
                && growth > upload.received_bytes * LOG_BYTES_PER_RECEIVED_BYTE
            {
                context.send(receiver, Body::Snapshot(shard, SnapshotMessage::Resume { index: upload.index }));
            }
        }
    }

    /// Ends the wait for the rate limit. The throttle still counts the chunk.
    pub(crate) fn resume_download(&mut self, source: NodeId, index: u64, now: Timestamp) {
        if self.is_downloading_from(source, index)
            && let Some(download) = &mut self.download
        {
            download.resume_time = now;
        }
    }

    pub(crate) fn is_downloading_from(&self, source: NodeId, index: u64) -> bool {
        let download = self.download.as_ref().filter(|download| download.source == source);
        download.and_then(|download| download.applied).is_some_and(|applied| applied.index == index)
    }

    /// Ends the wait for the chunk of the request with `nonce`, and returns whether it was awaited.
    pub(crate) fn abandon_request(&mut self, nonce: u64) -> bool {
        self.download.as_mut().is_some_and(|download| download.request.take_if(|request| request.0 == nonce).is_some())
    }

    pub(crate) fn begin_download(
        &mut self,
        source: NodeId,
        shard: ShardId,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) {
        if let Some(download) = self.download.as_ref().filter(|download| download.source != source)
            && (download.get_silence(raft_services, context.now) > SOURCE_REPLACEMENT_TIMEOUT
                || download.request.is_some_and(|(_, time)| context.now - time > download.get_replacement_timeout()))
        {
            self.cancel_download(raft_services, context);
        }
        if self.download.is_none() && raft_services.snapshot_download_count < DOWNLOAD_COUNT_MAX {
            raft_services.snapshot_download_count += 1;
            self.download = Some(Download {
                source,
                applied: None,
                file_list_hash: 0,
                files: None,
                table: context.disk.tables.create(),
                position: SnapshotPosition::default(),
                request: None,
                resume_time: raft_services.snapshot_throttle.get_resume_time(),
                awaits_disk: false,
                last_progress: context.now,
            });
            self.tick(shard, raft_services, context);
        }
    }

    fn end_download(&mut self, raft_services: &mut RaftServices) -> Option<Table> {
        let download = self.download.take()?;
        raft_services.snapshot_download_count -= 1;
        raft_services.snapshot_reservations.remove(&download.table.id);
        Some(download.table)
    }

    pub(crate) fn cancel_download(&mut self, raft_services: &mut RaftServices, context: &mut Context) {
        if let Some(table) = self.end_download(raft_services) {
            context.disk.tables.abandon_download(table.id);
        }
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
            (download.source, &download.position) == (sender, &chunk.position)
                && download
                    .applied
                    .is_none_or(|applied| (applied, download.file_list_hash) == (chunk.applied, chunk.file_list_hash))
        })?;
        (download.applied, download.file_list_hash) = (Some(chunk.applied), chunk.file_list_hash);
        download.resume_time = raft_services.snapshot_throttle.record_bytes(chunk.estimate_bytes(), context.now);
        (download.request, download.last_progress) = (None, context.now);
        if let Some(list) = chunk.file_list {
            download.files = Some(FileReceiver::new(list, context.disk.tables.iter_local_files(shard.table.id)));
        }
        download.store_chunk(chunk.file_bytes, chunk.pairs);
        let Some(ledger) = chunk.ledger else {
            self.tick(shard.id, raft_services, context);
            return None;
        };
        context.merge_processes(&chunk.processes);
        let table = self.end_download(raft_services)?;
        self.installation = Some((sender, chunk.applied.index));
        self.send_message(shard.id, context);
        Some(Shard { id: shard.id, applied: chunk.applied, ledger: *ledger, table, stop_count: shard.stop_count })
    }

    /// Call once the copied shard is durable or discarded.
    pub(crate) fn end_installation(&mut self) {
        self.installation = None;
    }

    pub(crate) fn tick(&mut self, shard: ShardId, raft_services: &mut RaftServices, context: &mut Context) {
        let now = context.now;
        for (receiver, upload) in Vec::from_iter(self.uploads.extract_if(.., |_, upload| upload.has_expired(context))) {
            if upload.snapshot.is_some() && now - upload.last_message < SILENCE_TIMEOUT {
                self.slow_receivers.insert(receiver);
            }
            context.send(receiver, Body::Snapshot(shard, SnapshotMessage::Expiry { index: upload.index }));
        }
        self.request_resumption(shard, context);
        if let Some(download) = &mut self.download {
            if download.get_silence(raft_services, now) > SILENCE_TIMEOUT {
                return self.cancel_download(raft_services, context);
            }
            download.awaits_disk = !download.reserve_space(raft_services, context) || must_await_disk(context);
            if download.request.is_none() && now >= download.resume_time && !download.awaits_disk {
                (download.request, self.next_message) = (Some((context.draw_random(), now)), now);
            }
        }
        if now >= self.next_message {
            self.send_message(shard, context);
        }
    }

    fn send_message(&mut self, shard: ShardId, context: &mut Context) {
        let (source, message) = match (&self.download, self.installation) {
            (Some(Download { source, request: Some((nonce, _)), applied, file_list_hash, position, .. }), _) => {
                let (index, position) = (applied.map(|applied| applied.index), position.clone());
                let request = SnapshotRequest { nonce: *nonce, index, file_list_hash: *file_list_hash, position };
                (*source, SnapshotMessage::Request(request))
            }
            (Some(Download { source, applied: Some(applied), awaits_disk, .. }), _) => {
                let awaits_disk = *awaits_disk;
                (*source, SnapshotMessage::Keepalive { index: applied.index, is_complete: false, awaits_disk })
            }
            (_, Some((source, index))) => {
                (source, SnapshotMessage::Keepalive { index, is_complete: true, awaits_disk: true })
            }
            _ => return,
        };
        self.next_message = context.now + REQUEST_INTERVAL;
        context.send(source, Body::Snapshot(shard, message));
    }

    /// This node could not hear the receivers while it was paused.
    pub(crate) fn discount_pause(&mut self, pause: Duration) {
        self.uploads.values_mut().for_each(|upload| upload.last_message = upload.last_message + pause);
    }
}

impl Download {
    /// Returns whether the missing files fit beside those of the downloads that have reserved their space earlier. Copies that
    /// share too little space would all stop halfway, whereas each finished one frees the files of its old replica.
    fn reserve_space(&self, raft_services: &mut RaftServices, context: &Context) -> bool {
        let Some(missing_bytes) = self.files.as_ref().map(FileReceiver::measure_missing_bytes) else { return true };
        let reservations = &mut raft_services.snapshot_reservations;
        let has_room = reservations.contains_key(&self.table.id)
            || context.has_disk_room(SpaceUse::Snapshot, missing_bytes + reservations.values().sum::<u64>());
        reservations.extend(has_room.then_some((self.table.id, missing_bytes)));
        has_room
    }

    fn store_chunk(&mut self, file_bytes: Bytes, pairs: Vec<SnapshotPair>) {
        let files = self.files.as_mut().expect("the first chunk has the list of files");
        self.table.append_received_parts(files.receive_bytes(file_bytes));
        self.position.file_offset = files.get_offset();
        if let Some((last_key, _)) = pairs.last() {
            self.position.start_after = last_key.to_vec();
        }
        for (key, value) in pairs {
            match value {
                // The files may have an older value of a record, so its deletion needs a tombstone.
                Some(value) if !keys::is_record(&key) => self.table.active.insert_new(key[..].into(), value[..].into()),
                value => self.table.active.write(&key, value.as_deref()),
            }
        }
    }

    /// Before the first chunk, another source loses no progress. A deposed leader may send heartbeats, and receive nothing.
    fn get_replacement_timeout(&self) -> Duration {
        if self.applied.is_some() { CHUNK_REPLACEMENT_TIMEOUT } else { SOURCE_REPLACEMENT_TIMEOUT }
    }

    fn get_silence(&self, raft_services: &RaftServices, now: Timestamp) -> Duration {
        raft_services.liveness.get_silence(self.source, now).min(now - self.last_progress)
    }
}
