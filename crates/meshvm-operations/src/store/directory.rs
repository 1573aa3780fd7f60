//! What `object_store` does not do for `file://`: it follows symbolic links anywhere, and hides its temporary files.

use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use meshvm_formats::DirectoryListing;
use meshvm_protocol::{ErrorKind, StorageUrl};
use walkdir::WalkDir;

use crate::error::{Error, Result};

fn get_local_path(url: &StorageUrl) -> PathBuf {
    Path::new("/").join(url.get_path())
}

pub(super) fn convert_path(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| Error::permanent(format!("the file name {path:?} is not UTF-8, so it has no URL")))
}

/// Fails unless `location` exists, and the part of each of `urls` that exists is within it.
pub(super) fn check_links(location: &StorageUrl, urls: &[StorageUrl]) -> Result<()> {
    let root = get_local_path(location).canonicalize().map_err(|cause| {
        Error::permanent(format!("cannot open the location {location}, which every node must mount: {cause}"))
    })?;
    for url in urls {
        let path = get_local_path(url);
        let mut targets = path.ancestors().map(Path::canonicalize);
        let target = targets
            .find(|target| !matches!(target.as_ref().map_err(std::io::Error::kind), Err(NotFound | NotADirectory)));
        let target = target
            .expect("the root exists")
            .map_err(|cause| Error::permanent(format!("cannot open {url}: {cause}")))?;
        if !target.starts_with(&root) {
            return Err(Error::permanent(format!("{url} leaves the location {location} by a symbolic link")));
        }
    }
    Ok(())
}

/// Returns `None` unless `url` is a directory. The listing of `LocalFileSystem` would silently omit broken links, pipes and
/// names such as `invoice#12`.
pub(super) fn list_input_files(location: &StorageUrl, url: &StorageUrl) -> Result<Option<DirectoryListing<()>>> {
    let directory = get_local_path(url);
    let check_link = |path: &Path| {
        let name = path.strip_prefix(&directory).expect("an entry is below its root");
        check_links(location, &[url.join(convert_path(name)?).map_err(Error::permanent)?])
    };
    check_links(location, std::slice::from_ref(url))?;
    directory.is_dir().then(|| DirectoryListing::read_directory(&directory, check_link)).transpose()
}

/// `LocalFileSystem` writes `NAME#NUMBER`, and then renames it.
pub(super) fn remove_partial_files(url: &StorageUrl, is_own_name: fn(&str) -> bool) -> Result<()> {
    let is_partial = |name: &str| {
        name.split_once('#').is_some_and(|(name, suffix)| is_own_name(name) && suffix.parse::<u32>().is_ok())
    };
    let remove_if_partial = |entry: walkdir::DirEntry| match entry.file_name().to_str().is_some_and(is_partial) {
        true if entry.file_type().is_file() => std::fs::remove_file(entry.path()),
        _ => Ok(()),
    };
    let outcomes = WalkDir::new(get_local_path(url)).into_iter().map(|entry| remove_if_partial(entry?));
    match outcomes.filter_map(Result::err).find(|cause| cause.kind() != NotFound) {
        Some(cause) => Err(Error::new(ErrorKind::Storage, format!("cannot delete files in {url}: {cause}"))),
        None => Ok(()),
    }
}
