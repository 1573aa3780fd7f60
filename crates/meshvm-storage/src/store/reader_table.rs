//! Keeps LMDB's table of readers off the disk.
//!
//! LMDB writes that table through a map of `lock.mdb`, which raises `SIGBUS` when a copy-on-write file system is full.
//! Only one process uses a store, so while LMDB opens that name, it is a symbolic link to an anonymous memory file.

use std::path::Path;
use std::{fs, io};

const LOCK_FILE: &str = "lock.mdb";

/// Calls `open_environment`, which opens the store in `directory`.
pub(super) fn open_with_table_in_memory<T>(
    directory: &Path,
    open_environment: impl FnOnce() -> heed::Result<T>,
) -> heed::Result<T> {
    let path = directory.join(LOCK_FILE);
    if path.symlink_metadata().is_ok() {
        fs::remove_file(&path)?;
    }
    let _memory_file = link_memory_file(&path)?;
    let environment = open_environment();
    let removal = fs::remove_file(&path);
    environment.and_then(|environment| Ok(removal.map(|()| environment)?))
}

/// Returns `None` if the system has no path for a file descriptor. LMDB then creates an ordinary file.
#[cfg(target_os = "linux")]
fn link_memory_file(path: &Path) -> io::Result<Option<fs::File>> {
    use std::os::fd::AsRawFd;

    let file = fs::File::from(rustix::fs::memfd_create(LOCK_FILE, rustix::fs::MemfdFlags::CLOEXEC)?);
    let target = Path::new("/proc/self/fd").join(file.as_raw_fd().to_string());
    target.exists().then(|| std::os::unix::fs::symlink(target, path).map(|()| file)).transpose()
}

#[cfg(not(target_os = "linux"))]
fn link_memory_file(_: &Path) -> io::Result<Option<fs::File>> {
    Ok(None)
}
