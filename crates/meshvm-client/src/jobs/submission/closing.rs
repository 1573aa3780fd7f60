//! A submission is complete once all its ids are launched, by any run. A job is complete once all its submissions are.

use std::collections::HashSet;

use meshvm_protocol::{JobPhase, JobRecord, RequestError, Submission, SubmissionKey, SubmissionRequest};

use super::expect_submission;
use crate::jobs::job_control::count_launches;
use crate::{Client, ClientError, Result};

impl Client {
    /// Closes the submission `key`, whose launches are all acknowledged, and the earlier ones that these have completed.
    /// `opened_job` is the record from before the first launch.
    pub(crate) async fn close_submission(&self, opened_job: &JobRecord, key: SubmissionKey) -> Result<()> {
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

    /// Returns the distinct ids of the open submissions of `job` that are not launched; `None` if some are not recorded.
    pub(crate) async fn count_unlaunched_ids(&self, job: &JobRecord) -> Result<Option<u64>> {
        let mut unlaunched_ids = HashSet::new();
        for submission in self.list_submissions(job, false).await? {
            let Some(list) = submission.ids else { return Ok(None) };
            for block_index in 0..list.block_count {
                let ids = self.read_id_block(&job.name, list, block_index).await?;
                let launches = self.find_launches(job.number, ids.clone()).await?;
                unlaunched_ids.extend(ids.into_iter().filter(|id| !launches.contains_key(id)));
            }
        }
        Ok(Some(unlaunched_ids.len() as u64))
    }

    async fn is_launched(&self, job: &JobRecord, submission: &Submission) -> Result<bool> {
        let Some(list) = submission.ids else { return Ok(false) };
        // The last block is the most likely to have a missing launch.
        for block_index in (0..list.block_count).rev() {
            let ids = self.read_id_block(&job.name, list, block_index).await?;
            if ids.len() > self.find_launches(job.number, ids).await?.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
