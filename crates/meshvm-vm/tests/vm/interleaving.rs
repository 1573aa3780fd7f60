//! Runs a program with a second writer between its stops.

use meshvm_vm::{Outcome, Step, read_summary};

use crate::support::{Runner, format_result};

const HEADER: &str = "
import copy
from collections import Counter, OrderedDict, defaultdict, deque
from enum import IntEnum, StrEnum
from typing import TypedDict
from meshvm import ConflictError, add, delete, get, get_many, hop, put, put_many, scan, update

class Parcel(TypedDict):
    weight: int
class Account(dict):
    fee = 0
class Items(list):
    pass
class Field(StrEnum):
    CENTS = 'cents'
class Amount(IntEnum):
    ONE = 1

def run_writer(statements):
    hop('writer: ' + statements)
    hop('a')

def conflicts(key, value):
    try:
        put(key, value)
    except ConflictError:
        return True
    return False

def main(request):
    hop('a')";

/// A program with the statements of `body`, each on a new line with an indentation of 4, after `hop('a')`.
pub(crate) fn create_runner(body: &str) -> Runner {
    Runner::new(&format!("{HEADER}{body}"))
}

/// For `run_writer(statements)`, another program executes those at the partition `a`, and the first one continues there.
pub(crate) fn run_with_writer(runner: &mut Runner, request: &str) -> Outcome {
    runner.start(request);
    let mut partition = String::new();
    loop {
        let state = match runner.machine.run(runner.partitions.entry(partition).or_default(), u64::MAX) {
            Step::Hopped(state) => state,
            Step::Finished(outcome) => return outcome,
            Step::Yielded => unreachable!("the slice is unlimited"),
        };
        partition = read_summary(&state.image).unwrap().partition.to_owned();
        if let Some(statements) = partition.strip_prefix("writer: ") {
            let mut writer = crate::new_runner(&format!("hop('a'); {statements}"));
            writer.partitions = std::mem::take(&mut runner.partitions);
            assert_eq!(format_result(&writer.run("null")), "null", "{statements}");
            runner.partitions = writer.partitions;
        }
        runner.machine.resume(&runner.module, runner.budget, &state).unwrap();
        runner.states.push(state);
    }
}

/// The return value of `body` as JSON, or its error.
pub(crate) fn evaluate(body: &str) -> String {
    format_result(&run_with_writer(&mut create_runner(body), "null"))
}
