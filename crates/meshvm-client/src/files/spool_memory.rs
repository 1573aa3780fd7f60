//! Memory that an upload keeps for as long as it waits. The kernel can write it out, so it needs no quota.

use std::io;
use std::path::Path;

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

/// Maps a new unnamed file of `length` bytes in `directory`.
#[allow(unsafe_code)]
pub(crate) fn map_spool_file(directory: &Path, length: usize) -> io::Result<MmapMut> {
    let file = tempfile::tempfile_in(directory)?;
    // On a full disk, a write to a hole would raise SIGBUS.
    match fallocate(&file, FallocateFlags::empty(), 0, length as u64) {
        Err(Errno::OPNOTSUPP) => file.set_len(length as u64)?,
        outcome => outcome?,
    }
    // SAFETY: The file has no name, so nothing else changes or truncates it.
    unsafe { MmapMut::map_mut(&file) }
}
