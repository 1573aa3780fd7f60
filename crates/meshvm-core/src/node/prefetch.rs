//! Delays the requests and messages whose handlers would wait for the disk, until their pages are loaded.
//!
//! To a handler this is a delay of the network, so the predicted reads need not be exact.

use meshvm_protocol::{
    BATCH_BYTES, CutRequest, FeedPosition, FeedRequest, InstallationPart, JobRequest, NodeId, OperationRequest,
    PartContent, RecordCursor, RecordQuery, RecordRequest, Request, ShardRequest,
};

use super::Node;
use crate::error::{Result, create_busy_error};
use crate::io::{LoadSequence, RequestId};
use crate::placement::RECORD_BYTES_MAX;
use crate::raft::prefetch_chunk;
use crate::store::{LOAD_COUNT_MAX, Table, keys};
use crate::wire::{Body, PayloadId, RunAheadMessage, SnapshotMessage, SnapshotRequest};

/// Beyond this, requests are refused and messages are dropped. Their senders repeat them.
const DELAYED_COUNT_MAX: usize = 8192;
/// Assumed for a read that is limited by a count of records.
const RECORD_BYTES_ESTIMATE: usize = 1 << 10;

pub(super) enum Delivery {
    Request(RequestId, Request),
    Message(NodeId, Body),
}

impl Node {
    /// Handles `delivery` now or after a load. It has waited for `load_count` loads before.
    pub(super) fn deliver_when_resident(&mut self, delivery: Delivery, load_count: u8) -> Result<()> {
        let load = match &delivery {
            _ if load_count == LOAD_COUNT_MAX => None,
            Delivery::Request(_, request) => self.prefetch_request(request),
            Delivery::Message(sender, body) => self.prefetch_message(*sender, body),
        };
        match (load, delivery) {
            (None, Delivery::Request(id, request)) => self.dispatch_request(id, request)?,
            (None, Delivery::Message(sender, body)) => self.dispatch_message(sender, body)?,
            (Some(load), delivery) if self.delayed_deliveries.iter().len() < DELAYED_COUNT_MAX => {
                self.context.counters.disk_waits += 1;
                self.context.disk.record_load_wait(load);
                self.delayed_deliveries.push(load, (delivery, load_count + 1));
            }
            (Some(_), Delivery::Request(id, _)) => {
                let reason = format!("node {} is waiting for its disk", self.context.node);
                self.context.refuse(id, create_busy_error(reason));
            }
            (Some(_), Delivery::Message(..)) => {}
        }
        Ok(())
    }

