//! Plain programs that run at the cut of a backup.

use meshvm_admin::wait_until;
use meshvm_protocol::{BackupId, JobEntry, ProgramState};
use serde_json::{Value, json};

use crate::Bank;
use crate::restore_repeats::MemoryBackup;
use crate::support::TIMEOUT;

const PROGRAM_COUNT: usize = 12;
/// Writes before and after a gate.
const SOURCE: &str = "\
from meshvm import get
def main(request):
    notes = []
    for index in range(60):
        hop('p' + str(index % 7))
        add('counter', 'count', 1)
        notes.append(request['padding'][index * 100 % len(request['padding'])])
    hop('gate')
    while get('open') is None:
        hop('gate')
    hop('p0')
    put('done/' + request['name'], ''.join(notes) + request['padding'][-1])
    return len(notes)
";

impl Bank {
    pub(crate) fn read_counts(&self) -> Value {
        let records = self.run_command("export --partitions p").assert_success().parse_json_lines();
        let counts = records.iter().filter_map(|record| record["value"]["count"].as_u64());
        json!([counts.sum::<u64>(), records.iter().filter(|record| record["value"].is_string()).count()])
    }

    /// Returns a cluster whose programs of the job `walk` wait at the gate.
    pub(crate) fn start_with_running_programs() -> Self {
        let bank = Self::start_with_shards(3);
        bank.write_program("walk.py", SOURCE);
        let create_line = |index: usize| {
            let padding = "abcdefg".repeat(1 + index * 2000);
            json!({"id": index, "input": {"name": index.to_string(), "padding": padding}})
        };
        bank.write_lines("walk.jsonl", (0..PROGRAM_COUNT).map(create_line));
        let budget = "--max-hops=4000000000 --gas=1000000000000000";
        bank.run_command(&format!("run walk.py --inputs walk.jsonl --job-id walk --detach {budget}")).assert_success();
        wait_until("all are at the gate", TIMEOUT, || Ok(bank.read_counts()[0] == 60 * PROGRAM_COUNT)).unwrap();
        bank
    }

    pub(crate) fn open_gate(&self) {
        self.import_records([json!({"partition": "gate", "key": "open", "value": true})].into_iter());
    }
}

#[test]
fn running_programs_continue_through_two_restores_and_can_be_undone() {
    let mut bank = Bank::start_with_running_programs();
    for shard_count in [5, 1] {
        let (backup, target) = (bank.create_backup("backup"), Bank::start_with_shards(shard_count));
        let report = target.test.run_client(&["restore", &backup, "--json"]).assert_success().parse_json();
        assert_eq!((&report["running_count"], &report["unknown_count"]), (&json!(PROGRAM_COUNT), &json!(0)));
        target.test.run_client(&["restore", &backup]).assert_success();
        bank = target;
    }
    bank.open_gate();
    for result in bank.run_command("job results walk").assert_success().parse_json_lines() {
        assert_eq!((&result["value"], &result["write_count"]), (&json!(60), &json!(61)), "{result}");
        assert!(result["hop_count"].as_u64() >= Some(62), "{result}");
    }
    assert_eq!(bank.read_counts(), json!([60 * PROGRAM_COUNT, PROGRAM_COUNT]));
    let notes: String = (0..60).map(|index| char::from(b'a' + (index * 100 % 7) as u8)).collect();
    assert_eq!(bank.run_command("get p0 done/11").parse_json(), notes + "g");
    let trace = bank.run_command("program trace walk 0 --json").assert_success().parse_json();
    assert_eq!(trace["stops"][1]["partition"], "p0");
    bank.run_command("job undo walk").assert_success();
    assert_eq!(bank.read_counts(), json!([0, 0]));
}

