//! Verifies and reads the files of a backup.

use std::hash::Hasher;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use meshvm_protocol::{BackupId, Incarnation, JobEntry};
use twox_hash::XxHash3_64;

use super::format::{
    BlockLength, FORMAT_VERSION, JOBS_FILE, MANIFEST_CHECKSUM_MEMBER, MANIFEST_FILE, Manifest, RECORDS_FILE,
    VERSION_1_RECORDS_FILE, compute_manifest_checksum, format_checksum,
};
use crate::{ClientError, Source};

/// What `Client::read_backup` returned, in the same order.
pub trait StoredBackup {
    fn get_id(&self) -> BackupId;
    fn get_incarnation(&self) -> Incarnation;
    /// Returns `None` if the backup does not record it.
    fn get_data_shard_count(&self) -> Option<usize> {
        None
    }
    fn open_records(&self) -> Result<Source, ClientError>;
    fn read_job_blocks(&self) -> Result<impl Iterator<Item = Result<Vec<JobEntry>, ClientError>>, ClientError>;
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
    let content = fs_err::read(directory.join(MANIFEST_FILE)).with_context(describe)?;
    let mut manifest: serde_json::Value = serde_json::from_slice(&content).with_context(describe)?;
    if let Some(checksum) = manifest.as_object_mut().and_then(|members| members.remove(MANIFEST_CHECKSUM_MEMBER)) {
        let is_intact = checksum == compute_manifest_checksum(manifest.clone());
        ensure!(is_intact, "{} is damaged: it does not match its checksum", directory.join(MANIFEST_FILE).display());
    }
    let version = &manifest["format_version"];
    if version == 1 {
        let path = directory.join(VERSION_1_RECORDS_FILE);
        let checksum = manifest["checksum"].as_str().with_context(describe)?;
        verify_file(&path, checksum)?;
        return Ok(BackupContent::Version1 {
            id: BackupId(u64::from_str_radix(checksum, 16)?),
            record_count: manifest["record_count"].as_u64().with_context(describe)?,
            records: Source::open(&path)?,
        });
    }
    if !(2..=FORMAT_VERSION).any(|known_version| version == known_version) {
        bail!("the backup has format version {version}, but this release reads versions 1 to {FORMAT_VERSION}");
    }
    let manifest: Manifest = serde_json::from_slice(&content).with_context(describe)?;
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

fn read_job_block(reader: &mut impl BufRead) -> io::Result<Option<Vec<JobEntry>>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut block) = ([0; size_of::<BlockLength>()], Vec::new());
    reader.read_exact(&mut length)?;
    reader.take(BlockLength::from_le_bytes(length).into()).read_to_end(&mut block)?;
    postcard::from_bytes(&block).map(Some).map_err(io::Error::other)
}

impl Backup {
    fn open_file(&self, name: &str) -> Result<impl Read + Send + use<>, ClientError> {
        let decoder = std::fs::File::open(self.directory.join(name)).and_then(zstd::Decoder::new);
        decoder.map_err(|cause| self.convert_error(name, cause))
    }

    fn convert_error(&self, name: &str, cause: io::Error) -> ClientError {
        ClientError::Read { file_name: self.directory.join(name).display().to_string(), cause }
    }
}

impl StoredBackup for Backup {
    fn get_id(&self) -> BackupId {
        self.manifest.id
    }

    fn get_incarnation(&self) -> Incarnation {
        self.manifest.incarnation
    }

    fn get_data_shard_count(&self) -> Option<usize> {
        self.manifest.data_shard_count
    }

    fn open_records(&self) -> Result<Source, ClientError> {
        Ok(Source::from_reader("the records of the backup", self.open_file(RECORDS_FILE)?))
    }

    fn read_job_blocks(&self) -> Result<impl Iterator<Item = Result<Vec<JobEntry>, ClientError>>, ClientError> {
        let mut reader = BufReader::new(self.open_file(JOBS_FILE)?);
        Ok(std::iter::from_fn(move || {
            read_job_block(&mut reader).map_err(|cause| self.convert_error(JOBS_FILE, cause)).transpose()
        }))
    }
}
