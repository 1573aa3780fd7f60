//! Memory that an upload keeps for as long as it waits. The kernel can write it out, so it needs no quota.

use std::io;
use std::path::Path;

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;

/// A few bytes of an upload can ask for a large window, and the node needs the rest of the disk for its log.
const FREE_SPACE_DIVISOR: u64 = 8;

fn check_free_space(length: u64, free_bytes: u64) -> io::Result<()> {
    if length > free_bytes / FREE_SPACE_DIVISOR {
        let message =
            format!("a temporary file of {length} bytes is too large for the {free_bytes} bytes that are free");
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}

/// Maps a new unnamed file of `length` bytes in `directory`.
#[allow(unsafe_code)]
pub fn map_spool_file(directory: &Path, length: usize) -> io::Result<MmapMut> {
    let file = tempfile::tempfile_in(directory)?;
    let status = fstatvfs(&file)?;
    check_free_space(length as u64, status.f_bavail * status.f_frsize)?;
    // On a full disk, a write to a hole would raise SIGBUS.
    match fallocate(&file, FallocateFlags::empty(), 0, length as u64) {
        Err(Errno::OPNOTSUPP) => file.set_len(length as u64)?,
        outcome => outcome?,
    }
    // SAFETY: The file has no name, so nothing else changes or truncates it.
    unsafe { MmapMut::map_mut(&file) }
}

#[test]
fn mapping_leaves_most_of_the_free_space() {
    assert!(check_free_space(128 << 20, 1 << 30).is_ok());
    assert_eq!(check_free_space(128 << 20, 500 << 20).unwrap_err().kind(), io::ErrorKind::StorageFull);
}
