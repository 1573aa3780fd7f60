//! Measures for how long jobs have had no launch and no result, without the time of day.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{
    CLUSTER_VERSION_5, CatalogRequest, CatalogResponse, JobCounts, JobNumber, JobProgressMark, JobRecord, Response,
    ShardId, ShardRequest,
};
use tokio::time::Instant;

use crate::{Client, ClientError, JobListing, Result};

/// The catalog keeps the ages. Until cluster version 5 is active, this process does.
#[derive(Default)]
pub(super) struct JobAgeMeter {
    start_times: BTreeMap<JobNumber, (JobProgressMark, Instant)>,
}

impl JobAgeMeter {
    /// A change of the catalog's leader loses the time since the last call.
    pub(super) async fn advance_clock(client: &Client) -> Result<()> {
        if client.is_version_active(CLUSTER_VERSION_5).await? {
            request_ages(client, &[]).await?;
        }
        Ok(())
    }

    /// Returns a lower bound of the age of each of `jobs`, which must be all jobs.
    pub(super) async fn measure_ages(&mut self, client: &Client, jobs: &[JobListing]) -> Result<Vec<Duration>> {
        let marks =
            Vec::from_iter(jobs.iter().map(|job| (job.record.number, create_mark(&job.record, job.counts.as_ref()))));
        let mut ages = Vec::new();
        if client.is_version_active(CLUSTER_VERSION_5).await? {
            for batch in marks.chunks(JobProgressMark::BATCH_LENGTH_MAX) {
                ages.extend(request_ages(client, batch).await?);
            }
            return Ok(ages);
        }
        let previous_times = std::mem::take(&mut self.start_times);
        for (job, mark) in marks {
            let previous = previous_times.get(&job).filter(|(previous_mark, _)| *previous_mark == mark);
            let start_time = previous.map_or_else(Instant::now, |&(_, time)| time);
            self.start_times.insert(job, (mark, start_time));
            ages.push(start_time.elapsed());
        }
        Ok(ages)
    }
}

fn create_mark(job: &JobRecord, counts: Option<&JobCounts>) -> JobProgressMark {
    let (launched_count, finished_count, last_result_at_ms) = counts
        .map(|counts| (counts.launched_count, counts.finished_count, counts.last_result_at_ms))
        .unwrap_or_default();
    JobProgressMark { launched_count, finished_count, last_result_at_ms, retry_link_count: job.retries.len() as u64 }
}

async fn request_ages(client: &Client, marks: &[(JobNumber, JobProgressMark)]) -> Result<Vec<Duration>> {
    let request = ShardRequest::Catalog(CatalogRequest::MeasureJobAges(marks.to_vec()));
    match client.send_request(ShardId::METADATA, request).await? {
        Response::Catalog(CatalogResponse::JobAges(ages)) => Ok(ages),
        _ => Err(ClientError::unexpected_response("the ages of jobs")),
    }
}

#[test]
fn retry_changes_the_mark_of_a_job_whose_last_result_has_a_future_date() {
    use meshvm_protocol::{RetryLink, Status};

    let build_counts = |status, date_ms| JobCounts {
        launched_count: 1,
        finished_count: 1,
        status_counts: [(status, 1)].into(),
        last_result_at_ms: Some(date_ms),
        ..JobCounts::default()
    };
    let (mut job, mut counts) = (JobRecord::default(), build_counts(Status::Failed, u64::MAX));
    let first_mark = create_mark(&job, Some(&counts));
    job.retries.push(RetryLink { name: "retry".to_owned(), replaced_counts: counts.status_counts.clone() });
    counts.apply_retry(&job.retries[0], &build_counts(Status::Completed, 1));
    assert_ne!(create_mark(&job, Some(&counts)), first_mark);
}
