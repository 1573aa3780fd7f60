//! The files of a backup. Each data file is a sequence of Zstandard frames, and the manifest is written last.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, ensure};
use meshvm_protocol::format::decode_as_version;
use meshvm_protocol::{
    BackupId, FIRST_CLUSTER_VERSION, Incarnation, JobEntry, JobNumber, JobPhase, JobSummary, ProgramState,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{Client, ClientError, Result};

/// Version 2 has the same files, with the catalog records of its release. Version 5 adds finished operations to the catalog,
/// and states of VM version 2.
pub(super) const FORMAT_VERSION: u32 = 5;
pub(super) const MANIFEST_FILE: &str = "backup.json";
/// JSON lines, as in an export.
pub(crate) const RECORDS_FILE: &str = "records.jsonl.zst";
/// Blocks, each a little-endian `BlockLength` and a `Vec<JobEntry>` in postcard.
pub(super) const JOBS_FILE: &str = "jobs.bin.zst";
/// The only data file of format version 1.
pub(super) const VERSION_1_RECORDS_FILE: &str = "records.jsonl";

/// The member of the manifest that covers all others. Format versions before 4 lack it.
const MANIFEST_CHECKSUM_MEMBER: &str = "manifest_checksum";

type BlockLength = u32;

/// What the manifests of a directory and of a restore point at a URL share.
#[derive(Serialize, Deserialize)]
pub struct BackupHeader {
    pub format_version: u32,
    pub id: BackupId,
    pub incarnation: Incarnation,
    /// `None` before format version 4.
    pub data_shard_count: Option<usize>,
    #[serde(flatten)]
    pub counts: BackupCounts,
    /// The job with the highest number.
    pub last_job: Option<JobSummary>,
}

impl Client {
    /// Returns the format in which this client requests pages of jobs. It never decreases, so after the last page it covers all.
    pub fn get_backup_format_version(&self) -> u32 {
        let is_active = self.get_known_cluster_version() >= FORMAT_VERSION;
        if is_active { FORMAT_VERSION } else { FIRST_CLUSTER_VERSION }
    }
}

impl BackupHeader {
    pub fn new(
        id: BackupId,
        format_version: u32,
        data_shard_count: usize,
        JobTally { incarnation, counts, last_job, .. }: JobTally,
    ) -> Self {
        Self { format_version, id, incarnation, data_shard_count: Some(data_shard_count), counts, last_job }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    #[serde(flatten)]
    pub header: BackupHeader,
    pub records_checksum: String,
    pub jobs_checksum: String,
}

/// `manifest` lacks `MANIFEST_CHECKSUM_MEMBER`.
fn compute_manifest_checksum(mut manifest: serde_json::Value) -> String {
    let mut hasher = XxHash3_64::default();
    manifest.sort_all_objects();
    hasher.write(manifest.to_string().as_bytes());
    format_checksum(&hasher)
}

/// Returns the JSON text of `manifest`, with its checksum.
pub fn encode_manifest(manifest: &impl Serialize) -> Result<String> {
    let mut members = serde_json::to_value(manifest).map_err(|error| ClientError::Backup(error.into()))?;
    members[MANIFEST_CHECKSUM_MEMBER] = compute_manifest_checksum(members.clone()).into();
    Ok(format!("{members:#}\n"))
}

/// Inverts [`encode_manifest`], and also reads the manifests of earlier releases. Errors name `file_name`.
pub fn decode_manifest<T: DeserializeOwned>(content: &[u8], file_name: &str) -> Result<T> {
    let decode = || {
        let mut manifest: serde_json::Value = serde_json::from_slice(content).context("it is not JSON")?;
        let checksum = manifest.as_object_mut().and_then(|members| members.remove(MANIFEST_CHECKSUM_MEMBER));
        let version = manifest["format_version"].as_u64().context("it has no format version")?;
        let is_intact = checksum.map_or(!(4..=FORMAT_VERSION.into()).contains(&version), |checksum| {
            checksum == compute_manifest_checksum(manifest.clone())
        });
        ensure!(is_intact, "it does not match its checksum");
        Ok((version, manifest))
    };
    let create_error = |error: anyhow::Error| ClientError::Backup(anyhow::anyhow!("{file_name} is damaged: {error:#}"));
    let (version, manifest) = decode().map_err(create_error)?;
    if !(1..=FORMAT_VERSION.into()).contains(&version) {
        return Err(ClientError::Backup(anyhow::anyhow!(
            "{file_name} has format version {version}, but this release reads versions 1 to {FORMAT_VERSION}"
        )));
    }
    serde_json::from_value(manifest).map_err(|error| create_error(error.into()))
}

pub(super) fn compress_frame(data: &[u8]) -> anyhow::Result<Vec<u8>> {
    Ok(zstd::bulk::compress(data, zstd::DEFAULT_COMPRESSION_LEVEL)?)
}

/// Returns the frame that a file of jobs has for `entries`.
pub fn compress_job_block(entries: &[JobEntry]) -> Result<Vec<u8>> {
    let compress = || {
        let encoded = postcard::to_stdvec(entries)?;
        compress_frame(&[&BlockLength::try_from(encoded.len())?.to_le_bytes(), &encoded[..]].concat())
    };
    compress().map_err(ClientError::Backup)
}

fn read_job_block(reader: &mut impl BufRead) -> io::Result<Option<Vec<JobEntry>>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut block) = ([0; size_of::<BlockLength>()], Vec::new());
    reader.read_exact(&mut length)?;
    reader.take(BlockLength::from_le_bytes(length).into()).read_to_end(&mut block)?;
    postcard::from_bytes(&block).map(Some).map_err(io::Error::other)
}

