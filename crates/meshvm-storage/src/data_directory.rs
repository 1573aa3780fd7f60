//! A node's data directory: its lock, its identity, and the removal of damaged files.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use meshvm_protocol::{ClusterId, ClusterMap, NodeId};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use walkdir::WalkDir;

use crate::Store;
use crate::ballast::{BALLAST_FILE, release_ballast};
use crate::files::{
    IoContext, build_write_options, create_directory, is_corruption, remove_file_if_present, replace_file,
    report_corruption, restrict_to_owner, sync_directory,
};
use crate::free_space::check_space;
use crate::legacy_provenance::{VERSION_3_MARKER_FILE, is_legacy_copy};
use crate::log::{SYNC_MARKER_FILE, move_segments_with_header};
use crate::provenance::{CopiedDirectory, HostId, MARKER_PREFIX, PROVENANCE_FILE, write_provenance};

const CHECKSUM_FIELD: &str = "checksum";
const FIRST_CHECKSUM_VERSION: u64 = 3;
const FIRST_SYNC_MARKER_VERSION: u32 = 3;
const FIRST_PROVENANCE_VERSION: u32 = 4;
const FIRST_RECORD_FILE_VERSION: u32 = 4;
const LOCK_FILE: &str = "lock";
const METADATA_FILE: &str = "node.json";
const LOG_DIRECTORY: &str = "wal";
const QUARANTINE_PREFIX: &str = "damaged-";
const RECORD_DIRECTORY: &str = "records";
const SUPERSEDED_LOG_PREFIX: &str = "superseded-log-";
const STORE_DIRECTORY: &str = "store";
/// [`is_locked`] holds the lock for an instant, and a killed process holds it until the kernel has closed its files.
const LOCK_ATTEMPT_COUNT: u32 = 50;
const LOCK_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(20);

/// The content of `node.json`. In every format version, it is a JSON object with the field `format_version`. From
/// version 3 on, it also has `checksum`, the CRC-32 of the other fields as compact JSON. Later versions must keep both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMetadata {
    pub format_version: u32,
    pub node: NodeId,
    pub map: ClusterMap,
}

