//! Calls that may be refused or expire (see `meshvm_serializability::calls`).

use std::thread;

use anyhow::{Context, Result};
use meshvm_serializability::calls::{CallJob, PlannedCall};
use rand::rngs::SmallRng;
use serde_json::Value;

use crate::checks::{Promise, Verdict};
use crate::clients::Clients;
use crate::undo::{export_values, read_output};

const CALL_COUNT: usize = 12;

fn send_calls(job: &CallJob, clients: &Clients<'_>) -> Result<Vec<Value>> {
    let send_call = |PlannedCall { id, input, start_timeout }: &PlannedCall| {
        let option = start_timeout.map(|timeout| format!(" --start-timeout {}", timeout.as_secs_f64()));
        let command_line =
            format!("call {0} {0}.py --id {id} --input {input}{1}", job.name, option.unwrap_or_default());
        read_output(clients, &command_line, 1)?.pop().with_context(|| format!("`{command_line}` has printed nothing"))
    };
    thread::scope(|scope| {
        let callers = Vec::from_iter(job.calls.iter().map(|call| scope.spawn(move || send_call(call))));
        callers.into_iter().map(|caller| caller.join().expect("a caller does not panic")).collect()
    })
}

/// Calls and retries one job, whose partitions and files start with `name`, and adds its verdict to the history.
pub(crate) fn run_call_round(name: &str, clients: &Clients<'_>, mut rng: SmallRng) -> Result<()> {
    let (job, prefix) = (CallJob::generate(name, CALL_COUNT, &mut rng), format!("{name}/"));
    clients.write_lines(&format!("{name}.py"), [job.build_source()].into_iter())?;
    let first_lines = send_calls(&job, clients)?;
    let first_outcome = job.check_results(&first_lines, true, &export_values(clients, &prefix)?);
    read_output::<Value>(clients, &format!("job retry {name} --retry-number 1"), 0)?;
    let final_outcome = job.check_results(&send_calls(&job, clients)?, false, &export_values(clients, &prefix)?);
    let expired_count = first_lines.iter().filter(|line| line["status"] == "expired").count();
    clients.lock_history().call_rounds.push(first_outcome.and(final_outcome).map(|()| expired_count));
    Ok(())
}

pub(crate) fn check_call_rounds(rounds: &[Result<usize, String>]) -> Verdict {
    let mut verdict = Verdict::new(Promise::CallsRunOnceOrExpire);
    rounds.iter().filter_map(|round| round.clone().err()).for_each(|violation| verdict.report(violation));
    let expired_count: usize = rounds.iter().flatten().sum();
    verdict.evidence = format!("{} calls, of which {expired_count} expired", rounds.len() * CALL_COUNT);
    verdict
}
