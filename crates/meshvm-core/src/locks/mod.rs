//! The locks of atomic programs on one shard: strict two-phase locking with wound-wait.
//!
//! What is replicated is one [`FootprintRecord`] per stop. Only the leader interprets those records, and a new leader
//! rebuilds its [`LockTable`] from them.

mod access;
mod contention;
mod footprint;
mod interval_tree;
mod modification_index;
mod owner_set;
mod scan_index;
mod table;

pub(crate) use self::access::{Access, AccessIndex, KeyRange, Owner, merge_scans};
pub(crate) use self::contention::Contention;
pub(crate) use self::footprint::{FOOTPRINT_BYTES_MAX, Footprint, FootprintRecord, PendingAdds};
pub(crate) use self::table::{Holder, LockTable, ReleasedLocks};
