//! Rounds in which users take a job through its life: launch, cancel, inspect, retry, undo and delete.
//!
//! Each program counts its executions (`programs/count.py`), so the records show any that is lost or repeated.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use futures::future::{join, try_join, try_join_all, try_join3};
use meshvm_client::{
    CallOptions, Client, ClientError, DefinitionArguments, Inputs, JobFilter, JobOutcome, JobRetry, JobRun,
    ResultBatch, RunOptions,
};
use meshvm_protocol::{CatalogRequest, JobSource, Placement, RequestError, Response, ShardId, ShardRequest, Status};
use rand::Rng;
use serde_json::json;

use super::Context;
use super::command::{CommandError, collect_lines};
use super::operations::get_directory;
use super::records::Line;
use crate::violation::require;
use crate::{Scenario, Violation};

const SOURCE: &str = include_str!("../../programs/count.py");
/// The share of the seeds that have job rounds.
const SEED_SHARE: f64 = 0.6;
const START_DELAY_MAX: Duration = Duration::from_millis(300);
const LATE_COPY_DELAY_MAX: Duration = Duration::from_millis(100);

/// The id and the status of each result that a command has reported, in the order of the ids.
pub(super) type Statuses = Vec<(String, Status)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LaunchKind {
    Named,
    Detached,
    Unnamed,
    Sweep,
    UrlInputs,
    Calls,
}

#[derive(Clone, Debug)]
pub(crate) struct JobRound {
    /// The id of a named job, and the prefix of the partitions.
    pub(crate) name: String,
    pub(super) kind: LaunchKind,
    program_count: u32,
    is_atomic: bool,
    pub(super) has_failures: bool,
    is_cancelled: bool,
    pub(super) is_undone: bool,
    idle_hop_count: u32,
    placement: Placement,
    rate: Option<NonZeroU32>,
    retry_number: Option<NonZeroUsize>,
}

pub(super) fn add_statuses(statuses: &mut Statuses, batch: ResultBatch) {
    statuses.extend(batch.programs.into_iter().map(|program| (program.program_id, program.outcome.status)));
    statuses.sort();
}

async fn read_statuses(run: &mut JobRun) -> Result<Statuses, ClientError> {
    let mut statuses = Statuses::new();
    while let Some(batch) = run.next_batch().await? {
        add_statuses(&mut statuses, batch);
    }
    Ok(statuses)
}

pub(super) async fn read_job_results(client: &Client, job_id: &str) -> Result<Statuses, ClientError> {
    let (mut results, mut statuses) = (client.open_results(job_id).await?, Statuses::new());
    while let Some(batch) = results.next_batch().await? {
        add_statuses(&mut statuses, batch);
    }
    Ok(statuses)
}

impl JobRound {
    pub(super) fn generate(index: u32, random: &mut impl Rng) -> Self {
        use LaunchKind::{Calls, Detached, Named, Sweep, Unnamed, UrlInputs};
        let (kind, is_atomic) =
            ([Named, Detached, Unnamed, Sweep, UrlInputs, Calls][random.random_range(0..6)], random.random());
        Self {
            name: format!("round{index}"),
            kind,
            program_count: random.random_range(2..=if kind == Calls { 4 } else { 10 }),
            is_atomic,
            has_failures: random.random_bool(0.7),
            // A cancelled plain program could have one of its two writes.
            is_cancelled: is_atomic && kind != Unnamed && random.random_bool(0.4),
            is_undone: random.random_bool(0.4),
            idle_hop_count: [0, 1, 6][random.random_range(0..3)],
            placement: [Placement::Auto, Placement::Move, Placement::Fetch][random.random_range(0..3)],
            rate: NonZeroU32::new([0, 0, 30][random.random_range(0..3)]),
            retry_number: NonZeroUsize::new(random.random_range(0..2)),
        }
    }

    /// In ascending order. Each id is also the name of the program's partition.
    pub(super) fn list_ids(&self) -> impl Iterator<Item = String> {
        (0..self.program_count).map(|index| format!("{}/{index}", self.name))
    }

    pub(super) fn list_completed(&self) -> Statuses {
        self.list_ids().map(|id| (id, Status::Completed)).collect()
    }

    pub(super) fn build_source(&self) -> JobSource {
        let main = if self.is_atomic { "from meshvm import atomic\n@atomic\ndef main(" } else { "def main(" };
        let (file_name, source) = (Some("count.py".to_owned()), SOURCE.replace("def main(", main));
        JobSource { file_name, source, modules: BTreeMap::new(), parameters: None }
    }

