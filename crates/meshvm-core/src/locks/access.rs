//! Accesses to records, and an index that finds the accesses that conflict with a given one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeBounds;

use itertools::{Either, Itertools};
use meshvm_protocol::NodeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::modification_index::ModificationIndex;
use super::owner_set::OwnerSet;
use super::scan_index::ScanIndex;
use crate::store::{Key, keys};
use crate::token::AttemptId;

/// The tree nodes of an index entry and of its set of owners.
pub(super) const INDEX_ENTRY_BYTES: usize = 128;
/// Visiting this many locks in key order takes about as long as testing one owner for a lock in a range.
const LOCK_COUNT_PER_OWNER_TEST: usize = 32;

/// Who holds or requests a lock. The lesser owner is the older one, and wins a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// The logical time at which the program first started.
    pub priority: u64,
    pub id: AttemptId,
}

impl Owner {
    /// Returns the owner as which the plain stop or import `id` waits for `holder`: the next in age. So it wounds no
    /// current holder, and it runs before the next younger atomic program gets the lock.
    pub(crate) fn follow(holder: Self, id: AttemptId) -> Self {
        Self { priority: holder.priority + 1, id }
    }
}

/// Returns an even priority above `priority`. Its low bits come from `node`, so ties between programs are rare.
pub(crate) fn draw_next_priority(priority: u64, node: NodeId) -> u64 {
    const NODE_MASK: u64 = (1 << 10) - 1;
    (priority | NODE_MASK) + 1 + ((u64::from(node.0) << 1) & NODE_MASK)
}

/// The table keys that start with `prefix`, from `first` up to and including `last`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyRange {
    pub prefix: Key,
    pub first: Key,
    pub last: Option<Key>,
}

impl KeyRange {
    fn contains(&self, key: &Key) -> bool {
        key.starts_with(&self.prefix) && *key >= self.first && self.last.as_ref().is_none_or(|last| key <= last)
    }
}

/// Reads and scans are compatible with each other, and so are adds. Every other pair on one key conflicts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Access {
    Read(Key),
    Add(Key),
    Write(Key),
    Scan(Box<KeyRange>),
}

impl Access {
    /// The key, or the prefix of a scan.
    pub(crate) fn get_key(&self) -> &Key {
        match self {
            Self::Read(key) | Self::Add(key) | Self::Write(key) => key,
            Self::Scan(range) => &range.prefix,
        }
    }

    /// The table keys that the access covers. The range may be empty.
    pub(crate) fn to_key_range(&self) -> std::ops::Range<Key> {
        let Self::Scan(range) = self else { return self.get_key().clone()..keys::get_successor(self.get_key()) };
        let prefix_end = keys::get_prefix_end(&range.prefix);
        let end = range.last.iter().map(|last| keys::get_successor(last)).fold(prefix_end, Ord::min);
        range.first.clone().max(range.prefix.clone())..end
    }

    /// The scan of all records with `prefix`.
    pub(crate) fn from_prefix(prefix: &[u8]) -> Self {
        Self::Scan(Box::new(KeyRange { prefix: prefix.into(), ..KeyRange::default() }))
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let bound_bytes = match self {
            Self::Scan(range) => range.first.len() + range.last.as_ref().map_or(0, Key::len),
            _ => 0,
        };
        INDEX_ENTRY_BYTES + self.get_key().len() + bound_bytes
    }
}

/// Replaces overlapping scans of one prefix by their union, so that a search visits each lock in it once. The scans among
/// `accesses` must be sorted.
pub(crate) fn merge_scans(accesses: impl Iterator<Item = Access>) -> impl Iterator<Item = Access> {
    accesses.coalesce(|previous, next| match (previous, next) {
        (Access::Scan(mut range), Access::Scan(next))
            if range.prefix == next.prefix && range.last.as_ref().is_none_or(|last| next.first <= *last) =>
        {
            range.last = range.last.zip(next.last).map(|(last, next_last)| last.max(next_last));
            Ok(Access::Scan(range))
        }
        pair => Err(pair),
    })
}

pub(crate) type OwnerSets<'a> = SmallVec<[&'a OwnerSet; 4]>;

#[derive(Default)]
pub(crate) struct AccessIndex {
    /// Has no scans.
    owners: BTreeMap<Access, OwnerSet>,
    scans: ScanIndex,
    /// The adds and writes of `owners`, by owner.
    modifications: ModificationIndex,
}

impl AccessIndex {
    /// Returns whether `owner` lacked `access`.
    pub(crate) fn insert(&mut self, access: Access, owner: Owner) -> bool {
        self.modifications.insert(&access, owner);
        match access {
            Access::Scan(_) => self.scans.insert(access.to_key_range(), owner),
            _ => self.owners.entry(access).or_default().insert(owner),
        }
    }

