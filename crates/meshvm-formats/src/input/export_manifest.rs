//! The list of the files of an export. An import of their directory must find exactly these.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::hash::Hasher;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::directories::{
    CONTROL_FILE_BYTES_MAX, DirectoryListing, FileTree, convert_path_error, get_file_name, get_parent, refuse_path,
};
use crate::{FormatError, Part, Result};

/// Readers of Hadoop, Spark and Arrow skip names that start with `_`.
pub const MANIFEST_NAME: &str = "_manifest.json";
/// With this file, a user declares that the files beside it are no longer those of the export.
const OVERRIDE_NAME: &str = "_manifest.ignored";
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

/// Whether `name` is `part-NONCE-CUT-SHARD-INDEX` with any extension, as an export names its files.
pub fn is_export_part(name: &str) -> bool {
    let fields = Vec::from_iter(name.split('.').next().unwrap_or_default().split('-'));
    let ["part", nonce, cut, shard, index] = fields[..] else { return false };
    let has_digits = |field: &str, count_min, radix| {
        field.len() >= count_min && field.chars().all(|character| character.is_digit(radix))
    };
    has_digits(nonce, 16, 16) && has_digits(cut, 1, 10) && has_digits(shard, 5, 10) && has_digits(index, 5, 10)
}

fn refuse_file(path: &Path, problem: &str) -> FormatError {
    let hint = format!("to read the files as they are, create an empty file {OVERRIDE_NAME} beside them");
    refuse_path(path, format!("the file {problem}; {hint}"))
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

/// Returns `None` for a file of another tool, unless `belongs_to_export`. The error completes "the file".
fn parse_manifest(content: &[u8], belongs_to_export: bool) -> Result<Option<Vec<ManifestEntry>>, String> {
    #[derive(Deserialize)]
    struct Manifest {
        files: Vec<ManifestEntry>,
        record_count: Option<u64>,
        byte_count: Option<u64>,
    }
    // An editor may have added a byte order mark.
    let text = encoding_rs::UTF_8.decode(content).0;
    let Manifest { files, record_count, byte_count } = match serde_json::from_str(&text) {
        Ok(manifest) => manifest,
        Err(error) if error.is_eof() => return Err("is truncated".to_owned()),
        Err(error) if belongs_to_export || text.contains("\"xxh3\"") || text.contains('\0') => {
            return Err(format!("is damaged: {error}"));
        }
        Err(_) => return Ok(None),
    };
    let has_sum = |expected: Option<u64>, get_count: fn(&ManifestEntry) -> u64| {
        expected.is_none_or(|expected| expected == files.iter().map(get_count).fold(0, u64::wrapping_add))
    };
    if !files.is_empty()
        && has_sum(record_count, |file| file.record_count)
        && has_sum(byte_count, |file| file.byte_count)
    {
        return Ok(Some(files));
    }
    let is_foreign = files.is_empty() && !belongs_to_export;
    if is_foreign { Ok(None) } else { Err("is damaged: its files do not add up to its totals".to_owned()) }
}

impl<T> DirectoryListing<T> {
    /// Applies each manifest, and fails if the files of an export have none.
    pub(super) async fn check_exports<Tree: FileTree>(&mut self, tree: &Tree) -> Result<(), Tree::Error> {
        let paths = self.data_files.iter().map(|file| &file.path).chain(&self.empty_paths);
        let part_paths = paths.filter(|path| is_export_part(get_file_name(path)));
        let mut exports = BTreeSet::<PathBuf>::from_iter(part_paths.map(|path| get_parent(path).to_owned()));
        exports.retain(|parent| !self.has_marker(&parent.join(OVERRIDE_NAME)));
        let is_manifest = |(path, _): &&(PathBuf, u64)| {
            get_file_name(path) == MANIFEST_NAME && !self.has_marker(&path.with_file_name(OVERRIDE_NAME))
        };
        for (relative_path, length) in Vec::from_iter(self.markers.iter().filter(is_manifest).cloned()) {
            let (path, parent) = (self.directory.join(&relative_path), get_parent(&relative_path));
            let belongs_to_export = exports.remove(parent);
            let entries = match length <= CONTROL_FILE_BYTES_MAX {
                true => parse_manifest(&tree.read_file(&path).await?, belongs_to_export),
                false if belongs_to_export => Err(format!("has over {CONTROL_FILE_BYTES_MAX} bytes")),
                false => Ok(None),
            };
            if let Some(entries) = entries.map_err(|problem| refuse_file(&path, &problem))? {
                self.apply_manifest(parent, &entries)?;
            }
        }
        let Some(parent) = exports.first() else { return Ok(()) };
        let problem = "is missing, so the export in its directory has failed, is still running or was copied in part";
        Err(refuse_file(&self.directory.join(parent).join(MANIFEST_NAME), problem).into())
    }

    /// Fails unless the data files directly in `parent` are `entries`, and sets their checksums. A file that is not listed
    /// may be the late upload of an abandoned cut, which has deleted records.
    fn apply_manifest(&mut self, parent: &Path, entries: &[ManifestEntry]) -> Result<()> {
        let mut entries = BTreeMap::from_iter(entries.iter().map(|entry| (entry.name.as_str(), entry)));
        let first_index = self.data_files.partition_point(|file| file.path.as_path() < parent);
        let files = self.data_files[first_index..].iter_mut().take_while(|file| file.path.starts_with(parent));
        for file in files.filter(|file| file.path.parent() == Some(parent)) {
            let refuse = |problem: &str| Err(refuse_file(&self.directory.join(&file.path), problem));
            let Some(entry) = entries.remove(get_file_name(&file.path)) else {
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
