//! The files of a `file://` location. `object_store` only lists them: it would follow symbolic links anywhere.
//!
//! Each access resolves the links of its path, checks that the result is within the location, and then opens that one
//! component at a time without following a link. So a link that is replaced in between fails the access.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use meshvm_formats::{DirectoryFile, LocalAccess, LocalTree};
use meshvm_protocol::{ErrorKind, StorageUrl};
use rustix::fs::{AtFlags, Mode, OFlags, fstat, fsync, mkdirat, openat, renameat, unlinkat};
use rustix::io::Errno;
use walkdir::WalkDir;

use crate::error::{Error, Result};

const DIRECTORY_FLAGS: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// Returns the mode for a new directory in `parent`, to which the umask applies. Only the owner has access, unless the
/// set-group-ID bit marks `parent` as shared by its group.
fn choose_directory_mode(parent: &OwnedFd) -> io::Result<Mode> {
    let is_shared = Mode::from_raw_mode(fstat(parent)?.st_mode).contains(Mode::SGID);
    Ok(if is_shared { Mode::RWXU | Mode::RWXG } else { Mode::RWXU })
}

fn get_local_path(url: &StorageUrl) -> PathBuf {
    Path::new("/").join(url.get_path())
}

pub(super) fn convert_path(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| Error::permanent(format!("the file name {path:?} is not UTF-8, so it has no URL")))
}

pub(super) fn convert_file_error(verb: &str, url: &StorageUrl, cause: io::Error) -> Error {
    Error::new(ErrorKind::Storage, format!("cannot {verb} {url}: {cause}"))
}

/// A write creates `NAME#NUMBER`, and then renames it. Returns that `NAME`.
fn parse_partial_name(name: &str) -> Option<&str> {
    name.split_once('#').filter(|(_, suffix)| suffix.parse::<u32>().is_ok()).map(|(name, _)| name)
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), NotFound | NotADirectory)
}

fn sync_directory(directory: &OwnedFd) -> io::Result<()> {
    Ok(fsync(openat(directory, ".", DIRECTORY_FLAGS, Mode::empty())?)?)
}

/// Its methods block.
pub(super) struct LocalLocation {
    url: StorageUrl,
    /// Without symbolic links.
    pub root: PathBuf,
}

impl LocalLocation {
    pub(super) fn open(url: &StorageUrl) -> Result<Self> {
        let root = get_local_path(url).canonicalize().map_err(|cause| {
            Error::permanent(format!("cannot open the location {url}, which every node must mount: {cause}"))
        })?;
        Ok(Self { url: url.clone(), root })
    }

    /// Returns the path of `url` without the symbolic links of its existing part, or fails if that is outside the location.
    pub(super) fn resolve_url(&self, url: &StorageUrl) -> Result<PathBuf> {
        let path = get_local_path(url);
        let mut targets = path.ancestors().map(|ancestor| (ancestor, ancestor.canonicalize()));
        let (ancestor, target) =
            targets.find(|(_, target)| !target.as_ref().is_err_and(is_absent)).expect("the root exists");
        let mut target = target.map_err(|cause| Error::permanent(format!("cannot open {url}: {cause}")))?;
        if !target.starts_with(&self.root) {
            return Err(Error::permanent(format!("{url} leaves the location {} by a symbolic link", self.url)));
        }
        target.extend(path.strip_prefix(ancestor).expect("a path is below its ancestor"));
        Ok(target)
    }

    /// The same without following a link in the last component, which a write or deletion replaces.
    fn resolve_entry(&self, url: &StorageUrl) -> Result<PathBuf> {
        let (target, path) = (self.resolve_url(url)?, get_local_path(url));
        match path.parent().zip(path.file_name()).filter(|_| *url != self.url) {
            Some((parent, name)) => Ok(self.resolve_url(&self.convert_to_url(parent)?)?.join(name)),
            None => Ok(target),
        }
    }

    fn convert_to_url(&self, path: &Path) -> Result<StorageUrl> {
        let name = path.strip_prefix(get_local_path(&self.url)).or_else(|_| path.strip_prefix(&self.root));
        self.url.join(convert_path(name.map_err(Error::permanent)?)?).map_err(Error::permanent)
    }

