//! A shard's keys and values.
//!
//! Writes go to a memtable. A checkpoint later writes its records to a sorted file, and its other keys to the driver's
//! store. A link or launch input stays in the write-ahead log until it is old, so that of a program which finishes soon
//! is written to disk only once.

mod checkpoint_size;
mod disk;
mod gaps;
mod installed_files;
mod key_range;
pub(crate) mod keys;
mod load_queue;
mod memtable;
mod migration;
mod pages;
mod partition_copy;
pub(crate) mod policy;
mod reader;
mod recent_links;
mod record_files;
mod record_writer;
mod sorted_map;
mod stored_table;
mod sync_deferral;
mod table;
mod value;
mod writes;

pub(crate) use self::checkpoint_size::CheckpointSize;
pub(crate) use self::disk::{Disk, LOAD_STALL_TIMEOUT, SharedLog, Tables};
pub(crate) use self::gaps::GapCache;
pub(crate) use self::key_range::{KeyRange, get_key_range, get_prefix_range, get_whole_range};
pub(crate) use self::keys::{Key, LinkId};
pub(crate) use self::load_queue::{LOAD_COUNT_MAX, LoadQueue};
pub(crate) use self::memtable::{Memtable, SLOT_OVERHEAD_BYTES};
pub use self::migration::LegacyRecords;
pub(crate) use self::pages::PageCache;
pub use self::pages::RecordPage;
pub(crate) use self::partition_copy::PartitionCopy;
#[cfg(test)]
pub(crate) use self::reader::RecordValue;
pub(crate) use self::reader::TableReader;
pub(crate) use self::record_files::{FileReceiver, ReceivedPart};
pub use self::record_files::{RecordFiles, StoreState};
pub use self::record_writer::RecordWriter;
pub(crate) use self::table::{FrozenTable, Table, TableId};
pub(crate) use self::value::{LogSlice, LoggedValue, UnpackedCommands, Value, ValueRef, unpack_commands};
pub(crate) use self::writes::{Slice, WrittenValue, decode_writes, encode_write, encode_writes, visit_writes};
