//! Gives a path the contents of a complete file, so that a failure leaves the earlier one.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, FallocateFlags, XattrFlags};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

pub(super) const NEW_FILE_MODE: u32 = 0o600;
/// Linux's limit of a list of attribute names, and of one value.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;
/// Starts a file while it is overwritten. No reader of any format accepts it.
const INCOMPLETE_MARKER: &[u8] = b"\0incomplete\n";

pub(super) fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

/// `path` is no symbolic link. `needs_sync` applies to a new path: an earlier file only yields to durable contents.
pub(super) fn replace_file(path: &Path, contents: &mut File, needs_sync: bool) -> io::Result<()> {
    let earlier = match OpenOptions::new().write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        outcome => Some(outcome?),
    };
    let Some(mut earlier) = earlier else {
        contents.set_permissions(Permissions::from_mode(NEW_FILE_MODE))?;
        return rename_contents(path, contents, None, needs_sync);
    };
    // A rename would separate a hard link. It is refused for a mounted file, and for some owners and directories.
    if earlier.metadata()?.nlink() <= 1 {
        match rename_contents(path, contents, Some(&earlier), true) {
            Err(error) if is_refusal(&error) => {}
            outcome => return outcome,
        }
    }
    overwrite_file(&mut earlier, contents)
}

/// `InvalidInput` is the error for an owner that this user namespace does not have.
pub(super) fn is_refusal(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, ResourceBusy, Unsupported};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | ResourceBusy | Unsupported | InvalidInput)
}

fn rename_contents(path: &Path, contents: &mut File, earlier: Option<&File>, needs_sync: bool) -> io::Result<()> {
    // Until the file has a name, not even SIGKILL leaves it behind.
    let prepare_file = |file: &File| {
        earlier.map_or(Ok(()), |earlier| copy_metadata(earlier, file))?;
        if needs_sync { file.sync_all() } else { Ok(()) }
    };
    prepare_file(contents)?;
    let directory = get_directory(path);
    let temporary_path = link_file(contents, directory).or_else(|_| {
        let mut copy = NamedTempFile::new_in(directory)?;
        contents.rewind()?;
        io::copy(contents, copy.as_file_mut())?;
        prepare_file(copy.as_file()).map(|()| copy.into_temp_path())
    })?;
    Ok(temporary_path.persist(path)?)
}

/// Works for a file that was opened with `O_TMPFILE`, as open(2) describes.
fn link_file(file: &File, directory: &Path) -> io::Result<TempPath> {
    let source = format!("/proc/self/fd/{}", file.as_raw_fd());
    let create_link = |path: &Path| Ok(rustix::fs::linkat(CWD, &source, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
    Ok(tempfile::Builder::new().make_in(directory, create_link)?.into_temp_path())
}

/// Copies the owner, the mode and the extended attributes, which include ACLs and SELinux labels.
fn copy_metadata(source: &File, destination: &File) -> io::Result<()> {
    let (expected, actual) = (read_attributes(source)?, read_attributes(destination)?);
    for name in actual.keys().filter(|name| !expected.contains_key(*name)) {
        rustix::fs::fremovexattr(destination, &name[..])?;
    }
    for (name, value) in expected.iter().filter(|(name, value)| actual.get(*name) != Some(value)) {
        rustix::fs::fsetxattr(destination, &name[..], value, XattrFlags::empty())?;
    }
    let metadata = source.metadata()?;
    fchown(destination, Some(metadata.uid()), Some(metadata.gid()))?;
    destination.set_permissions(metadata.permissions())
}

fn read_attributes(file: &File) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (mut names, mut value) = (vec![0; ATTRIBUTE_BYTES_MAX], vec![0; ATTRIBUTE_BYTES_MAX]);
    let names_length = match rustix::fs::flistxattr(file, &mut names[..]) {
        Err(Errno::OPNOTSUPP) => 0,
        outcome => outcome?,
    };
    let read_attribute = |name: &[u8]| {
        let length = rustix::fs::fgetxattr(file, name, &mut value[..])?;
        Ok((name.to_vec(), value[..length].to_vec()))
    };
    names[..names_length].split(|&byte| byte == 0).filter(|name| !name.is_empty()).map(read_attribute).collect()
}

/// Reserves the space before it changes a byte, and writes the first bytes last.
fn overwrite_file(file: &mut File, contents: &mut File) -> io::Result<()> {
    // Waits for another command that writes the file. Not every file system has locks.
    let _ = file.lock();
    let (earlier_length, length) = (file.metadata()?.len(), contents.metadata()?.len());
    if length > 0 {
        match rustix::fs::fallocate(&*file, FallocateFlags::KEEP_SIZE, 0, length) {
            Ok(()) | Err(Errno::OPNOTSUPP) => {}
            // Frees what was allocated.
            Err(error) => return file.set_len(earlier_length).and(Err(error.into())),
        }
    }
    let mut prefix = vec![0; length.min(INCOMPLETE_MARKER.len() as u64) as usize];
    contents.read_exact_at(&mut prefix, 0)?;
    file.write_all_at(&INCOMPLETE_MARKER[..prefix.len()], 0)?;
    file.sync_data()?;
    contents.seek(SeekFrom::Start(prefix.len() as u64))?;
    file.seek(SeekFrom::Start(prefix.len() as u64))?;
    io::copy(contents, file)?;
    file.set_len(length)?;
    file.sync_data()?;
    file.write_all_at(&prefix, 0)?;
    file.sync_data()
}
