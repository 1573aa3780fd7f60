//! The user who runs, traces and cancels jobs of `map_parallel` (see `meshvm_serializability::trees`).

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join4;
use meshvm_client::{Client, ClientError, Inputs, RunOptions};
use meshvm_protocol::{Budget, JobDefinition, Placement, RequestError, Status};
use meshvm_serializability::trees::{SOURCE, TreeJob, check_changes};
use meshvm_vm::{Machine, Module, Outcome, StateError, Usage};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::Context;
use super::command::{CommandError, collect_lines};
use crate::violation::{require, violation};
use crate::workload::{decode_document, encode_document};
use crate::{Scenario, Violation};

/// The share of the seeds that have trees.
const SEED_SHARE: f64 = 0.5;
const SPIN_COUNT: u32 = 3000;
const INSPECTION_DELAY_MAX: Duration = Duration::from_millis(400);

static MODULE: LazyLock<Bytes> = LazyLock::new(|| meshvm_compiler::compile(SOURCE).expect("trees.py compiles").into());

#[derive(Clone)]
pub(crate) struct TreeRound {
    job: TreeJob,
    placement: Placement,
    is_cancelled: bool,
    /// The results of an uninterrupted run.
    predictions: Vec<Value>,
}

/// Returns the fields of a line of results that the checker compares.
fn describe_outcome(id: &str, Outcome { status, value, error, usage, output, .. }: Outcome) -> Value {
    let Usage { gas_used, hop_count, write_count } = usage;
    let value = value.as_deref().map(decode_document);
    json!({
        "id": id, "status": status, "value": value, "error": error, "output": output,
        "gas_used": gas_used, "hop_count": hop_count, "write_count": write_count,
    })
}

impl TreeRound {
    fn get_budget(&self) -> Budget {
        Budget { gas: self.job.gas_budget, ..Budget::default() }
    }

    fn build_run(&self) -> Result<(JobDefinition, Inputs), ClientError> {
        let budget = self.get_budget();
        let definition = JobDefinition {
            module: MODULE.clone(),
            budget,
            placement: self.placement,
            max_attempts: None,
            combiner: None,
        };
        Ok((definition, Inputs::from_json(self.job.iter_inputs().map(|(id, input)| (id, input.to_string())))?))
    }

    /// Runs each program by itself in memory.
    fn predict_results(&self) -> Vec<Value> {
        let (module, budget) = (Arc::new(Module::load(&MODULE).expect("the module is valid")), self.get_budget());
        let predict_result = |(id, input): (String, Value)| {
            let (mut machine, mut partitions) = (Machine::new(), BTreeMap::<String, BTreeMap<String, Vec<u8>>>::new());
            machine.start(&module, budget, encode_document(&input))?;
            let outcome = machine.run_tree(&module, budget, &mut |machine, partition| {
                Ok::<_, StateError>(machine.run(partitions.entry(partition.to_owned()).or_default(), u64::MAX))
            })?;
            Ok::<_, StateError>(describe_outcome(&id, outcome))
        };
        self.job.iter_inputs().map(|input| predict_result(input).expect("the VM reads its own states")).collect()
    }

    async fn run_job(&self, client: &Client) -> Result<Vec<Value>, ClientError> {
        let (definition, inputs) = self.build_run()?;
        let options = RunOptions { job_id: Some(self.job.name.clone()), ..Default::default() };
        let (mut run, mut lines) = (client.start_run(definition, inputs, options).await?, Vec::new());
        while let Some(batch) = run.next_batch().await? {
            lines.extend(
                batch.programs.into_iter().map(|program| describe_outcome(&program.program_id, program.outcome)),
            );
        }
        run.finish().await.map(|_| lines)
    }
}