#[test]
fn paused_job_stays_paused_after_a_restore_and_its_call_still_expires() {
    let (source, target) = (Bank::start_with_running_programs(), Bank::start_with_shards(2));
    source.run_command("job set-priority walk low").assert_success();
    source.run_command("job pause walk").assert_success();
    source.open_gate();
    let call = r#"call walk --id late --input {"name":"late","padding":"x"}"#;
    let backup = std::thread::scope(|scope| {
        let caller = scope.spawn(|| source.run_command(&format!("{call} --start-timeout 8")));
        let has_call =
            || Ok(source.run_command("job status walk --json").parse_json()["launched_count"] == PROGRAM_COUNT + 1);
        wait_until("the call is stored", TIMEOUT, has_call).unwrap();
        let backup = source.create_backup("backup");
        assert_eq!(caller.join().unwrap().parse_json()["status"], "expired");
        backup
    });
    target.test.run_client(&["restore", &backup]).assert_success();
    assert_eq!(target.run_command(call).parse_json()["status"], "expired");
    for bank in [&source, &target] {
        let job = bank.run_command("job list --json").parse_json()["jobs"][0].clone();
        assert_eq!((&job["outcome"], &job["priority"]), (&json!("paused"), &json!("low")));
        assert_eq!(bank.read_counts(), json!([60 * PROGRAM_COUNT, 0]));
    }

    target.run_command("job resume walk").assert_success();
    assert_eq!(target.run_command("job results walk --status completed").parse_json_lines().len(), PROGRAM_COUNT);
    assert_eq!(target.read_counts(), json!([60 * PROGRAM_COUNT, PROGRAM_COUNT]));
    source.run_command("job undo walk").assert_error("job cancel");
    assert_eq!(source.run_command("job cancel walk --json").parse_json()["is_paused"], false);
    assert_eq!(source.run_command("job results walk --status cancelled").parse_json_lines().len(), PROGRAM_COUNT);
    source.run_command("job undo walk").assert_success();
    assert_eq!(source.read_counts(), json!([0, 0]));
}

#[test]
fn restored_program_is_cancelled_with_its_earlier_usage() {
    let (source, target) = (Bank::start_with_running_programs(), Bank::start_with_shards(2));
    target.test.run_client(&["restore", &source.create_backup("backup")]).assert_success();
    target.run_command("job cancel walk").assert_success();
    let results = target.run_command("job results walk").parse_json_lines();
    assert_eq!(results.len(), PROGRAM_COUNT);
    assert!(results.iter().all(|result| result["status"] == "cancelled" && result["write_count"] == 60), "{results:?}");
    target.run_command("job retry walk").assert_error("--repeat-writes");
}

#[test]
fn tree_that_is_cancelled_at_the_cut_reports_the_writes_of_its_children() {
    const TREE_SOURCE: &str = "\
from meshvm import map_parallel
def visit(index):
    hop('p' + str(index))
    add('counter', 'count', 1)
    while index > 0:
        hop('gate')
def branch(indexes):
    return map_parallel(visit, indexes)
def main(request):
    return map_parallel(branch, [[0], [0, 1, 2], [3]])
";
    let (source, target) = (Bank::start_with_shards(3), Bank::start_with_shards(2));
    source.write_program("tree.py", TREE_SOURCE);
    let budget = "--max-hops=4000000000 --gas=1000000000000000";
    source.run_command(&format!("run tree.py --input=0 --job-id tree --detach {budget}")).assert_success();
    wait_until("all children have written", TIMEOUT, || Ok(source.read_counts()[0] == 5)).unwrap();
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    source.run_command("job cancel tree").assert_success();
    // The cut of a cancellation that has reached no child yet.
    let is_catalog = |entry: &JobEntry| matches!(entry, JobEntry::Catalog(_) | JobEntry::Summary(_));
    backup.entries.retain(|entry| !is_catalog(entry));
    backup.entries.splice(..0, MemoryBackup::read(&source, BackupId(2)).entries.into_iter().filter(is_catalog));
    backup.restore_into(&target).unwrap();
    let result = target.run_command("job results tree").parse_json();
    assert_eq!((&result["status"], &result["write_count"]), (&json!("cancelled"), &json!(5)), "{result}");
    target.run_command("job retry tree").assert_error("--repeat-writes");
    assert_eq!(target.read_counts()[0], 5);
}

