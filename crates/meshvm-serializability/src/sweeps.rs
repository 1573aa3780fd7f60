//! Jobs that the nodes launch (`sweeps.py`), and the checker of their output and their records. Most programs only read their own
//! partition, so their homes commit them with one command.

use std::collections::BTreeMap;

use rand::Rng;
use serde_json::{Value, json};

use crate::undo::RecordName;

pub const SOURCE: &str = include_str!("sweeps.py");

#[derive(Clone, Debug)]
pub struct SweepJob {
    /// Its partitions start with this and a slash.
    pub name: String,
    pub combines: bool,
    /// By partition, which is also the id of its program.
    plans: BTreeMap<String, Value>,
}

impl SweepJob {
    /// Some calls of `combine` loop `spin_count` times.
    pub fn generate(name: &str, program_count: usize, spin_count: u32, random: &mut impl Rng) -> Self {
        let format_partition = |index: usize| format!("{name}/{index:04}");
        let (combines, spin_share) = (random.random(), [0.0, 0.2][random.random_range(0..2)]);
        let create_plan = |index| {
            let plan = json!({
                "token": random.random::<u32>(),
                "writes": random.random_bool(0.15),
                "next": random.random_bool(0.15).then(|| format_partition(random.random_range(0..program_count))),
                "spin_count": if random.random_bool(spin_share) { spin_count } else { 0 },
            });
            (format_partition(index), plan)
        };
        Self { name: name.to_owned(), combines, plans: (0..program_count).map(create_plan).collect() }
    }

    /// Yields the records that must exist before the run.
    pub fn iter_records(&self) -> impl Iterator<Item = (RecordName, Value)> {
        self.plans.iter().map(|(partition, plan)| (name_record(partition, "plan"), plan.clone()))
    }

    /// Yields the rows of an input file with the same programs as the partitions give.
    pub fn iter_input_rows(&self) -> impl Iterator<Item = Value> {
        self.plans.keys().map(|partition| json!({"id": partition, "input": {"partition": partition}}))
    }

    pub fn check_outcome(&self, lines: &[Value], records: &BTreeMap<RecordName, Value>) -> Result<(), String> {
        let get_token = |plan: &Value| plan["next"].as_str().map_or(plan, |next| &self.plans[next])["token"].clone();
        let expected_items = Vec::from_iter(self.plans.iter().map(|(id, plan)| json!([id, get_token(plan)])));
        let has_expected_output = if self.combines {
            matches!(lines, [line] if line["program_count"] == self.plans.len()
                && line["combined"]["items"] == json!(expected_items))
        } else {
            let mut lines = Vec::from_iter(lines);
            lines.sort_by_key(|line| line["id"].as_str());
            let expected_results = expected_items.iter().map(|item| json!([item[0], [item]]));
            lines.iter().map(|line| json!([line["id"], line["value"]["items"]])).eq(expected_results)
        };
        if !has_expected_output {
            return Err(format!("{} has written {lines:?}, expected the items {expected_items:?}", self.name));
        }
        let writers = self.plans.iter().filter(|(_, plan)| plan["writes"] == true);
        let run_counts = writers.map(|(partition, _)| (name_record(partition, "runs"), json!(1)));
        let expected_records = BTreeMap::from_iter(self.iter_records().chain(run_counts));
        (*records == expected_records)
            .then_some(())
            .ok_or_else(|| format!("{} has left the records {records:?}, expected {expected_records:?}", self.name))
    }
}

fn name_record(partition: &str, key: &str) -> RecordName {
    RecordName { partition: partition.to_owned(), key: key.to_owned() }
}

#[test]
fn checker_reports_missing_repeated_and_outdated_results_and_wrong_run_counts() {
    let plan = json!({"token": 7, "writes": true, "next": null, "spin_count": 0});
    let job = SweepJob { name: "a".to_owned(), combines: false, plans: [("a/0".to_owned(), plan)].into() };
    let create_line = |token| json!({"id": "a/0", "value": {"items": [["a/0", token]]}});
    for (tokens, run_count, is_valid) in
        [(&[7][..], 1, true), (&[], 1, false), (&[7, 7], 1, false), (&[6], 1, false), (&[7], 2, false)]
    {
        let records = job.iter_records().chain([(name_record("a/0", "runs"), json!(run_count))]).collect();
        let lines = Vec::from_iter(tokens.iter().map(create_line));
        assert_eq!(job.check_outcome(&lines, &records).is_ok(), is_valid, "{tokens:?}, {run_count} runs");
    }
}
