//! Runs the Python side of the comparison.

use std::collections::BTreeMap;
use std::io::{Seek, Write};
use std::process::{Command, Stdio};

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::cases::Case;
use crate::get_test_path;

/// What a run shows to its user. Values are JSON text.
#[derive(Debug, Deserialize)]
pub(crate) struct Observation {
    pub(crate) value: Option<String>,
    pub(crate) error_type: Option<String>,
    pub(crate) error_message: Option<String>,
    /// The function and line of each frame of an uncaught exception, the outermost first, without comprehensions.
    pub(crate) traceback: Vec<(String, u32)>,
    pub(crate) output: String,
    pub(crate) hop_count: u32,
    /// By partition and key.
    pub(crate) records: BTreeMap<String, BTreeMap<String, String>>,
}

/// Returns the text that the VM's side prints for the same value. It keeps dict order and tells `1` from `1.0`.
fn normalize_json(json: &str) -> String {
    let mut document = Vec::new();
    match meshvm_document::encode_json(json.as_bytes(), &mut document) {
        Ok(()) => crate::runner::format_document(&document),
        Err(_) => json.to_owned(),
    }
}

impl Observation {
    pub(crate) fn is_refusal(&self) -> bool {
        self.error_type.as_deref() == Some("UnsupportedError")
    }

    fn list_facts(&self) -> BTreeMap<String, String> {
        let result = match (&self.value, &self.error_type) {
            (_, Some(error_type)) if std::env::var_os("COMPARE_MESSAGES").is_some() => {
                format!("{error_type}: {}", self.error_message.as_deref().unwrap_or_default())
            }
            (_, Some(error_type)) => error_type.clone(),
            (value, None) => normalize_json(value.as_deref().unwrap_or_default()),
        };
        let facts = [
            ("result", result),
            ("output", self.output.clone()),
            ("hop_count", self.hop_count.to_string()),
            ("traceback", format!("{:?}", self.traceback)),
        ];
        let records = self.records.iter().flat_map(|(partition, records)| {
            records.iter().map(move |(key, value)| (format!("value of {partition:?} {key:?}"), normalize_json(value)))
        });
        facts.into_iter().map(|(name, fact)| (name.to_owned(), fact)).chain(records).collect()
    }

    pub(crate) fn describe_difference(&self, actual: &Self) -> Option<String> {
        let (expected_facts, actual_facts) = (self.list_facts(), actual.list_facts());
        let mut names =
            ["result"].into_iter().chain(expected_facts.keys().chain(actual_facts.keys()).map(String::as_str));
        let name = names.find(|name| expected_facts.get(*name) != actual_facts.get(*name))?;
        let describe = |facts: &BTreeMap<String, String>, observation: &Self| {
            let message = observation.error_message.as_ref().map(|message| format!(" ({message})"));
            format!("{}{}", facts.get(name).map_or("no record", String::as_str), message.unwrap_or_default())
        };
        Some(format!(
            "  {name}, CPython: {}\n  {name}, meshvm:  {}",
            describe(&expected_facts, self),
            describe(&actual_facts, actual)
        ))
    }
}

/// Runs a script of this directory and parses each line of its output.
fn run_script<T: DeserializeOwned>(script: &str, arguments: &[&str], input: Stdio) -> Vec<T> {
    let python = std::env::var("PYTHON").unwrap_or_else(|_| "python3".to_owned());
    let output = Command::new(&python)
        .args(["-B", "-W", "ignore"])
        .arg(get_test_path("differential").join(script))
        .args(arguments)
        .env("PYTHONHASHSEED", "0")
        .stdin(input)
        .output()
        .unwrap_or_else(|error| panic!("cannot run {python}: {error}"));
    assert!(output.status.success(), "{script} failed: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

pub(crate) fn run_cases(cases: &[Case]) -> Vec<Observation> {
    process_cases("reference.py", cases)
}

pub(crate) fn insert_hops(cases: &[Case]) -> Vec<Case> {
    process_cases("insert_hops.py", cases)
}

fn process_cases<T: DeserializeOwned>(script: &str, cases: &[Case]) -> Vec<T> {
    let mut input = tempfile::tempfile().unwrap();
    input.write_all(&serde_json::to_vec(cases).unwrap()).unwrap();
    input.rewind().unwrap();
    let results = run_script(script, &[], input.into());
    assert_eq!(results.len(), cases.len());
    results
}

pub(crate) fn generate_cases(script: &str) -> Vec<Case> {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..300".to_owned());
    run_script(script, &[&seeds], Stdio::null())
}
