//! The scans of one partition, and the search for the last one that covers a key.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use smallvec::SmallVec;

use super::key_range::{Bound, KeyRange};
use super::own_writes::OwnWrites;
use super::{LINEAR_SEARCH_COUNT_MAX, Read, ScannedRange};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;

/// The cost of decoding a scan of an earlier stop, and of visiting it at the hop.
const DECODING_GAS: usize = 5;
/// The cost of one insertion into a tree, or of one search in it.
const TREE_GAS: usize = 20;

#[derive(Clone, Debug)]
pub(super) struct Scan {
    pub range: KeyRange,
    pub read: Read,
}

/// Disjoint ranges by their start, each with its end and the index of the last scan that covers it.
#[derive(Debug, Default)]
struct Segments {
    /// The only segment, while `tree` is empty. Most stops scan once, and so allocate no node.
    single: Option<(Bound, (Bound, usize))>,
    tree: BTreeMap<Bound, (Bound, usize)>,
}

impl Segments {
    /// Assigns `range` to the scan `index`, which follows all that have been inserted.
    fn insert(&mut self, heap: &Heap, KeyRange { start, end, .. }: &KeyRange, index: usize) -> Result<()> {
        heap.charge(2 * TREE_GAS)?;
        match &mut self.single {
            None if self.tree.is_empty() => {
                self.single = Some((Bound::from_slice(start), (Bound::from_slice(end), index)));
                return Ok(());
            }
            // A program that returns to a partition usually repeats its scan.
            Some((other_start, (other_end, other_index))) if other_start == start && other_end == end => {
                *other_index = index;
                return Ok(());
            }
            _ => {}
        }
        self.tree.extend(self.single.take());
        let mut remainder = None;
        while let Some((other_start, other)) =
            self.tree.range_mut::<[u8], _>((Unbounded, Excluded(&end[..]))).next_back()
            && other.0 > *start
        {
            if other.0 > *end {
                remainder = Some(other.clone());
            }
            if other_start <= start {
                other.0.clone_from(start);
                break;
            }
            let other_start = other_start.clone();
            self.tree.remove(&other_start);
        }
        self.tree.extend(remainder.map(|remainder| (end.clone(), remainder)));
        self.tree.insert(start.clone(), (end.clone(), index));
        Ok(())
    }

    fn find_scan(&self, key: &[u8]) -> Option<usize> {
        let (end, index) = match &self.single {
            Some((start, segment)) => (&start[..] <= key).then_some(segment)?,
            None => self.tree.range::<[u8], _>((Unbounded, Included(key))).next_back()?.1,
        };
        (key < &end[..]).then_some(*index)
    }

    /// The ascending indexes of the `scans`, which have all been inserted, that later ones do not replace completely.
    fn list_scans(&self, scans: &[impl Borrow<Scan>]) -> Vec<usize> {
        let segments = self.single.iter().map(|(_, segment)| segment).chain(self.tree.values());
        let mut indexes: Vec<_> = segments.map(|(_, index)| *index).collect();
        let get_floor = |index: &usize| scans[*index].borrow().read.get_concurrency_floor();
        let floors: BTreeSet<_> = indexes.iter().filter_map(get_floor).collect();
        if !floors.is_empty() {
            indexes
                .extend((0..scans.len()).filter(|index| get_floor(index).is_some_and(|floor| floors.contains(&floor))));
        }
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }
}

#[derive(Debug, Default)]
pub(super) struct Scans {
    /// In the order of their sequence numbers. A digest lacks the later writes of this stop.
    scans: Vec<Scan>,
    own_writes: OwnWrites,
    /// The number of scans of earlier stops that `segments` lacks. Most stops search them too rarely to pay for a tree.
    unindexed_count: usize,
    /// The smallest start and the largest end of those scans, once a search has needed them.
    unindexed_bounds: Option<(Bound, Bound)>,
    /// The number of scans that linear searches have visited.
    visited_count: usize,
    segments: Segments,
}

impl Scans {
    pub(super) fn get_buffer_bytes(&self) -> usize {
        self.scans.capacity() * size_of::<Scan>()
    }

    pub(super) fn clear(&mut self) {
        self.scans.clear();
        *self = Self { scans: std::mem::take(&mut self.scans), ..Self::default() };
    }

    /// Adds a scan of an earlier stop, or replaces an earlier version of it. Those precede all other calls.
    pub(super) fn insert_decoded(&mut self, heap: &Heap, scan: Scan) -> Result<()> {
        heap.charge(DECODING_GAS)?;
        let number = scan.read.sequence_number;
        if self.scans.last().is_none_or(|last| last.read.sequence_number < number) {
            self.scans.push(scan);
            self.unindexed_count += 1;
        } else {
            heap.charge(DECODING_GAS)?;
            let index = self.scans.binary_search_by_key(&number, |other| other.read.sequence_number);
            self.scans[index.map_err(|_| new_corruption_error())?] = scan;
        }
        Ok(())
    }

