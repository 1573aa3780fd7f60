//! The files and directories of one import or run.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::{FileFormat, Source, convert_read_error, infer_format};
use crate::{FormatError, Result};

/// The logs of table formats whose directories also have the files of earlier versions.
const TRANSACTION_LOG_NAMES: [&str; 2] = ["_delta_log", ".hoodie"];

const TRANSACTION_LOG_MESSAGE: &str =
    "the files of this table may include deleted rows; write its current rows to Parquet files";
const NO_FILES_MESSAGE: &str = "the directory has no files, other than those whose names start with . or _";

/// Sources in the order of their paths. A regular file is opened only when it is read.
pub struct SourceList {
    pub(super) members: VecDeque<Member>,
}

pub(super) enum Member {
    Open(Box<Source>),
    RegularFile { path: PathBuf, length: u64 },
}

impl From<Source> for SourceList {
    fn from(source: Source) -> Self {
        Self { members: [Member::Open(Box::new(source))].into() }
    }
}

impl SourceList {
    /// Lists the files at and below `paths`, and fails if one cannot be opened or has the name of an unsupported format.
    /// `-` is standard input.
    pub fn open(paths: &[PathBuf]) -> Result<Self> {
        if let [path] = paths
            && (path == Path::new("-") || !path.is_dir())
        {
            return Source::open(path).map(Self::from);
        }
        let mut members = BTreeMap::new();
        for path in paths {
            if path == Path::new("-") {
                return Err(FormatError::InvalidArgument(
                    "standard input (-) cannot be combined with other paths".to_owned(),
                ));
            }
            for path in if path.is_dir() { list_data_files(path)? } else { vec![path.clone()] } {
                // `./b` and `b` are one file, which follows `a`.
                let absolute_path = std::path::absolute(&path).map_err(|error| convert_path_error(&path, error))?;
                if let Entry::Vacant(entry) = members.entry(absolute_path) {
                    entry.insert(check_member(path)?);
                }
            }
        }
        Ok(Self { members: members.into_values().flatten().collect() })
    }

    /// Applies [`Source::with_end_check`] to each stream.
    pub fn with_end_check(self, is_complete: impl FnOnce() -> bool + Clone + Send + 'static) -> Self {
        let add_check = |member| match member {
            Member::Open(source) => Member::Open(Box::new(source.with_end_check(is_complete.clone()))),
            file => file,
        };
        Self { members: self.members.into_iter().map(add_check).collect() }
    }

    pub fn has_several_sources(&self) -> bool {
        self.members.len() > 1
    }
}

fn convert_path_error(path: &Path, error: std::io::Error) -> FormatError {
    convert_read_error(&path.display().to_string(), error)
}

fn refuse_path(path: &Path, message: impl Into<String>) -> FormatError {
    FormatError::InvalidFile { file_name: path.display().to_string(), message: message.into() }
}

/// Returns `None` for an empty text file, which Spark writes for a part without rows.
fn check_member(path: PathBuf) -> Result<Option<Member>> {
    let format = infer_format(&path.to_string_lossy()).map_err(|message| refuse_path(&path, message))?;
    let metadata = path.metadata().map_err(|error| convert_path_error(&path, error))?;
    if !metadata.is_file() {
        return Ok(Some(Member::Open(Box::new(Source::open(&path)?))));
    }
    File::open(&path).map_err(|error| convert_path_error(&path, error))?;
    let length = metadata.len();
    Ok(may_have_rows(format, length).then_some(Member::RegularFile { path, length }))
}

fn may_have_rows(format: Option<FileFormat>, length: u64) -> bool {
    length > 0 || format == Some(FileFormat::Parquet)
}

/// Returns those of `files` that [`SourceList::open`] would read, in its order, if they were all files below `directory`.
/// `describe` returns the relative path and the length of one.
pub fn select_data_files<T>(directory: &str, mut files: Vec<T>, describe: fn(&T) -> (&str, u64)) -> Result<Vec<T>> {
    files.sort_by(|left, right| Path::new(describe(left).0).cmp(Path::new(describe(right).0)));
    let (mut data_files, mut has_file) = (Vec::new(), false);
    'files: for file in files {
        let ((name, length), mut path) = (describe(&file), PathBuf::from(directory));
        for component in name.split('/') {
            path.push(component);
            if TRANSACTION_LOG_NAMES.contains(&component) {
                return Err(refuse_path(&path, TRANSACTION_LOG_MESSAGE));
            } else if is_marker(component.as_ref()) {
                continue 'files;
            }
        }
        let format = infer_format(name).map_err(|message| refuse_path(&path, message))?;
        data_files.extend(may_have_rows(format, length).then_some(file));
        has_file = true;
    }
    has_file.then_some(data_files).ok_or_else(|| refuse_path(directory.as_ref(), NO_FILES_MESSAGE))
}

/// As in Hadoop and Spark: `_SUCCESS`, `_temporary` and `.part-0.crc` have no rows, but `_day=1` has.
fn is_marker(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    name.starts_with('.') || name.starts_with('_') && !name.contains('=') || name.ends_with("_$folder$")
}

fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let mut entries = WalkDir::new(directory).min_depth(1).follow_links(true).into_iter();
    while let Some(entry) = entries.next() {
        let entry = match entry {
            Ok(entry) => entry,
            // The lock file of an editor is a link without a target.
            Err(error) if error.depth() > 0 && error.path().and_then(Path::file_name).is_some_and(is_marker) => {
                continue;
            }
            Err(error) => return Err(refuse_path(directory, error.to_string())),
        };
        let (name, file_type) = (entry.file_name().to_string_lossy(), entry.file_type());
        if TRANSACTION_LOG_NAMES.contains(&&*name) {
            return Err(refuse_path(entry.path(), TRANSACTION_LOG_MESSAGE));
        } else if is_marker(entry.file_name()) {
            if file_type.is_dir() {
                entries.skip_current_dir();
            } else if name.starts_with('_') && matches!(infer_format(&name), Ok(Some(_))) {
                tracing::warn!("{} is skipped, because its name starts with _", entry.path().display());
            }
        } else if file_type.is_file() {
            paths.push(entry.into_path());
        } else if !file_type.is_dir() {
            return Err(refuse_path(entry.path(), "this is not a regular file"));
        }
    }
    if paths.is_empty() {
        return Err(refuse_path(directory, NO_FILES_MESSAGE));
    }
    Ok(paths)
}
