use crate::NESTING_DEPTH_MAX;

/// Why JSON text or a document was refused. Offsets count bytes from the start of the input.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DocumentError {
    #[error("invalid JSON at byte {offset}: {reason}")]
    InvalidJson { offset: usize, reason: String },
    #[error("integer {literal} is outside the 64-bit range; write it as a string")]
    IntegerOutOfRange { literal: String },
    #[error("value is nested more than {NESTING_DEPTH_MAX} levels deep")]
    NestingTooDeep,
    #[error("input of {byte_count} bytes exceeds the limit of {} bytes", u32::MAX)]
    TooLarge { byte_count: usize },
    #[error("document ends inside the value at byte {offset}")]
    Truncated { offset: usize },
    #[error("unsupported MessagePack marker {marker:#04x} at byte {offset}")]
    UnsupportedMarker { offset: usize, marker: u8 },
    #[error("item at byte {offset} does not use its smallest encoding")]
    NonMinimalEncoding { offset: usize },
    #[error("string at byte {offset} is not valid UTF-8")]
    InvalidUtf8 { offset: usize },
    #[error("map has the key {key:?} more than once")]
    DuplicateKey { key: String },
    #[error("unexpected data after the document, at byte {offset}")]
    TrailingBytes { offset: usize },
    #[error("expected {expected}, found {actual}")]
    UnexpectedType { expected: &'static str, actual: &'static str },
}

/// Returns the depth of the elements of a container at `depth`.
pub(crate) fn increment_depth(depth: usize) -> Result<usize, DocumentError> {
    if depth < NESTING_DEPTH_MAX { Ok(depth + 1) } else { Err(DocumentError::NestingTooDeep) }
}
