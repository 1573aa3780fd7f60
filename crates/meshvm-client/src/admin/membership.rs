//! Adding, draining, removing and compacting nodes.

use std::time::Duration;

use meshvm_protocol::{
    ClusterMap, ClusterRequest, ClusterResponse, MembershipChange, NodeId, Request, Response, ShardId, ShardRequest,
};

use crate::{Client, ClientError, Result};

const COMPACTION_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
/// During a compaction, the node is pinged this often, and must answer within `PING_TIMEOUT`.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(30);

impl Client {
    /// Returns the size of the store of `node` before and after. The node continues if the call is dropped.
    pub async fn compact_store(&self, node: NodeId) -> Result<(u64, u64), String> {
        let wait_for_failure = async {
            loop {
                tokio::time::sleep(PING_INTERVAL).await;
                self.call_member(node, &Request::Ping, PING_TIMEOUT).await?;
            }
        };
        let response = tokio::select! {
            biased;
            response = self.call_member(node, &Request::CompactStore, COMPACTION_TIMEOUT) => response,
            failure = wait_for_failure => failure,
        };
        match response? {
            Response::Cluster(ClusterResponse::StoreCompacted { old_file_bytes, new_file_bytes }) => {
                Ok((old_file_bytes, new_file_bytes))
            }
            Response::Error(error) => Err(error.to_string()),
            _ => Err(ClientError::unexpected_response("the sizes of the store").to_string()),
        }
    }

    /// Returns a map that contains the change. Replicas move afterwards.
    pub async fn change_membership(&self, change: MembershipChange) -> Result<ClusterMap> {
        let mut map_version = self.map().version;
        loop {
            let map = self.request_map(ClusterRequest::ChangeMembership(change.clone(), map_version)).await?;
            if change.is_applied_to(&map) {
                return Ok(map);
            }
            map_version = map.version;
        }
    }

    /// Sends a request that the metadata shard answers with its map, which the client adopts.
    pub(super) async fn request_map(&self, request: ClusterRequest) -> Result<ClusterMap> {
        match self.send_request(ShardId::METADATA, ShardRequest::Cluster(request)).await? {
            Response::Cluster(ClusterResponse::ClusterMap(map)) => {
                self.adopt_map(map.clone());
                Ok(map)
            }
            _ => Err(ClientError::unexpected_response("a cluster map")),
        }
    }
}
