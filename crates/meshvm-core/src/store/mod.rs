//! A shard's keys and values.
//!
//! Writes go to a memtable, which a checkpoint later merges into the driver's store. A large value stays in the
//! write-ahead log until then, so one that is deleted before the next checkpoint is written to disk only once.

pub(crate) mod keys;
mod memtable;
mod table;

pub(crate) use keys::{Key, LinkId};
pub(crate) use memtable::{LogSlice, Memtable, Value, ValueRef};
pub(crate) use table::{Table, TableId, TableReader};
