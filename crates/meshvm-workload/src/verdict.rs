//! The outcome of a check, and the comparison of a job's results with its inputs.

use std::path::Path;

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::json_lines::filter_map_lines;

const EXAMPLE_COUNT_MAX: usize = 10;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub program_count: u64,
    pub stop_count: u64,
    /// The number of final records that were compared.
    pub record_count: u64,
    pub violation_count: u64,
    /// The first few violations.
    pub violations: Vec<String>,
}

/// What a completed program reported.
#[derive(Debug, PartialEq)]
pub(super) struct Completion<Value> {
    pub(super) value: Value,
    pub(super) hop_count: u64,
    pub(super) write_count: u64,
}

#[derive(Deserialize)]
struct ResultLine {
    id: String,
    status: String,
    aborted: bool,
    value: Box<RawValue>,
    error: serde_json::Value,
    hop_count: u64,
    write_count: u64,
}

impl ResultLine {
    fn parse_completion<Value: DeserializeOwned>(&self) -> Result<Completion<Value>, String> {
        let Self { status, aborted, error, hop_count, write_count, .. } = self;
        if status != "completed" || *aborted || !error.is_null() {
            return Err(format!("status {status}, aborted {aborted}, error {error}"));
        }
        let value = serde_json::from_str(self.value.get()).map_err(|error| format!("unexpected value: {error}"))?;
        Ok(Completion { value, hop_count: *hop_count, write_count: *write_count })
    }
}

impl Verdict {
    pub fn is_correct(&self) -> bool {
        self.violation_count == 0
    }

    pub fn add_violation(&mut self, description: impl std::fmt::Display) {
        self.violation_count += 1;
        if self.violations.len() < EXAMPLE_COUNT_MAX {
            self.violations.push(format!("{:.600}", description.to_string()));
        }
    }

    pub fn add_violations(&mut self, other: Self) {
        self.violation_count += other.violation_count;
        self.violations.extend(other.violations);
    }

    /// Returns the completed programs. Any input without exactly one completed result is a violation.
    pub(super) fn read_completions<Value: DeserializeOwned + Send, Request>(
        &mut self,
        results_path: &Path,
        requests: &FxHashMap<String, Request>,
    ) -> Result<Vec<(String, Completion<Value>)>> {
        let results = filter_map_lines(results_path, |line: ResultLine| Ok(Some((line.parse_completion(), line.id))))?;
        let mut unreported_ids: FxHashSet<_> = requests.keys().collect();
        let mut completions = Vec::new();
        for (completion, id) in results {
            match (unreported_ids.remove(&id), completion) {
                (false, _) => self.add_violation(format_args!("{id}: duplicate or unknown result")),
                (true, Err(problem)) => self.add_violation(format_args!("{id}: {problem}")),
                (true, Ok(completion)) => completions.push((id, completion)),
            }
        }
        unreported_ids.into_iter().for_each(|id| self.add_violation(format_args!("{id}: no result")));
        self.program_count += requests.len() as u64;
        Ok(completions)
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { program_count, stop_count, record_count, violation_count, .. } = self;
        write!(
            formatter,
            "{violation_count} violations in {program_count} results, {stop_count} stops and {record_count} records"
        )?;
        self.violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}
