//! Compares the contents of two disks. This shares no comparison with the audit, whose omissions it must expose.

use meshvm_core::{LedgerContents, Node};
use meshvm_protocol::ShardId;

/// Describes anything that `witness` has applied, and that the replica of `shard` on `leader` does not account for.
pub(crate) fn find_contradiction(leader: &Node, shard: ShardId, witness: &Node) -> Option<String> {
    let read_ledger = |node: &Node, shard| node.inspect_ledger(shard).expect("a copy of a disk is readable");
    let ledger = read_ledger(leader, shard).expect("`leader` has a replica of `shard`");
    let map_version = witness.get_status().gauges["map_version"];
    if shard == ShardId::METADATA && map_version > ledger.map_version {
        return Some(format!("version {map_version} of the cluster map"));
    }
    witness.iter_applied_entries().find_map(|(other_shard, ..)| {
        let other_ledger = read_ledger(witness, other_shard)?;
        let loss = find_lost_transfer((shard, &ledger), (other_shard, &other_ledger)).or_else(|| {
            let is_lost = shard == ShardId::METADATA && other_ledger.last_job > ledger.last_job;
            is_lost.then(|| format!("has seen {:?}", other_ledger.last_job))
        });
        Some(format!("shard {other_shard} {}", loss?))
    })
}

/// Compares every transfer of the current incarnation between the two shards.
fn find_lost_transfer(
    (shard, ledger): (ShardId, &LedgerContents),
    (other_shard, other_ledger): (ShardId, &LedgerContents),
) -> Option<String> {
    let unsent_start = ledger.next_sequences[&other_shard].max(ledger.first_sequence);
    if let Some((_, sequence)) = other_ledger.consumed_transfers.range((shard, unsent_start)..=(shard, u64::MAX)).next()
    {
        return Some(format!("has consumed transfer {sequence}"));
    }
    let first_sequence = ledger.first_sequence.max(other_ledger.first_sequence);
    let sequence = (first_sequence..other_ledger.next_sequences[&shard]).find(|&sequence| {
        !other_ledger.unacknowledged_transfers.contains(&(shard, sequence))
            && !ledger.consumed_transfers.contains(&(other_shard, sequence))
    });
    Some(format!("has the acknowledgement of transfer {}", sequence?))
}

/// Whether `witness` has logged a position of `node` that the disk of `node` lacks.
pub(crate) fn lacks_watermark(node: &Node, witness: &Node) -> bool {
    let own = node.inspect_watermarks();
    let positions = witness.inspect_watermarks().peer_positions.remove(&own.node).unwrap_or_default();
    // A process that has caught up supersedes the earlier ones.
    positions.range(own.caught_up_process..).any(|(process, position)| own.end_positions.get(process) < Some(position))
}
