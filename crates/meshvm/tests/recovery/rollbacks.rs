//! Two disks lose entries of which no other disk has evidence.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use meshvm_client::{Client, ClientError, Inputs, RunOptions};
use meshvm_protocol::{AuditState, JobDefinition, JobNumber, RequestError, ShardId};
use rustix::process::{Pid, Signal, kill_process};

use super::*;

/// Leaves no trace in the identities, times and names of the files, as a block-level snapshot does.
const RESTORE_IN_PLACE: &str = r#"cp "$1"/wal/* "$2"/wal; cp -r "$1"/store "$2"; stamp=$(echo "$2"/wal/.written-*)
    name=$(basename "$1"/wal/.written-*); [ "$stamp" = "$2/wal/$name" ] || mv "$stamp" "$2/wal/$name""#;
/// Ends once the partition `gates` has the record `gate`.
const GATE_PROGRAM: &str =
    "from meshvm import get, hop\ndef main(gate):\n    hop('gates')\n    while not get(gate):\n        hop('gates')\n";

/// Runs the shell `script` for each node, with its copy as `$1` and its data directory as `$2`.
fn run_script(test: &TestCluster, nodes: [u32; 2], script: &str) {
    for id in nodes {
        let paths = [&test.sandbox.get_path(&format!("copy-{id}")), &test.cluster.get_node(NodeId(id)).data_directory];
        assert!(Command::new("sh").args(["-ec", script, "sh"]).args(paths).status().unwrap().success());
    }
}

fn copy_disks(test: &TestCluster, nodes: [u32; 2]) {
    nodes.into_iter().for_each(|id| test.cluster.get_node(NodeId(id)).pause().unwrap());
    run_script(test, nodes, r#"cp -a "$2" "$1""#);
    nodes.into_iter().for_each(|id| test.cluster.get_node(NodeId(id)).resume().unwrap());
}

fn restore_disks(test: &TestCluster, nodes: [u32; 2], script: &str) {
    nodes.into_iter().for_each(|id| test.cluster.get_node(NodeId(id)).kill().unwrap());
    run_script(test, nodes, script);
    start_nodes(test);
}

/// Otherwise the home would give the program's serial, and then its result, to a later launch.
#[test]
fn running_stop_proves_that_its_home_has_lost_the_launch() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    let map = test.cluster.monitor().get_cluster_map().unwrap();
    // Shard 3 is on nodes 4 to 6, and shard 6 on nodes 1 to 3.
    let names = || (0..).map(|index| format!("p{index}"));
    let id = names().find(|id| map.locate_program(JobNumber(1), id) == ShardId(3)).unwrap();
    let partition = names().find(|name| map.locate_partition(name) == ShardId(6)).unwrap();
    let source = "from meshvm import hop\ndef main(name):\n    hop(name)\n    while True:\n        pass\n";
    test.sandbox.write_file("endless.py", source);
    test.sandbox.write_file("inputs.jsonl", serde_json::json!({"id": id, "input": partition}).to_string());
    test.cluster.get_node(NodeId(6)).kill().unwrap();
    copy_disks(test, [4, 5]);
    test.run_client(&["run", "endless.py", "--inputs=inputs.jsonl", "--gas=1000000000000", "--detach"])
        .assert_success();
    wait_until("the stop runs", TIMEOUT, || {
        let statuses = test.cluster.monitor().get_node_statuses(&map, TIMEOUT);
        Ok(statuses.values().take(3).flatten().any(|status| status.gauges["busy_workers"] > 0))
    })
    .unwrap();
    restore_disks(test, [4, 5], RESTORE_IN_PLACE);
    let health = test.wait_for_health("the audit has ended", |health| {
        health.is_healthy || has_problem(&health.shards[3], "other nodes prove")
    });
    assert!(!health.is_healthy, "shard 3 serves without its launch");
}

fn assert_restored_disks_need_the_operator(script: &str) {
    let test = &start_cluster(3);
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    copy_disks(test, [1, 2]);
    run_job(test, "lost").assert_success();
    restore_disks(test, [1, 2], script);
    let request = AuditState::AwaitingOperator.to_string();
    let health = test.wait_for_health("the audit has ended", |health| {
        health.is_healthy || health.shards.iter().all(|shard| has_problem(shard, &request))
    });
    assert!(!health.is_healthy, "the cluster serves without a finished job");
    test.run_client(&["cluster", "accept-disks"]).assert_success();
    // The directories are originals from now on, so a power cut needs no operator.
    run_job(test, "after").assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    test.cluster.kill().unwrap();
    test.cluster.start(TIMEOUT).unwrap();
}

