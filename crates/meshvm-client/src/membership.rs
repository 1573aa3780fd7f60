//! Adding, draining and removing nodes.

use meshvm_protocol::{ClusterMap, MembershipChange, Response, ShardId, ShardRequest};

use crate::{Client, ClientError, Result};

impl Client {
    /// Returns a map that contains the change. Replicas move afterwards.
    pub async fn change_membership(&self, change: MembershipChange) -> Result<ClusterMap> {
        match self.send_request(ShardId::METADATA, ShardRequest::ChangeMembership(change)).await? {
            Response::ClusterMap(map) => {
                self.adopt_map(map.clone());
                Ok(map)
            }
            _ => Err(ClientError::unexpected_response("a cluster map")),
        }
    }
}
