//! Checks that keep optional work from taking the disk space that the log needs.

use std::io;
use std::path::Path;

use meshvm_protocol::{DiskSpace, SpaceUse};

use crate::files::IoContext;

/// Measures the file system of `directory`.
pub fn measure_disk_space(directory: &Path) -> io::Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(directory).map_err(io::Error::from).add_context("inspect", directory)?;
    // Some network file systems report no sizes.
    if statistics.f_blocks == 0 {
        return Ok(DiskSpace::new(u64::MAX, u64::MAX));
    }
    let [free_bytes, total_bytes] =
        [statistics.f_bavail, statistics.f_blocks].map(|count| count.saturating_mul(statistics.f_frsize));
    Ok(DiskSpace::new(free_bytes, total_bytes))
}

/// Fails with `StorageFull` unless `action` may write `byte_count` to the file system of `directory` for `usage`.
pub fn check_space(action: &str, directory: &Path, usage: SpaceUse, byte_count: u64) -> io::Result<()> {
    let space = measure_disk_space(directory)?;
    if !space.has_room(usage, byte_count) {
        let message = format!(
            "{action} of {} needs {} bytes of free disk space, but {} are available",
            directory.display(),
            byte_count.saturating_add(space.get_threshold(usage)),
            space.free_bytes
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}
