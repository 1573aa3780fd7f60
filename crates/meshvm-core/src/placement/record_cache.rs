//! A copy of a partition, or of some of its keys and ranges.

use std::ops::ControlFlow;

use rangemap::{RangeMap, RangeSet};

use crate::store::{Key, KeyRange, Memtable, PartitionCopy, TableReader, ValueRef};
use crate::store::{get_whole_range, keys, visit_writes};
use crate::wire::{CopyRequest, CopyUpdate, CopyVersion};

/// The memory of an entry of the map, without its keys.
const RANGE_BYTES: usize = 48;
/// A write may move the rest of a copy, so a larger one gets a layer.
const CLONED_BYTES_MAX: usize = 64 << 10;

/// What the cache knows about the ranges that a stop has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Coverage {
    Missing,
    /// Good enough to predict what the stop needs.
    Outdated,
    Current,
}

/// The writes of one turn, which its later stops see. They never enter the cache, because the leader may reject them.
pub(super) enum UnconfirmedWrites {
    /// With all other records, which makes scans faster.
    Copy(PartitionCopy),
    Layer(Memtable),
}

impl UnconfirmedWrites {
    pub(super) fn add_writes(&mut self, writes: Memtable) {
        match self {
            Self::Copy(copy) => {
                writes.iter_from(&[]).for_each(|(key, value)| copy.write(key, value.map(ValueRef::expect_inline)))
            }
            Self::Layer(layer) => layer.absorb(writes),
        }
    }
}

#[derive(Default)]
pub(super) struct RecordCache {
    prefix: Key,
    records: PartitionCopy,
    /// A layer over `records`, with the updates of a partial copy since the last eviction.
    recent_records: Memtable,
    /// The ranges of which the cache has the full contents, and the sequence as of which it does.
    sequences: RangeMap<Key, u64>,
    /// The size of the largest range that `sequences` has received.
    range_bytes_max: usize,
    /// The latest version that the delegate has heard of.
    version: CopyVersion,
    /// The partition is too large to copy.
    is_partial: bool,
    /// The size after the last eviction.
    retained_bytes: usize,
}

impl RecordCache {
    pub(super) fn new(partition: &str) -> Self {
        let prefix = keys::encode_record(partition, "");
        Self { records: PartitionCopy::new(&prefix), prefix, ..Self::default() }
    }

    pub(super) fn get_version(&self) -> CopyVersion {
        self.version
    }

    pub(super) fn is_partial(&self) -> bool {
        self.is_partial
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.records.memory_bytes()
            + self.recent_records.memory_bytes()
            + (RANGE_BYTES + self.range_bytes_max) * self.sequences.len()
    }

    /// Shows a key outside the cached ranges as absent, so the caller must check `get_coverage`.
    pub(super) fn read_records<'a>(&'a self, writes: Option<&'a UnconfirmedWrites>) -> TableReader<'a> {
        match writes {
            Some(UnconfirmedWrites::Copy(copy)) => TableReader::from_copy(copy),
            Some(UnconfirmedWrites::Layer(layer)) => {
                TableReader::from_copy(&self.records).overlay([&self.recent_records, layer])
            }
            None => TableReader::from_copy(&self.records).overlay([&self.recent_records]),
        }
    }

    /// A whole copy ignores `reads`.
    pub(super) fn get_coverage(&self, reads: &[KeyRange]) -> Coverage {
        let get_coverage = |range: &KeyRange| {
            if self.sequences.gaps(range).next().is_some() {
                Coverage::Missing
            } else if self.sequences.overlapping(range).any(|(_, &sequence)| sequence != self.version.sequence) {
                Coverage::Outdated
            } else {
                Coverage::Current
            }
        };
        if self.is_partial {
            reads.iter().map(get_coverage).min().unwrap_or(Coverage::Current)
        } else {
            get_coverage(&get_whole_range())
        }
    }

