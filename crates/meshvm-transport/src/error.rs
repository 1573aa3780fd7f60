//! Why a connection failed.

use std::io;
use std::sync::Arc;

/// Every error ends its connection.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("the connection was closed")]
    Closed,
    /// The two sides are configured differently, so a retry does not help.
    #[error("the connection was refused: {0}")]
    Refused(String),
    #[error("a frame of {length} bytes exceeds the limit of {length_max} bytes")]
    FrameTooLarge { length: usize, length_max: usize },
    #[error("a frame of {length} bytes has the checksum {actual:#010x}, but its header says {expected:#010x}")]
    ChecksumMismatch { length: usize, expected: u32, actual: u32 },
    #[error("a frame is malformed: {0}")]
    Malformed(String),
}

impl TransportError {
    /// Whether the other side sent bytes that violate the protocol, as opposed to going away.
    pub fn is_protocol_violation(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Closed)
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        if let Some(tls_error) = error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>()) {
            return Self::Refused(format!("TLS failed ({tls_error}); both sides need credentials of the same cluster"));
        }
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(Arc::new(error)),
        }
    }
}
