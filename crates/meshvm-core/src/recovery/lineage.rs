//! Keeps a disk out of the cluster if its recoveries are unknown to the later ones.
//!
//! A recovery takes the incarnation after the last one that any disk has. If all disks of a recovery are lost, two lineages thus
//! have the same epochs, indexes and map versions. So every message with those carries the sender's `RecoveryLineage`.

use std::collections::BTreeMap;

use meshvm_protocol::{NodeId, RecoveryLineage, ShardId};

use crate::codec::encode;
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::raft::LogRecord;
use crate::replica::Replica;

/// The record precedes everything that the node logs or stores of those recoveries.
pub(super) fn merge_lineage(lineage: &RecoveryLineage, context: &mut Context) {
    if lineage.is_later_than(&context.recovery_lineage) {
        (context.recovery_lineage, context.has_seen_recovery) = (lineage.clone(), true);
        LogRecord::RecoveryLineage.append_to(&context.disk.log, encode(lineage).into());
    }
}

/// Returns whether a message of `sender`, which has `lineage`, counts. Reports damage if this node's own disk is the outdated one.
pub(crate) fn admit_lineage(
    sender: NodeId,
    lineage: &RecoveryLineage,
    replicas: &BTreeMap<ShardId, Replica>,
    context: &mut Context,
) -> Result<bool> {
    if lineage.conflicts_with(&context.recovery_lineage) {
        if !lineage.is_later_than(&context.recovery_lineage) {
            return Ok(false);
        }
        // Otherwise the node has run throughout, and its last recovery is an interrupted attempt at the sender's.
        if !context.has_seen_recovery && replicas.values().all(|replica| replica.group.is_rejoining()) {
            return Err(report_lost_directory(sender));
        }
    }
    merge_lineage(lineage, context);
    Ok(true)
}

pub(crate) fn report_lost_directory(sender: NodeId) -> FatalError {
    FatalError::Damaged(format!(
        "node {sender} reports that the cluster was recovered after the loss of this data directory"
    ))
}