    /// Returns a request that brings `ranges` up to date. Each range has the size at which a missing part is truncated.
    pub(super) fn build_request<'a>(
        &self,
        partition: &str,
        ranges: impl Iterator<Item = (&'a KeyRange, usize)>,
    ) -> CopyRequest {
        let (mut cached_ranges, mut missing_ranges, mut base) = (RangeSet::new(), Vec::new(), self.version);
        for (range, bytes_max) in ranges {
            missing_ranges
                .extend(self.sequences.gaps(range).map(|gap| (gap.start..range.end.clone(), bytes_max)).next());
            for (cached_range, &sequence) in self.sequences.overlapping(range) {
                cached_ranges.insert(intersect_ranges(range, cached_range));
                base.sequence = base.sequence.min(sequence);
            }
        }
        // Of equal ranges, the one with the highest limit stays.
        missing_ranges.sort_by(|(left, left_bytes), (right, right_bytes)| {
            (&left.start, &left.end, right_bytes).cmp(&(&right.start, &right.end, left_bytes))
        });
        missing_ranges.dedup_by(|(left, _), (right, _)| left == right);
        CopyRequest {
            partition: partition.to_owned(),
            cached_ranges: Vec::from_iter(cached_ranges),
            base,
            missing_ranges,
        }
    }

    /// Sequences of different epochs are unrelated, so a new epoch empties the cache.
    pub(super) fn observe_version(&mut self, version: CopyVersion) {
        if version.epoch > self.version.epoch {
            self.clear_records();
        }
        self.version = self.version.max(version);
    }

    fn clear_records(&mut self) {
        self.records = PartitionCopy::new(&self.prefix);
        (self.recent_records, self.sequences, self.retained_bytes) = Default::default();
    }

    pub(super) fn apply_update(&mut self, update: &CopyUpdate) {
        self.observe_version(update.version);
        self.is_partial |= update.is_too_large;
        if update.version != self.version {
            return;
        }
        let mut current_ranges = Vec::new();
        for range in update.refreshed_ranges.iter().filter(|range| !range.is_empty()) {
            let bases = self
                .sequences
                .overlapping(range)
                .filter(|(_, sequence)| (update.base_sequence..update.version.sequence).contains(sequence));
            current_ranges.extend(bases.map(|(cached_range, _)| intersect_ranges(range, cached_range)));
        }
        for range in update.replaced_ranges.iter().filter(|range| !range.is_empty()) {
            self.remove_records(range);
            current_ranges.push(range.clone());
        }
        self.range_bytes_max =
            current_ranges.iter().map(CopyRequest::measure_range).fold(self.range_bytes_max, usize::max);
        self.sequences.extend(current_ranges.into_iter().map(|range| (range, update.version.sequence)));
        let write_record = |key: &[u8], value: Option<&[u8]>| {
            let key = keys::extend(&self.prefix, key);
            if self.is_partial { self.recent_records.write(&key, value) } else { self.records.write(&key, value) }
        };
        if visit_writes(&update.writes, write_record).is_err() {
            self.clear_records();
        }
    }

    /// Forgets the ranges that the last update has not brought to its version.
    pub(super) fn remove_outdated_ranges(&mut self) {
        let ranges = self.sequences.iter().filter(|&(_, &sequence)| sequence != self.version.sequence);
        Vec::from_iter(ranges.map(|(range, _)| range.clone()))
            .into_iter()
            .for_each(|range| self.sequences.remove(range));
    }

    fn remove_records(&mut self, range: &KeyRange) {
        let (start, end) = (keys::extend(&self.prefix, &range.start), keys::extend(&self.prefix, &range.end));
        self.records.remove_range(&start, &end);
        let recent_keys = self.recent_records.iter_from(&start).map(|(key, _)| Key::from_slice(key));
        Vec::from_iter(recent_keys.take_while(|key| *key < end))
            .into_iter()
            .for_each(|key| self.recent_records.delete(key));
    }

    pub(super) fn begin_writes(&self) -> UnconfirmedWrites {
        if self.is_partial || self.records.len() > CLONED_BYTES_MAX {
            UnconfirmedWrites::Layer(Memtable::default())
        } else {
            UnconfirmedWrites::Copy(self.records.clone())
        }
    }

