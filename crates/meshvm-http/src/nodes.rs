//! `/v1/node`, `/v1/nodes` and `/v1/cluster`.

use std::time::{Duration, UNIX_EPOCH};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use futures_util::future::join_all;
use meshvm_client::UpgradeReport;
use meshvm_protocol::{ClusterMap, HotPartition, NodeStatus};
use meshvm_transport::{SILENT_NODE_TIMEOUT, SilenceReports};
use serde_json::{Value, json};

use crate::error::ApiError;
use crate::{Api, ApiState};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the latest map, and the status of each of its members or why it is missing, and the Unix time of each
/// answer in milliseconds.
pub(crate) async fn query_members(
    api: &Api,
) -> Result<(ClusterMap, Vec<Result<NodeStatus, String>>, Vec<u64>), ApiError> {
    let client = api.get_client().await?;
    let map = client.fetch_map().await?;
    let reports = SilenceReports::default();
    let query_member = async |id| {
        let wait_for_reports = async {
            tokio::time::sleep(SILENT_NODE_TIMEOUT).await;
            reports.wait_for_reports(id).await
        };
        let status = tokio::select! {
            biased;
            status = client.query_member_status(id, STATUS_TIMEOUT) => status,
            cause = wait_for_reports => Err(format!("the node {cause}")),
        };
        (
            status.inspect(|status| reports.record_status(status)),
            UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        )
    };
    let (statuses, times_ms) = join_all(map.members.keys().copied().map(query_member)).await.into_iter().unzip();
    Ok((map, statuses, times_ms))
}

pub(crate) async fn get_node(State(api): ApiState) -> Result<Json<NodeStatus>, ApiError> {
    Ok(Json(api.get_node_status().await?))
}

pub(crate) async fn get_nodes(State(api): ApiState) -> Result<Json<Value>, ApiError> {
    let (map, statuses, _) = query_members(&api).await?;
    let nodes = map.members.iter().zip(&statuses).map(|((id, member), status)| {
        json!({"id": id, "address": member.address, "status": status.as_ref().ok(), "error": status.as_ref().err()})
    });
    Ok(Json(json!({
        "data_shard_count": map.data_shard_count(),
        "hot_partitions": HotPartition::merge_statuses(statuses.iter().flatten()),
        "nodes": Vec::from_iter(nodes),
    })))
}

pub(crate) async fn get_cluster(State(api): ApiState) -> Result<Json<Value>, ApiError> {
    let map = api.get_client().await?.fetch_map().await?;
    let nodes = map.members.iter();
    let nodes: Vec<_> = nodes
        .map(|(id, member)| json!({"id": id, "address": member.address, "failure_domain": member.failure_domain}))
        .collect();
    Ok(Json(json!({
        "cluster_id": map.cluster_id.to_string(),
        "cluster_version": map.get_cluster_version(),
        "data_shard_count": map.data_shard_count(),
        "nodes": nodes,
    })))
}

pub(crate) async fn upgrade_cluster(State(api): ApiState) -> Result<Json<UpgradeReport>, ApiError> {
    Ok(Json(api.get_client().await?.upgrade_cluster().await?))
}

#[derive(serde::Deserialize)]
pub(crate) struct ReshardQuery {
    shards: u32,
}

/// Returns once the operation has started.
pub(crate) async fn start_reshard(
    State(api): ApiState,
    query: Result<Query<ReshardQuery>, QueryRejection>,
) -> Result<Json<meshvm_client::OperationStatus>, ApiError> {
    Ok(Json(api.get_client().await?.start_reshard(query?.shards).await?))
}
