//! The owners of one access.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use itertools::Either;

use super::Owner;

/// Most accesses have one owner, for which a tree would allocate a whole node.
pub(crate) enum OwnerSet {
    Inline(Option<Owner>),
    Tree(BTreeSet<Owner>),
}

impl Default for OwnerSet {
    fn default() -> Self {
        Self::Inline(None)
    }
}

impl OwnerSet {
    /// Returns whether `owner` is new.
    pub(super) fn insert(&mut self, owner: Owner) -> bool {
        match self {
            Self::Inline(Some(other)) if *other != owner => {
                *self = Self::Tree([*other, owner].into());
                true
            }
            Self::Inline(slot) => slot.replace(owner).is_none(),
            Self::Tree(owners) => owners.insert(owner),
        }
    }

    /// Returns whether `owner` was present.
    pub(super) fn remove(&mut self, owner: Owner) -> bool {
        match self {
            Self::Inline(slot) => slot.take_if(|other| *other == owner).is_some(),
            Self::Tree(owners) => owners.remove(&owner),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.iter_range(..).next().is_none()
    }

    /// The oldest owner comes first.
    pub(super) fn iter_range<R: RangeBounds<Owner>>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = Owner> + use<'_, R> {
        match self {
            Self::Inline(slot) => Either::Left(slot.filter(|owner| range.contains(owner)).into_iter()),
            Self::Tree(owners) => Either::Right(owners.range(range).copied()),
        }
    }
}
