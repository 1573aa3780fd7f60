//! The changes that the writes of a stop make to the digests of scanned ranges.
//!
//! They are summed when a range is validated and at the hop, so a write costs the same however many scans cover its key.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};

use super::key_range::{Bound, KeyRange};
use crate::fault::Result;
use crate::heap::Heap;

/// The cost of visiting one write.
const WRITE_GAS: usize = 2;
/// The sums of fewer writes need no allocation.
const INLINE_COUNT: usize = 4;

/// The difference of the digests of each written key, by the key and the sequence number of the last preceding scan.
#[derive(Debug, Default)]
pub(crate) struct OwnWrites(BTreeMap<(Bound, u64), u64>);

impl OwnWrites {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn insert(&mut self, key: &[u8], sequence_number: u64, difference: u64) {
        let sum = self.0.entry((Bound::from_slice(key), sequence_number)).or_default();
        *sum = sum.wrapping_add(difference);
    }

    /// What all writes have added to the digest of `range`.
    pub(crate) fn sum_range(&self, heap: &Heap, range: &KeyRange) -> Result<u64> {
        let mut writes = self.0.range((range.start.clone(), 0)..(range.end.clone(), 0));
        writes.try_fold(0, |sum: u64, (_, difference)| heap.charge(WRITE_GAS).map(|()| sum.wrapping_add(*difference)))
    }

    pub(super) fn prepare_sums(&self) -> RangeSums<'_> {
        let mut pending: SmallVec<[_; INLINE_COUNT]> =
            self.0.iter().enumerate().map(|(index, ((_, number), difference))| (*number, index, *difference)).collect();
        pending.sort_unstable_by_key(|(number, ..)| Reverse(*number));
        let keys = self.0.keys().map(|(key, _)| &key[..]).collect();
        RangeSums { keys, pending: pending.into_iter().peekable(), tree: smallvec![0; self.0.len() + 1] }
    }
}

/// Sums the writes that follow each of a series of scans, from the last scan to the first.
pub(super) struct RangeSums<'a> {
    keys: SmallVec<[&'a [u8]; INLINE_COUNT]>,
    /// The sequence number, the index in `keys` and the difference of each write that `tree` lacks, the last one first.
    pending: std::iter::Peekable<smallvec::IntoIter<[(u64, usize, u64); INLINE_COUNT]>>,
    /// A Fenwick tree of the differences, in the order of `keys`.
    tree: SmallVec<[u64; INLINE_COUNT]>,
}

impl RangeSums<'_> {
    /// What the writes after the scan `sequence_number` have added to the digest of its `range`.
    pub(super) fn sum_later_writes(&mut self, heap: &Heap, sequence_number: u64, range: &KeyRange) -> Result<u64> {
        let (Some(first_key), Some(last_key)) = (self.keys.first(), self.keys.last()) else { return Ok(0) };
        if range.end[..] <= **first_key || **last_key < range.start[..] {
            return Ok(0);
        }
        heap.charge(2 * WRITE_GAS * self.tree.len().ilog2() as usize)?;
        while let Some((_, index, difference)) = self.pending.next_if(|(number, ..)| *number >= sequence_number) {
            let mut node = index + 1;
            while let Some(sum) = self.tree.get_mut(node) {
                *sum = sum.wrapping_add(difference);
                node += node & node.wrapping_neg();
            }
        }
        Ok(self.sum_keys_below(&range.end).wrapping_sub(self.sum_keys_below(&range.start)))
    }

    fn sum_keys_below(&self, bound: &[u8]) -> u64 {
        let (mut node, mut sum) = (self.keys.partition_point(|key| *key < bound), 0_u64);
        while node > 0 {
            sum = sum.wrapping_add(self.tree[node]);
            node &= node - 1;
        }
        sum
    }
}
