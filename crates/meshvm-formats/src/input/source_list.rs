//! The files and directories of one import or run.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

use super::directories::{convert_path_error, get_parent, may_have_rows};
use super::export_manifest::verify_checksum;
use super::local_files::{LocalAccess, LocalTree, UnrestrictedAccess};
use super::{Content, Source};
use crate::{FormatError, Result};

/// Sources in the order of their paths. A regular file is opened only when it is read.
pub struct SourceList {
    pub(super) members: VecDeque<Member>,
    /// About the listings of its directories.
    pub(super) warnings: Vec<String>,
}

pub(super) enum Member {
    Open(Box<Source>),
    RegularFile { path: PathBuf, length: u64 },
}

impl From<Source> for SourceList {
    fn from(source: Source) -> Self {
        Self { members: [Member::Open(Box::new(source))].into(), warnings: Vec::new() }
    }
}

impl SourceList {
    /// Lists the files at and below `paths`, and fails if one cannot be opened or has the name of an unsupported format.
    /// `-` is standard input.
    pub fn open(paths: &[PathBuf]) -> Result<Self> {
        let mut named_files = BTreeMap::<_, Vec<_>>::new();
        for path in paths.iter().filter(|path| *path != Path::new("-") && path.is_file()) {
            named_files.entry(get_parent(path)).or_default().push(path.clone());
        }
        named_files.values().try_for_each(|paths| LocalTree(UnrestrictedAccess).check_named_files(paths))?;
        if let [path] = paths
            && (path == Path::new("-") || !path.is_dir())
        {
            return Source::open(path).map(Self::from);
        }
        let (mut members, mut warnings) = (BTreeMap::new(), Vec::new());
        for path in paths {
            if path == Path::new("-") {
                return Err(FormatError::InvalidArgument(
                    "standard input (-) cannot be combined with other paths".to_owned(),
                ));
            }
            for path in if path.is_dir() { list_data_files(path, &mut warnings)? } else { vec![path.clone()] } {
                // `./b` and `b` are one file, which follows `a`.
                let absolute_path = std::path::absolute(&path).map_err(|error| convert_path_error(&path, error))?;
                if let Entry::Vacant(entry) = members.entry(absolute_path) {
                    entry.insert(check_member(path)?);
                }
            }
        }
        Ok(Self { members: members.into_values().flatten().collect(), warnings })
    }

    /// Applies [`Source::with_end_check`] to each stream.
    pub fn with_end_check(self, is_complete: impl FnOnce() -> bool + Clone + Send + 'static) -> Self {
        let add_check = |member| match member {
            Member::Open(source) => Member::Open(Box::new(source.with_end_check(is_complete.clone()))),
            file => file,
        };
        Self { members: self.members.into_iter().map(add_check).collect(), ..self }
    }

    /// Returns the size of all sources, or `None` unless all are regular files.
    pub fn measure_files(&self) -> Option<u64> {
        let measure_member = |member: &Member| match member {
            Member::Open(source) if let Content::File(_, length) = source.content => Some(length),
            Member::Open(_) => None,
            Member::RegularFile { length, .. } => Some(*length),
        };
        self.members.iter().map(measure_member).sum()
    }

    /// Returns the paths with which [`Self::open`] reads the same files again, unless a source is already open.
    pub fn list_paths(&self) -> Option<Vec<PathBuf>> {
        let get_path = |member: &Member| match member {
            Member::Open(_) => None,
            Member::RegularFile { path, .. } => Some(path.clone()),
        };
        self.members.iter().map(get_path).collect()
    }

    pub fn has_several_sources(&self) -> bool {
        self.members.len() > 1
    }
}

/// Returns `None` for a file without rows.
fn check_member(path: PathBuf) -> Result<Option<Member>> {
    let metadata = path.metadata().map_err(|error| convert_path_error(&path, error))?;
    let (length, may_have_rows) = (metadata.len(), may_have_rows(&path, metadata.len())?);
    if !metadata.is_file() {
        return Ok(Some(Member::Open(Box::new(Source::open(&path)?))));
    }
    UnrestrictedAccess.open_file(&path)?;
    Ok(may_have_rows.then_some(Member::RegularFile { path, length }))
}

fn list_data_files(directory: &Path, warnings: &mut Vec<String>) -> Result<Vec<PathBuf>> {
    let listing = LocalTree(UnrestrictedAccess).read_directory(directory)?;
    listing.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    warnings.extend_from_slice(&listing.warnings);
    let mut paths = Vec::new();
    for file in listing.into_data_files()? {
        let path = directory.join(file.path);
        if let Some(checksum) = file.checksum {
            verify_checksum(&path, &UnrestrictedAccess.open_file(&path)?, checksum)?;
        }
        paths.push(path);
    }
    Ok(paths)
}
