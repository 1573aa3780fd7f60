//! File system operations and errors that the log, the store and the data directory share.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Whether `error` means that stored data is damaged, as opposed to a failure of the device or the system.
pub fn is_corruption(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

pub(crate) fn report_corruption(description: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, description)
}

pub(crate) trait IoContext<T> {
    /// Adds the failed `action` and its `path` to the message, and keeps the error kind.
    fn add_context(self, action: &str, path: &Path) -> io::Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, action: &str, path: &Path) -> io::Result<T> {
        self.map_err(|error| io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display())))
    }
}

/// Makes the creation, renaming and removal of entries in `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).add_context("sync", directory)
}

/// Creates `directory` and its missing ancestors durably.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&directory).add_context("create", &directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}
