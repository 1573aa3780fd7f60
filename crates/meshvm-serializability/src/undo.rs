//! A faulty job that is undone while others write the same records, and a checker of the outcome.
//!
//! A round has its own partitions and these steps:
//!
//! 1. Import `list_initial_records`.
//! 2. Run `faulty_job` and `concurrent_job` together.
//! 3. Run `rewriting_job`, which writes the values that it reads, and import `list_imported_records`. The job may be deleted.
//! 4. Undo `faulty_job` while `racing_job` runs.
//! 5. Read the changes of `faulty_job`, and the records.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const PARTITION_COUNT: usize = 3;
/// Only the faulty job writes these. The last does not exist at first.
const OWN_KEYS: [&str; 3] = ["own/0", "own/1", "own/new"];
const SUM_KEY: &str = "sum";
/// The faulty job puts `FAULTY_VALUE` into these, and others write them later.
const LATER_KEYS: [&str; 3] = ["rewritten", "imported", "raced"];
const INITIAL_VALUE: i64 = 1_000_000_000;
const FAULTY_VALUE: i64 = -1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Operation {
    Put,
    Add,
    /// `get`, and then `put`.
    Increase,
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordName {
    pub partition: String,
    pub key: String,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Stop {
    #[serde(flatten)]
    pub(crate) record: RecordName,
    pub(crate) operation: Operation,
    pub(crate) amount: i64,
    pub(crate) spin_count: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct UndoJob {
    pub name: String,
    pub is_atomic: bool,
    /// No program writes a record twice.
    pub(crate) programs: Vec<Vec<Stop>>,
}

impl UndoJob {
    /// Yields the id and the input of each program.
    pub fn iter_inputs(&self) -> impl Iterator<Item = (String, Value)> {
        self.programs.iter().enumerate().map(|(index, stops)| (self.format_program_id(index), json!({"stops": stops})))
    }

    fn format_program_id(&self, index: usize) -> String {
        format!("{}/{index}", self.name)
    }

    fn sum_amounts(&self, record: &RecordName) -> i64 {
        self.programs.iter().flatten().filter(|stop| stop.record == *record).map(|stop| stop.amount).sum()
    }
}

pub fn build_source(is_atomic: bool) -> String {
    let source = include_str!("undo.py");
    source.replace("def main", if is_atomic { "from meshvm import atomic\n@atomic\ndef main" } else { "def main" })
}

/// A line of `meshvm job changes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub id: String,
    #[serde(flatten)]
    pub record: RecordName,
    pub before: Option<Value>,
    pub after: Option<Value>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct UndoOutcome {
    pub changes: Vec<Change>,
    pub conflicts: Vec<RecordName>,
    pub final_records: Vec<(RecordName, Value)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct UndoRound {
    pub partitions: Vec<String>,
    pub faulty_job: UndoJob,
    pub concurrent_job: UndoJob,
    pub rewriting_job: UndoJob,
    pub racing_job: UndoJob,
}

pub(crate) fn list_records(partitions: &[String], keys: &[&str]) -> Vec<RecordName> {
    let pairs =
        partitions.iter().flat_map(|partition| keys.iter().map(move |&key| (partition.clone(), key.to_owned())));
    pairs.map(|(partition, key)| RecordName { partition, key }).collect()
}

pub(crate) fn build_value(number: i64) -> Value {
    json!({"n": number})
}

impl UndoRound {
    /// `prefix` starts the names of its partitions and jobs. Some stops loop `spin_count` times.
    pub fn generate(prefix: &str, program_count: usize, spin_count: u32, rng: &mut impl Rng) -> Self {
        use Operation::{Add, Delete, Increase, Put};
        let partitions: Vec<_> = (0..PARTITION_COUNT).map(|index| format!("{prefix}{index}")).collect();
        let mut draw_job = |name: &str, keys: &[&str], program_count| {
            let mut records = list_records(&partitions, keys);
            let is_atomic = rng.random();
            let mut draw_program = |_| {
                records.shuffle(rng);
                let draw_stop = |record: &RecordName| {
                    let operation = match record.key.as_str() {
                        SUM_KEY => Add,
                        "raced" => Increase,
                        _ => *[Put, Add, Add, Delete].choose(rng).expect("there are operations"),
                    };
                    let (amount, is_long) = (rng.random_range(1..100_000), rng.random_ratio(1, 8));
                    Stop { record: record.clone(), operation, amount, spin_count: spin_count * u32::from(is_long) }
                };
                records[..3].iter().map(draw_stop).collect()
            };
            UndoJob {
                name: format!("{prefix}{name}"),
                is_atomic,
                programs: (0..program_count).map(&mut draw_program).collect(),
            }
        };
        let mut faulty_job = draw_job("faulty", &[&OWN_KEYS[..], &[SUM_KEY]].concat(), program_count);
        let concurrent_job = draw_job("concurrent", &[SUM_KEY], program_count);
        let racing_job = draw_job("racing", &[SUM_KEY, "raced"], program_count);
        let mut rewriting_job = draw_job("rewriting", &[], 0);
        let build_program = |keys: &[&str], operation, amount| {
            let records = list_records(&partitions, keys).into_iter();
            records.map(|record| Stop { record, operation, amount, spin_count: 0 }).collect()
        };
        faulty_job.programs.extend(LATER_KEYS.map(|key| build_program(&[key], Put, FAULTY_VALUE)));
        rewriting_job.programs.push(build_program(&["rewritten"], Increase, 0));
        Self { partitions, faulty_job, concurrent_job, rewriting_job, racing_job }
    }

    /// Grouped by partition.
    pub fn list_initial_records(&self) -> Vec<(RecordName, Value)> {
        let records = list_records(&self.partitions, &[&OWN_KEYS[..2], &LATER_KEYS, &[SUM_KEY]].concat());
        records.into_iter().map(|record| (record, build_value(INITIAL_VALUE))).collect()
    }

    /// They have the values that the faulty job has written.
    pub fn list_imported_records(&self) -> Vec<(RecordName, Value)> {
        let records = list_records(&self.partitions, &["imported"]);
        records.into_iter().map(|record| (record, build_value(FAULTY_VALUE))).collect()
    }

    /// Describes the first violation.
    pub fn check_outcome(&self, outcome: &UndoOutcome) -> Result<(), String> {
        self.check_changes(&outcome.changes)?;
        let mut conflicts = outcome.conflicts.clone();
        conflicts.sort();
        let mut expected_conflicts = BTreeSet::from_iter(list_records(&self.partitions, &["rewritten", "imported"]));
        let may_lose_race = |record: &&RecordName| record.key == "raced" && self.racing_job.sum_amounts(record) > 0;
        expected_conflicts.extend(conflicts.iter().filter(may_lose_race).cloned());
        if !conflicts.iter().eq(&expected_conflicts) {
            return Err(format!("the conflicts are {conflicts:?} instead of {expected_conflicts:?}"));
        }
        let mut final_records = BTreeMap::from_iter(outcome.final_records.iter().cloned());
        for (record, _) in self.list_initial_records() {
            let base = if conflicts.contains(&record) { FAULTY_VALUE } else { INITIAL_VALUE };
            let expected =
                build_value(base + self.concurrent_job.sum_amounts(&record) + self.racing_job.sum_amounts(&record));
            let actual = final_records.remove(&record);
            if actual.as_ref() != Some(&expected) {
                return Err(format!("after the undo, {record:?} is {actual:?} instead of {expected}"));
            }
        }
        final_records.pop_first().map_or(Ok(()), |record| Err(format!("the undo has not deleted {record:?}")))
    }

    /// Replays the changes in their order. A `put` or `delete` may be missing only if it could have changed nothing.
    fn check_changes(&self, changes: &[Change]) -> Result<(), String> {
        let mut stops = BTreeMap::new();
        for (index, program) in self.faulty_job.programs.iter().enumerate() {
            stops.extend(program.iter().map(|stop| ((self.faulty_job.format_program_id(index), &stop.record), stop)));
        }
        let absent_records = list_records(&self.partitions, &OWN_KEYS).into_iter().map(|record| (record, vec![None]));
        let mut versions = BTreeMap::from_iter(absent_records);
        versions.extend(self.list_initial_records().into_iter().map(|(record, _)| (record, vec![Some(INITIAL_VALUE)])));
        let apply_stop = |stop: &Stop, before: Option<i64>| match stop.operation {
            Operation::Put => Some(stop.amount),
            Operation::Add | Operation::Increase => Some(before.unwrap_or(0) + stop.amount),
            Operation::Delete => None,
        };
        for change in changes {
            let stop = stops.remove(&(change.id.clone(), &change.record));
            let stop = stop.ok_or_else(|| format!("{change:?} is repeated, or no stop has made it"))?;
            let values = versions.entry(change.record.clone()).or_default();
            let mut before = values.last().copied().flatten();
            if change.record.key == SUM_KEY {
                // The concurrent job adds positive amounts in between.
                before = before.max(change.before.as_ref().and_then(|value| value["n"].as_i64()));
            }
            let after = apply_stop(stop, before);
            if change.before != before.map(build_value) || change.after != after.map(build_value) {
                return Err(format!("{change:?} should lead from {before:?} to {after:?}"));
            }
            values.push(after);
        }
        let is_missing = |stop: &&Stop| versions[&stop.record].iter().all(|&value| apply_stop(stop, value) != value);
        stops.into_values().find(is_missing).map_or(Ok(()), |stop| Err(format!("the changes lack {stop:?}")))
    }
}