#[test]
fn restore_of_only_records_resumes_nothing() {
    let bank = Bank::start_with_running_programs();
    let backup = bank.create_backup("backup");
    bank.abandon_jobs();
    bank.open_gate();
    bank.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
    let results = bank.run_command("job results walk").parse_json_lines();
    assert_eq!(results.iter().filter(|result| result["status"] == "unknown").count(), PROGRAM_COUNT, "{results:?}");
    let retry = bank.run_command("run walk.py --inputs=walk.jsonl --retry-failed=walk --repeat-writes");
    assert_eq!(retry.code, Some(1), "{retry:?}");
    assert_eq!(bank.read_counts(), json!([60 * PROGRAM_COUNT, 0]));
}

#[test]
fn restored_job_retries_its_failed_programs_and_never_an_unknown_one() {
    const FAILED_COUNT: usize = 10;
    let (source, target) = (Bank::start_with_running_programs(), Bank::start_with_shards(4));
    // An empty padding makes the program fail after its first write.
    let failing_ids = PROGRAM_COUNT..PROGRAM_COUNT + FAILED_COUNT;
    source.write_lines("failing.jsonl", failing_ids.map(|id| json!({"id": id, "input": {"padding": ""}})));
    let budget = "--max-hops=4000000000 --gas=1000000000000000";
    source.run_command(&format!("run walk.py --inputs failing.jsonl --job-id walk --detach {budget}")).assert_success();
    let get_status_counts =
        |bank: &Bank| bank.run_command("job status walk --json").parse_json()["status_counts"].take();
    wait_until("the programs have failed", TIMEOUT, || Ok(get_status_counts(&source)["failed"] == FAILED_COUNT))
        .unwrap();

    // A backup before format version 4 has no states of running programs.
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    for entry in &mut backup.entries {
        if let JobEntry::Program(_, state @ ProgramState::Suspended { .. }) = entry {
            *state = ProgramState::Running;
        }
    }
    backup.restore_into(&target).unwrap();
    target.write_program("corrected.py", "def main(request):\n hop('p0')\n add('counter', 'count', 1)\n return 1");
    for _ in 0..2 {
        let retry = target.run_command("job retry walk corrected.py --repeat-writes");
        let results = retry.parse_json_lines();
        assert_eq!((retry.code, results.len()), (Some(1), PROGRAM_COUNT + FAILED_COUNT), "{retry:?}");
        for result in results {
            let was_running = result["id"].as_str().unwrap().parse::<usize>().unwrap() < PROGRAM_COUNT;
            let expected = if was_running { json!(["unknown", null]) } else { json!(["completed", 1]) };
            assert_eq!(json!([result["status"], result["value"]]), expected, "{result}");
        }
        assert_eq!(target.read_counts(), json!([60 * PROGRAM_COUNT + 2 * FAILED_COUNT, 0]));
    }
}

/// `job retry` would take the program for one that has never written.
#[test]
fn backup_is_refused_if_its_running_program_has_more_writes_than_its_result_in_the_cluster() {
    let wait = "def wait(name):\n hop('p')\n add('fee', 'count', 1)\n while True: hop('q')\n";
    for main in ["wait(name)", "map_parallel(wait, [name])"] {
        let (source, target) = (Bank::start_with_shards(1), Bank::start_with_shards(2));
        source.write_program("fee.py", &format!("from meshvm import map_parallel\n{wait}def main(name): {main}"));
        let run = "run fee.py --job-id fees --detach --max-hops=4000000000 --gas=1000000000000000";
        source.test.sandbox.write_file("none.jsonl", "");
        for command in
            [&format!("{run} --inputs none.jsonl --allow-empty"), "job pause fees", &format!("{run} --input 0")]
        {
            source.run_command(command).assert_success();
        }
        let earlier_backup = source.create_backup("earlier");
        source.run_command("job resume fees").assert_success();
        wait_until("the program has written", TIMEOUT, || Ok(source.run_command("get p fee").code == Some(0))).unwrap();
        let later_backup = source.create_backup("later");

        target.test.run_client(&["restore", &earlier_backup]).assert_success();
        for bank in [&source, &target] {
            bank.run_command("job cancel fees").assert_success();
            assert_eq!(bank.run_command("job results fees").parse_json()["status"], "cancelled");
        }
        target.test.run_client(&["restore", &later_backup, "--overwrite"]).assert_error("a write of it");
        source.test.run_client(&["restore", &later_backup, "--overwrite"]).assert_success();
    }
}
