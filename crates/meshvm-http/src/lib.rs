//! The HTTP/JSON API. It is an ordinary client of the cluster, so any node serves any request.

mod access;
mod backups;
mod bulk;
mod dashboard;
mod download;
mod error;
mod feeds;
mod jobs;
mod json_body;
mod launches;
mod metrics;
mod nodes;
mod non_finite;
mod operations;
mod overview;
mod probes;
mod query;
mod read_ahead;
mod records;
mod tokens;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware;
use axum::routing::{delete, get, post, put};
use meshvm_client::{Client, ClientError, ClientOptions, Credentials, ImportQuota, NodeStatusReader};
use meshvm_protocol::NodeStatus;
use tokio::sync::{OnceCell, Semaphore};

use crate::error::ApiError;
use crate::json_body::BodyQuota;
pub use crate::metrics::MetricSources;
use crate::read_ahead::SpoolQuota;
use crate::upload::ImportSlots;

const OPENAPI_DESCRIPTION: &str = include_str!("openapi.json");
/// The limit of a JSON request body. Imports are streamed and have none.
const JSON_BODY_BYTES_MAX: usize = 32 << 20;
/// For all launches, and again for all imports.
const UNACKNOWLEDGED_BYTES_MAX: u32 = 16 << 20;
/// The JSON bodies that are parsed at a time.
const CONCURRENT_PARSER_COUNT_MAX: usize = 4;
/// Imports have none, because a feed may pause for any time. TCP keepalives detect a client that is gone.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct Api {
    node_address: String,
    metric_sources: MetricSources,
    readiness: probes::ReadinessCache,
    options: ClientOptions,
    client: OnceCell<Client>,
    status_reader: NodeStatusReader,
    import_slots: ImportSlots,
    import_quota: Arc<ImportQuota>,
    spool_quota: SpoolQuota,
    json_bodies: BodyQuota,
    parsers: Arc<Semaphore>,
    /// Bounds the large launches whose ids are in memory, by the sizes of their bodies. Ids take up to 5 times as much.
    launch_bytes: Arc<Semaphore>,
    parallel_downloads: Arc<Semaphore>,
    download_pages: Arc<Semaphore>,
}

type ApiState = State<Arc<Api>>;

impl Api {
    async fn get_client(&self) -> Result<Client, ClientError> {
        let connect = || Client::connect(std::slice::from_ref(&self.node_address), self.options.clone());
        self.client.get_or_try_init(connect).await.map(Client::follow_catalog)
    }

    async fn get_node_status(&self) -> Result<NodeStatus, ClientError> {
        self.status_reader.read_status().await
    }
}

