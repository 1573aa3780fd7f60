//! The leader's view of the locks that are held, including its uncommitted tail, and of those that are waited for.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::ops::{AddAssign, SubAssign};

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Access, AccessIndex, Footprint, FootprintRecord, Owner};
use crate::memory::{Pool, Reservation};
use crate::store::Key;
use crate::token::{AttemptId, QueueKey};

/// An attempt that holds locks on this shard.
pub(crate) struct Holder {
    pub owner: Owner,
    pub job: JobNumber,
    /// The index and partition of each stop that has a footprint.
    pub stops: SmallVec<[(u32, QueueKey); 2]>,
    /// The modifications of all those stops.
    pub footprint: Footprint,
    accesses: Vec<Access>,
    reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct LockTable {
    holders: FxHashMap<AttemptId, Holder>,
    held: AccessIndex,
    /// What waiting stops of atomic programs need. A younger stop does not overtake a claim, so no stop starves.
    atomic_claims: AccessIndex,
    /// The same for plain stops and imports. They take no locks, so they overtake any claim, and a release wakes them all.
    plain_claims: AccessIndex,
    /// By partition, the number of footprints and waiting stops.
    use_counts: FxHashMap<QueueKey, u64>,
    /// By key, the sum of the magnitudes of all pending adds.
    added_magnitudes: FxHashMap<Key, u64>,
}

fn increase<K: Eq + Hash, V: Default + AddAssign>(counts: &mut FxHashMap<K, V>, key: K, amount: V) {
    *counts.entry(key).or_default() += amount;
}

fn decrease<K: Eq + Hash, V: Default + SubAssign + PartialEq>(counts: &mut FxHashMap<K, V>, key: K, amount: V) {
    if let Entry::Occupied(mut entry) = counts.entry(key) {
        *entry.get_mut() -= amount;
        if *entry.get() == V::default() {
            entry.remove();
        }
    }
}

impl LockTable {
    /// Whether `partition` has locks or waiting stops.
    pub(crate) fn is_in_use(&self, partition: QueueKey) -> bool {
        self.use_counts.contains_key(&partition)
    }

    pub(crate) fn get_holder(&self, id: AttemptId) -> Option<&Holder> {
        self.holders.get(&id)
    }

    pub(crate) fn iter_holders(&self) -> impl Iterator<Item = &Holder> {
        self.holders.values()
    }

    pub(crate) fn get_added_magnitude(&self, key: &Key) -> u64 {
        self.added_magnitudes.get(key).copied().unwrap_or(0)
    }

    /// Iterates over the holders of locks that conflict with `access`, the youngest of each lock first.
    pub(crate) fn iter_conflicting_holders(&self, access: &Access) -> impl Iterator<Item = Owner> {
        self.held.find_conflicts(access).into_iter().flat_map(|owners| owners.iter().rev().copied())
    }

    pub(crate) fn find_youngest_holder(&self, access: &Access) -> Option<Owner> {
        self.held.find_conflicts(access).into_iter().filter_map(|owners| owners.last().copied()).max()
    }

    /// Iterates over the conflicting holders that are younger than `owner`.
    pub(crate) fn iter_younger_holders(&self, access: &Access, owner: Owner) -> impl Iterator<Item = Owner> {
        let sets = self.held.find_conflicts(access).into_iter();
        sets.flat_map(move |owners| owners.range(owner..).copied().filter(move |&other| other != owner))
    }

    fn get_claims(&mut self, owner: Owner) -> &mut AccessIndex {
        if owner.id.is_atomic() { &mut self.atomic_claims } else { &mut self.plain_claims }
    }

    /// Returns the youngest of the older waiting stops that `owner` must not overtake with `access`.
    pub(crate) fn find_older_claimant(&self, access: &Access, owner: Owner) -> Option<Owner> {
        if !owner.id.is_atomic() {
            return None;
        }
        let mut claims = self.atomic_claims.find_conflicts(access);
        claims.extend(self.plain_claims.find_conflicts(access));
        let claimant = claims.iter().filter_map(|owners| owners.range(..owner).next_back().copied()).max();
        // A holder that queued behind a stop that waits for it would only delay that stop.
        claimant.filter(|_| !self.held.has_overlap(access, owner))
    }

    pub(crate) fn is_blocked(&self, access: &Access, owner: Owner) -> bool {
        self.iter_conflicting_holders(access).any(|holder| holder != owner)
            || self.find_older_claimant(access, owner).is_some()
    }

    /// Grants the locks of a stop that has met no conflict.
    pub(crate) fn grant(&mut self, record: FootprintRecord, footprint_bytes: usize, pool: &Pool) {
        let FootprintRecord { owner, job, stop_index, partition, footprint } = record;
        let holder = self.holders.entry(owner.id).or_insert_with(|| Holder {
            owner,
            job,
            stops: SmallVec::new(),
            footprint: Footprint::default(),
            accesses: Vec::new(),
            reservation: pool.reserve(size_of::<Holder>()),
        });
        holder.stops.push((stop_index, partition));
        holder.reservation.grow(footprint_bytes);
        holder.accesses.extend(footprint.iter_accesses().filter(|access| self.held.insert(access.clone(), owner)));
        increase(&mut self.use_counts, partition, 1);
        for (key, adds) in &footprint.adds {
            increase(&mut self.added_magnitudes, key.clone(), adds.magnitude);
        }
        for (key, adds) in holder.footprint.absorb_modifications(footprint) {
            decrease(&mut self.added_magnitudes, key, adds.magnitude);
        }
    }

    pub(crate) fn release(&mut self, id: AttemptId) -> Option<Holder> {
        let mut holder = self.holders.remove(&id)?;
        for access in holder.accesses.drain(..) {
            self.held.remove(access, holder.owner);
        }
        holder.stops.iter().for_each(|&(_, partition)| decrease(&mut self.use_counts, partition, 1));
        for (key, adds) in &holder.footprint.adds {
            decrease(&mut self.added_magnitudes, key.clone(), adds.magnitude);
        }
        Some(holder)
    }

    /// Returns whether the claim is new.
    pub(crate) fn add_claim(&mut self, access: Access, owner: Owner, partition: QueueKey) -> bool {
        let is_new = self.get_claims(owner).insert(access, owner);
        increase(&mut self.use_counts, partition, is_new.into());
        is_new
    }

    pub(crate) fn remove_claim(&mut self, access: Access, owner: Owner, partition: QueueKey) {
        let was_present = self.get_claims(owner).remove(access, owner);
        decrease(&mut self.use_counts, partition, was_present.into());
    }
}