#[test]
fn copied_directories_need_a_witness_or_the_operator() {
    assert_restored_disks_need_the_operator(r#"rm -r "$2"; cp -r "$1" "$2""#);
}

#[test]
fn copies_that_are_written_over_the_directories_need_the_operator() {
    assert_restored_disks_need_the_operator(r#"cp -r "$1"/. "$2""#);
}

#[test]
fn copies_without_their_write_stamps_need_the_operator() {
    assert_restored_disks_need_the_operator(r#"cp -r "$1"/wal/* "$2"/wal; cp -r "$1"/store/* "$2"/store"#);
}

/// The header is zeroed, and the records and the sync marker are those of the copy.
#[test]
fn logs_that_lose_their_headers_and_last_writes_need_the_operator() {
    let zeroing = r#"dd if=/dev/zero of="$(echo "$2"/wal/*.log)" bs=4096 count=1 conv=notrunc status=none"#;
    assert_restored_disks_need_the_operator(&format!("{RESTORE_IN_PLACE}; {zeroing}"));
}

/// No position is lost, so no watermark shows anything, and shard 6 is an intact witness.
#[test]
fn two_copied_directories_need_the_operator_despite_a_witness() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    restore_disks(test, [4, 5], r#"mv "$2" "$1"; cp -r "$1" "$2""#);
    let request = AuditState::AwaitingOperator.to_string();
    let health = test
        .wait_for_health("the audit has ended", |health| health.is_healthy || has_problem(&health.shards[3], &request));
    assert!(!health.is_healthy, "shard 3 serves from two copies");
    test.run_client(&["cluster", "accept-disks"]).assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
}

/// Kubernetes does this at each mount of a volume with `fsGroup`.
#[test]
fn change_of_owner_and_mode_needs_no_operator() {
    let test = &start_cluster(3);
    run_job(test, "before").assert_success();
    test.cluster.kill().unwrap();
    run_script(test, [1, 2], r#"sleep 0.05; chown -R "$(id -u)" "$2"; chmod -R g+rw "$2""#);
    test.cluster.start(TIMEOUT).unwrap();
    run_job(test, "after").assert_success();
}

#[test]
fn disks_on_other_hosts_need_the_operator_unless_volumes_are_exclusive() {
    let test = &start_cluster(3);
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    let move_disks = |options: &[&str]| {
        test.cluster.kill().unwrap();
        Vec::from_iter(test.cluster.nodes().iter().map(|node| {
            let path = node.data_directory.join("provenance.json");
            let mut provenance: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
            provenance["host"] = serde_json::to_value(meshvm_storage::HostId::read()).unwrap();
            let identifiers = provenance["host"].as_object_mut().unwrap();
            assert!(!identifiers.is_empty(), "this host has no identifier");
            identifiers.values_mut().for_each(|checksum| *checksum = (checksum.as_u64().unwrap() ^ 1).into());
            std::fs::write(path, provenance.to_string()).unwrap();
            let mut command = support::build_command(["node", "start"].iter().chain(options));
            test.sandbox.spawn_command(command.arg("--data-dir").arg(&node.data_directory))
        }))
    };
    let mut processes = move_disks(&[]);
    let request = AuditState::AwaitingOperator.to_string();
    test.wait_for_health("the shards wait", |health| health.shards.iter().all(|shard| has_problem(shard, &request)));
    test.run_client(&["cluster", "accept-disks"]).assert_success();
    test.run_client(&["cluster", "wait"]).assert_success();
    processes.iter_mut().for_each(|process| drop((process.kill(), process.wait())));
    let _processes = move_disks(&["--exclusive-volumes"]);
    test.wait_for_health("the shards serve", |health| health.is_healthy);
}

/// While node 6 is down, nodes 4 and 5 commit an import in shard 3, and then lose it by `script`.
fn lose_import(script: &str) -> TestCluster {
    let test = start_with_options(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    let map = test.cluster.monitor().get_cluster_map().unwrap();
    // Shard 3 is on nodes 4 to 6, and shard 6 on nodes 1 to 3.
    let partition = (0..).map(|index| format!("p{index}")).find(|name| map.locate_partition(name) == ShardId(3));
    test.sandbox
        .write_file("lost.jsonl", serde_json::json!({"partition": partition, "key": "k", "value": 1}).to_string());
    test.cluster.get_node(NodeId(6)).kill().unwrap();
    copy_disks(&test, [4, 5]);
    test.run_client(&["import", "lost.jsonl"]).assert_success();
    // The peers receive heartbeats with the new positions.
    std::thread::sleep(std::time::Duration::from_secs(2));
    restore_disks(&test, [4, 5], script);
    test
}

/// The lost import has left no trace in any other shard.
#[test]
fn peers_in_other_shards_expose_two_disks_that_went_back() {
    for script in [RESTORE_IN_PLACE, r#"rm -r "$2"; cp -r "$1" "$2""#] {
        let test = &lose_import(script);
        let request = AuditState::RolledBack.to_string();
        let health = test.wait_for_health("the audit has ended", |health| {
            health.is_healthy || has_problem(&health.shards[3], &request)
        });
        assert!(!health.is_healthy, "shard 3 serves without a confirmed import");
        test.run_client(&["cluster", "accept-disks"]).assert_error("only with --force");
        let arguments = if script == RESTORE_IN_PLACE {
            [&RECOVER[..], &["--forget-jobs"]].concat()
        } else {
            vec!["cluster", "accept-disks", "--force"]
        };
        test.run_client(&arguments).assert_success();
        test.cluster.wait_until_healthy(TIMEOUT).unwrap();
        test.cluster.kill().unwrap();
        test.cluster.start(TIMEOUT).unwrap();
    }
}

/// `rsync -a` replaces only the files that have changed.
#[test]
fn replaced_log_files_need_a_witness_or_the_operator() {
    assert_restored_disks_need_the_operator(r#"rm "$2"/wal/*; cp -a "$1"/wal/* "$2"/wal"#);
}

#[test]
fn plain_copies_without_a_provenance_need_the_operator() {
    assert_restored_disks_need_the_operator(r#"rm -r "$2"; cp -r "$1" "$2"; rm "$2"/provenance.json"#);
}

#[derive(Clone, Copy, PartialEq)]
enum ClientEvidence {
    AdminResult,
    WriterResult,
    AdminLaunch,
    /// `job results` has read it, not `run`.
    ListedResult,
    /// The job's count of launches is as high as the client's, because of another client's program.
    SharedJobLaunch,
    /// The client reads no results, and has more inputs to launch.
    DetachedLaunch,
}

#[test]
fn open_result_stream_fails_if_its_shard_has_lost_a_result() {
    check_open_result_stream(ClientEvidence::AdminResult);
}

#[test]
fn open_job_results_fails_if_its_shard_has_lost_a_result() {
    check_open_result_stream(ClientEvidence::ListedResult);
}

#[test]
fn shard_stalls_if_it_has_lost_a_result_that_a_writer_has_read() {
    check_open_result_stream(ClientEvidence::WriterResult);
}

#[test]
fn shard_stalls_if_it_has_lost_an_acknowledged_launch() {
    check_open_result_stream(ClientEvidence::AdminLaunch);
}

#[test]
fn shard_stalls_if_it_has_lost_a_launch_of_a_shared_job() {
    check_open_result_stream(ClientEvidence::SharedJobLaunch);
}

#[test]
fn shard_stalls_if_it_has_lost_a_launch_of_a_detached_run() {
    check_open_result_stream(ClientEvidence::DetachedLaunch);
}

#[test]
fn job_results_fails_if_a_finished_home_has_lost_a_result() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(2), ..ClusterOptions::new(3) });
    let map = test.cluster.monitor().get_cluster_map().unwrap();
    let gates = [1, 2].map(|shard| {
        let mut names = (0..).map(|index| format!("g{index}"));
        names.find(|id| map.locate_program(JobNumber(1), id) == ShardId(shard)).unwrap()
    });
    test.sandbox.write_file("gate.py", GATE_PROGRAM);
    let inputs = gates.each_ref().map(|gate| serde_json::json!({"id": gate, "input": gate}).to_string());
    test.sandbox.write_file("gates.jsonl", inputs.join("\n"));
    let start_client =
        |arguments: &str| test.sandbox.spawn_command(test.cluster.build_client_command().args(arguments.split(' ')));
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    let run = "run gate.py --inputs=gates.jsonl --max-hops=100000000 --job-id=job";
    wait_for_exit(start_client(&format!("{run} --detach"))).assert_success();
    copy_disks(test, [1, 2]);
    let mut reader = start_client("job results job --request-timeout=600");
    open_gate(test, &gates[0]);
    wait_for_first_result(&mut reader);
    kill_process(Pid::from_child(&reader), Signal::STOP).unwrap();
    restore_disks(test, [1, 2], RESTORE_IN_PLACE);
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    open_gate(test, &gates[1]);
    kill_process(Pid::from_child(&reader), Signal::CONT).unwrap();
    assert_results(reader, &gates).assert_error("has lost results or launches");
}

/// Neither client is suspended, so either may stall the shard, also before the audit of the metadata shard has ended.
#[test]
fn two_open_clients_repeat_no_result_after_a_rollback() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    test.sandbox.write_file("gate.py", GATE_PROGRAM);
    let inputs = ["a", "b"].map(|gate| serde_json::json!({"id": gate, "input": gate}).to_string());
    test.sandbox.write_file("gates.jsonl", inputs.join("\n"));
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    let run = ["run", "gate.py", "--inputs=gates.jsonl", "--max-hops=100000000", "--job-id=job"];
    test.run_client(&[&run[..], &["--detach"]].concat()).assert_success();
    let mut readers = [&run[..], &["job", "results", "job"]]
        .map(|arguments| test.spawn_client(&[arguments, &["--request-timeout=600"]].concat()));
    copy_disks(test, [1, 2]);
    open_gate(test, "a");
    readers.iter_mut().for_each(wait_for_first_result);
    restore_disks(test, [1, 2], RESTORE_IN_PLACE);

    // If this import precedes the stall, the shard has as many results as the clients have read.
    write_gate_record(test, "b");
    let mut import = test.spawn_client(&["import", "gate.jsonl"]);
    test.wait_for_health("the shard stalls", |health| has_problem(&health.shards[1], "other nodes prove"));
    import.kill().unwrap();
    import.wait().unwrap();
    // The other client may be waiting for the stalled shard.
    wait_until("the recovery succeeds", TIMEOUT, || {
        Ok(test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).code == Some(0))
    })
    .unwrap();
    let outputs = readers.map(|reader| assert_results(reader, &["a"]));
    assert!(outputs.iter().all(|output| output.code != Some(0)), "{outputs:?}");
    assert!(outputs.iter().any(|output| output.stderr.contains("has lost results or launches")), "{outputs:?}");
}

fn write_gate_record(test: &TestCluster, key: &str) {
    let record = serde_json::json!({"partition": "gates", "key": key, "value": 1});
    test.sandbox.write_file("gate.jsonl", record.to_string());
}

fn open_gate(test: &TestCluster, key: &str) {
    write_gate_record(test, key);
    test.run_client(&["import", "gate.jsonl"]).assert_success();
}

/// Consumes the opening brace of the output.
fn wait_for_first_result(reader: &mut Child) {
    reader.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
}

/// Requires that `reader` exits, having written exactly `expected_ids`. If there are any, call `wait_for_first_result` first.
fn assert_results(mut reader: Child, expected_ids: &[impl AsRef<str>]) -> Finished {
    wait_until("the reader has exited", TIMEOUT, || Ok(reader.try_wait()?.is_some())).unwrap();
    let mut output = wait_for_exit(reader);
    if !expected_ids.is_empty() {
        output.stdout.insert(0, '{');
    }
    let results = output.parse_json_lines();
    let ids = results.iter().map(|result| result["id"].as_str().unwrap());
    assert!(ids.eq(expected_ids.iter().map(AsRef::as_ref)), "{output:?}");
    output
}

fn check_open_result_stream(evidence: ClientEvidence) {
    let directory = tempfile::tempdir().unwrap();
    let credentials = (evidence == ClientEvidence::WriterResult).then(|| {
        meshvm_transport::create_credentials(directory.path(), &[]).unwrap();
        directory.path().to_owned()
    });
    let test = &start_with_options(ClusterOptions { shard_count: Some(1), credentials, ..ClusterOptions::new(3) });
    let token = (evidence == ClientEvidence::WriterResult)
        .then(|| test.run_client(&["token", "create", "nightly", "--role=writer"]).assert_success().stdout);
    test.sandbox.write_file("gate.py", GATE_PROGRAM);
    test.sandbox.write_file(
        "gates.jsonl",
        ["a", "b"].map(|gate| serde_json::json!({"id": gate, "input": gate}).to_string()).join("\n"),
    );
    let start_run = |job_id| {
        let mut command = test.cluster.build_client_command();
        command.envs(token.iter().map(|token| ("MESHVM_TOKEN", token.trim())));
        test.sandbox.spawn_command(command.args([
            "run",
            "gate.py",
            "--inputs=gates.jsonl",
            "--max-hops=100000000",
            "--request-timeout=600",
            "--job-id",
            job_id,
        ]))
    };
    let wait_for_count = |job_id, name: &str, expected: u64| {
        wait_until(name, TIMEOUT, || {
            let status = test.run_client(&["job", "status", job_id, "--json"]);
            Ok(!status.stdout.is_empty() && status.parse_json()[name] == expected)
        })
        .unwrap()
    };
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    let mut reader;
    let is_launch_lost = matches!(
        evidence,
        ClientEvidence::AdminLaunch | ClientEvidence::SharedJobLaunch | ClientEvidence::DetachedLaunch
    );
    if is_launch_lost {
        let arguments = r#"run gate.py --id=a --input="a" --max-hops=100000000 --job-id=job --detach"#;
        test.run_client(&Vec::from_iter(arguments.split(' '))).assert_success();
        copy_disks(test, [1, 2]);
        if evidence == ClientEvidence::SharedJobLaunch {
            test.sandbox.write_file("gates.jsonl", r#"{"id": "b", "input": "b"}"#);
        }
        if evidence == ClientEvidence::DetachedLaunch {
            let inputs =
                (0..100).map(|index| format!("{}\n", serde_json::json!({"id": index.to_string(), "input": "b"})));
            test.sandbox.write_file("gates.jsonl", String::from_iter(inputs));
            let arguments = "run gate.py --inputs=gates.jsonl --max-hops=100000000 --job-id=job --detach --rate=2";
            reader = test.sandbox.spawn_command(test.cluster.build_client_command().args(arguments.split(' ')));
            // The client has the acknowledgements of all but its last few launches.
            wait_until("five programs are launched", TIMEOUT, || {
                Ok(test.run_client(&["job", "status", "job", "--json"]).parse_json()["launched_count"].as_u64()
                    >= Some(5))
            })
            .unwrap();
        } else {
            reader = start_run("job");
            wait_for_count("job", "launched_count", 2);
        }
        // A stall of shard 1 during the audit would leave the metadata shard unconfirmed.
        kill_process(Pid::from_child(&reader), Signal::STOP).unwrap();
        restore_disks(test, [1, 2], RESTORE_IN_PLACE);
        test.cluster.wait_until_healthy(TIMEOUT).unwrap();
        kill_process(Pid::from_child(&reader), Signal::CONT).unwrap();
    } else {
        reader = if evidence == ClientEvidence::ListedResult {
            test.run_client(&[
                "run",
                "gate.py",
                "--inputs=gates.jsonl",
                "--max-hops=100000000",
                "--job-id=job",
                "--detach",
            ])
            .assert_success();
            let arguments = ["job", "results", "job", "--request-timeout=600"];
            test.sandbox.spawn_command(test.cluster.build_client_command().args(arguments))
        } else {
            start_run("job")
        };
        wait_for_count("job", "launched_count", 2);
        copy_disks(test, [1, 2]);
        open_gate(test, "a");
        wait_for_first_result(&mut reader);

        // The reader next sees as many results as it has read, but another one.
        kill_process(Pid::from_child(&reader), Signal::STOP).unwrap();
        restore_disks(test, [1, 2], RESTORE_IN_PLACE);
        test.cluster.wait_until_healthy(TIMEOUT).unwrap();
        open_gate(test, "b");
        wait_for_count("job", "finished_count", 1);
        kill_process(Pid::from_child(&reader), Signal::CONT).unwrap();
    }
    let expected_ids: &[&str] = if is_launch_lost { &[] } else { &["a"] };
    assert_results(reader, expected_ids).assert_error("has lost results or launches");

    let export = test.run_client(&["export", "--request-timeout=2"]);
    assert!(
        export.code != Some(0) && export.stdout.is_empty(),
        "the shard serves without an entry that a client has seen"
    );
    test.wait_for_health("the shard says why it stalls", |health| has_problem(&health.shards[1], "other nodes prove"));
    test.run_client(&["cluster", "recover", "--accept-data-loss"]).assert_success();
    run_job(test, "after").assert_success();
}

#[test]
fn open_import_fails_if_its_shard_has_lost_its_last_row() {
    check_open_import(0, false);
}

/// The shard refuses that row, because it has also lost the opening of the import.
#[test]
fn open_import_with_a_further_row_stalls_the_shard_that_has_lost_a_row() {
    check_open_import(0, true);
}

/// The shard still has the import, and answers `Busy` to that row because its predecessors are missing.
#[test]
fn open_import_stalls_a_shard_that_waits_for_its_lost_rows() {
    check_open_import(1, true);
}

/// The shard cannot confirm that it still has the row, and its disks may return without it.
#[test]
fn open_import_fails_if_its_shard_does_not_verify_its_last_row() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    let mut command = test.cluster.build_client_command();
    command.args(["import", "-", "--request-timeout=10"]);
    let mut import = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stdin = import.stdin.take().unwrap();
    writeln!(stdin, r#"{{"partition": "p", "key": "k", "value": 1}}"#).unwrap();
    wait_until("the row is stored", TIMEOUT, || Ok(test.run_client(&["get", "p", "k"]).code == Some(0))).unwrap();
    test.cluster.kill().unwrap();
    test.cluster.start_node(NodeId(3)).unwrap();
    drop(stdin);
    wait_for_exit(import).assert_error("shard 1");
}

/// The disks are copied with `kept_row_count` rows, and three more are lost.
fn check_open_import(kept_row_count: u32, has_further_row: bool) {
    let test = &start_with_options(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    let format_row = |key| serde_json::json!({"partition": "p", "key": key, "value": 1});
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    let mut command = test.cluster.build_client_command();
    command
        .args(["import", "-", "--request-timeout=600"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut import = command.spawn().unwrap();
    let mut stdin = import.stdin.take().unwrap();
    // At most two batches are in flight, so the client has the receipt of the first once the third is stored.
    for key in 0..kept_row_count + 3 {
        if key == kept_row_count {
            copy_disks(test, [1, 2]);
        }
        writeln!(stdin, "{}", format_row(key)).unwrap();
        let is_stored = || Ok(test.run_client(&["get", "p", &key.to_string()]).code == Some(0));
        wait_until("the row is stored", TIMEOUT, is_stored).unwrap();
    }
    restore_disks(test, [1, 2], RESTORE_IN_PLACE);
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    if has_further_row {
        writeln!(stdin, "{}", format_row(kept_row_count + 3)).unwrap();
    }
    drop(stdin);
    wait_until("the import has exited", TIMEOUT, || Ok(import.try_wait()?.is_some())).unwrap();
    let output = wait_for_exit(import);
    assert!(output.stderr.contains("at least 0 of the rows"), "{output:?}");
    output.assert_error("has lost rows of this import");
    test.wait_for_health("the shard stalls", |health| has_problem(&health.shards[1], "other nodes prove"));
}

#[test]
fn open_run_stalls_its_shard_after_a_rollback_to_before_its_job() {
    check_rollback_to_before_the_job("run gate.py --inputs=gates.jsonl --max-hops=100000000 --job-id=job");
}

#[test]
fn open_job_results_stalls_its_shard_after_a_rollback_to_before_its_job() {
    check_rollback_to_before_the_job("job results job");
}

/// The catalog is lost with its first job, so the client gets a refusal, and no page with a receipt.
fn check_rollback_to_before_the_job(reader_arguments: &str) {
    let test = &start_with_options(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    test.sandbox.write_file("gate.py", GATE_PROGRAM);
    let inputs = ["a", "b"].map(|gate| serde_json::json!({"id": gate, "input": gate}).to_string());
    test.sandbox.write_file("gates.jsonl", inputs.join("\n"));
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    copy_disks(test, [1, 2]);
    test.run_client(&["run", "gate.py", "--inputs=gates.jsonl", "--max-hops=100000000", "--job-id=job", "--detach"])
        .assert_success();
    let mut reader = test.spawn_client(&Vec::from_iter(reader_arguments.split(' ').chain(["--request-timeout=600"])));
    open_gate(test, "a");
    wait_for_first_result(&mut reader);
    restore_disks(test, [1, 2], RESTORE_IN_PLACE);
    assert_results(reader, &["a"]).assert_error("has lost results or launches");
    test.wait_for_health("the shard stalls", |health| has_problem(&health.shards[1], "other nodes prove"));
}

#[test]
fn call_whose_job_a_rollback_has_lost_fails_and_leaves_no_result() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    test.sandbox.write_file("gate.py", GATE_PROGRAM);
    let run_command = |arguments: &str| test.run_client(&Vec::from_iter(arguments.split(' ')));
    let run_gate =
        |job_id| run_command(&format!(r#"run gate.py --job-id={job_id} --id=a --input="a""#)).assert_success();
    open_gate(test, "a");
    run_gate("earlier");
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    copy_disks(test, [1, 2]);
    let arguments = r#"call lost gate.py --id=b --input="b" --max-hops=100000000 --request-timeout=600"#;
    let call = test.spawn_client(&Vec::from_iter(arguments.split(' ')));
    let is_launched = || Ok(run_command("program trace lost b").code == Some(0));
    wait_until("the call is launched", TIMEOUT, is_launched).unwrap();
    kill_process(Pid::from_child(&call), Signal::STOP).unwrap();
    restore_disks(test, [1, 2], r#"rm -r "$2"; cp -r "$1" "$2""#);
    wait_until("the disks are accepted", TIMEOUT, || Ok(run_command("cluster accept-disks").code == Some(0))).unwrap();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    open_gate(test, "b");
    run_gate("later");
    kill_process(Pid::from_child(&call), Signal::CONT).unwrap();
    wait_for_exit(call).assert_error("the outcome is unknown");
    assert_eq!(run_command("job results later").assert_success().parse_json()["id"], "a");
}

#[test]
fn run_whose_job_a_rollback_has_lost_launches_nothing() {
    let test = &start_with_options(ClusterOptions { shard_count: Some(2), ..ClusterOptions::new(3) });
    let (budget, placement, max_attempts) = Default::default();
    let source = "from meshvm import hop, put\ndef main(name):\n    hop(name)\n    put('k', 1)\n";
    let definition = JobDefinition {
        module: meshvm_compiler::compile(source).unwrap().into(),
        budget,
        placement,
        max_attempts,
        combiner: None,
    };
    let inputs = Inputs::from_json((0..20).map(|index| (index.to_string(), format!("\"{index}\"")))).unwrap();
    run_job(test, "earlier").assert_success();
    // The tasks of the run, which send its launches, proceed only during `block_on`.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client =
        runtime.block_on(Client::connect(&[test.cluster.nodes()[0].address.clone()], Default::default())).unwrap();
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    copy_disks(test, [1, 2]);
    let options = RunOptions { job_id: Some("lost".to_owned()), is_detached: true, ..Default::default() };
    let mut run = runtime.block_on(client.start_run(definition, inputs, options)).unwrap();
    restore_disks(test, [1, 2], r#"rm -r "$2"; cp -r "$1" "$2""#);
    let is_accepted = || Ok(test.run_client(&["cluster", "accept-disks"]).code == Some(0));
    wait_until("the disks are accepted", TIMEOUT, is_accepted).unwrap();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    let launched_count = sum_counter(test, "programs_launched");
    // A heartbeat can fail before the launches do.
    let errors = Vec::from_iter(std::iter::from_fn(|| runtime.block_on(run.next_batch()).err()));
    assert!(errors.iter().any(|error| matches!(error, ClientError::Refused(RequestError::JobLost(_)))), "{errors:?}");
    assert_eq!(sum_counter(test, "programs_launched"), launched_count);
}
