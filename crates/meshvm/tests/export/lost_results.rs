//! Restores and imports whose data a recovery has lost, and a restore that another one overtakes.

use std::io::Write;
use std::process::Stdio;

use meshvm_admin::wait_until;
use meshvm_client::Source;
use meshvm_protocol::{BackupId, Incarnation, JobEntry, ProgramState, RestorePhase, RestoreRun, RestoreScope, ShardId};
use serde_json::json;

use crate::Bank;
use crate::restore_repeats::{MemoryBackup, read_backup_id};
use crate::support::{TIMEOUT, wait_for_exit};

const PROGRAM_COUNT: usize = 60;

impl Bank {
    fn run_markers(&self) {
        self.write_program("mark.py", "def main(n):\n hop(str(n))\n put('k', n)\n return n");
        self.write_lines("inputs.jsonl", (0..PROGRAM_COUNT).map(|index| json!({"id": index, "input": index})));
        self.run_command("run mark.py --job-id marks --inputs inputs.jsonl").assert_success();
    }

    pub(crate) fn lose_data_shard(&self) {
        self.run_command("cluster wait --timeout=180").assert_success();
        self.lose_nodes(3);
    }

    #[track_caller]
    fn assert_all_markers(&self) {
        let results = self.run_command("job results marks").assert_success().parse_json_lines();
        let mut values = Vec::from_iter(results.iter().map(|result| result["value"].as_u64().unwrap() as usize));
        values.sort_unstable();
        assert_eq!(values, Vec::from_iter(0..PROGRAM_COUNT));
        let job = &self.run_command("job list --json").parse_json()["jobs"][0];
        assert_eq!((&job["outcome"], &job["launched_count"]), (&json!("completed"), &json!(PROGRAM_COUNT)));
    }
}

#[test]
fn repeat_loads_the_results_and_the_history_of_a_shard_that_has_lost_the_whole_restore() {
    let (source, bank) = (Bank::start_with_shards(1), Bank::start_six_nodes());
    source.run_markers();
    let backup = source.create_backup("backup");
    bank.test.run_client(&["restore", &backup]).assert_success();
    // The second loss follows a restore of only records.
    for has_history in [true, false] {
        bank.lose_data_shard();
        bank.import_records(
            (0..PROGRAM_COUNT).map(|index| json!({"partition": index.to_string(), "key": "k", "value": -1})),
        );
        assert_eq!(bank.run_command("job list --json").parse_json()["jobs"][0]["outcome"], "failed");
        bank.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
        bank.assert_all_markers();
        let records = bank.run_command("export").assert_success().parse_json_lines();
        assert_eq!(records.iter().filter(|record| record["value"] != -1).count(), PROGRAM_COUNT);
        let changes = bank.run_command("job changes marks");
        if has_history {
            assert_eq!(changes.assert_success().parse_json_lines().len(), PROGRAM_COUNT);
        } else {
            changes.assert_error("history of the job is incomplete");
        }
    }
}

#[test]
fn restore_into_the_original_cluster_loads_the_results_that_a_recovery_has_lost() {
    let bank = Bank::start_six_nodes();
    bank.run_markers();
    bank.create_backup("backup");
    bank.lose_data_shard();
    bank.run_command("restore backup --overwrite").assert_success();
    bank.assert_all_markers();
}

#[test]
fn restore_adds_each_lost_result_of_a_stored_launch_once() {
    let (source, bank) = (Bank::start_with_shards(1), Bank::start_with_shards(2));
    source.run_markers();
    let mut damaged = MemoryBackup::read(&source, BackupId(1));
    damaged.incarnation = Incarnation(1);
    for entry in damaged.entries.iter_mut().step_by(2) {
        if let JobEntry::Program(_, state) = entry {
            *state = ProgramState::Abandoned;
        }
    }
    damaged.restore_into(&bank).unwrap();
    assert_eq!(bank.run_command("job results marks").parse_json_lines().len(), PROGRAM_COUNT / 2);
    // Each result arrives twice, as from two commands that have both found it missing.
    let mut backup = MemoryBackup::read(&source, BackupId(2));
    backup.entries.extend_from_within(..);
    let number = bank.runtime.block_on(bank.client.get_restore_status(BackupId(2))).unwrap().next_number;
    let run = RestoreRun { number, scope: RestoreScope::Records };
    bank.runtime.block_on(bank.client.restore_onto_jobs(&backup, run)).unwrap();
    bank.assert_all_markers();
    bank.run_command("job delete marks").assert_success();
}

#[test]
fn restore_that_another_one_has_overtaken_succeeds_unless_that_has_replaced_it() {
    for is_replaced in [false, true] {
        let bank = Bank::start_with_shards(1);
        let backup = bank.create_backup("backup");
        let (reader, mut writer) = std::io::pipe().unwrap();
        let run = RestoreRun { number: 1, scope: RestoreScope::Records };
        let restore =
            bank.client.restore_records(read_backup_id(&backup), run, Source::from_reader("the records", reader));
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| {
                let format_row = |key: &str| json!({"partition": "p", "key": key, "value": "x".repeat(1000)});
                // A restore reads whole chunks.
                (0..2000).for_each(|index| writeln!(writer, "{}", format_row(&index.to_string())).unwrap());
                wait_until("the row is stored", TIMEOUT, || Ok(bank.run_command("get p 0").code == Some(0))).unwrap();
                if is_replaced {
                    bank.run_command("restore --abandon").assert_success();
                } else {
                    bank.advance_restore(&backup, run.scope, RestorePhase::Launching).unwrap();
                }
                writeln!(writer, "{}", format_row("last")).unwrap();
                drop(writer);
            });
            bank.runtime.block_on(restore).map_err(|error| error.to_string())
        });
        match outcome {
            Ok(()) => assert!(!is_replaced),
            Err(message) => assert!(
                is_replaced && message.contains("another `meshvm restore`") && !message.contains("repeat"),
                "{message}"
            ),
        }
        assert_ne!(bank.run_command("get p last").code, Some(0));
        bank.run_credit("credits", "0").assert_success();
    }
}

#[test]
fn import_fails_if_a_recovery_has_restarted_one_of_its_shards() {
    let bank = Bank::start_six_nodes();
    let mut command = bank.test.cluster.build_client_command();
    command.args(["import", "-", "--request-timeout=600"]).stdin(Stdio::piped());
    let mut import = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stdin, partition) = (import.stdin.take().unwrap(), bank.find_partition(ShardId(3)));
    writeln!(stdin, "{}", json!({"partition": partition, "key": "k", "value": 1})).unwrap();
    let is_stored = || Ok(bank.run_command(&format!("get {partition} k")).code == Some(0));
    wait_until("the row is stored", TIMEOUT, is_stored).unwrap();
    bank.lose_data_shard();
    drop(stdin);
    let output = wait_for_exit(import);
    assert!(output.stderr.contains("at least 0 of the rows"), "{output:?}");
    output.assert_error("has restarted shard 3");
}

#[test]
fn backup_is_refused_if_an_abandoned_job_has_another_result_of_its_program() {
    let (source, bank) = (Bank::start_with_shards(1), Bank::start_with_shards(2));
    source.run_markers();
    let mut earlier_backup = MemoryBackup::read(&source, BackupId(1));
    for entry in earlier_backup.entries.iter_mut().step_by(2) {
        if let JobEntry::Program(_, state) = entry {
            *state = ProgramState::Running;
        }
    }
    earlier_backup.restore_into(&bank).unwrap();
    bank.abandon_jobs();
    bank.test.run_client(&["restore", &source.create_backup("later"), "--overwrite"]).assert_error("lacks job");
}
