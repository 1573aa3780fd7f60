//! Endless programs on the partitions of the workload, which must end by cancellation and leave no write.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use meshvm_workload::bad_programs::{GAS, MARKER_KEY, SOURCE, format_inputs};
use serde_json::Value;

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, retry_command};
use crate::history::BadJob;
use crate::lines::Record;

const PROGRAM_COUNT: usize = 90;
const CANCELLATION_DELAY: Duration = Duration::from_secs(1);

/// Launches the job `id`, cancels it, and adds its results to the history.
pub(crate) fn run_bad_job(id: String, clients: &Clients<'_>) -> Result<()> {
    let path = clients.scope.directory().join(&id);
    fs_err::write(path.with_extension("py"), SOURCE)?;
    let inputs = format_inputs(PROGRAM_COUNT, |index| clients.workload.format_partition(index / 2));
    fs_err::write(path.with_extension("jsonl"), inputs)?;
    let launch = format!("run {id}.py --inputs {id}.jsonl --job-id {id} --gas {GAS} --detach --json");
    retry_command::<Value>(clients, &launch, 0, drop)?;
    thread::sleep(CANCELLATION_DELAY);
    retry_command::<Value>(clients, &format!("job cancel {id} --json"), 0, drop)?;
    let mut statuses = Vec::new();
    retry_command::<Value>(clients, &format!("job results {id}"), 1, |lines| {
        statuses = lines.into_iter().map(|(_, mut result)| result["status"].take()).collect();
    })?;
    clients.lock_history().bad_jobs.push(BadJob { id, statuses });
    Ok(())
}

pub(crate) fn check_bad_jobs(jobs: &[BadJob], final_records: &[Record]) -> Verdict {
    let mut verdict = Verdict::new(Promise::BadProgramsAreCancelled);
    for BadJob { id, statuses } in jobs {
        let cancelled_count = statuses.iter().filter(|&status| status == "cancelled").count();
        if (cancelled_count, statuses.len()) != (PROGRAM_COUNT, PROGRAM_COUNT) {
            verdict.report(format!("{id} has {} results, of which {cancelled_count} are cancelled", statuses.len()));
        }
    }
    for record in final_records.iter().filter(|record| record.key == MARKER_KEY) {
        verdict.report(format!("partition {} has the write of a cancelled stop", record.partition));
    }
    verdict.evidence = format!("{} programs", jobs.len() * PROGRAM_COUNT);
    verdict
}

#[test]
fn checker_reports_missing_results_other_statuses_and_writes() {
    let count_violations = |status: &str, result_count, key: &str| {
        let job = BadJob { id: "bad".to_owned(), statuses: vec![status.into(); result_count] };
        let record = Record { partition: "p".to_owned(), key: key.to_owned(), value: Value::Null };
        check_bad_jobs(&[job], &[record]).violation_count
    };
    assert_eq!(count_violations("cancelled", PROGRAM_COUNT, "head"), 0);
    assert_eq!(count_violations("cancelled", PROGRAM_COUNT - 1, "head"), 1);
    assert_eq!(count_violations("failed", PROGRAM_COUNT, "head"), 1);
    assert_eq!(count_violations("cancelled", PROGRAM_COUNT, MARKER_KEY), 1);
}
