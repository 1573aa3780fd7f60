//! `/v1/overview`: the part of `/v1/nodes` that is small enough to poll every second in a large cluster.

use axum::Json;
use axum::extract::State;
use meshvm_protocol::{Epoch, FeedUsage, HotPartition, NodeId, NodeStatus, ReplicaRole};
use serde::Serialize;

use crate::ApiState;
use crate::error::ApiError;
use crate::nodes::query_members;

#[derive(Serialize)]
pub(crate) struct Overview {
    nodes: Vec<NodeOverview>,
    /// Indexed by shard; `None` if no node that has answered leads it.
    shards: Vec<Option<ShardOverview>>,
    hot_partitions: Vec<HotPartition>,
    feeds: Vec<FeedUsage>,
}

#[derive(Serialize)]
struct NodeOverview {
    id: NodeId,
    address: String,
    /// Why the node has not answered, why one of its replicas is not serving, or why it is slow.
    problem: Option<String>,
    /// `None` if the node has not answered.
    metrics: Option<NodeMetrics>,
}

#[derive(Serialize)]
struct NodeMetrics {
    /// When the node answered, by the clock of the serving node. The response may wait for other nodes.
    sampled_at_ms: u64,
    stop_count: u64,
    result_count: u64,
    revived_count: u64,
    fenced_count: u64,
    ghost_bytes: u64,
}

#[derive(Clone, Serialize)]
struct ShardOverview {
    leader: NodeId,
    epoch: Epoch,
    stop_count: u64,
    outbox_length: u64,
}

pub(crate) async fn get_overview(State(api): ApiState) -> Result<Json<Overview>, ApiError> {
    let (map, statuses, times_ms) = query_members(&api).await?;
    let nodes =
        map.members.iter().zip(&statuses).zip(times_ms).map(|(((&id, member), status), time_ms)| NodeOverview {
            id,
            address: member.address.clone(),
            problem: status.as_ref().map_or_else(|error| Some(error.clone()), find_problem),
            metrics: status.as_ref().ok().map(|status| select_metrics(status, time_ms)),
        });
    Ok(Json(Overview {
        nodes: nodes.collect(),
        shards: collect_shards(statuses.iter().flatten(), &Vec::from_iter(map.all_shards())),
        hot_partitions: HotPartition::merge_statuses(statuses.iter().flatten()),
        feeds: FeedUsage::merge_usages(statuses.iter().flatten().flat_map(|status| status.feeds.clone())),
    }))
}

fn find_problem(status: &NodeStatus) -> Option<String> {
    status
        .replicas
        .iter()
        .find_map(|replica| Some(format!("shard {}: {}", replica.shard.0, replica.describe_problem()?)))
        .or_else(|| status.full_disk.as_ref().map(ToString::to_string))
        .or_else(|| status.slowness.as_ref().map(ToString::to_string))
}

fn select_metrics(NodeStatus { counters, gauges, .. }: &NodeStatus, sampled_at_ms: u64) -> NodeMetrics {
    let get_counter = |name| counters.get(name).copied().unwrap_or(0);
    NodeMetrics {
        sampled_at_ms,
        stop_count: get_counter("stops_committed"),
        result_count: get_counter("results_committed"),
        revived_count: get_counter("transfers_revived"),
        fenced_count: counters.iter().filter(|(name, _)| name.starts_with("fenced_")).map(|(_, count)| count).sum(),
        ghost_bytes: gauges.get("ghost_bytes").copied().unwrap_or(0),
    }
}

/// Describes each shard by the replica that leads it in the highest epoch.
fn collect_shards<'a>(
    statuses: impl Iterator<Item = &'a NodeStatus>,
    ids: &[meshvm_protocol::ShardId],
) -> Vec<Option<ShardOverview>> {
    let mut shards = vec![None::<ShardOverview>; ids.len()];
    for status in statuses {
        for replica in status.replicas.iter().filter(|replica| replica.role == ReplicaRole::Leader) {
            if let Some(shard) = ids.binary_search(&replica.shard).ok().map(|index| &mut shards[index])
                && shard.as_ref().is_none_or(|known| known.epoch < replica.epoch)
            {
                let (epoch, stop_count, outbox_length) = (replica.epoch, replica.stop_count, replica.outbox_length);
                *shard = Some(ShardOverview { leader: status.node, epoch, stop_count, outbox_length });
            }
        }
    }
    shards
}
