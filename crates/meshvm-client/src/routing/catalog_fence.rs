//! Ties a handle to one job catalog (see `meshvm_protocol::FencedRequest`).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use meshvm_protocol::{CatalogId, FencedRequest, JobNumber, RequestError, Response, ShardId, ShardRequest};

use super::{Client, Stopwatch};
use crate::call::CallTargets;
use crate::{ClientError, Result};

/// Bounds the wait for a shard that becomes unavailable after an operation has completed.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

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

    /// Runs `operation`, whose requests to `shard` have no fence, and fails if the catalog is replaced meanwhile.
    /// Records stay available without the metadata shard, so `operation` does not wait for the first confirmation.
    pub(crate) async fn detect_replacement(
        &self,
        shard: ShardId,
        operation: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        // Any fenced request without an effect would do.
        let confirm_shard = || async {
            match self.send_request(shard, ShardRequest::GetJobDefinition { job: JobNumber(u64::MAX) }).await {
                Err(error @ ClientError::Refused(RequestError::CatalogReplaced)) => Err(error),
                outcome => Ok(outcome.is_ok()),
            }
        };
        let mut operation = std::pin::pin!(operation);
        let is_confirmed = tokio::select! {
            biased;
            is_confirmed = Box::pin(confirm_shard()) => is_confirmed?,
            outcome = &mut operation => return outcome,
        };
        operation.await?;
        if is_confirmed {
            Stopwatch::start().run_with_timeout(CONFIRMATION_TIMEOUT, Box::pin(confirm_shard())).await.transpose()?;
        }
        Ok(())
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
