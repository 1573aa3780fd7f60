//! What a backup, a restore and a recovery do to operations, sweeps and the epochs of writers.

use std::io::Write;
use std::process::Stdio;

use meshvm_admin::wait_until;
use meshvm_protocol::{
    CUT_TIMEOUT_MAX, CoordinatorId, CoordinatorRequest, CutId, CutRequest, Epoch, OperationRequest, OperationResponse,
    Response, ShardId, ShardRequest,
};
use serde_json::{Value, json};

use crate::Bank;
use crate::support::{TIMEOUT, wait_for_exit};
use crate::url_backups::{Location, read_files};

const PARTITION_COUNT: usize = 20;
const SWEEP: &str = "run fee.py --partitions parcel/ --job-id sweep";
const FEE_SOURCE: &str = "def main(request):\n hop(request['partition'])\n add('fee', 'count', 1)";
const RECOVER: &str = "cluster recover --accept-data-loss --forget-jobs --json";

impl Bank {
    /// Starts the backup `id`, which stores its plan and then waits until the returned cuts are closed.
    pub(crate) fn start_blocked_backup(&self, location: &Location, id: &str) -> Vec<CutId> {
        let cuts = Vec::from_iter((0..16).map(|index| self.open_cut(index, CUT_TIMEOUT_MAX)));
        location.run_json(self, &format!("backup --operation-id {id} --detach"));
        let start_epoch = self.runtime.block_on(self.client.read_operation(id)).unwrap().start_epoch.0;
        // The metadata shard answers only in its current epoch.
        let has_plan = |epoch| {
            let coordinator = CoordinatorId { operation_id: id.to_owned(), epoch: Epoch(epoch) };
            let request = CoordinatorRequest::ReadOutputs { step: "plan".to_owned(), first_index: 0 };
            let request = ShardRequest::Operations(OperationRequest::Coordinate(coordinator, request));
            let response = self.send_request(ShardId::METADATA, request);
            matches!(response, Ok(Response::Operations(OperationResponse::StepOutputs(outputs))) if !outputs.is_empty())
        };
        wait_until("the backup has its plan", TIMEOUT, || Ok((start_epoch..start_epoch + 100).any(has_plan))).unwrap();
        cuts
    }

    pub(crate) fn close_cuts(&self, cuts: Vec<CutId>) {
        for (id, shard) in cuts.into_iter().flat_map(|id| self.client.map().data_shards().map(move |shard| (id, shard)))
        {
            self.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::Close))).unwrap();
        }
    }

    /// For six nodes. Runs `lost_commands` while node 1 is down, and leaves it as the only replica of the metadata shard.
    fn roll_back_catalog(&self, lost_commands: impl FnOnce()) {
        self.run_command("cluster wait --timeout=180").assert_success();
        let nodes = &self.test.cluster.nodes()[..3];
        nodes[0].kill().unwrap();
        lost_commands();
        nodes[1..].iter().for_each(|node| node.wipe().unwrap());
        nodes.iter().for_each(|node| assert!(self.test.cluster.start_node(node.id).unwrap()));
        let is_lost = || Ok(self.run_command("cluster recover").stderr.contains("shard 0 restarts from node 1"));
        wait_until("the metadata shard is lost", TIMEOUT, is_lost).unwrap();
    }

    fn list_fees(&self) -> Vec<Value> {
        let records = self.run_command("export").assert_success().parse_json_lines();
        records
            .into_iter()
            .filter(|record| record["key"] == "fee")
            .map(|record| record["value"]["count"].clone())
            .collect()
    }

    #[track_caller]
    fn finish_sweep(&self) {
        self.write_program("fee.py", FEE_SOURCE);
        assert_eq!(self.run_command(SWEEP).assert_success().parse_json_lines().len(), PARTITION_COUNT);
        assert_eq!(self.list_fees(), vec![json!(1); PARTITION_COUNT]);
    }
}

#[test]
fn recovery_asks_about_lost_ids_and_ends_a_finished_backup_without_changing_a_file() {
    let location = Location::create();
    let bank = location.allow(Bank::start_six_nodes());
    bank.import_parcels(0..1000, 0);
    let cuts = bank.start_blocked_backup(&location, "tuesday");
    bank.roll_back_catalog(|| {
        bank.close_cuts(cuts);
        location.run_json(&bank, "backup --operation-id tuesday");
        location.run_json(&bank, "backup");
        location.run_json(&bank, "backup prune --keep 1");
    });
    let files = read_files(location.0.path());

    bank.run_command("cluster recover --accept-data-loss").assert_error("the ids of operations");
    let report = bank.run_command(RECOVER).assert_success().parse_json();
    assert_eq!(report["operations"], json!([{"id": "tuesday", "kind": "backup", "url": location.get_url()}]));
    assert_eq!(report["has_forgotten_operations"], true);
    bank.run_command(&format!("backup {} --operation-id tuesday", location.get_url())).assert_error("cluster recover");
    assert!(read_files(location.0.path()) == files);
}

