//! Sends a transaction's pages to the device in small parts, as LMDB spills them.
//!
//! Otherwise the commit queues hundreds of megabytes at once, and every sync of the log, votes included, waits behind
//! them (journal/decisions/timeouts.md). This makes nothing durable.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

/// A transaction dirties about a megabyte in this time.
const PART_DURATION: Duration = Duration::from_millis(3);

pub(super) struct Writeback {
    /// Not LMDB's descriptor, so an error that it reports is still reported to the commit.
    file: File,
    next_part: Instant,
}

impl Writeback {
    pub(super) fn open(data_path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::open(data_path)?, next_part: Instant::now() + PART_DURATION })
    }

    /// If a part is due, waits until the previous one is written, and starts it.
    pub(super) fn poll(&mut self) {
        if Instant::now() >= self.next_part {
            start_writeback(&self.file);
            self.next_part = Instant::now() + PART_DURATION;
        }
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn start_writeback(file: &File) {
    use std::os::fd::AsRawFd;

    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open. A length of 0 means the whole file.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE)
    };
}

#[cfg(not(target_os = "linux"))]
fn start_writeback(_: &File) {}
