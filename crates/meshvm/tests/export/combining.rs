//! Jobs with `--combine` in a backup, and after a recovery.

use meshvm_admin::wait_until;
use meshvm_protocol::{
    BackupId, Incarnation, JobEntry, JobNumber, ProgramResult, ProgramState, RestoreRun, RestoreScope, ShardId,
};
use serde_json::{Value, json};

use crate::Bank;
use crate::restore_repeats::MemoryBackup;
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

    /// Adds the programs with `numbers` to the job `sum`, and returns its line.
    fn run_sum(&self, numbers: std::ops::Range<u64>) -> Value {
        self.write_program("sum.py", "def main(number): return number\ndef combine(left, right): return left + right");
        self.write_lines("sum.jsonl", numbers.map(|index| json!({"id": index, "input": index})));
        self.run_command("run sum.py --inputs sum.jsonl --job-id sum --combine").assert_success().parse_json()
    }

    /// Returns a range with one number whose program in the first job has `home`.
    fn find_number_at_home(&self, home: u32) -> std::ops::Range<u64> {
        let is_at_home =
            |number: &u64| self.client.map().locate_program(JobNumber(1), &number.to_string()) == ShardId(home);
        (0..1000).find(is_at_home).map(|number| number..number + 1).unwrap()
    }

    #[track_caller]
    fn assert_lost_values(&self) {
        let output = self.run_command("job results sum");
        let last_line = output.parse_json_lines().pop().unwrap();
        assert_eq!((output.code, &last_line["combine_error"]["type"]), (Some(1), &json!("LostValues")));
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

#[test]
fn restore_loads_the_values_that_a_recovery_has_lost() {
    let bank = Bank::start_six_nodes();
    let expected = bank.run_sum(0..PROGRAM_COUNT);
    bank.create_backup("backup");
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.lose_nodes(3);
    let output = bank.run_command("job results sum");
    assert!(output.code == Some(1) && !output.stdout.contains(r#""combined""#), "{output:?}");
    for _ in 0..2 {
        bank.run_command("restore backup --overwrite").assert_success();
        assert_eq!(bank.run_command("job results sum").assert_success().parse_json(), expected);
    }
}

#[test]
fn lost_value_is_an_error_until_a_backup_has_all_folded_programs() {
    let (source, bank) = (Bank::start_with_shards(2), Bank::start_with_shards(2));
    source.run_sum(0..PROGRAM_COUNT);
    let earlier_backup = MemoryBackup::read(&source, BackupId(1));
    let expected = source.run_sum(0..2 * PROGRAM_COUNT);
    let mut damaged = MemoryBackup::read(&source, BackupId(2));
    damaged.incarnation = Incarnation(1);
    damaged
        .entries
        .remove(damaged.entries.iter().position(|entry| matches!(entry, JobEntry::CombinedValue(..))).unwrap());
    damaged.restore_into(&bank).unwrap();
    bank.assert_lost_values();

    let restore_lost_results = |backup: &MemoryBackup, number| {
        let run = RestoreRun { number, scope: RestoreScope::Records };
        bank.runtime.block_on(bank.client.restore_onto_jobs(backup, run)).unwrap();
        bank.run_command("job results sum").stdout
    };
    let output = bank.run_command("job results sum").stdout;
    assert_eq!(restore_lost_results(&earlier_backup, 2), output);
    restore_lost_results(&MemoryBackup::read(&source, BackupId(3)), 3);
    assert_eq!(bank.run_command("job results sum").assert_success().parse_json(), expected);
}

#[test]
fn cluster_has_a_result_that_it_has_folded_after_the_cut_of_the_backup() {
    let bank = Bank::start_with_shards(1);
    bank.run_sum(0..1);
    let mut backup = MemoryBackup::read(&bank, BackupId(1));
    let mut find_later_job = |extra_gas: u64| {
        for entry in &mut backup.entries {
            if let JobEntry::Program(_, ProgramState::Finished { packed_outcome, .. }) = entry {
                let result = ProgramResult { program_id: String::new(), packed_outcome: packed_outcome.clone() };
                let mut outcome = result.unpack_outcome().unwrap();
                // As in a result that is in transit.
                outcome.value = Some(vec![0].into());
                outcome.usage.gas_used += extra_gas;
                *packed_outcome = ProgramResult::pack_outcome(&outcome);
            }
        }
        bank.runtime.block_on(bank.client.find_later_job(&backup)).unwrap()
    };
    assert_eq!((find_later_job(0), find_later_job(1)), (None, Some("sum".to_owned())));
}

#[test]
fn job_whose_second_run_the_catalog_has_lost_has_no_combined_value() {
    let bank = Bank::start_six_nodes();
    bank.run_sum(0..PROGRAM_COUNT);
    bank.lose_catalog_entries(|| _ = bank.run_sum(PROGRAM_COUNT..2 * PROGRAM_COUNT));
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    let output = bank.run_command("job results sum");
    assert_eq!((output.code, &output.stdout[..]), (Some(1), ""));
}

/// The homes end with one program, as the catalog does, but it is that of the lost run.
#[test]
fn lost_run_does_not_pass_for_the_lost_programs_of_another() {
    let bank = Bank::start_six_nodes();
    bank.run_sum(bank.find_number_at_home(3));
    assert_eq!(bank.get_job_number("sum"), JobNumber(1));
    bank.lose_catalog_entries(|| _ = bank.run_sum(bank.find_number_at_home(2)));
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.lose_nodes(3);
    let output = bank.run_command("job results sum");
    assert_eq!((output.code, &output.stdout[..]), (Some(1), ""));
    assert_eq!(bank.run_command("job status sum --json").parse_json()["launched_count"], 1);
}

/// B1001. A value does not name its programs, so a restore cannot tell whether it overlaps those of the other homes.
#[test]
#[should_panic(expected = "LostValues")]
fn restore_loads_the_value_of_a_home_that_had_finished_before_the_others() {
    let bank = Bank::start_six_nodes();
    bank.run_sum(bank.find_number_at_home(3));
    bank.create_backup("backup");
    let expected = bank.run_sum(bank.find_number_at_home(2));
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.lose_nodes(3);
    bank.run_command("restore backup --overwrite").assert_success();
    assert_eq!(bank.run_command("job results sum").assert_success().parse_json(), expected);
}
