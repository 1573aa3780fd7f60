//! File system operations and errors that the log, the store and the data directory share.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

const GROUP_AND_OTHER_PERMISSIONS: u32 = 0o077;

/// Proof that stored bytes differ from those that were written.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Corruption(String);

/// Whether `error` proves that stored data is damaged, as opposed to a failure of the device, the system or the program.
pub fn is_corruption(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Corruption>())
}

pub(crate) fn report_corruption(description: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Corruption(description))
}

pub(crate) trait IoContext<T> {
    /// Adds the failed `action` and its `path` to the message, and keeps the error kind.
    fn add_context(self, action: &str, path: &Path) -> io::Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, action: &str, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let message = format!("cannot {action} {}: {error}", path.display());
            if is_corruption(&error) { report_corruption(message) } else { io::Error::new(error.kind(), message) }
        })
    }
}

/// Makes the creation, renaming and removal of entries in `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).add_context("sync", directory)
}

/// Replaces the file `name` atomically and durably.
pub fn replace_file(directory: &Path, name: &str, content: &str) -> io::Result<()> {
    let path = directory.join(name);
    let temporary_path = path.with_extension("tmp");
    let write_file = || {
        let mut file = build_write_options().truncate(true).open(&temporary_path)?;
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)
    };
    write_file().add_context("write", &path)?;
    sync_directory(directory)
}

pub(crate) fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}

/// Creates `directory` and its missing ancestors durably, for their owner only.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory).add_context("create", &directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Returns options that open a file for writing, and create it for its owner only.
pub(crate) fn build_write_options() -> OpenOptions {
    let mut options = File::options();
    options.write(true).create(true).truncate(false).mode(0o600);
    options
}

/// Removes the permissions of the group and of other users from `path`. Only the owner can, so a path of another user
/// keeps them, as does a directory with the sticky bit, which is shared by design.
pub(crate) fn restrict_to_owner(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path).add_context("inspect", path)?.mode();
    if mode & GROUP_AND_OTHER_PERMISSIONS == 0 || mode & 0o1000 != 0 {
        return Ok(());
    }
    let result = fs::set_permissions(path, Permissions::from_mode(mode & !GROUP_AND_OTHER_PERMISSIONS));
    match result.add_context("restrict the permissions of", path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => tracing::warn!("{error}"),
        result => result?,
    }
    Ok(())
}

#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn disable_read_ahead(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
}

/// Starts reading `length` bytes at `offset` into the page cache, and does not wait for them.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn request_read_ahead(file: &File, offset: u64, length: u64) {
    #[cfg(target_os = "linux")]
    if let Some(length) = std::num::NonZeroU64::new(length) {
        let _ = rustix::fs::fadvise(file, offset, Some(length), rustix::fs::Advice::WillNeed);
    }
}

/// Fills `content`, which is empty and has the capacity `length`, from `offset` as far as the page cache has the bytes.
/// Returns whether it has all of them.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn read_if_cached(file: &File, offset: u64, length: usize, content: &mut Vec<u8>) -> bool {
    #[cfg(target_os = "linux")]
    {
        content.resize(length, 0);
        let buffers = &mut [io::IoSliceMut::new(content)];
        let result = rustix::io::preadv2(file, buffers, offset, rustix::io::ReadWriteFlags::NOWAIT);
        content.truncate(result.unwrap_or(0));
    }
    content.len() == length
}

/// Whether the byte at `offset` can be read without waiting for the disk. Also true if the system cannot tell.
#[cfg(target_os = "linux")]
pub(crate) fn is_cached(file: &File, offset: u64) -> bool {
    let flags = rustix::io::ReadWriteFlags::NOWAIT;
    rustix::io::preadv2(file, &mut [io::IoSliceMut::new(&mut [0])], offset, flags) != Err(rustix::io::Errno::AGAIN)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_cached(_: &File, _: u64) -> bool {
    true
}
