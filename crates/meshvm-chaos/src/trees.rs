//! Jobs of `map_parallel` (see `meshvm_serializability::trees`).

use std::time::Duration;

use anyhow::Result;
use meshvm_serializability::trees::{SOURCE, TreeJob, check_changes};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::Clients;
use crate::history::TreeRound;
use crate::undo::{SPIN_COUNT, export_values, read_output};

const ROOT_COUNT: usize = 30;
const PAUSE_DURATION: Duration = Duration::from_secs(1);

/// Writes the files of a job, whose partitions and files start with `name`, and returns it with the command that runs it.
pub(crate) fn write_tree_job(name: &str, clients: &Clients<'_>, rng: &mut SmallRng) -> Result<(TreeJob, String)> {
    let job = TreeJob::generate(name, ROOT_COUNT, SPIN_COUNT, rng);
    clients.write_lines(&format!("{name}.py"), [SOURCE.to_owned()].into_iter())?;
    let lines = job.iter_inputs().map(|(id, input)| json!({"id": id, "input": input}).to_string());
    clients.write_lines(&format!("{name}.jsonl"), lines)?;
    let placement = if rng.random() { "auto" } else { "fetch" };
    let command_line = format!("run {name}.py --inputs {name}.jsonl --gas {} --placement {placement}", job.gas_budget);
    Ok((job, command_line))
}

/// Runs one job, and adds its verdict to the history.
pub(crate) fn run_tree_round(name: &str, clients: &Clients<'_>, mut rng: SmallRng) -> Result<()> {
    let (job, command_line) = write_tree_job(name, clients, &mut rng)?;
    // Some trees fail, which makes the exit code 1.
    let predictions: Vec<Value> = read_output(clients, &format!("{command_line} --dry-run"), 1)?;
    read_output::<Value>(clients, &format!("{command_line} --job-id {name} --detach --json"), 0)?;
    let pause_outcome = pause_job(name, clients)?;
    let results: Vec<Value> = read_output(clients, &format!("{command_line} --job-id {name}"), 1)?;
    let records = export_values(clients, &format!("{name}/"))?;
    let changes: Vec<Value> = read_output(clients, &format!("job changes {name}"), 0)?;
    let outcome =
        job.check_outcome(false, &predictions, &results, &records).and_then(|()| check_changes(&changes, &records));
    clients
        .lock_history()
        .tree_rounds
        .push(TreeRound { program_count: job.list_nodes().len(), violation: outcome.and(pause_outcome).err() });
    Ok(())
}

/// Pauses the job `name` for `PAUSE_DURATION`, in which it must write nothing.
fn pause_job(name: &str, clients: &Clients<'_>) -> Result<Result<(), String>> {
    let count_changes =
        || read_output::<Value>(clients, &format!("job changes {name}"), 0).map(|changes| changes.len());
    read_output::<Value>(clients, &format!("job pause {name} --json"), 0)?;
    let earlier_count = count_changes()?;
    std::thread::sleep(PAUSE_DURATION);
    let count = count_changes()?;
    read_output::<Value>(clients, &format!("job resume {name} --json"), 0)?;
    Ok(if count == earlier_count {
        Ok(())
    } else {
        Err(format!("the paused job {name} has made {} changes", count - earlier_count))
    })
}

pub(crate) fn check_tree_rounds(rounds: &[TreeRound]) -> Verdict {
    let mut verdict = Verdict::new(Promise::TreesRunOnce);
    rounds.iter().filter_map(|round| round.violation.clone()).for_each(|violation| verdict.report(violation));
    let program_count: usize = rounds.iter().map(|round| round.program_count).sum();
    verdict.evidence = format!("{} jobs, {program_count} parents and children", rounds.len());
    verdict
}
