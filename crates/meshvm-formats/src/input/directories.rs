//! Selects the files of a directory that have rows, in the same way for a local path and for a URL.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::{FileFormat, convert_read_error, infer_format};
use crate::{FormatError, Result};

/// Lists the files of an export. Readers of Hadoop, Spark and Arrow skip names that start with `_`.
pub const MANIFEST_NAME: &str = "_manifest.json";
/// A longer file of that name belongs to another tool.
const MANIFEST_BYTES_MAX: u64 = 256 << 20;
/// The logs of table formats whose directories also have the files of earlier versions.
const TRANSACTION_LOG_NAMES: [&str; 2] = ["_delta_log", ".hoodie"];

const TRANSACTION_LOG_MESSAGE: &str =
    "the files of this table may include deleted rows; write its current rows to Parquet files";
const NO_FILES_MESSAGE: &str = "the directory has no files, other than those whose names start with . or _";

pub struct DirectoryFile<T> {
    /// Relative to the directory.
    pub path: PathBuf,
    pub length: u64,
    /// From the manifest of an export.
    pub checksum: Option<u64>,
    /// What the caller needs to open the file.
    pub handle: T,
}

pub struct DirectoryListing<T> {
    pub(super) directory: PathBuf,
    /// In the order of their paths.
    pub(super) data_files: Vec<DirectoryFile<T>>,
    /// Also counts files without rows.
    has_data_file: bool,
    /// Pass each to [`Self::apply_manifest`].
    pub manifests: Vec<DirectoryFile<T>>,
    pub warnings: Vec<String>,
}

pub(super) fn refuse_path(path: &Path, message: impl Into<String>) -> FormatError {
    FormatError::InvalidFile { file_name: path.display().to_string(), message: message.into() }
}

pub(super) fn convert_path_error(path: &Path, error: std::io::Error) -> FormatError {
    convert_read_error(&path.display().to_string(), error)
}

/// Returns `false` for an empty text file, which Spark writes for a part without rows.
pub(super) fn may_have_rows(path: &Path, length: u64) -> Result<bool> {
    let format = infer_format(&path.to_string_lossy()).map_err(|message| refuse_path(path, message))?;
    Ok(length > 0 || format == Some(FileFormat::Parquet))
}

/// As in Hadoop and Spark: `_SUCCESS`, `_temporary` and `.part-0.crc` have no rows, but `_day=1` has.
fn is_marker(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    name.starts_with('.') || name.starts_with('_') && !name.contains('=') || name.ends_with("_$folder$")
}

fn is_transaction_log(name: &OsStr) -> bool {
    TRANSACTION_LOG_NAMES.iter().any(|log_name| name == *log_name)
}

impl<T> DirectoryListing<T> {
    /// `files` are those at any depth below `directory`, which only messages use.
    pub fn select_files(directory: &Path, mut files: Vec<DirectoryFile<T>>) -> Result<Self> {
        files.sort_by(|left, right| left.path.cmp(&right.path));
        let (data_files, manifests, warnings) = Default::default();
        let mut listing =
            Self { directory: directory.to_owned(), data_files, has_data_file: false, manifests, warnings };
        let mut files = files.into_iter().peekable();
        while let Some(file) = files.next() {
            // In a bucket, an empty object can stand for a directory, whose name may end in `.parquet`.
            if file.length == 0 && files.peek().is_some_and(|next| next.path.starts_with(&file.path)) {
                continue;
            }
            let Some(index) = file.path.iter().position(is_marker) else {
                listing.has_data_file = true;
                if may_have_rows(&directory.join(&file.path), file.length)? {
                    listing.data_files.push(file);
                }
                continue;
            };
            let marker_path = PathBuf::from_iter(file.path.iter().take(index + 1));
            let (name, path) = (marker_path.file_name().unwrap_or_default(), directory.join(&marker_path));
            let text = name.to_string_lossy();
            if is_transaction_log(name) {
                return Err(refuse_path(&path, TRANSACTION_LOG_MESSAGE));
            } else if marker_path == file.path && name == MANIFEST_NAME && file.length <= MANIFEST_BYTES_MAX {
                listing.manifests.push(file);
            } else if marker_path == file.path && text.starts_with('_') && matches!(infer_format(&text), Ok(Some(_))) {
                listing.warnings.push(format!("{} is skipped, because its name starts with _", path.display()));
            }
        }
        Ok(listing)
    }

    /// Follows the manifests, which name a missing file.
    pub fn into_data_files(self) -> Result<Vec<DirectoryFile<T>>> {
        self.has_data_file.then_some(self.data_files).ok_or_else(|| refuse_path(&self.directory, NO_FILES_MESSAGE))
    }
}

impl DirectoryListing<()> {
    /// Follows a symbolic link only if `check_link` accepts its path.
    pub fn read_directory<E: From<FormatError>>(
        directory: &Path,
        check_link: impl Fn(&Path) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (mut files, mut entries) =
            (Vec::new(), WalkDir::new(directory).min_depth(1).follow_links(true).into_iter());
        while let Some(entry) = entries.next() {
            let entry = match entry {
                Ok(entry) => entry,
                // The lock file of an editor is a link without a target.
                Err(error) if error.depth() > 0 && error.path().and_then(Path::file_name).is_some_and(is_marker) => {
                    continue;
                }
                Err(error) => return Err(refuse_path(directory, error.to_string()).into()),
            };
            let (path, file_type, is_marker) = (entry.path(), entry.file_type(), is_marker(entry.file_name()));
            if is_transaction_log(entry.file_name()) {
                return Err(refuse_path(path, TRANSACTION_LOG_MESSAGE).into());
            } else if entry.path_is_symlink() && !is_marker {
                check_link(path)?;
            }
            if file_type.is_file() {
                let length = match path.metadata() {
                    Ok(metadata) => metadata.len(),
                    // A temporary file may be gone already.
                    Err(_) if is_marker => continue,
                    Err(error) => return Err(convert_path_error(path, error).into()),
                };
                let path = path.strip_prefix(directory).expect("an entry is below its root").to_owned();
                files.push(DirectoryFile { path, length, checksum: None, handle: () });
            } else if file_type.is_dir() && is_marker {
                entries.skip_current_dir();
            } else if !file_type.is_dir() && !is_marker {
                return Err(refuse_path(path, "this is not a regular file").into());
            }
        }
        Ok(Self::select_files(directory, files)?)
    }
}
