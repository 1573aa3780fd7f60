//! Jobs with `--combine` (see `meshvm_serializability::combining`).

use anyhow::Result;
use meshvm_serializability::combining::{CombinedJob, RETRY_PARAMETERS, RUN_PARAMETERS};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::Clients;
use crate::undo::{SPIN_COUNT, export_values, read_output};

const PROGRAM_COUNT: usize = 100;

/// Runs and retries one job, whose partitions and files start with `name`, and adds its verdict to the history.
pub(crate) fn run_combined_round(name: &str, clients: &Clients<'_>, mut rng: SmallRng) -> Result<()> {
    let job = CombinedJob::generate(name, PROGRAM_COUNT, SPIN_COUNT, &mut rng);
    clients.write_lines(&format!("{name}.py"), [job.build_source()].into_iter())?;
    let lines = job.iter_inputs().map(|(id, input)| json!({"id": id, "input": input}).to_string());
    clients.write_lines(&format!("{name}.jsonl"), lines)?;
    // A failure of a program or of `combine` makes the exit code 1.
    let priority = if rng.random() { "high" } else { "low" };
    let run = format!(
        "run {name}.py --inputs {name}.jsonl --combine --job-id {name} --priority {priority} --parameters {RUN_PARAMETERS}"
    );
    let first_lines: Vec<Value> = read_output(clients, &run, 1)?;
    let retry = format!("job retry {name} --retry-number 1 --parameters {RETRY_PARAMETERS}");
    let final_lines: Vec<Value> = read_output(clients, &retry, 1)?;
    let records = export_values(clients, &format!("{name}/"))?;
    let outcome = job.check_first_output(&first_lines).and_then(|()| job.check_final_output(&final_lines));
    let violation = outcome.and_then(|()| job.check_records(false, &records)).err();
    clients.lock_history().combined_rounds.push(violation);
    Ok(())
}

pub(crate) fn check_combined_rounds(violations: &[Option<String>]) -> Verdict {
    let mut verdict = Verdict::new(Promise::ValuesAreCombinedOnce);
    violations.iter().flatten().for_each(|violation| verdict.report(violation.clone()));
    verdict.evidence = format!("{} jobs of {PROGRAM_COUNT} programs", violations.len());
    verdict
}