    pub(super) fn handle_loaded_pages(&mut self, load: LoadSequence) -> Result<()> {
        self.context.disk.record_load(load, self.context.now);
        for leader in self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut()) {
            leader.resume_loaded_stops(load);
        }
        while let Some((delivery, load_count)) = self.delayed_deliveries.pop_loaded(load) {
            self.deliver_when_resident(delivery, load_count)?;
        }
        Ok(())
    }

    fn prefetch_request(&self, request: &Request) -> Option<LoadSequence> {
        let Request::Shard(shard, request) = request else { return None };
        let replica = self.replicas.get(shard).filter(|replica| replica.leader.is_some())?;
        let table = &replica.shard.table;
        let prefetch_key = |key: &[u8]| table.prefetch_range(key, key, 0);
        match request.strip_fence() {
            ShardRequest::Records(RecordRequest::ReadRecords(RecordQuery {
                partition: Some(partition),
                key_prefix,
                start_after,
                limit,
                ..
            })) => {
                let first_key = keys::encode_record(partition, start_after.as_ref().map_or("", |cursor| &cursor.key));
                table.prefetch_range(&keys::encode_record(partition, key_prefix), &first_key, estimate_bytes(*limit))
            }
            ShardRequest::Records(RecordRequest::ReadRecords(RecordQuery {
                partition_prefix: Some(prefix),
                start_after,
                limit,
                ..
            }))
            | ShardRequest::Records(RecordRequest::ReadRecords(RecordQuery {
                partition_filter: prefix,
                start_after,
                limit,
                ..
            }))
            | ShardRequest::Operations(OperationRequest::Cut(
                _,
                CutRequest::Read { partition_prefix: prefix, start_after, limit },
            )) => prefetch_partitions(table, prefix, start_after.as_ref(), estimate_bytes(*limit)),
            ShardRequest::Records(
                RecordRequest::Merge { records, .. }
                | RecordRequest::Install(InstallationPart { content: PartContent::Merges(records), .. }),
            ) => records
                .iter()
                .filter_map(|record| prefetch_key(&keys::encode_record(&record.partition, &record.key)))
                .max(),
            ShardRequest::Jobs(JobRequest::ReadIdBlock(job, address)) => {
                prefetch_key(&keys::encode_shard_id_block(*job, address.run_id, address.block_index))
            }
            ShardRequest::Jobs(JobRequest::Launch { job, launches, .. }) => launches
                .iter()
                .filter_map(|launch| prefetch_key(&keys::encode_input_hash(*job, &launch.program_id)))
                .max(),
            ShardRequest::Jobs(
                JobRequest::ReadResults { job, first_index }
                | JobRequest::ReadUnfoldedResults { job, indexes: std::ops::Range { start: first_index, .. } },
            ) => {
                let first_key = keys::encode_result(*job, *first_index, &[]);
                table.prefetch_range(&keys::encode_result_prefix(*job), &first_key, BATCH_BYTES)
            }
            &ShardRequest::Feeds(FeedRequest::Read { feed, position, .. }) => {
                let (prefix, first_key) = match position {
                    FeedPosition::Snapshot(index) => {
                        (keys::encode_feed_snapshot_prefix(feed), keys::encode_feed_snapshot(feed, index))
                    }
                    FeedPosition::History(end) => {
                        (keys::get_history_prefix(), keys::encode_history(end.position.into()))
                    }
                };
                table.prefetch_range(&prefix, &first_key, add_margin(BATCH_BYTES))
            }
            _ => None,
        }
    }

    fn prefetch_message(&mut self, sender: NodeId, body: &Body) -> Option<LoadSequence> {
        if let Body::RunAhead(RunAheadMessage::RecordsRequest { shard, partition_prefix: prefix, .. }) = body {
            let replica = self.replicas.get(shard).filter(|replica| replica.leader.is_some())?;
            return replica.shard.table.prefetch_range(prefix, prefix, add_margin(RECORD_BYTES_MAX));
        }
        let (Body::Snapshot(shard, _) | Body::PayloadRequest { shard, .. }) = body else { return None };
        let replica = self.replicas.get_mut(shard)?;
        let key = match *body {
            Body::PayloadRequest { payload: PayloadId::Link(_, link), .. } => {
                return replica.shard.table.prefetch_link(link, &self.context.disk.log);
            }
            Body::PayloadRequest { payload: PayloadId::LaunchInput { serial, .. }, .. } => {
                keys::encode_launch_input(serial)
            }
            Body::PayloadRequest { payload: PayloadId::InputPart { serial, .. }, .. }
                if !replica.leader.as_mut().is_some_and(|leader| leader.get_remote_inputs().has_input(serial)) =>
            {
                keys::encode_launch_input(serial)
            }
            Body::Snapshot(_, SnapshotMessage::Request(SnapshotRequest { ref position, .. })) => {
                let table = replica.snapshots.get_upload_table(sender).unwrap_or(&replica.shard.table);
                return prefetch_chunk(table, position, add_margin(self.context.config.snapshot_chunk_bytes));
            }
            _ => return None,
        };
        replica.shard.table.prefetch_value(&key, &self.context.disk.log)
    }
}

/// The store counts some bytes per entry that a handler does not.
pub(super) fn add_margin(bytes: usize) -> usize {
    bytes + bytes / 4
}

fn estimate_bytes(record_count_max: Option<u64>) -> usize {
    let bytes = record_count_max.map_or(usize::MAX, |count| (count as usize).saturating_mul(RECORD_BYTES_ESTIMATE));
    add_margin(bytes.min(BATCH_BYTES))
}

fn prefetch_partitions(
    table: &Table,
    partition_prefix: &str,
    start_after: Option<&RecordCursor>,
    bytes_max: usize,
) -> Option<LoadSequence> {
    let first_key = start_after.map(|cursor| keys::encode_record(&cursor.partition, &cursor.key)).unwrap_or_default();
    keys::iter_record_prefixes(partition_prefix, &first_key)
        .find_map(|prefix| table.prefetch_range(&prefix, &first_key, bytes_max))
}