    fn build_arguments(&self, has_failures: bool) -> DefinitionArguments {
        let Self { is_atomic, idle_hop_count, placement, .. } = *self;
        let parameters =
            json!({"has_failures": has_failures, "is_atomic": is_atomic, "idle_hop_count": idle_hop_count});
        DefinitionArguments {
            parameters: Some(parameters.to_string()),
            placement: Some(placement),
            ..Default::default()
        }
    }

    pub(super) async fn start_run(&self, client: &Client, job_id: Option<String>) -> Result<JobRun, ClientError> {
        let (definition, source) =
            self.build_arguments(self.has_failures).compile_job(self.build_source(), None).await?;
        let inputs = match self.kind {
            LaunchKind::Sweep => Inputs::from_partitions(format!("{}/", self.name)),
            LaunchKind::UrlInputs => client.check_url_inputs(get_directory(&self.name), Default::default()).await?,
            _ => Inputs::from_json(self.list_ids().map(|id| (id.clone(), json!({"partition": id}).to_string())))?,
        };
        let is_detached = self.kind == LaunchKind::Detached;
        let options = RunOptions { job_id, source: Some(source), is_detached, rate: self.rate, ..Default::default() };
        client.start_run(definition, inputs, options).await
    }

    pub(super) async fn call_program(&self, client: &Client, id: &str) -> Result<Status, ClientError> {
        let (job_id, definition) = (self.name.clone(), self.build_arguments(self.has_failures));
        let options = CallOptions { job_id, source: Some(self.build_source()), definition, ..Default::default() };
        let input = json!({"partition": id}).to_string();
        Ok(client.call_program(&options, id.to_owned(), input.as_bytes()).await?.programs[0].outcome.status)
    }

    /// Runs the unsuccessful programs again, with parameters with which they complete.
    pub(super) async fn retry_job(&self, client: &Client, job_id: &str) -> Result<(), ClientError> {
        let (job_id, definition) = (job_id.to_owned(), self.build_arguments(false));
        let retry = JobRetry { job_id, definition, number: self.retry_number, ..Default::default() };
        if let Some(plan) = client.plan_retry(&retry).await? {
            client.start_run(plan.definition, plan.inputs, plan.options).await?.finish().await?;
        }
        Ok(())
    }

    fn check_first_results(&self, statuses: &Statuses) -> Result<(), Violation> {
        let is_expected = |(index, (_, status)): (usize, &(String, Status))| match status {
            Status::Cancelled => self.is_cancelled,
            _ => *status == if self.has_failures && index % 2 == 1 { Status::Failed } else { Status::Completed },
        };
        let has_ids = self.list_ids().eq(statuses.iter().map(|(id, _)| id.clone()));
        require!(
            has_ids && statuses.iter().enumerate().all(is_expected),
            OneCorrectResult,
            "{self:?} has {statuses:?}"
        );
        Ok(())
    }
}

