//! A consistent cut that outlasts its coordinator.

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    CLUSTER_VERSION_5, CutId, CutRequest, CutScope, ErrorKind, OperationRequest, ShardId, ShardRequest,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Coordinator, TASK_REQUEST_TIMEOUT};
use crate::error::Result;
use crate::pinned_shard::{ShardCut, get_end_key, read_image_page};

const CUT_STEP: &str = "cut";
/// It has an output once the cut is lost.
const LOSS_STEP: &str = "lost cut";
/// Followed by a number. Its output is the first id of one opening, and is stored before any shard gets that.
const OPENING_STEP: &str = "cut opening";
/// The number of renewals within one timeout.
const RENEWAL_COUNT: u32 = 6;
const REQUEST_CONCURRENCY: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredCut {
    pub id: CutId,
    /// The number of earlier cuts of the operation.
    pub attempt: u32,
    /// The data shards.
    pub shards: Vec<ShardCut>,
    scope: CutScope,
}

impl Coordinator {
    /// Runs `body` while a cut is open. If a shard has closed that too early, `body` runs again with a new one, and none of
    /// its steps has an output then. An operation calls this at most once.
    pub(crate) async fn run_with_cut<T>(
        &self,
        scope: CutScope,
        body: impl AsyncFn(&Self, &StoredCut) -> Result<T>,
    ) -> Result<T> {
        loop {
            let (attempt, coordinator) = self.find_current_attempt().await?;
            let run_attempt = async {
                let cut = coordinator.run_step(CUT_STEP, self.open_cut(scope, attempt)).await?;
                let renewals =
                    join_all(scope.iter_shards(self.client.map()).map(|shard| self.renew_cut(cut.id, shard)));
                let output = tokio::select! {
                    biased;
                    output = body(&coordinator, &cut) => output,
                    _ = renewals => unreachable!("renewals do not end"),
                };
                if output.as_ref().err().is_none_or(|error| error.get_kind() == ErrorKind::CutClosed) {
                    self.close_cut(&cut).await;
                }
                output
            };
            match run_attempt.await {
                Err(error) if error.get_kind() == ErrorKind::CutClosed => {
                    tracing::warn!(operation = self.operation.id, "starting again with a new cut: {error}");
                    coordinator.run_step(LOSS_STEP, async { Ok(()) }).await?
                }
                output => return output,
            }
        }
    }

    /// Closes the cut of `run_with_cut`, if the operation has one.
    pub(crate) async fn close_stored_cut(&self) -> Result<()> {
        if let Some(cut) = self.find_current_attempt().await?.1.read_step(CUT_STEP).await? {
            self.close_cut(&cut).await;
        } else {
            let openings = self.list_openings().await?;
            // A shard that does not answer closes the cut after its timeout.
            let _ = timeout(TASK_REQUEST_TIMEOUT, self.close_openings(&openings)).await;
        }
        Ok(())
    }

    async fn list_openings(&self) -> Result<Vec<CutId>> {
        let mut first_ids = Vec::new();
        while let Some(first_id) = self.read_step(&format!("{OPENING_STEP} {}", first_ids.len())).await? {
            first_ids.push(first_id);
        }
        Ok(first_ids)
    }

    /// An opening that ended before its cut was stored may have left that open, which blocks job deletions.
    async fn close_openings(&self, first_ids: &[CutId]) {
        for &id in first_ids {
            // Version 4 can close only the first attempt, which is usually the only one.
            let has_series = self.client.is_version_active(CLUSTER_VERSION_5).await.unwrap_or(false);
            let request = if has_series { CutRequest::CloseSeries } else { CutRequest::Close };
            join_all(self.client.map().all_shards().map(|shard| self.send_cut_request(id, shard, request.clone())))
                .await;
        }
    }

    async fn find_current_attempt(&self) -> Result<(u32, Self)> {
        let mut attempt = 0;
        loop {
            let coordinator = self.with_step_prefix(format!("cut {attempt}/"));
            if coordinator.read_step::<()>(LOSS_STEP).await?.is_none() {
                return Ok((attempt, coordinator));
            }
            attempt += 1;
        }
    }

    async fn open_cut(&self, scope: CutScope, attempt: u32) -> Result<StoredCut> {
        if attempt > 0 {
            self.stop_tasks(true).await?;
        }
        let openings = self.list_openings().await?;
        self.close_openings(&openings).await;
        let step = format!("{OPENING_STEP} {}", openings.len());
        let first_id = self.run_step(&step, async { Ok(self.client.draw_cut_id()) }).await?;
        let id = self.client.open_detached_cut(scope, first_id).await?;
        let describe_shard = async |shard| {
            let applied_index = read_image_page(&self.client, id, shard, get_end_key()).await?.applied_index;
            Result::<_>::Ok(ShardCut { cut: id, shard, applied_index })
        };
        let shards = stream::iter(self.client.map().data_shards()).map(describe_shard).buffered(REQUEST_CONCURRENCY);
        Ok(StoredCut { id, attempt, shards: shards.try_collect().await?, scope })
    }

    /// A failure shows in the next read.
    async fn renew_cut(&self, id: CutId, shard: ShardId) {
        loop {
            self.send_cut_request(id, shard, CutRequest::Renew).await;
            sleep(self.client.options().cut_timeout / RENEWAL_COUNT).await;
        }
    }

    /// A shard that does not answer closes the cut after its timeout.
    async fn close_cut(&self, cut: &StoredCut) {
        let requests = cut
            .scope
            .iter_shards(self.client.map())
            .map(|shard| self.send_cut_request(cut.id, shard, CutRequest::Close));
        let _ = timeout(TASK_REQUEST_TIMEOUT, join_all(requests)).await;
    }

    async fn send_cut_request(&self, id: CutId, shard: ShardId, request: CutRequest) {
        let _ = self.client.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(id, request))).await;
    }
}
