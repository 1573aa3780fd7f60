//! Transfers between accounts (`workload/transfer.py`): their data, and the check of any number of jobs of them.

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::json_lines::filter_map_lines;
use crate::{Dataset, Verdict};

#[derive(Clone, Copy, Debug)]
pub struct TransferOptions {
    pub seed: u64,
    pub program_count: usize,
    /// Transfers choose among this many accounts. With `None`, each has two of its own.
    pub shared_account_count: Option<usize>,
    /// Whether each transfer also adds to one shared counter.
    pub is_counted: bool,
}

#[derive(Clone, Copy, Serialize)]
pub struct Transfer {
    source: usize,
    destination: usize,
    cents: i64,
    is_counted: bool,
}

#[derive(Deserialize)]
struct RecordLine {
    partition: String,
    key: String,
    value: Value,
}

fn write_lines(path: &Path, mut lines: impl Iterator<Item = Value>) -> Result<()> {
    let mut file = BufWriter::new(fs_err::File::create(path)?);
    lines.try_for_each(|line| writeln!(file, "{line}"))?;
    Ok(file.flush()?)
}

fn build_record(account: usize, cents: i64, version: u64) -> Value {
    json!({"partition": format!("account/{account}"), "key": "balance", "value": {"cents": cents, "version": version}})
}

fn build_counter(count: usize) -> Value {
    json!({"partition": "bank", "key": "statistics", "value": {"transfer_count": count}})
}

impl TransferOptions {
    pub fn build_source(is_atomic: bool) -> String {
        let source = include_str!("../workload/transfer.py");
        if is_atomic { source.to_owned() } else { source.replace("@atomic\n", "") }
    }

    fn count_accounts(&self) -> usize {
        self.shared_account_count.unwrap_or(2 * self.program_count)
    }

    /// Returns the input of the program whose id is `index`.
    pub fn get_transfer(&self, index: usize) -> Transfer {
        let mut rng = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ index as u64);
        let (source, destination) = self.shared_account_count.map_or((2 * index, 2 * index + 1), |count| {
            let source = rng.random_range(0..count);
            (source, (source + rng.random_range(1..count)) % count)
        });
        Transfer { source, destination, cents: rng.random_range(1..10_000), is_counted: self.is_counted }
    }

    pub fn generate_dataset(&self, output_directory: &Path) -> Result<Dataset> {
        let dataset = Dataset::in_directory(output_directory);
        let accounts = (0..self.count_accounts()).map(|account| build_record(account, 0, 0));
        write_lines(&dataset.records_path, accounts.chain([build_counter(0)]))?;
        let build_input = |index: usize| json!({"id": index.to_string(), "input": self.get_transfer(index)});
        write_lines(&dataset.inputs_path, (0..self.program_count).map(build_input))?;
        Ok(dataset)
    }
}

/// The completed transfers of all jobs on one cluster. Plain jobs pass the check only without shared accounts.
pub struct TransferLedger {
    options: TransferOptions,
    /// Each transfer with the versions that it replaced.
    completions: Vec<(Transfer, [u64; 2])>,
    verdict: Verdict,
}

impl TransferLedger {
    pub fn new(options: TransferOptions) -> Self {
        Self { options, completions: Vec::new(), verdict: Verdict::default() }
    }

    pub fn add_completion(&mut self, index: usize, versions: [u64; 2]) {
        self.verdict.program_count += 1;
        self.completions.push((self.options.get_transfer(index), versions));
    }

    /// Adds a job of the dataset's inputs.
    pub fn add_job(&mut self, results_path: &Path) -> Result<()> {
        let indexes: FxHashMap<_, _> =
            (0..self.options.program_count).map(|index| (index.to_string(), index)).collect();
        for (id, completion) in self.verdict.read_completions(results_path, &indexes)? {
            self.completions.push((self.options.get_transfer(indexes[&id]), completion.value));
        }
        Ok(())
    }

    /// Runs the transfers one at a time, each when both its accounts have the versions that it reported, and compares
    /// the final records.
    pub fn finish(self, export_path: &Path) -> Result<Verdict> {
        let Self { options, completions, mut verdict } = self;
        let mut successors = FxHashMap::default();
        for completion @ (transfer, versions) in &completions {
            successors.insert((transfer.source, versions[0]), completion);
            successors.insert((transfer.destination, versions[1]), completion);
        }
        let mut accounts = vec![(0, 0); options.count_accounts()];
        let (mut changed_accounts, mut serial_count): (Vec<_>, _) = ((0..accounts.len()).collect(), 0);
        while let Some(account) = changed_accounts.pop() {
            if let Some(&&(Transfer { source, destination, cents, .. }, versions)) =
                successors.get(&(account, accounts[account].1))
                && [accounts[source].1, accounts[destination].1] == versions
            {
                accounts[source] = (accounts[source].0 - cents, versions[0] + 1);
                accounts[destination] = (accounts[destination].0 + cents, versions[1] + 1);
                changed_accounts.extend([source, destination]);
                serial_count += 1;
            }
        }
        if serial_count < completions.len() {
            verdict
                .add_violation(format_args!("only {serial_count} of {} transfers are serializable", completions.len()));
        }
        verdict.stop_count = (completions.len() * (2 + usize::from(options.is_counted))) as u64;
        for RecordLine { partition, key, value } in filter_map_lines(export_path, |line| Ok(Some(line)))? {
            let account = partition.strip_prefix("account/").and_then(|index| index.parse().ok());
            let expected = match account.and_then(|index: usize| Some((index, *accounts.get(index)?))) {
                Some((index, (cents, version))) => build_record(index, cents, version),
                None => build_counter(if options.is_counted { completions.len() } else { 0 }),
            };
            let actual = json!({"partition": partition, "key": key, "value": value});
            if actual != expected {
                verdict.add_violation(format_args!("exported {actual}, expected {expected}"));
            }
            verdict.record_count += 1;
        }
        if verdict.record_count != accounts.len() as u64 + 1 {
            let record_count = verdict.record_count;
            verdict.add_violation(format_args!("exported {record_count} records, expected {}", accounts.len() + 1));
        }
        Ok(verdict)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks two transfers between the same two accounts, with the export of a serial run unless `is_lost`.
    fn count_violations(versions_by_account: [[u64; 2]; 2], is_lost: bool) -> u64 {
        let options = TransferOptions { seed: 1, program_count: 2, shared_account_count: Some(2), is_counted: true };
        let (mut ledger, mut balances) = (TransferLedger::new(options), [0, 0]);
        for (index, versions) in versions_by_account.into_iter().enumerate() {
            let Transfer { source, destination, cents, .. } = options.get_transfer(index);
            ledger.add_completion(index, [versions[source], versions[destination]]);
            balances[source] -= cents;
            balances[destination] += if is_lost { 0 } else { cents };
        }
        let export = tempfile::NamedTempFile::new().unwrap();
        let records = [build_record(0, balances[0], 2), build_record(1, balances[1], 2), build_counter(2)];
        write_lines(export.path(), records.into_iter()).unwrap();
        ledger.finish(export.path()).unwrap().violation_count
    }

    #[test]
    fn only_a_serial_history_with_all_its_writes_passes() {
        assert_eq!(count_violations([[1, 1], [0, 0]], false), 0);
        assert!(count_violations([[1, 1], [0, 0]], true) > 0);
        assert!(count_violations([[0, 1], [1, 0]], false) > 0);
        assert!(count_violations([[0, 0], [0, 0]], false) > 0);
    }
}
