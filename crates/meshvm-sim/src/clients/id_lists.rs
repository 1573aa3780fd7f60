//! A run whose ids do not fit in one request, and which is interrupted once it has recorded them.

use std::num::NonZeroU32;

use meshvm_client::{Client, Inputs, RunOptions};
use meshvm_core::Config;
use meshvm_protocol::{BATCH_BYTES, NAME_BYTES_MAX};

use super::Context;
use crate::violation::require;
use crate::{Scenario, Violation};

/// One of this many consecutive seeds has this run, if it has the default memory budget.
const SEED_PERIOD: u64 = 13;
const JOB_ID: &str = "long-ids";
const PROGRAM_COUNT: usize = BATCH_BYTES / NAME_BYTES_MAX + 100;

impl Context {
    pub(super) async fn record_long_id_list(&self, scenario: &Scenario) -> Result<(), Violation> {
        let has_memory = scenario.config.memory_budget_bytes == Config::default().memory_budget_bytes;
        if !(scenario.has_client_rounds && has_memory && scenario.seed % SEED_PERIOD == 2) {
            return Ok(());
        }
        let start_run = async |client: Client| {
            let inputs =
                Inputs::from_json((0..PROGRAM_COUNT).map(|index| (format!("{index:0NAME_BYTES_MAX$}"), "{}")))?;
            let options =
                RunOptions { job_id: Some(JOB_ID.to_owned()), rate: NonZeroU32::new(1), ..Default::default() };
            client.start_run(scenario.jobs[0].build_definition(), inputs, options).await.map(drop)
        };
        let command = self.prepare_command(format!("run {JOB_ID}"));
        command.repeat(start_run).await?;
        let counts = command.repeat(async |client| client.get_job_status(JOB_ID).await).await?.counts;
        let is_expected = counts.planned_count == Some(PROGRAM_COUNT as u64) && !counts.is_launch_complete;
        require!(is_expected, CommandsKeepPromises, "an interrupted run of {PROGRAM_COUNT} programs has {counts:?}");
        self.delete_job(JOB_ID).await
    }
}
