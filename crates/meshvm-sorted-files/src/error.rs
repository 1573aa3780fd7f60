use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use crate::directory::ReadableFile;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The file is missing, or differs from what was written.
    #[error("the record file {file_name} is damaged: {reason}")]
    Damaged { file_name: String, reason: String },
    /// A non-blocking read needs these ranges in the page cache. A long scan may need several loads in turn.
    #[error("the record files' byte ranges {0:?} are not in the page cache")]
    NotResident(Vec<FileRange>),
    /// The caller has broken a documented requirement.
    #[error("invalid use of the record files: {0}")]
    InvalidInput(String),
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Io(error) => return error,
            Error::Damaged { .. } => io::ErrorKind::InvalidData,
            Error::NotResident(_) => io::ErrorKind::WouldBlock,
            Error::InvalidInput(_) => io::ErrorKind::InvalidInput,
        };
        Self::new(kind, error)
    }
}

#[derive(Clone)]
pub struct FileRange {
    /// Can be cast to `Any`, and then to the directory's file type.
    pub file: Arc<dyn ReadableFile>,
    pub range: Range<u64>,
}

impl fmt::Debug for FileRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.range.fmt(formatter)
    }
}
