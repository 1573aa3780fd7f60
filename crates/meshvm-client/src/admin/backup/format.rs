//! The files of a backup. Each data file is a sequence of Zstandard frames, and the manifest is written last.

use std::hash::Hasher;

use meshvm_protocol::{BackupId, Incarnation, JobSummary};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Version 2 has the same files, with the catalog records of its release.
pub(super) const FORMAT_VERSION: u32 = 4;
pub(super) const MANIFEST_FILE: &str = "backup.json";
/// JSON lines, as in an export.
pub(crate) const RECORDS_FILE: &str = "records.jsonl.zst";
/// Blocks, each a little-endian `BlockLength` and a `Vec<JobEntry>` in postcard.
pub(super) const JOBS_FILE: &str = "jobs.bin.zst";
/// The only data file of format version 1.
pub(super) const VERSION_1_RECORDS_FILE: &str = "records.jsonl";

/// The member of the manifest that covers all others. Earlier format versions lack it.
pub(super) const MANIFEST_CHECKSUM_MEMBER: &str = "manifest_checksum";

pub(super) type BlockLength = u32;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub format_version: u32,
    pub id: BackupId,
    pub incarnation: Incarnation,
    /// `None` before format version 4.
    pub data_shard_count: Option<usize>,
    #[serde(flatten)]
    pub counts: BackupCounts,
    /// The job with the highest number.
    pub last_job: Option<JobSummary>,
    pub records_checksum: String,
    pub jobs_checksum: String,
}

/// `manifest` lacks `MANIFEST_CHECKSUM_MEMBER`.
pub(super) fn compute_manifest_checksum(mut manifest: serde_json::Value) -> String {
    let mut hasher = XxHash3_64::default();
    manifest.sort_all_objects();
    hasher.write(manifest.to_string().as_bytes());
    format_checksum(&hasher)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupCounts {
    pub record_count: u64,
    /// Excludes deleted jobs.
    pub job_count: u64,
    pub finished_count: u64,
    pub queued_count: u64,
    /// The plain programs that continue after a restore.
    #[serde(default)]
    pub running_count: u64,
    /// The running programs of a backup before format version 4, which lacks their states.
    pub unknown_count: u64,
}

/// `hasher` has read a file as it is stored.
pub(super) fn format_checksum(hasher: &XxHash3_64) -> String {
    format!("{:016x}", hasher.finish())
}
