//! Creating, listing and revoking named tokens.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use meshvm_protocol::{
    AccessRole, CLUSTER_TOKEN_NAME, ClusterRequest, ClusterResponse, NamedToken, NodeId, Request, RequestError,
    Response, ShardId, ShardRequest, TokenRequest, TokenTable,
};
use meshvm_transport::{format_token, hash_token};
use rand::Rng;
use serde::Serialize;

use crate::environment::Random;
use crate::environment::get_unix_time_ms;
use crate::{Client, ClientError, Result};

/// How long a node may take to confirm a change.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONFIRMATION_CONCURRENCY: usize = 256;

#[derive(Debug, Serialize)]
pub struct TokenListing {
    pub name: String,
    pub role: AccessRole,
    pub created_at_ms: u64,
}

#[derive(Debug, Serialize)]
pub struct TokenList {
    pub tokens: Vec<TokenListing>,
}

#[derive(Serialize)]
pub struct TokenChange {
    pub name: String,
    pub role: AccessRole,
    /// The secret of a new token. The cluster has only its hash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// The members that have not confirmed the change. They get it with their next contact to a peer.
    pub pending_nodes: Vec<NodeId>,
}

impl Client {
    pub async fn create_token(&self, name: String, role: AccessRole) -> Result<TokenChange> {
        let (token, created_at_ms) = (format_token(Random.random()), get_unix_time_ms());
        let named_token = NamedToken { name: name.clone(), role, hash: hash_token(&token), created_at_ms };
        let pending_nodes = self.change_tokens(TokenRequest::Create(named_token)).await?;
        Ok(TokenChange { name, role, token: Some(token), pending_nodes })
    }

    pub async fn list_tokens(&self) -> Result<TokenList> {
        let tokens = self.send_token_request(TokenRequest::List).await?.valid.into_iter();
        let tokens =
            tokens.map(|NamedToken { name, role, created_at_ms, .. }| TokenListing { name, role, created_at_ms });
        Ok(TokenList { tokens: tokens.collect() })
    }

    /// Succeeds once every member refuses the token, also if the token was revoked recently.
    pub async fn revoke_token(&self, name: String) -> Result<TokenChange> {
        if name == CLUSTER_TOKEN_NAME {
            let message = format!("token {name:?} cannot be revoked; replace the file `token` on the nodes instead");
            return Err(ClientError::InvalidArgument(message));
        }
        let table = self.send_token_request(TokenRequest::List).await?;
        let token = table.valid.iter().chain(table.revoked.iter().rev()).find(|token| token.name == name);
        let &NamedToken { role, hash, .. } = token.ok_or_else(|| RequestError::TokenNotFound(name.clone()))?;
        let pending_nodes = self.change_tokens(TokenRequest::Revoke(hash)).await?;
        if !pending_nodes.is_empty() {
            return Err(ClientError::RevocationPending {
                name,
                nodes: pending_nodes.iter().map(|node| node.0).collect(),
            });
        }
        Ok(TokenChange { name, role, token: None, pending_nodes })
    }

    async fn send_token_request(&self, request: TokenRequest) -> Result<TokenTable> {
        match self.send_request(ShardId::METADATA, ShardRequest::Cluster(ClusterRequest::Tokens(request))).await? {
            Response::Cluster(ClusterResponse::Tokens(table)) => Ok(table),
            _ => Err(ClientError::unexpected_response("the tokens")),
        }
    }

    /// Returns the members that have not confirmed the change.
    async fn change_tokens(&self, request: TokenRequest) -> Result<Vec<NodeId>> {
        let nodes = Vec::from_iter(self.fetch_map().await?.members.keys().copied());
        let own_hash = self.options().credentials.as_ref().map(|credentials| hash_token(&credentials.get_token()));
        let revokes_own_token = own_hash.is_some_and(|hash| request == TokenRequest::Revoke(hash));
        let map_version = match self.send_token_request(request).await {
            // Each node then confirms the change by a refusal.
            Err(ClientError::Refused(RequestError::Forbidden(_))) if revokes_own_token => u64::MAX,
            table => table?.map_version,
        };
        Ok(self.list_unconfirmed_nodes(nodes, map_version).await)
    }

    /// Waits until `nodes` have `map_version`, and returns those that have not confirmed it.
    pub(super) async fn list_unconfirmed_nodes(&self, nodes: Vec<NodeId>, map_version: u64) -> Vec<NodeId> {
        let confirmations = stream::iter(nodes).map(|node| async move {
            let confirmation = tokio::time::timeout(CONFIRMATION_TIMEOUT, self.wait_for_map(node, map_version));
            (confirmation.await != Ok(true)).then_some(node)
        });
        let mut pending_nodes: Vec<_> =
            confirmations.buffer_unordered(CONFIRMATION_CONCURRENCY).filter_map(std::future::ready).collect().await;
        pending_nodes.sort_unstable();
        pending_nodes
    }

    /// Returns false if `node` does not answer.
    async fn wait_for_map(&self, node: NodeId, map_version: u64) -> bool {
        loop {
            match self.call_member(node, &Request::GetNodeStatus, CONFIRMATION_TIMEOUT).await {
                Ok(Response::Cluster(ClusterResponse::NodeStatus(status)))
                    if status.gauges.get("map_version") < Some(&map_version) =>
                {
                    tokio::time::sleep(CONFIRMATION_POLL_INTERVAL).await;
                }
                response => return response.is_ok(),
            }
        }
    }
}
