//! Runs transactions one at a time on a reference store.

use std::fmt;

use serde_json::{Value, json};

use crate::order::Step;
use crate::transaction::{Transaction, format_log_key};
use crate::workload::{INITIAL_CENTS, Operation};
use crate::{IMPORTED_KEY, Records, Workload};

pub(crate) struct Store {
    pub records: Records,
    /// The previous values of the current transaction's writes.
    undo_log: Vec<((String, String), Option<Value>)>,
}

impl Store {
    pub(crate) fn new(workload: &Workload) -> Self {
        Self { records: workload.build_initial_records(), undo_log: Vec::new() }
    }

    fn get_record(&self, partition: &str, key: &str) -> Value {
        self.records.get(&(partition.to_owned(), key.to_owned())).cloned().unwrap_or_default()
    }

    fn replace_record(&mut self, address: (String, String), value: Option<Value>) -> Option<Value> {
        match value {
            Some(value) => self.records.insert(address, value),
            None => self.records.remove(&address),
        }
    }

    /// Returns the previous value.
    pub(crate) fn write_record(&mut self, partition: &str, key: &str, value: Option<Value>) -> Value {
        let address = (partition.to_owned(), key.to_owned());
        let previous = self.replace_record(address.clone(), value);
        self.undo_log.push((address, previous.clone()));
        previous.unwrap_or_default()
    }

    /// Returns the output.
    pub(crate) fn run_operation(&mut self, partition: &str, operation: &Operation) -> Value {
        let get_field = |key, field| self.get_record(partition, key)[field].as_i64().unwrap_or_default();
        match operation {
            Operation::Read { key } => return self.get_record(partition, key),
            Operation::Remove { key } => return self.write_record(partition, key, None),
            Operation::Change { key, cents } => {
                let account =
                    json!({"version": get_field(key, "version") + 1, "cents": get_field(key, "cents") + cents});
                return self.write_record(partition, key, Some(account));
            }
            Operation::Scan { prefix, start_after, limit } => {
                let records = self.records.range((partition.to_owned(), prefix.clone())..);
                let records = records.take_while(|((other, key), _)| other == partition && key.starts_with(prefix));
                let records = records.filter(|((_, key), _)| Some(key) > start_after.as_ref());
                return records
                    .take(limit.unwrap_or(usize::MAX))
                    .map(|((_, key), value)| json!([key, value]))
                    .collect();
            }
            Operation::Insert { key } => drop(self.write_record(partition, key, Some(json!(true)))),
            Operation::Add { key, amount } => {
                self.write_record(partition, key, Some(json!({"bits": get_field(key, "bits") + amount})));
            }
            Operation::Spin { .. } | Operation::CheckImport => {}
        }
        Value::Null
    }

    fn run_transaction(&mut self, transaction: &Transaction<'_>) -> Result<(), String> {
        for (partition, operation, actual) in transaction.iter_steps() {
            let expected = self.run_operation(partition, operation);
            if expected != *actual {
                return Err(format!(
                    "{transaction} got {actual} from {operation:?} at {partition}, expected {expected}"
                ));
            }
        }
        let input = transaction.program.input;
        for (index, (stop, outputs)) in (transaction.first_index..).zip(&transaction.stops) {
            if !input.is_read_only {
                self.write_record(&stop.partition, &format_log_key(input.index, index), Some(outputs.clone()));
            }
        }
        for (address, previous) in std::mem::take(&mut self.undo_log).into_iter().rev() {
            if !transaction.commits {
                self.replace_record(address, previous);
            }
        }
        Ok(())
    }
}

fn check_audit(workload: &Workload, audit: &Transaction<'_>) -> Result<(), String> {
    let accounts = audit.iter_steps().filter_map(|(_, _, output)| output.as_array()).flatten();
    let actual: i64 = accounts.filter_map(|pair| pair[1]["cents"].as_i64()).sum();
    let expected = INITIAL_CENTS * (workload.partition_count * workload.account_count) as i64;
    if actual == expected { Ok(()) } else { Err(format!("{audit} found a total of {actual}, expected {expected}")) }
}

fn compare_records(name: impl fmt::Display, expected: &Records, actual: &Records) -> Result<(), String> {
    for address in expected.keys().chain(actual.keys()).filter(|(_, key)| key != IMPORTED_KEY) {
        let (expected, actual) = (expected.get(address), actual.get(address));
        if expected != actual {
            return Err(format!("{name} has {address:?} = {actual:?}, expected {expected:?}"));
        }
    }
    Ok(())
}

pub(crate) fn check_replay(workload: &Workload, order: &[Step<'_>], final_records: &Records) -> Result<(), String> {
    let mut store = Store::new(workload);
    for step in order {
        match step {
            Step::Transaction(transaction) => {
                if transaction.program.input.is_audit {
                    check_audit(workload, transaction)?;
                }
                store.run_transaction(transaction)?;
            }
            Step::Export(export) => compare_records(step, &store.records, &export.records)?,
        }
    }
    compare_records("the final export", &store.records, final_records)
}
