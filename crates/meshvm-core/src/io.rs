//! The clock, the log and the store, which the driver provides and the core reads synchronously.

use std::fmt::Debug;
use std::io;
use std::ops::{Add, Range, Sub};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::NodeId;
use meshvm_sorted_files::FileRange;

/// The time since an arbitrary origin, by the driver's monotonic clock. Only liveness depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub Duration);

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// The deadline of a subsystem that waits for something without an event of its own, such as free memory.
pub(crate) const NEXT_TICK: Timestamp = Timestamp(Duration::ZERO);

pub(crate) fn find_earliest<const N: usize>(deadlines: [Option<Timestamp>; N]) -> Option<Timestamp> {
    deadlines.into_iter().flatten().min()
}

/// A byte offset in a node's write-ahead log. Positions only grow.
pub type LogPosition = u64;

/// Numbers the driver's background reads into the page cache, from 1. They finish in order, and each is covered by an
/// [`crate::Input::PagesLoaded`].
pub type LoadSequence = u64;

/// Reads any byte range within one record that the driver has reported as synced and that is not discarded.
pub trait LogReader {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes>;

    /// If [`LogReader::read`] would wait for the disk, starts a load instead and returns it.
    fn prefetch(&self, _position: LogPosition, _length: usize) -> Option<LoadSequence> {
        None
    }
}

/// A node's write-ahead log. After a crash it holds a prefix of the appended records, at least the synced ones.
pub trait Log: LogReader {
    /// Queues one record, `header` followed by `payload`, without blocking, and returns the position of the first
    /// byte of `header`. The driver writes and syncs it soon, then reports [`crate::Input::LogSynced`].
    fn append(&mut self, header: &[u8], payload: Bytes) -> LogPosition;

    /// Like [`Log::append`], for a record that is unlikely to be read soon, so that the driver need not cache it.
    fn append_uncached(&mut self, header: &[u8], payload: Bytes) -> LogPosition {
        self.append(header, payload)
    }

    /// A position after every appended record and not after any future record.
    fn end(&self) -> LogPosition;

    /// Whether the log may lack the records of its last sync before some earlier start, although the driver has reported it.
    /// A power cut during a sync looks the same as damage to that sync's records.
    fn has_uncertain_tail(&self) -> bool;

    /// Ends [`Log::has_uncertain_tail`]. After a crash, this holds only if the next record and all before it are durable.
    fn clear_uncertain_tail(&mut self);

    /// How long the last sync took, including its write. It paces clients, and shows a slow disk.
    fn get_last_sync_time(&self) -> Duration;

    /// Permits the deletion of the records before `position`.
    fn discard_before(&mut self, position: LogPosition);

    /// Makes the releases that lack cluster version `version` refuse the data directory. It blocks until that is durable.
    fn raise_format_version(&mut self, version: u32) -> io::Result<()>;
}

/// Keys and values in ascending key order.
pub type StoreCursor<'a> = Box<dyn Iterator<Item = io::Result<(&'a [u8], &'a [u8])>> + 'a>;

/// An immutable view of the key-value store as one commit left it. Keys have 1 to 1,600 bytes.
pub trait StoreView {
    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>>;

    /// Starts at the first key that is not less than `first_key`.
    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>>;

    /// Like [`StoreView::scan`], for a caller that uses only the keys and the lengths of the values.
    fn scan_keys(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        self.scan(first_key)
    }

    /// If a scan from `first_key` over `bytes_max` of the keys with `prefix` would wait for the disk, starts a load
    /// instead and returns it. A range may need several loads in turn.
    fn prefetch(&self, _first_key: &[u8], _prefix: &[u8], _bytes_max: usize) -> Option<LoadSequence> {
        None
    }

    /// The unit in which a transaction copies the store's file.
    fn get_page_bytes(&self) -> u64 {
        4096
    }

    /// Starts a load of these parts of record files, and returns it.
    fn load_file_ranges(&self, ranges: Vec<FileRange>) -> LoadSequence;
}

/// One change that a [`crate::Checkpoint`] or a [`crate::RecordWriter`] makes to the store.
#[derive(Debug)]
pub enum StoreWrite<'a> {
    Put {
        key: &'a [u8],
        value: &'a [u8],
    },
    Delete {
        key: &'a [u8],
    },
    DeletePrefix {
        prefix: &'a [u8],
    },
    /// The driver makes the changes since the last commit durable, atomically, before it returns.
    Commit,
}

pub type StoreSink<'a> = dyn FnMut(StoreWrite<'_>) -> io::Result<()> + 'a;

/// A sparse file in memory, which one node writes and the other nodes of its host read. No call blocks.
pub trait SharedFile: Debug + Send + Sync {
    /// Returns whether it has filled `buffer`. A concurrent write or discard can leave any mixture of bytes in it.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> bool;

    /// Returns whether it has written all `bytes`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool;

    /// Frees the memory of `range`, which then reads as zeros.
    fn discard_range(&self, range: Range<u64>);
}

pub trait SharedFiles {
    /// Always returns the file of the calling node. That of another node may be missing, or from an earlier process.
    fn open_file(&self, node: NodeId, now: Timestamp) -> Option<Arc<dyn SharedFile>>;
}

/// Chosen by the driver to match a response to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);
