//! The last phase of some seeds beyond the promise: the metadata shard loses the end of some operations, or keeps a job and
//! loses its retries.
//!
//! Random faults almost never stop one replica at such a time, and then wipe the other two.

use std::time::Duration;

use meshvm_protocol::ShardId;

use crate::simulation::Simulation;
use crate::{FaultKind, Mode, Violation};

/// The recovery starts the node earlier.
const DOWNTIME: Duration = Duration::from_secs(3600);

impl Simulation<'_> {
    /// Follows a run that has passed all checks.
    pub(crate) fn run_catalog_loss(&mut self) -> Result<(), Violation> {
        let (scenario, context) = (self.scenario, self.context);
        // Otherwise a node may have been removed, or be dead.
        let has_founding_nodes = scenario.operations.is_empty() && scenario.outage.is_none();
        let is_enabled = scenario.mode == Mode::BeyondPromise && scenario.has_client_rounds;
        if !is_enabled || !has_founding_nodes {
            return Ok(());
        }
        // With three nodes, the data shards would lose the retries too.
        if scenario.node_count > 3 && (scenario.seed / 4).is_multiple_of(2) {
            let round = context.generate_retried_round(scenario.seed);
            self.finish_clients(context.launch_retried_round(&round))?;
            self.roll_back_catalog(context.run_retries(&round))?;
            return self.finish_clients(context.check_lost_retries(&round));
        }
        self.finish_clients(context.start_recovered_operations())?;
        let ended = self.roll_back_catalog(context.end_recovered_operations())?;
        self.finish_clients(context.check_recovered_operations(&ended))?;
        self.wait_for_collection()
    }

    /// Runs `clients` while one replica of the metadata shard is down, and recovers that shard from it.
    fn roll_back_catalog<T>(&mut self, clients: impl Future<Output = Result<T, Violation>>) -> Result<T, Violation> {
        // The balancer also moves replicas without a change of the members.
        let replicas = self.context.latest_map.borrow().get_replicas(ShardId::METADATA).to_vec();
        self.inject_fault(replicas[0], FaultKind::Crash, DOWNTIME);
        let output = self.finish_clients(clients)?;
        replicas[1..].iter().for_each(|&node| self.inject_fault(node, FaultKind::WipeDisk, DOWNTIME));
        self.recover_cluster().map(|()| output)
    }
}
