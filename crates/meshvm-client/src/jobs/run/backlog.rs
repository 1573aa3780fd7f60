//! Limits the programs that a run has launched at one home and that have no result yet.
//!
//! A launch that waits at its home until a checkpoint is written to the store, read back and deleted again, on three
//! replicas. So a run whose results arrive quickly launches only as far ahead as stays in memory
//! (journal/decisions/large-jobs.md).

use std::time::Duration;

use meshvm_protocol::ClusterMap;
use tokio::time::{Instant, sleep_until};

/// Twice the programs of one job that a node runs at once.
const PROGRAMS_PER_NODE: u64 = 8192;
/// A limit that has stopped the launches for this long doubles. So a slow job, or one whose results nobody reads, is soon
/// launched completely, and no longer depends on its client.
const GROWTH_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct BacklogLimit {
    program_count_max: u64,
    /// Present while the limit is reached.
    growth_time: Option<Instant>,
}

impl BacklogLimit {
    pub(crate) fn new(map: &ClusterMap) -> Self {
        Self { program_count_max: map.scale_to_shard(PROGRAMS_PER_NODE), growth_time: None }
    }

    /// Records the home's `unfinished_count`, and returns whether the next launches must wait.
    pub(crate) fn is_full(&mut self, unfinished_count: u64) -> bool {
        let is_full = unfinished_count >= self.program_count_max;
        self.growth_time = is_full.then(|| self.growth_time.unwrap_or_else(|| Instant::now() + GROWTH_DELAY));
        is_full
    }

    /// Cancel-safe.
    pub(crate) async fn wait_and_grow(&mut self) {
        if let Some(growth_time) = self.growth_time {
            sleep_until(growth_time).await;
            (self.program_count_max, self.growth_time) = (2 * self.program_count_max, None);
        }
    }
}

#[tokio::test]
async fn limit_doubles_only_after_it_was_reached() {
    let mut limit = BacklogLimit { program_count_max: 10, growth_time: None };
    assert_eq!([10, 9].map(|count| limit.is_full(count)), [true, false]);
    limit.wait_and_grow().await;
    assert!(limit.is_full(10));
    limit.wait_and_grow().await;
    assert_eq!([19, 20].map(|count| limit.is_full(count)), [false, true]);
}