    /// Returns the directory and the last component of the resolved `path`.
    fn open_parent<'a>(&self, path: &'a Path, creates_directories: bool) -> io::Result<(OwnedFd, &'a OsStr)> {
        let (parent, flags) = (path.parent().unwrap_or(path), DIRECTORY_FLAGS | OFlags::PATH);
        // The location may be one file.
        let anchor = if parent.starts_with(&self.root) { &self.root } else { parent };
        let mut directory = rustix::fs::open(anchor, flags, Mode::empty())?;
        for name in parent.strip_prefix(anchor).expect("the anchor is a prefix") {
            directory = match openat(&directory, name, flags, Mode::empty()) {
                Err(Errno::NOENT) if creates_directories => {
                    mkdirat(&directory, name, choose_directory_mode(&directory)?)
                        .or_else(|error| (error == Errno::EXIST).then_some(()).ok_or(error))?;
                    sync_directory(&directory)?;
                    openat(&directory, name, flags, Mode::empty())?
                }
                outcome => outcome?,
            };
        }
        Ok((directory, path.file_name().unwrap_or(".".as_ref())))
    }

    /// Returns `None` unless the resolved `path` is a regular file.
    pub(super) fn open_resolved_file(&self, path: &Path) -> io::Result<Option<File>> {
        let open_file = || {
            let (directory, name) = self.open_parent(path, false)?;
            // The opening of a pipe would wait for its writer.
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let file = File::from(openat(directory, name, flags, Mode::empty())?);
            io::Result::Ok(file.metadata()?.is_file().then_some(file))
        };
        open_file().or_else(|error| if is_absent(&error) { Ok(None) } else { Err(error) })
    }

    pub(super) fn find_file(&self, url: &StorageUrl) -> Result<Option<File>> {
        if url.get_path().rsplit('/').next().and_then(parse_partial_name).is_some() {
            return Err(Error::permanent(format!("cannot read {url}: it has the name of an unfinished write")));
        }
        self.open_resolved_file(&self.resolve_url(url)?).map_err(|cause| convert_file_error("read", url, cause))
    }

    pub(super) fn write_file(&self, url: &StorageUrl, content: &[u8]) -> Result<()> {
        self.write_resolved_file(&self.resolve_entry(url)?, content)
            .map_err(|cause| convert_file_error("write", url, cause))
    }

    pub(super) fn write_resolved_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        let (directory, name) = self.open_parent(path, true)?;
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mode = choose_directory_mode(&directory)? - (Mode::XUSR | Mode::XGRP);
        let mut attempts = (1_u32..).map(|number| format!("{}#{number}", name.display())).map(|partial_name| {
            openat(&directory, &partial_name, flags, mode).map(|file| (File::from(file), partial_name))
        });
        let (mut file, partial_name) =
            attempts.find(|attempt| !matches!(attempt, Err(Errno::EXIST))).expect("the range has no end")?;
        let outcome = file.write_all(content).and_then(|()| file.sync_all());
        drop(file);
        outcome
            .and_then(|()| Ok(renameat(&directory, &partial_name, &directory, name)?))
            .inspect_err(|_| _ = unlinkat(&directory, &partial_name, AtFlags::empty()))?;
        sync_directory(&directory)
    }

    /// Tries each of `urls`, syncs their directories, and returns the first error. A file that does not exist is no error.
    pub(super) fn delete_files(&self, urls: &[StorageUrl]) -> Result<()> {
        let mut last_deletions = BTreeMap::new();
        let outcomes = Vec::from_iter(urls.iter().map(|url| {
            let path = self.resolve_entry(url)?;
            self.delete_resolved_file(&path).map_err(|cause| convert_file_error("delete", url, cause))?;
            last_deletions.insert(path.parent().map(Path::to_owned), (url, path));
            Ok(())
        }));
        for (url, path) in last_deletions.into_values() {
            match self.open_parent(&path, false).and_then(|(parent, _)| sync_directory(&parent)) {
                Err(cause) if !is_absent(&cause) => return Err(convert_file_error("delete", url, cause)),
                _ => {}
            }
        }
        outcomes.into_iter().collect()
    }

    pub(super) fn delete_resolved_file(&self, path: &Path) -> io::Result<()> {
        let outcome =
            self.open_parent(path, false).and_then(|(parent, name)| Ok(unlinkat(parent, name, AtFlags::empty())?));
        outcome.or_else(|error| if is_absent(&error) { Ok(()) } else { Err(error) })
    }

    pub(super) fn remove_partial_files(&self, url: &StorageUrl, is_own_name: impl Fn(&str) -> bool) -> Result<()> {
        let root = self.resolve_url(url)?;
        let is_partial = |path: &Path| {
            path.strip_prefix(&root).ok().and_then(Path::to_str).and_then(parse_partial_name).is_some_and(&is_own_name)
        };
        let remove_if_partial = |entry: walkdir::DirEntry| match is_partial(entry.path()) {
            true if entry.file_type().is_file() => self.delete_resolved_file(entry.path()),
            _ => Ok(()),
        };
        let outcomes = WalkDir::new(&root).into_iter().map(|entry| remove_if_partial(entry?));
        let cause = outcomes.filter_map(Result::err).find(|cause| cause.kind() != NotFound);
        cause.map_or(Ok(()), |cause| Err(convert_file_error("delete files in", url, cause)))
    }
}

impl LocalAccess for LocalLocation {
    type Error = Error;

    fn allows_directory(&self, directory: &Path) -> bool {
        self.convert_to_url(directory).is_ok()
    }

    fn check_links(&self, path: &Path) -> Result<()> {
        self.resolve_url(&self.convert_to_url(path)?).map(drop)
    }

    fn open_file(&self, path: &Path) -> Result<File> {
        let url = self.convert_to_url(path)?;
        self.find_file(&url)?.ok_or_else(|| convert_file_error("read", &url, NotFound.into()))
    }
}

/// Returns the data files and the warnings of `url`, or one file with the empty path unless that is a directory. The listing
/// of `LocalFileSystem` would silently omit broken links, pipes and names such as `invoice#12`.
pub(super) fn list_input_files(
    location: &StorageUrl,
    url: &StorageUrl,
) -> Result<(Vec<DirectoryFile<()>>, Vec<String>)> {
    let (tree, path) = (LocalTree(LocalLocation::open(location)?), get_local_path(url));
    tree.0.resolve_url(url)?;
    if !path.is_dir() {
        tree.check_named_files(&[path])?;
        return Ok((vec![DirectoryFile { path: PathBuf::new(), length: 0, checksum: None, handle: () }], Vec::new()));
    }
    let mut listing = tree.read_directory(&path)?;
    let warnings = std::mem::take(&mut listing.warnings);
    Ok((listing.into_data_files()?, warnings))
}
