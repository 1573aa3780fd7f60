//! Jobs with `--combine` in a backup, and after a recovery.

use meshvm_admin::wait_until;
use serde_json::json;

use crate::Bank;
use crate::support::TIMEOUT;

/// Every fourth program waits at a gate. The order of a fold shows in its value.
const SOURCE: &str = "\
from meshvm import get
def main(number):
    hop('gate')
    while number % 4 == 0 and get('open') is None:
        hop('gate')
    return [number]
def combine(left, right):
    return left + right
";
const PROGRAM_COUNT: u64 = 40;

impl Bank {
    fn start_with_folded_values() -> Self {
        let bank = Self::start_with_shards(3);
        bank.write_program("sweep.py", SOURCE);
        bank.write_lines("sweep.jsonl", (0..PROGRAM_COUNT).map(|index| json!({"id": index, "input": index})));
        let options = "--job-id sweep --combine --detach --max-hops=4000000000 --gas=1000000000000000";
        bank.run_command(&format!("run sweep.py --inputs sweep.jsonl {options}")).assert_success();
        let count_finished = || bank.run_command("job status sweep --json").parse_json()["finished_count"].take();
        wait_until("only gated programs run", TIMEOUT, || Ok(count_finished() == PROGRAM_COUNT * 3 / 4)).unwrap();
        bank
    }

    fn restore_into_shards(&self, shard_count: u32) -> Self {
        let (backup, target) = (self.create_backup("backup"), Self::start_with_shards(shard_count));
        target.test.run_client(&["restore", &backup]).assert_success();
        target
    }
}

#[test]
fn values_and_their_order_survive_restores_into_other_shard_counts() {
    let bank = Bank::start_with_folded_values().restore_into_shards(5);
    bank.import_records([json!({"partition": "gate", "key": "open", "value": true})].into_iter());
    let line = bank.run_command("job results sweep").assert_success().parse_json();
    let mut numbers: Vec<u64> = serde_json::from_value(line["combined"].clone()).unwrap();
    numbers.sort();
    assert_eq!((numbers, &line["program_count"]), (Vec::from_iter(0..PROGRAM_COUNT), &json!(PROGRAM_COUNT)));
    assert_eq!(bank.restore_into_shards(1).run_command("job results sweep").assert_success().parse_json(), line);
}

#[test]
fn job_with_an_unknown_program_has_no_combined_value() {
    let bank = Bank::start_with_folded_values();
    bank.abandon_jobs();
    let output = bank.run_command("job results sweep");
    assert_eq!((output.code, &output.stdout[..]), (Some(1), ""));
    bank.run_command("job delete sweep").assert_success();
}

#[test]
fn backup_beside_a_running_job_has_each_value_once() {
    const COUNT: u64 = 6000;
    let bank = Bank::start_with_shards(3);
    let source =
        "def main(number):\n    hop(str(number))\n    return number\ndef combine(left, right): return left + right";
    let prepare_files = |bank: &Bank| {
        bank.write_program("sum.py", source);
        bank.write_lines("sum.jsonl", (0..COUNT).map(|index| json!({"id": index, "input": index})));
    };
    let (run, expected) = (
        "run sum.py --inputs sum.jsonl --job-id sum --combine",
        json!({"combined": COUNT * (COUNT - 1) / 2, "program_count": COUNT}),
    );
    prepare_files(&bank);
    let target = std::thread::scope(|threads| {
        let job = threads.spawn(|| bank.run_command(&format!("{run} --rate 2000")).assert_success().parse_json());
        let has_results = || {
            let status = bank.run_command("job status sum --json");
            Ok(status.code == Some(0) && status.parse_json()["finished_count"] != 0)
        };
        wait_until("a program has finished", TIMEOUT, has_results).unwrap();
        let target = bank.restore_into_shards(2);
        assert_eq!(job.join().unwrap(), expected);
        target
    });
    prepare_files(&target);
    assert_eq!(target.run_command(run).assert_success().parse_json(), expected);
}
