//! What an operator needs: membership changes, and the marks that show a backup to be consistent.

use std::collections::BTreeMap;

use meshvm_protocol::{ClusterMap, MembershipChange, Response, ShardId, ShardRequest, WriteMark};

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

    /// Returns the mark of every data shard.
    pub async fn get_write_marks(&self) -> Result<BTreeMap<ShardId, WriteMark>> {
        let responses = self.broadcast_request(self.map().data_shards().collect(), ShardRequest::GetWriteMark).await?;
        let extract_mark = |(shard, response)| match response {
            Response::WriteMark(mark) => Ok((shard, mark)),
            _ => Err(ClientError::unexpected_response("a write mark")),
        };
        responses.into_iter().map(extract_mark).collect()
    }
}
