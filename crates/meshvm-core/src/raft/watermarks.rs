//! Evidence that a disk has gone back in time, in all its shards (journal/decisions/watermarks.md).
//!
//! A node's heartbeats carry its process and its synced log position, a *watermark*, and its peers log those. Its own
//! log has a *timeline*: the processes that have written it, and where each has ended, because a later process reuses
//! lost positions. A disk whose timeline lacks a watermark is old. The node compares it with the watermarks of each
//! rejoin message, and with those that an audit has collected (`recovery`), which then asks for the verdict.
//! In a rejoin, an old disk counts as a copy.
//!
//! 1. A process sends a watermark only once its own entry in the timeline is durable.
//! 2. Peers keep the watermarks of earlier processes, or the first heartbeat of an old disk would erase the evidence.
//! 3. A process that has caught up in all its shards, and whose shards are all confirmed, logs that. Once durable, this
//!    supersedes the earlier watermarks, which a rebuilt disk would lack for ever.
//! 4. A node relays the watermarks of its peers to its other peers, so whoever hears from one disk of a commit also has
//!    evidence about the other. Rejoin messages return them, because an audit does not wait for every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId};

use super::LogRecord;
use crate::codec::encode;
use crate::io::{LogPosition, Timestamp};
use crate::store::Disk;
use crate::wire::{DiskEvidence, ProcessId, Timeline, Watermark, WatermarkTable, Watermarks};

const LOG_INTERVAL: Duration = Duration::from_secs(1);
const RELAY_INTERVAL: Duration = Duration::from_secs(1);
/// The end position of the running process.
const OPEN_END: LogPosition = LogPosition::MAX;

/// A node's own timeline, and the watermarks of its present and former peers and of their peers.
#[derive(Default)]
pub(crate) struct WatermarkTracker {
    pub timeline: Timeline,
    pub table: WatermarkTable,
    /// From the last rejoin message of each peer, with the process that sent it.
    peer_timelines: BTreeMap<NodeId, (ProcessId, Timeline)>,
    /// From the last heartbeat of each peer.
    received_watermarks: BTreeMap<NodeId, Watermark>,
    /// By recipient.
    next_relay_times: BTreeMap<NodeId, Timestamp>,
    /// The end of the last record of `timeline`.
    timeline_position: LogPosition,
    /// The nodes whose entries in `table` are not logged.
    changed_nodes: BTreeSet<NodeId>,
    next_log_time: Timestamp,
    /// The start and the end of the last run of `LogRecord::Watermarks`. The node's own watermark stays before such a
    /// run, or idle nodes would log each other's records for ever.
    table_records: (LogPosition, LogPosition),
}

impl WatermarkTracker {
    /// Call before the process logs anything else.
    pub(crate) fn open(timeline: Timeline, table: WatermarkTable, disk: &Disk) -> Self {
        let mut tracker = Self { timeline, table, ..Self::default() };
        tracker.update_timeline(disk, |timeline| timeline.end_process(disk.log.end()));
        tracker
    }

    fn update_timeline(&mut self, disk: &Disk, update: impl FnOnce(&mut Timeline)) {
        let previous = self.timeline.clone();
        update(&mut self.timeline);
        if self.timeline != previous {
            LogRecord::Timeline.append_to(&disk.log, encode(&self.timeline).into());
            self.timeline_position = disk.log.end();
        }
    }

    pub(crate) fn has_caught_up(&self, process: ProcessId) -> bool {
        self.timeline.caught_up_process == process && !self.timeline.is_rolled_back
    }

    pub(crate) fn is_timeline_durable(&self, disk: &Disk) -> bool {
        self.timeline_position <= disk.synced_position
    }

    /// Enters the running `process`, which has rejoined a shard, into the timeline.
    pub(crate) fn record_process(&mut self, process: ProcessId, has_caught_up: bool, disk: &Disk) {
        if !has_caught_up && self.timeline.end_positions.contains_key(&process) {
            return;
        }
        self.update_timeline(disk, |timeline| {
            timeline.end_process(disk.log.end());
            timeline.end_positions.insert(process, OPEN_END);
            if has_caught_up {
                timeline.end_positions.retain(|&other, _| other >= process);
                (timeline.caught_up_process, timeline.is_rolled_back) = (process, false);
            }
        });
    }

    /// Returns whether this disk is old, as `watermarks` or earlier ones show.
    pub(crate) fn detect_rollback(&mut self, watermarks: &Watermarks, disk: &Disk) -> bool {
        if !self.timeline.is_rolled_back && self.timeline.lacks_any(watermarks) {
            tracing::warn!("the disk is empty or has gone back in time: other nodes have seen a later end of its log");
            self.update_timeline(disk, |timeline| timeline.is_rolled_back = true);
        }
        self.timeline.is_rolled_back
    }