/// The URL has what it would have if all disks had gone back to the middle of a backup.
#[test]
fn backup_neither_replaces_nor_deletes_its_completed_restore_point() {
    for is_cancelled in [true, false] {
        let location = Location::create();
        let bank = location.start_cluster(1);
        bank.import_parcels(0..100, 0);
        let first_id = location.run_json(&bank, "backup")["restore_point"].as_str().unwrap().to_owned();
        let cuts = bank.start_blocked_backup(&location, "repeated");
        let nonce = bank.runtime.block_on(bank.client.read_operation("repeated")).unwrap().nonce;
        let rename = |text: &str| text.replace(&first_id, &format!("000002-{:08x}", nonce as u32));
        for (path, mut content) in read_files(location.0.path()) {
            if path.extension().unwrap() == "json" {
                let mut manifest: Value = serde_json::from_str(&rename(str::from_utf8(&content).unwrap())).unwrap();
                manifest.as_object_mut().unwrap().remove("manifest_checksum");
                content = meshvm_client::encode_manifest(&manifest).unwrap().into();
            }
            let path = std::path::PathBuf::from(rename(path.to_str().unwrap()));
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        let files = read_files(location.0.path());
        if is_cancelled {
            bank.run_command("operation cancel repeated").assert_success();
        } else {
            // The next coordinator begins again.
            bank.test.cluster.kill().unwrap();
            bank.test.cluster.start(TIMEOUT).unwrap();
            bank.close_cuts(cuts);
            bank.run_command("operation status repeated --wait").assert_success();
        }
        assert!(read_files(location.0.path()) == files, "is_cancelled is {is_cancelled}");
    }
}

#[test]
fn repeat_of_a_finished_import_stores_nothing_after_any_restore() {
    let location = Location::create();
    let source = location.start_cluster(2);
    let path = location.0.path().join("balances.jsonl");
    std::fs::write(&path, json!({"partition": "ada", "key": "balance", "value": {"cents": 100}}).to_string()).unwrap();
    let import = format!("import file://{} --operation-id monday --json", path.display());
    let expected = source.run_command(&import).assert_success().parse_json();
    source.import_records([json!({"partition": "ada", "key": "balance", "value": {"cents": 125}})].into_iter());
    source.run_command("import /dev/null --writer feed --epoch 2").assert_success();
    location.run_json(&source, "backup --operation-id nightly");

    // With a job, the cluster gets only the records.
    for (backup, has_job) in
        [(location.get_url(), false), (source.create_backup("backup"), false), (location.get_url(), true)]
    {
        let target = location.start_cluster(1);
        if has_job {
            target.run_credit("credits", "0").assert_success();
        }
        target.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
        assert_eq!(target.run_command(&import).assert_success().parse_json(), expected);
        assert_eq!(target.get_cents(), Some(125));
        target.run_command("import /dev/null --writer feed --epoch 1").assert_error("epoch 2");
        let list = target.run_command("operation list --json").parse_json();
        let count_operations =
            |id| list["operations"].as_array().unwrap().iter().filter(|item| item["operation_id"] == id).count();
        // A backup is unfinished in its own cut.
        assert_eq!(["monday", "nightly"].map(count_operations), [1, usize::from(backup != location.get_url())]);
    }
}

#[test]
fn interrupted_sweep_is_resumed_after_a_restore_from_a_url() {
    let location = Location::create();
    let (source, target) = (location.start_cluster(2), location.start_cluster(3));
    source.import_parcels(0..50 * PARTITION_COUNT, 0);
    source.write_program("fee.py", FEE_SOURCE);
    let mut run = source.test.spawn_client(&Vec::from_iter(SWEEP.split(' ').chain(["--rate=1"])));
    wait_until("a program has run", TIMEOUT, || Ok(!source.list_fees().is_empty())).unwrap();
    location.run_json(&source, "backup");
    run.kill().unwrap();
    run.wait().unwrap();
    location.run_json(&target, "restore");
    target.finish_sweep();
}

#[test]
fn lists_of_sweeps_and_results_of_children_are_reloaded_after_a_recovery() {
    let bank = Bank::start_six_nodes();
    bank.import_parcels(0..50 * PARTITION_COUNT, 0);
    bank.finish_sweep();
    let source = "from meshvm import map_parallel\ndef double(item): return 2 * item\ndef main(item): return map_parallel(double, [item])";
    bank.test.sandbox.write_file("tree.py", source);
    bank.write_lines("roots.jsonl", (0..PARTITION_COUNT).map(|index| json!({"id": index.to_string(), "input": index})));
    bank.run_command("run tree.py --inputs roots.jsonl --job-id trees").assert_success();
    let list_children = || {
        let read_trace =
            |index| bank.run_command(&format!("program trace trees {index} --json")).assert_success().parse_json();
        Vec::from_iter(
            (0..PARTITION_COUNT).map(|index| read_trace(index)["children"][0]["id"].as_str().map(str::to_owned)),
        )
    };
    let expected = list_children();
    assert!(expected.iter().all(Option::is_some), "{expected:?}");
    bank.create_backup("backup");
    bank.lose_data_shard();
    bank.run_command("restore backup --overwrite").assert_success();
    bank.finish_sweep();
    assert_eq!(list_children(), expected);
}

#[test]
fn import_of_a_lower_epoch_does_not_open_on_a_shard_that_has_lost_the_fence() {
    let bank = Bank::start_six_nodes();
    let mut command = bank.test.cluster.build_client_command();
    command.args(["import", "-", "--writer=feed", "--epoch=1", "--request-timeout=600"]).stdin(Stdio::piped());
    let mut import = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stdin, [intact, lost]) = (import.stdin.take().unwrap(), [6, 3].map(|id| bank.find_partition(ShardId(id))));
    writeln!(stdin, "{}", json!({"partition": intact, "key": "k", "value": 1})).unwrap();
    wait_until("the row is stored", TIMEOUT, || Ok(bank.run_command(&format!("get {intact} k")).code == Some(0)))
        .unwrap();
    bank.run_command("import /dev/null --writer feed --epoch 2").assert_success();
    bank.lose_data_shard();
    bank.import_records([json!({"partition": lost, "key": "k", "value": "later"})].into_iter());
    writeln!(stdin, "{}", json!({"partition": lost, "key": "k", "value": "stale"})).unwrap();
    drop(stdin);
    wait_for_exit(import).assert_error("has restarted shard 3");
    assert_eq!(bank.run_command(&format!("get {lost} k")).parse_json(), "later");
}