#[derive(Deserialize)]
struct FormatHeader {
    format_version: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum DataDirectoryError {
    #[error("the data directory {0} is in use by a running node")]
    Locked(PathBuf),
    #[error(
        "the data directory {path} has format version {actual}, but this release supports versions up to {expected}"
    )]
    UnknownVersion { path: PathBuf, actual: u32, expected: u32 },
    #[error("the data directory {path} belongs to cluster {actual}, not to cluster {expected}")]
    ForeignCluster { path: PathBuf, actual: ClusterId, expected: ClusterId },
    #[error("the data directory {path} belongs to node {actual}, not to node {expected}")]
    ForeignNode { path: PathBuf, actual: NodeId, expected: NodeId },
    #[error("the data directory {0} was created with another shard count or another placement of shards on nodes")]
    PlacementChanged(PathBuf),
    #[error("{0}; the data directory is unchanged, so free some space or start the earlier release")]
    Conversion(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Holds the directory's lock until it is dropped.
pub struct DataDirectory {
    path: PathBuf,
    metadata: NodeMetadata,
    lock: File,
}

impl DataDirectory {
    /// Locks `path`, and initializes it or checks that it belongs to `metadata`. Members' addresses may have changed.
    ///
    /// A directory of an earlier format version is migrated by one atomic replacement of `node.json`, which precedes
    /// every write in the new format. The old log records and stored values remain valid, and the node then moves the
    /// records from the store to their files.
    pub fn open(path: &Path, metadata: NodeMetadata) -> Result<Self, DataDirectoryError> {
        create_directory(path)?;
        let directory = Self { path: path.to_owned(), metadata, lock: acquire_lock(path)? };
        release_ballast(path)?;
        match directory.check_metadata().and_then(|()| Ok(directory.check_store_exists()?)) {
            Err(DataDirectoryError::Io(error)) if is_corruption(&error) => directory.quarantine(&error.to_string())?,
            result => result?,
        }
        directory.restrict_permissions()?;
        Ok(directory)
    }

    /// The store is durable before the first log segment is created.
    fn check_store_exists(&self) -> io::Result<()> {
        let has_log = self
            .log_path()
            .read_dir()
            .is_ok_and(|mut entries| entries.any(|entry| entry.is_ok_and(|entry| entry.path().is_file())));
        if has_log && !Store::exists(&self.store_path())? {
            return Err(report_corruption(format!(
                "{} has a log, but its store is missing or empty",
                self.path.display()
            )));
        }
        Ok(())
    }

    /// Format version 1 created its files with the default permissions, and a copy may have them too.
    fn restrict_permissions(&self) -> io::Result<()> {
        let is_own_entry = |name: &str| {
            [BALLAST_FILE, LOCK_FILE, METADATA_FILE, PROVENANCE_FILE, LOG_DIRECTORY, STORE_DIRECTORY].contains(&name)
                || name.starts_with(QUARANTINE_PREFIX)
                || name.starts_with(MARKER_PREFIX)
        };
        let entries = WalkDir::new(&self.path).into_iter();
        for entry in
            entries.filter_entry(|entry| entry.depth() != 1 || entry.file_name().to_str().is_some_and(is_own_entry))
        {
            let entry = entry?;
            // `wal` or `store` may be a symbolic link to a directory on another disk.
            if entry.depth() <= 1 || !entry.path_is_symlink() {
                restrict_to_owner(entry.path())?;
            }
        }
        Ok(())
    }

    pub fn log_path(&self) -> PathBuf {
        self.path.join(LOG_DIRECTORY)
    }

    pub fn store_path(&self) -> PathBuf {
        self.path.join(STORE_DIRECTORY)
    }

    /// It is inside the store, whose transactions list its files.
    pub fn records_path(&self) -> PathBuf {
        self.store_path().join(RECORD_DIRECTORY)
    }

    /// Moves all data to a new subdirectory `damaged-N`, which leaves the node empty. The log and the store must be
    /// closed.
    pub fn quarantine(&self, cause: &str) -> io::Result<()> {
        let destination = self.find_unused_path(QUARANTINE_PREFIX);
        create_directory(&destination)?;
        // The metadata goes first: after a crash in between, `open` finds data without it and moves the rest.
        for name in [METADATA_FILE, LOG_DIRECTORY, STORE_DIRECTORY] {
            let source = self.path.join(name);
            if source.exists() {
                fs::rename(&source, destination.join(name)).add_context("move", &source)?;
                sync_directory(&destination)?;
                sync_directory(&self.path)?;
            }
        }
        tracing::error!("{cause}; moved the data to {}, and rebuilding from the other replicas", destination.display());
        self.write_metadata()
    }

    fn find_unused_path(&self, prefix: &str) -> PathBuf {
        let mut candidates = (1u64..).map(|index| self.path.join(format!("{prefix}{index}")));
        candidates.find(|candidate| !candidate.exists()).expect("the range is unbounded")
    }

    fn check_metadata(&self) -> Result<(), DataDirectoryError> {
        let (path, expected) = (self.path.clone(), &self.metadata);
        if let Some(actual) = read_format_version(&path)?
            && actual > expected.format_version
        {
            return Err(DataDirectoryError::UnknownVersion { path, actual, expected: expected.format_version });
        }
        let Some(stored) = read_metadata(&path)? else {
            if self.log_path().exists() || self.store_path().exists() {
                return Err(report_corruption(format!("{} has data but no {METADATA_FILE}", path.display())).into());
            }
            return Ok(self.write_metadata()?);
        };
        if stored.map.cluster_id != expected.map.cluster_id {
            let (actual, expected) = (stored.map.cluster_id, expected.map.cluster_id);
            return Err(DataDirectoryError::ForeignCluster { path, actual, expected });
        }
        if stored.node != expected.node {
            return Err(DataDirectoryError::ForeignNode { path, actual: stored.node, expected: expected.node });
        }
        let mut shards = stored.map.all_shards().chain(expected.map.all_shards());
        if shards.any(|shard| stored.map.get_replicas(shard) != expected.map.get_replicas(shard)) {
            return Err(DataDirectoryError::PlacementChanged(path));
        }
        if stored.format_version < expected.format_version.min(FIRST_RECORD_FILE_VERSION) && self.store_path().exists()
        {
            // The records and the other keys are both copied, and neither grows. Until `node.json` is replaced, the
            // earlier release can still start.
            let used_bytes = Store::read_used_bytes(&self.store_path());
            check_space("the conversion", &self.store_path(), meshvm_protocol::SpaceUse::NewData, used_bytes)
                .map_err(DataDirectoryError::Conversion)?;
        }
        if stored.format_version < expected.format_version.min(FIRST_PROVENANCE_VERSION) {
            self.migrate_files(stored.format_version)?;
        }
        if stored != *expected {
            self.write_metadata()?;
        }
        Ok(remove_file_if_present(&path.join(VERSION_3_MARKER_FILE))?)
    }

    /// A file that `format_version` does not have is left from an earlier migration, over which a copy was put back. It
    /// describes another log.
    fn migrate_files(&self, format_version: u32) -> io::Result<()> {
        if self.log_path().exists() {
            if format_version < FIRST_SYNC_MARKER_VERSION {
                remove_file_if_present(&self.path.join(VERSION_3_MARKER_FILE))?;
                remove_file_if_present(&self.log_path().join(SYNC_MARKER_FILE))?;
            }
            // If only the metadata was put back, they have confirmed writes.
            move_segments_with_header(&self.log_path(), &self.find_unused_path(SUPERSEDED_LOG_PREFIX))?;
            sync_directory(&self.log_path())?;
        }
        let is_copy = is_legacy_copy(&self.path, &self.log_path(), &self.store_path());
        // A later change of a ctime would count as a copy.
        self.restrict_permissions()?;
        write_provenance(&self.path, &HostId::default(), is_copy)
    }

    fn write_metadata(&self) -> io::Result<()> {
        write_metadata(&self.path, &self.metadata)
    }

    /// `host` is `None` if the volume is never in use on two hosts.
    pub fn acquire_host_locks(&self, host: Option<&HostId>) -> io::Result<crate::HostLockGuard> {
        crate::HostLockGuard::acquire(&self.lock, &self.metadata, host)
    }

    /// Call before the log is opened.
    pub fn detect_copy(&self, host: HostId) -> io::Result<Option<CopiedDirectory>> {
        CopiedDirectory::detect(&self.path, &self.log_path(), host)
    }
}

/// Makes releases before format version `version` refuse `directory`. The caller must hold its lock.
pub fn raise_format_version(directory: &Path, version: u32) -> io::Result<()> {
    let metadata = read_metadata(directory)?;
    let metadata =
        metadata.ok_or_else(|| io::Error::other(format!("{} has no {METADATA_FILE}", directory.display())))?;
    if metadata.format_version >= version {
        return Ok(());
    }
    write_metadata(directory, &NodeMetadata { format_version: version, ..metadata })
}

fn write_metadata(directory: &Path, metadata: &NodeMetadata) -> io::Result<()> {
    replace_file(directory, METADATA_FILE, &encode_metadata(serde_json::to_value(metadata)?))
}

/// Returns the content of `node.json` for the JSON object `fields`.
pub fn encode_metadata(mut fields: Value) -> String {
    if let Some(checksum) = compute_checksum(&fields) {
        fields[CHECKSUM_FIELD] = checksum;
    }
    fields.to_string()
}

/// Returns `None` if the format version of `fields` has no checksum.
fn compute_checksum(fields: &Value) -> Option<Value> {
    let mut fields = fields.as_object()?.clone();
    fields.shift_remove(CHECKSUM_FIELD);
    (fields.get("format_version")?.as_u64()? >= FIRST_CHECKSUM_VERSION)
        .then(|| crc32fast::hash(Value::from(fields).to_string().as_bytes()).into())
}

/// Returns `None` if no node has used `directory`. Unlike [`read_metadata`], it reads the file of any later release.
pub fn read_format_version(directory: &Path) -> io::Result<Option<u32>> {
    Ok(parse_metadata(directory)?.map(|header: FormatHeader| header.format_version))
}

/// Returns the identity stored in `directory`, or `None` if no node has used it.
pub fn read_metadata(directory: &Path) -> io::Result<Option<NodeMetadata>> {
    parse_metadata(directory)
}

fn parse_metadata<T: serde::de::DeserializeOwned>(directory: &Path) -> io::Result<Option<T>> {
    let path = directory.join(METADATA_FILE);
    let content = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        content => content.add_context("read", &path)?,
    };
    let report_damage = |cause: String| report_corruption(format!("{} is damaged: {cause}", path.display()));
    let fields: Value = serde_json::from_slice(&content).map_err(|error| report_damage(error.to_string()))?;
    if fields.get(CHECKSUM_FIELD) != compute_checksum(&fields).as_ref() {
        return Err(report_damage("its checksum does not match".to_owned()));
    }
    // Intact JSON with other fields may come from another release.
    serde_json::from_value(fields)
        .map(Some)
        .map_err(|error| io::Error::other(format!("cannot decode {}: {error}", path.display())))
}

/// Whether `directory` has a log or a store that [`DataDirectory::quarantine`] has moved aside.
pub fn has_quarantined_data(directory: &Path) -> io::Result<bool> {
    let entries =
        directory.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>).add_context("list", directory)?;
    let mut entries = entries.iter().filter(|entry| entry.file_name().to_string_lossy().starts_with(QUARANTINE_PREFIX));
    Ok(entries.any(|entry| [LOG_DIRECTORY, STORE_DIRECTORY].iter().any(|name| entry.path().join(name).exists())))
}

/// Whether a running node uses `directory`.
pub fn is_locked(directory: &Path) -> bool {
    File::open(directory.join(LOCK_FILE))
        .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

fn acquire_lock(directory: &Path) -> Result<File, DataDirectoryError> {
    let path = directory.join(LOCK_FILE);
    let file = build_write_options().open(&path).add_context("open", &path)?;
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_INTERVAL),
            Err(TryLockError::Error(error)) => Err(error).add_context("lock", &path)?,
        }
    }
    Err(DataDirectoryError::Locked(directory.to_owned()))
}