    pub(crate) fn get_own_watermark(&self, process: ProcessId, disk: &Disk) -> Option<Watermark> {
        let end = self.get_end_without_table(disk);
        (self.timeline.end_positions.contains_key(&process) && self.is_timeline_durable(disk)).then(|| Watermark {
            process,
            position: disk.synced_position.min(end),
            has_caught_up: self.has_caught_up(process),
        })
    }

    fn get_end_without_table(&self, disk: &Disk) -> LogPosition {
        let (start, end) = self.table_records;
        if disk.log.end() == end { start } else { disk.log.end() }
    }

    pub(crate) fn collect_evidence(&self, recipient: NodeId, map: &ClusterMap) -> DiskEvidence {
        let peers = map.iter_shards_of(recipient).flat_map(|shard| map.get_replica_set(shard).iter_nodes());
        let peer_watermarks = BTreeSet::from_iter(peers)
            .into_iter()
            .filter_map(|node| Some((node, self.table.get(&node).filter(|_| node != recipient)?.clone())))
            .collect();
        DiskEvidence { timeline: self.timeline.clone(), watermarks: self.list_watermarks(recipient), peer_watermarks }
    }

    pub(crate) fn record_evidence(&mut self, sender: NodeId, process: ProcessId, evidence: DiskEvidence, disk: &Disk) {
        self.detect_rollback(&evidence.watermarks, disk);
        self.peer_timelines.insert(sender, (process, evidence.timeline));
        for (node, watermarks) in evidence.peer_watermarks {
            for (process, position) in watermarks {
                self.record_watermark(node, Watermark { process, position, has_caught_up: false });
            }
        }
    }

    /// Judges a peer that does not answer by its last rejoin message. Without one, the operator has vouched for its disk.
    pub(crate) fn may_be_rolled_back(&self, node: NodeId, watermarks: &Watermarks) -> bool {
        self.peer_timelines.get(&node).is_some_and(|(process, timeline)| {
            let mut earlier_watermarks = watermarks.clone();
            earlier_watermarks.retain(|other, _| other.boot_id != process.boot_id);
            timeline.is_rolled_back || timeline.lacks_any(&earlier_watermarks)
        })
    }

    pub(crate) fn list_watermarks(&self, node: NodeId) -> Watermarks {
        self.table.get(&node).cloned().unwrap_or_default()
    }

    /// Forgets the watermarks of all other nodes.
    pub(crate) fn clear_watermarks(&mut self) {
        (self.table, self.received_watermarks) = Default::default();
    }

    pub(crate) fn record_heartbeat(&mut self, sender: NodeId, watermark: Watermark, relayed: Vec<(NodeId, Watermark)>) {
        self.received_watermarks.insert(sender, watermark);
        self.record_watermark(sender, watermark);
        relayed.into_iter().for_each(|(node, watermark)| self.record_watermark(node, watermark));
    }

    /// Returns the watermarks to relay with a heartbeat for `recipient`. They repeat, because a heartbeat may be lost.
    pub(crate) fn poll_relay(&mut self, recipient: NodeId, now: Timestamp) -> Vec<(NodeId, Watermark)> {
        let next_relay_time = self.next_relay_times.entry(recipient).or_default();
        if now < *next_relay_time {
            return Vec::new();
        }
        *next_relay_time = now + RELAY_INTERVAL;
        let watermarks = self.received_watermarks.iter().map(|(&node, &watermark)| (node, watermark));
        watermarks.filter(|&(node, _)| node != recipient).collect()
    }

    fn record_watermark(&mut self, node: NodeId, Watermark { process, position, has_caught_up }: Watermark) {
        let watermarks = self.table.entry(node).or_default();
        if watermarks.get(&process) < Some(&position) {
            watermarks.retain(|&other, _| !has_caught_up || other >= process);
            watermarks.insert(process, position);
            self.changed_nodes.insert(node);
        }
    }

    /// Nothing waits for this record, so under load it shares a sync with entries.
    pub(crate) fn log_table(&mut self, map: &ClusterMap, disk: &Disk, now: Timestamp) {
        if self.changed_nodes.is_empty() || now < self.next_log_time {
            return;
        }
        self.table.retain(|node, _| map.members.contains_key(node));
        self.received_watermarks.retain(|node, _| map.members.contains_key(node));
        let changed_nodes = std::mem::take(&mut self.changed_nodes);
        let changes = Vec::from_iter(changed_nodes.iter().filter_map(|node| self.table.get_key_value(node)));
        let (start, record_start) = (self.get_end_without_table(disk), disk.log.end());
        LogRecord::Watermarks.append_to(&disk.log, encode(&changes).into());
        disk.defer_sync(record_start);
        (self.table_records, self.next_log_time) = ((start, disk.log.end()), now + LOG_INTERVAL);
    }
}
