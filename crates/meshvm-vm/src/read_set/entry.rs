//! An entry of the log: a varint of its sequence number and its kind, the key's hash or the range, and the digest.
//! [`CONCURRENT_MARKER`] and a varint precede that if the read has a `concurrent_count`.

use super::{KeyRange, Read, take_hash};
use crate::packing::{append_varint, take_varint};

/// This would begin a scan with the sequence number zero, which no scan has.
const CONCURRENT_MARKER: u64 = 1;

pub(super) enum Subject {
    /// The hash of the key of a `get`.
    Key(u64),
    Range(KeyRange),
}

pub(super) struct Entry {
    pub subject: Subject,
    pub read: Read,
}

impl Entry {
    #[inline(always)]
    pub(super) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (mut number_and_kind, mut concurrent_count) = (take_varint(bytes)?, 0);
        if number_and_kind == CONCURRENT_MARKER {
            (concurrent_count, number_and_kind) = (take_varint(bytes)?.try_into().ok()?, take_varint(bytes)?);
        }
        let subject = match number_and_kind & 1 {
            0 => Subject::Key(take_hash(bytes)?),
            _ => Subject::Range(KeyRange::take(bytes)?),
        };
        let (sequence_number, digest) = (number_and_kind >> 1, take_hash(bytes)?);
        Some(Self {
            subject,
            read: Read { digest, is_current: false, is_changed: false, sequence_number, concurrent_count },
        })
    }

    #[inline(always)]
    pub(super) fn append_get(key_hash: u64, read: &Read, output: &mut Vec<u8>) {
        append_position(read, 0, output);
        output.extend_from_slice(&key_hash.to_le_bytes());
        output.extend_from_slice(&read.digest.to_le_bytes());
    }

    #[inline(always)]
    pub(super) fn append_scan(range: &KeyRange, read: &Read, output: &mut Vec<u8>) {
        append_position(read, 1, output);
        range.append_to(output);
        output.extend_from_slice(&read.digest.to_le_bytes());
    }
}

#[inline(always)]
fn append_position(read: &Read, kind: u64, output: &mut Vec<u8>) {
    if read.concurrent_count > 0 {
        append_varint(CONCURRENT_MARKER, output);
        append_varint(read.concurrent_count.into(), output);
    }
    append_varint(read.sequence_number << 1 | kind, output);
}
