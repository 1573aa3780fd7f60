//! The operator of reshards.

use std::time::Duration;

use meshvm_client::{ClientError, OperationPhase};
use meshvm_protocol::{ClusterMap, REPLICA_COUNT, RequestError};
use rand::Rng;

use super::Context;
use super::command::CommandError;
use crate::violation::require;
use crate::{Scenario, Violation};

const INTERVAL_MAX: Duration = Duration::from_millis(1500);
const CANCELLATION_PROBABILITY: f64 = 0.2;
const SHARD_COUNT_MAX: u32 = 6;
/// Each adds shards for good, which slows the run.
const RESHARD_COUNT_MAX: usize = 3;

impl Context {
    /// Includes the shards of every reshard that any node knows to have ended.
    pub(super) fn copy_latest_map(&self) -> ClusterMap {
        self.latest_map.borrow().clone()
    }

    /// An automatic reshard waits for as long as the nodes run two releases, or too few remain to finish a move.
    pub(super) fn is_resharding(&self) -> bool {
        let map = self.latest_map.borrow();
        let usable_count = map.members.keys().filter(|&&node| map.may_hold_replicas(node)).count();
        let has_blocked_move = usable_count < REPLICA_COUNT && map.count_moves() > 0;
        (map.resharding.is_due && !self.has_mixed_releases.get() && !has_blocked_move) || map.resharding.plan.is_some()
    }

    pub(super) async fn run_reshards(&self, scenario: &Scenario) -> Result<(), Violation> {
        for _ in self.iter_rounds(scenario, scenario.has_reshards).take(RESHARD_COUNT_MAX) {
            self.sleep_randomly(INTERVAL_MAX).await;
            let shard_count = self.get_scheduler().random.random_range(1..=SHARD_COUNT_MAX);
            match self
                .prepare_command("cluster reshard")
                .repeat(async |client| client.start_reshard(shard_count).await)
                .await
            {
                // An automatic one is running.
                Err(CommandError { cause: ClientError::Refused(RequestError::OperationConflict(_)), .. }) => {}
                started => self.finish_reshard(&started?.operation_id, shard_count).await?,
            }
        }
        Ok(())
    }

    async fn finish_reshard(&self, id: &str, shard_count: u32) -> Result<(), Violation> {
        if self.draw_bool(CANCELLATION_PROBABILITY) {
            self.sleep_randomly(INTERVAL_MAX).await;
            match self
                .prepare_command("operation cancel")
                .repeat(async |client| client.cancel_operation_and_wait(id).await)
                .await
            {
                Err(CommandError { cause: ClientError::Refused(RequestError::OperationConflict(_)), .. }) => {}
                outcome => drop(outcome?),
            }
        }
        let status = loop {
            let status = self
                .prepare_command("operation status")
                .repeat(async |client| client.get_operation_status(id).await)
                .await?;
            if status.has_ended() {
                break status;
            }
            self.sleep_randomly(INTERVAL_MAX / 4).await;
        };
        let map = self.copy_latest_map();
        let has_count = map.iter_layouts().any(|layout| layout.shard_count == shard_count);
        require!(
            has_count || status.state != OperationPhase::Succeeded,
            CommandsKeepPromises,
            "{status:?} left {map:?}"
        );
        self.count_event(&format!("reshards {}", status.state));
        Ok(())
    }
}
