//! The client that runs rounds of the undo workload (see `meshvm_serializability::undo`) until the faults end.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all, try_join3};
use meshvm_client::{CallOptions, Client, Inputs, RunOptions};
use meshvm_protocol::{Budget, JobDefinition, JobSource, Placement};
use meshvm_serializability::undo::{Change, RecordName, UndoJob, UndoOutcome, UndoRound, build_source};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::Context;
use super::command::collect_lines;
use super::records::Line;
use crate::violation::{require, violation};
use crate::{Scenario, Violation};

const SPIN_COUNT: u32 = 3000;
const SERVICE_CALL_COUNT: usize = 4;
pub(super) const SERVICE_SOURCE: &str = "
from meshvm import atomic, hop, put

@atomic
def main(partitions):
    for partition in partitions:
        hop(partition)
        put('key', 1)
";

/// The plain module, then the atomic one.
static MODULES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
    [false, true].map(|is_atomic| meshvm_compiler::compile(&build_source(is_atomic)).expect("undo.py compiles").into())
});

impl Context {
    pub(super) async fn run_undo_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, scenario.has_undo_rounds) {
            let round = {
                let random = &mut self.get_scheduler().random;
                UndoRound::generate(&format!("undo{round_index}-"), random.random_range(1..8), SPIN_COUNT, random)
            };
            try_join(self.run_undo_round(&round), self.run_undo_pipeline(&format!("pipeline{round_index}-"))).await?;
            self.check_changes_of_calls(&format!("service{round_index}")).await?;
            self.history.borrow_mut().undo_count += 1;
        }
        Ok(())
    }

    async fn run_undo_round(&self, round: &UndoRound) -> Result<(), Violation> {
        let jobs = [&round.faulty_job, &round.concurrent_job, &round.rewriting_job, &round.racing_job];
        let [faulty, concurrent, rewriting, racing] = jobs;
        self.import_values(round.list_initial_records()).await?;
        let steps = async {
            self.run_undo_job(faulty).await?;
            let changes = self.read_changes(&faulty.name).await?;
            if self.choose_item(&[false, true]) {
                self.undo_job(&faulty.name, true).await?;
            }
            try_join(self.run_undo_job(rewriting), self.import_values(round.list_imported_records())).await?;
            if self.choose_item(&[false, true]) {
                self.delete_job(&rewriting.name).await?;
            }
            let undo_later = async || {
                self.sleep_randomly(Duration::from_millis(self.choose_item(&[10, 100, 1000]))).await;
                self.undo_job(&faulty.name, false).await
            };
            let (first, second, ()) = try_join3(undo_later(), undo_later(), self.run_undo_job(racing)).await?;
            let changed_count = BTreeSet::from_iter(changes.iter().map(|change| &change.record)).len();
            require!(
                first == second && first.0 as usize + first.1.len() == changed_count,
                UndoIsExact,
                "two undos of {changed_count} records report {first:?} and {second:?}"
            );
            Ok(UndoOutcome { changes, conflicts: first.1, final_records: Vec::new() })
        };
        let (mut outcome, ()) = try_join(steps, self.run_undo_job(concurrent)).await?;
        outcome.final_records = self.read_values(&round.partitions).await?;
        round.check_outcome(&outcome).map_err(|description| violation!(UndoIsExact, "{description}"))?;
        try_join_all(jobs.iter().map(|job| self.delete_job(&job.name))).await.map(drop)
    }

    /// A caller that has its result finds all of its changes, although other calls are unfinished.
    async fn check_changes_of_calls(&self, job_id: &str) -> Result<(), Violation> {
        let source = Some(JobSource { source: SERVICE_SOURCE.to_owned(), ..Default::default() });
        let options = &CallOptions { job_id: job_id.to_owned(), source, ..Default::default() };
        let calls = (0..SERVICE_CALL_COUNT).map(async |index| {
            let (id, input) =
                (index.to_string(), json!(Vec::from_iter((0..3).map(|hop| format!("{job_id}/{index}/{hop}")))));
            self.sleep_randomly(Duration::from_millis(300)).await;
            let call =
                async |client: Client| client.call_program(options, id.clone(), input.to_string().as_bytes()).await;
            self.prepare_command(format!("call {job_id} --id {id}")).repeat(call).await?;
            let change_count = self.read_changes(job_id).await?.iter().filter(|change| change.id == id).count();
            require!(change_count == 3, UndoIsExact, "the call {id} of {job_id} has {change_count} of its 3 changes");
            Ok::<_, Violation>(())
        });
        try_join_all(calls).await?;
        self.delete_job(job_id).await
    }

    pub(super) fn choose_item<T: Copy>(&self, items: &[T]) -> T {
        *items.choose(&mut self.get_scheduler().random).expect("there are items")
    }

    pub(super) async fn read_values(&self, partitions: &[String]) -> Result<Vec<(RecordName, Value)>, Violation> {
        let scan = async |client: &Client, partition| {
            collect_lines::<Line>(client.scan_records(partition, "", None, None)).await
        };
        let scans =
            async |client: Client| try_join_all(partitions.iter().map(|partition| scan(&client, partition))).await;
        let lines = self.prepare_command("scan").repeat(scans).await?.into_iter().flatten();
        Ok(lines.map(|Line { partition, key, value }| (RecordName { partition, key }, value)).collect())
    }

    pub(super) async fn import_values(&self, values: Vec<(RecordName, Value)>) -> Result<(), Violation> {
        let lines = values.into_iter().map(|(RecordName { partition, key }, value)| Line { partition, key, value });
        self.import_lines(&Vec::from_iter(lines)).await
    }

    pub(super) async fn run_undo_job(&self, plan: &UndoJob) -> Result<(), Violation> {
        let definition = JobDefinition {
            module: MODULES[usize::from(plan.is_atomic)].clone(),
            budget: Budget::default(),
            placement: self.choose_item(&[Placement::Auto, Placement::Move, Placement::Fetch]),
            max_attempts: None,
            combiner: None,
        };
        let run = async |client: Client| {
            let inputs = Inputs::from_json(plan.iter_inputs().map(|(id, input)| (id, input.to_string())))?;
            let options = RunOptions { job_id: Some(plan.name.clone()), ..Default::default() };
            client.start_run(definition.clone(), inputs, options).await?.finish().await
        };
        Ok(self.prepare_command(format!("run {}", plan.name)).repeat(run).await.map(drop)?)
    }

    pub(super) async fn read_changes(&self, job_id: &str) -> Result<Vec<Change>, Violation> {
        let read = async |client: Client| collect_lines(client.read_changes(job_id).await?).await;
        Ok(self.prepare_command(format!("job changes {job_id}")).repeat(read).await?)
    }
}
