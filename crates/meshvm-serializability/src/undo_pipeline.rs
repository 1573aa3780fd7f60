//! Jobs that write the same records one after another and are undone in reverse order, and a checker of the outcome.
//!
//! A pipeline has its own partitions. For each of its `stages`:
//!
//! 1. If it is the `import_index`, import `list_imported_records`.
//! 2. Read the records, and run the job.
//!
//! Then, from the last stage to the first, undo the job, perhaps delete it, and read the records.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;
use serde_json::Value;

use crate::undo::{Operation, RecordName, Stop, UndoJob, build_value, list_records};

const SHARED_KEYS: [&str; 2] = ["shared/0", "shared/1"];
/// Each stage puts its index into this one.
const IMPORTED_KEY: &str = "imported";

pub type Records = BTreeMap<RecordName, Value>;

#[derive(Clone, Debug, Serialize)]
pub struct UndoPipeline {
    pub partitions: Vec<String>,
    pub stages: Vec<UndoJob>,
    /// The stage that an import precedes. No undo may cancel that write.
    pub import_index: usize,
}

impl UndoPipeline {
    /// `prefix` starts the names of its partitions and jobs.
    pub fn generate(prefix: &str, rng: &mut impl Rng) -> Self {
        use Operation::{Add, Delete, Put};
        let partitions = Vec::from_iter((0..2).map(|index| format!("{prefix}{index}")));
        let stage_count = rng.random_range(2..5);
        let draw_stage = |index: usize| {
            let mut programs = Vec::new();
            for _ in 0..rng.random_range(1..4) {
                let mut records = list_records(&partitions, &SHARED_KEYS);
                records.shuffle(rng);
                // With so few amounts, many writes leave the value as it is.
                programs.push(Vec::from_iter(records.into_iter().take(2).map(|record| {
                    let operation = *[Put, Add, Add, Delete].choose(rng).expect("there are operations");
                    Stop { record, operation, amount: rng.random_range(0..2), spin_count: 0 }
                })));
            }
            let build_stop = |record| Stop { record, operation: Put, amount: index as i64, spin_count: 0 };
            programs.push(list_records(&partitions, &[IMPORTED_KEY]).into_iter().map(build_stop).collect());
            UndoJob { name: format!("{prefix}stage{index}"), is_atomic: rng.random(), programs }
        };
        let stages = (0..stage_count).map(draw_stage).collect();
        Self { partitions, stages, import_index: rng.random_range(0..stage_count) }
    }

    /// They have the values that the previous stage has written.
    pub fn list_imported_records(&self) -> Vec<(RecordName, Value)> {
        let records = list_records(&self.partitions, &[IMPORTED_KEY]).into_iter();
        records.map(|record| (record, build_value(self.import_index as i64 - 1))).collect()
    }

    /// Checks the `conflicts` of the undo of stage `index`, and compares the records after it with those before the stage.
    pub fn check_undo(
        &self,
        index: usize,
        mut conflicts: Vec<RecordName>,
        before: &Records,
        after: &Records,
    ) -> Result<(), String> {
        let imported =
            Records::from_iter(self.list_imported_records().into_iter().filter(|_| index < self.import_index));
        conflicts.sort();
        if !conflicts.iter().eq(imported.keys()) {
            return Err(format!(
                "the undo of stage {index} has the conflicts {conflicts:?} instead of {:?}",
                imported.keys()
            ));
        }
        let expected = Records::from_iter(before.clone().into_iter().chain(imported));
        if *after != expected {
            return Err(format!("after the undo of stage {index}, the records are {after:?} instead of {expected:?}"));
        }
        Ok(())
    }
}
