//! Errors, classified by what the coordinator does about them.

use std::fmt::Display;

use meshvm_client::{ClientError, FormatError};
use meshvm_protocol::{ErrorKind, OperationError, RequestError};

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub(crate) struct Error(pub OperationError);

impl Error {
    pub(crate) fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self(OperationError { kind, message: message.to_string(), refusal: None })
    }

    pub(crate) fn permanent(message: impl Display) -> Self {
        Self::new(ErrorKind::Permanent, message)
    }

    pub(crate) fn unavailable(message: impl Display) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    pub(crate) fn unexpected_response(expected: &str) -> Self {
        Self::permanent(format!("the cluster sent an invalid response: expected {expected}"))
    }

    pub(crate) fn get_kind(&self) -> ErrorKind {
        self.0.kind
    }
}

impl Display for Error {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        let kind = match error {
            ClientError::Unreachable { .. }
            | ClientError::ShardUnavailable { .. }
            | ClientError::CutTimeout(_)
            | ClientError::RuntimeShutdown => ErrorKind::Unavailable,
            ClientError::Refused(RequestError::CutClosed(_)) => ErrorKind::CutClosed,
            _ => ErrorKind::Permanent,
        };
        let refusal =
            if let ClientError::Refused(refusal) = &error { serde_json::to_string(refusal).ok() } else { None };
        Self(OperationError { kind, message: error.to_string(), refusal })
    }
}

impl From<FormatError> for Error {
    fn from(error: FormatError) -> Self {
        ClientError::from(error).into()
    }
}

impl From<meshvm_sorted_files::Error> for Error {
    fn from(error: meshvm_sorted_files::Error) -> Self {
        Self::new(ErrorKind::Storage, error)
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::permanent(format!("cannot encode or decode the data of a step: {error}"))
    }
}
