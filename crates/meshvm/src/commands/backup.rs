//! `meshvm backup` and `meshvm restore`.
//!
//! A backup is an export, which is a consistent cut, and a manifest that is written last.

use std::fmt;
use std::hash::Hasher;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use meshvm_client::{Client, FileOptions, ImportProgress, Source};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::block_on;
use crate::data_output::create_progress_bar;
use crate::options::GlobalOptions;
use crate::text::format_count;

const FORMAT_VERSION: u32 = 1;
const MANIFEST_FILE: &str = "backup.json";
const RECORDS_FILE: &str = "records.jsonl";

/// Writes a copy of all records as of one instant, while jobs go on
#[derive(Args)]
pub(crate) struct BackupArguments {
    /// A directory that holds no backup
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

/// Verifies a backup and loads it into an empty cluster of any size
#[derive(Args)]
pub(crate) struct RestoreArguments {
    /// Written by `meshvm backup`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Accept a cluster that has records, as after an interrupted restore; those that the backup lacks are kept
    #[arg(long)]
    overwrite: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Manifest {
    format_version: u32,
    record_count: u64,
    /// XXH3 of the records file, in hexadecimal.
    checksum: String,
}

#[derive(Default)]
struct Digest {
    hasher: XxHash3_64,
    line_count: u64,
}

impl Digest {
    fn add_block(&mut self, block: &[u8]) {
        self.hasher.write(block);
        self.line_count += block.iter().filter(|&&byte| byte == b'\n').count() as u64;
    }

    fn to_manifest(&self) -> Manifest {
        let checksum = format!("{:016x}", self.hasher.finish());
        Manifest { format_version: FORMAT_VERSION, record_count: self.line_count, checksum }
    }
}

#[derive(Serialize)]
struct Report {
    #[serde(skip)]
    action: &'static str,
    record_count: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.action, format_count(self.record_count, "record"))
    }
}

pub(crate) fn create_backup(arguments: BackupArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let BackupArguments { directory } = arguments;
    for path in [MANIFEST_FILE, RECORDS_FILE].map(|name| directory.join(name)) {
        ensure!(!path.exists(), "{} exists: delete it, or choose another directory", path.display());
    }

    let records_path = directory.join(RECORDS_FILE);
    let manifest = block_on(async {
        let client = options.connect().await?;
        fs_err::create_dir_all(&directory)?;
        copy_records(&client, &records_path).await
    });
    let manifest = manifest.inspect_err(|_| drop(fs_err::remove_file(&records_path)))?;
    meshvm_harness::replace_file(&directory, MANIFEST_FILE, &serde_json::to_string_pretty(&manifest)?)?;
    options.print_report(&Report { action: "backed up", record_count: manifest.record_count })?;
    Ok(ExitCode::SUCCESS)
}

async fn copy_records(client: &Client, path: &Path) -> Result<Manifest> {
    let (mut file, mut digest) = (fs_err::File::create(path)?, Digest::default());
    let (mut blocks, progress_bar) = (client.export_records(""), create_progress_bar(None, "records"));
    while let Some(block) = blocks.next().await? {
        file.write_all(&block)?;
        digest.add_block(&block);
        progress_bar.set_position(digest.line_count);
    }
    file.sync_all()?;
    Ok(digest.to_manifest())
}

pub(crate) fn restore_backup(arguments: RestoreArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let RestoreArguments { directory, overwrite } = arguments;
    let records_path = verify_backup(&directory)?;
    let summary = block_on(async {
        let client = options.connect().await?;
        let is_accepted = overwrite || client.export_current_records("").next().await?.is_none();
        ensure!(is_accepted, "the cluster has records; pass --overwrite to restore on top of them");
        let source = Source::open(&records_path)?;
        Ok(client.import_records(source, &FileOptions::default(), &ImportProgress::default()).await?)
    })?;
    options.print_report(&Report { action: "restored", record_count: summary.record_count })?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the path of the records.
fn verify_backup(directory: &Path) -> Result<PathBuf> {
    let describe = || format!("{} holds no complete backup", directory.display());
    let content = fs_err::read(directory.join(MANIFEST_FILE)).with_context(describe)?;
    let manifest: Manifest = serde_json::from_slice(&content).with_context(describe)?;
    let version = manifest.format_version;
    ensure!(
        version == FORMAT_VERSION,
        "the backup has format version {version}, but this release reads {FORMAT_VERSION}"
    );
    let path = directory.join(RECORDS_FILE);
    let (mut reader, mut digest) = (BufReader::with_capacity(1 << 20, fs_err::File::open(&path)?), Digest::default());
    while !reader.fill_buf()?.is_empty() {
        digest.add_block(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    ensure!(digest.to_manifest() == manifest, "{} is damaged: it does not match {MANIFEST_FILE}", path.display());
    Ok(path)
}
