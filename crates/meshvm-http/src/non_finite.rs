//! Values may contain `NaN`, `Infinity` and `-Infinity`, which the client writes as literals and JSON does not have.

use std::io;

use axum::body::{Bytes, to_bytes};
use axum::extract::Request;
use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use memchr::memmem;
use meshvm_client::write_masked_record;

use crate::download::spool_large_body;
use crate::error::ApiError;

const JSON5: &str = "application/json5";
const JSON5_LINES: &str = "application/x-ndjson5";
const LITERALS: [&[u8]; 3] = [b"NaN", b"Infinity", b"-Infinity"];

pub(crate) fn accepts_json5(headers: &HeaderMap) -> bool {
    headers.get_all(ACCEPT).iter().any(|value| value.to_str().is_ok_and(|types| types.contains(JSON5)))
}

/// Turns the literals of every JSON response into strings. If the request accepts JSON5, which has the literals, they
/// remain and the content type changes instead. A `Download` converts its own lines.
pub(crate) async fn encode_non_finite_floats(request: Request, next: Next) -> Result<Response, ApiError> {
    let accepts_json5 = accepts_json5(request.headers());
    let (mut parts, body) = next.run(request).await.into_parts();
    let is_stream = match parts.headers.get(CONTENT_TYPE).map(HeaderValue::as_bytes) {
        Some(b"application/json") if parts.status.is_success() => false,
        Some(b"application/x-ndjson") => true,
        _ => return Ok(Response::from_parts(parts, body)),
    };
    parts.headers.append(VARY, ACCEPT.into());
    if accepts_json5 {
        parts.headers.insert(CONTENT_TYPE, HeaderValue::from_static(if is_stream { JSON5_LINES } else { JSON5 }));
    }
    if is_stream {
        return Ok(Response::from_parts(parts, body));
    }
    let json = to_bytes(body, usize::MAX).await.map_err(ApiError::internal)?;
    let json = if accepts_json5 { json } else { quote_literals(json) };
    parts.headers.insert(CONTENT_LENGTH, json.len().into());
    Ok(Response::from_parts(parts, spool_large_body(json).await))
}

fn may_have_literal(json: &[u8]) -> bool {
    LITERALS.iter().any(|literal| memmem::find(json, literal).is_some())
}

/// Adds to each record with a literal the member from which an import restores it after `quote_literals`.
pub(crate) fn mask_records(lines: Bytes) -> io::Result<Bytes> {
    if !may_have_literal(&lines) {
        return Ok(lines);
    }
    let mut output = Vec::with_capacity(lines.len());
    for line in lines.split_inclusive(|&byte| byte == b'\n') {
        write_masked_record(line, &mut output).map_err(io::Error::other)?;
    }
    Ok(output.into())
}

/// `json` consists of whole values, as each block of a stream does.
pub(crate) fn quote_literals(json: Bytes) -> Bytes {
    if !may_have_literal(&json) {
        return json;
    }
    let (mut output, mut rest, mut is_in_string) = (Vec::with_capacity(json.len()), &json[..], false);
    while let Some(&byte) = rest.first() {
        let literal = LITERALS.iter().find(|literal| !is_in_string && rest.starts_with(literal));
        let token_length = literal.map_or(if byte == b'\\' { 2 } else { 1 }, |literal| literal.len());
        let token;
        (token, rest) = rest.split_at(token_length.min(rest.len()));
        let quote = literal.map(|_| &b'"');
        output.extend(quote.into_iter().chain(token).chain(quote));
        is_in_string ^= byte == b'"';
    }
    output.into()
}
