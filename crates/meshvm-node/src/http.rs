//! Serves the caller's HTTP routes, and decides who may use them.

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meshvm_transport::{Credentials, HttpStream, TransportError};

use crate::NodeOptions;
use crate::options::{extract_host, is_loopback_host};

pub(crate) struct HttpServer {
    router: Router,
}

impl HttpServer {
    pub(crate) fn new(options: &NodeOptions) -> Self {
        let guard = from_fn_with_state(Arc::new(options.credentials.clone()), check_access);
        Self { router: options.http_router.clone().unwrap_or_default().layer(guard) }
    }

    pub(crate) async fn serve(&self, stream: HttpStream) -> Result<(), TransportError> {
        let service = TowerToHyperService::new(self.router.clone());
        // The timer enables hyper's timeout for request headers.
        let result =
            http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service).await;
        result.map_err(|error| match error.is_parse() {
            true => TransportError::Refused(format!("malformed HTTP request: {error}")),
            false => io::Error::other(error).into(),
        })
    }
}

async fn check_access(State(credentials): State<Arc<Option<Credentials>>>, request: Request, next: Next) -> Response {
    match &*credentials {
        Some(credentials) if !has_valid_token(request.headers(), credentials) => {
            let message = "this node requires the header `Authorization: Bearer TOKEN` with the cluster's token\n";
            (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], message).into_response()
        }
        None if !is_local_request(request.headers()) => {
            let message = "`Host` must be localhost or a loopback address, and `Origin`, if present, must match it\n";
            (StatusCode::FORBIDDEN, message).into_response()
        }
        _ => next.run(request).await,
    }
}

fn get_header(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

fn has_valid_token(headers: &HeaderMap, credentials: &Credentials) -> bool {
    let authorization = get_header(headers, AUTHORIZATION).split_once(' ');
    authorization
        .is_some_and(|(scheme, token)| scheme.eq_ignore_ascii_case("Bearer") && credentials.is_token_valid(token))
}

/// A page of another site reveals itself by `Origin` or, after DNS rebinding, by `Host`.
fn is_local_request(headers: &HeaderMap) -> bool {
    let host = get_header(headers, HOST);
    let is_same_origin =
        !headers.contains_key(ORIGIN) || get_header(headers, ORIGIN).strip_prefix("http://") == Some(host);
    is_loopback_host(extract_host(host)) && is_same_origin
}
