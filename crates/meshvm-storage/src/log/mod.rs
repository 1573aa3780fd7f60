//! The write-ahead log.
//!
//! The log is one sequence of bytes, stored in segment files that are named after the position of their first byte.
//! A segment starts with a header (`segment_header`), which takes no positions.
//! A record is a little-endian `u32` length that includes this 8-byte prefix, a CRC-32, and the content. The checksum
//! covers the record's position too, so a block that was written to the wrong offset is detected.
//!
//! [`LogReplay`] reads the log at start and turns into a [`LogAppender`], whose thread does the writing.

mod appender;
mod direct;
mod preallocation;
mod replay;
mod rollback;
mod segment_header;
mod segments;
mod sync_marker;
mod write_stamp;
mod writer;

pub use appender::LogAppender;
pub use replay::LogReplay;
pub(crate) use rollback::find_rollback_cause;
pub use segments::LogReader;
pub(crate) use segments::move_segments_with_header;
pub(crate) use sync_marker::SYNC_MARKER_FILE;
pub(crate) use write_stamp::{StampState, read_stamp_state};
pub use writer::LogStatistics;

/// The usual length at which a segment is closed.
pub const SEGMENT_BYTES: u64 = 64 << 20;
const PREFIX_BYTES: usize = 8;
const RECORD_BYTES_MAX: usize = 1 << 30;

/// Returns the prefix of the record at `position` whose content is `header` followed by `payload`.
fn compute_prefix(position: u64, header: &[u8], payload: &[u8]) -> [u8; PREFIX_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    for part in [&position.to_le_bytes(), header, payload] {
        hasher.update(part);
    }
    let length = (PREFIX_BYTES + header.len() + payload.len()) as u64;
    (length | u64::from(hasher.finalize()) << 32).to_le_bytes()
}
