//! Ties a handle to one job catalog (see `meshvm_protocol::FencedRequest`).

use std::sync::{Arc, OnceLock};

use meshvm_protocol::{
    CatalogId, ClusterRequest, FencedRequest, FoundingId, RequestError, Response, ShardId, ShardRequest,
};

use super::Client;
use super::call_targets::CallTargets;
use crate::{ClientError, Result};

/// What a client knows of one catalog.
#[derive(Default)]
pub(super) struct CatalogView {
    id: OnceLock<CatalogId>,
    pub(super) call_targets: CallTargets,
}

impl Client {
    /// Returns a handle for a new operation. Earlier handles fail for ever once their catalog is replaced.
    pub fn follow_catalog(&self) -> Self {
        Self { catalog: self.shared.current_catalog.lock().unwrap().clone(), ..self.clone() }
    }

    /// Sends `request` to the leader of `shard`. Never returns `Response::Error`, `NotLeader` or `Busy`.
    pub async fn send_request(&self, shard: ShardId, mut request: ShardRequest) -> Result<Response> {
        if request.needs_catalog_fence() {
            let catalog = match self.catalog.id.get() {
                Some(&id) => id,
                None => Box::pin(self.confirm_catalog()).await?,
            };
            request = ShardRequest::Fenced(Box::new(FencedRequest { catalog, nonce: None, request }));
        } else if let Some(founding) = &self.pinned_founding
            // A receipt is only valid in its own founding.
            && !matches!(request, ShardRequest::Cluster(ClusterRequest::VerifyReceipts(_)))
        {
            request = ShardRequest::InFounding(self.resolve_founding(founding, shard).await?, Box::new(request));
        }
        loop {
            match (self.send_to_leader(shard, &request).await, &mut request) {
                (Err(ClientError::Refused(RequestError::UnknownCatalog { nonce })), ShardRequest::Fenced(fenced)) => {
                    Box::pin(self.confirm_catalog()).await?;
                    fenced.nonce = Some(nonce);
                }
                (Err(ClientError::Refused(RequestError::CatalogReplaced)), _) => return Err(self.discard_catalog()),
                (outcome, _) => return outcome,
            }
        }
    }

    /// Returns a handle for one import or scan, whose requests fail once the cluster is founded again.
    pub(crate) fn pin_founding(&self) -> Self {
        Self { pinned_founding: Some(Arc::default()), ..self.clone() }
    }

    async fn resolve_founding(&self, founding: &OnceLock<FoundingId>, shard: ShardId) -> Result<FoundingId> {
        if let Some(&id) = founding.get() {
            return Ok(id);
        }
        match Box::pin(self.send_to_leader(shard, &ShardRequest::GetFoundingId)).await? {
            Response::FoundingId(id) => Ok(*founding.get_or_init(|| id)),
            _ => Err(ClientError::unexpected_response("the id of the founding")),
        }
    }

    /// Returns the id of the cluster's catalog, unless this handle has used another.
    async fn confirm_catalog(&self) -> Result<CatalogId> {
        match self.send_to_leader(ShardId::METADATA, &ShardRequest::GetCatalogId).await? {
            Response::CatalogId(id) if id == *self.catalog.id.get_or_init(|| id) => Ok(id),
            Response::CatalogId(_) => Err(self.discard_catalog()),
            _ => Err(ClientError::unexpected_response("the id of the catalog")),
        }
    }

    fn discard_catalog(&self) -> ClientError {
        let mut current_catalog = self.shared.current_catalog.lock().unwrap();
        if Arc::ptr_eq(&current_catalog, &self.catalog) {
            *current_catalog = Arc::default();
        }
        RequestError::CatalogReplaced.into()
    }
}
