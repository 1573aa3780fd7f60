//! A correct history passes, and each checker rejects the corruptions that break its promise.

use std::sync::LazyLock;
use std::time::Duration;

use meshvm_vm::{Status, read_summary};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::{Promise, check_history};
use crate::history::{CommandRun, HeadRead, History, Operation, ReceivedResult};
use crate::lines::{Head, Record, ResultLine};
use crate::reference::{Progress, Reference, build_result_line};
use crate::workload::{Ending, JobKind, Workload};

/// The status of the result to corrupt, and the change.
type ResultCorruption = (Status, fn(&mut ResultLine));

static WORKLOAD: LazyLock<Workload> = LazyLock::new(|| Workload::generate("test", 1, 256, 1).unwrap());
static CORRECT_HISTORY: LazyLock<History> = LazyLock::new(simulate_history);

/// Runs one job per 10 s, each with its stops randomly interleaved, and reads the hot partition before and after.
fn simulate_history() -> History {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut reference = Reference::new(WORKLOAD.build_initial_records()).unwrap();
    let mut history = History::default();
    for (job_index, job) in WORKLOAD.jobs.iter().enumerate() {
        let started_at = Duration::from_secs(10 * (job_index as u64 + 1));
        let ended_at = started_at + Duration::from_secs(1);
        let start = |index| {
            (index, reference.start_program(&WORKLOAD.build_input(index), job.budget, job.is_atomic()).unwrap())
        };
        let mut running: Vec<_> = job.programs.clone().filter(|_| !job.is_atomic()).map(start).collect();
        let mut results = Vec::new();
        for index in job.programs.clone().filter(|_| job.is_atomic()) {
            results.push(ReceivedResult { received_at: ended_at, line: run_transaction(&mut reference, index) });
        }
        while !running.is_empty() {
            let line = match running.swap_remove(rng.random_range(0..running.len())) {
                (index, Progress::Finished(outcome)) => build_result_line(index, outcome).unwrap(),
                (index, Progress::Suspended(state)) if job.kind == JobKind::Cancelled && rng.random_ratio(1, 10) => {
                    let (id, usage) = (index.to_string(), read_summary(&state.image).unwrap().usage);
                    ResultLine { id, status: Status::Cancelled, aborted: false, value: json!(null), error: None, usage }
                }
                (index, Progress::Suspended(state)) => {
                    running.push((index, reference.run_stop(&state, job.budget, job.is_atomic()).unwrap()));
                    continue;
                }
            };
            results.push(ReceivedResult { received_at: ended_at, line });
        }
        let exit_code = Some(results.iter().any(|result| result.line.status != Status::Completed).into());
        history.commands.push(CommandRun {
            job_index,
            operation: Operation::Run,
            started_at,
            ended_at,
            exit_code,
            results,
        });
    }
    let reread = |command: &CommandRun| CommandRun { operation: Operation::RereadResults, ..command.clone() };
    history.commands.extend(history.commands.iter().map(reread).collect::<Vec<_>>());
    history.final_records = Some(reference.into_records().unwrap());
    let final_head = serde_json::from_value(find_record(&mut history, "head").value.clone()).unwrap();
    for (seconds, head) in [(1, Workload::get_initial_head(0)), (1000, final_head)] {
        let time = Duration::from_secs(seconds);
        history.reads.push(HeadRead { partition_index: 0, started_at: time, ended_at: time, head: Some(head) });
    }
    history
}

fn run_transaction(reference: &mut Reference, program_index: usize) -> ResultLine {
    let (input, budget) = (WORKLOAD.build_input(program_index), WORKLOAD.get_job(program_index).budget);
    let mut outcome =
        Reference::new(WORKLOAD.build_initial_records()).unwrap().run_alone(&input, budget, true).unwrap();
    let aborted = outcome.status != Status::Completed;
    if !aborted {
        outcome = reference.run_alone(&input, budget, true).unwrap();
    }
    ResultLine { aborted, ..build_result_line(program_index, outcome).unwrap() }
}

