//! A map in key order that is one short array until it has many keys.
//!
//! Most memtables hold the few writes of one stop, and are iterated by every hook of the write path. A tree's allocation and
//! range searches cost more than those hooks (journal/decisions/leader-path.md).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::mem;
use std::ops::Bound;

use itertools::Either;

use super::Key;

const ARRAY_LENGTH_MAX: usize = 8;

#[derive(Clone, Debug)]
pub(super) enum SortedMap<V> {
    Array(Vec<(Key, V)>),
    Tree(BTreeMap<Key, V>),
}

impl<V> Default for SortedMap<V> {
    fn default() -> Self {
        Self::Array(Vec::new())
    }
}

/// Returns the index of the first of `pairs` whose key is not less than `first_key`.
#[inline]
fn find_index<V>(pairs: &[(Key, V)], first_key: &[u8]) -> usize {
    if first_key.is_empty() { 0 } else { pairs.iter().take_while(|(key, _)| &key[..] < first_key).count() }
}

impl<V> SortedMap<V> {
    #[inline]
    pub(super) fn len(&self) -> usize {
        match self {
            Self::Array(pairs) => pairs.len(),
            Self::Tree(tree) => tree.len(),
        }
    }

    #[inline]
    pub(super) fn get(&self, key: &[u8]) -> Option<&V> {
        match self {
            Self::Array(pairs) => pairs.iter().find(|(other, _)| &other[..] == key).map(|(_, value)| value),
            Self::Tree(tree) => tree.get(key),
        }
    }

    /// Gives `key` the value that `update` makes of its present one, or removes it for `None`.
    #[inline]
    pub(super) fn update_value(&mut self, key: Key, update: impl FnOnce(Option<&V>) -> Option<V>) {
        if let Self::Array(pairs) = self
            && pairs.len() < ARRAY_LENGTH_MAX
        {
            let index = find_index(pairs, &key);
            match pairs.get_mut(index).filter(|(other, _)| *other == key) {
                Some((_, value)) => match update(Some(value)) {
                    Some(new_value) => *value = new_value,
                    None => drop(pairs.remove(index)),
                },
                None => {
                    if let Some(value) = update(None) {
                        pairs.insert(index, (key, value));
                    }
                }
            }
            return;
        }
        match self.convert_to_tree().entry(key) {
            Entry::Occupied(mut entry) => drop(match update(Some(entry.get())) {
                Some(value) => entry.insert(value),
                None => entry.remove(),
            }),
            Entry::Vacant(entry) => drop(update(None).map(|value| entry.insert(value))),
        }
    }

    #[inline]
    pub(super) fn convert_to_tree(&mut self) -> &mut BTreeMap<Key, V> {
        if let Self::Array(pairs) = self {
            *self = Self::Tree(BTreeMap::from_iter(mem::take(pairs)));
        }
        let Self::Tree(tree) = self else { unreachable!("an array was converted") };
        tree
    }

    #[inline]
    pub(super) fn iter_from<'a>(&'a self, first_key: &[u8]) -> impl Iterator<Item = (&'a Key, &'a V)> + use<'a, V> {
        match self {
            Self::Array(pairs) => {
                Either::Left(pairs[find_index(pairs, first_key)..].iter().map(|(key, value)| (key, value)))
            }
            Self::Tree(tree) => Either::Right(tree.range::<[u8], _>((Bound::Included(first_key), Bound::Unbounded))),
        }
    }

    #[inline]
    pub(super) fn into_pairs(self) -> impl Iterator<Item = (Key, V)> {
        match self {
            Self::Array(pairs) => Either::Left(pairs.into_iter()),
            Self::Tree(tree) => Either::Right(tree.into_iter()),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn behaves_like_a_tree_before_and_after_its_conversion(
            updates in vec((vec(0..3u8, 0..4), option::weighted(0.7, any::<u8>())), 0..40),
        ) {
            let (mut map, mut expected) = (SortedMap::default(), BTreeMap::new());
            for (key, value) in updates.into_iter().map(|(key, value)| (Key::from_slice(&key), value)) {
                let old_value = match value {
                    Some(value) => expected.insert(key.clone(), value),
                    None => expected.remove(&key),
                };
                map.update_value(key.clone(), |present| {
                    assert_eq!(present.copied(), old_value);
                    value
                });
                prop_assert_eq!((map.len(), map.get(&key)), (expected.len(), expected.get(&key)));
                prop_assert!(map.iter_from(&key).eq(expected.range(key.clone()..)));
            }
            prop_assert!(map.into_pairs().eq(expected));
        }
    }
}