    /// Returns whether the pair was present. A scan always counts as present, and removes all scans of `owner`.
    pub(crate) fn remove(&mut self, access: Access, owner: Owner) -> bool {
        if let Access::Scan(_) = access {
            self.scans.remove_owner(owner);
            return true;
        }
        self.modifications.remove(&access, owner);
        let Entry::Occupied(mut entry) = self.owners.entry(access) else { return false };
        let was_present = entry.get_mut().remove(owner);
        if entry.get().is_empty() {
            entry.remove();
        }
        was_present
    }

    /// Iterates over owners within `ages` whose accesses conflict with `access`. The `count_max` youngest are among them,
    /// in any order, and an owner may repeat.
    pub(crate) fn iter_conflicts(
        &self,
        access: &Access,
        ages: impl RangeBounds<Owner> + Clone,
        count_max: usize,
    ) -> impl Iterator<Item = Owner> {
        let modes: &[fn(Key) -> Access] = match access {
            _ if self.owners.is_empty() => &[],
            Access::Read(_) | Access::Scan(_) => &[Access::Add, Access::Write],
            Access::Add(_) => &[Access::Read, Access::Write],
            Access::Write(_) => &[Access::Read, Access::Add, Access::Write],
        };
        let mut sets = OwnerSets::new();
        if let Access::Scan(range) = access {
            // A search by key and a search by owner take turns, and the first to end has the result. So a scan is fast
            // over many locks of few owners, and also beside many owners that have few locks in `range`.
            let (mut candidates, mut matches) = (self.modifications.iter_owners(ages.clone()), Vec::new());
            for owners in modes.iter().flat_map(|&mode| self.iter_sets_in_range(mode, range)) {
                sets.push(owners);
                if sets.len().is_multiple_of(LOCK_COUNT_PER_OWNER_TEST) {
                    let Some(owner) = candidates.next().filter(|_| matches.len() < count_max) else {
                        return Either::Left(matches.into_iter());
                    };
                    matches.extend(self.modifications.modifies_range(owner, &access.to_key_range()).then_some(owner));
                }
            }
        } else {
            sets.extend(modes.iter().filter_map(|mode| self.owners.get(&mode(access.get_key().clone()))));
        }
        if let Access::Add(key) | Access::Write(key) = access {
            self.find_scans(key, &mut sets);
        }
        Either::Right(sets.into_iter().flat_map(move |owners| owners.iter_range(ages.clone()).rev().take(count_max)))
    }

