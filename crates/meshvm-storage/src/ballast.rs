//! A file that holds some disk space back, so that a node can start and delete after another program has filled its disk.

use std::io;
use std::path::Path;

use meshvm_protocol::SpaceUse;
use rustix::fs::{FallocateFlags, fallocate};

use crate::files::{IoContext, build_write_options, remove_file_if_present};
use crate::free_space::measure_disk_space;

pub(crate) const BALLAST_FILE: &str = "ballast";
const BALLAST_BYTES: u64 = 4 << 20;

/// Deletes the ballast of the data directory `directory` if less than its size is free.
pub(crate) fn release_ballast(directory: &Path) -> io::Result<()> {
    if measure_disk_space(directory)?.free_bytes < BALLAST_BYTES {
        remove_file_if_present(&directory.join(BALLAST_FILE))?;
    }
    Ok(())
}

/// Like `release_ballast`, and creates it if that leaves the reserve.
pub fn adjust_ballast(directory: &Path) -> io::Result<()> {
    release_ballast(directory)?;
    let path = directory.join(BALLAST_FILE);
    if measure_disk_space(directory)?.has_room(SpaceUse::NewData, BALLAST_BYTES)
        && !path.metadata().is_ok_and(|file| file.len() == BALLAST_BYTES)
    {
        let file = build_write_options().open(&path).add_context("create", &path)?;
        // Some file systems do not support this.
        let _ = fallocate(&file, FallocateFlags::empty(), 0, BALLAST_BYTES);
    }
    Ok(())
}
