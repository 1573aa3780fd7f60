//! Finds the transactions of a history, and checks that each result agrees with the log records of its program.

use std::fmt;

use meshvm_vm::Status;
use serde_json::Value;

use crate::workload::{Operation, Stop};
use crate::{History, LOG_PREFIX, Program, Records};

pub(crate) struct Transaction<'a> {
    pub program: &'a Program<'a>,
    /// The index of the first stop, and each stop with the outputs of its operations.
    pub first_index: usize,
    pub stops: Vec<(&'a Stop, Value)>,
    /// An atomic program that raised has written nothing, but what it read must be serializable too.
    pub commits: bool,
}

impl Transaction<'_> {
    /// Iterates over the partition, the operation and its output.
    pub(crate) fn iter_steps(&self) -> impl Iterator<Item = (&str, &Operation, &Value)> {
        self.stops.iter().flat_map(|(stop, outputs)| {
            let operations = stop.operations.iter().enumerate();
            operations.map(move |(index, operation)| (stop.partition.as_str(), operation, &outputs[index]))
        })
    }
}

impl fmt::Display for Transaction<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.program.is_atomic {
            write!(formatter, "atomic program {}", self.program.input.index)
        } else {
            write!(formatter, "stop {} of plain program {}", self.first_index, self.program.input.index)
        }
    }
}

pub(crate) fn format_log_key(program_index: usize, stop_index: usize) -> String {
    format!("{LOG_PREFIX}{program_index}/{stop_index}")
}

/// Returns the log records of the program's stops, up to the first that is missing. The replay finds any later one.
pub(crate) fn read_logs(program: &Program<'_>, records: &Records) -> Vec<Value> {
    let get_log = |(index, stop): (usize, &Stop)| {
        records.get(&(stop.partition.clone(), format_log_key(program.input.index, index))).cloned()
    };
    program.input.stops.iter().enumerate().map_while(get_log).collect()
}

/// Returns the outputs by stop, if the result has them.
fn read_reported_outputs(program: &Program<'_>) -> Result<Option<Vec<Value>>, String> {
    let Some(ending) = &program.ending else { return Ok(None) };
    let is_aborted = program.is_atomic && ending.status != Status::Completed;
    let outputs = match ending.status {
        _ if ending.is_aborted != is_aborted => None,
        Status::Completed => ending.value.as_array().filter(|stops| stops.len() == program.input.stops.len()).cloned(),
        Status::Failed => ending.error_message.as_ref().and_then(|message| serde_json::from_str(message).ok()),
        _ => return Ok(None),
    };
    outputs.map(Some).ok_or_else(|| format!("program {} has the impossible result {ending:?}", program.input.index))
}

pub(crate) fn list_transactions<'a>(history: &'a History<'a>) -> Result<Vec<Transaction<'a>>, String> {
    let mut transactions = Vec::new();
    for program in &history.programs {
        let (logs, reported) = (read_logs(program, &history.final_records), read_reported_outputs(program)?);
        let (input, is_aborted) = (program.input, program.ending.as_ref().is_some_and(|ending| ending.is_aborted));
        let is_consistent = match &reported {
            _ if is_aborted || input.is_read_only => logs.is_empty(),
            Some(reported) => logs == *reported,
            None => !program.is_atomic || logs.is_empty() || logs.len() == input.stops.len(),
        };
        if !is_consistent {
            let (index, count, ending) = (input.index, input.stops.len(), &program.ending);
            return Err(format!(
                "program {index} of {count} stops has written the logs {logs:?}, but reported {ending:?}"
            ));
        }
        let stops: Vec<_> = input.stops.iter().zip(reported.unwrap_or(logs)).collect();
        if !program.is_atomic {
            let create = |(first_index, stop)| Transaction { program, first_index, stops: vec![stop], commits: true };
            transactions.extend(stops.into_iter().enumerate().map(create));
        } else if !stops.is_empty() {
            transactions.push(Transaction { program, first_index: 0, stops, commits: !is_aborted });
        }
    }
    Ok(transactions)
}
