//! The write-ahead log, the key-value store and the data directory of a meshvm node.
//!
//! The crate stores opaque bytes. Every error names its file, and [`is_corruption`] tells whether it proves damage.

mod ballast;
mod data_directory;
mod files;
mod free_space;
mod host_locks;
mod legacy_provenance;
mod log;
mod page_loader;
mod provenance;
mod store;

pub use ballast::adjust_ballast;
pub use data_directory::{
    DataDirectory, DataDirectoryError, NodeMetadata, encode_metadata, has_quarantined_data, is_locked,
    raise_format_version, read_format_version, read_metadata,
};
pub use files::{create_directory, is_corruption, replace_file};
pub use free_space::{check_space, measure_disk_space};
pub use host_locks::HostLockGuard;
pub use log::{LogAppender, LogReader, LogReplay, LogStatistics, SEGMENT_BYTES};
pub use page_loader::PageLoader;
pub use provenance::{CopiedDirectory, HostId};
pub use store::{
    CompactionProgress, FaultAction, Store, StoreSize, StoreSnapshot, StoreTransaction, StoreWriter, WriteBatch,
    handle_store_faults,
};
