//! The errors of reading a source.

use std::io;

pub type Result<T, E = FormatError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("{0}")]
    InvalidArgument(String),
    #[error("{file_name}, line {line_number}: {message}")]
    InvalidLine { file_name: String, line_number: u64, message: String },
    #[error("{file_name}: {message}")]
    InvalidFile { file_name: String, message: String },
    #[error("cannot read {file_name}: {cause}")]
    Read { file_name: String, cause: io::Error },
    /// A stop signal or a failed end check has ended the source.
    #[error("the import was interrupted")]
    Interrupted,
}
