//! Serves the caller's HTTP routes.

use std::io;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meshvm_transport::{HttpStream, TransportError};

pub(crate) async fn serve_http(router: Router, stream: HttpStream) -> Result<(), TransportError> {
    let service = TowerToHyperService::new(router);
    // The timer enables hyper's timeout for request headers.
    let result = http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service).await;
    result.map_err(|error| match error.is_parse() {
        true => TransportError::Refused(format!("malformed HTTP request: {error}")),
        false => io::Error::other(error).into(),
    })
}
