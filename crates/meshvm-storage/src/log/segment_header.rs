//! The first block of a segment, which names the last group commit. One `fdatasync` covers both
//! (journal/decisions/two-syncs-per-hop.md).
//!
//! | The intact records end | Verdict |
//! |---|---|
//! | Before `synced_end` | Damage |
//! | From `synced_end` to before `intended_end` | Uncertain: the last group commit is torn, or was synced and then damaged |
//! | At `intended_end` or later | Every reported sync is intact |
//!
//! The block has the header twice, in two sectors. Whichever of them a power cut leaves valid is from the last reported sync
//! or later.

use std::io;
use std::os::unix::fs::FileExt;

use super::segments::Segment;
use super::{PREFIX_BYTES, compute_prefix};
use crate::files::IoContext;

/// A whole block, so that a write of the header rewrites no record.
pub(super) const HEADER_BYTES: u64 = 4096;
/// Three little-endian `u64`. A record prefix follows as their checksum.
const FIELD_BYTES: usize = 24;
const ENCODED_BYTES: usize = FIELD_BYTES + PREFIX_BYTES;
/// Nodes of cluster version 4 neither read nor write this part of the block.
const SPARE_OFFSET: usize = 2048;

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

    fn encode(self, segment: &Segment) -> [u8; ENCODED_BYTES] {
        let fields = [self.synced_end, self.intended_end, self.is_uncertain.into()].map(u64::to_le_bytes);
        let prefix = compute_prefix(segment.start, fields.as_flattened(), &[]);
        [fields[0], fields[1], fields[2], prefix].as_flattened().try_into().expect("a header has four words")
    }

    /// Returns the header and its spare, each if it is valid.
    pub(super) fn read_both(segment: &Segment) -> io::Result<[Option<Self>; 2]> {
        if !segment.has_header {
            return Ok([Some(Self::from_synced_end(segment.start, false)), None]);
        }
        let read_at = |offset: usize| {
            let mut bytes = [0; ENCODED_BYTES];
            match segment.file.read_exact_at(&mut bytes, offset as u64) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
                result => result.add_context("read", &segment.path)?,
            }
            let [synced_end, intended_end, flag] =
                [0, 1, 2].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
            let header = Self { synced_end, intended_end, is_uncertain: flag != 0 };
            io::Result::Ok(Some(header).filter(|header| header.encode(segment) == bytes))
        };
        Ok([read_at(0)?, read_at(SPARE_OFFSET)?])
    }

    /// A torn header may have named a later group commit than its spare, so the end of the log is then uncertain.
    pub(super) fn read_from(segment: &Segment) -> io::Result<Self> {
        let [header, spare] = Self::read_both(segment)?;
        let spare = spare.unwrap_or(Self::from_synced_end(segment.start, true));
        Ok(header.unwrap_or(Self { is_uncertain: true, ..spare }))
    }

    /// Does not sync `segment`.
    pub(super) fn write_to(self, segment: &Segment) -> io::Result<()> {
        let (encoded, mut bytes) = (self.encode(segment), [0; SPARE_OFFSET + ENCODED_BYTES]);
        bytes[..ENCODED_BYTES].copy_from_slice(&encoded);
        bytes[SPARE_OFFSET..].copy_from_slice(&encoded);
        segment.file.write_all_at(&bytes, 0).add_context("write", &segment.path)
    }
}
