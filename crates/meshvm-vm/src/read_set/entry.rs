//! An entry of the log: a varint of its sequence number and its kind, the key's hash or the range, and the digest.

use super::{KeyRange, take_hash};
use crate::packing::{append_varint, take_varint};

pub(super) enum Subject {
    /// The hash of the key of a `get`.
    Key(u64),
    Range(KeyRange),
}

pub(super) struct Entry {
    pub sequence_number: u64,
    pub subject: Subject,
    pub digest: u64,
}

impl Entry {
    #[inline(always)]
    pub(super) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let number_and_kind = take_varint(bytes)?;
        let subject = match number_and_kind & 1 {
            0 => Subject::Key(take_hash(bytes)?),
            _ => Subject::Range(KeyRange::take(bytes)?),
        };
        Some(Self { sequence_number: number_and_kind >> 1, subject, digest: take_hash(bytes)? })
    }

    #[inline(always)]
    pub(super) fn append_get(sequence_number: u64, key_hash: u64, digest: u64, output: &mut Vec<u8>) {
        append_varint(sequence_number << 1, output);
        output.extend_from_slice(&key_hash.to_le_bytes());
        output.extend_from_slice(&digest.to_le_bytes());
    }

    #[inline(always)]
    pub(super) fn append_scan(sequence_number: u64, range: &KeyRange, digest: u64, output: &mut Vec<u8>) {
        append_varint(sequence_number << 1 | 1, output);
        range.append_to(output);
        output.extend_from_slice(&digest.to_le_bytes());
    }
}
