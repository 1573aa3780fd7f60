//! A submission is complete once all its ids are launched, by any run. A job is complete once all its submissions are.

use std::collections::HashSet;

use meshvm_protocol::{JobPhase, JobRecord, RequestError, Submission, SubmissionKey, SubmissionRequest};

use super::expect_submission;
use crate::jobs::job_control::count_launches;
use crate::{Client, ClientError, Result};

impl Client {
    /// Closes the submission `key`, whose launches are all acknowledged, and the earlier ones that these have completed.
    /// `opened_job` is the record from before the first launch.
    pub async fn close_submission(&self, opened_job: &JobRecord, key: SubmissionKey) -> Result<()> {
        let close = |key, launched_count| async move {
            let request = SubmissionRequest::Close { key, launched_count };
            match self.request_submission(&opened_job.name, request).await.and_then(expect_submission) {
                Ok((job, submission)) if job.number == opened_job.number => Ok((job, submission)),
                Ok(_) | Err(ClientError::Refused(RequestError::JobNotFound(_))) => {
                    Err(RequestError::JobLost(opened_job.name.clone()).into())
                }
                Err(error) => Err(error),
            }
        };
        if opened_job.submission_count == 1 && close(key, None).await?.1.is_closed {
            return Ok(());
        }
        let count_job_launches =
            || async { self.get_progress_by_shard(opened_job.number).await.map(|shards| count_launches(&shards)) };
        let (job, _) = close(key, Some(count_job_launches().await?)).await?;
        if job.open_submission_count > 0 {
            for submission in self.list_submissions(&job, false).await? {
                if submission.index < opened_job.submission_count && self.is_launched(&job, &submission).await? {
                    close(submission.key, Some(count_job_launches().await?)).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns a submission of `job` with an id that is not launched. It asks the homes, because the run that launched
    /// the last id of a submission may have ended before it closed it.
    pub(crate) async fn find_incomplete_submission(&self, job: &JobRecord) -> Result<Option<Submission>> {
        if job.open_submission_count > 0 && job.phase < JobPhase::Deleting {
            for submission in self.list_submissions(job, false).await? {
                if !self.is_launched(job, &submission).await? {
                    return Ok(Some(submission));
                }
            }
        }
        Ok(None)
    }

    /// Returns the distinct ids of the open submissions of `job` that are not launched; `None` if some are not recorded, or
    /// if the nodes are launching them.
    pub(crate) async fn count_unlaunched_ids(&self, job: &JobRecord) -> Result<Option<u64>> {
        let mut unlaunched_ids = HashSet::new();
        for submission in self.list_submissions(job, false).await? {
            if submission.ids.is_none() || self.is_launch_running(job, submission.key).await? {
                return Ok(None);
            }
            for address in submission.list_blocks() {
                let Some(ids) = self.read_id_block((&job.name, job.number), address).await? else { return Ok(None) };
                let launches = self.find_launches(job.number, ids.clone()).await?;
                unlaunched_ids.extend(ids.into_iter().filter(|id| !launches.contains_key(id)));
            }
        }
        Ok(Some(unlaunched_ids.len() as u64))
    }

    /// Whether a home lacks an id of a closed submission of `job`. It reads all ids.
    pub(crate) async fn has_lost_launches(&self, job: &JobRecord) -> Result<bool> {
        for submission in self.list_submissions(job, true).await? {
            if !self.has_all_launches(job, &submission).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn is_launched(&self, job: &JobRecord, submission: &Submission) -> Result<bool> {
        // A running operation closes its submission, so the client need not read the ids.
        if submission.ids.is_none() || self.is_launch_running(job, submission.key).await? {
            return Ok(false);
        }
        self.has_all_launches(job, submission).await
    }

    async fn has_all_launches(&self, job: &JobRecord, submission: &Submission) -> Result<bool> {
        // The last block is the most likely to have a missing launch.
        for address in submission.list_blocks().into_iter().rev() {
            let Some(ids) = self.read_id_block((&job.name, job.number), address).await? else { return Ok(false) };
            if ids.len() > self.find_launches(job.number, ids).await?.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
