//! The client as the transport of a `RecoveryPlan`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use meshvm_protocol::{ClusterMap, NodeId, RecoveryTransport, Request, Response, ShardId, ShardRequest};
use tokio::time::Instant;

use crate::Client;

const NODE_CONCURRENCY: usize = 128;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct RecoveryClient {
    pub client: Client,
    /// No request is repeated after this time.
    pub deadline: Instant,
}

impl RecoveryTransport for RecoveryClient {
    async fn call_nodes(
        &self,
        map: &ClusterMap,
        requests: Vec<(NodeId, Request)>,
    ) -> BTreeMap<NodeId, Result<Response, String>> {
        self.client.adopt_map(map.clone());
        let time_limit = self.client.options().connect_timeout;
        let call = async |(node, request)| (node, self.client.call_member(node, &request, time_limit).await);
        stream::iter(requests).map(call).buffer_unordered(NODE_CONCURRENCY).collect().await
    }

    async fn call_shards(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> Result<Vec<(ShardId, Response)>, String> {
        loop {
            match self.client.broadcast_request(shards.clone(), request.clone()).await {
                Err(error) if Instant::now() >= self.deadline => return Err(error.to_string()),
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                Ok(responses) => return Ok(responses),
            }
        }
    }

    async fn wait_before_retry(&self) -> Result<(), String> {
        tokio::time::sleep(RETRY_INTERVAL).await;
        if Instant::now() < self.deadline { Ok(()) } else { Err("the timeout has expired".to_owned()) }
    }
}