    fn iter_sets_in_range<'a>(
        &'a self,
        mode: fn(Key) -> Access,
        range: &KeyRange,
    ) -> impl Iterator<Item = &'a OwnerSet> {
        let first = mode(range.first.clone().max(range.prefix.clone()));
        let discriminant = std::mem::discriminant(&first);
        self.owners.range(first..).map_while(move |(other, owners)| {
            (std::mem::discriminant(other) == discriminant && range.contains(other.get_key())).then_some(owners)
        })
    }

    fn find_scans<'a>(&'a self, key: &Key, sets: &mut OwnerSets<'a>) {
        sets.extend(self.scans.find_owners(key));
    }

    /// Whether `owner` has `access`, or any access to its key.
    pub(crate) fn has_overlap(&self, access: &Access, owner: Owner) -> bool {
        if let Access::Scan(_) = access {
            return self.scans.covers_range(&access.to_key_range(), owner);
        }
        self.iter_conflicts(&Access::Write(access.get_key().clone()), owner..=owner, 1).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Bound::{Excluded, Unbounded};

    use meshvm_protocol::ShardId;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_key() -> impl Strategy<Value = Key> {
        vec(0..2u8, 0..4).prop_map(Key::from)
    }

    fn generate_access() -> impl Strategy<Value = Access> {
        let range = (generate_key(), generate_key(), proptest::option::of(generate_key()));
        prop_oneof![
            generate_key().prop_map(Access::Read),
            generate_key().prop_map(Access::Add),
            generate_key().prop_map(Access::Write),
            range.prop_map(|(prefix, first, last)| Access::Scan(Box::new(KeyRange { prefix, first, last }))),
        ]
    }

    fn are_conflicting(first: &Access, second: &Access) -> bool {
        match (first, second) {
            (Access::Read(_) | Access::Scan(_), Access::Read(_) | Access::Scan(_)) => false,
            (Access::Add(_), Access::Add(_)) => false,
            (Access::Scan(range), point) | (point, Access::Scan(range)) => range.contains(point.get_key()),
            _ => first.get_key() == second.get_key(),
        }
    }

    fn build_scan(first_index: u32, last_index: u32) -> Access {
        let [first, last] = [first_index, last_index].map(|index| Key::from_slice(format!("{index:06}").as_bytes()));
        Access::Scan(Box::new(KeyRange { prefix: Key::new(), first, last: Some(last) }))
    }

    fn build_write(index: u32) -> Access {
        Access::Write(Key::from_slice(format!("{index:06}").as_bytes()))
    }

    fn create_owner(serial: u64) -> Owner {
        Owner { priority: serial, id: AttemptId { serial, ..OWNER.id } }
    }

    const OWNER: Owner = Owner { priority: 0, id: AttemptId { home: ShardId(1), serial: 0, number: 1 } };

    #[test]
    fn overlapping_scans_of_one_owner_are_one_conflict() {
        let mut index = AccessIndex::default();
        (0..1000).for_each(|last_index| _ = index.insert(build_scan(0, last_index), OWNER));
        assert_eq!(index.iter_conflicts(&build_write(1), .., usize::MAX).count(), 1);
    }

    /// A search that visits every scan makes 9e10 comparisons.
    #[test]
    fn write_finds_its_scan_among_many() {
        const SCAN_COUNT: u32 = 300_000;
        let mut index = AccessIndex::default();
        (0..SCAN_COUNT).for_each(|key_index| _ = index.insert(build_scan(key_index, key_index), OWNER));
        for key_index in 0..SCAN_COUNT {
            assert_eq!(index.iter_conflicts(&build_write(key_index), .., usize::MAX).count(), 1);
        }
    }

    #[test]
    fn scan_finds_each_owner_of_many_interleaved_write_locks_once() {
        let mut index = AccessIndex::default();
        (0..1000)
            .for_each(|key_index| _ = index.insert(build_write(key_index), create_owner(u64::from(key_index % 3))));
        assert_eq!(index.iter_conflicts(&build_scan(0, 1000), .., usize::MAX).count(), 3);
    }

    #[test]
    fn scan_visits_only_the_youngest_of_many_owners() {
        let mut index = AccessIndex::default();
        (0..1000).for_each(|key_index| _ = index.insert(build_write(key_index), create_owner(key_index.into())));
        assert_eq!(
            Vec::from_iter(index.iter_conflicts(&build_scan(0, 1000), ..create_owner(500), 1)),
            [create_owner(499)]
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn index_finds_exactly_the_conflicting_accesses(
            entries in vec((vec(generate_access(), 1..6), any::<bool>()), 0..40),
            access in generate_access(),
        ) {
            let entries: Vec<_> = (0..).map(create_owner).zip(entries).collect();
            let (mut index, mut expected) = (AccessIndex::default(), BTreeSet::new());
            for (owner, (others, _)) in &entries {
                others.iter().for_each(|other| _ = index.insert(other.clone(), *owner));
            }
            for (owner, (others, is_removed)) in entries {
                let has_conflict = others.iter().any(|other| are_conflicting(&access, other));
                let mut merged = merge_scans(others.iter().cloned().sorted());
                prop_assert_eq!(merged.any(|other| are_conflicting(&access, &other)), has_conflict);
                if is_removed {
                    others.iter().for_each(|other| _ = index.remove(other.clone(), owner));
                } else if has_conflict {
                    expected.insert(owner);
                }
            }
            prop_assert_eq!(index.iter_conflicts(&access, .., usize::MAX).collect::<BTreeSet<_>>(), expected);
        }

        #[test]
        fn scan_over_many_locks_finds_the_youngest_owners(
            locks in vec((0..12u64, 0..300u32, any::<bool>(), proptest::bool::weighted(0.8)), 0..2000),
            (first_index, last_index) in (0..600u32, 0..900u32),
            (serial, count_max) in (0..13u64, 1..14usize),
        ) {
            let (mut index, mut entries) = (AccessIndex::default(), BTreeSet::new());
            for (serial, offset, is_write, is_inserted) in locks {
                let (owner, write) = (create_owner(serial), build_write(serial as u32 * 50 + offset));
                let access = if is_write { write } else { Access::Add(write.get_key().clone()) };
                if is_inserted {
                    prop_assert_eq!(index.insert(access.clone(), owner), entries.insert((owner, access)));
                } else {
                    prop_assert_eq!(index.remove(access.clone(), owner), entries.remove(&(owner, access)));
                }
            }
            let (scan, bound) = (build_scan(first_index, last_index), Excluded(create_owner(serial)));
            for ages in [(Unbounded, Unbounded), (Unbounded, bound), (bound, Unbounded)] {
                let conflicts = entries.iter().filter(|(owner, other)| ages.contains(owner) && are_conflicting(&scan, other));
                let expected: BTreeSet<_> = conflicts.map(|(owner, _)| *owner).collect();
                let actual: BTreeSet<_> = index.iter_conflicts(&scan, ages, count_max).collect();
                prop_assert!(actual.is_subset(&expected));
                prop_assert!(expected.iter().rev().take(count_max).all(|owner| actual.contains(owner)));
            }
        }
    }
}
