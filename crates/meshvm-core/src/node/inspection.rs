//! The simulator's access to a node, mostly to decide whether any disk has evidence of a rollback. A real node uses none of it.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{Epoch, JobNumber, NodeId, ShardId};

use super::Node;
use crate::error::FatalError;
use crate::state::ControlEntry;
use crate::wire::{ProcessId, Watermarks};

/// What a replica has applied. A transfer is named by the other shard and its sequence number.
pub struct LedgerContents {
    /// Of the current incarnation.
    pub first_sequence: u64,
    /// By destination.
    pub next_sequences: BTreeMap<ShardId, u64>,
    pub unacknowledged_transfers: BTreeSet<(ShardId, u64)>,
    pub consumed_transfers: BTreeSet<(ShardId, u64)>,
    pub last_job: JobNumber,
    /// 0 outside the metadata shard.
    pub map_version: u64,
}

/// What a node has logged about its own log and those of its peers. A process is named by its generation and its boot id.
pub struct WatermarkContents {
    pub node: NodeId,
    pub end_positions: BTreeMap<(u64, u64), u64>,
    pub caught_up_process: (u64, u64),
    pub peer_positions: BTreeMap<NodeId, BTreeMap<(u64, u64), u64>>,
}

impl Node {
    /// For each replica: its shard, the epoch and index of its last applied entry, and whether it serves as the leader.
    pub fn iter_applied_entries(&self) -> impl Iterator<Item = (ShardId, (Epoch, u64), bool)> {
        self.replicas.values().map(|replica| {
            (replica.shard.id, (replica.shard.applied.epoch, replica.shard.applied.index), replica.leader.is_some())
        })
    }

    /// Does what an audit of cluster version 4 did with the marked `shard`, which this node leads, while `stalled_shards` had
    /// no leader.
    pub fn defer_comparisons(&mut self, shard: ShardId, stalled_shards: BTreeSet<ShardId>) {
        let group = &mut self.replicas.get_mut(&shard).expect("the node leads `shard`").group;
        group.propose(ControlEntry::DeferComparisons(stalled_shards).encode());
        group.confirm_mark();
    }

    /// Returns `None` if the node has no replica of `shard`.
    pub fn inspect_ledger(&self, shard: ShardId) -> Result<Option<LedgerContents>, FatalError> {
        let Some(replica) = self.replicas.get(&shard) else { return Ok(None) };
        let ledger = &replica.shard.ledger;
        Ok(Some(LedgerContents {
            first_sequence: ledger.incarnation.get_first_number(),
            next_sequences: (self.context.map.all_shards())
                .map(|destination| (destination, ledger.outbox.get_next_sequence(destination)))
                .collect(),
            unacknowledged_transfers: ledger.outbox.unacknowledged.keys().copied().collect(),
            consumed_transfers: ledger.iter_consumed().map(|id| (id.source, id.sequence)).collect(),
            last_job: replica.get_last_job()?,
            map_version: ledger.map.as_ref().map_or(0, |map| map.version),
        }))
    }

    pub fn inspect_watermarks(&self) -> WatermarkContents {
        let convert_process = |ProcessId { generation, boot_id }| (generation, boot_id);
        let convert_positions = |positions: &Watermarks| {
            positions.iter().map(|(&process, &position)| (convert_process(process), position)).collect()
        };
        let tracker = &self.raft_services.watermarks;
        WatermarkContents {
            node: self.context.node,
            end_positions: convert_positions(&tracker.timeline.end_positions),
            caught_up_process: convert_process(tracker.timeline.caught_up_process),
            peer_positions: tracker
                .table
                .iter()
                .map(|(&node, positions)| (node, convert_positions(positions)))
                .collect(),
        }
    }

    /// Applies the logged entries up to `index`. The node must not be stepped afterwards.
    pub fn apply_logged_entries(&mut self, shard: ShardId, index: u64) -> Result<(), FatalError> {
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        while replica.shard.applied.index < index {
            replica.group.entries_mut().apply_next(&mut replica.shard)?;
        }
        Ok(())
    }
}
