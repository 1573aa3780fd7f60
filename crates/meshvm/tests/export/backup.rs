//! The jobs in backups.

use std::collections::BTreeMap;
use std::process::Child;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, ClientOptions};
use meshvm_protocol::{
    BackupId, CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, CutSettings, JobEntry,
    OperationRequest, OperationResponse, ProgramState, Response, RestorePhase, RestoreRequest, RestoreRun, ShardId,
    ShardRequest,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::Bank;
use crate::support::{Finished, TIMEOUT, TestCluster, wait_for_exit};

const STOP_COUNT: usize = 8;
const JOB_IDS: [&str; 2] = ["plain", "atomic"];

fn start_cluster(shard_count: u32, program_count: usize) -> TestCluster {
    let test = TestCluster::start(ClusterOptions { shard_count: Some(shard_count), ..ClusterOptions::new(3) });
    write_job_files(&test, program_count);
    test
}

/// Atomic programs wait for each other's locks, so few of them outlast many plain ones.
fn limit_program_count(job_id: &str, program_count: usize) -> usize {
    if job_id == "atomic" { program_count.min(1000) } else { program_count }
}

fn write_job_files(test: &TestCluster, program_count: usize) {
    let source = include_str!("tickets.py");
    test.sandbox.write_file("plain.py", source);
    test.sandbox.write_file("atomic.py", source.replace("def main", "from meshvm import atomic\n@atomic\ndef main"));
    for job_id in JOB_IDS {
        let create_line = |index: usize| {
            let partitions: Vec<_> = (0..STOP_COUNT).map(|stop| format!("{stop}/{}", index % (97 + stop))).collect();
            format!(
                "{}\n",
                json!({"id": index.to_string(), "input": {"name": format!("{job_id}/{index}"), "partitions": partitions}})
            )
        };
        test.sandbox.write_file(
            &format!("{job_id}.jsonl"),
            (0..limit_program_count(job_id, program_count)).map(create_line).collect::<String>(),
        );
    }
}

fn spawn_job(test: &TestCluster, job_id: &str, options: &[&str]) -> Child {
    let (program, inputs) = (format!("{job_id}.py"), format!("{job_id}.jsonl"));
    test.spawn_client(&[&["run", &program, "--inputs", &inputs, "--job-id", job_id], options].concat())
}

fn run_job(test: &TestCluster, job_id: &str) -> Finished {
    wait_for_exit(spawn_job(test, job_id, &[]))
}

fn sort_lines(text: &str) -> Vec<String> {
    let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
    lines.sort();
    lines
}

fn export_lines(test: &TestCluster) -> Vec<String> {
    sort_lines(&test.run_client(&["export"]).assert_success().stdout)
}

/// Returns the sorted tickets of each program.
fn read_tickets(test: &TestCluster) -> BTreeMap<String, Vec<String>> {
    let (mut tickets, mut counter_sum) = (BTreeMap::<_, Vec<_>>::new(), 0);
    for record in test.run_client(&["export"]).assert_success().parse_json_lines() {
        let [partition, key] = ["partition", "key"].map(|name| record[name].as_str().unwrap());
        match &record["value"] {
            Value::String(name) => tickets.entry(name.clone()).or_default().push(format!("{partition}:{key}")),
            counter => counter_sum += counter.as_u64().unwrap() as usize,
        }
    }
    assert_eq!(counter_sum, tickets.values().map(Vec::len).sum::<usize>());
    tickets.values_mut().for_each(|tickets| tickets.sort());
    tickets
}

fn get_path_argument(test: &TestCluster, name: &str) -> String {
    test.sandbox.get_path(name).to_str().unwrap().to_owned()
}

fn read_manifest(directory: &str) -> Value {
    serde_json::from_slice(&std::fs::read(format!("{directory}/backup.json")).unwrap()).unwrap()
}

fn get_job_count(test: &TestCluster, job_id: &str, name: &str) -> u64 {
    let status = test.run_client(&["job", "status", job_id, "--json"]);
    if status.code == Some(0) { status.parse_json()[name].as_u64().unwrap() } else { 0 }
}

#[test]
fn finished_jobs_return_their_results_after_a_restore() {
    let source = &start_cluster(4, 100);
    let results = JOB_IDS.map(|job_id| sort_lines(&run_job(source, job_id).assert_success().stdout));
    let run_single = |test: &TestCluster, job_id, program_id| {
        let input = r#"{"name": "single", "partitions": ["p"]}"#;
        test.run_client(&["run", "plain.py", "--input", input, "--job-id", job_id, "--id", program_id])
    };
    for command in ["cancel", "delete"] {
        run_single(source, command, "0").assert_success();
        source.run_client(&["job", command, command]).assert_success();
    }
    let (backup, records) = (&get_path_argument(source, "backup"), export_lines(source));
    let report = source.run_client(&["backup", backup, "--json"]).assert_success().parse_json();
    assert_eq!(
        report,
        json!({"record_count": records.len(), "job_count": 3, "finished_count": 201, "queued_count": 0, "running_count": 0, "unknown_count": 0})
    );
    let compressed = std::fs::read(format!("{backup}/records.jsonl.zst")).unwrap();
    let text = String::from_utf8(zstd::decode_all(&compressed[..]).unwrap()).unwrap();
    assert!(sort_lines(&text) == records && compressed.len() < text.len() / 3);

    let destination = &start_cluster(7, 100);
    destination.run_client(&["restore", backup]).assert_success();
    destination.run_client(&["restore", backup]).assert_error("the cluster has records");
    destination.run_client(&["restore", backup, "--overwrite"]).assert_success();
    destination.cluster.kill().unwrap();
    destination.cluster.start(TIMEOUT).unwrap();
    for command in [&["job", "list"][..], &["job", "status", "plain"], &["job", "results", "atomic"]] {
        let [expected, actual] =
            [source, destination].map(|test| sort_lines(&test.run_client(command).assert_success().stdout));
        assert_eq!(actual, expected);
    }
    assert_eq!(JOB_IDS.map(|job_id| sort_lines(&run_job(destination, job_id).assert_success().stdout)), results);
    run_single(destination, "plain", "0").assert_error("another input");
    run_single(destination, "delete", "0").assert_error("was deleted");
    assert_eq!(run_single(destination, "cancel", "1").parse_json()["status"], "cancelled");
    assert_eq!(export_lines(destination), records);

    // On a cluster that has the jobs, only the records are written.
    for test in [source, destination] {
        assert_eq!(run_single(test, "later", "0").assert_success().parse_json()["value"], json!(["p:ticket/2"]));
        test.run_client(&["restore", backup, "--overwrite"]).assert_success();
        assert_eq!(test.run_client(&["get", "p", "counter"]).parse_json(), 2);
        assert_eq!(sort_lines(&run_job(test, "plain").assert_success().stdout), results[0]);
    }
    let unrelated = &start_cluster(2, 0);
    run_single(unrelated, "other", "0").assert_success();
    unrelated.run_client(&["restore", backup, "--overwrite"]).assert_error("cannot take the jobs");
    assert_eq!(export_lines(unrelated).len(), 2);
    unrelated.run_client(&["import", &format!("{backup}/records.jsonl.zst")]).assert_success();
    assert_eq!(export_lines(unrelated), records);
}

#[test]
fn restore_keeps_the_time_of_the_latest_result() {
    let source = &start_cluster(8, 0);
    // The restore loads the results in the order of their homes, not of their times.
    for (job_id, index) in ["a", "b", "c"].into_iter().flat_map(|job_id| (0..5).map(move |index| (job_id, index))) {
        let (input, id) = (r#"{"name": "single", "partitions": ["p"]}"#, index.to_string());
        source.run_client(&["run", "plain.py", "--input", input, "--job-id", job_id, "--id", &id]).assert_success();
    }
    let (backup, destination) = (&get_path_argument(source, "backup"), &start_cluster(1, 0));
    source.run_client(&["backup", backup]).assert_success();
    destination.run_client(&["restore", backup]).assert_success();
    let [expected, actual] = [source, destination]
        .map(|test| ["a", "b", "c"].map(|job_id| get_job_count(test, job_id, "last_result_at_ms")));
    assert!(expected.iter().all(|&time_ms| time_ms > 0));
    assert_eq!(actual, expected);
}

#[test]
fn each_program_runs_once_after_a_backup_and_a_restore_under_faults() {
    const PROGRAM_COUNT: usize = 12_000;
    let source = &start_cluster(5, PROGRAM_COUNT);
    let runs = JOB_IDS.map(|job_id| spawn_job(source, job_id, &["--detach"]));
    wait_until("a program has finished", TIMEOUT, || Ok(get_job_count(source, "plain", "finished_count") > 0)).unwrap();
    let mut backups = Vec::new();
    for (index, node) in source.cluster.nodes().iter().enumerate() {
        let backup = get_path_argument(source, &format!("backup-{index}"));
        let command = source.spawn_client(&["backup", &backup]);
        if index > 0 {
            node.kill().unwrap();
        }
        wait_for_exit(command).assert_success();
        source.cluster.start(TIMEOUT).unwrap();
        backups.push(backup);
    }
    runs.into_iter().for_each(|run| drop(wait_for_exit(run).assert_success()));
    let get_count = |backup: &String, name: &str| read_manifest(backup)[name].as_u64().unwrap();
    let count_names = ["finished_count", "queued_count", "running_count"];
    for name in count_names {
        assert!(backups.iter().any(|backup| get_count(backup, name) > 0), "no backup has a positive {name}");
    }

    let phases = [RestorePhase::Launching, RestorePhase::Loading, RestorePhase::Complete];
    for ((backup, shard_count), phase) in backups.iter().zip([3, 5, 8]).zip(phases) {
        eprintln!("{backup}: {:?}", count_names.map(|name| (name, get_count(backup, name))));
        let destination = &start_cluster(shard_count, PROGRAM_COUNT);
        interrupt_restore(destination, backup, phase);
        let restore = destination.spawn_client(&["restore", backup, "--overwrite"]);
        destination.cluster.nodes()[shard_count as usize % 3].kill().unwrap();
        wait_for_exit(restore).assert_success();
        let launched_count: u64 =
            JOB_IDS.iter().map(|job_id| get_job_count(destination, job_id, "launched_count")).sum();
        assert_eq!(launched_count, count_names.iter().map(|name| get_count(backup, name)).sum::<u64>());

        let runs = JOB_IDS.map(|job_id| run_job(destination, job_id));
        let mut tickets = read_tickets(destination);
        for (job_id, run) in JOB_IDS.into_iter().zip(runs) {
            let results = run.assert_success().parse_json_lines();
            assert_eq!(results.len(), limit_program_count(job_id, PROGRAM_COUNT));
            for result in results {
                let tickets =
                    tickets.remove(&format!("{job_id}/{}", result["id"].as_str().unwrap())).unwrap_or_default();
                assert_eq!((&result["value"], tickets.len()), (&json!(tickets), STOP_COUNT), "{result}");
                assert_eq!(result["hop_count"], STOP_COUNT, "{result}");
            }
        }
    }
}

/// Kills a restore once it has reached `phase`.
fn interrupt_restore(test: &TestCluster, backup: &str, phase: RestorePhase) {
    let (runtime, id) = (Runtime::new().unwrap(), BackupId(read_manifest(backup)["id"].as_u64().unwrap()));
    let addresses = [test.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, ClientOptions::default())).unwrap();
    let mut restore = test.spawn_client(&["restore", backup]);
    while restore.try_wait().unwrap().is_none() {
        if runtime.block_on(client.get_restore_status(id)).unwrap().phase >= Some(phase) {
            restore.kill().unwrap();
        }
    }
    let finished = wait_for_exit(restore);
    assert!(matches!(finished.code, None | Some(0)), "{finished:?}");
}

#[test]
fn incomplete_restore_excludes_jobs_and_complete_restore_refuses_late_loads() {
    let source = &start_cluster(2, 10);
    run_job(source, "plain").assert_success();
    let [backup, other_backup] = ["backup", "other"].map(|name| {
        source.run_client(&["backup", name]).assert_success();
        get_path_argument(source, name)
    });
    let (bank, id) = (Bank::start(), BackupId(read_manifest(&backup)["id"].as_u64().unwrap()));
    let send_request =
        |shard, request| bank.send_request(shard, ShardRequest::Operations(OperationRequest::Restore(id, request)));
    let run = RestoreRun { number: 1, ..Default::default() };
    send_request(ShardId::METADATA, RestoreRequest::Advance(run, RestorePhase::Loading)).unwrap();
    write_job_files(&bank.test, 10);
    run_job(&bank.test, "plain").assert_error("incomplete restore");
    bank.test.run_client(&["restore", &other_backup, "--overwrite"]).assert_error("incomplete restore");
    bank.test.run_client(&["backup", "partial"]).assert_error("incomplete restore");
    assert_eq!(bank.test.sandbox.get_path("partial").read_dir().unwrap().count(), 0);

    bank.test.run_client(&["restore", &backup]).assert_success();
    run_job(&bank.test, "plain").assert_success();
    assert_eq!(bank.test.run_client(&["get", "0/0", "counter"]).parse_json(), 1);
    let error = send_request(ShardId(1), RestoreRequest::OpenImport { nonce: 0 }).unwrap_err();
    assert!(error.to_string().contains("has loaded this backup"), "{error}");
}

#[test]
fn jobs_of_a_cut_are_unchanged_by_launches_results_and_restarts() {
    let bank = Bank::start();
    let test = &bank.test;
    write_job_files(test, 50);
    run_job(test, "plain").assert_success();
    for (job_id, decorator) in [("endless", ""), ("endless-atomic", "@atomic")] {
        let source = format!("from meshvm import atomic, hop\n{decorator}\ndef main(_):\n while True: hop('p')");
        test.sandbox.write_file("endless.py", source);
        let budget = ["--max-hops=4000000000", "--gas=1000000000000000"];
        test.run_client(&[&["run", "endless.py", "--input=0", "--detach", "--job-id", job_id], &budget[..]].concat())
            .assert_success();
    }
    wait_until("the program runs", TIMEOUT, || Ok(get_job_count(test, "endless", "running_count") == 1)).unwrap();
    let id = bank.run_rounds_on(
        bank.client.map().all_shards().collect(),
        CutOpener::new(CutId(1), CutScope::RecordsAndJobs, CUT_TIMEOUT_MAX),
    );
    let read_jobs = || {
        let mut entries = Vec::new();
        for shard in bank.client.map().all_shards() {
            match bank.send_request(
                shard,
                ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::ReadVersion5Jobs(Default::default()))),
            ) {
                Ok(Response::Operations(OperationResponse::JobPage(page))) if page.next.is_none() => {
                    entries.extend(page.entries)
                }
                response => panic!("{response:?}"),
            }
        }
        entries
    };
    let expected = read_jobs();
    let count_programs = |is_selected: fn(&ProgramState) -> bool| {
        expected.iter().filter(|entry| matches!(entry, JobEntry::Program(_, state) if is_selected(state))).count()
    };
    assert_eq!(count_programs(|state| matches!(state, ProgramState::Finished { .. })), 50);
    assert_eq!(count_programs(|state| matches!(state, ProgramState::Running)), 1);
    assert_eq!(count_programs(|state| matches!(state, ProgramState::Queued { .. })), 1);

    write_job_files(test, 80);
    JOB_IDS.iter().for_each(|job_id| drop(run_job(test, job_id).assert_success()));
    let deletion = test.spawn_client(&["job", "delete", "plain"]);
    for job_id in ["endless", "endless-atomic"] {
        test.run_client(&["job", "cancel", job_id]).assert_success();
        assert_eq!(test.run_client(&["job", "results", job_id]).parse_json()["status"], "cancelled");
        test.cluster.kill().unwrap();
        test.cluster.start(TIMEOUT).unwrap();
        assert_eq!(read_jobs(), expected);
    }
    for shard in bank.client.map().all_shards() {
        bank.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::Close))).unwrap();
    }
    wait_for_exit(deletion).assert_success();
    bank.wait_until_cuts_are_deleted();
}