/// Yields the blocks of the file of jobs `file_name`, which `file` reads.
pub fn decode_job_blocks(
    file: impl Read,
    file_name: String,
    format_version: u32,
) -> Result<impl Iterator<Item = Result<Vec<JobEntry>>>> {
    let convert_error = move |cause| ClientError::Read { file_name: file_name.clone(), cause };
    let mut reader = BufReader::new(zstd::Decoder::new(file).map_err(&convert_error)?);
    Ok(std::iter::from_fn(move || {
        decode_as_version(format_version, || read_job_block(&mut reader)).map_err(&convert_error).transpose()
    }))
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

impl BackupCounts {
    /// The programs that a restore launches.
    pub fn count_unfinished(&self) -> u64 {
        self.queued_count + self.running_count
    }
}

impl std::ops::AddAssign for BackupCounts {
    fn add_assign(&mut self, other: Self) {
        self.record_count += other.record_count;
        self.job_count += other.job_count;
        self.finished_count += other.finished_count;
        self.queued_count += other.queued_count;
        self.running_count += other.running_count;
        self.unknown_count += other.unknown_count;
    }
}

/// What some blocks of jobs contain.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct JobTally {
    pub counts: BackupCounts,
    pub(super) incarnation: Incarnation,
    pub(super) deleted_jobs: BTreeSet<JobNumber>,
    last_job: Option<JobSummary>,
}

impl JobTally {
    pub fn add_block(&mut self, incarnation: Incarnation, entries: &[JobEntry]) {
        self.incarnation = incarnation;
        for entry in entries {
            match entry {
                JobEntry::Summary(job) => {
                    self.counts.job_count += u64::from(job.phase != JobPhase::Deleted);
                    self.deleted_jobs.extend((job.phase == JobPhase::Deleted).then_some(job.number));
                    if self.last_job.as_ref().is_none_or(|last_job| last_job.number < job.number) {
                        self.last_job = Some(job.clone());
                    }
                }
                JobEntry::Program(_, ProgramState::Finished { .. }) => self.counts.finished_count += 1,
                JobEntry::Program(_, ProgramState::Queued { .. }) => self.counts.queued_count += 1,
                JobEntry::Program(_, ProgramState::Suspended { .. }) => self.counts.running_count += 1,
                _ => {}
            }
        }
    }
}

/// `hasher` has read a file as it is stored.
pub(super) fn format_checksum(hasher: &XxHash3_64) -> String {
    format!("{:016x}", hasher.finish())
}
