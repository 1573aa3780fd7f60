//! The leader's view of the locks that are held, including its uncommitted tail, and of those that are waited for.
//!
//! Most locks never meet another stop. So the only footprint of a partition stays encoded, and enters the index when
//! something else comes to that partition (`journal/decisions/atomic.md`).

use std::collections::hash_map::Entry;
use std::ops::Bound;

use bytes::Bytes;
use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Access, AccessIndex, Footprint, FootprintRecord, Owner};
use crate::error::Result;
use crate::flow::{Pool, Reservation};
use crate::store::Key;
use crate::token::{AttemptId, QueueKey};

/// An attempt that holds locks on this shard.
pub(crate) struct Holder {
    pub owner: Owner,
    pub job: JobNumber,
    pub footprint_bytes: usize,
    /// The index and partition of each stop that has a footprint.
    stops: SmallVec<[(u32, QueueKey); 2]>,
    indexed: Option<Box<IndexedLocks>>,
    reservation: Reservation,
}

/// What a holder has on the partitions that are indexed.
#[derive(Default)]
struct IndexedLocks {
    modifications: Footprint,
    accesses: Vec<Access>,
}

impl Holder {
    /// Returns the writes and adds on the partitions that are indexed.
    pub(crate) fn get_modifications(&self) -> Option<&Footprint> {
        self.indexed.as_ref().map(|indexed| &indexed.modifications)
    }
}

pub(crate) struct ReleasedLocks {
    pub stop_indexes: SmallVec<[u32; 4]>,
    pub modifications: Footprint,
}

struct PartitionUse {
    /// The number of footprints and claims.
    count: u64,
    /// The encoded `FootprintRecord`, if it is the only use and is not indexed.
    unindexed: Option<Bytes>,
}

#[derive(Default)]
pub(crate) struct LockTable {
    holders: FxHashMap<AttemptId, Holder>,
    held: AccessIndex,
    /// What waiting stops of atomic programs need. A younger stop does not overtake a claim, so no stop starves.
    atomic_claims: AccessIndex,
    /// The same for plain stops and imports. They take no locks, so they overtake any claim, and a release wakes them
    /// all.
    plain_claims: AccessIndex,
    /// The claims of clients' reads among `plain_claims`. They may span partitions, so they are not in `partitions`.
    read_claim_count: usize,
    partitions: FxHashMap<QueueKey, PartitionUse>,
    /// By key, the sum of the magnitudes of all pending adds.
    added_magnitudes: FxHashMap<Key, u64>,
}

impl LockTable {
    /// Whether no partition has locks or waiting stops.
    pub(crate) fn is_unused(&self) -> bool {
        self.partitions.is_empty()
    }

    /// Whether `partition` has locks or waiting stops.
    pub(crate) fn is_in_use(&self, partition: QueueKey) -> bool {
        self.partitions.contains_key(&partition)
    }

    /// Must precede every query about the keys of `partition`. Returns whether it may have locks or claims.
    pub(crate) fn index_partition(&mut self, partition: QueueKey) -> Result<bool> {
        let Some(usage) = self.partitions.get_mut(&partition) else { return Ok(self.read_claim_count > 0) };
        if let Some(encoded) = usage.unindexed.take() {
            self.index_footprint(FootprintRecord::decode(&encoded)?);
        }
        Ok(true)
    }

    pub(crate) fn index_all_partitions(&mut self) -> Result<()> {
        let partitions: Vec<_> = self.partitions.keys().copied().collect();
        partitions.into_iter().try_for_each(|partition| self.index_partition(partition).map(drop))
    }

