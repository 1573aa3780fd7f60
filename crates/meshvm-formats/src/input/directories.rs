//! Selects the files of a directory that have rows, in the same way for a local path and for a URL.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use super::commit_logs::{TablePart, check_enclosing_tables, check_table, check_upload_name, is_table_log};
use super::{FileFormat, convert_read_error, infer_format};
use crate::{FormatError, Result};

/// The limit for a manifest or a commit log, which is read into memory.
pub(super) const CONTROL_FILE_BYTES_MAX: u64 = 256 << 20;
const NO_FILES_MESSAGE: &str = "the directory has no files, other than those whose names start with . or _";

/// A file system or a bucket. Its paths are those that messages use.
#[expect(async_fn_in_trait, reason = "no caller sends these futures to another thread")]
pub trait FileTree {
    type Error: From<FormatError>;

    /// Returns `directory`, and then the directories above it that the reader may use, from the innermost.
    fn list_ancestors(&self, directory: &Path) -> Vec<PathBuf>;

    /// Returns up to `count_max` names and lengths of the files in `directory`, or `None` if no such directory is visible.
    async fn list_files(&self, directory: &Path, count_max: usize) -> Result<Option<Vec<(String, u64)>>, Self::Error>;

    /// Returns `false` also if the permission is missing.
    async fn has_file(&self, path: &Path) -> Result<bool, Self::Error>;

    async fn read_file(&self, path: &Path) -> Result<Vec<u8>, Self::Error>;
}

pub struct DirectoryFile<T> {
    /// Relative to the directory.
    pub path: PathBuf,
    pub length: u64,
    /// From the manifest of an export.
    pub checksum: Option<u64>,
    /// What the caller needs to open the file.
    pub handle: T,
}

/// Each list is in the order of its paths, which are relative to `directory`.
pub struct DirectoryListing<T> {
    pub(super) directory: PathBuf,
    pub(super) data_files: Vec<DirectoryFile<T>>,
    /// Text files of length 0.
    pub(super) empty_paths: Vec<PathBuf>,
    /// The paths and lengths of the files and directories whose names start with `.` or `_`.
    pub(super) markers: Vec<(PathBuf, u64)>,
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

/// Whether the last component of `path` is typical of a file with rows, and so not of a directory.
pub fn is_data_name(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or_default();
    matches!(infer_format(name), Ok(Some(_))) || name.ends_with(".json") || name.starts_with("part-")
}

/// As in Hadoop and Spark: `_SUCCESS`, `_temporary` and `.part-0.crc` have no rows, but `_day=1` has.
pub fn is_marker(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    name.starts_with('.') || name.starts_with('_') && !name.contains('=') || name.ends_with("_$folder$")
}

/// Returns the last component of `path`, or the empty text if that is not UTF-8.
pub(super) fn get_file_name(path: &Path) -> &str {
    path.file_name().and_then(OsStr::to_str).unwrap_or_default()
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Returns the files at any depth below `directory`.
fn find_descendants<'a, T>(files: &'a [DirectoryFile<T>], directory: &Path) -> &'a [DirectoryFile<T>] {
    let files = &files[files.partition_point(|file| file.path.as_path() < directory)..];
    &files[..files.partition_point(|file| file.path.starts_with(directory))]
}

/// Fails if one of `paths`, which the user has named and which are in one directory, belongs to a table or a writer that
/// has not committed it.
pub async fn check_named_files<Tree: FileTree>(tree: &Tree, paths: &[PathBuf]) -> Result<(), Tree::Error> {
    let Some(first_path) = paths.first() else { return Ok(()) };
    paths.iter().try_for_each(|path| check_upload_name(path, true))?;
    check_enclosing_tables(tree, &tree.list_ancestors(get_parent(first_path)), paths, None).await
}

