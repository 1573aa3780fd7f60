//! Admits a checkpoint to the disk (docs/architecture/disk-space.md#checkpoints).
//!
//! No checkpoint begins unless its bound fits. Scattered keys take a page each, so partial checkpoints store those first, in
//! transactions that reuse each other's pages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshvm_protocol::ShardId;

use crate::codec::encode;
use crate::context::Context;
use crate::replica::Replica;
use crate::state::EntryId;
use crate::store::{CheckpointSize, FrozenTable, TableId};

/// The root, the list of free pages, and the manifest without its ledgers.
const OVERHEAD_PAGE_COUNT: u64 = 16;
/// A value in the log is up to 1 KiB before the compression of its entry, and takes about 100 bytes of a memtable.
const STORE_BYTES_PER_MEMTABLE_BYTE: u64 = 16;
/// The list of free pages grows by about this part of a dropped table.
const FREE_LIST_DIVISOR: u64 = 256;

/// The frozen writes of a partial checkpoint.
#[derive(Default)]
pub(super) struct PartialTables {
    pub tables: Vec<Arc<FrozenTable>>,
    /// The applied entry of each.
    pub entries: BTreeMap<TableId, EntryId>,
    pub bytes_max: u64,
}

#[derive(Default)]
pub(super) struct CheckpointPlan {
    /// To be written first.
    pub partial_tables: Option<PartialTables>,
    /// The bound of the complete checkpoint, unless the disk has so much room that it was not measured.
    pub complete_bytes: Option<u64>,
    /// The complete checkpoint does not fit, even after partial ones.
    pub is_blocked: bool,
}

pub(super) fn plan_checkpoint(
    replicas: &mut BTreeMap<ShardId, Replica>,
    manifest_tables: &BTreeSet<TableId>,
    context: &Context,
) -> CheckpointPlan {
    let (room_bytes, page_bytes) = (context.measure_checkpoint_room(), context.disk.tables.store.view.get_page_bytes());
    // At worst, each stored page is copied and split.
    let copied_bytes_max = 2 * context.space.other_key_bytes;
    let memtable_bytes = STORE_BYTES_PER_MEMTABLE_BYTE * context.memory.memtable_bytes as u64;
    let overhead_bytes = OVERHEAD_PAGE_COUNT * page_bytes;
    if overhead_bytes + memtable_bytes + 2 * context.measure_unstored_bytes() + copied_bytes_max <= room_bytes / 2 {
        return CheckpointPlan::default();
    }
    let tables = replicas.values_mut().flat_map(Replica::iter_tables);
    let size: CheckpointSize =
        tables.map(|table| table.measure_checkpoint(manifest_tables.contains(&table.id), page_bytes)).sum();
    let added_bytes = overhead_bytes + size.added_bytes + measure_replica_states(replicas, context);
    let complete_bytes = added_bytes + copied_bytes_max.min(size.copied_bytes + size.early_bytes);
    let is_blocked = added_bytes + copied_bytes_max.min(size.copied_bytes) > room_bytes;
    let needs_partial = complete_bytes > room_bytes || copied_bytes_max.min(size.early_bytes) > room_bytes / 4;
    // The pages of one transaction are reused two transactions later, so each leaves room for the next.
    let partial_tables = needs_partial
        .then(|| freeze_early_writes(replicas, manifest_tables, room_bytes / 2, !is_blocked, page_bytes))
        .flatten();
    let is_blocked = is_blocked || (partial_tables.is_none() && complete_bytes > room_bytes);
    CheckpointPlan { partial_tables, complete_bytes: Some(complete_bytes), is_blocked }
}

/// The ledgers, the entries that a checkpoint logs again, and the list of the pages of dropped tables.
fn measure_replica_states(replicas: &BTreeMap<ShardId, Replica>, context: &Context) -> u64 {
    let measure_replica = |replica: &Replica| {
        let entry_bytes: usize = replica.group.entries().iter_unapplied().map(|(_, data)| data.len()).sum();
        (encode(&replica.shard.ledger).len() + entry_bytes) as u64
    };
    let dropped_bytes = if context.disk.tables.dropped.is_empty() { 0 } else { context.space.other_key_bytes };
    replicas.values().map(measure_replica).sum::<u64>() + dropped_bytes / FREE_LIST_DIVISOR
}

/// Returns `None` if no such write fits in `bytes_max`.
fn freeze_early_writes(
    replicas: &mut BTreeMap<ShardId, Replica>,
    manifest_tables: &BTreeSet<TableId>,
    bytes_max: u64,
    may_add_data: bool,
    page_bytes: u64,
) -> Option<PartialTables> {
    let mut remaining_bytes = bytes_max.checked_sub(OVERHEAD_PAGE_COUNT * page_bytes)?;
    let mut partial = PartialTables::default();
    let shards = replicas.values_mut().map(|replica| &mut replica.shard);
    for shard in shards.filter(|shard| manifest_tables.contains(&shard.table.id)) {
        if let Some(table) = shard.table.begin_partial_checkpoint(&mut remaining_bytes, may_add_data, page_bytes) {
            partial.entries.insert(table.id, shard.applied);
            partial.tables.push(table);
        }
    }
    partial.bytes_max = bytes_max - remaining_bytes;
    (!partial.tables.is_empty()).then_some(partial)
}
