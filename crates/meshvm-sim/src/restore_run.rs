//! The second run of a seed, which restores the backup of the first into a new cluster with the same faults.

use meshvm_protocol::{OLDEST_CLUSTER_VERSION, ShardId};

use crate::faults::Phase;
use crate::history::{BackupHistory, History};
use crate::simulation::Simulation;
use crate::{Scenario, Target, Violation, checks};

impl Scenario {
    /// Returns the scenario of the new cluster, which usually has another number of shards.
    pub(crate) fn derive_restore_scenario(&self, backup: &BackupHistory) -> Self {
        let data_shard_count = 1 + (self.seed / 13 % 5) as u32;
        let mut scenario = Self { seed: !self.seed, data_shard_count, has_late_requests: false, ..self.clone() };
        (scenario.operations, scenario.move_fault_duration, scenario.outage) = Default::default();
        // A cluster refuses a backup of a version that it has not activated.
        scenario.upgrade_time.take_if(|_| backup.read_header().format_version > OLDEST_CLUSTER_VERSION);
        scenario
            .faults
            .retain(|fault| !matches!(fault.target, Target::Replicas(ShardId(shard)) if shard > data_shard_count));
        scenario
    }
}

impl Simulation<'_> {
    pub(crate) fn run_restore(&mut self, source: &History) -> Result<(), Violation> {
        let (scenario, context) = (self.scenario, self.context);
        context.history.borrow_mut().job_rounds = source.job_rounds.clone();
        let workload = self.run_workload(async {
            context.run_restore(scenario, source).await?;
            context.sleep_until(scenario.heal_time).await;
            context.wait_for_catalog().await?;
            context.export_records().await
        })?;
        self.phase = Phase::Finished;
        if self.has_exceeded_promise && workload.is_none() {
            self.recover_cluster()?;
            return self.restore_after_recovery(source);
        }
        workload.unwrap_or_else(|| Err(self.describe_stall()))?;
        self.finish_restore(source)
    }

    /// Restores the backup of `source` on top of what the recovery has left.
    pub(crate) fn restore_after_recovery(&mut self, source: &History) -> Result<(), Violation> {
        let context = self.context;
        self.finish_clients(context.restore_after_recovery(self.scenario, source))?;
        // The restore takes the records back in time.
        context.history.borrow_mut().reads.clear();
        context.history.borrow_mut().final_records.clear();
        self.finish_clients(context.export_records())?;
        self.finish_restore(source)
    }

    fn finish_restore(&mut self, source: &History) -> Result<(), Violation> {
        checks::check_restore(self.scenario, source, &self.context.history.borrow())?;
        self.finish_clients(self.context.clean_up_restore(source))?;
        self.wait_for_collection()
    }
}
