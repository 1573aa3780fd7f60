//! Detects that a home shard has lost results that a cursor has passed, or launches that it waits for.
//!
//! A cursor is an index. After a rollback of which no node has evidence, other results can take the earlier indexes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use meshvm_protocol::{
    ClusterRequest, ContinuityId, Epoch, JobNumber, JobRequest, PageVersion, ProgramResult, Receipt, RequestError,
    Response, ShardId, ShardRequest,
};
use twox_hash::XxHash3_64;

use crate::{Client, ClientError, Result, TaskStream};

#[derive(Clone, Copy, Default)]
struct CheckedContinuityIds {
    results: ContinuityId,
    launches: ContinuityId,
}

#[derive(Clone, Default)]
pub(crate) struct RollbackCheck {
    /// The shard has acknowledged at least this many launches of the job.
    pub launch_count: u64,
    result_count: u64,
    result_hash: u64,
    checked: Arc<Mutex<CheckedContinuityIds>>,
    /// The latest one of each epoch, until a leader of a later epoch has verified it.
    receipts: Arc<Mutex<BTreeMap<Epoch, Receipt>>>,
}

impl RollbackCheck {
    /// Keeps `receipt`, and fails if `shard` has lost the entry of one from an earlier epoch.
    pub(crate) async fn verify_receipt(&self, client: &Client, shard: ShardId, receipt: Receipt) -> Result<()> {
        let earlier_receipts: Vec<_> = {
            let mut receipts = self.receipts.lock().unwrap();
            let latest = receipts.entry(receipt.epoch).or_insert(receipt);
            if receipt.index > latest.index {
                *latest = receipt;
            }
            receipts.values().rev().skip(1).copied().collect()
        };
        self.send_receipts(client, shard, earlier_receipts).await
    }

    async fn send_receipts(&self, client: &Client, shard: ShardId, receipts: Vec<Receipt>) -> Result<()> {
        if !receipts.is_empty() {
            if client
                .send_request(shard, ShardRequest::Cluster(ClusterRequest::VerifyReceipts(receipts.clone())))
                .await?
                != Response::Done
            {
                return Err(create_rollback_error(shard));
            }
            self.receipts.lock().unwrap().retain(|_, receipt| !receipts.contains(receipt));
        }
        Ok(())
    }

    pub(crate) fn add_results(&mut self, results: &[ProgramResult]) {
        self.result_count += results.len() as u64;
        let fields = results.iter().flat_map(|result| [result.program_id.as_bytes(), &result.packed_outcome]);
        self.result_hash = fields.fold(self.result_hash, XxHash3_64::oneshot_with_seed);
    }

    /// Fails unless `page`, which is from `page_version`, continues the results so far.
    pub(crate) async fn verify_page(
        &self,
        client: &Client,
        shard: ShardId,
        job: JobNumber,
        page: &[ProgramResult],
        page_version: Option<PageVersion>,
    ) -> Result<()> {
        let PageVersion { continuity_id, receipt } = page_version.unwrap_or_default();
        self.verify_receipt(client, shard, receipt).await?;
        let mut checked = *self.checked.lock().unwrap();
        let checks_results = self.result_count > 0 && checked.results != continuity_id;
        if let Some(boot_id) = continuity_id
            && (checks_results || (page.is_empty() && checked.launches != continuity_id))
        {
            // Unlike a page, the counts are confirmed by a quorum.
            let (_, progress) = client
                .collect_progress(vec![shard], ShardRequest::Jobs(JobRequest::GetJobProgress { job }))
                .await?
                .remove(0);
            let has_results = progress.finished_count() >= self.result_count
                && (!checks_results || self.read_hash(client, shard, job).await? == self.result_hash);
            let has_loss = !has_results || (progress.launched_count < self.launch_count && !progress.is_abandoned);
            if has_loss && is_job_purged(client, shard, job).await {
                return Err(RequestError::JobDeleted.into());
            }
            if !has_results {
                // An admin needs no receipt, which a rotation of the cluster's token voids. The loss is this command's error in any case.
                let _ = client
                    .send_request(shard, ShardRequest::Cluster(ClusterRequest::ReportLostResults { job, boot_id }))
                    .await;
            }
            if has_loss {
                return Err(if progress.is_abandoned {
                    RequestError::JobAbandoned.into()
                } else {
                    create_rollback_error(shard)
                });
            }
            checked.launches = continuity_id;
        }
        *self.checked.lock().unwrap() = CheckedContinuityIds { results: continuity_id, ..checked };
        Ok(())
    }

    async fn read_hash(&self, client: &Client, shard: ShardId, job: JobNumber) -> Result<u64> {
        let mut current = Self::default();
        while current.result_count < self.result_count {
            let mut page = client.read_results(shard, job, current.result_count).await?;
            page.truncate((self.result_count - current.result_count) as usize);
            current.add_results(&page);
        }
        Ok(current.result_hash)
    }
}

/// The checks of all homes of one run or result stream.
#[derive(Clone)]
pub(crate) struct RollbackChecks {
    client: Client,
    checks: Arc<Mutex<Vec<(ShardId, RollbackCheck)>>>,
}

impl RollbackChecks {
    pub(crate) fn new(client: &Client) -> Self {
        Self { client: client.clone(), checks: Arc::default() }
    }

    pub(crate) fn add_check(&self, shard: ShardId, check: &RollbackCheck) {
        self.checks.lock().unwrap().push((shard, check.clone()));
    }

    /// Fails if a shard has lost the entry of any receipt. A home that owes no more responses shows no change of its epoch.
    pub(crate) async fn verify_receipts(&self) -> Result<()> {
        let checks = self.checks.lock().unwrap().clone();
        let verifications = checks.iter().map(|(shard, check)| {
            let receipts =
                check.receipts.lock().unwrap().values().copied().filter(|receipt| receipt.index > 0).collect();
            check.send_receipts(&self.client, *shard, receipts)
        });
        futures_util::future::try_join_all(verifications).await.map(drop)
    }

    /// Makes `stream` verify the receipts before a refusal ends it.
    pub(crate) fn attach_to<T>(&self, stream: &mut TaskStream<T>) {
        let checks = self.clone();
        stream.explain_refusal = Some(Box::new(|refusal| Box::pin(checks.explain_refusal(refusal))));
    }

    /// Returns the error of a loss if there is one, because a rollback can cause any `refusal`. Otherwise returns `refusal`.
    async fn explain_refusal(self, refusal: ClientError) -> ClientError {
        match self.verify_receipts().await {
            Err(loss @ ClientError::InvalidResponse(_)) => loss,
            _ => refusal,
        }
    }
}

async fn is_job_purged(client: &Client, shard: ShardId, job: JobNumber) -> bool {
    let response =
        client.send_request(shard, ShardRequest::Jobs(JobRequest::ReadResults { job, first_index: 0 })).await;
    matches!(response, Err(ClientError::Refused(RequestError::JobDeleted)))
}

pub(crate) fn create_rollback_error(shard: ShardId) -> ClientError {
    ClientError::InvalidResponse(format!(
        "shard {shard} has lost results or launches of this job, as it does when two of its disks are older copies. \
         Programs may run again, and end with other results than those written so far"
    ))
}
