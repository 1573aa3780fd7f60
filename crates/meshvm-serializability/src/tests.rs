//! The checker accepts serial histories and rejects each classic anomaly.

use std::time::Duration;

use meshvm_vm::Status;
use serde_json::Value;

use crate::replay::Store;
use crate::transaction::format_log_key;
use crate::workload::Operation;
use crate::{Export, History, Input, LogRead, Program, ProgramEnding, Workload, check_history};

fn read(key: &str) -> Operation {
    Operation::Read { key: key.to_owned() }
}

fn change(key: &str) -> Operation {
    Operation::Change { key: key.to_owned(), cents: 1 }
}

fn create_workload() -> Workload {
    Workload { partition_prefix: "p".into(), partition_count: 1, account_count: 2, program_count: 2 }
}

/// Runs two concurrent atomic programs, one operation per stop, without locks. `schedule` names the program of each
/// step. `edit` changes the history before the check.
fn check_schedule(
    programs: &[Vec<Operation>; 2],
    schedule: &[usize],
    reads: &[LogRead],
    edit: fn(&mut History<'_>),
) -> Result<usize, String> {
    let workload = create_workload();
    let inputs = [0, 1].map(|index| {
        let stops = programs[index].iter().map(|operation| workload.create_stop(0, [operation.clone()])).collect();
        Input { index, stops, is_read_only: false, is_audit: false }
    });
    let (mut store, mut outputs) = (Store::new(&workload), [Vec::new(), Vec::new()]);
    for &index in schedule {
        let stop_index = outputs[index].len();
        let output = Value::from([store.run_operation("p0", &programs[index][stop_index])]);
        store.write_record("p0", &format_log_key(index, stop_index), Some(output.clone()));
        outputs[index].push(output);
    }
    let create_program = |(input, outputs): (_, Vec<Value>)| {
        let (received_time, status, value) = (Duration::from_secs(5), Status::Completed, outputs.into());
        let ending = ProgramEnding { received_time, status, is_aborted: false, value, error_message: None };
        Program { input, is_atomic: true, sent_time: Duration::ZERO, ending: Some(ending) }
    };
    let programs = inputs.iter().zip(outputs).map(create_program).collect();
    let mut history = History { programs, reads, exports: &[], final_records: store.records };
    edit(&mut history);
    check_history(&workload, &history)
}

#[track_caller]
fn assert_violation(result: Result<usize, String>, expected_text: &str) {
    assert!(result.as_ref().is_err_and(|message| message.contains(expected_text)), "{result:?}");
}

#[test]
fn interleavings_that_are_not_serializable_are_violations() {
    let scan = Operation::Scan { prefix: "group/0/slot/".into(), start_after: None, limit: None };
    let insert = |name| Operation::Insert { key: format!("group/0/slot/{name}") };
    let add = |amount| Operation::Add { key: "group/0/counter".into(), amount };
    let check_then_pay = [vec![read("account/0"), change("account/0")], vec![read("account/0"), change("account/0")]];
    let write_skew = [vec![read("account/0"), change("account/1")], vec![read("account/1"), change("account/0")]];
    let phantom = [vec![scan.clone(), insert("a")], vec![scan, insert("b")]];
    let missed_add = [vec![read("group/0/counter"), add(1)], vec![read("group/0/counter"), add(2)]];
    for (programs, expected_text) in
        [(check_then_pay, "expected"), (write_skew, "cycle"), (phantom, "cycle"), (missed_add, "cycle")]
    {
        assert_eq!(check_schedule(&programs, &[0, 0, 1, 1], &[], |_| ()), Ok(2));
        assert_eq!(check_schedule(&programs, &[1, 1, 0, 0], &[], |_| ()), Ok(2));
        assert_violation(check_schedule(&programs, &[0, 1, 0, 1], &[], |_| ()), expected_text);
    }
}

#[test]
fn stale_reads_partial_commits_and_lost_writes_are_violations() {
    let programs = [vec![change("account/0"), change("account/1")], vec![read("account/0")]];
    let check = |edit| check_schedule(&programs, &[1, 0, 0], &[], edit);
    assert_eq!(check(|_| ()), Ok(2));
    assert_violation(check(|history| history.programs[1].sent_time = Duration::from_secs(6)), "cycle");
    assert_violation(check(|history| drop(history.final_records.remove(&("p0".into(), "log/0/1".into())))), "logs");
    assert_violation(check(|history| drop(history.final_records.pop_first())), "the final export has");
    let abort = |history: &mut History<'_>| {
        let ending = history.programs[0].ending.as_mut().unwrap();
        (ending.status, ending.is_aborted) = (Status::Cancelled, true);
    };
    assert_violation(check(abort), "logs");

    let check_reads = |reads: &[(u64, &[&str])]| {
        let create_read = |&(seconds, keys): &(u64, &[&str])| {
            let (time, keys) = (Duration::from_secs(seconds), keys.iter().map(|&key| key.to_owned()).collect());
            LogRead { partition: "p0".into(), sent_time: time, received_time: time, keys }
        };
        check_schedule(&programs, &[1, 0, 0], &reads.iter().map(create_read).collect::<Vec<_>>(), |_| ())
    };
    assert_eq!(check_reads(&[(1, &[]), (2, &["log/0/0", "log/0/1"])]), Ok(2));
    assert_violation(check_reads(&[(1, &["log/0/0"]), (2, &["log/0/0"])]), "lacks log/0/1");
    assert_violation(check_reads(&[(1, &["log/7/0"])]), "no committed transaction");
}

#[test]
fn export_must_equal_a_prefix_of_the_serial_order() {
    /// Adds an export at `seconds` that has the final records with `keys`, and the initial ones otherwise.
    fn add_export(history: &mut History<'_>, seconds: u64, keys: &[&str]) {
        let mut records = create_workload().build_initial_records();
        records.extend(history.final_records.clone().into_iter().filter(|((_, key), _)| keys.contains(&&key[..])));
        let time = Duration::from_secs(seconds);
        history.exports = Vec::leak(vec![Export { sent_time: time, received_time: time, records }]);
    }
    const FIRST_PROGRAM: &[&str] = &["account/0", "log/0/0", "account/1", "log/0/1"];
    let programs = [vec![change("account/0"), change("account/1")], vec![read("account/0")]];
    let check = |edit| check_schedule(&programs, &[0, 0, 1], &[], edit);
    assert_eq!(check(|history| add_export(history, 1, &[])), Ok(2));
    assert_eq!(check(|history| add_export(history, 1, FIRST_PROGRAM)), Ok(2));
    assert_violation(check(|history| add_export(history, 1, &FIRST_PROGRAM[..2])), "the export at 1s has");
    assert_violation(check(|history| add_export(history, 1, &FIRST_PROGRAM[2..])), "the export at 1s has");
    assert_violation(check(|history| add_export(history, 1, &["log/1/0"])), "cycle among the export");
    assert_violation(check(|history| add_export(history, 6, FIRST_PROGRAM)), "cycle among the export");
}
