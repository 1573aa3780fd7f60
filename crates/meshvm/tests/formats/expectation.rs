//! `expected.json` of a fixture, and its comparison with a cluster. Fixtures of earlier versions lack the members with a default.

use std::collections::BTreeMap;

use meshvm_admin::wait_until;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::support::{Finished, Sandbox, TIMEOUT};

pub(crate) const EXPECTATION_FILE: &str = "expected.json";
/// The directory of a fixture that has its backups to a URL.
pub(crate) const LOCATION_DIRECTORY: &str = "location";

/// What a cluster holds once `gate_record` is imported and its programs have finished.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Expectation {
    /// The programs in flight wait until this record exists.
    pub gate_record: Value,
    /// These run in order once that record exists, and before `jobs` and `records` are compared.
    #[serde(default)]
    pub initial_commands: Vec<(String, ExpectedOutput)>,
    pub jobs: BTreeMap<String, ExpectedJob>,
    pub records: Vec<Value>,
    /// These run in order after the records are compared, and may change them.
    #[serde(default)]
    pub commands: Vec<(String, ExpectedOutput)>,
    /// Each token, and the error with which it is refused `token list`.
    #[serde(default)]
    pub token_errors: BTreeMap<String, String>,
    /// For a new cluster that restores the fixture's `backup/`.
    #[serde(default)]
    pub backup: Option<Box<Expectation>>,
    /// For a new cluster that restores the latest restore point in `LOCATION_DIRECTORY`.
    #[serde(default)]
    pub url_backup: Option<Box<Expectation>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExpectedJob {
    pub is_finished: bool,
    /// The members of each result line that no change to the gas costs affects, by program id.
    pub results: BTreeMap<String, Value>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ExpectedOutput {
    /// JSON values in any order. The actual ones may have further members.
    Values(Vec<Value>),
    /// Like `Values`, for the lines of a feed other than its cursors.
    Changes(Vec<Value>),
    /// Members of the last line of stderr.
    Summary(Value),
    Error(String),
}

fn sort_records(mut records: Vec<Value>) -> Vec<Value> {
    records.sort_by_cached_key(|record| (record["partition"].to_string(), record["key"].to_string()));
    records
}

fn has_members(actual: &Value, expected: &Value) -> bool {
    expected.as_object().unwrap().iter().all(|(name, value)| &actual[name] == value)
}

impl Expectation {
    /// `run_client` runs `meshvm --json` in `sandbox`.
    pub(crate) fn check_cluster(&self, sandbox: &Sandbox, run_client: impl Fn(&str) -> Finished) {
        sandbox.write_file("gate.jsonl", self.gate_record.to_string());
        run_client("import gate.jsonl").assert_success();
        for (arguments, output) in &self.initial_commands {
            output.check_command(arguments, run_client(arguments));
        }
        for (job_id, job) in &self.jobs {
            let status_command = format!("job status {job_id}");
            let is_unknown = job.results.values().all(|result| result["status"] == "unknown");
            let counter = if is_unknown { "unknown_count" } else { "finished_count" };
            wait_until(&format!("job {job_id} has finished"), TIMEOUT, || {
                Ok(run_client(&status_command).assert_success().parse_json()[counter] == job.results.len())
            })
            .unwrap();
            let results = run_client(&format!("job results {job_id}")).parse_json_lines();
            assert_eq!(results.len(), job.results.len());
            for result in results {
                let expected = &job.results[result["id"].as_str().unwrap()];
                assert!(has_members(&result, expected), "job {job_id}: {result}, expected {expected}");
            }
        }
        let records = run_client("export").assert_success().parse_json_lines();
        assert_eq!(sort_records(records), sort_records(self.records.clone()));
        for (arguments, output) in &self.commands {
            output.check_command(arguments, run_client(arguments));
        }
    }
}

impl ExpectedOutput {
    fn check_command(&self, arguments: &str, command: Finished) {
        match self {
            Self::Error(text) => command.assert_error(text),
            Self::Summary(expected) => {
                let summary = serde_json::from_str(command.assert_success().stderr.lines().last().unwrap()).unwrap();
                assert!(has_members(&summary, expected), "`{arguments}`: {summary}, expected {expected}");
            }
            Self::Values(expected_values) | Self::Changes(expected_values) => {
                let stdout = command.assert_success().stdout;
                let values = serde_json::Deserializer::from_str(&stdout).into_iter().map(Result::unwrap);
                let mut values: Vec<Value> = values.collect();
                if matches!(self, Self::Changes(_)) {
                    values.retain(|value| value.get("cursor").is_none());
                }
                for expected in expected_values {
                    let index = values.iter().position(|value| has_members(value, expected));
                    values
                        .swap_remove(index.unwrap_or_else(|| panic!("`{arguments}` lacks {expected}: {stdout:.2000}")));
                }
                assert!(values.is_empty(), "`{arguments}` also printed {values:?}");
            }
        }
    }
}
