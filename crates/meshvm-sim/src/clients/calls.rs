//! The callers of a service, whose calls may be refused or expire (see `meshvm_serializability::calls`).

use std::num::NonZeroUsize;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use meshvm_client::{CallOptions, Client, ClientError, JobRetry};
use meshvm_protocol::{JobSource, RequestError};
use meshvm_serializability::calls::{CallJob, PlannedCall};
use rand::Rng;
use serde_json::Value;

use super::Context;
use super::command::{CommandError, parse_lines};
use crate::violation::violation;
use crate::{Scenario, Violation};

/// The share of the seeds that have such jobs.
const SEED_SHARE: f64 = 0.4;
const CALL_COUNT_MAX: usize = 16;
const CALL_DELAY_MAX: Duration = Duration::from_millis(1500);

async fn send_call(client: &Client, job: &CallJob, call: &PlannedCall) -> Result<Value, ClientError> {
    let source = Some(JobSource { source: job.build_source(), ..Default::default() });
    let options =
        CallOptions { job_id: job.name.clone(), source, start_timeout: call.start_timeout, ..Default::default() };
    let batch = client.call_program(&options, call.id.clone(), call.input.as_bytes()).await?;
    Ok(parse_lines(&batch.json_lines)?.remove(0))
}

impl Context {
    pub(super) async fn run_call_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            let job = {
                let random = &mut self.get_scheduler().random;
                CallJob::generate(&format!("calls{round_index}"), random.random_range(1..=CALL_COUNT_MAX), random)
            };
            self.sleep_until_next_launch(scenario).await;
            self.history.borrow_mut().call_jobs.push(job.clone());
            let calls = async { Ok(self.send_calls(&job, CALL_DELAY_MAX).await?) };
            let (lines, ()) = try_join(calls, self.reschedule_randomly(&job.name)).await?;
            self.check_calls(&job, &lines, true).await?;
            self.retry_expired_calls(&job).await?;
            self.delete_job(&job.name).await?;
            self.count_event("call rounds");
        }
        Ok(())
    }

    /// Half of the calls are simultaneous.
    async fn send_calls(&self, job: &CallJob, delay_max: Duration) -> Result<Vec<Value>, CommandError> {
        let calls = job.calls.iter().map(async |call| {
            if !delay_max.is_zero() && self.draw_bool(0.5) {
                self.sleep_randomly(delay_max).await;
            }
            let command = self.prepare_command(format!("call {} --id {}", job.name, call.id));
            command.repeat(async |client| send_call(&client, job, call).await).await
        });
        try_join_all(calls).await
    }

    async fn check_calls(&self, job: &CallJob, lines: &[Value], may_expire: bool) -> Result<(), Violation> {
        let records = self.export_values(&job.name).await?;
        job.check_results(lines, may_expire, &records)
            .map_err(|description| violation!(WritesApplyOnce, "{description}"))
    }

    async fn retry_expired_calls(&self, job: &CallJob) -> Result<(), Violation> {
        let request = JobRetry { job_id: job.name.clone(), number: Some(NonZeroUsize::MIN), ..Default::default() };
        let retry = async |client: Client| {
            if let Some(plan) = client.plan_retry(&request).await? {
                client.start_run(plan.definition, plan.inputs, plan.options).await?.finish().await?;
            }
            try_join_all(job.calls.iter().map(|call| send_call(&client, job, call))).await
        };
        let lines = self.prepare_command(format!("job retry {}", job.name)).repeat(retry).await?;
        self.check_calls(job, &lines, false).await
    }

    /// Repeats the calls of the cluster whose backup was restored. Each program must still run once.
    pub(super) async fn repeat_call_rounds(&self, jobs: &[CallJob]) -> Result<(), Violation> {
        for job in jobs {
            self.resume_job(&job.name).await?;
            match self.send_calls(job, Duration::ZERO).await {
                Err(CommandError { cause: ClientError::Refused(RequestError::JobDeleted), .. }) => continue,
                lines => drop(lines?),
            }
            self.retry_expired_calls(job).await?;
        }
        Ok(())
    }
}
