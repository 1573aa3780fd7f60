//! Errors as `{"error": {"code", "message", ...}}`.

use std::fmt::Display;

use axum::Json;
use axum::extract::rejection::{BytesRejection, PathRejection, QueryRejection};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use meshvm_client::{ClientError, OVERLOAD_RETRY_DELAY};
use meshvm_compiler::CompileErrors;
use meshvm_protocol::RequestError;
use serde_json::{Value, json};

pub(crate) struct ApiError {
    status: StatusCode,
    fields: Value,
}

impl ApiError {
    pub(crate) fn new(status: StatusCode, code: &str, message: impl Display) -> Self {
        Self { status, fields: json!({"code": code, "message": message.to_string()}) }
    }

    pub(crate) fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub(crate) fn internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message)
    }

    pub(crate) fn with_field(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.fields[name] = value.into();
        self
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({"error": self.fields}))).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        } else if self.status == StatusCode::TOO_MANY_REQUESTS {
            response.headers_mut().insert(RETRY_AFTER, OVERLOAD_RETRY_DELAY.as_secs().into());
        }
        response
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let message = error.to_string();
        match error {
            ClientError::Unreachable { .. }
            | ClientError::ShardUnavailable { .. }
            | ClientError::CutTimeout(_)
            | ClientError::RevocationPending { .. }
            | ClientError::Refused(
                RequestError::CatalogReplaced
                | RequestError::RestoreIncomplete
                | RequestError::ShardRetired { .. }
                | RequestError::CutClosed(_)
                | RequestError::ImportClosed(_)
                | RequestError::ImportLost(_),
            ) => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message),
            ClientError::Refused(RequestError::Forbidden(_) | RequestError::OutsideLocations(_)) => {
                Self::new(StatusCode::FORBIDDEN, "forbidden", message)
            }
            ClientError::Refused(
                RequestError::JobNotFound(_)
                | RequestError::TokenNotFound(_)
                | RequestError::OperationNotFound(_)
                | RequestError::FeedNotFound(_)
                | RequestError::LocationNotFound(_),
            )
            | ClientError::ProgramNotFound { .. }
            | ClientError::SourceNotFound(_) => Self::new(StatusCode::NOT_FOUND, "not_found", message),
            ClientError::Refused(RequestError::DiskFull(_)) => {
                Self::new(StatusCode::INSUFFICIENT_STORAGE, "disk_full", message)
            }
            ClientError::Refused(RequestError::JobOverloaded) => {
                Self::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
            }
            ClientError::Refused(RequestError::FeedCursorExpired(_)) => {
                Self::new(StatusCode::GONE, "cursor_expired", message)
            }
            ClientError::Refused(RequestError::JobDeleted) => Self::new(StatusCode::GONE, "job_deleted", message),
            ClientError::Refused(RequestError::JobUndone | RequestError::InputJobUndone(_)) => {
                Self::new(StatusCode::GONE, "job_undone", message)
            }
            ClientError::Refused(RequestError::JobAbandoned | RequestError::JobLost(_)) => {
                Self::new(StatusCode::GONE, "job_abandoned", message)
            }
            ClientError::Refused(
                RequestError::JobConflict(_)
                | RequestError::FeedConflict(_)
                | RequestError::OperationConflict(_)
                | RequestError::WriterSuperseded { .. }
                | RequestError::LaunchConflict(_),
            )
            | ClientError::JobOverlap { .. }
            | ClientError::JobTakenOver(_) => Self::new(StatusCode::CONFLICT, "conflict", message),
            ClientError::UpgradeBlocked { nodes, .. } => {
                Self::new(StatusCode::CONFLICT, "conflict", message).with_field("nodes", nodes)
            }
            ClientError::OperationFailed { operation_id, .. } => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "operation_failed", message)
                    .with_field("operation_id", operation_id)
            }
            ClientError::Compile { errors, .. } => errors.into(),
            ClientError::InvalidResponse(_) | ClientError::RowsLost(_) | ClientError::RuntimeShutdown => {
                Self::internal(message)
            }
            ClientError::InvalidLine { line_number, .. } => Self::invalid(message).with_field("line", line_number),
            ClientError::ImportInterrupted => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message),
            ClientError::ImportFailed { record_count, unfenced_shards, cause } => Self::from(*cause)
                .with_field("message", message)
                .with_field("record_count", record_count)
                .with_field("is_outcome_unknown", !unfenced_shards.is_empty()),
            ClientError::PartialImport { record_count, cause } => {
                Self::from(*cause).with_field("message", message).with_field("record_count", record_count)
            }
            ClientError::Refused(_)
            | ClientError::InvalidArgument(_)
            | ClientError::InvalidFile { .. }
            | ClientError::Backup(_)
            | ClientError::Read { .. } => Self::invalid(message),
        }
    }
}

impl From<CompileErrors> for ApiError {
    fn from(errors: CompileErrors) -> Self {
        let error = errors.get_first().clone();
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "compile_error", error.message)
            .with_field("line", error.line)
            .with_field("column", error.column)
            .with_field("help", error.help)
            .with_field("file", error.file)
            .with_field("errors", json!(errors.as_slice()))
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for ApiError {
            fn from(rejection: $rejection) -> Self {
                Self { status: rejection.status(), ..Self::invalid(rejection.body_text()) }
            }
        }
    )*};
}

convert_rejections!(BytesRejection, PathRejection, QueryRejection);