impl<T> DirectoryListing<T> {
    /// `files` are those at any depth below `directory`. A directory whose name is a marker may stand for its files.
    pub fn select_files(directory: &Path, mut files: Vec<DirectoryFile<T>>) -> Result<Self> {
        files.sort_by(|left, right| (&left.path, left.length).cmp(&(&right.path, right.length)));
        let (data_files, empty_paths, markers, warnings) = Default::default();
        let mut listing = Self { directory: directory.to_owned(), data_files, empty_paths, markers, warnings };
        let mut files = files.into_iter().peekable();
        while let Some(file) = files.next() {
            // In a bucket, an empty object can stand for a directory, whose name may end in `.parquet`.
            if file.length == 0 && files.peek().is_some_and(|next| next.path.starts_with(&file.path)) {
                continue;
            }
            let Some(index) = file.path.iter().position(is_marker) else {
                let path = directory.join(&file.path);
                check_upload_name(&path, false)?;
                match may_have_rows(&path, file.length)? {
                    true => listing.data_files.push(file),
                    false => listing.empty_paths.push(file.path),
                }
                continue;
            };
            let marker_path = PathBuf::from_iter(file.path.iter().take(index + 1));
            let (name, length) = (get_file_name(&marker_path), if marker_path == file.path { file.length } else { 0 });
            if length > 0 && name.starts_with('_') && matches!(infer_format(name), Ok(Some(_))) {
                let path = directory.join(&marker_path);
                listing.warnings.push(format!("{} is skipped, because its name starts with _", path.display()));
            }
            if listing.markers.last().is_none_or(|(last_path, _)| *last_path != marker_path) {
                listing.markers.push((marker_path, length));
            }
        }
        Ok(listing)
    }

    /// Fails unless the files are all, and only, those that their writers have committed. Sets the checksums of an export.
    pub async fn check_files<Tree: FileTree>(&mut self, tree: &Tree) -> Result<(), Tree::Error> {
        let paths = self.list_data_paths(Path::new(""));
        let relative_paths = self.data_files.iter().map(|file| &file.path).chain(&self.empty_paths);
        let relative_paths = Vec::from_iter(relative_paths.map(PathBuf::as_path));
        check_enclosing_tables(tree, &tree.list_ancestors(&self.directory), &paths, Some(&relative_paths)).await?;
        let parents = BTreeSet::from_iter(self.markers.iter().map(|(path, _)| get_parent(path)));
        for (path, _) in self.markers.iter().filter(|(path, _)| is_table_log(get_file_name(path))) {
            let parent = get_parent(path);
            let table_paths = Vec::from_iter(relative_paths.iter().copied().filter(|path| path.starts_with(parent)));
            let part = TablePart { directory: Path::new(""), paths: &table_paths };
            check_table(tree, &self.directory.join(path), &self.list_data_paths(parent), Some(part)).await?;
        }
        for parent in parents {
            self.check_job_markers(tree, parent).await?;
        }
        self.check_exports(tree).await
    }

    /// Follows [`Self::check_files`], whose errors name a missing file.
    pub fn into_data_files(self) -> Result<Vec<DirectoryFile<T>>> {
        // An empty object with another name may stand for a directory.
        if self.data_files.is_empty() && !self.empty_paths.iter().any(|path| is_data_name(get_file_name(path))) {
            return Err(refuse_path(&self.directory, NO_FILES_MESSAGE));
        }
        Ok(self.data_files)
    }

    /// Returns the paths, with `self.directory`, of the data files at any depth below `parent`.
    pub(super) fn list_data_paths(&self, parent: &Path) -> Vec<PathBuf> {
        find_descendants(&self.data_files, parent).iter().map(|file| self.directory.join(&file.path)).collect()
    }

    /// Yields the names and lengths of the markers directly in `parent`.
    pub(super) fn iter_markers<'a>(&'a self, parent: &'a Path) -> impl Iterator<Item = (&'a str, u64)> + Clone {
        let markers = &self.markers[self.markers.partition_point(|(path, _)| path.as_path() < parent)..];
        let markers = markers.iter().take_while(move |(path, _)| path.starts_with(parent));
        markers.filter(move |(path, _)| get_parent(path) == parent).map(|(path, length)| (get_file_name(path), *length))
    }

    pub(super) fn has_marker(&self, path: &Path) -> bool {
        self.markers.binary_search_by(|(other, _)| other.as_path().cmp(path)).is_ok()
    }
}
