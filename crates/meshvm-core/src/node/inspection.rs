//! The simulator's access to a node, mostly to decide whether any disk has evidence of a rollback. A real node uses none of it.

use std::collections::BTreeSet;

use meshvm_protocol::{Epoch, ShardId};

use super::Node;
use crate::error::FatalError;
use crate::state::ControlEntry;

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

    /// Describes anything that `witness` has applied, and that this node's replica of `shard` does not account for.
    pub fn find_contradiction(&self, shard: ShardId, witness: &Self) -> Result<Option<String>, FatalError> {
        let evidence: Vec<_> =
            witness.replicas.values().map(|replica| replica.collect_evidence(&[shard], false)).collect();
        self.replicas[&shard].find_contradiction(&evidence, witness.context.map.version)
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
