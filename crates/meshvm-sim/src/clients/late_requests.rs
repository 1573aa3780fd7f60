//! Late copies of requests. A client repeats a request that has no answer, and the first copy can arrive at any later time.

use std::time::Duration;

use futures::future::join_all;
use meshvm_protocol::{JobRequest, RecordRequest, Request, ShardId, ShardRequest};
use rand::seq::{IndexedRandom, SliceRandom};

use super::Context;
use crate::{Scenario, Violation};

const COPY_INTERVAL_MAX: Duration = Duration::from_millis(100);
const REPLAY_BATCH_LENGTH: usize = 100;

impl Context {
    /// Keeps a copy of `request`, unless it is one of the frequent reads.
    pub(super) fn delay_request(&self, shard: ShardId, request: &ShardRequest) {
        if let Some(requests) = &self.late_requests
            && !matches!(
                request.strip_fence(),
                ShardRequest::Jobs(JobRequest::GetJobProgress { .. } | JobRequest::ReadResults { .. })
                    | ShardRequest::Records(RecordRequest::ReadRecords(_))
            )
        {
            requests.borrow_mut().push((shard, request.clone()));
        }
    }

    /// Sends copies of random earlier requests until the faults end.
    pub(super) async fn send_late_requests(&self, scenario: &Scenario) -> Result<(), Violation> {
        while let Some(requests) = &self.late_requests
            && self.get_time() < scenario.heal_time
        {
            self.sleep_randomly(COPY_INTERVAL_MAX).await;
            let late_request = requests.borrow().choose(&mut self.get_scheduler().random).cloned();
            if let Some((shard, request)) = late_request {
                let encoded = postcard::to_stdvec(&Request::Shard(shard, request)).expect("a request is serializable");
                self.call_node(self.choose_replica(shard), &encoded).await;
            }
        }
        Ok(())
    }

    /// Delivers a copy of every earlier request to its leader, in a random order.
    pub(super) async fn replay_requests(&self) {
        let mut requests = self.late_requests.as_ref().map(|requests| requests.take()).unwrap_or_default();
        requests.shuffle(&mut self.get_scheduler().random);
        self.history.borrow_mut().replayed_count += requests.len() as u64;
        for requests in requests.chunks(REPLAY_BATCH_LENGTH) {
            join_all(requests.iter().map(|(shard, request)| self.call_shard(*shard, request.clone()))).await;
        }
    }
}
