//! The manifest of a restore point, and the names and the verification of its files.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_client::{BackupHeader, RestorePointSummary, decode_manifest};
use meshvm_protocol::NodeId;
use meshvm_sorted_files::SortedFile;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::blocking::run_blocking;
use crate::error::{Error, Result};
use crate::store::{ObjectInfo, Store};

pub(super) const FILE_DIRECTORY: &str = "files";
pub(super) const POINT_DIRECTORY: &str = "points";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PointId {
    /// Above those of all restore points that the URL had when the backup began.
    pub number: u64,
    /// From the operation's nonce. A failed backup and the next one have the same number.
    pub nonce: u32,
}

impl fmt::Display for PointId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:06}-{:08x}", self.number, self.nonce)
    }
}

impl PointId {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (number, nonce) = text.split_once('-')?;
        let id = Self { number: number.parse().ok()?, nonce: u32::from_str_radix(nonce, 16).ok()? };
        (id.to_string() == text).then_some(id)
    }

    /// Returns the restore point that has written the file `name`, or `None` if no backup writes that name.
    pub(super) fn find_in_file_name(name: &str) -> Option<Self> {
        let (id, path) = name.strip_prefix(FILE_DIRECTORY)?.strip_prefix('/')?.split_once('/')?;
        let (attempt, content_name) = path.split_once('/').unwrap_or(("0", path));
        let (hash, extension) = content_name.split_once('.')?;
        let is_hash = hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        Self::parse(id).filter(|_| attempt.parse::<u32>().is_ok() && is_hash && matches!(extension, "records" | "jobs"))
    }

    pub(super) fn get_manifest_name(self) -> String {
        format!("{POINT_DIRECTORY}/{self}.json")
    }

    pub(super) fn get_file_directory(self) -> String {
        format!("{FILE_DIRECTORY}/{self}")
    }

    /// A late upload of an abandoned cut deletes its file, so no later cut may use that name for the same content.
    pub(super) fn get_cut_directory(self, attempt: u32) -> String {
        match attempt {
            0 => self.get_file_directory(),
            _ => format!("{}/{attempt}", self.get_file_directory()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct StoredFile {
    pub name: String,
    pub byte_count: u64,
    /// The `ObjectInfo::version` after the upload. The next backup uploads the file again if it has another one.
    pub version: Option<String>,
}

pub(super) fn name_job_file(content: &[u8]) -> String {
    format!("{:032x}.jobs", XxHash3_128::oneshot(content))
}

impl StoredFile {
    /// The last part of the name, which follows from the content.
    pub(super) fn get_content_name(&self) -> &str {
        self.name.rsplit('/').next().unwrap_or_default()
    }

    /// Whether `object`, the listing's entry for this file, shows that it is as it was uploaded.
    pub(super) fn is_unchanged(&self, object: Option<&ObjectInfo>) -> bool {
        object.is_some_and(|object| {
            object.byte_count == self.byte_count && self.version.as_ref() == Some(&object.version)
        })
    }

    pub(super) fn create_damage_error(&self, store: &Store, reason: impl fmt::Display) -> Error {
        Error::permanent(format!("{} is damaged: {reason}", store.describe_object(&self.name)))
    }

    /// `byte_count` is `None` if the file does not exist.
    pub(super) fn check_size(&self, byte_count: Option<u64>, store: &Store) -> Result<()> {
        match byte_count {
            None => Err(Error::permanent(format!("{} is missing", store.describe_object(&self.name)))),
            Some(byte_count) if byte_count != self.byte_count => {
                Err(self
                    .create_damage_error(store, format!("it has {byte_count} bytes instead of {}", self.byte_count)))
            }
            Some(_) => Ok(()),
        }
    }

    /// `decode` returns the name of the content, and its value.
    async fn read_verified<T: Send + 'static>(
        &self,
        store: &Store,
        decode: fn(Bytes) -> Option<(String, T)>,
    ) -> Result<T> {
        self.check_size(store.find(&self.name).await?.map(|object| object.byte_count), store)?;
        let content = store.read(&self.name).await?;
        let decoded = run_blocking(move || Ok(decode(content))).await?;
        let decoded = decoded.filter(|(content_name, _)| content_name == self.get_content_name());
        decoded.map(|(_, value)| value).ok_or_else(|| self.create_damage_error(store, "it does not match its hash"))
    }

    pub(super) async fn read_job_file(&self, store: &Store) -> Result<Bytes> {
        self.read_verified(store, |content| Some((name_job_file(&content), content))).await
    }

    /// Fails if the file is missing or damaged.
    pub(super) async fn verify_content(&self, store: &Store) -> Result<()> {
        if self.name.ends_with(".jobs") {
            self.read_job_file(store).await.map(drop)
        } else {
            self.read_record_file(store).await.map(drop)
        }
    }

    pub(super) async fn read_record_file(&self, store: &Store) -> Result<Arc<SortedFile>> {
        let decode = |content| SortedFile::open_copy(content).ok().map(|file| (file.get_reference().get_name(), file));
        self.read_verified(store, decode).await
    }
}

/// The oldest run first. The last one has the before-images, in which an empty value stands for an absent record.
pub(super) type Runs = Vec<Vec<StoredFile>>;

/// What a restore point has of one data shard.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ShardFiles {
    /// The node whose record files these are. Other replicas have the same records in other files.
    pub node: NodeId,
    pub runs: Runs,
    /// Blocks of `JobEntry`s, as in a backup directory.
    pub job_files: Vec<StoredFile>,
    /// The unfinished programs are in this many of the first `job_files`.
    pub launch_file_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    #[serde(flatten)]
    pub header: BackupHeader,
    pub created_at_ms: u64,
    pub catalog_files: Vec<StoredFile>,
    /// Each has an equal range of the partitions' hashes, in ascending order.
    pub shards: Vec<ShardFiles>,
}

impl ShardFiles {
    pub(super) fn iter_files(&self) -> impl Iterator<Item = &StoredFile> {
        self.runs.iter().flatten().chain(&self.job_files)
    }
}

impl Manifest {
    pub(super) async fn read(id: PointId, store: &Store) -> Result<Self> {
        Self::read_named(&id.get_manifest_name(), store).await
    }

    async fn read_named(name: &str, store: &Store) -> Result<Self> {
        Ok(decode_manifest(&store.read(name).await?, &store.describe_object(name))?)
    }

    /// For a manifest or a pin that another operation may delete meanwhile.
    pub(super) async fn read_if_present(name: &str, store: &Store) -> Result<Option<Self>> {
        match Self::read_named(name, store).await {
            Err(_) if store.find(name).await?.is_none() => Ok(None),
            manifest => manifest.map(Some),
        }
    }

    pub(super) fn iter_files(&self) -> impl Iterator<Item = &StoredFile> {
        self.catalog_files.iter().chain(self.shards.iter().flat_map(ShardFiles::iter_files))
    }

    pub(super) fn iter_files_mut(&mut self) -> impl Iterator<Item = &mut StoredFile> {
        let shards = self.shards.iter_mut();
        let shard_files = shards.flat_map(|shard| shard.runs.iter_mut().flatten().chain(&mut shard.job_files));
        self.catalog_files.iter_mut().chain(shard_files)
    }

    pub(super) fn summarize(&self, id: PointId) -> RestorePointSummary {
        RestorePointSummary {
            restore_point: id.to_string(),
            created_at_ms: self.created_at_ms,
            byte_count: self.iter_files().map(|file| file.byte_count).sum(),
            counts: self.header.counts,
        }
    }
}

/// Returns the restore points at the URL, the oldest first.
pub(super) async fn list_points(store: &Store) -> Result<Vec<PointId>> {
    let parse_name =
        |name: &str| PointId::parse(name.strip_prefix(POINT_DIRECTORY)?.strip_prefix('/')?.strip_suffix(".json")?);
    let mut points =
        Vec::from_iter(store.list(POINT_DIRECTORY).await?.iter().filter_map(|object| parse_name(&object.name)));
    points.sort();
    Ok(points)
}

pub(super) fn create_no_point_error(store: &Store) -> Error {
    Error::permanent(format!(
        "{} has no restore point; a backup that a client has written to a directory is read by its path, without a scheme",
        store.describe_object("")
    ))
}

/// Deletes what the interrupted writes of backups have left, and visits no other directory of the URL.
pub(super) async fn remove_partial_files(point: PointId, store: &Store) -> Result<()> {
    let is_backup_file = |name: &str| PointId::find_in_file_name(&format!("{FILE_DIRECTORY}/{name}")).is_some();
    store.open_directory(FILE_DIRECTORY)?.remove_partial_files(is_backup_file).await?;
    let is_own_manifest = move |name: &str| format!("{POINT_DIRECTORY}/{name}") == point.get_manifest_name();
    store.open_directory(POINT_DIRECTORY)?.remove_partial_files(is_own_manifest).await
}
