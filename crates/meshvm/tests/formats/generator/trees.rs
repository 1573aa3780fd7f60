//! The jobs of `tree.py`, which have children, are combined or are paused, and a feed of their writes.

use meshvm_admin::wait_until;
use serde_json::{Value, json};

use super::{Generator, format_lines};
use crate::expectation::ExpectedOutput;
use crate::support::TIMEOUT;

/// The number of records that a program and its children write, which is also its value.
const TREE_SIZE: usize = 3;
const COMBINED_PROGRAM_COUNT: usize = 8;

fn build_tree_record(key: &str) -> Value {
    json!({"partition": "tree", "key": key, "value": {"count": 1}})
}

impl Generator {
    /// Creates a feed of the partition `tree`, and returns the cursor that follows its snapshot and one import.
    pub(super) fn create_feed(&mut self) -> String {
        self.import_record(build_tree_record("in-snapshot"));
        // 100 years, so that no change of the fixture expires.
        self.run_client("feed create trees --partitions tree --snapshot --retention 36500d");
        self.run_client("feed read trees");
        self.import_record(build_tree_record("before-cursor"));
        let last_line: Value =
            serde_json::from_str(self.run_client("feed read trees").lines().last().unwrap()).unwrap();
        self.import_record(build_tree_record("after-cursor"));
        last_line["cursor"].as_str().unwrap().to_owned()
    }

    /// Applies to the fixture's cluster. In one that restores its backup, the feed has begun again.
    pub(super) fn expect_feed(&mut self, cursor: &str) {
        let mut records =
            Vec::from_iter(self.expected.records.iter().filter(|record| record["partition"] == "tree").cloned());
        self.expected.commands.push(("feed read trees".to_owned(), ExpectedOutput::Changes(records.clone())));
        records.retain(|record| record["key"] != "in-snapshot" && record["key"] != "before-cursor");
        let arguments = format!("feed read trees --after {cursor}");
        self.expected.commands.push((arguments.clone(), ExpectedOutput::Changes(records)));
        let error = ExpectedOutput::Error("another cluster".to_owned());
        self.expected.backup.as_mut().unwrap().commands.push((arguments, error));
    }

    /// Leaves a job with a parked parent, a combined job whose other values are folded, and a paused job with a priority.
    pub(super) fn run_tree_jobs(&mut self, stage: &str) {
        let result = json!({"id": "0", "status": "completed", "value": TREE_SIZE, "write_count": TREE_SIZE});

        let job_id = format!("{stage}-paused");
        self.launch_trees(&job_id, 1, "--priority low");
        self.run_client(&format!("job pause {job_id}"));
        let status = json!({"priority": "low", "is_paused": true, "finished_count": 0});
        self.expect_initial_output(&format!("job status {job_id}"), status);
        self.expect_initial_output(&format!("job resume {job_id}"), json!({"is_paused": false}));
        self.expect_initial_output(&format!("job results {job_id}"), result);

        let job_id = format!("{stage}-combined");
        self.launch_trees(&job_id, COMBINED_PROGRAM_COUNT, "--combine");
        let value = json!({"combined": TREE_SIZE * COMBINED_PROGRAM_COUNT, "program_count": COMBINED_PROGRAM_COUNT});
        self.expect_initial_output(&format!("job results {job_id}"), value);
    }

    fn expect_initial_output(&mut self, arguments: &str, value: Value) {
        self.expected.initial_commands.push((arguments.to_owned(), ExpectedOutput::Values(vec![value])));
    }

    /// Returns once the second child of the first program is at the gate, and all other children and programs have ended.
    fn launch_trees(&mut self, job_id: &str, program_count: usize, options: &str) {
        let (mut inputs, mut changes) = (Vec::new(), Vec::new());
        for index in 0..program_count {
            let (id, name) = (index.to_string(), format!("{job_id}-{index}"));
            inputs.push(json!({"id": id, "input": {"name": name, "waits": index == 0}}));
            let children = [0, 1].map(|child| (format!("{name}/{child}"), json!(format!("{id}/0.{child}"))));
            for (key, child) in children.into_iter().chain([(name, Value::Null)]) {
                self.expected.records.push(build_tree_record(&key));
                changes.push(json!({"id": id, "child": child, "key": key, "after": {"count": 1}}));
            }
        }
        self.expected.add_output(&format!("job changes {job_id}"), changes);
        self.test.sandbox.write_file("inputs.jsonl", format_lines(&inputs));
        self.run_client(&format!(
            "run tree.py --inputs inputs.jsonl --job-id {job_id} --gas {} --detach {options}",
            i64::MAX
        ));
        wait_until("only the child at the gate and its parent are unfinished", TIMEOUT, || {
            let run_client = |arguments: String| self.test.run_client(&Vec::from_iter(arguments.split_whitespace()));
            let [first, second] = [0, 1].map(|child| run_client(format!("--json program trace {job_id} 0/0.{child}")));
            Ok(first.code == Some(0)
                && second.code == Some(0)
                && first.parse_json()["status"] == "completed"
                && second.parse_json()["position"]["partition"] == "gate"
                && self.read_json(&format!("job status {job_id}"))["finished_count"] == program_count - 1)
        })
        .unwrap();
    }
}
