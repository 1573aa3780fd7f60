//! Refuses the parameters and bodies that the OpenAPI description does not give an operation. Its handler would ignore
//! them, and a request with `dry_run=true` would then be carried out.

use std::sync::LazyLock;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Query, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;

use crate::error::ApiError;
use crate::{BODY_IDLE_TIMEOUT, OPENAPI_DESCRIPTION};

/// Some clients send `{}` for no body.
const EMPTY_BODY_BYTES_MAX: usize = 64;

static DESCRIPTION: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(OPENAPI_DESCRIPTION).expect("openapi.json is JSON"));

pub(crate) async fn check_request(path: MatchedPath, request: Request, next: Next) -> Result<Response, ApiError> {
    let (method, path) =
        (if request.method() == Method::HEAD { Method::GET } else { request.method().clone() }, path.as_str());
    let operation = &DESCRIPTION["paths"][path][method.as_str().to_lowercase()];
    // The router refuses the method.
    if operation.is_null() {
        return Ok(next.run(request).await);
    }
    let Query(parameters) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
    let expected_names =
        Vec::from_iter(operation["parameters"].as_array().into_iter().flatten().filter_map(get_query_name));
    if let Some((name, _)) = parameters.iter().find(|(name, _)| !expected_names.contains(&name.as_str())) {
        let expected = if expected_names.is_empty() {
            "none".to_owned()
        } else {
            format!("one of `{}`", expected_names.join("`, `"))
        };
        return Err(ApiError::invalid(format!(
            "unknown query parameter {name:?} of {method} {path}; expected {expected}"
        )));
    }
    if operation["requestBody"].is_object() {
        return Ok(next.run(request).await);
    }
    let (parts, body) = request.into_parts();
    match tokio::time::timeout(BODY_IDLE_TIMEOUT, to_bytes(body, EMPTY_BODY_BYTES_MAX)).await {
        Ok(Ok(body)) if matches!(body.trim_ascii(), b"" | b"{}") => {
            Ok(next.run(Request::from_parts(parts, Body::empty())).await)
        }
        _ => Err(ApiError::invalid(format!(
            "{method} {path} takes no body; pass options such as ?dry_run=true in the URL"
        ))),
    }
}

fn get_query_name(parameter: &Value) -> Option<&str> {
    let referenced = parameter["$ref"].as_str().and_then(|reference| DESCRIPTION.pointer(reference.strip_prefix('#')?));
    let parameter = referenced.unwrap_or(parameter);
    parameter["name"].as_str().filter(|_| parameter["in"] == "query")
}