    /// Once the cache exceeds `bytes_max` and has doubled, keeps only the ranges that `list_needed_ranges` returns.
    pub(super) fn evict_ranges(&mut self, bytes_max: usize, list_needed_ranges: impl FnOnce() -> RangeSet<Key>) {
        if self.memory_bytes() <= 2 * bytes_max.max(self.retained_bytes) {
            return;
        }
        let needed_ranges = list_needed_ranges();
        needed_ranges.gaps(&get_whole_range()).for_each(|gap| self.sequences.remove(gap));
        let mut records = PartitionCopy::new(&self.prefix);
        let scan = self.read_records(None).scan(&self.prefix, &self.prefix, |key, value| {
            if needed_ranges.contains(&Key::from_slice(&key[self.prefix.len()..])) {
                records.write(key, Some(value.expect_inline()));
            }
            Ok(ControlFlow::Continue(()))
        });
        scan.expect("a scan of memory does not fail");
        (self.records, self.recent_records) = (records, Memtable::default());
        (self.is_partial, self.retained_bytes) = (true, self.memory_bytes());
    }
}

fn intersect_ranges(first: &KeyRange, second: &KeyRange) -> KeyRange {
    (&first.start).max(&second.start).clone()..(&first.end).min(&second.end).clone()
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::Epoch;

    use super::*;
    use crate::store::{encode_write, get_key_range, get_prefix_range};

    fn build_update(epoch: u64, sequence: u64, writes: &[(&str, Option<&str>)]) -> CopyUpdate {
        let mut buffer = Vec::new();
        writes.iter().for_each(|(key, value)| encode_write(key.as_bytes(), value.map(str::as_bytes), &mut buffer));
        let version = CopyVersion { epoch: Epoch(epoch), sequence };
        CopyUpdate { version, writes: buffer.into(), is_too_large: true, ..CopyUpdate::default() }
    }

    fn read_key<'a>(cache: &'a RecordCache, key: &str) -> (Coverage, Option<&'a [u8]>) {
        let value = cache.read_records(None).get_record(&keys::encode_record("p", key)).unwrap();
        let value = value.map(|value| match value {
            crate::store::RecordValue::Borrowed(value) => value,
            crate::store::RecordValue::Decoded(_) => unreachable!("a cache has no files"),
        });
        (cache.get_coverage(&[get_key_range(key.as_bytes())]), value)
    }

    /// Has the keys with the prefix "a" as of sequence 5 of epoch 1.
    fn build_cache() -> RecordCache {
        let mut cache = RecordCache::new("p");
        let update = build_update(1, 5, &[("a1", Some("x")), ("a2", Some("y"))]);
        cache.apply_update(&CopyUpdate { replaced_ranges: vec![get_prefix_range(b"a")], ..update });
        cache
    }

    #[test]
    fn only_the_ranges_of_the_latest_update_are_current() {
        let mut cache = build_cache();
        assert_eq!(read_key(&cache, "a3"), (Coverage::Current, None));
        assert_eq!(read_key(&cache, "b").0, Coverage::Missing);
        cache.apply_update(&CopyUpdate { replaced_ranges: vec![get_key_range(b"a1")], ..build_update(1, 7, &[]) });
        assert_eq!(read_key(&cache, "a1"), (Coverage::Current, None));
        assert_eq!(read_key(&cache, "a2"), (Coverage::Outdated, Some(&b"y"[..])));
        let late_update = build_update(1, 6, &[("a1", Some("z"))]);
        cache.apply_update(&CopyUpdate { replaced_ranges: vec![get_key_range(b"a1")], ..late_update });
        assert_eq!(read_key(&cache, "a1"), (Coverage::Current, None));
    }

    #[test]
    fn delta_needs_its_base_in_the_same_epoch() {
        for (epoch, base_sequence, expected) in
            [(1, 5, Coverage::Current), (1, 6, Coverage::Outdated), (2, 5, Coverage::Missing)]
        {
            let (mut cache, refreshed_ranges) = (build_cache(), vec![get_prefix_range(b"")]);
            cache.apply_update(&CopyUpdate {
                refreshed_ranges,
                base_sequence,
                ..build_update(epoch, 9, &[("a1", None)])
            });
            assert_eq!(read_key(&cache, "a1"), (expected, None));
            assert_eq!(read_key(&cache, "b").0, Coverage::Missing);
        }
    }
}
