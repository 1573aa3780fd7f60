//! The sequence numbers that a shard has consumed from one source.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Sorted ranges that do not touch. It is encoded like a `RangeSet`, whose tree costs every stop two more cache misses on
/// each replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SequenceSet(SmallVec<[Range<u64>; 2]>);

impl SequenceSet {
    pub(super) fn contains(&self, sequence: u64) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= sequence)).is_some_and(|range| range.start <= sequence)
    }

    /// Returns the least sequence from `start` on that the set lacks.
    pub(super) fn find_next_missing(&self, start: u64) -> u64 {
        let range = self.0.get(self.0.partition_point(|range| range.end <= start));
        range.filter(|range| range.start <= start).map_or(start, |range| range.end)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().cloned().flatten()
    }

    pub(super) fn get_last(&self) -> Option<u64> {
        Some(self.0.last()?.end - 1)
    }

    /// Returns `false` if the set already has `sequence`.
    pub(super) fn insert(&mut self, sequence: u64) -> bool {
        let index = self.0.partition_point(|range| range.end < sequence);
        match &mut self.0[index..] {
            [range, ..] if range.contains(&sequence) => return false,
            [range, next, ..] if range.end == sequence && next.start == sequence + 1 => {
                next.start = range.start;
                self.0.remove(index);
            }
            [range, ..] if range.end == sequence => range.end += 1,
            [range, ..] if range.start == sequence + 1 => range.start -= 1,
            _ => self.0.insert(index, sequence..sequence + 1),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use rangemap::RangeSet;

    use super::*;
    use crate::codec::encode;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn behaves_and_is_encoded_like_a_range_set(sequences in vec(0..40u64, 0..100)) {
            let (mut set, mut expected) = (SequenceSet::default(), RangeSet::new());
            for sequence in sequences {
                prop_assert_eq!(set.contains(sequence), expected.contains(&sequence));
                let missing = expected.gaps(&(sequence..u64::MAX)).next().map(|gap| gap.start);
                prop_assert_eq!(Some(set.find_next_missing(sequence)), missing);
                prop_assert_eq!(set.insert(sequence), !expected.contains(&sequence));
                expected.insert(sequence..sequence + 1);
                prop_assert_eq!(encode(&set), encode(&expected));
            }
        }
    }
}
