//! What the simulator reads to decide whether any disk has evidence of a rollback. A real node uses none of it.

use meshvm_protocol::{Epoch, NodeId, ShardId};

use super::Node;
use crate::error::FatalError;

impl Node {
    /// For each replica: its shard, the epoch and index of its last applied entry, and whether it serves as the leader.
    pub fn iter_applied_entries(&self) -> impl Iterator<Item = (ShardId, (Epoch, u64), bool)> {
        self.replicas.values().map(|replica| {
            (replica.shard.id, (replica.shard.applied.epoch, replica.shard.applied.index), replica.leader.is_some())
        })
    }

    /// For each replica that answers for a stalled shard: that shard, and the nodes that it waits for.
    pub fn iter_stalls(&self) -> impl Iterator<Item = (ShardId, Vec<NodeId>)> {
        let replicas = self.replicas.values().filter(|replica| replica.get_stall().is_some());
        replicas.map(|replica| (replica.shard.id, replica.group.list_awaited_nodes(&self.context)))
    }

    /// The shards without whose leaders the replica of `shard` was confirmed.
    pub fn list_deferred_comparisons(&self, shard: ShardId) -> Vec<ShardId> {
        self.replicas[&shard].shard.ledger.deferred_comparisons.keys().copied().collect()
    }

    /// Describes anything that `witness` has applied, and that this node's replica of `shard` does not account for.
    pub fn find_contradiction(&self, shard: ShardId, witness: &Self) -> Result<Option<String>, FatalError> {
        let evidence: Vec<_> =
            witness.replicas.values().map(|replica| replica.collect_evidence(&[shard], &[])).collect();
        self.replicas[&shard].find_contradiction(
            &evidence,
            witness.context.get_witnessed_map_version(),
            &self.context.map,
        )
    }

    /// Whether `witness` has a watermark of this node that its disk lacks.
    pub fn lacks_watermark(&self, witness: &Self) -> bool {
        let watermarks = witness.raft_services.watermarks.list_watermarks(self.context.node);
        self.raft_services.watermarks.timeline.lacks_any(&watermarks)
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
