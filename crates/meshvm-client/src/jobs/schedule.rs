//! Changes the priority of a job and its retries, first in the catalog and then on every data shard.

use meshvm_protocol::{JobEvent, JobNumber, JobRecord, JobRequest, JobSchedule, Priority, ShardRequest};

use crate::jobs::catalog::{refuse_deleted, refuse_retry};
use crate::{Client, JobStatus, Result};

impl Client {
    pub async fn set_job_priority(&self, job_id: &str, priority: Priority) -> Result<JobStatus> {
        self.change_schedule(self.get_job(job_id).await?, |schedule| schedule.priority = priority).await?;
        self.get_job_status(job_id).await
    }

    /// Precedes the launches of `job`. It needs the data shards only if the job has a change that they may lack.
    pub async fn prepare_schedule(&self, job: &JobRecord, priority: Option<Priority>) -> Result<()> {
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
        self.broadcast_request(self.map().data_shards().collect(), request).await.map(drop)
    }
}
