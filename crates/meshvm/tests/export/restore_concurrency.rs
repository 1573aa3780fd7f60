//! Calls, cancellations, recoveries and record commands that overlap a restore.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_protocol::{
    BackupId, OperationRequest, RestorePhase, RestoreRequest, RestoreRun, RestoreScope, ShardId, ShardRequest,
};

use crate::Bank;
use crate::credits::FIRST_SHARD;
use crate::restore::{VERSION_1_BACKUP, assert_refused};
use crate::support::{TIMEOUT, wait_for_exit};

impl Bank {
    /// Starts the job `service`, which has had a call, and has an atomic program that never ends.
    pub(crate) fn start_endless_service(&self) {
        self.write_program("service.py", "@atomic\ndef main(name):\n while name == 0: pass");
        self.run_command("run service.py --input=0 --detach --job-id=service --gas=1000000000000000").assert_success();
        self.call_credit("service", "call").unwrap();
    }

    /// Leaves a cluster with one data shard as a `restore --overwrite` does before its first record.
    fn begin_record_restore(&self) {
        let run = RestoreRun { number: 1, scope: RestoreScope::Records };
        for shard in [ShardId::METADATA, FIRST_SHARD] {
            let request = RestoreRequest::Advance(run, RestorePhase::Loading);
            self.send_request(shard, ShardRequest::Operations(OperationRequest::Restore(BackupId(1), request)))
                .unwrap();
        }
    }
}

#[test]
fn restore_excludes_nothing_while_it_waits_for_earlier_programs() {
    let bank = Bank::start_with_shards(1);
    bank.create_backup("backup");
    bank.start_endless_service();
    let mut restore = bank.test.spawn_client(&["restore", "backup", "--overwrite"]);
    let mut lines = BufReader::new(restore.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let warning = lines.find(|line| line.contains("waiting for the unfinished programs")).unwrap();
    bank.run_credit("credits", "0").assert_success();
    assert!(warning.contains("service"), "{warning}");
    bank.run_command("job cancel service").assert_success();
    wait_for_exit(restore).assert_success();
}

#[test]
fn jobs_can_be_read_cancelled_and_deleted_during_a_restore_of_records() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.start_endless_service();
    bank.begin_record_restore();
    for command in ["job cancel service", "job list", "job results credits", "job delete service"] {
        bank.run_command(command).assert_success();
    }
    bank.run_command("job undo credits").assert_error("incomplete restore");
    assert_eq!(bank.get_cents(), Some(1));
}

#[test]
fn launched_call_gets_its_result_during_a_restore_of_records() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.call_credit("credits", "1").unwrap();
    bank.begin_record_restore();
    bank.call_credit("credits", "1").unwrap();
    assert_refused(bank.call_credit("credits", "2"), "incomplete restore");
    assert_eq!(bank.get_cents(), Some(2));
}

#[test]
fn interrupted_restore_completes_after_a_recovery() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_with_shards(1));
    source.start_endless_service();
    let backup = source.create_backup("backup");
    source.test.cluster.kill().unwrap();
    target.interrupt_restore(&backup, FIRST_SHARD, || true);
    let lost_nodes = &target.test.cluster.nodes()[1..];
    lost_nodes.iter().for_each(|node| node.wipe().unwrap());
    lost_nodes.iter().for_each(|node| assert!(target.test.cluster.start_node(node.id).unwrap()));
    let is_lost = || Ok(target.run_command("cluster recover").stderr.contains("shard 0 restarts"));
    wait_until("the shards need a recovery", TIMEOUT, is_lost).unwrap();
    let recovery = target.run_command("cluster recover --accept-data-loss --forget-jobs");
    target.test.run_client(&["restore", &backup]).assert_success();
    recovery.assert_success();
    assert_eq!(target.run_command("job status service --json").parse_json()["running_count"], 0);
    target.run_credit("credits", "0").assert_success();
}

#[test]
fn repeated_restore_of_format_version_1_needs_forget_jobs() {
    let bank = Bank::start_with_shards(1);
    bank.interrupt_restore(VERSION_1_BACKUP, FIRST_SHARD, || true);
    bank.test.run_client(&["restore", VERSION_1_BACKUP]).assert_error("repeat none of those jobs");
    bank.test.run_client(&["restore", VERSION_1_BACKUP, "--forget-jobs"]).assert_success();
}

#[test]
fn import_and_scan_fail_if_their_cluster_is_replaced() {
    assert_replacement_is_detected(&Bank::start_with_shards(1), FIRST_SHARD, 0);
}

#[test]
fn import_and_scan_detect_a_replacement_without_the_metadata_shard() {
    let bank = Bank::start_empty(ClusterOptions { shard_count: Some(2), ..ClusterOptions::new(5) });
    assert_replacement_is_detected(&bank, ShardId(2), 2);
}

fn assert_replacement_is_detected(bank: &Bank, shard: ShardId, stopped_node_count: usize) {
    let mut partitions = (0..).map(|index: u32| format!("large{index}"));
    let partition = &*partitions.find(|name| bank.test.cluster.map().locate_partition(name) == shard).unwrap();
    let create_record =
        |key: u32| serde_json::json!({"partition": partition, "key": key.to_string(), "value": "x".repeat(100_000)});
    bank.import_records((0..1000).map(create_record));
    bank.test.cluster.nodes()[..stopped_node_count].iter().for_each(|node| node.kill().unwrap());
    let [mut import, mut scan] = [["import", "-"], ["scan", partition]].map(|arguments| {
        let mut command = bank.test.cluster.build_client_command();
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    BufReader::new(scan.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let row = serde_json::json!({"partition": partition, "key": "balance", "value": {"cents": 1}});
    writeln!(import.stdin.as_mut().unwrap(), "{row}").unwrap();
    wait_until("the row is stored", TIMEOUT, || {
        Ok(bank.test.run_client(&["get", partition, "balance"]).stdout.contains("cents"))
    })
    .unwrap();
    bank.replace_cluster();
    let outcomes = [import, scan].map(wait_for_exit).map(|finished| (finished.code, finished.stderr));
    assert!(outcomes.iter().all(|(code, stderr)| *code != Some(0) && stderr.contains("was replaced")), "{outcomes:?}");
}

#[test]
fn directory_of_the_replaced_cluster_does_not_stall_the_restored_one() {
    let bank = Bank::start_with_shards(1);
    let (cluster, saved_directory) = (&bank.test.cluster, bank.test.sandbox.get_path("saved"));
    let node = &cluster.nodes()[0];
    (0..30).for_each(|index| drop(bank.run_credit("credits", &index.to_string()).assert_success()));
    bank.create_backup("backup");
    cluster.kill().unwrap();
    std::fs::rename(&node.data_directory, &saved_directory).unwrap();
    bank.replace_cluster();
    bank.run_command("restore backup").assert_success();
    bank.run_credit("later", "0").assert_success();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    node.wipe().unwrap();
    std::fs::rename(&saved_directory, &node.data_directory).unwrap();
    cluster.start_node(node.id).unwrap();
    wait_until("the node has stopped", TIMEOUT, || {
        let status = bank.run_command("cluster status");
        assert!(!status.stdout.contains("cluster recover"), "the old directory has stalled the restored cluster");
        Ok(node.get_pid()?.is_none())
    })
    .unwrap();
    let log = node.read_log_tail();
    assert!(log.contains("directories of node 1 and") && log.contains("different runs of `cluster init`"), "{log}");
    bank.run_credit("later", "1").assert_success();
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_error("nothing was changed");
    node.wipe().unwrap();
    cluster.start_node(node.id).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(bank.get_cents(), Some(32));
}
