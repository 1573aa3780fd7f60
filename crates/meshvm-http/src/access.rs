//! Who may use the API. A page in the user's browser can reach loopback ports, and must not be able to drive a node.

use std::net::IpAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use http_body::{Frame, SizeHint};
use meshvm_client::Session;
use meshvm_protocol::{AccessRole, CLUSTER_TOKEN_NAME};

use crate::ApiState;
use crate::error::ApiError;
use crate::jobs::is_undo_dry_run;

pub(crate) async fn check_access(State(api): ApiState, request: Request, next: Next) -> Result<Response, ApiError> {
    let headers = request.headers();
    let forbid = |message| Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", message));
    if is_cross_origin(headers) {
        return forbid("requests from pages of another origin are refused");
    }
    if let Some(credentials) = &api.options.credentials {
        let authorization = get_header(headers, AUTHORIZATION.as_str()).and_then(|value| value.split_once(' '));
        let token = authorization.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        // The tokens are published before this changes.
        let is_empty_node = credentials.get_authenticator().is_empty_node();
        let session = token.and_then(|(_, token)| credentials.get_authenticator().open_session(token.trim()));
        if token.is_some() && session.is_none() && is_empty_node {
            let message = "this node has no map of its cluster yet, so it cannot check named tokens";
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message));
        }
        let message = "send `Authorization: Bearer TOKEN` with a token of this cluster that is not revoked";
        let session = session.ok_or_else(|| ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message))?;
        if session.name != CLUSTER_TOKEN_NAME && credentials.get_authenticator().is_removed() {
            let message = "this node is no member of the cluster, so it cannot check named tokens; use another node";
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message));
        }
        return run_in_session(session, request, next).await;
    } else if !get_header(headers, HOST.as_str()).is_some_and(|host| host == api.node_address || is_loopback(host)) {
        // A foreign name that resolves to a loopback address would make its pages same-origin.
        return forbid("a node without credentials accepts only a loopback address or localhost as the Host header");
    }
    Ok(next.run(request).await)
}

/// The handlers use the node's own token, so this is the only check of the caller's role.
fn get_required_role(method: &Method, uri: &Uri) -> AccessRole {
    let resource = uri.path().strip_prefix("/v1/").and_then(|path| path.split('/').next()).unwrap_or_default();
    match (method, resource) {
        (_, "tokens") => AccessRole::Admin,
        (&Method::GET | &Method::HEAD, _) | (&Method::POST, "check") => AccessRole::Reader,
        (&Method::POST, "jobs") if is_undo_dry_run(uri) => AccessRole::Reader,
        (&Method::POST, "feeds") if uri.path().ends_with("/changes") => AccessRole::Reader,
        // The handler checks the role of the operation's kind.
        (&Method::POST, "operations") => AccessRole::Reader,
        (&Method::PUT, "jobs") => AccessRole::Writer,
        (&Method::POST, "records" | "jobs" | "call" | "exports" | "imports" | "backups") => AccessRole::Writer,
        _ => AccessRole::Admin,
    }
}

/// A revocation ends the request as a closed connection would.
async fn run_in_session(mut session: Session, mut request: Request, next: Next) -> Result<Response, ApiError> {
    let required_role = get_required_role(request.method(), request.uri());
    session.check_role(required_role).map_err(|message| ApiError::new(StatusCode::FORBIDDEN, "forbidden", message))?;
    // A token may revoke itself.
    if request.method() == Method::DELETE && is_token_path(request.uri(), &session.name) {
        return Ok(next.run(request).await);
    }
    request.extensions_mut().insert(session.clone());
    tokio::select! {
        biased;
        () = session.wait_for_revocation() => {
            Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", "the token was revoked during the request"))
        }
        response = next.run(request) => Ok(response.map(|body| Body::new(RevocableBody { body, session }))),
    }
}

/// `@` is the only character of a token's name that clients encode.
fn is_token_path(uri: &Uri, name: &str) -> bool {
    uri.path().strip_prefix("/v1/tokens/").is_some_and(|encoded| encoded.replace("%40", "@") == name)
}

pub(crate) fn get_token_name(request: &Request) -> Option<String> {
    request.extensions().get::<Session>().map(|session| session.name.clone())
}

struct RevocableBody {
    body: Body,
    session: Session,
}

impl HttpBody for RevocableBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        self.session.check_role(AccessRole::Reader).map_err(axum::Error::new)?;
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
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
