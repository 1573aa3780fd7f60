//! A shard's keys and values.
//!
//! Writes go to a memtable, which a checkpoint later merges into the driver's store. A link or launch input stays in
//! the write-ahead log until it is old, so that of a program which finishes soon is written to disk only once.

mod gaps;
pub(crate) mod keys;
mod memtable;
mod partition_copy;
mod reader;
mod table;
mod value;
mod writes;

pub(crate) use gaps::GapCache;
pub(crate) use keys::{Key, LinkId};
pub(crate) use memtable::Memtable;
pub(crate) use partition_copy::PartitionCopy;
pub(crate) use reader::TableReader;
pub(crate) use table::{FrozenTable, Table, TableId};
pub(crate) use value::{LogSlice, LoggedValue, UnpackedCommands, Value, ValueRef, unpack_commands};
pub(crate) use writes::{Slice, decode_writes, encode_writes};
