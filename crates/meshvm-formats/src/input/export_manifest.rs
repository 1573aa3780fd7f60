//! The list of the files of an export. An import of their directory must find exactly these.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::hash::Hasher;
use std::io::{BufRead, BufReader};
use std::path::Path;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::directories::{DirectoryListing, MANIFEST_NAME, convert_path_error, refuse_path};
use crate::{FormatError, Part, Result};

const HASH_BUFFER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct ManifestEntry {
    pub name: String,
    pub record_count: u64,
    pub byte_count: u64,
    /// Hexadecimal, as `xxhsum -H3` prints it.
    xxh3: String,
}

impl ManifestEntry {
    pub fn new(name: String, Part { content, record_count }: &Part) -> Self {
        let xxh3 = format!("{:016x}", XxHash3_64::oneshot(content));
        Self { name, record_count: *record_count, byte_count: content.len() as u64, xxh3 }
    }
}

fn refuse_file(path: &Path, problem: &str) -> FormatError {
    refuse_path(path, format!("the file {problem}; delete {MANIFEST_NAME} to read the files as they are"))
}

/// Reads `file` to its end, and fails unless it has the `checksum` of a `DirectoryFile`. Only messages use `path`.
pub fn verify_checksum(path: &Path, file: &File, checksum: u64) -> Result<()> {
    let (mut reader, mut hasher) = (BufReader::with_capacity(HASH_BUFFER_BYTES, file), XxHash3_64::new());
    while let bytes @ [_, ..] = reader.fill_buf().map_err(|error| convert_path_error(path, error))? {
        hasher.write(bytes);
        let length = bytes.len();
        reader.consume(length);
    }
    (hasher.finish() == checksum).then_some(()).ok_or_else(|| refuse_file(path, "has changed since its export"))
}

impl<T> DirectoryListing<T> {
    /// Fails unless the data files beside `manifest_path` are those in its `content`, and sets their checksums. A file that is
    /// not listed may be the late upload of an abandoned cut, which has deleted records.
    pub fn apply_manifest(&mut self, manifest_path: &Path, content: &[u8]) -> Result<()> {
        #[derive(Deserialize)]
        struct Manifest {
            files: Vec<ManifestEntry>,
        }
        let entries = match serde_json::from_slice(content) {
            Ok(Manifest { files }) => files,
            Err(error) if error.is_eof() => {
                return Err(refuse_file(&self.directory.join(manifest_path), "is truncated"));
            }
            // Another tool has written a file of that name.
            Err(_) => return Ok(()),
        };
        let mut entries = BTreeMap::from_iter(entries.iter().map(|entry| (OsStr::new(&entry.name), entry)));
        let parent = manifest_path.parent().expect("the path has a file name");
        let first_index = self.data_files.partition_point(|file| file.path.as_path() < parent);
        let files = self.data_files[first_index..].iter_mut().take_while(|file| file.path.starts_with(parent));
        for file in files.filter(|file| file.path.parent() == Some(parent)) {
            let refuse = |problem: &str| Err(refuse_file(&self.directory.join(&file.path), problem));
            let Some(entry) = file.path.file_name().and_then(|name| entries.remove(name)) else {
                return refuse("does not belong to the export in its directory");
            };
            if entry.byte_count != file.length {
                return refuse(&format!("has {} bytes instead of {}", file.length, entry.byte_count));
            }
            let Ok(checksum) = u64::from_str_radix(&entry.xxh3, 16) else { return refuse("has an invalid checksum") };
            file.checksum = Some(checksum);
        }
        match entries.into_values().find(|entry| entry.byte_count > 0) {
            Some(entry) => Err(refuse_file(&self.directory.join(parent).join(&entry.name), "is missing or empty")),
            None => Ok(()),
        }
    }
}
