//! Jobs with `--combine` (`combining.py`), and the checker of their output and their records.

use std::collections::BTreeMap;

use rand::Rng;
use serde_json::{Value, json};

use crate::undo::RecordName;

const SOURCE: &str = include_str!("combining.py");
const PARTITION_COUNT: usize = 4;
/// The parameters of a job, and those of its retry.
pub const RUN_PARAMETERS: &str = r#"{"is_retry":false}"#;
pub const RETRY_PARAMETERS: &str = r#"{"is_retry":true}"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProgramKind {
    Plain,
    Atomic,
    /// Its children return values that must not be folded.
    Parent,
}

#[derive(Clone, Debug)]
pub struct CombinedJob {
    /// Its partitions start with this and a slash.
    pub name: String,
    kind: ProgramKind,
    /// In the order of their ids.
    inputs: Vec<Value>,
}

impl CombinedJob {
    /// Some calls of `combine` loop `spin_count` times. Either programs fail in the first run, or `combine` raises, or neither.
    pub fn generate(name: &str, program_count: usize, spin_count: u32, random: &mut impl Rng) -> Self {
        let kind = [ProgramKind::Plain, ProgramKind::Atomic, ProgramKind::Parent][random.random_range(0..3)];
        let invalid_index =
            (program_count > 1 && random.random_bool(0.2)).then(|| random.random_range(0..program_count));
        let failure_share = if invalid_index.is_none() && random.random_bool(0.5) { 0.3 } else { 0.0 };
        let spin_share = [0.0, 0.2, 0.9][random.random_range(0..3)];
        let create_input = |index| {
            let id = format!("{index:04}");
            let create_item = |item_index| {
                json!([format!("{name}/{}", random.random_range(0..PARTITION_COUNT)), format!("{id}.{item_index}")])
            };
            json!({
                "items": Vec::from_iter((0..2).map(create_item)),
                "id": id,
                "fails": random.random_bool(failure_share),
                "spin_count": if random.random_bool(spin_share) { spin_count } else { 0 },
                "is_invalid": invalid_index == Some(index),
            })
        };
        Self { name: name.to_owned(), kind, inputs: (0..program_count).map(create_input).collect() }
    }

    pub fn build_source(&self) -> String {
        let plain = SOURCE.replace("@atomic\n", "");
        match self.kind {
            ProgramKind::Atomic => SOURCE.to_owned(),
            ProgramKind::Plain => plain,
            ProgramKind::Parent => {
                plain.replace("import atomic", "import map_parallel").replace("(map(", "(map_parallel(")
            }
        }
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = (String, &Value)> {
        self.inputs.iter().map(|input| (input["id"].as_str().expect("an id is a string").to_owned(), input))
    }

    fn list_ids(&self, is_selected: impl Fn(&Value) -> bool) -> Vec<&Value> {
        self.inputs.iter().filter(|input| is_selected(input)).map(|input| &input["id"]).collect()
    }

    /// Checks the output of a run that no retry has preceded, and that no user has cancelled.
    pub fn check_first_output(&self, lines: &[Value]) -> Result<(), String> {
        let failed_ids = self.list_ids(|input| input["fails"] == true);
        if failed_ids.is_empty() {
            return self.check_final_output(lines);
        }
        let are_failures = lines.iter().all(|line| line["status"] == "failed");
        let is_expected = are_failures && sort_ids(lines.iter().map(|line| &line["id"])) == failed_ids;
        is_expected
            .then_some(())
            .ok_or_else(|| format!("{failed_ids:?} of {} fail, but it has written {lines:?}", self.name))
    }

    /// Checks the output once all programs have completed.
    pub fn check_final_output(&self, lines: &[Value]) -> Result<(), String> {
        let has_all_ids = |values: Vec<&Value>| {
            let ids = values.into_iter().flat_map(|value| value["ids"].as_array()).flatten();
            sort_ids(ids) == self.list_ids(|_| true)
        };
        let is_expected = match (lines, self.list_ids(|input| input["is_invalid"] == true).is_empty()) {
            ([line], true) => line["program_count"] == self.inputs.len() && has_all_ids(vec![&line["combined"]]),
            ([results @ .., last], false) => {
                last["combine_error"]["type"] == "ValueError"
                    && has_all_ids(results.iter().map(|line| &line["value"]).collect())
            }
            _ => false,
        };
        let program_count = self.inputs.len();
        is_expected
            .then_some(())
            .ok_or_else(|| format!("the {program_count} programs of {} have given {lines:?}", self.name))
    }

    /// Checks the records once all programs have completed. The retry of a cancelled plain program repeats its writes.
    pub fn check_records(&self, is_cancelled: bool, records: &BTreeMap<RecordName, Value>) -> Result<(), String> {
        let count_max = if is_cancelled && self.kind != ProgramKind::Atomic { 2 } else { 1 };
        for item in self.inputs.iter().flat_map(|input| input["items"].as_array()).flatten() {
            let get_text = |index: usize| item[index].as_str().unwrap_or_default().to_owned();
            let count = records.get(&RecordName { partition: get_text(0), key: get_text(1) });
            if !count.and_then(Value::as_u64).is_some_and(|count| (1..=count_max).contains(&count)) {
                return Err(format!("the record {item} has counted {count:?} runs"));
            }
        }
        Ok(())
    }
}

fn sort_ids<'a>(ids: impl Iterator<Item = &'a Value>) -> Vec<&'a Value> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_by_key(|id| id.as_str());
    ids
}