    /// Indexes the partitions on which `id` holds locks, and returns all its writes and adds.
    pub(crate) fn index_modifications(&mut self, id: AttemptId) -> Result<Option<&Footprint>> {
        for (_, partition) in self.holders.get(&id).map(|holder| holder.stops.clone()).unwrap_or_default() {
            self.index_partition(partition)?;
        }
        Ok(self.get_holder(id).and_then(Holder::get_modifications))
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

    /// Iterates over holders of locks that conflict with `access`, among which are the `count_max` youngest.
    pub(crate) fn iter_conflicting_holders(&self, access: &Access, count_max: usize) -> impl Iterator<Item = Owner> {
        self.held.iter_conflicts(access, .., count_max)
    }

    pub(crate) fn find_youngest_holder(&self, access: &Access) -> Option<Owner> {
        self.iter_conflicting_holders(access, 1).max()
    }

    /// Returns a conflicting holder other than `owner`.
    pub(crate) fn find_other_holder(&self, access: &Access, owner: Owner) -> Option<Owner> {
        self.iter_conflicting_holders(access, 2).find(|&holder| holder != owner)
    }

    /// Iterates over the conflicting holders that are younger than `owner`.
    pub(crate) fn iter_younger_holders(&self, access: &Access, owner: Owner) -> impl Iterator<Item = Owner> {
        self.held.iter_conflicts(access, (Bound::Excluded(owner), Bound::Unbounded), usize::MAX)
    }

    fn get_claims(&mut self, owner: Owner) -> &mut AccessIndex {
        if owner.id.is_atomic() { &mut self.atomic_claims } else { &mut self.plain_claims }
    }

    /// Returns the youngest of the older waiting stops that `owner` must not overtake with `access`.
    pub(crate) fn find_older_claimant(&self, access: &Access, owner: Owner) -> Option<Owner> {
        if !owner.id.is_atomic() {
            return None;
        }
        let claims = [&self.atomic_claims, &self.plain_claims];
        let claimant = claims.iter().flat_map(|claims| claims.iter_conflicts(access, ..owner, 1)).max();
        // A holder that queued behind a stop that waits for it would only delay that stop.
        claimant.filter(|_| !self.held.has_overlap(access, owner))
    }

    pub(crate) fn is_blocked(&self, access: &Access, owner: Owner) -> bool {
        self.find_other_holder(access, owner).is_some() || self.find_older_claimant(access, owner).is_some()
    }

    /// Grants the locks of a stop that has met no conflict. The partition must be indexed. `encoded` is `record`.
    pub(crate) fn grant(&mut self, record: FootprintRecord, encoded: &Bytes, footprint_bytes: usize, pool: &Pool) {
        let FootprintRecord { owner, job, stop_index, partition, .. } = record;
        let holder = self.holders.entry(owner.id).or_insert_with(|| Holder {
            owner,
            job,
            footprint_bytes: 0,
            stops: SmallVec::new(),
            indexed: None,
            reservation: pool.reserve(size_of::<Holder>() + size_of::<IndexedLocks>()),
        });
        holder.stops.push((stop_index, partition));
        holder.footprint_bytes += footprint_bytes;
        holder.reservation.grow(footprint_bytes);
        if let Entry::Vacant(entry) = self.partitions.entry(partition) {
            entry.insert(PartitionUse { count: 1, unindexed: Some(encoded.clone()) });
        } else {
            self.add_use(partition);
            self.index_footprint(record);
        }
    }

    fn index_footprint(&mut self, FootprintRecord { owner, footprint, .. }: FootprintRecord) {
        let indexed =
            self.holders.get_mut(&owner.id).expect("a footprint has a holder").indexed.get_or_insert_default();
        indexed.accesses.extend(footprint.iter_accesses().filter(|access| self.held.insert(access.clone(), owner)));
        for (key, adds) in &footprint.adds {
            *self.added_magnitudes.entry(key.clone()).or_default() += adds.magnitude;
        }
        for (key, adds) in indexed.modifications.absorb_modifications(footprint) {
            self.subtract_magnitude(&key, adds.magnitude);
        }
    }

    fn subtract_magnitude(&mut self, key: &Key, magnitude: u64) {
        if let Some(total) = self.added_magnitudes.get_mut(key) {
            *total -= magnitude;
            if *total == 0 {
                self.added_magnitudes.remove(key);
            }
        }
    }

    fn add_use(&mut self, partition: QueueKey) {
        let usage = self.partitions.entry(partition).or_insert(PartitionUse { count: 0, unindexed: None });
        assert!(usage.unindexed.is_none(), "{partition:?} gets a second use before it is indexed");
        usage.count += 1;
    }

    /// Returns the partition's footprint if it was not indexed.
    fn remove_use(&mut self, partition: QueueKey) -> Option<Bytes> {
        let Entry::Occupied(mut entry) = self.partitions.entry(partition) else { return None };
        entry.get_mut().count -= 1;
        if entry.get().count == 0 { entry.remove().unindexed } else { None }
    }

    pub(crate) fn release(&mut self, id: AttemptId) -> Result<Option<ReleasedLocks>> {
        let Some(Holder { owner, stops, indexed, .. }) = self.holders.remove(&id) else { return Ok(None) };
        let IndexedLocks { mut modifications, accesses } = indexed.map(|indexed| *indexed).unwrap_or_default();
        for access in accesses {
            self.held.remove(access, owner);
        }
        modifications.adds.iter().for_each(|(key, adds)| self.subtract_magnitude(key, adds.magnitude));
        for &(_, partition) in &stops {
            if let Some(encoded) = self.remove_use(partition) {
                modifications.absorb_modifications(FootprintRecord::decode(&encoded)?.footprint);
            }
        }
        Ok(Some(ReleasedLocks {
            stop_indexes: stops.iter().map(|&(stop_index, _)| stop_index).collect(),
            modifications,
        }))
    }

    /// Returns whether the claim is new. The partition must be indexed.
    pub(crate) fn add_claim(&mut self, access: Access, owner: Owner, partition: QueueKey) -> bool {
        let is_new = self.get_claims(owner).insert(access, owner);
        if is_new {
            self.add_use(partition);
        }
        is_new
    }

    pub(crate) fn add_read_claim(&mut self, scan: Access, owner: Owner) {
        self.plain_claims.insert(scan, owner);
        self.read_claim_count += 1;
    }

    pub(crate) fn remove_read_claim(&mut self, scan: Access, owner: Owner) {
        self.plain_claims.remove(scan, owner);
        self.read_claim_count -= 1;
    }

    pub(crate) fn remove_claim(&mut self, access: Access, owner: Owner, partition: QueueKey) {
        if self.get_claims(owner).remove(access, owner) {
            self.remove_use(partition);
        }
    }
}
