//! `/healthz` and `/readyz`, which need no token and reveal no data.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use meshvm_protocol::{ReplicaRole, ReplicaStatus};
use tokio::sync::Mutex;

use crate::ApiState;

/// Bounds the work that callers without a token can cause.
const READINESS_CACHE_DURATION: Duration = Duration::from_millis(250);

/// Whether the node was ready, and when.
pub(crate) type ReadinessCache = Mutex<Option<(bool, Instant)>>;

/// Depends on no peer and no name server, because a restart would not repair those.
pub(crate) async fn get_liveness() -> &'static str {
    "ok\n"
}

fn is_serving(replica: &ReplicaStatus) -> bool {
    matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower)
        && replica.leader.is_some()
        && replica.problem.is_none()
}

pub(crate) async fn get_readiness(State(api): ApiState) -> (StatusCode, &'static str) {
    let mut cache = api.readiness.lock().await;
    if cache.is_none_or(|(_, checked_at)| checked_at.elapsed() >= READINESS_CACHE_DURATION) {
        let is_ready = api
            .get_node_status()
            .await
            .is_ok_and(|status| status.gauges.get("is_removed") != Some(&1) && status.replicas.iter().all(is_serving));
        *cache = Some((is_ready, Instant::now()));
    }
    match *cache {
        Some((true, _)) => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}
