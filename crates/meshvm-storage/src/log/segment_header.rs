//! The first block of a segment, which names the last group commit. One `fdatasync` covers both
//! (journal/decisions/two-syncs-per-hop.md).
//!
//! | The intact records end | Verdict |
//! |---|---|
//! | Before `synced_end` | Damage |
//! | From `synced_end` to before `intended_end` | Uncertain: the last group commit is torn, or was synced and then damaged |
//! | At `intended_end` or later | Every reported sync is intact |

use std::io;
use std::os::unix::fs::FileExt;

use super::segments::Segment;
use super::{PREFIX_BYTES, compute_prefix};
use crate::files::IoContext;

/// A whole block, so that a write of the header rewrites no record.
pub(super) const HEADER_BYTES: u64 = 4096;
/// Three little-endian `u64`. A record prefix follows as their checksum.
const FIELD_BYTES: usize = 24;

#[derive(Clone, Copy)]
pub(super) struct SegmentHeader {
    pub(super) synced_end: u64,
    pub(super) intended_end: u64,
    /// An earlier start has cut an uncertain tail, and the node has not caught up since.
    pub(super) is_uncertain: bool,
}

impl SegmentHeader {
    /// Describes a log without a group commit in progress.
    pub(super) fn from_synced_end(synced_end: u64, is_uncertain: bool) -> Self {
        Self { synced_end, intended_end: synced_end, is_uncertain }
    }

    fn encode(self, segment: &Segment) -> [u8; FIELD_BYTES + PREFIX_BYTES] {
        let fields = [self.synced_end, self.intended_end, self.is_uncertain.into()].map(u64::to_le_bytes);
        let prefix = compute_prefix(segment.start, fields.as_flattened(), &[]);
        [fields[0], fields[1], fields[2], prefix].as_flattened().try_into().expect("a header has four words")
    }

    /// A header that is torn, damaged or missing says nothing about the end of the log, so that end is uncertain.
    pub(super) fn read_from(segment: &Segment) -> io::Result<Self> {
        if !segment.has_header {
            return Ok(Self::from_synced_end(segment.start, false));
        }
        let mut bytes = [0; FIELD_BYTES + PREFIX_BYTES];
        match segment.file.read_exact_at(&mut bytes, 0) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => bytes.fill(0),
            result => result.add_context("read", &segment.path)?,
        }
        let read_field = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let header = Self { synced_end: read_field(0), intended_end: read_field(1), is_uncertain: read_field(2) != 0 };
        Ok(if header.encode(segment) == bytes { header } else { Self::from_synced_end(segment.start, true) })
    }

    /// Does not sync `segment`.
    pub(super) fn write_to(self, segment: &Segment) -> io::Result<()> {
        segment.file.write_all_at(&self.encode(segment), 0).add_context("write", &segment.path)
    }
}
