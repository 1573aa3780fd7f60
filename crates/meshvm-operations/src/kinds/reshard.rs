//! `cluster reshard`. The shards and the metadata shard's leader do the work, so the coordinator only watches the map.

use std::time::Duration;

use meshvm_protocol::{ClusterMap, ClusterResponse, Request, Response};
use serde::Serialize;

use crate::coordinator::Coordinator;
use crate::error::{Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
pub(super) struct ReshardSummary {
    data_shard_count: u32,
}

/// The coordinator's node leads the metadata shard, so it has the latest map.
async fn wait_for_map(coordinator: &Coordinator, is_final: impl Fn(&ClusterMap) -> bool) -> Result<()> {
    loop {
        let response =
            coordinator.client.call_member(coordinator.node.id, &Request::GetClusterMap, REQUEST_TIMEOUT).await;
        match response {
            Ok(Response::Cluster(ClusterResponse::ClusterMap(map))) if is_final(&map) => return Ok(()),
            Ok(_) => tokio::time::sleep(POLL_INTERVAL).await,
            Err(cause) => return Err(Error::unavailable(cause)),
        }
    }
}

pub(super) async fn coordinate(coordinator: &Coordinator) -> Result<ReshardSummary> {
    let data_shard_count = coordinator.parse_plan()?;
    wait_for_map(coordinator, |map| map.data_shard_count() == data_shard_count).await?;
    coordinator.client.fetch_map().await?;
    coordinator
        .client
        .broadcast_to_data_shards(meshvm_protocol::ShardRequest::HoldLayout(coordinator.operation.nonce))
        .await?;
    // This frees the space of the deleted records, and the next job does not begin with full memtables.
    coordinator.client.request_checkpoints().await;
    Ok(ReshardSummary { data_shard_count })
}

pub(super) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    wait_for_map(coordinator, |map| map.resharding.plan.is_none()).await
}
