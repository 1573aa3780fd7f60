//! Who may use the API. A page in the user's browser can reach loopback ports, and must not be able to drive a node.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;

use crate::ApiState;
use crate::error::ApiError;

pub(crate) async fn check_access(State(api): ApiState, request: Request, next: Next) -> Result<Response, ApiError> {
    let headers = request.headers();
    let forbid = |message| Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", message));
    if is_cross_origin(headers) {
        return forbid("requests from pages of another origin are refused");
    }
    if let Some(credentials) = &api.options.credentials {
        let authorization = get_header(headers, AUTHORIZATION.as_str()).and_then(|value| value.split_once(' '));
        let token = authorization.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        if !token.is_some_and(|(_, token)| credentials.is_token_valid(token.trim())) {
            let message = "send `Authorization: Bearer TOKEN` with the file `token` of the cluster's credentials";
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message));
        }
    } else if !get_header(headers, HOST.as_str()).is_some_and(|host| host == api.node_address || is_loopback(host)) {
        // A foreign name that resolves to a loopback address would make its pages same-origin.
        return forbid("a node without credentials accepts only a loopback address or localhost as the Host header");
    }
    Ok(next.run(request).await)
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_cross_origin(headers: &HeaderMap) -> bool {
    let host = get_header(headers, HOST.as_str());
    let is_foreign = |origin: &str| origin.split_once("://").is_none_or(|(_, authority)| Some(authority) != host);
    get_header(headers, ORIGIN.as_str()).is_some_and(is_foreign)
        || get_header(headers, "sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"))
}

fn is_loopback(host_header: &str) -> bool {
    host_header.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}
