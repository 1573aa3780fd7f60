//! Confirms that the catalog still has the job of a run, for a home that may have lost the job in the same rollback.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use meshvm_protocol::{ContinuityId, JobNumber};
use tokio::sync::OnceCell;

use crate::{Client, Result};

pub(crate) struct JobConfirmation {
    job_id: String,
    /// The homes that one process leads share a read of the catalog, which follows the start of that process.
    confirmations: Mutex<BTreeMap<ContinuityId, Arc<OnceCell<()>>>>,
}

impl JobConfirmation {
    pub(crate) fn new(job_id: String) -> Self {
        Self { job_id, confirmations: Mutex::default() }
    }

    /// Fails with `JobLost` unless the catalog has had `job` since a home reported `continuity_id`.
    pub(crate) async fn confirm_job(&self, client: &Client, job: JobNumber, continuity_id: ContinuityId) -> Result<()> {
        let confirmation = self.confirmations.lock().unwrap().entry(continuity_id).or_default().clone();
        confirmation
            .get_or_try_init(|| async { client.get_numbered_job(&self.job_id, job).await.map(drop) })
            .await
            .copied()
    }
}
