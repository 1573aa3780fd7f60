//! Finds the partitions that stops visit repeatedly. Reading a copy of one is cheaper than searching the memtables and the
//! record files for each key, so it is worth copying even if no stop scans it (journal/decisions/one-machine.md).

use crate::token::QueueKey;

const SLOT_COUNT: usize = 4096;
/// A copy costs about as much as it would have saved the stops before the last of these.
const COPYING_VISIT_COUNT: u8 = 4;
/// The partition cache copies a partition of up to 8 KiB for a stop that scans this much.
pub(super) const EQUIVALENT_SCAN_BYTES: usize = 1536;

/// A direct-mapped table of the fingerprint of a partition, and its recent visits.
#[derive(Default)]
pub(super) struct VisitCounts(Vec<(u8, u8)>);

impl VisitCounts {
    /// Counts a visit to `queue`, and returns whether the partition should be copied now, unless it has a copy.
    pub(super) fn record_visit(&mut self, queue: QueueKey) -> bool {
        self.0.resize(SLOT_COUNT, (0, 0));
        let hash = queue.get_hash() as usize;
        let (slot, fingerprint) = (&mut self.0[hash % SLOT_COUNT], (hash / SLOT_COUNT) as u8);
        *slot = (fingerprint, if slot.0 == fingerprint { (slot.1 + 1) % COPYING_VISIT_COUNT } else { 1 });
        slot.1 == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_partition_that_is_visited_often_is_copied() {
        let (mut counts, mut copy_counts) = (VisitCounts::default(), [0, 0]);
        for index in 0..100_000 {
            let is_frequent = index % 100 == 0;
            let name = if is_frequent { "frequent".to_owned() } else { (index % 49_999).to_string() };
            copy_counts[usize::from(is_frequent)] += usize::from(counts.record_visit(QueueKey::hash(name.as_bytes())));
        }
        assert!(copy_counts[0] < 10 && copy_counts[1] > 200, "{copy_counts:?}");
    }
}
