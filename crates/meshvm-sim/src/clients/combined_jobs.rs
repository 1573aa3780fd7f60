//! The user who runs, cancels and retries jobs with `--combine` (see `meshvm_serializability::combining`).

use std::time::Duration;

use futures::future::try_join3;
use meshvm_client::{Client, ClientError, DefinitionArguments, Inputs, JobRetry, JobRun, RunOptions};
use meshvm_protocol::{JobSource, RequestError};
use meshvm_serializability::combining::{CombinedJob, RETRY_PARAMETERS, RUN_PARAMETERS};
use rand::Rng;
use serde_json::Value;

use super::Context;
use super::command::{CommandError, parse_lines};
use crate::violation::{require, violation};
use crate::{Scenario, Violation};

/// The share of the seeds that have such jobs.
const SEED_SHARE: f64 = 0.5;
/// Exceeds a slice, and keeps a worker busy while further results arrive.
pub(super) const SPIN_COUNT: u32 = 400_000;
const PROGRAM_COUNT_MAX: usize = 24;
const CANCELLATION_DELAY_MAX: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub(crate) struct CombinedRound {
    job: CombinedJob,
    is_cancelled: bool,
}

fn create_arguments(parameters: &str) -> DefinitionArguments {
    DefinitionArguments { parameters: Some(parameters.to_owned()), ..Default::default() }
}

pub(super) async fn read_output_lines(mut run: JobRun) -> Result<Vec<Value>, ClientError> {
    let mut lines = Vec::new();
    while let Some(batch) = run.next_batch().await? {
        lines.extend(parse_lines::<Value>(&batch.json_lines)?);
    }
    run.finish().await.map(|_| lines)
}

impl CombinedRound {
    async fn run_job(&self, client: &Client) -> Result<Vec<Value>, ClientError> {
        let source = JobSource { source: self.job.build_source(), ..Default::default() };
        let (definition, source) = create_arguments(RUN_PARAMETERS).compile_run(source, None, true).await?;
        let inputs = Inputs::from_json(self.job.iter_inputs().map(|(id, input)| (id, input.to_string())))?;
        let options = RunOptions { job_id: Some(self.job.name.clone()), source: Some(source), ..Default::default() };
        read_output_lines(client.start_run(definition, inputs, options).await?).await
    }

    /// Completes all programs, and returns the output of `job results`.
    async fn retry_job(&self, client: &Client) -> Result<Vec<Value>, ClientError> {
        let retry = JobRetry {
            job_id: self.job.name.clone(),
            definition: create_arguments(RETRY_PARAMETERS),
            may_repeat_writes: self.is_cancelled,
            number: Some(std::num::NonZeroUsize::MIN),
            ..Default::default()
        };
        if let Some(plan) = client.plan_retry(&retry).await? {
            client.start_run(plan.definition, plan.inputs, plan.options).await?.finish().await?;
        }
        let (mut results, mut lines) = (client.open_results(&self.job.name).await?, Vec::new());
        while let Some(batch) = results.next_batch().await? {
            lines.extend(parse_lines::<Value>(&batch.json_lines)?);
        }
        Ok(lines)
    }
}

impl Context {
    pub(super) async fn run_combined_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            let round = {
                let random = &mut self.get_scheduler().random;
                let (name, program_count) =
                    (format!("combine{round_index}"), random.random_range(1..=PROGRAM_COUNT_MAX));
                let job = CombinedJob::generate(&name, program_count, SPIN_COUNT, random);
                CombinedRound { job, is_cancelled: random.random_bool(0.2) }
            };
            self.sleep_until_next_launch(scenario).await;
            self.history.borrow_mut().combined_rounds.push(round.clone());
            let name = &round.job.name;
            let run = async { Ok(self.repeat_combined_run(&round).await?) };
            let cancel = self.cancel_randomly(name, round.is_cancelled, CANCELLATION_DELAY_MAX);
            let (lines, (), ()) = try_join3(run, cancel, self.reschedule_randomly(name)).await?;
            let has_cancellation = round.is_cancelled && lines.iter().any(|line| line["status"] == "cancelled");
            if has_cancellation {
                let has_value = lines.iter().any(|line| line.get("combined").is_some());
                require!(!has_value, OneCorrectResult, "the cancelled job {name} has written {lines:?}");
            } else {
                round
                    .job
                    .check_first_output(&lines)
                    .map_err(|description| violation!(OneCorrectResult, "{description}"))?;
            }
            self.complete_combined_round(&round).await?;
            self.delete_job(name).await?;
            self.count_event("combined rounds");
        }
        Ok(())
    }

    async fn repeat_combined_run(&self, round: &CombinedRound) -> Result<Vec<Value>, CommandError> {
        self.prepare_command(format!("run {}", round.job.name))
            .repeat(async |client| round.run_job(&client).await)
            .await
    }

    async fn complete_combined_round(&self, round: &CombinedRound) -> Result<(), Violation> {
        let CombinedRound { job, is_cancelled } = round;
        let retry = async |client: Client| round.retry_job(&client).await;
        let lines = self.prepare_command(format!("job retry {}", job.name)).repeat(retry).await?;
        job.check_final_output(&lines).map_err(|description| violation!(OneCorrectResult, "{description}"))?;
        let records = self.export_values(&job.name).await?;
        job.check_records(*is_cancelled, &records).map_err(|description| violation!(WritesApplyOnce, "{description}"))
    }

    /// Repeats the last commands of the cluster whose backup was restored. They must give the same values.
    pub(super) async fn repeat_combined_rounds(&self, rounds: &[CombinedRound]) -> Result<(), Violation> {
        for round in rounds {
            self.resume_job(&round.job.name).await?;
            match self.repeat_combined_run(round).await {
                Err(CommandError { cause: ClientError::Refused(RequestError::JobDeleted), .. }) => continue,
                lines => drop(lines?),
            }
            self.complete_combined_round(round).await?;
        }
        Ok(())
    }
}
