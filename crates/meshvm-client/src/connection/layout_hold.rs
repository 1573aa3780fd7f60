//! Postpones the switch of a reshard while a command reads the pages of all shards.

use std::time::Duration;

use meshvm_protocol::{LAYOUT_HOLD_DURATION, Layout, ShardId, ShardRequest};
use rand::Rng;
use tokio::time::{sleep, timeout};

use super::Client;
use crate::environment::Random;

const RENEWAL_INTERVAL: Duration = LAYOUT_HOLD_DURATION.checked_div(5).unwrap();

impl Client {
    /// Runs `work` on the current layout. If this process or the metadata shard is silent for a few seconds, a shard may
    /// still answer `ShardRetired`. With `wait_max`, `work` also begins without an answer of the metadata shard.
    pub(crate) async fn hold_layout<F: Future>(
        &self,
        wait_max: Option<Duration>,
        work: impl FnOnce(Layout) -> F,
    ) -> F::Output {
        let hold_id = Random.random();
        let send_hold = || self.send_request(ShardId::METADATA, ShardRequest::HoldLayout(hold_id));
        let is_held = timeout(wait_max.unwrap_or(self.options().request_timeout), send_hold()).await.is_ok();
        let renewals = async {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                _ = send_hold().await;
            }
        };
        let output = tokio::select! {
            biased;
            output = work(self.map().get_layout()) => output,
            () = renewals => unreachable!("the renewals do not end"),
        };
        // Otherwise commands that follow each other within `LAYOUT_HOLD_DURATION` would postpone the switch indefinitely.
        if is_held {
            _ = timeout(RENEWAL_INTERVAL, self.send_request(ShardId::METADATA, ShardRequest::ReleaseLayout(hold_id)))
                .await;
        }
        output
    }
}
