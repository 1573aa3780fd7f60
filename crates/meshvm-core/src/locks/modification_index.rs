//! Tells whether an owner writes or adds to a key in a range, in logarithmic time.

use std::collections::BTreeSet;
use std::ops::{Bound, Range, RangeBounds};

use super::{Access, Owner};
use crate::store::Key;

#[derive(Default)]
pub(super) struct ModificationIndex {
    /// The flag tells a write from an add, since an owner may have both on one key.
    entries: BTreeSet<(Owner, Key, bool)>,
}

impl ModificationIndex {
    pub(super) fn insert(&mut self, access: &Access, owner: Owner) {
        self.entries.extend(create_entry(access, owner));
    }

    pub(super) fn remove(&mut self, access: &Access, owner: Owner) {
        if let Some(entry) = create_entry(access, owner) {
            self.entries.remove(&entry);
        }
    }

    /// Iterates over the owners within `ages` that modify any key, the youngest first.
    pub(super) fn iter_owners(&self, ages: impl RangeBounds<Owner>) -> impl Iterator<Item = Owner> {
        let find_older = |owner| self.entries.range(..(owner, Key::new(), false)).next_back().map(|entry| entry.0);
        let youngest = match ages.end_bound() {
            Bound::Included(&owner) => Some(owner),
            Bound::Excluded(&owner) => find_older(owner),
            Bound::Unbounded => self.entries.last().map(|entry| entry.0),
        };
        std::iter::successors(youngest, move |&owner| find_older(owner)).take_while(move |owner| ages.contains(owner))
    }

    pub(super) fn modifies_range(&self, owner: Owner, range: &Range<Key>) -> bool {
        let next = self.entries.range((owner, range.start.clone(), false)..).next();
        next.is_some_and(|(other, key, _)| *other == owner && *key < range.end)
    }
}

fn create_entry(access: &Access, owner: Owner) -> Option<(Owner, Key, bool)> {
    let (Access::Add(key) | Access::Write(key)) = access else { return None };
    Some((owner, key.clone(), matches!(access, Access::Write(_))))
}
