//! Key ranges that hold only tombstones.
//!
//! A tombstone stays in its memtable until the next checkpoint, and a scan that passes it costs no gas. Without this
//! cache, a program that repeatedly scans for the first record and deletes it takes quadratic time.

use std::cell::RefCell;

use rangemap::RangeSet;
use smallvec::SmallVec;

use super::{Key, keys};

/// A scan consults a cache after this many consecutive tombstones.
const RUN_LENGTH: usize = 32;

/// Ranges without a record. It describes a store and some layers above it, so its owner must report every put into
/// those layers.
#[derive(Clone, Debug, Default)]
pub(crate) struct GapCache(RefCell<RangeSet<Key>>);

impl GapCache {
    /// Splits the gap that contains `key`, which now has a record.
    pub(crate) fn record_put(&mut self, key: &[u8]) {
        let gaps = self.0.get_mut();
        if !gaps.is_empty() {
            gaps.remove(Key::from_slice(key)..keys::get_successor(key));
        }
    }

    /// Adds the gap from `first_key` to `last_key`, and returns the end of its union with the gaps that it overlaps.
    fn insert_gap(&self, first_key: &[u8], last_key: &[u8]) -> Key {
        let mut gaps = self.0.borrow_mut();
        gaps.insert(Key::from_slice(first_key)..keys::get_successor(last_key));
        gaps.get(&Key::from_slice(last_key)).expect("the gap was just inserted").end.clone()
    }
}

/// A cache, and the number of a reader's layers that it describes.
pub(super) type LayerGaps<'a> = (&'a GapCache, usize);

/// Where a scan continues: the store and the `layer_count` oldest layers at `gap_end`, the others at `key`.
pub(super) struct Jump<'a> {
    pub key: &'a [u8],
    pub gap_end: Key,
    pub layer_count: usize,
}

/// Finds the runs of consecutive tombstones in one scan.
pub(super) struct GapFinder<'a, 'c> {
    /// In ascending order of their layer counts.
    caches: &'c [LayerGaps<'a>],
    /// For each cache, the first key and the length of the current run. Empty if the previous key had a record.
    runs: SmallVec<[(&'a [u8], usize); 2]>,
}

impl<'a, 'c> GapFinder<'a, 'c> {
    pub(super) fn new(caches: &'c [LayerGaps<'a>]) -> Self {
        Self { caches, runs: SmallVec::new() }
    }

    pub(super) fn pass_record(&mut self) {
        self.runs.clear();
    }

    /// The newest layer that has `key` is `layer_index`, and it has a tombstone.
    pub(super) fn pass_tombstone(&mut self, key: &'a [u8], layer_index: usize) -> Option<Jump<'a>> {
        self.runs.resize(self.caches.len(), (key, 0));
        for (index, &(cache, layer_count)) in self.caches.iter().enumerate().rev() {
            let (first_key, length) = self.runs[index];
            // The tombstone of a newer layer may hide a record of the layers that this cache describes.
            let length = if layer_index < layer_count { length + 1 } else { 0 };
            self.runs[index] = (if length == 1 { key } else { first_key }, length);
            if length == 0 || !length.is_multiple_of(RUN_LENGTH) {
                continue;
            }
            let gap_end = cache.insert_gap(first_key, key);
            if gap_end > keys::get_successor(key) {
                self.runs[..index].fill((key, 0));
                return Some(Jump { key, gap_end, layer_count });
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::store::{Memtable, PartitionCopy, TableReader, ValueRef};

    const KEY_COUNT: u16 = 600;

    fn build_key(index: u16) -> Key {
        keys::encode_record("queue", &format!("{index:03}"))
    }

    /// Two layers over `copy`, each with the cache of the view that ends with it.
    #[derive(Default)]
    struct Layers {
        copy: PartitionCopy,
        memtables: [Memtable; 2],
        caches: [GapCache; 2],
    }

    impl Layers {
        fn write(&mut self, layer_index: usize, index: u16, is_put: bool) {
            let key = build_key(index);
            self.memtables[layer_index].write(&key, is_put.then_some(&[]));
            self.caches[layer_index..].iter_mut().filter(|_| is_put).for_each(|cache| cache.record_put(&key));
        }

        fn scan(&self, layer_count: usize, first_index: u16, limit: usize, is_cached: bool) -> Vec<Key> {
            let mut reader = TableReader::from_copy(&self.copy);
            for (memtable, cache) in self.memtables.iter().zip(&self.caches).take(layer_count) {
                reader = reader.overlay([memtable]);
                reader = if is_cached { reader.with_gap_cache(cache) } else { reader };
            }
            let mut found_keys = Vec::new();
            let visit = |key: &[u8], _: ValueRef<'_>| {
                found_keys.push(Key::from_slice(key));
                Ok(if found_keys.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            reader.scan(&keys::encode_record("queue", ""), &build_key(first_index), visit).unwrap();
            found_keys
        }
    }

    fn create_full_layers() -> Layers {
        let mut layers = Layers::default();
        (0..KEY_COUNT).for_each(|index| layers.copy.write(&build_key(index), Some(&[])));
        layers
    }

    #[test]
    fn cached_scans_equal_uncached_scans() {
        for seed in 0..100 {
            let (mut rng, mut layers) = (SmallRng::seed_from_u64(seed), create_full_layers());
            for _ in 0..100 {
                let (layer_index, first_index) = (rng.random_range(0..2), rng.random_range(0..KEY_COUNT));
                if rng.random_ratio(1, 4) {
                    let indexes = first_index..KEY_COUNT.min(first_index + rng.random_range(1..200));
                    indexes.for_each(|index| layers.write(layer_index, index, false));
                } else {
                    layers.write(layer_index, first_index, true);
                }
                let (layer_count, first_index) = (rng.random_range(1..=2), rng.random_range(0..KEY_COUNT));
                let limit = [1, 3, usize::MAX][rng.random_range(0..3)];
                let [actual, expected] = [true, false].map(|flag| layers.scan(layer_count, first_index, limit, flag));
                assert_eq!(actual, expected, "seed {seed}");
            }
        }
    }

    #[test]
    fn consuming_a_queue_leaves_one_gap_that_a_scan_skips() {
        let mut layers = create_full_layers();
        for index in 0..KEY_COUNT {
            assert_eq!(layers.scan(1, 0, 1, true), [build_key(index)]);
            layers.write(0, index, false);
        }
        assert_eq!(layers.caches[0].0.borrow().len(), 1);
        // Only a scan that skips the gap misses a put that was not reported.
        layers.memtables[0].write(&build_key(KEY_COUNT / 2), Some(&[]));
        assert!(layers.scan(1, 0, 1, true).is_empty());
    }
}
