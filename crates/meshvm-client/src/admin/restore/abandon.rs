//! Ends an incomplete restore without its backup, by restoring `BackupId::EMPTY` on top of it.

use meshvm_protocol::{
    BackupId, ClusterRequest, ClusterResponse, Incarnation, RecoveryStep, Response, RestoreRun, RestoreScope,
    RestoreStatus, ShardId, ShardRequest,
};
use tokio::time::sleep;

use crate::jobs::catalog::JOB_POLL_INTERVAL;
use crate::{Client, ClientError, Result};

impl Client {
    /// Keeps what the restore has loaded. Its jobs are abandoned, because their homes may lack launches that have run.
    pub async fn abandon_restore(&self, forget_jobs: bool) -> Result<()> {
        if !forget_jobs && self.would_abandon_forget_jobs().await? {
            return Err(ClientError::InvalidArgument(
                "a recovery has lost a part of the job catalog, and the records may have the writes of those jobs; repeat \
                 the restore, or pass --forget-jobs and repeat none of its jobs"
                    .to_owned(),
            ));
        }
        let id = BackupId::EMPTY;
        let status = self.get_restore_status(id).await?;
        let run = RestoreRun { number: status.next_number, scope: self.find_abandoned_scope(&status).await? };
        let prepare = async {
            match run.scope {
                RestoreScope::RecordsAndJobs => {
                    self.abandon_jobs(Incarnation(status.incarnation.0.saturating_add(1))).await
                }
                RestoreScope::Records => Ok(()),
            }
        };
        self.run_phases(id, run, prepare, async |_| Ok(()), async { Ok(()) }).await
    }

    /// Whether [`Self::abandon_restore`] would drop a partial catalog although the records may have writes of its jobs. The
    /// catalog is loaded first, so that takes a recovery of the metadata shard.
    async fn would_abandon_forget_jobs(&self) -> Result<bool> {
        let status = self.get_restore_status(BackupId::EMPTY).await?;
        if !status.has_partial_catalog {
            return Ok(false);
        }
        // The data shards may be waiting for it.
        self.enter_incarnation(status.incarnation).await?;
        let statuses = self.list_restore_statuses(BackupId::EMPTY).await?;
        Ok(statuses.iter().any(|(shard, status)| *shard != ShardId::METADATA && status.last_job.is_some()))
    }

    /// `status` is that of the metadata shard.
    async fn find_abandoned_scope(&self, status: &RestoreStatus) -> Result<RestoreScope> {
        // The data shards may be waiting for the incarnation of the metadata shard.
        if status.is_incomplete && status.run.scope == RestoreScope::RecordsAndJobs {
            return Ok(status.run.scope);
        }
        let statuses = self.list_restore_statuses(BackupId::EMPTY).await?.into_iter().map(|(_, status)| status);
        let Some(incomplete) = statuses.filter(|status| status.is_incomplete).max_by_key(|status| status.run.number)
        else {
            return Err(ClientError::InvalidArgument("the cluster has no incomplete restore".to_owned()));
        };
        // The recovery that returns a shard to a completed restore abandons its jobs, and later jobs may be running.
        let was_completed = !status.is_incomplete && status.run.number >= incomplete.run.number;
        Ok(if was_completed { RestoreScope::Records } else { incomplete.run.scope })
    }

    async fn abandon_jobs(&self, incarnation: Incarnation) -> Result<()> {
        let request =
            ShardRequest::Cluster(ClusterRequest::Recover { incarnation, step: RecoveryStep::AbandonPrograms });
        // First, as in `enter_incarnation`.
        self.send_request(ShardId::METADATA, request.clone()).await?;
        loop {
            let responses = self.broadcast_to_data_shards(request.clone()).await?;
            let has_delivered_decisions = |response: &Response| matches!(response, Response::Cluster(ClusterResponse::RecoveryProgress(progress)) if progress.outbox_length == 0);
            if responses.iter().all(|(_, response)| has_delivered_decisions(response)) {
                return self.enter_incarnation(incarnation).await;
            }
            sleep(JOB_POLL_INTERVAL).await;
        }
    }
}
