//! Rounds of the undo workload (see `meshvm_serializability::undo`), whose `job undo` clients are killed and repeated.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use meshvm_serializability::undo::{RecordName, UndoJob, UndoOutcome, UndoRound, build_source};
use meshvm_serializability::undo_pipeline::{Records, UndoPipeline};
use rand::Rng;
use rand::rngs::SmallRng;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, retry_command};
use crate::lines::Record;

const PROGRAM_COUNT: usize = 20;
/// Enough for a stop to run on a worker.
pub(crate) const SPIN_COUNT: u32 = 600_000;
const KILL_COUNT: usize = 3;
const KILL_DELAY_MAX: Duration = Duration::from_millis(300);

/// Returns the output of the attempt that has succeeded.
pub(crate) fn read_output<T: DeserializeOwned + Send>(
    clients: &Clients<'_>,
    command_line: &str,
    exit_code_max: i32,
) -> Result<Vec<T>> {
    let mut lines = Vec::new();
    retry_command(clients, command_line, exit_code_max, |latest_lines| lines = latest_lines)?;
    Ok(lines.into_iter().map(|(_, line)| line).collect())
}

pub(crate) fn import_values(clients: &Clients<'_>, file_name: &str, values: Vec<(RecordName, Value)>) -> Result<()> {
    let format_line = |(RecordName { partition, key }, value)| json!(Record { partition, key, value }).to_string();
    clients.write_lines(file_name, values.into_iter().map(format_line))?;
    read_output::<Value>(clients, &format!("import --json {file_name}"), 0).map(drop)
}

fn run_job(clients: &Clients<'_>, job: &UndoJob, placement: &str) -> Result<()> {
    let name = &job.name;
    clients.write_lines(&format!("{name}.py"), [build_source(job.is_atomic)].into_iter())?;
    let lines = job.iter_inputs().map(|(id, input)| json!({"id": id, "input": input}).to_string());
    clients.write_lines(&format!("{name}.jsonl"), lines)?;
    let command_line = format!("run {name}.py --inputs {name}.jsonl --job-id {name} --placement {placement}");
    read_output::<Value>(clients, &command_line, 0).map(drop)
}

/// Returns the conflicts.
fn undo_job(clients: &Clients<'_>, job_id: &str, rng: &mut SmallRng) -> Result<Vec<RecordName>> {
    for _ in (0..KILL_COUNT).filter(|_| clients.is_killing_enabled) {
        let kill_delay = rng.random_range(Duration::ZERO..KILL_DELAY_MAX);
        clients.execute::<Value>(&["job", "undo", "--yes", job_id], Some(kill_delay))?;
    }
    read_output(clients, &format!("job undo --yes {job_id}"), 1)
}

pub(crate) fn export_values<T: FromIterator<(RecordName, Value)>>(clients: &Clients<'_>, prefix: &str) -> Result<T> {
    let records = read_output(clients, &format!("export --partitions {prefix}"), 0)?.into_iter();
    Ok(records.map(|Record { partition, key, value }| (RecordName { partition, key }, value)).collect())
}

/// Runs one round, whose partitions, jobs and files start with `prefix`, and adds it to the history.
pub(crate) fn run_undo_round(prefix: &str, clients: &Clients<'_>, mut rng: SmallRng) -> Result<()> {
    let round = UndoRound::generate(prefix, PROGRAM_COUNT, SPIN_COUNT, &mut rng);
    let (faulty_name, records_file) = (round.faulty_job.name.as_str(), format!("{prefix}records.jsonl"));
    let placement = if rng.random() { "auto" } else { "fetch" };
    import_values(clients, &records_file, round.list_initial_records())?;
    let racing_delay = rng.random_range(Duration::ZERO..2 * KILL_DELAY_MAX);
    let conflicts = thread::scope(|scope| {
        let concurrent_thread = scope.spawn(|| run_job(clients, &round.concurrent_job, placement));
        run_job(clients, &round.faulty_job, placement)?;
        run_job(clients, &round.rewriting_job, placement)?;
        import_values(clients, &records_file, round.list_imported_records())?;
        read_output::<Value>(clients, &format!("job delete --json {}", round.rewriting_job.name), 0)?;
        let racing_thread = scope.spawn(|| {
            thread::sleep(racing_delay);
            run_job(clients, &round.racing_job, placement)
        });
        let conflicts = undo_job(clients, faulty_name, &mut rng)?;
        [concurrent_thread, racing_thread]
            .into_iter()
            .try_for_each(|thread| thread.join().expect("no thread panics"))?;
        anyhow::Ok(conflicts)
    })?;
    let changes = read_output(clients, &format!("job changes {faulty_name}"), 0)?;
    let final_records = export_values(clients, prefix)?;
    clients.lock_history().undo_rounds.push((round, UndoOutcome { changes, conflicts, final_records }));
    run_undo_pipeline(&format!("{prefix}pipeline-"), clients, &mut rng)
}

/// Runs and undoes a pipeline, and adds the verdict on each of its undos to the history.
fn run_undo_pipeline(prefix: &str, clients: &Clients<'_>, rng: &mut SmallRng) -> Result<()> {
    let (pipeline, mut earlier_records) = (UndoPipeline::generate(prefix, rng), Vec::new());
    for (index, job) in pipeline.stages.iter().enumerate() {
        if index == pipeline.import_index {
            import_values(clients, &format!("{prefix}records.jsonl"), pipeline.list_imported_records())?;
        }
        earlier_records.push(export_values::<Records>(clients, prefix)?);
        run_job(clients, job, "auto")?;
    }
    for (index, (job, before)) in pipeline.stages.iter().zip(earlier_records).enumerate().rev() {
        let conflicts = undo_job(clients, &job.name, rng)?;
        let outcome = pipeline.check_undo(index, conflicts, &before, &export_values(clients, prefix)?);
        clients
            .lock_history()
            .pipeline_undos
            .push(outcome.map_err(|description| format!("{}: {description}", job.name)));
    }
    Ok(())
}

pub(crate) fn check_undo_rounds(rounds: &[(UndoRound, UndoOutcome)], pipeline_undos: &[Result<(), String>]) -> Verdict {
    let mut verdict = Verdict::new(Promise::UndoIsExact);
    pipeline_undos
        .iter()
        .filter_map(|outcome| outcome.clone().err())
        .for_each(|description| verdict.report(description));
    for (round, outcome) in rounds {
        if let Err(description) = round.check_outcome(outcome) {
            verdict.report(format!("{}: {description}", round.faulty_job.name));
        }
    }
    let change_count: usize = rounds.iter().map(|(_, outcome)| outcome.changes.len()).sum();
    let conflict_count: usize = rounds.iter().map(|(_, outcome)| outcome.conflicts.len()).sum();
    verdict.evidence = format!(
        "{} jobs, {change_count} changes, {conflict_count} conflicts, {} stages of pipelines",
        rounds.len(),
        pipeline_undos.len()
    );
    verdict
}
