//! Backups: the stream of one cut, and the directory that stores it.

mod format;
mod reader;
mod running_programs;
mod stream;
mod writer;

pub(crate) use self::format::RECORDS_FILE;
pub use self::format::{
    BackupCounts, BackupHeader, JobTally, compress_job_block, decode_job_blocks, decode_manifest, encode_manifest,
};
pub(crate) use self::reader::{Backup, BackupContent};
pub use self::reader::{StoredBackup, VerifiedBackup};
pub use self::stream::{BackupBlock, JobPart};