#[test]
fn job_whose_first_call_the_catalog_has_lost_counts_as_interrupted() {
    let bank = Bank::start_six_nodes();
    bank.write_program("credit.py", "def main(name): pass");
    bank.run_credit("service", "0").assert_success();
    bank.roll_back_catalog(|| {
        for index in 1..=PARTITION_COUNT {
            bank.run_command(&format!("call service --id {index} --input 0")).assert_success();
        }
    });
    let job = &bank.run_command(RECOVER).assert_success().parse_json()["jobs"][0];
    assert_eq!((&job["id"], &job["is_launch_complete"]), (&json!("service"), &json!(false)));
}

#[test]
fn recovery_does_not_bring_back_a_retention_that_was_turned_off() {
    let bank = Bank::start_six_nodes();
    bank.run_command("job retention 30d").assert_success();
    bank.roll_back_catalog(|| _ = bank.run_command("job retention off").assert_success());
    assert_eq!(bank.run_command(RECOVER).assert_success().parse_json()["has_disabled_retention"], true);
    // The first command could have been killed before its report.
    bank.test.cluster.wait_until_healthy(crate::support::TIMEOUT).unwrap();
    bank.run_command(RECOVER).assert_error("turns the retention of jobs off");
    assert_eq!(bank.run_command("job retention --json").parse_json(), json!({"retention_seconds": null}));
    assert_eq!(bank.run_command("job retention 1d --json").parse_json(), json!({"retention_seconds": 86_400}));
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the removed location has returned")]
fn recovery_does_not_bring_back_a_removed_location() {
    let (bank, location) = (Bank::start_six_nodes(), Location::create());
    bank.run_command(&format!("location add withdrawn {}", location.get_url())).assert_success();
    bank.roll_back_catalog(|| _ = bank.run_command("location remove withdrawn").assert_success());
    bank.run_command(RECOVER).assert_success();
    let locations = bank.run_command("location list --json").assert_success().parse_json_lines();
    assert!(!json!(locations).to_string().contains("withdrawn"), "the removed location has returned");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the deleted feed has returned")]
fn recovery_does_not_bring_back_a_deleted_feed() {
    let bank = Bank::start_six_nodes();
    bank.run_command("feed create billing").assert_success();
    bank.roll_back_catalog(|| _ = bank.run_command("feed delete billing").assert_success());
    bank.run_command(RECOVER).assert_success();
    let feeds = bank.run_command("feed list --json").assert_success().parse_json_lines();
    assert!(!json!(feeds).to_string().contains("billing"), "the deleted feed has returned");
}
