//! Accesses to records, and an index that finds the accesses that conflict with a given one.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::NodeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::store::{Key, keys};
use crate::token::AttemptId;

/// The tree nodes of an index entry and of its set of owners.
pub(super) const INDEX_ENTRY_BYTES: usize = 128;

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
        let end =
            range.last.as_ref().map_or_else(|| keys::get_prefix_end(&range.prefix), |last| keys::get_successor(last));
        range.first.clone().max(range.prefix.clone())..end
    }

    /// The scan of all records with `prefix`.
    pub(crate) fn from_prefix(prefix: &[u8]) -> Self {
        Self::Scan(Box::new(KeyRange { prefix: prefix.into(), ..KeyRange::default() }))
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        INDEX_ENTRY_BYTES + self.get_key().len() * if let Self::Scan(_) = self { 3 } else { 1 }
    }
}

pub(crate) type OwnerSets<'a> = SmallVec<[&'a BTreeSet<Owner>; 4]>;

#[derive(Default)]
pub(crate) struct AccessIndex {
    owners: BTreeMap<Access, BTreeSet<Owner>>,
    /// The number of distinct scans by the length of their prefix.
    scan_counts: BTreeMap<usize, usize>,
}

impl AccessIndex {
    /// Returns whether the pair is new.
    pub(crate) fn insert(&mut self, access: Access, owner: Owner) -> bool {
        let entry = self.owners.entry(access);
        if let (Entry::Vacant(_), Access::Scan(range)) = (&entry, entry.key()) {
            *self.scan_counts.entry(range.prefix.len()).or_default() += 1;
        }
        entry.or_default().insert(owner)
    }

    /// Returns whether the pair was present.
    pub(crate) fn remove(&mut self, access: Access, owner: Owner) -> bool {
        let Entry::Occupied(mut entry) = self.owners.entry(access) else { return false };
        let was_present = entry.get_mut().remove(&owner);
        if entry.get().is_empty()
            && let (Access::Scan(range), _) = entry.remove_entry()
            && let Entry::Occupied(mut count) = self.scan_counts.entry(range.prefix.len())
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        was_present
    }

    /// Returns the owners of each access that conflicts with `access`.
    pub(crate) fn find_conflicts(&self, access: &Access) -> OwnerSets<'_> {
        let mut sets = OwnerSets::new();
        if self.owners.is_empty() {
            return sets;
        }
        let modes: &[fn(Key) -> Access] = match access {
            Access::Read(_) | Access::Scan(_) => &[Access::Add, Access::Write],
            Access::Add(_) => &[Access::Read, Access::Write],
            Access::Write(_) => &[Access::Read, Access::Add, Access::Write],
        };
        for mode in modes {
            if let Access::Scan(range) = access {
                let first = mode(range.first.clone().max(range.prefix.clone()));
                let is_in_range = |other: &Access| {
                    std::mem::discriminant(other) == std::mem::discriminant(&first) && range.contains(other.get_key())
                };
                let entries = self.owners.range(&first..).take_while(|(other, _)| is_in_range(other));
                sets.extend(entries.map(|(_, owners)| owners));
            } else {
                sets.extend(self.owners.get(&mode(access.get_key().clone())));
            }
        }
        if let Access::Add(key) | Access::Write(key) = access {
            self.find_scans(key, &mut sets);
        }
        sets
    }

    fn find_scans<'a>(&'a self, key: &Key, sets: &mut OwnerSets<'a>) {
        for (&length, _) in self.scan_counts.range(..=key.len()) {
            let first = Access::Scan(Box::new(KeyRange { prefix: key[..length].into(), ..KeyRange::default() }));
            for (scan, owners) in self.owners.range(&first..).take_while(|(scan, _)| scan.get_key() == first.get_key())
            {
                if matches!(scan, Access::Scan(range) if range.contains(key)) {
                    sets.push(owners);
                }
            }
        }
    }

    /// Whether `owner` has `access`, or any access to its key.
    pub(crate) fn has_overlap(&self, access: &Access, owner: Owner) -> bool {
        let sets = match access {
            Access::Scan(_) => self.owners.get(access).into_iter().collect(),
            _ => self.find_conflicts(&Access::Write(access.get_key().clone())),
        };
        sets.iter().any(|owners| owners.contains(&owner))
    }
}

#[cfg(test)]
mod tests {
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

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn index_finds_exactly_the_conflicting_accesses(
            entries in vec((generate_access(), any::<bool>()), 0..40),
            access in generate_access(),
        ) {
            let id = AttemptId { home: ShardId(1), serial: 0, number: 1 };
            let entries: Vec<_> = (0..).map(|priority| Owner { priority, id }).zip(entries).collect();
            let (mut index, mut expected) = (AccessIndex::default(), BTreeSet::new());
            for (owner, (other, _)) in &entries {
                index.insert(other.clone(), *owner);
            }
            for (owner, (other, is_removed)) in entries {
                if is_removed {
                    index.remove(other, owner);
                } else if are_conflicting(&access, &other) {
                    expected.insert(owner);
                }
            }
            let actual: BTreeSet<_> = index.find_conflicts(&access).into_iter().flatten().copied().collect();
            prop_assert_eq!(actual, expected);
        }
    }
}