fn get_records(history: &mut History) -> &mut Vec<Record> {
    history.final_records.as_mut().unwrap()
}

/// Returns the first record of the hot partition whose key starts with `key_prefix`.
fn find_record<'a>(history: &'a mut History, key_prefix: &str) -> &'a mut Record {
    let is_match = |record: &&mut Record| record.partition == "test/0" && record.key.starts_with(key_prefix);
    get_records(history).iter_mut().find(is_match).unwrap()
}

fn find_result(history: &mut History, status: Status) -> &mut ResultLine {
    let results = history.commands.iter_mut().flat_map(|command| &mut command.results);
    results.map(|result| &mut result.line).find(|line| line.status == status && !line.aborted).unwrap()
}

#[track_caller]
fn assert_detected(promise: Promise, expected_text: &str, corrupt: impl FnOnce(&mut History)) {
    let mut history = CORRECT_HISTORY.clone();
    corrupt(&mut history);
    let verdicts = check_history(&WORKLOAD, &history).unwrap();
    let verdict = verdicts.iter().find(|verdict| verdict.promise == promise).unwrap();
    assert!(verdict.violations.iter().any(|violation| violation.contains(expected_text)), "{verdicts:#?}");
}

#[test]
fn correct_history_passes() {
    let verdicts = check_history(&WORKLOAD, &CORRECT_HISTORY).unwrap();
    assert!(verdicts.len() == 5 && verdicts.iter().all(|verdict| verdict.violation_count == 0), "{verdicts:#?}");
}

#[test]
fn unfinished_run_passes_no_data_check() {
    let history = History { final_records: None, ..CORRECT_HISTORY.clone() };
    assert!(check_history(&WORKLOAD, &history).unwrap()[1..].iter().all(|verdict| verdict.violation_count > 0));
}

#[test]
fn lost_update_is_detected() {
    assert_detected(Promise::WritesAppliedOnce, "has lost an update", |history| {
        find_record(history, "balance").value = 0.into()
    });
}

#[test]
fn lost_programs_are_detected() {
    let promise = Promise::NoProgramLost;
    assert_detected(promise, "has no result", |history| {
        history.commands.iter_mut().for_each(|command| drop(command.results.pop()))
    });
    assert_detected(promise, "could not be read", |history| drop(history.commands.pop()));
    assert_detected(promise, "no launch command", |history| history.commands[0].exit_code = Some(2));
}

#[test]
fn repeated_and_lost_writes_are_detected() {
    let promise = Promise::WritesAppliedOnce;
    for is_stalled in [false, true] {
        assert_detected(promise, "second execution", |history| {
            history.commands.retain(|_| !is_stalled);
            let mut copy = find_record(history, "stop/").clone();
            copy.key.push_str("00000");
            get_records(history).push(copy);
        });
    }
    assert_detected(promise, "is missing before", |history| {
        get_records(history).retain(|record| !(record.key.starts_with("stop/7/") && record.value[0] == 1));
    });
    assert_detected(promise, "\"totals\" is", |history| find_record(history, "totals").value["digest_sum"] = json!(1));
    assert_detected(promise, "\"totals\" is missing", |history| find_record(history, "totals").key.push('x'));
    assert_detected(promise, "exported twice", |history| {
        let copy = find_record(history, "head").clone();
        get_records(history).push(copy);
    });
}

#[test]
fn broken_transactions_are_detected() {
    assert_detected(Promise::WritesAppliedOnce, "reported aborted", |history| {
        find_result(history, Status::Failed).aborted = true;
    });
    assert_detected(Promise::OneCorrectResult, "expected", |history| {
        let mut results = history.commands.iter_mut().flat_map(|command| &mut command.results);
        results.find(|result| result.line.aborted).unwrap().line.aborted = false;
    });

    // Plain programs interleave, which transactions must not.
    let mut workload = WORKLOAD.clone();
    workload.jobs[0].kind = JobKind::Atomic;
    let verdicts = check_history(&workload, &CORRECT_HISTORY).unwrap();
    assert!(verdicts[3].violations[0].contains("form a cycle"), "{verdicts:#?}");
}

