//! Backups: the stream of one cut, and the directory that stores it.

mod format;
mod reader;
mod running_programs;
mod stream;
mod writer;

pub use self::format::BackupCounts;
pub(crate) use self::format::RECORDS_FILE;
pub(crate) use self::reader::{Backup, BackupContent};
pub use self::reader::{StoredBackup, VerifiedBackup};
pub use self::stream::BackupBlock;
