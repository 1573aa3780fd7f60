//! Reads the results of one job from one home shard, in order.

use std::time::Duration;

use meshvm_protocol::{FORWARDED_PAGE_BYTES, JobNumber, ProgramResult, ShardId};

use crate::{Client, Result};

/// The reciprocal of the rate of `ReadResults` requests that one reader aims to stay below.
const POLL_COST: Duration = Duration::from_micros(100);
const POLL_DELAY_MAX: Duration = Duration::from_secs(2);
/// A shard is polled at full speed when the job has fewer unfinished programs than this per poll in a round.
const RESULTS_PER_POLL: u64 = 4;

pub(crate) struct ResultCursor {
    client: Client,
    shard: ShardId,
    job: JobNumber,
    pub(crate) next_index: u64,
}

impl ResultCursor {
    pub(crate) fn new(client: &Client, shard: ShardId, job: JobNumber) -> Self {
        Self { client: client.clone(), shard, job, next_index: 0 }
    }

    /// Lets results accumulate while the job has many (`unfinished_count`) to come, so that a large job does not cost
    /// one request per result and the last results are not delayed. Pass the page to `advance_past`.
    pub(crate) fn read_page(&self, unfinished_count: u64) -> impl Future<Output = Result<Vec<ProgramResult>>> + use<> {
        let (client, &Self { shard, job, next_index, .. }) = (self.client.clone(), self);
        let poll_count = (unfinished_count / RESULTS_PER_POLL).min(client.map().data_shard_count().into());
        let delay = (POLL_COST * poll_count as u32).min(POLL_DELAY_MAX);
        async move {
            // The timer's resolution is 1 ms.
            if next_index > 0 && delay >= Duration::from_millis(1) {
                tokio::time::sleep(delay).await;
            }
            client.read_results(shard, job, next_index).await
        }
    }

    pub(crate) fn advance_past(&mut self, page: &[ProgramResult]) {
        self.next_index += page.len() as u64;
        // So many bytes pay for a connection.
        if page.iter().map(ProgramResult::estimate_bytes).sum::<usize>() >= FORWARDED_PAGE_BYTES {
            self.client = self.client.bypass_gateways();
        }
    }
}
