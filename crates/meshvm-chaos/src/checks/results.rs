//! Each program reports exactly one final result, which matches a single uninterrupted run.

use std::collections::HashSet;

use meshvm_vm::{Status, Usage};

use super::replay::ReplayEnd;
use super::{DataEvidence, Evidence, Promise, Verdict};
use crate::history::CommandRun;
use crate::lines::ResultLine;
use crate::workload::{Ending, JobKind};

pub(super) fn check_results(evidence: &Evidence<'_>, data: &DataEvidence) -> Verdict {
    let mut verdict = Verdict::new(Promise::OneCorrectResult);
    let commands = || evidence.history.commands.iter().filter(|command| command.operation.has_results());
    commands().for_each(|command| check_command(evidence, command, &mut verdict));
    for (program_index, result) in evidence.results() {
        let line = &result.line;
        let (job, program) = (evidence.workload.get_job(program_index), &evidence.workload.programs[program_index]);
        let has_stops = !data.journal.program_stops[program_index].is_empty();
        let expected = match &data.replay.ends[program_index] {
            ReplayEnd::Finished(expected) if expected == line => continue,
            ReplayEnd::Finished(expected) => format!("{expected:?}"),
            ReplayEnd::Diverged(divergence) => format!("no result, because {divergence}"),
            &ReplayEnd::Suspended { usage, exhausts_gas_in_next_stop } => {
                let is_expected = match line.status {
                    Status::Cancelled => {
                        job.kind == JobKind::Cancelled
                            && (line.usage == usage || (!has_stops && line.usage == Usage::default()))
                    }
                    // The gas depends on the head that the last stop read, which no journal entry records.
                    Status::GasExhausted => {
                        exhausts_gas_in_next_stop && Usage { gas_used: usage.gas_used, ..line.usage } == usage
                    }
                    // An aborted program leaves no record of what it read, so only its plan can be checked.
                    Status::HopsExhausted => job.is_atomic() && program.stop_count > job.budget.hops,
                    Status::Failed => {
                        job.is_atomic() && program.ending == Ending::Raise && line.usage.hop_count == program.stop_count
                    }
                    Status::Completed | Status::Conflict | Status::Unknown | Status::Expired => false,
                };
                if is_expected && line.aborted == job.is_atomic() && line.value.is_null() {
                    continue;
                }
                format!("a program that is suspended with {usage:?}")
            }
        };
        verdict.report(format!("received {line:?}, expected {expected}"));
    }
    let line_count: usize = commands().map(|command| command.results.len()).sum();
    verdict.evidence = format!("{} results replayed, {line_count} received lines compared", evidence.results().count());
    verdict
}

/// Checks that one client process wrote each result once, and the same results as every other process.
fn check_command(evidence: &Evidence<'_>, command: &CommandRun, verdict: &mut Verdict) {
    let job = &evidence.workload.jobs[command.job_index];
    let lines = || command.results.iter().map(|result| &result.line);
    let mut seen_programs = HashSet::new();
    for line @ ResultLine { id, .. } in lines() {
        let Some(program_index) = id.parse().ok().filter(|index| job.programs.contains(index)) else {
            verdict.report(format!("job {} has a result for the unknown program {id:?}", job.id));
            continue;
        };
        if !seen_programs.insert(program_index) {
            verdict.report(format!("one command wrote two results for program {id}"));
        }
        if let Some(first) = evidence.first_results[program_index].filter(|first| first.line != *line) {
            verdict.report(format!("program {id} has two results: {:?} and {line:?}", first.line));
        }
    }
    if !command.is_successful() {
        return;
    }
    if seen_programs.len() < job.programs.len() {
        let (result_count, program_count) = (seen_programs.len(), job.programs.len());
        verdict.report(format!("a command succeeded with {result_count} of {program_count} results of job {}", job.id));
    }
    if (command.exit_code == Some(0)) != lines().all(|line| line.status == Status::Completed) {
        verdict.report(format!("exit code {:?} contradicts the results of job {}", command.exit_code, job.id));
    }
}
