//! The operator of a rolling upgrade.

use std::time::Duration;

use meshvm_client::ClientError;
use meshvm_protocol::NodeId;

use super::Context;
use super::command::CommandError;
use crate::scheduler::Event;
use crate::upgrades::NEXT_VERSION;
use crate::violation::require;
use crate::{FaultKind, Scenario, Violation};

const DOWNTIME: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(1);

impl Context {
    /// Repeats `cluster upgrade` until the faults end, and restarts a node that it names.
    pub(super) async fn upgrade_cluster(&self, scenario: &Scenario) -> Result<(), Violation> {
        let Some(upgrade_time) = scenario.upgrade_time else { return Ok(()) };
        self.sleep_until(upgrade_time).await;
        for _ in self.iter_rounds(scenario, true) {
            match self.prepare_command("cluster upgrade").attempt(async |client| client.upgrade_cluster().await).await {
                Ok(None) => continue,
                Ok(Some(report)) => {
                    let active = self.latest_map.borrow().get_cluster_version();
                    require!(report.cluster_version <= active, CommandsKeepPromises, "{report:?} in version {active}");
                    if report.cluster_version == NEXT_VERSION {
                        break;
                    }
                }
                Err(CommandError { cause: ClientError::UpgradeBlocked { nodes, problems, .. }, .. }) => {
                    self.count_event("blocked upgrades");
                    if problems.lines().nth(1).is_some_and(|line| line.contains("installed")) {
                        let event =
                            Event::Inject { node: NodeId(nodes[0]), kind: FaultKind::Crash, duration: DOWNTIME };
                        self.get_scheduler().schedule_event(Duration::ZERO, event);
                    }
                }
                Err(error) => return Err(error.into()),
            }
            self.sleep_randomly(RETRY_DELAY_MAX).await;
        }
        Ok(())
    }
}