#[test]
fn purge_waits_for_a_cut_that_only_the_catalog_has_passed() {
    let bank = Bank::start();
    write_job_files(&bank.test, 1);
    run_job(&bank.test, "plain").assert_success();
    let job = bank.runtime.block_on(bank.client.get_job("plain")).unwrap().number;
    let home = bank.client.map().locate_program(job, "0");
    let send_request =
        |request| bank.send_request(home, ShardRequest::Operations(OperationRequest::Cut(CutId(1), request))).unwrap();
    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    send_request(CutRequest::Open(settings, CutScope::RecordsAndJobs, Default::default()));
    // The home cannot know whether the catalog has logged the deletion before or after the cut.
    assert_eq!(bank.test.run_client(&["job", "delete", "plain", "--request-timeout=2"]).code, Some(2));
    (0..2).for_each(|_| drop(send_request(CutRequest::Start)));
    let page = send_request(CutRequest::ReadVersion5Jobs(Default::default()));
    let Response::Operations(OperationResponse::JobPage(mut page)) = page else { panic!("{page:?}") };
    use meshvm_protocol::JobEntry::{History, Program, ProgramIds};
    page.entries.retain(|entry| !matches!(entry, History(_)));
    assert!(matches!(page.entries[..], [Program(..), ProgramIds(..)]), "{page:?}");
}

