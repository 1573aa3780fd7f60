//! Checks that keep optional work from taking the disk space that the log needs.

use std::io;
use std::path::Path;

/// A copy of the store fails rather than leave less than this, or than a tenth of the file system.
const COPY_RESERVE: Reserve = Reserve { bytes_max: 2 << 30, divisor: 10 };
/// A merge needs little space at a time, and is what frees that of deleted records. It leaves two log segments.
const MERGE_RESERVE: Reserve = Reserve { bytes_max: 2 * crate::SEGMENT_BYTES, divisor: 20 };

struct Reserve {
    bytes_max: u64,
    divisor: u64,
}

/// Fails with `StorageFull` unless `action` may write `byte_count` to the file system of `directory`.
pub(crate) fn check_copy_space(action: &str, directory: &Path, byte_count: u64) -> io::Result<()> {
    check_space(action, directory, byte_count, COPY_RESERVE)
}

/// Fails with `StorageFull` unless a merge of the record files in `directory` may take another step.
pub fn check_merge_space(directory: &Path) -> io::Result<()> {
    check_space("a merge", directory, 0, MERGE_RESERVE)
}

fn check_space(action: &str, directory: &Path, byte_count: u64, reserve: Reserve) -> io::Result<()> {
    let statistics = rustix::fs::statvfs(directory)?;
    let [available_bytes, total_bytes] =
        [statistics.f_bavail, statistics.f_blocks].map(|count| count.saturating_mul(statistics.f_frsize));
    let required_bytes = byte_count + reserve.bytes_max.min(total_bytes / reserve.divisor);
    if available_bytes < required_bytes {
        let message = format!(
            "{action} of {} needs {required_bytes} bytes of free disk space, but {available_bytes} are available",
            directory.display()
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}