/// Creates the API of the node at `node_address`. With `credentials`, requests need a bearer token; without, they
/// must be addressed to a loopback host. No connection exists before the first request.
pub fn create_router(node_address: String, credentials: Option<Credentials>, metric_sources: MetricSources) -> Router {
    let options =
        ClientOptions { credentials, unacknowledged_bytes_max: UNACKNOWLEDGED_BYTES_MAX, ..Default::default() };
    let api = Arc::new(Api {
        status_reader: NodeStatusReader::new(&node_address, &options),
        node_address,
        import_quota: ImportQuota::new(metric_sources.data_directory.clone()),
        spool_quota: SpoolQuota::new(metric_sources.data_directory.clone()),
        metric_sources,
        options,
        client: OnceCell::new(),
        readiness: Default::default(),
        import_slots: ImportSlots::new(),
        json_bodies: BodyQuota::new(),
        parsers: Arc::new(Semaphore::new(CONCURRENT_PARSER_COUNT_MAX)),
        launch_bytes: Arc::new(Semaphore::new(JSON_BODY_BYTES_MAX)),
        download_pages: Arc::new(Semaphore::new(download::SHARED_PAGE_COUNT)),
        parallel_downloads: Arc::new(Semaphore::new(download::PARALLEL_DOWNLOAD_COUNT_MAX)),
    });
    let router = Router::new()
        .route("/openapi.json", get(async || ([(CONTENT_TYPE, "application/json")], OPENAPI_DESCRIPTION)))
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/node", get(nodes::get_node))
        .route("/v1/nodes", get(nodes::get_nodes))
        .route("/v1/overview", get(overview::get_overview))
        .route("/v1/cluster", get(nodes::get_cluster))
        .route("/v1/cluster/upgrade", post(nodes::upgrade_cluster))
        .route("/v1/cluster/reshard", post(nodes::start_reshard))
        .route("/v1/record", get(records::get_record))
        .route("/v1/records", get(records::read_records).post(records::import_records))
        .route("/v1/check", post(launches::check_program))
        .route("/v1/call", post(launches::call_program))
        .route("/v1/retention", get(jobs::get_retention).put(jobs::set_retention))
        .route("/v1/tokens", get(tokens::list_tokens).post(tokens::create_token))
        .route("/v1/tokens/{name}", delete(tokens::revoke_token))
        .route("/v1/locations", get(bulk::list_locations).post(bulk::add_location))
        .route("/v1/locations/{name}", delete(bulk::remove_location))
        .route("/v1/feeds", get(feeds::list_feeds).post(feeds::create_feed))
        .route("/v1/feeds/{name}", delete(feeds::delete_feed))
        .route("/v1/feeds/{name}/changes", get(feeds::read_feed).post(feeds::read_feed_with_body))
        .route("/v1/exports", post(bulk::start_export))
        .route("/v1/imports", post(bulk::start_import))
        .route(
            "/v1/backups",
            get(backups::list_restore_points).post(backups::start_backup).delete(backups::start_prune),
        )
        .route("/v1/restores", post(backups::start_restore))
        .route("/v1/operations", get(bulk::list_operations))
        .route("/v1/operations/{id}", get(bulk::get_operation_status))
        .route("/v1/operations/{id}/cancel", post(bulk::cancel_operation))
        .route("/v1/jobs", get(jobs::list_jobs).post(launches::launch_job).delete(jobs::delete_old_jobs))
        .route("/v1/jobs/{id}", get(jobs::get_job_status).delete(jobs::delete_job))
        .route("/v1/jobs/{id}/cancel", post(jobs::cancel_job))
        .route("/v1/jobs/{id}/pause", post(jobs::pause_job))
        .route("/v1/jobs/{id}/resume", post(jobs::resume_job))
        .route("/v1/jobs/{id}/priority", put(jobs::set_priority))
        .route("/v1/jobs/{id}/retry", post(launches::retry_job))
        .route("/v1/jobs/{id}/source", get(jobs::get_job_source))
        .route("/v1/jobs/{id}/changes", get(jobs::read_changes))
        .route("/v1/jobs/{id}/undo", post(jobs::undo_job))
        .route("/v1/jobs/{id}/result-groups", get(jobs::group_results))
        .route("/v1/jobs/{id}/profile", get(jobs::profile_job))
        .route("/v1/jobs/{id}/running-programs", get(jobs::list_running_programs))
        .route("/v1/jobs/{id}/results", get(jobs::read_results))
        .route("/v1/jobs/{id}/trace", get(jobs::trace_program))
        .route_layer(middleware::from_fn(operations::check_request))
        .fallback(async || ApiError::new(StatusCode::NOT_FOUND, "not_found", "no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "invalid_request", "no such method; see /openapi.json")
        })
        .layer(middleware::from_fn(non_finite::encode_non_finite_floats))
        .layer(middleware::from_fn_with_state(api.clone(), access::check_access))
        .route("/healthz", get(probes::get_liveness).layer(middleware::from_fn(operations::check_request)))
        .route("/readyz", get(probes::get_readiness).layer(middleware::from_fn(operations::check_request)))
        .with_state(api);
    dashboard::add_routes(router)
}