impl Context {
    pub(super) async fn run_tree_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            let mut round = {
                let random = &mut self.get_scheduler().random;
                TreeRound {
                    job: TreeJob::generate(
                        &format!("fork{round_index}"),
                        random.random_range(1..6),
                        SPIN_COUNT,
                        random,
                    ),
                    placement: [Placement::Auto, Placement::Move, Placement::Fetch][random.random_range(0..3)],
                    is_cancelled: random.random_bool(0.25),
                    predictions: Vec::new(),
                }
            };
            round.predictions = round.predict_results();
            self.sleep_until_next_launch(scenario).await;
            self.history.borrow_mut().tree_rounds.push(round.clone());
            self.run_tree_round(&round).await?;
            self.count_event("tree rounds");
        }
        Ok(())
    }

    /// Launches a job whose client ends at once. A restore may refuse it.
    pub(super) async fn launch_tree(&self, name: &str) -> Result<(), Violation> {
        let job = TreeJob::generate(name, 3, SPIN_COUNT, &mut self.get_scheduler().random);
        let round = TreeRound { job, placement: Placement::Auto, is_cancelled: false, predictions: Vec::new() };
        let launch = async |client: Client| {
            let (definition, inputs) = round.build_run()?;
            let options = RunOptions { job_id: Some(name.to_owned()), is_detached: true, ..Default::default() };
            client.start_run(definition, inputs, options).await?.finish().await
        };
        match self.prepare_command(format!("run {name}")).repeat(launch).await {
            Ok(_) | Err(CommandError { cause: ClientError::Refused(RequestError::RestoreIncomplete), .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    async fn run_tree_round(&self, round: &TreeRound) -> Result<(), Violation> {
        let name = &round.job.name;
        let run = async {
            let run = async |client: Client| round.run_job(&client).await;
            Ok(self.prepare_command(format!("run {name}")).repeat(run).await?)
        };
        let cancel = self.cancel_randomly(name, round.is_cancelled, INSPECTION_DELAY_MAX);
        let (results, ..) =
            try_join4(run, cancel, self.trace_running_node(&round.job), self.reschedule_randomly(name)).await?;
        self.check_tree_round(round, &results).await?;
        self.delete_job(name).await
    }

    async fn trace_running_node(&self, job: &TreeJob) -> Result<(), Violation> {
        self.wait_for_job(&job.name).await?;
        self.sleep_randomly(INSPECTION_DELAY_MAX).await;
        let nodes = job.list_nodes();
        let (id, child_ids) = nodes.choose(&mut self.get_scheduler().random).expect("a job has roots");
        let trace = async |client: Client| client.trace_program(&job.name, id).await;
        let trace = match self.prepare_command(format!("trace {id}")).attempt(trace).await {
            Ok(Some(trace)) => trace,
            Ok(None) | Err(CommandError { cause: ClientError::ProgramNotFound { .. }, .. }) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        let is_plausible = trace.status.is_some() != trace.position.is_some()
            && trace.stops.is_sorted_by(|earlier, later| earlier.index < later.index)
            && trace.children.iter().all(|child| child_ids.contains(&&child.id[..]));
        require!(is_plausible, CommandsKeepPromises, "{id} with the children {child_ids:?} has {trace:?}");
        Ok(())
    }

    async fn check_tree_round(&self, round: &TreeRound, results: &[Value]) -> Result<(), Violation> {
        let TreeRound { job, is_cancelled, predictions, .. } = round;
        let records = self.export_values(&job.name).await?;
        let read = async |client: Client| collect_lines::<Value>(client.read_changes(&job.name).await?).await;
        let changes = self.prepare_command(format!("job changes {}", job.name)).repeat(read).await?;
        let outcome = job.check_outcome(*is_cancelled, predictions, results, &records);
        outcome.map_err(|description| violation!(OneCorrectResult, "{description}"))?;
        check_changes(&changes, &records).map_err(|description| violation!(UndoIsExact, "{description}"))?;
        if results.iter().any(|line| line["status"] != "completed" && line["status"] != "failed") {
            return Ok(());
        }
        let nodes = job.list_nodes();
        let (id, child_ids) = nodes.choose(&mut self.get_scheduler().random).expect("a job has roots");
        let inspect = async |client: Client| {
            Ok((client.trace_program(&job.name, id).await?, client.profile_job(&job.name).await?))
        };
        let (trace, profile) = self.prepare_command(format!("trace {id}")).repeat(inspect).await?;
        // Each increment has one child.
        let child_count = nodes.len()
            + results.iter().filter(|line| line["id"].to_string().contains("increment")).count() * 2
            - results.len();
        let is_complete = matches!(trace.status, Some(Status::Completed | Status::Failed))
            && trace.children.iter().map(|child| &child.id).eq(child_ids)
            && profile.finished_child_count == child_count as u64;
        require!(
            is_complete,
            CommandsKeepPromises,
            "{id} with the children {child_ids:?} has {trace:?} and {profile:?}"
        );
        Ok(())
    }

    /// Repeats the last commands of the cluster whose backup was restored. The trees of the backup must continue.
    pub(super) async fn repeat_tree_rounds(&self, rounds: &[TreeRound]) -> Result<(), Violation> {
        for round in rounds {
            self.resume_job(&round.job.name).await?;
            let run = async |client: Client| round.run_job(&client).await;
            match self.prepare_command(format!("repeat of {}", round.job.name)).repeat(run).await {
                Err(CommandError { cause: ClientError::Refused(RequestError::JobDeleted), .. }) => {}
                results => self.check_tree_round(round, &results?).await?,
            }
        }
        Ok(())
    }
}