#[test]
fn repeated_and_missing_result_lines_are_detected() {
    let promise = Promise::OneCorrectResult;
    assert_detected(promise, "wrote two results", |history| history.commands[0].results.extend_from_within(..1));
    assert_detected(promise, "127 of 128", |history| drop(history.commands[0].results.pop()));
    assert_detected(promise, "unknown program", |history| history.commands[0].results[0].line.id = "255".into());
    assert_detected(promise, "contradicts", |history| history.commands[0].exit_code = Some(0));
    assert_detected(promise, "has two results", |history| {
        let mut killed_command = CommandRun { exit_code: None, ..history.commands[0].clone() };
        killed_command.results[0].line.usage.gas_used += 1;
        history.commands.push(killed_command);
    });
}

#[test]
fn results_that_differ_from_the_replay_are_detected() {
    let corruptions: [ResultCorruption; 7] = [
        (Status::Completed, |line| line.value["digest"] = json!(0)),
        (Status::Completed, |line| line.usage.gas_used += 1),
        (Status::Completed, |line| line.status = Status::Cancelled),
        (Status::Failed, |line| line.aborted = true),
        (Status::GasExhausted, |line| line.usage.write_count += 1),
        (Status::Cancelled, |line| line.usage.write_count += 1),
        (Status::Cancelled, |line| line.status = Status::GasExhausted),
    ];
    for (status, corrupt) in corruptions {
        assert_detected(Promise::OneCorrectResult, "expected", |history| corrupt(find_result(history, status)));
    }
}

#[test]
fn stale_reads_of_programs_are_detected() {
    let promise = Promise::FreshReads;
    assert_detected(promise, "last committed write", |history| find_record(history, "stop/").value[1] = json!(0));
    assert_detected(promise, "saw 0 of its own", |history| {
        find_result(history, Status::Completed).value["own_entry_counts"][2] = json!(0);
    });
    // The second job's results now precede the launch of the first, whose writes it read.
    assert_detected(promise, "was visible at", |history| history.commands[0].started_at = Duration::from_secs(25));
    assert_detected(promise, "form a cycle", |history| {
        let is_revisited = |pair: &&mut [Record]| {
            let get_owner = |record: &Record| record.key.rsplit_once('/').map(|(owner, _)| owner.to_owned());
            get_owner(&pair[0]).is_some() && get_owner(&pair[0]) == get_owner(&pair[1])
        };
        let [first, second] = get_records(history).chunks_mut(2).find(is_revisited).unwrap() else { unreachable!() };
        std::mem::swap(&mut first.value[0], &mut second.value[0]);
    });
}

#[test]
fn stale_and_uncommitted_reads_of_clients_are_detected() {
    let promise = Promise::FreshReads;
    assert_detected(promise, "was visible at", |history| history.reads[1].head = history.reads[0].head);
    assert_detected(promise, "was visible at", |history| history.reads[0].head = history.reads[1].head);
    assert_detected(promise, "no committed stop", |history| history.reads[1].head = Some(Head(3, 0)));
    assert_detected(promise, "no committed stop", |history| history.reads[0].head = None);
}

#[test]
fn exceeded_and_unreported_budgets_are_detected() {
    assert!(WORKLOAD.programs.iter().any(|program| program.ending == Ending::Spin));
    let corruptions: [ResultCorruption; 5] = [
        (Status::GasExhausted, |line| line.usage.gas_used *= 2),
        (Status::GasExhausted, |line| line.error = None),
        (Status::HopsExhausted, |line| line.usage.hop_count += 1),
        (Status::HopsExhausted, |line| line.status = Status::Completed),
        (Status::Completed, |line| line.usage.hop_count -= 1),
    ];
    for (status, corrupt) in corruptions {
        assert_detected(Promise::BudgetsEnforced, "committed", |history| corrupt(find_result(history, status)));
    }
    assert_detected(Promise::BudgetsEnforced, "finally block", |history| {
        find_record(history, "totals").key = "escaped/1".into();
    });
}
