//! Writes the files of a backup.

use std::fs::{DirBuilder, TryLockError};
use std::hash::Hasher;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use fs_err::os::unix::fs::OpenOptionsExt;
use futures_util::TryStreamExt;
use meshvm_protocol::BackupId;
use rand::Rng;
use twox_hash::XxHash3_64;

use super::format::{
    BackupCounts, BackupHeader, JOBS_FILE, JobTally, MANIFEST_FILE, Manifest, RECORDS_FILE, compress_frame,
    compress_job_block, encode_manifest, format_checksum,
};
use super::stream::BackupBlock;
use crate::environment::Random;
use crate::{Client, ClientError, sync_directory_entry};

/// The number of blocks that are compressed at a time.
const COMPRESSION_CONCURRENCY: usize = 16;

impl Client {
    /// Leaves a complete backup in the local `directory`, or none. `on_progress` gets the number of records so far.
    pub async fn write_backup(
        &self,
        directory: PathBuf,
        on_progress: impl Fn(u64),
    ) -> Result<BackupCounts, ClientError> {
        let writer = BackupWriter::create(directory).map_err(ClientError::Backup)?;
        let outcome = writer.write_blocks(self, on_progress).await;
        outcome.map_err(|error| error.downcast().unwrap_or_else(ClientError::Backup))
    }
}

struct DataFile {
    file: fs_err::File,
    hasher: XxHash3_64,
}

impl DataFile {
    /// Keeps the content of an existing file.
    fn open(path: &Path) -> Result<Self> {
        let file = fs_err::OpenOptions::new().write(true).create(true).mode(0o600).open(path)?;
        Ok(Self { file, hasher: XxHash3_64::default() })
    }

    fn append_frame(&mut self, frame: &[u8]) -> Result<()> {
        self.hasher.write(frame);
        Ok(self.file.write_all(frame)?)
    }

    /// Syncs the file, and returns its checksum.
    fn finish(&mut self) -> Result<String> {
        // A valid Zstandard file has at least one frame.
        self.append_frame(&compress_frame(&[])?)?;
        self.file.sync_all()?;
        Ok(format_checksum(&self.hasher))
    }
}

/// Holds a lock on the jobs file, which excludes other writers from the directory and ends with the process.
struct BackupWriter {
    directory: PathBuf,
    records: DataFile,
    jobs: DataFile,
}

impl BackupWriter {
    /// Replaces the files of an interrupted backup.
    fn create(directory: PathBuf) -> Result<Self> {
        let [manifest_path, records_path, jobs_path] =
            [MANIFEST_FILE, RECORDS_FILE, JOBS_FILE].map(|name| directory.join(name));
        let refuse_existing = |path: &Path| {
            ensure!(!path.exists(), "{} exists: delete it, or choose another directory", path.display());
            Ok(())
        };
        refuse_existing(&manifest_path)?;
        // A backup creates the jobs file first and deletes it last, so this is some other file, such as an export.
        if records_path.exists() && !jobs_path.exists() {
            refuse_existing(&records_path)?;
        }
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let jobs = DataFile::open(&jobs_path)?;
        let inode = jobs.file.metadata()?.ino();
        let is_exclusive = match jobs.file.file().try_lock() {
            // A writer that failed may have deleted the file that this one has opened.
            Ok(()) => jobs_path.metadata().is_ok_and(|metadata| metadata.ino() == inode),
            Err(TryLockError::WouldBlock) => false,
            Err(error) => return Err(error).with_context(|| format!("cannot lock {}", jobs_path.display())),
        };
        ensure!(is_exclusive, "another command is writing a backup to {}", directory.display());
        refuse_existing(&manifest_path)?;
        let records = DataFile::open(&records_path)?;
        records.file.set_len(0)?;
        jobs.file.set_len(0)?;
        Ok(Self { directory, records, jobs })
    }

    async fn write_blocks(mut self, client: &Client, on_progress: impl Fn(u64)) -> Result<BackupCounts> {
        let manifest = self.write_data_files(client, on_progress).await.inspect_err(|_| {
            [RECORDS_FILE, JOBS_FILE].iter().for_each(|name| drop(fs_err::remove_file(self.directory.join(name))));
        })?;
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(encode_manifest(&manifest)?.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(self.directory.join(MANIFEST_FILE))?;
        fs_err::File::open(&self.directory)?.sync_all()?;
        sync_directory_entry(&self.directory)
            .with_context(|| format!("cannot sync the parent of {}", self.directory.display()))?;
        Ok(manifest.header.counts)
    }

    async fn write_data_files(&mut self, client: &Client, on_progress: impl Fn(u64)) -> Result<Manifest> {
        let frames = client.read_backup().into_stream().err_into::<anyhow::Error>().map_ok(async |block| {
            meshvm_formats::run_on_blocking_thread(|| Ok((compress_block(&block)?, block))).await?
        });
        let mut frames = pin!(frames.try_buffered(COMPRESSION_CONCURRENCY));
        let mut tally = JobTally::default();
        while let Some((frame, block)) = frames.try_next().await? {
            match block {
                BackupBlock::Records(lines) => {
                    self.records.append_frame(&frame)?;
                    tally.counts.record_count += lines.iter().filter(|&&byte| byte == b'\n').count() as u64;
                    on_progress(tally.counts.record_count);
                }
                BackupBlock::Jobs(incarnation, entries) => {
                    self.jobs.append_frame(&frame)?;
                    tally.add_block(incarnation, &entries);
                }
            }
        }
        let (format_version, data_shard_count) =
            (client.get_backup_format_version(), client.map().data_shards().count());
        Ok(Manifest {
            header: BackupHeader::new(BackupId(Random.random()), format_version, data_shard_count, tally),
            records_checksum: self.records.finish()?,
            jobs_checksum: self.jobs.finish()?,
        })
    }
}

fn compress_block(block: &BackupBlock) -> Result<Vec<u8>> {
    match block {
        BackupBlock::Records(lines) => compress_frame(lines),
        BackupBlock::Jobs(_, entries) => Ok(compress_job_block(entries)?),
    }
}
