//! Finds the scanned ranges that contain a key, in logarithmic time for each owner of one.

use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use super::Owner;
use super::access::OwnerSets;
use super::interval_tree::IntervalTree;
use crate::store::{Key, keys};
use crate::token::AttemptId;

#[derive(Default)]
pub(super) struct ScanIndex {
    /// The union of each owner's scans.
    ranges: FxHashMap<AttemptId, RangeSet<Key>>,
    /// The inverse of `ranges`.
    owners: IntervalTree,
}

impl ScanIndex {
    /// Returns whether `range` adds any key to the scans of `owner`.
    pub(super) fn insert(&mut self, range: Range<Key>, owner: Owner) -> bool {
        if self.covers_range(&range, owner) {
            return false;
        }
        let ranges = self.ranges.entry(owner.id).or_default();
        // An adjacent range is merged too. One that ends at `range.start` overlaps the result, but not `range`.
        let mut replaced: Vec<_> =
            ranges.overlapping(range.start.clone()..keys::get_successor(&range.end)).cloned().collect();
        ranges.insert(range.clone());
        let merged = ranges.get(&range.start).expect("the range was just inserted").clone();
        if merged.start < range.start && replaced.first().is_none_or(|first| first.start != merged.start) {
            replaced.push(merged.start.clone()..range.start);
        }
        replaced.iter().for_each(|range| self.owners.remove(range, owner));
        self.owners.insert(merged, owner);
        true
    }

    pub(super) fn remove_owner(&mut self, owner: Owner) {
        for range in self.ranges.remove(&owner.id).unwrap_or_default() {
            self.owners.remove(&range, owner);
        }
    }

    pub(super) fn covers_range(&self, range: &Range<Key>, owner: Owner) -> bool {
        let scanned = self.ranges.get(&owner.id).and_then(|ranges| ranges.get(&range.start));
        range.is_empty() || scanned.is_some_and(|scanned| range.end <= scanned.end)
    }

    pub(super) fn find_owners(&self, key: &Key) -> OwnerSets<'_> {
        self.owners.find_owners(key)
    }
}
