//! Verifies and reads the files of a backup.

use std::hash::Hasher;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, TryStreamExt, stream};
use meshvm_protocol::{BackupId, Incarnation, JobEntry};
use twox_hash::XxHash3_64;

use super::format::{
    JOBS_FILE, MANIFEST_FILE, Manifest, RECORDS_FILE, VERSION_1_RECORDS_FILE, decode_job_blocks, decode_manifest,
    format_checksum,
};
use crate::{ClientError, Source};

/// The jobs of a backup, or those of some of its shards.
pub trait StoredBackup {
    fn get_id(&self) -> BackupId;
    fn get_incarnation(&self) -> Incarnation;
    /// Returns `None` if the backup does not record it.
    fn get_data_shard_count(&self) -> Option<usize> {
        None
    }
    /// Yields what `Client::read_backup` returned, in the same order.
    fn read_job_blocks(&self) -> impl Stream<Item = Result<Vec<JobEntry>, ClientError>>;
}

/// A backup directory whose files match their checksums.
pub struct VerifiedBackup(pub(crate) BackupContent);

impl VerifiedBackup {
    /// Reads all files of `directory` once, and blocks meanwhile.
    pub fn open(directory: PathBuf) -> Result<Self, ClientError> {
        verify_backup(directory).map(Self).map_err(ClientError::Backup)
    }
}

pub(crate) enum BackupContent {
    Version1 { id: BackupId, record_count: u64, records: Source },
    Current(Backup),
}

pub(crate) struct Backup {
    pub directory: PathBuf,
    pub manifest: Manifest,
}

fn verify_backup(directory: PathBuf) -> Result<BackupContent> {
    let describe = || format!("{} holds no complete backup", directory.display());
    let manifest_path = directory.join(MANIFEST_FILE);
    let (content, manifest_name) =
        (fs_err::read(&manifest_path).with_context(describe)?, manifest_path.display().to_string());
    let manifest: serde_json::Value = decode_manifest(&content, &manifest_name)?;
    if manifest["format_version"] == 1 {
        let path = directory.join(VERSION_1_RECORDS_FILE);
        let checksum = manifest["checksum"].as_str().with_context(describe)?;
        verify_file(&path, checksum)?;
        return Ok(BackupContent::Version1 {
            id: BackupId(u64::from_str_radix(checksum, 16)?),
            record_count: manifest["record_count"].as_u64().with_context(describe)?,
            records: Source::open(&path)?,
        });
    }
    let manifest: Manifest = decode_manifest(&content, &manifest_name)?;
    verify_file(&directory.join(RECORDS_FILE), &manifest.records_checksum)?;
    verify_file(&directory.join(JOBS_FILE), &manifest.jobs_checksum)?;
    Ok(BackupContent::Current(Backup { directory, manifest }))
}

fn verify_file(path: &Path, expected_checksum: &str) -> Result<()> {
    let (mut reader, mut hasher) =
        (BufReader::with_capacity(1 << 20, fs_err::File::open(path)?), XxHash3_64::default());
    while !reader.fill_buf()?.is_empty() {
        hasher.write(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    ensure!(
        format_checksum(&hasher) == expected_checksum,
        "{} is damaged: it does not match {MANIFEST_FILE}",
        path.display()
    );
    Ok(())
}

impl Backup {
    pub(crate) fn open_records(&self) -> Result<Source, ClientError> {
        let decoder = fs_err::File::open(self.directory.join(RECORDS_FILE)).and_then(zstd::Decoder::new);
        Ok(Source::from_reader(
            "the records of the backup",
            decoder.map_err(|error| ClientError::Backup(error.into()))?,
        ))
    }
}

impl StoredBackup for Backup {
    fn get_id(&self) -> BackupId {
        self.manifest.header.id
    }

    fn get_incarnation(&self) -> Incarnation {
        self.manifest.header.incarnation
    }

    fn get_data_shard_count(&self) -> Option<usize> {
        self.manifest.header.data_shard_count
    }

    fn read_job_blocks(&self) -> impl Stream<Item = Result<Vec<JobEntry>, ClientError>> {
        let path = self.directory.join(JOBS_FILE);
        let file = fs_err::File::open(&path).map_err(|error| ClientError::Backup(error.into()));
        let blocks = file
            .and_then(|file| decode_job_blocks(file, path.display().to_string(), self.manifest.header.format_version));
        stream::iter([blocks.map(stream::iter)]).try_flatten()
    }
}
