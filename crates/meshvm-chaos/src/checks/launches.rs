//! A program whose launch was acknowledged is never lost.

use super::{Evidence, Promise, Verdict};
use crate::history::Operation;

pub(super) fn check_launches(evidence: &Evidence<'_>) -> Verdict {
    let mut verdict = Verdict::new(Promise::NoProgramLost);
    let mut is_acknowledged = vec![false; evidence.workload.jobs.len()];
    let mut is_reread = is_acknowledged.clone();
    for command in &evidence.history.commands {
        is_acknowledged[command.job_index] |= command.operation.is_launch() && command.is_successful();
        is_reread[command.job_index] |= command.operation == Operation::RereadResults && command.is_successful();
    }
    let mut acknowledged_count = 0;
    for (job_index, job) in evidence.workload.jobs.iter().enumerate() {
        if !is_acknowledged[job_index] {
            verdict.report(format!("no launch command of job {} succeeded, even after the last fault", job.id));
            continue;
        }
        acknowledged_count += job.programs.len();
        for program_index in job.programs.clone().filter(|&index| evidence.first_results[index].is_none()) {
            verdict.report(format!("program {program_index} of job {} was acknowledged and has no result", job.id));
        }
    }
    let unread_count = is_reread.iter().filter(|&&is_reread| !is_reread).count();
    if unread_count > 0 {
        verdict.report(format!("the results of {unread_count} jobs could not be read after the last fault"));
    }
    verdict.evidence = format!("{acknowledged_count} acknowledged launches");
    verdict
}
