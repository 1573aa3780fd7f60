//! Trees of `map_parallel` that run at the cut of a backup.

use meshvm_admin::wait_until;
use serde_json::json;

use crate::Bank;
use crate::support::TIMEOUT;

/// Each tree has two parked children. Each of those has a finished child, and one that waits at a gate.
const SOURCE: &str = "\
from meshvm import get, map_parallel
def count_visit():
    hop('visits')
    add('counter', 'count', 1)
def visit_leaf(item):
    count_visit()
    while item['is_gated'] and get('open') is None:
        hop('visits')
    return item['padding'][-1]
def visit_branch(padding):
    return map_parallel(visit_leaf, [{'is_gated': is_gated, 'padding': padding + 'y'} for is_gated in [False, True]])
def main(padding):
    count_visit()
    values = map_parallel(visit_branch, ['', padding])
    add('counter', 'count', 100)
    return [values, padding[-1]]
";

impl Bank {
    fn count_visits(&self) -> u64 {
        let output = self.run_command("export --partitions visits").assert_success().parse_json_lines();
        output.iter().filter_map(|record| record["value"]["count"].as_u64()).sum()
    }

    fn start_with_parked_parents() -> Self {
        let bank = Self::start_with_shards(3);
        bank.write_program("tree.py", SOURCE);
        bank.write_lines(
            "tree.jsonl",
            (0..4).map(|index| json!({"id": index, "input": "x".repeat(1 + index * 20_000)})),
        );
        let budget = "--max-hops=4000000000 --gas=1000000000000000";
        bank.run_command(&format!("run tree.py --inputs tree.jsonl --job-id tree --detach {budget}")).assert_success();
        wait_until("all leaves have started", TIMEOUT, || Ok(bank.count_visits() == 20)).unwrap();
        bank
    }
}

#[test]
fn trees_continue_through_two_restores_and_can_be_undone() {
    let mut bank = Bank::start_with_parked_parents();
    for shard_count in [5, 1] {
        let (backup, target) = (bank.create_backup("backup"), Bank::start_with_shards(shard_count));
        let report = target.test.run_client(&["restore", &backup, "--json"]).assert_success().parse_json();
        assert_eq!((&report["running_count"], &report["unknown_count"]), (&json!(4), &json!(0)));
        bank = target;
    }
    bank.import_records([json!({"partition": "visits", "key": "open", "value": true})].into_iter());
    for result in bank.run_command("job results tree").assert_success().parse_json_lines() {
        assert_eq!(result["value"], json!([[["y", "y"], ["y", "y"]], "x"]), "{result}");
        assert_eq!(result["write_count"], 6, "{result}");
    }
    assert_eq!(bank.count_visits(), 420);
    let trace = bank.run_command("program trace tree 3/0.1/0.0 --json").assert_success().parse_json();
    assert_eq!(trace["stops"][1]["partition"], "visits");
    bank.run_command("job undo tree").assert_success();
    assert_eq!(bank.count_visits(), 0);
}

#[test]
fn recovery_abandons_whole_trees() {
    let bank = Bank::start_with_parked_parents();
    bank.abandon_jobs();
    bank.import_records([json!({"partition": "visits", "key": "open", "value": true})].into_iter());
    assert_eq!(bank.run_command("job status tree --json").parse_json()["unknown_count"], 4);
    assert_eq!(bank.count_visits(), 20);
    bank.run_command("job delete tree").assert_success();
}