    pub(super) fn insert_current(&mut self, heap: &Heap, scan: Scan) -> Result<()> {
        self.segments.insert(heap, &scan.range, self.scans.len())?;
        self.scans.push(scan);
        Ok(())
    }

    /// Removes the scans that later ones cover completely, and those that `is_retained` rejects.
    pub(super) fn retain(&mut self, heap: &Heap, is_retained: impl Fn(&Scan) -> bool) -> Result<()> {
        self.rebuild_segments(heap)?;
        let (mut visible, mut indexes) = (self.segments.list_scans(&self.scans).into_iter().peekable(), 0..);
        self.scans.retain(|scan| {
            indexes.next().is_some_and(|index| visible.next_if_eq(&index).is_some()) && is_retained(scan)
        });
        self.rebuild_segments(heap)
    }

    fn rebuild_segments(&mut self, heap: &Heap) -> Result<()> {
        (self.segments, self.unindexed_count) = (Segments::default(), 0);
        self.scans.iter().enumerate().try_for_each(|(index, scan)| self.segments.insert(heap, &scan.range, index))
    }

    pub(super) fn iterate(&self) -> impl Iterator<Item = &Scan> {
        self.scans.iter()
    }

    /// The last scan that covers `key`. The gas also covers [`Self::record_write`].
    pub(super) fn find_last(&mut self, heap: &Heap, key: &[u8]) -> Result<Option<(&mut Scan, &OwnWrites)>> {
        Ok(self.find_last_index(heap, key)?.map(|index| (&mut self.scans[index], &self.own_writes)))
    }

    /// Calls `visit` for the scans that cover `key`, and whose sequence numbers exceed `floor`.
    pub(super) fn visit_concurrent(
        &mut self,
        heap: &Heap,
        key: &[u8],
        floor: u64,
        mut visit: impl FnMut(&mut Read, ScannedRange<'_>) -> Result<()>,
    ) -> Result<()> {
        let Some(last_index) = self.find_last_index(heap, key)? else { return Ok(()) };
        for Scan { range, read } in
            self.scans[..=last_index].iter_mut().rev().take_while(|scan| scan.read.sequence_number > floor)
        {
            heap.charge(2)?;
            if &range.start[..] <= key && key < &range.end[..] {
                visit(read, (range, &self.own_writes))?;
                if read.concurrent_count == 0 {
                    break;
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn find_last_index(&mut self, heap: &Heap, key: &[u8]) -> Result<Option<usize>> {
        if self.scans.is_empty() {
            return Ok(None);
        }
        heap.charge(2 * TREE_GAS)?;
        if self.unindexed_count > 0 && self.visited_count > LINEAR_SEARCH_COUNT_MAX * self.unindexed_count {
            self.rebuild_segments(heap)?;
        }
        match self.segments.find_scan(key) {
            None => self.search_unindexed(heap, key),
            index => Ok(index),
        }
    }

    fn search_unindexed(&mut self, heap: &Heap, key: &[u8]) -> Result<Option<usize>> {
        let ranges = self.scans[..self.unindexed_count].iter().map(|scan| &scan.range);
        let contains_key = |start: &[u8], end: &[u8]| start <= key && key < end;
        if self.unindexed_bounds.as_ref().is_some_and(|(start, end)| !contains_key(start, end)) {
            return Ok(None);
        }
        let index = ranges.clone().rposition(|range| contains_key(&range.start, &range.end));
        let visited_count = self.unindexed_count - index.unwrap_or(0);
        self.visited_count += visited_count;
        heap.charge(2 * visited_count)?;
        if index.is_none() && self.unindexed_bounds.is_none() {
            let start = ranges.clone().map(|range| &range.start).min();
            self.unindexed_bounds = start.cloned().zip(ranges.map(|range| &range.end).max().cloned());
        }
        Ok(index)
    }

    /// Follows a write that has added `difference` to the digest of `key`.
    pub(super) fn record_write(&mut self, key: &[u8], difference: u64) {
        if let Some(last) = self.scans.last() {
            self.own_writes.insert(key, last.read.sequence_number, difference);
        }
    }

    /// Adds the writes of the stop to the digests. Returns the scans that `is_selected` then accepts, unless later ones
    /// among those cover them completely.
    pub(super) fn finish(&mut self, heap: &Heap, is_selected: impl Fn(&Read) -> bool) -> Result<SmallVec<[&Scan; 2]>> {
        let own_writes = std::mem::take(&mut self.own_writes);
        if !own_writes.is_empty() {
            let mut sums = own_writes.prepare_sums();
            for Scan { range, read } in self.scans.iter_mut().rev() {
                read.add_own_write(sums.sum_later_writes(heap, read.sequence_number, range)?);
            }
        }
        let selected: SmallVec<[_; 2]> = self.scans.iter().filter(|scan| is_selected(&scan.read)).collect();
        if selected.len() < 2 {
            return Ok(selected);
        }
        let mut segments = Segments::default();
        selected.iter().enumerate().try_for_each(|(index, scan)| segments.insert(heap, &scan.range, index))?;
        Ok(segments.list_scans(&selected).into_iter().map(|index| selected[index]).collect())
    }
}
