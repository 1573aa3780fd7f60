//! Requests that read and import the records of one data shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AccessRole, InstallationPart, InstallationStatus, Receipt};

/// Beyond this, a shard closes its oldest import. So interrupted imports take bounded space.
pub const OPEN_IMPORT_COUNT_MAX: usize = 1024;
/// A shard refuses further writers. It never forgets one, because that would admit its lower epochs again.
pub const WRITER_COUNT_MAX: usize = 10_000;
pub const WRITER_NAME_BYTES_MAX: usize = 256;

/// The first row that a shard has not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPosition {
    pub batch_index: u64,
    pub row_index: u64,
}

/// The fencing token of an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterEpoch {
    pub writer: String,
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordRequest {
    /// Returns `ImportOpened` with an id that the shard has never closed. `nonce` is random.
    OpenImport { nonce: u64 },
    /// Applies a batch of an open import once. `batch_index` counts its batches on this shard from 0; a batch that
    /// arrives before its predecessor gets `Busy`. Returns `BatchImported` or `BatchOutdated`.
    Import {
        import_id: u128,
        batch_index: u64,
        /// The `applied_index` of the import's last response from this shard, or 0.
        known_index: u64,
        records: Vec<Record>,
    },
    /// Like `Import`, but each value is a map of the fields to set. Returns `Busy` after each part of a batch whose
    /// merged records are large.
    Merge { import_id: u128, batch_index: u64, known_index: u64, records: Vec<Record> },
    /// Repeats an `Import` or `Merge` that returned `BatchOutdated`, without its records. May also return `BatchMissing`.
    ConfirmBatch { import_id: u128, batch_index: u64, known_index: u64 },
    /// Makes the shard forget the import, and so refuse its batches for ever. Returns `Done` or `BlockedImportClosed`.
    CloseImport { import_id: u128 },
    /// Returns `Records`, confirmed by a quorum.
    ReadRecords(RecordQuery),
    /// Any shard. Stores the epoch, closes the writer's imports of lower ones, and returns `Done`. Fails with
    /// `WriterSuperseded` if the shard has a higher epoch.
    FenceWriter(WriterEpoch),
    /// `FenceWriter` and `OpenImport` in one step. A higher epoch of the writer closes the import.
    OpenFencedImport { nonce: u64, token: WriterEpoch },
    /// Returns `Installed`. It needs the admin role, because the shard does not check each record of a file.
    Install(InstallationPart),
    /// Replaces the `Import`s with the indexes `batches` by a record file with their records. Returns `BatchImported` or
    /// `FileDeclined`. After the latter, the client sends those batches, which have no effect if a copy of this request had one.
    ImportFile { import_id: u128, batches: std::ops::Range<u64>, known_index: u64, content: Bytes },
    /// Returns `RecordCount` at once.
    EstimateRecordCount,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordResponse {
    /// With `has_more`, continue after the last record.
    Records {
        records: Vec<Record>,
        has_more: bool,
    },
    ImportOpened {
        import_id: u128,
    },
    /// The import is closed, and `reason` names the lock for which one of its batches was waiting.
    BlockedImportClosed {
        reason: String,
    },
    BatchImported {
        applied_index: u64,
        /// Covers this batch and all earlier ones of its import.
        receipt: Receipt,
    },
    /// The batch had no effect, because another writer may have written one of its keys after `known_index`, when its
    /// client may have been dead. A live client repeats it.
    BatchOutdated {
        applied_index: u64,
    },
    /// The leader does not have the records for `ConfirmBatch`, so the client sends them again.
    BatchMissing,
    Installed(InstallationStatus),
    FileDeclined,
    /// Of the entries in the record files of the leader.
    RecordCount(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub partition: String,
    pub key: String,
    /// A document (see `meshvm-document`).
    pub value: Bytes,
}

impl Record {
    pub(crate) fn estimate_bytes(&self) -> usize {
        size_of::<Self>() + self.partition.len() + self.key.len() + self.value.len()
    }
}

/// Selects records of one shard. They are returned grouped by partition, and in key order within a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordQuery {
    /// `None` selects every partition.
    pub partition: Option<String>,
    /// Applies only together with `partition`.
    pub key_prefix: String,
    pub start_after: Option<RecordCursor>,
    pub limit: Option<u64>,
    /// Without `partition`: returns instead one empty record for each partition that starts with this.
    pub partition_prefix: Option<String>,
    /// Without `partition` and `partition_prefix`: selects the records of the partitions that start with this.
    pub partition_filter: String,
}

impl RecordQuery {
    /// Selects the keys of `partition` that start with `key_prefix` and follow the key `start_after`.
    pub fn for_partition(partition: &str, key_prefix: &str, start_after: Option<&str>, limit: Option<u64>) -> Self {
        Self {
            partition: Some(partition.to_owned()),
            key_prefix: key_prefix.to_owned(),
            start_after: start_after.map(|key| RecordCursor { partition: partition.to_owned(), key: key.to_owned() }),
            limit,
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordCursor {
    pub partition: String,
    pub key: String,
}

impl RecordRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::ReadRecords(_) => AccessRole::Reader,
            Self::Install(_) => AccessRole::Admin,
            Self::OpenImport { .. }
            | Self::FenceWriter(_)
            | Self::OpenFencedImport { .. }
            | Self::Import { .. }
            | Self::Merge { .. }
            | Self::ConfirmBatch { .. }
            | Self::ImportFile { .. }
            | Self::EstimateRecordCount
            | Self::CloseImport { .. } => AccessRole::Writer,
        }
    }

    pub(super) fn estimate_batch_bytes(&self) -> usize {
        match self {
            Self::Import { records, .. } | Self::Merge { records, .. } => {
                records.iter().map(Record::estimate_bytes).sum()
            }
            Self::Install(part) => part.content.estimate_bytes(),
            Self::ImportFile { content, .. } => content.len(),
            _ => 0,
        }
    }
}

impl RecordResponse {
    pub(super) fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::Records { records, .. } => records.iter().map(Record::estimate_bytes).sum(),
            _ => 0,
        }
    }
}
