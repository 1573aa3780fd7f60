//! The last phase of some seeds beyond the promise: the metadata shard keeps a job and loses its retries.
//!
//! Random faults almost never stop one replica between a job and its retry, and then wipe the other two.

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
        // With three nodes, the data shards would lose the retries too.
        if !is_enabled || scenario.node_count <= 3 || !has_founding_nodes {
            return Ok(());
        }
        let round = context.generate_retried_round(scenario.seed);
        self.finish_clients(context.launch_retried_round(&round))?;
        // The balancer also moves replicas without a change of the members.
        let replicas = context.latest_map.borrow().get_replicas(ShardId::METADATA).to_vec();
        self.inject_fault(replicas[0], FaultKind::Crash, DOWNTIME);
        self.finish_clients(context.run_retries(&round))?;
        replicas[1..].iter().for_each(|&node| self.inject_fault(node, FaultKind::WipeDisk, DOWNTIME));
        self.recover_cluster()?;
        self.finish_clients(context.check_lost_retries(&round))
    }
}