impl Context {
    /// Runs rounds until the faults end.
    pub(super) async fn run_job_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for index in self.iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            let round = JobRound::generate(index, &mut self.get_scheduler().random);
            self.get_scheduler().trace_event(format_args!("ROUND {round:?}"));
            self.history.borrow_mut().job_rounds.push(round.clone());
            self.run_job_round(&round).await?;
            self.count_event(&format!("job rounds, {:?}", round.kind));
        }
        Ok(())
    }

    async fn run_job_round(&self, round: &JobRound) -> Result<(), Violation> {
        if round.kind == LaunchKind::Sweep {
            let lines = round.list_ids().map(|partition| Line { partition, key: "seed".to_owned(), value: json!({}) });
            self.import_lines(&Vec::from_iter(lines)).await?;
        } else if round.kind == LaunchKind::UrlInputs {
            self.add_location().await?;
            for (index, id) in round.list_ids().enumerate() {
                let url = get_directory(&round.name).join(&format!("{index}.jsonl")).expect("the name is valid");
                self.object_store.write_object(&url, json!({"id": id, "input": {"partition": id}}).to_string().into());
            }
        }
        let (launch, cancellation) = (self.launch_round(round), self.cancel_round(round));
        let ((job_id, statuses), catalog_requests, ()) =
            try_join3(launch, cancellation, self.watch_round(round)).await?;
        round.check_first_results(&statuses)?;
        let completed_ids =
            statuses.iter().filter(|(_, status)| *status == Status::Completed).map(|(id, _)| id.clone());
        self.check_run_counts(round, completed_ids).await?;

        let retry = self.prepare_command(format!("job retry {job_id}"));
        let retry = retry.repeat(async |client| round.retry_job(&client, &job_id).await);
        join(retry, self.send_late_copies(catalog_requests)).await.0?;
        try_join(self.check_run_counts(round, round.list_ids()), self.inspect_round(round, &job_id, false)).await?;
        if round.is_undone {
            self.undo_round(round, &job_id).await?;
        }
        try_join(self.delete_round(&job_id), self.inspect_round(round, &job_id, true)).await.map(drop)
    }

    /// Returns the id of the job, and its results.
    async fn launch_round(&self, round: &JobRound) -> Result<(String, Statuses), Violation> {
        if round.kind == LaunchKind::Unnamed {
            return self.repeat_unnamed_round(round).await;
        }
        let command = self.prepare_command(format!("{:?} launch of {}", round.kind, round.name));
        let launch = async || -> Result<Statuses, CommandError> {
            self.sleep_randomly(START_DELAY_MAX).await;
            if round.kind == LaunchKind::Calls {
                let call = async |client: &Client, id: String| Ok((id.clone(), round.call_program(client, &id).await?));
                return command
                    .repeat(async |client| try_join_all(round.list_ids().map(|id| call(&client, id))).await)
                    .await;
            }
            let run = command.repeat(async |client| {
                let mut run = round.start_run(&client, Some(round.name.clone())).await?;
                let statuses = read_statuses(&mut run).await?;
                run.finish().await.map(|_| statuses)
            });
            match (run.await?, round.kind) {
                (_, LaunchKind::Detached) => {
                    command.repeat(async |client| read_job_results(&client, &round.name).await).await
                }
                (statuses, _) => Ok(statuses),
            }
        };
        let mut outputs = try_join_all((0..1 + u32::from(self.draw_bool(0.3))).map(|_| launch())).await?;
        outputs.dedup();
        require!(outputs.len() == 1, OneCorrectResult, "concurrent launches of {round:?} report {outputs:?}");
        Ok((round.name.clone(), outputs.remove(0)))
    }

    /// Repeats a run without a job id until it has succeeded, and passes the id that a refusal names.
    async fn repeat_unnamed_round(&self, round: &JobRound) -> Result<(String, Statuses), Violation> {
        let (job_id, delivery) = (RefCell::new(None), Cell::new(None));
        let run_once = async |client: Client| {
            let mut run = round.start_run(&client, job_id.clone().into_inner()).await?;
            let statuses = read_statuses(&mut run).await?;
            run.summarize().await?;
            run.confirm_delivery().await?;
            // From here on, the command counts as a success however its process ends.
            delivery.set(Some((run.get_job_id().to_owned(), statuses)));
            run.release(std::future::pending()).await;
            Ok(())
        };
        let command = self.prepare_command(format!("unnamed run of {}", round.name));
        loop {
            match command.attempt(&run_once).await {
                Err(CommandError { cause: ClientError::JobOverlap { job_id: overlapping_id, .. }, .. }) => {
                    self.count_event("refused repeats");
                    job_id.replace(Some(overlapping_id));
                }
                // A late claim of a killed run.
                Err(CommandError { cause: ClientError::JobTakenOver(_), .. }) => {}
                outcome => drop(outcome?),
            }
            if let Some(delivery) = delivery.take() {
                return Ok(delivery);
            }
        }
    }

    /// Returns the requests with which the cancellation has changed the catalog.
    async fn cancel_round(&self, round: &JobRound) -> Result<Vec<ShardRequest>, Violation> {
        let requests = RefCell::new(Vec::new());
        let observe = |_, request: &ShardRequest, response: Option<&Response>| {
            if response.is_none() && matches!(request, ShardRequest::Catalog(CatalogRequest::UpdateJob { .. })) {
                requests.borrow_mut().push(request.clone());
            }
        };
        if round.is_cancelled {
            self.sleep_randomly(2 * START_DELAY_MAX).await;
            let command = self.prepare_command(format!("job cancel {}", round.name)).with_observer(&observe);
            // A late copy of a killed cancellation could end the retry.
            self.wait_for_job(&round.name).await?;
            command.run(async |client| client.cancel_job(&round.name).await).await?;
        }
        Ok(requests.take())
    }

    async fn send_late_copies(&self, catalog_requests: Vec<ShardRequest>) {
        for request in catalog_requests {
            self.sleep_randomly(LATE_COPY_DELAY_MAX).await;
            self.call_shard(ShardId::METADATA, request).await;
        }
    }

    /// The two records of each of `ids` must show one execution, and no other program may have a record.
    async fn check_run_counts(&self, round: &JobRound, ids: impl Iterator<Item = String>) -> Result<(), Violation> {
        let (prefix, command) = (format!("{}/", round.name), self.prepare_command(format!("export {}", round.name)));
        let lines: Vec<Line> =
            command.repeat(async |client| collect_lines(client.export_records(&prefix)).await).await?;
        let counts =
            lines.into_iter().filter(|line| line.key != "seed").map(|line| ((line.partition, line.key), line.value));
        let names = ids.flat_map(|id| [(id.clone(), "runs".to_owned()), (format!("{prefix}totals"), id)]);
        let (counts, expected) =
            (BTreeMap::from_iter(counts), BTreeMap::from_iter(names.map(|name| (name, json!({"count": 1})))));
        require!(counts == expected, WritesApplyOnce, "{round:?} has the records {counts:?}, expected {expected:?}");
        Ok(())
    }

    async fn undo_round(&self, round: &JobRound, job_id: &str) -> Result<(), Violation> {
        let changes = self.read_changes(job_id).await?;
        let changed_ids: BTreeSet<_> = changes.iter().map(|change| change.id.clone()).collect();
        let record_count = 2 * u64::from(round.program_count);
        let is_complete = changes.len() as u64 == record_count && round.list_ids().eq(changed_ids);
        require!(is_complete, UndoIsExact, "{round:?} has the changes {changes:?}");
        let (reverted_count, conflicts) = self.undo_job(job_id, false).await?;
        let is_exact = reverted_count == record_count && conflicts.is_empty();
        require!(is_exact, UndoIsExact, "the undo of {round:?} reports {reverted_count} records and {conflicts:?}");
        self.check_run_counts(round, std::iter::empty()).await
    }

    /// Deletes the job as an old one, and then by its id.
    async fn delete_round(&self, job_id: &str) -> Result<(), Violation> {
        let command = self.prepare_command(format!("job delete {job_id}"));
        self.sleep_randomly(START_DELAY_MAX).await;
        if self.draw_bool(0.3) {
            let filter = JobFilter {
                outcome: vec![JobOutcome::Completed],
                prefix: Some(job_id.to_owned()),
                older_than: Some(Duration::ZERO),
                ..Default::default()
            };
            let expire = async |client: Client| {
                let mut jobs = client.list_expired_jobs(&filter).await?;
                jobs.retain(|job| job.id == job_id);
                client.delete_expired_jobs(jobs, false).await
            };
            command.attempt(expire).await?;
        }
        self.delete_job(job_id).await?;
        match command.run(async |client| client.get_job_status(job_id).await).await {
            Err(CommandError { cause: ClientError::Refused(RequestError::JobDeleted), .. }) => Ok(()),
            outcome => Err(crate::violation::violation!(CommandsKeepPromises, "deleted job {job_id} has {outcome:?}")),
        }
    }

    /// Repeats the commands of the last rounds, which may be refused. The final check requires that nothing ran twice.
    pub(super) async fn repeat_last_rounds(&self) {
        let rounds = self.history.borrow().job_rounds.clone();
        for round in rounds.iter().rev().take(2).filter(|round| round.kind != LaunchKind::Unnamed) {
            let command = self.prepare_command(format!("repeat of {}", round.name));
            let launch = async |client: Client| match round.kind {
                LaunchKind::Calls => {
                    try_join_all(round.list_ids().map(async |id| round.call_program(&client, &id).await))
                        .await
                        .map(drop)
                }
                _ => round.start_run(&client, Some(round.name.clone())).await?.finish().await.map(drop),
            };
            let launch_outcome = command.repeat(launch).await;
            let retry_outcome = command.repeat(async |client| round.retry_job(&client, &round.name).await).await;
            for outcome in [launch_outcome, retry_outcome] {
                self.count_event(if outcome.is_ok() { "repeated round commands" } else { "refused round commands" });
            }
        }
    }
}
