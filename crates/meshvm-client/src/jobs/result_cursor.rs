//! Reads the results of one job from one home shard, in order.

use std::collections::VecDeque;
use std::time::Duration;

use meshvm_protocol::{
    FORWARDED_PAGE_BYTES, JobNumber, JobRequest, JobResponse, LAUNCH_PAGE_LENGTH, ProgramResult, Response, ShardId,
    ShardRequest,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::jobs::catalog::JOB_POLL_INTERVAL;
use crate::jobs::rollback_check::RollbackCheck;
use crate::page_gate::PageSlot;
use crate::{Client, ClientError, Result, ResultBatch};

/// The reciprocal of the rate of `ReadResults` requests that one reader aims to stay below.
const POLL_COST: Duration = Duration::from_micros(100);
const POLL_DELAY_MAX: Duration = Duration::from_secs(2);
/// A shard is polled at full speed when the job has fewer unfinished programs than this per poll in a round.
const RESULTS_PER_POLL: u64 = 4;

/// Returns a time within `delay_max`, which is at least 1 ms, at which other cursors poll too, so that their requests
/// and responses share packets.
fn find_next_round(first_round: Instant, now: Instant, delay_max: Duration) -> Instant {
    let period_ms = 1 << delay_max.as_millis().ilog2();
    first_round + Duration::from_millis(((now - first_round).as_millis() as u64 + 1).next_multiple_of(period_ms))
}

pub(crate) struct ResultCursor {
    client: Client,
    shard: ShardId,
    job: JobNumber,
    pub(crate) next_index: u64,
    pub(crate) rollback_check: RollbackCheck,
}

impl ResultCursor {
    pub(crate) fn new(client: &Client, shard: ShardId, job: JobNumber) -> Self {
        Self { client: client.clone(), shard, job, next_index: 0, rollback_check: RollbackCheck::default() }
    }

    /// Lets results accumulate while the job has many (`unfinished_count`) to come, so that a large job does not cost
    /// one request per result and the last results are not delayed.
    pub(crate) fn wait_for_round(&self, unfinished_count: u64) -> impl Future<Output = ()> + use<> {
        let poll_count = (unfinished_count / RESULTS_PER_POLL).min(self.client.map().data_shard_count().into());
        let (delay, next_index) = ((POLL_COST * poll_count as u32).min(POLL_DELAY_MAX), self.next_index);
        let first_round = self.client.get_connect_time();
        async move {
            // The timer's resolution is 1 ms.
            if next_index > 0 && delay >= Duration::from_millis(1) {
                sleep_until(find_next_round(first_round, Instant::now(), delay)).await;
            }
        }
    }

    /// Reads after `wait_for_round`. Pass the page to `advance_past`.
    pub(crate) fn read_page(&self, unfinished_count: u64) -> impl Future<Output = Result<Vec<ProgramResult>>> + use<> {
        let (client, &Self { shard, job, next_index, .. }) = (self.client.clone(), self);
        let (round, rollback_check) = (self.wait_for_round(unfinished_count), self.rollback_check.clone());
        async move {
            round.await;
            let (page, origin) = client.read_result_page(shard, job, next_index).await?;
            rollback_check.verify_page(&client, shard, job, &page, origin).await?;
            Ok(page)
        }
    }

    /// Reads a page, sends about `byte_count` of its results before `end_index`, and returns their number.
    pub(crate) async fn send_batch(
        &mut self,
        mut slot: PageSlot<'_, ResultBatch>,
        end_index: u64,
        byte_count: usize,
    ) -> Result<u64> {
        let request = ShardRequest::Jobs(JobRequest::ReadResults { job: self.job, first_index: self.next_index });
        let Response::Jobs(JobResponse::Results(mut page, origin)) =
            slot.read_page(|| self.client.send_request(self.shard, request.clone())).await?
        else {
            return Err(ClientError::unexpected_response("results"));
        };
        self.rollback_check.verify_page(&self.client, self.shard, self.job, &page, origin).await?;
        page.truncate((end_index - self.next_index) as usize);
        let mut results = VecDeque::from_iter(page.iter().map(|result| (result.clone(), None)));
        let batch = ResultBatch::unpack_up_to(byte_count, &mut results)?;
        page.truncate(batch.programs.len());
        self.advance_past(&page);
        if !page.is_empty() {
            slot.send(batch);
        }
        Ok(page.len() as u64)
    }

    /// Waits for an index that follows the results of the shard's first `launched_count` programs. It exceeds
    /// `launched_count` only if the job has later launches, whose results may come first.
    pub(crate) async fn find_end_index(&self, launched_count: u64) -> Result<u64> {
        let (mut serials, mut first_serial) = (None, 0);
        loop {
            let request = ShardRequest::Jobs(JobRequest::FindResultEnd {
                job: self.job,
                launched_count,
                pending_serials: serials,
            });
            let Response::Jobs(JobResponse::ResultEnd { end_index, pending_serials }) =
                self.client.send_request(self.shard, request).await?
            else {
                return Err(ClientError::unexpected_response("the end index of results"));
            };
            if pending_serials.is_empty() {
                return Ok(end_index);
            }
            // After a full page, the scan continues at once.
            if pending_serials.start < first_serial + LAUNCH_PAGE_LENGTH as u64 {
                sleep(JOB_POLL_INTERVAL).await;
            }
            (first_serial, serials) = (pending_serials.start, Some(pending_serials));
        }
    }

    pub(crate) fn advance_past(&mut self, page: &[ProgramResult]) {
        self.next_index += page.len() as u64;
        self.rollback_check.add_results(page);
        // So many bytes pay for a connection.
        if page.iter().map(ProgramResult::estimate_bytes).sum::<usize>() >= FORWARDED_PAGE_BYTES {
            self.client = self.client.bypass_gateways();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_with_different_times_and_delays_meet_in_one_round() {
        let first_round = Instant::now();
        let get_time = |milliseconds| first_round + Duration::from_millis(milliseconds);
        for (now_ms, delay_ms, expected_ms) in [(128, 160, 256), (200, 130, 256), (255, 40, 256), (256, 1, 257)] {
            assert_eq!(
                find_next_round(first_round, get_time(now_ms), Duration::from_millis(delay_ms)),
                get_time(expected_ms)
            );
        }
    }
}
