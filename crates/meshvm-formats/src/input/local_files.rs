//! The directories of a file system, for the client and for a `file://` URL.

use std::fs::File;
use std::io::ErrorKind::PermissionDenied;
use std::io::Read;
use std::path::{Component, Path, PathBuf};
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use walkdir::WalkDir;

use super::directories::{
    DirectoryFile, DirectoryListing, FileTree, check_named_files, convert_path_error, is_marker, refuse_path,
};
use crate::FormatError;

/// Restricts the reader of a file system to a part of it.
pub trait LocalAccess {
    type Error: From<FormatError>;

    /// Whether `directory`, which is absolute, may be examined.
    fn allows_directory(&self, directory: &Path) -> bool;

    /// Fails unless the reader may follow the symbolic links of `path`.
    fn check_links(&self, path: &Path) -> Result<(), Self::Error>;

    fn open_file(&self, path: &Path) -> Result<File, Self::Error>;
}

pub(super) struct UnrestrictedAccess;

impl LocalAccess for UnrestrictedAccess {
    type Error = FormatError;

    fn allows_directory(&self, _: &Path) -> bool {
        true
    }

    fn check_links(&self, _: &Path) -> Result<(), FormatError> {
        Ok(())
    }

    fn open_file(&self, path: &Path) -> Result<File, FormatError> {
        File::open(path).map_err(|error| convert_path_error(path, error))
    }
}

/// Its methods block.
pub struct LocalTree<Access>(pub Access);

impl<Access: LocalAccess> FileTree for LocalTree<Access> {
    type Error = Access::Error;

    /// A symbolic link may lead into a table, or out of one.
    fn list_ancestors(&self, directory: &Path) -> Vec<PathBuf> {
        let directory = Path::new(".").join(directory);
        let has_no_parent_component = |path: &PathBuf| !path.components().any(|part| part == Component::ParentDir);
        let (absolute_path, mut ancestors) = (std::path::absolute(&directory).ok(), Vec::new());
        for path in absolute_path.filter(has_no_parent_component).into_iter().chain(directory.canonicalize()) {
            for ancestor in path.ancestors().take_while(|ancestor| self.0.allows_directory(ancestor)) {
                if !ancestors.iter().any(|other| other == ancestor) {
                    ancestors.push(ancestor.to_owned());
                }
            }
        }
        ancestors
    }

    async fn list_files(&self, directory: &Path, count_max: usize) -> Result<Option<Vec<(String, u64)>>, Self::Error> {
        if !directory.is_dir() {
            return Ok(None);
        }
        self.0.check_links(directory)?;
        let entries = match directory.read_dir() {
            Ok(entries) => entries,
            Err(error) if error.kind() == PermissionDenied => return Ok(Some(Vec::new())),
            Err(error) => return Err(convert_path_error(directory, error).into()),
        };
        let mut files = Vec::new();
        for entry in entries.take(count_max) {
            let entry = entry.map_err(|error| convert_path_error(directory, error))?;
            // A temporary file may be gone already.
            let length = entry.path().metadata().map_or(0, |metadata| metadata.len());
            files.push((entry.file_name().to_string_lossy().into_owned(), length));
        }
        Ok(Some(files))
    }

    async fn has_file(&self, path: &Path) -> Result<bool, Self::Error> {
        Ok(path.symlink_metadata().is_ok())
    }

    async fn read_file(&self, path: &Path) -> Result<Vec<u8>, Self::Error> {
        let mut content = Vec::new();
        self.0.open_file(path)?.read_to_end(&mut content).map_err(|error| convert_path_error(path, error))?;
        Ok(content)
    }
}

/// Unlike an executor, it also works within another one.
fn complete_future<T>(future: impl Future<Output = T>) -> T {
    let Poll::Ready(output) = pin!(future).poll(&mut Context::from_waker(Waker::noop())) else {
        unreachable!("no method of a `LocalTree` is ever pending")
    };
    output
}

impl<Access: LocalAccess> LocalTree<Access> {
    /// See [`check_named_files`].
    pub fn check_named_files(&self, paths: &[PathBuf]) -> Result<(), Access::Error> {
        complete_future(check_named_files(self, paths))
    }

    /// Returns a listing whose files are checked.
    pub fn read_directory(&self, directory: &Path) -> Result<DirectoryListing<()>, Access::Error> {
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
            if entry.path_is_symlink() && !is_marker {
                self.0.check_links(path)?;
            }
            let length = if file_type.is_file() {
                match path.metadata() {
                    Ok(metadata) => metadata.len(),
                    // A temporary file may be gone already.
                    Err(_) if is_marker => continue,
                    Err(error) => return Err(convert_path_error(path, error).into()),
                }
            } else if file_type.is_dir() && is_marker {
                entries.skip_current_dir();
                0
            } else if file_type.is_dir() || is_marker {
                continue;
            } else {
                return Err(refuse_path(path, "this is not a regular file").into());
            };
            let path = path.strip_prefix(directory).expect("an entry is below its root").to_owned();
            files.push(DirectoryFile { path, length, checksum: None, handle: () });
        }
        let mut listing = DirectoryListing::select_files(directory, files)?;
        complete_future(listing.check_files(self))?;
        Ok(listing)
    }
}