#[test]
fn one_of_concurrent_backups_into_a_directory_succeeds() {
    let bank = Bank::start();
    for round_index in 0..10 {
        let directory = &format!("backup-{round_index}");
        if round_index % 2 == 1 {
            // What a killed backup leaves.
            std::fs::create_dir(bank.test.sandbox.get_path(directory)).unwrap();
            for name in ["jobs.bin.zst", "records.jsonl.zst"] {
                bank.test.sandbox.write_file(&format!("{directory}/{name}"), vec![7; 100_000]);
            }
        }
        let commands = [(); 3].map(|()| bank.test.spawn_client(&["backup", directory])).map(wait_for_exit);
        let failures: Vec<_> = commands.into_iter().filter(|command| command.code != Some(0)).collect();
        assert_eq!(failures.len(), 2, "{failures:?}");
        failures.into_iter().for_each(|command| command.assert_error(directory));
        let report =
            bank.test.run_client(&["restore", directory, "--overwrite", "--json"]).assert_success().parse_json();
        assert_eq!(report["record_count"], crate::ACCOUNT_COUNT);
    }
}

#[test]
fn backup_of_format_version_1_is_restored() {
    let test = &start_cluster(2, 0);
    let backup = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/export/backup-version-1");
    test.run_client(&["restore", backup, "--forget-jobs"]).assert_success();
    assert_eq!(export_lines(test), sort_lines(include_str!("backup-version-1/records.jsonl")));
    test.run_client(&["restore", backup, "--forget-jobs"]).assert_error("the cluster has records");
    test.run_client(&["restore", backup, "--overwrite", "--forget-jobs"]).assert_success();
}

#[test]
fn restored_trace_names_its_shards_only_while_the_shard_count_is_the_same() {
    let mut source = Bank::start_with_shards(2);
    let input = json!(source.find_partition(ShardId(2)));
    source.run_command(&format!("run credit.py --job-id walk --input {input} --placement move")).assert_success();
    let get_trace = |bank: &Bank| bank.run_command("program trace walk 0 --json").assert_success().parse_json();
    let mut expected_stops = get_trace(&source)["stops"].clone();
    assert_eq!(expected_stops[1]["shard"], 2);
    // The last restore keeps the shard count of its backup, but not that of the trace.
    for shard_count in [2, 1, 1] {
        let target = Bank::start_with_shards(shard_count);
        target.test.run_client(&["restore", &source.create_backup("backup")]).assert_success();
        if shard_count == 1 {
            expected_stops.as_array_mut().unwrap().iter_mut().for_each(|stop| stop["shard"] = json!(null));
        }
        assert_eq!(get_trace(&target)["stops"], expected_stops);
        source = target;
    }
}
