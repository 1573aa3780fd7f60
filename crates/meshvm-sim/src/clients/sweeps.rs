//! The user who runs jobs over partitions (see `meshvm_serializability::sweeps`).

use futures::future::try_join;
use meshvm_client::{Client, ClientError, DefinitionArguments, Inputs, RunOptions};
use meshvm_protocol::JobSource;
use meshvm_serializability::sweeps::{SOURCE, SweepJob};
use meshvm_serializability::undo::RecordName;
use rand::Rng;
use serde_json::Value;

use super::Context;
use super::combined_jobs::{SPIN_COUNT, read_output_lines};
use super::records::Line;
use crate::violation::violation;
use crate::{Scenario, Violation};

/// The share of the seeds that have such jobs.
const SEED_SHARE: f64 = 0.3;
const PROGRAM_COUNT_MAX: usize = 60;

async fn run_sweep(job: &SweepJob, client: &Client) -> Result<Vec<Value>, ClientError> {
    let source = JobSource { source: SOURCE.to_owned(), ..Default::default() };
    let (definition, source) = DefinitionArguments::default().compile_run(source, None, job.combines).await?;
    let options = RunOptions { job_id: Some(job.name.clone()), source: Some(source), ..Default::default() };
    read_output_lines(client.start_run(definition, Inputs::from_partitions(format!("{}/", job.name)), options).await?)
        .await
}

impl Context {
    pub(super) async fn run_sweep_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            let job = {
                let random = &mut self.get_scheduler().random;
                let program_count = random.random_range(1..=PROGRAM_COUNT_MAX);
                SweepJob::generate(&format!("sweep{round_index}"), program_count, SPIN_COUNT, random)
            };
            let create_line = |(RecordName { partition, key }, value)| Line { partition, key, value };
            self.import_lines(&Vec::from_iter(job.iter_records().map(create_line))).await?;
            self.sleep_until_next_launch(scenario).await;
            let command = self.prepare_command(format!("run {}", job.name));
            let run = async { Ok(command.repeat(async |client| run_sweep(&job, &client).await).await?) };
            let (lines, ()) = try_join(run, self.reschedule_randomly(&job.name)).await?;
            let outcome = job.check_outcome(&lines, &self.export_values(&job.name).await?);
            outcome.map_err(|description| violation!(OneCorrectResult, "{description}"))?;
            self.delete_job(&job.name).await?;
            self.count_event("sweep rounds");
        }
        Ok(())
    }
}
