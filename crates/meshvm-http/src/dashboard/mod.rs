//! The dashboard: static files, which read everything else from the API.

use axum::Router;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::middleware::map_request;
use axum::routing::get;

const SECURITY_POLICY: &str = "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";
const FILES: [(&str, &str, &str); 2] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("dashboard.css")),
];

macro_rules! include_scripts {
    ($($name:literal),*) => {
        &[$((
            concat!("/scripts/", $name, ".js"),
            "text/javascript; charset=utf-8",
            include_str!(concat!("scripts/", $name, ".js")),
        )),*]
    };
}

const SCRIPTS: &[(&str, &str, &str)] = include_scripts![
    "api",
    "chart",
    "cluster",
    "combined-value",
    "dom",
    "format",
    "job-counts",
    "job-details",
    "job-list",
    "main",
    "nodes",
    "poller",
    "rates",
    "result-groups",
    "route",
    "running-programs",
    "shards",
    "trace",
    "traceback",
    "tree",
    "widgets"
];

/// A browser removes the job ids `.` and `..` from a path, so api.js puts `-` there and the id in a header.
async fn restore_dot_segment(mut request: Request) -> Request {
    if let Some(Ok(job_id @ ("." | ".."))) = request.headers().get("meshvm-job-id").map(|value| value.to_str())
        && let Some(rest) = request.uri().to_string().strip_prefix("/v1/jobs/-")
        && let Ok(uri) = format!("/v1/jobs/{job_id}{rest}").parse()
    {
        *request.uri_mut() = uri;
    }
    request
}

/// The files need no token: they hold no data, and a browser cannot send one when it opens a page.
pub(crate) fn add_routes(router: Router) -> Router {
    // The layers of a router run after its routing.
    let router = Router::new().fallback_service(router).layer(map_request(restore_dot_segment));
    FILES.iter().chain(SCRIPTS).fold(router, |router, &(path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
