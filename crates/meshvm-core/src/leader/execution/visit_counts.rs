//! Finds the partitions that stops visit repeatedly. Reading a copy of one is cheaper than searching the memtables and the
//! record files for each key, so it is worth copying even if no stop scans it (journal/decisions/one-machine.md).

use crate::token::QueueKey;

const SLOT_COUNT: usize = 4096;
/// A copy costs about as much as it would have saved this many stops.
const UNCOPIED_VISIT_COUNT: u8 = 3;
/// The partition cache copies a partition of up to 8 KiB for a stop that scans this much.
const EQUIVALENT_SCAN_BYTES: usize = 1536;

/// A direct-mapped table of the fingerprint of a partition, and its visits since another partition had the slot.
#[derive(Default)]
pub(super) struct VisitCounts(Vec<(u8, u8)>);

impl VisitCounts {
    /// Counts a visit to `queue` by a job whose last stop has scanned `scanned_bytes`. Returns the scanned bytes by which the
    /// partition cache should decide.
    pub(super) fn record_visit(&mut self, queue: QueueKey, scanned_bytes: usize) -> usize {
        if scanned_bytes > 0 {
            return scanned_bytes;
        }
        self.0.resize(SLOT_COUNT, (0, 0));
        let hash = queue.get_hash() as usize;
        let (slot, fingerprint) = (&mut self.0[hash % SLOT_COUNT], (hash / SLOT_COUNT) as u8);
        *slot = (fingerprint, if slot.0 == fingerprint { slot.1.saturating_add(1) } else { 1 });
        if slot.1 > UNCOPIED_VISIT_COUNT { EQUIVALENT_SCAN_BYTES } else { 0 }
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
            let scanned_bytes = counts.record_visit(QueueKey::hash(name.as_bytes()), 0);
            copy_counts[usize::from(is_frequent)] += usize::from(scanned_bytes > 0);
        }
        assert!(copy_counts[0] < 10 && copy_counts[1] > 850, "{copy_counts:?}");
        assert_eq!(counts.record_visit(QueueKey::hash(b"new"), 100), 100);
    }
}
