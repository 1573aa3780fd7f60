//! The heartbeats of a run.

use std::sync::atomic::Ordering::Relaxed;

use meshvm_protocol::{JobEvent, JobPhase};
use tokio::time::sleep;

use super::launcher::RunState;
use crate::jobs::catalog::{HEARTBEAT_INTERVAL, check_owner, refuse_deleted};
use crate::{Client, ClientError};

impl Client {
    /// Shows that a client is working on `job_id`, until the job is deleted, unreachable or taken from `owner`.
    pub(crate) async fn send_heartbeats(&self, job_id: &str, owner: Option<u64>, run: &RunState) -> ClientError {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let event =
                if run.is_submission_closed.load(Relaxed) { JobEvent::Heartbeat } else { JobEvent::LaunchHeartbeat };
            let job = self.update_job(job_id, event).await.and_then(refuse_deleted);
            run.is_cancelled.fetch_or(job.as_ref().is_ok_and(|job| job.phase == JobPhase::Cancelled), Relaxed);
            if let Err(error) = job.and_then(|job| check_owner(job, owner)) {
                return error;
            }
        }
    }
}
