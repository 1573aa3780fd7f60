//! Detects that a file of a `file://` location has changed, or has been replaced by one of equal size and modification time.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use twox_hash::XxHash3_64;

use super::ObjectInfo;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct FileState {
    byte_count: u64,
    /// In microseconds, as in the listing of `object_store`.
    modification_time: String,
    /// Equal on the nodes that share one file system, and different on those that have their own copy of the location.
    location_id: String,
    /// Changes with every write and replacement, but is comparable only within one `location_id`.
    pub file_id: String,
}

/// `time` is in nanoseconds. A file system without creation times, such as one of FUSE, may number its inodes anew on each
/// mount.
fn compute_id(metadata: &Metadata, time: i128) -> String {
    let inode = metadata.created().map_or(0, |_| metadata.ino());
    let hash = XxHash3_64::oneshot(&[time.to_le_bytes(), i128::from(inode).to_le_bytes()].concat());
    format!("{:010x}", hash >> 24)
}

impl FileState {
    /// `root` is the path of the location.
    pub(super) fn read(file: &File, root: &Path) -> io::Result<Self> {
        let (metadata, root) = (file.metadata()?, root.metadata()?);
        let creation_time = root.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let change_time = i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
        Ok(Self {
            byte_count: metadata.len(),
            modification_time: (i128::from(metadata.mtime()) * 1_000_000 + i128::from(metadata.mtime_nsec() / 1000))
                .to_string(),
            location_id: compute_id(&root, creation_time.map_or(0, |time| time.as_nanos() as i128)),
            file_id: compute_id(&metadata, change_time),
        })
    }

    /// Without `identifies_file`, the version is only the modification time.
    pub(super) fn describe(&self, name: &str, identifies_file: bool) -> ObjectInfo {
        let Self { byte_count, modification_time, location_id, file_id } = self;
        let version = if identifies_file {
            format!("{modification_time} {location_id} {file_id}")
        } else {
            modification_time.clone()
        };
        ObjectInfo { name: name.to_owned(), byte_count: *byte_count, version }
    }

    /// Whether the file is still `object`. A node with its own copy of the location passes its ids to `is_first_id`, which
    /// says whether it has seen no other for that file.
    pub(super) fn matches_object(&self, object: &ObjectInfo, is_first_id: impl FnOnce(&str) -> bool) -> bool {
        let mut fields = object.version.split(' ');
        self.byte_count == object.byte_count
            && fields.next() == Some(&self.modification_time)
            && match fields.next().zip(fields.next()) {
                Some((location_id, file_id)) if location_id == self.location_id => file_id == self.file_id,
                Some(_) => is_first_id(&self.file_id),
                None => true,
            }
    }
}
