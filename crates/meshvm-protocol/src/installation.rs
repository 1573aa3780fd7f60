//! Installations: each writes one sequence of records to one shard, exactly once (docs/architecture/imports.md).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Record;

/// The size at which the files of an installation end. One log entry carries each.
pub const INSTALLED_FILE_BYTES: usize = 4 << 20;
/// A leader checks the records of an `ImportFile` in one step.
pub const IMPORTED_FILE_RECORD_COUNT_MAX: usize = 1 << 16;
/// The first byte of the key of each record, in a shard's table and in record files.
pub const RECORD_KEY_SPACE: u8 = 1;

/// Consecutive records of an installation. All attempts of one installation must have the same sequence of records, but may
/// divide it into other parts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InstallationPart {
    pub installation_id: u64,
    /// The position of the first record in the sequence. The part has no effect unless this is the shard's `next_index`.
    pub first_index: u64,
    pub content: PartContent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartContent {
    /// A record file without tombstones. It has no effect while the shard has locks or an open cut.
    File(Bytes),
    /// Without records, the part only asks for the status.
    Records(Vec<Record>),
    /// As in `RecordRequest::Merge`.
    Merges(Vec<Record>),
    /// Makes `next_index` the greatest number, whatever `first_index` is, so that no later part has an effect.
    Close,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstallationStatus {
    /// The number of records that the shard has installed.
    pub next_index: u64,
    /// An estimate of the number of all records in the shard's files.
    pub stored_record_count: u64,
}

impl PartContent {
    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Close => 0,
            Self::File(bytes) => bytes.len(),
            Self::Records(records) | Self::Merges(records) => records.iter().map(Record::estimate_bytes).sum(),
        }
    }
}

/// Appends the key under which record files hold a record.
pub fn append_record_key(partition: &str, key: &str, output: &mut Vec<u8>) {
    output.push(RECORD_KEY_SPACE);
    output.extend_from_slice(&(partition.len() as u16).to_be_bytes());
    output.extend_from_slice(partition.as_bytes());
    output.extend_from_slice(key.as_bytes());
}

/// Inverts [`append_record_key`].
pub fn decode_record_key(key: &[u8]) -> Option<(&str, &str)> {
    let (length, rest) = key.strip_prefix(&[RECORD_KEY_SPACE])?.split_first_chunk()?;
    let (partition, key) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    Some((str::from_utf8(partition).ok()?, str::from_utf8(key).ok()?))
}
