//! Pauses, resumes and prioritizes a job and its retries, first in the catalog and then on every data shard.

use std::time::Duration;

use meshvm_protocol::{JobEvent, JobNumber, JobProgress, JobRecord, JobRequest, JobSchedule, Priority, ShardRequest};
use meshvm_vm::Module;
use tokio::time::{Instant, sleep};

use crate::jobs::catalog::{JOB_POLL_INTERVAL, refuse_deleted, refuse_retry};
use crate::{Client, JobStatus, Result};

/// How long `pause_job` waits for atomic programs. An attempt may be endless, or wait for one that is.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Once it has returned, the job writes nothing until `resume_job`, except for attempts that outlast `ATTEMPT_TIMEOUT`.
    pub async fn pause_job(&self, job_id: &str) -> Result<JobStatus> {
        self.change_schedule(self.get_job(job_id).await?, |schedule| schedule.is_paused = true).await?;
        let (job, deadline) = (self.get_job(job_id).await?, Instant::now() + ATTEMPT_TIMEOUT);
        for record in self.get_retries(&job).await?.iter().chain([&job]) {
            let definition = self.find_definition(record.number).await?;
            if definition
                .is_some_and(|definition| Module::load(&definition.module).is_ok_and(|module| module.is_atomic()))
            {
                self.wait_for_attempts(record, deadline).await?;
            }
        }
        self.get_job_status(job_id).await
    }

    async fn wait_for_attempts(&self, job: &JobRecord, deadline: Instant) -> Result<()> {
        let has_attempts =
            |(_, home): &(_, JobProgress)| home.queued_count + home.finished_count() < home.get_final_result_count();
        while self.get_progress_by_shard(job.number).await?.iter().any(has_attempts) {
            if Instant::now() >= deadline {
                tracing::warn!("job {} has atomic programs that are still in their attempts, and may commit", job.name);
                break;
            }
            sleep(JOB_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn resume_job(&self, job_id: &str) -> Result<JobStatus> {
        self.change_schedule(self.get_job(job_id).await?, |schedule| schedule.is_paused = false).await?;
        self.get_job_status(job_id).await
    }

    pub async fn set_job_priority(&self, job_id: &str, priority: Priority) -> Result<JobStatus> {
        self.change_schedule(self.get_job(job_id).await?, |schedule| schedule.priority = priority).await?;
        self.get_job_status(job_id).await
    }

    /// Precedes the launches of `job`. It needs the data shards only if the job has a change that they may lack.
    pub async fn prepare_schedule(&self, job: &JobRecord, priority: Option<Priority>) -> Result<()> {
        if job.schedule.is_paused {
            let job_id = job.retried_job.as_ref().unwrap_or(&job.name);
            tracing::warn!("job {job_id} is paused, so its programs wait for `meshvm job resume`");
        }
        match priority.filter(|&priority| priority != job.schedule.priority) {
            Some(priority) => self.change_schedule(job.clone(), |schedule| schedule.priority = priority).await,
            None if job.retries.is_empty() || job.is_schedule_applied() => self.apply_schedule(job).await,
            None => self.change_schedule(job.clone(), |_| {}).await,
        }
    }

    /// If it is interrupted, another call completes it.
    async fn change_schedule(&self, mut job: JobRecord, change: impl Fn(&mut JobSchedule)) -> Result<()> {
        refuse_retry(&job)?;
        loop {
            job = refuse_deleted(job)?;
            let mut schedule = job.schedule;
            change(&mut schedule);
            if schedule == job.schedule {
                break;
            }
            // A concurrent change may take this version.
            schedule.version += 1;
            job = self.update_job(&job.name, JobEvent::Schedule(schedule)).await?;
        }
        // A later retry copies the schedule of its job.
        for retry in self.get_retries(&job).await? {
            if retry.schedule.version < job.schedule.version || !retry.is_schedule_applied() {
                self.apply_schedule(&self.update_job(&retry.name, JobEvent::Schedule(job.schedule)).await?).await?;
            }
        }
        self.apply_schedule(&job).await
    }

    async fn apply_schedule(&self, job: &JobRecord) -> Result<()> {
        if !job.is_schedule_applied() {
            self.send_schedule(job.number, job.schedule).await?;
            self.update_job(&job.name, JobEvent::ConfirmSchedule(job.schedule.version)).await?;
        }
        Ok(())
    }

    pub(crate) async fn send_schedule(&self, job: JobNumber, schedule: JobSchedule) -> Result<()> {
        let request = ShardRequest::Jobs(JobRequest::ScheduleJob { job, schedule });
        self.broadcast_to_data_shards(request).await.map(drop)
    }
}
