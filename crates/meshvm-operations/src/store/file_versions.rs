//! Detects that a file of a `file://` location has changed, or has been replaced by one of equal size and modification time.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use super::ObjectInfo;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct FileState {
    byte_count: u64,
    /// In microseconds, as in the listing of `object_store`.
    modification_time: String,
    pub file_id: FileId,
}

/// Changes with every write and replacement. Only one node can compare it, because each may have its own copy of a location.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FileId {
    /// Seconds and nanoseconds.
    change_time: (i64, i64),
    /// `None` on a file system without creation times, such as one of FUSE, whose inode numbers may be unstable.
    inode: Option<u64>,
}

impl FileState {
    pub(super) fn read(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self {
            byte_count: metadata.len(),
            modification_time: (i128::from(metadata.mtime()) * 1_000_000 + i128::from(metadata.mtime_nsec() / 1000))
                .to_string(),
            file_id: FileId {
                change_time: (metadata.ctime(), metadata.ctime_nsec()),
                inode: metadata.created().ok().map(|_| metadata.ino()),
            },
        })
    }

    pub(super) fn describe(&self, name: &str) -> ObjectInfo {
        ObjectInfo { name: name.to_owned(), byte_count: self.byte_count, version: self.modification_time.clone() }
    }
}
