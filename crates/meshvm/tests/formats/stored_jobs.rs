//! Repeats the commands whose jobs are in `stored_jobs.tar.zst`. Release 0.1.0 wrote that archive, which also has the
//! files of the commands. Each job has 40 programs that add 1 to a record, and all but the finished ones were killed
//! while they launched.

use std::path::Path;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::Client;
use meshvm_protocol::{CatalogRequest, CatalogResponse, Response, ShardId, ShardRequest, SubmissionRequest};
use serde_json::json;

use crate::RestoredCluster;
use crate::support::{Finished, Sandbox, TIMEOUT, TestCluster};

const PROGRAM_COUNT: usize = 40;

fn start_cluster() -> RestoredCluster {
    RestoredCluster::start(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/stored_jobs.tar.zst"))
}

#[test]
fn jobs_of_format_version_1_are_resumed_by_their_commands() {
    let source = start_cluster();
    check_repeated_commands(|arguments| source.run_client(arguments));
}

#[test]
fn jobs_of_format_version_1_are_resumed_after_a_backup_and_a_restore() {
    let source = start_cluster();
    source.run_client("backup backup").assert_success();
    check_repeated_commands(source.restore_backup());
}

#[test]
fn job_of_format_version_1_refuses_its_ids_with_other_code_and_other_inputs() {
    let source = start_cluster();
    let inputs = std::fs::read_to_string(source.sandbox.get_path("unnamed.jsonl")).unwrap();
    source.sandbox.write_file("unnamed.jsonl", inputs.replace("}}", r#", "amount": 1}}"#));
    source.run_client("run edited.py --inputs unnamed.jsonl").assert_error("other code");
}

#[test]
fn interrupted_job_of_format_version_1_keeps_the_jobs_that_it_may_retry() {
    let source = start_cluster();
    source.run_client("job cancel named").assert_success();
    assert_eq!(source.run_client("run count.py --inputs named.jsonl --job-id named").code, Some(1));
    let delete_old_jobs = || source.run_client("job delete --older-than 0s --json").assert_success().parse_json();
    assert_eq!(delete_old_jobs()["deleted"], json!(["finished", "migration", "empty"]));
    let list = source.run_client("job list --outcome interrupted").assert_success().parse_json();
    for job in list["jobs"].as_array().unwrap() {
        source.run_client(&format!("job delete {}", job["id"].as_str().unwrap())).assert_success();
    }
    assert!(delete_old_jobs()["deleted"].as_array().unwrap().contains(&json!("named")));
}

/// `stored_jobs_2.tar.zst` has a backup of three interrupted jobs that release 0.2.0 wrote, and their files.
#[test]
fn jobs_of_format_version_2_are_recognized_by_their_code() {
    let cluster = restore_archive(include_bytes!("stored_jobs_2.tar.zst"));
    let run_client = |arguments: &str| cluster.run_client(&arguments.split_whitespace().collect::<Vec<_>>());
    let source = std::fs::read_to_string(cluster.sandbox.get_path("count.py")).unwrap();
    cluster.sandbox.write_file("renamed.py", &source);
    cluster.sandbox.write_file("count.py", source.replace("amount=1", "amount=2"));
    cluster.sandbox.write_file("other.py", "def main(request):\n    pass");

    run_client("run count.py --inputs unnamed.jsonl").assert_error("other code");
    run_client("run other.py --inputs unnamed.jsonl").assert_success();
    for job_id in ["named", "http"] {
        let command = format!("run renamed.py --inputs {job_id}.jsonl");
        run_client(&command).assert_error(&format!("--job-id {job_id}"));
        run_client(&format!("{command} --job-id {job_id}")).assert_success();
    }
    run_client("run renamed.py --inputs unnamed.jsonl").assert_success();
    let records = run_client("export").assert_success().parse_json_lines();
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record["value"]["count"])), [1; 3 * PROGRAM_COUNT]);
}

#[test]
fn job_of_format_version_2_refuses_another_input_before_any_launch() {
    let cluster = restore_archive(include_bytes!("stored_jobs_2.tar.zst"));
    let inputs = std::fs::read_to_string(cluster.sandbox.get_path("named.jsonl")).unwrap();
    // In reverse order, the ids that are not launched come first.
    let lines = Vec::from_iter(inputs.lines().rev().map(|line| line.replace("}}", r#", "amount": "19.90"}}"#)));
    cluster.sandbox.write_file("converted.jsonl", lines.join("\n"));
    let run_job =
        |file_name| cluster.run_client(&["run", "count.py", "--job-id=named", "--rate=20", "--inputs", file_name]);
    run_job("converted.jsonl").assert_error("with another input");
    run_job("named.jsonl").assert_success();
}

/// Writes the inputs of `file_name` to `converted.csv`, with `id_prefix` before each id. Their programs fail.
fn convert_ids(sandbox: &Sandbox, file_name: &str, id_prefix: &str) {
    let inputs = std::fs::read_to_string(sandbox.get_path(file_name)).unwrap();
    let lines = inputs.lines().map(|line| {
        let row: serde_json::Value = serde_json::from_str(line).unwrap();
        let [id, partition] = [&row["id"], &row["input"]["partition"]].map(|value| value.to_string().replace('"', ""));
        format!("{id_prefix}{id},{partition}\n")
    });
    sandbox.write_file("converted.csv", format!("id,partition\n{}", lines.collect::<String>()));
}

#[test]
fn job_of_format_version_2_accepts_further_batches_of_equal_size() {
    let cluster = restore_archive(include_bytes!("stored_jobs_2.tar.zst"));
    let run_job = |file_name| cluster.run_client(&["run", "count.py", "--job-id=named", "--inputs", file_name]);
    let inputs = std::fs::read_to_string(cluster.sandbox.get_path("named.jsonl")).unwrap();
    cluster.sandbox.write_file("other.jsonl", inputs.replace(r#""id": ""#, r#""id": "other-"#));
    run_job("other.jsonl").assert_success();
    run_job("named.jsonl").assert_success();
    // A launch of this release that is interrupted.
    convert_ids(&cluster.sandbox, "named.jsonl", "first-");
    let mut launcher = cluster.spawn_client(&[
        "run",
        "count.py",
        "--job-id=named",
        "--rate=1",
        "--inputs=converted.csv",
        "--add-programs",
    ]);
    let has_result = || {
        let list = cluster.run_client(&["job", "list", "--prefix=named", "--json"]).assert_success();
        Ok(list.parse_json()["jobs"][0]["finished_count"].as_u64() > Some(2 * PROGRAM_COUNT as u64))
    };
    wait_until("the launch has begun", TIMEOUT, has_result).unwrap();
    launcher.kill().unwrap();
    launcher.wait().unwrap();
    convert_ids(&cluster.sandbox, "named.jsonl", "second-");
    run_job("converted.csv").assert_error("--add-programs");
    let run = cluster.run_client(&["run", "count.py", "--job-id=named", "--inputs=converted.csv", "--add-programs"]);
    assert_eq!(run.parse_json_lines().len(), PROGRAM_COUNT);
    // The job has these ids now.
    assert_eq!(run_job("converted.csv").parse_json_lines().len(), PROGRAM_COUNT);
}

#[test]
fn interrupted_job_of_format_version_2_refuses_its_rows_with_other_ids() {
    let cluster = restore_archive(include_bytes!("stored_jobs_2.tar.zst"));
    let run_client = |arguments: &str| cluster.run_client(&arguments.split_whitespace().collect::<Vec<_>>());
    for (file_name, option) in [("named.jsonl", "--job-id named"), ("unnamed.jsonl", "")] {
        convert_ids(&cluster.sandbox, file_name, "converted-");
        let command = format!("run count.py --inputs converted.csv {option}");
        run_client(&command).assert_error("has other program ids");
        run_client(&format!("run count.py --inputs {file_name} {option}")).assert_success();
        if !option.is_empty() {
            run_client(&command).assert_error("has other program ids");
        }
        assert_eq!(run_client(&format!("{command} --add-programs")).parse_json_lines().len(), PROGRAM_COUNT);
    }
}

#[test]
fn interrupted_job_of_format_version_1_refuses_its_rows_with_other_ids() {
    let source = start_cluster();
    convert_ids(&source.sandbox, "named.jsonl", "converted-");
    source.run_client("run count.py --inputs converted.csv --job-id named").assert_error("has other program ids");
    source.run_client("run count.py --inputs converted.csv").assert_error("has other program ids");
    // One of two launchers has only some of the launched ids.
    convert_ids(&source.sandbox, "named.jsonl", "");
    let text = std::fs::read_to_string(source.sandbox.get_path("converted.csv")).unwrap();
    source.sandbox.write_file("half.csv", Vec::from_iter(text.lines().step_by(2)).join("\n"));
    source.run_client("run count.py --inputs half.csv --job-id named").assert_error("--add-programs");
    source
        .run_client("run count.py --inputs half.csv --job-id named --add-programs")
        .assert_error("with another input");
}

#[test]
fn finished_job_of_format_version_1_refuses_its_rows_with_other_ids() {
    let source = start_cluster();
    convert_ids(&source.sandbox, "finished.jsonl", "converted-");
    source.run_client("run count.py --inputs converted.csv --job-id finished").assert_error("--add-programs");
    let records = source.run_client("export --partitions finished/").assert_success().parse_json_lines();
    assert!(records.iter().all(|record| record["value"]["count"] != 2), "the rows ran twice");
}

/// In `stored_jobs_3.tar.zst`, commit 027f131 has run each CSV file until it was killed: `padded-launched` after every program had
/// ended, and the others after 3 launches. It trimmed the quoted ids of the `padded` files, which end with a space.
#[test]
fn interrupted_job_of_format_version_3_runs_no_row_twice() {
    let cluster = restore_archive(include_bytes!("stored_jobs_3.tar.zst"));
    for (name, arguments) in [
        ("plain-named", "count.py --job-id plain-named"),
        ("plain-unnamed", "count.py"),
        ("padded-named", "count.py --job-id padded-named"),
        ("padded-unnamed", "count.py"),
        ("padded-launched", "long.py"),
    ] {
        let (file_name, command) = (format!("{name}.csv"), format!("run {arguments} --inputs {name}.csv"));
        let run_job = || cluster.run_client(&Vec::from_iter(command.split_whitespace()));
        if name.starts_with("padded") {
            run_job().assert_error("An earlier release created it");
            let text = std::fs::read_to_string(cluster.sandbox.get_path(&file_name)).unwrap();
            cluster.sandbox.write_file(&file_name, text.replace(" \"", "\""));
        }
        assert_eq!(run_job().assert_success().parse_json_lines().len(), PROGRAM_COUNT, "{name}");
    }
    let records = cluster.run_client(&["export"]).assert_success().parse_json_lines();
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record["value"]["count"])), [1; 5 * PROGRAM_COUNT]);
    assert_eq!(cluster.run_client(&["job", "list", "--json"]).parse_json()["jobs"].as_array().unwrap().len(), 5);
}

#[test]
fn interrupted_job_of_format_version_3_refuses_other_ids_after_a_change_of_budget_or_code() {
    let cluster = restore_archive(include_bytes!("stored_jobs_3.tar.zst"));
    let run_job = |program: &str, options: &[&str]| {
        cluster.run_client(&[&["run", program, "--inputs=padded-unnamed.csv"], options].concat())
    };
    run_job("count.py", &["--gas=99999"]).assert_error("An earlier release created it");
    let source = std::fs::read_to_string(cluster.sandbox.get_path("count.py")).unwrap();
    cluster.sandbox.write_file("count.py", source + "    return 1\n");
    run_job("count.py", &[]).assert_error("An earlier release created it");
    cluster.sandbox.write_file("other.py", "def main(row):\n    pass");
    run_job("other.py", &[]).assert_success();
}

fn restore_archive(archive: &[u8]) -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let mut archive = tar::Archive::new(zstd::Decoder::new(archive).unwrap());
    // With their old modification times, the log files would count as copies, and wait for `accept-disks`.
    archive.set_preserve_mtime(false);
    archive.unpack(cluster.sandbox.scope.directory()).unwrap();
    cluster.run_client(&["restore", "backup"]).assert_success();
    cluster
}

/// In the backup of release 0.2.0, `payment` has failed after its write, and `payment-retry` before it.
#[test]
fn separate_retry_of_format_version_2_counts_the_writes_of_its_job() {
    let cluster = restore_archive(include_bytes!("job_chains_2.tar.zst"));
    cluster.run_client(&["run", "pay.py", "--retry-failed=payment-retry"]).assert_error("--repeat-writes");
    cluster.run_client(&["job", "retry", "payment-retry", "--parameters=3"]).assert_error("--repeat-writes");
    cluster.run_client(&["job", "retry", "payment-retry", "--parameters=3", "--repeat-writes"]).assert_success();
}

#[test]
fn separate_retry_of_format_version_2_may_repeat_the_writes_of_its_deleted_job() {
    let cluster = restore_archive(include_bytes!("job_chains_2.tar.zst"));
    cluster.run_client(&["job", "delete", "payment", "--yes"]).assert_success();
    cluster.run_client(&["job", "retry", "payment-retry", "--parameters=3"]).assert_error("--repeat-writes");
}

/// In the backup of release 0.2.0, `fixes` has retried `monday`, and then the later job `tuesday`, which had written.
#[test]
fn separate_retry_of_format_version_2_counts_the_writes_of_a_later_job() {
    let cluster = restore_archive(include_bytes!("shared_retry_2.tar.zst"));
    cluster.run_client(&["job", "retry", "fixes", "--parameters=2"]).assert_error("ended early after writing");
    cluster.run_client(&["job", "retry", "fixes", "--parameters=2", "--repeat-writes"]).assert_success();
}

/// In the backup of release 0.2.0, `second` was interrupted while it launched the results of `first`.
#[test]
fn interrupted_job_of_format_version_2_keeps_the_job_of_its_inputs() {
    let cluster = restore_archive(include_bytes!("job_chains_2.tar.zst"));
    cluster.run_client(&["job", "delete", "--older-than=0s", "--yes"]).assert_success();
    cluster.run_client(&["job", "status", "unrelated"]).assert_error("deleted");
    cluster.run_client(&["run", "pay.py", "--job-id=second", "--inputs-from=first"]).assert_success();
    assert_eq!(cluster.run_client(&["get", "p", "chain"]).parse_json()["count"], PROGRAM_COUNT);
    cluster.run_client(&["job", "delete", "--older-than=0s", "--yes"]).assert_success();
    cluster.run_client(&["job", "status", "first"]).assert_error("deleted");
}

#[test]
fn job_of_format_version_2_that_waits_for_results_keeps_the_job_of_its_inputs() {
    let cluster = restore_archive(include_bytes!("job_chains_2.tar.zst"));
    // The last request of the launch of `second`.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&[cluster.cluster.nodes()[0].address.clone()], Default::default()).await.unwrap();
        let send_request = |request| {
            client.send_request(
                ShardId::METADATA,
                ShardRequest::Catalog(CatalogRequest::Submission { job_name: "second".to_owned(), request }),
            )
        };
        let response = send_request(SubmissionRequest::List { is_closed: false, start_after: None }).await;
        let Ok(Response::Catalog(CatalogResponse::Submissions(submissions))) = response else { panic!("{response:?}") };
        send_request(SubmissionRequest::Close { key: submissions[0].key, launched_count: None }).await.unwrap();
    });
    let deletion = cluster.run_client(&["job", "delete", "--older-than=0s", "--dry-run", "--json"]).assert_success();
    let job_ids = deletion.parse_json()["deleted"].as_array().unwrap().clone();
    assert!(job_ids.contains(&"unrelated".into()) && !job_ids.contains(&"first".into()), "{job_ids:?}");
}

fn check_repeated_commands(run_client: impl Fn(&str) -> Finished) {
    let count_jobs = || run_client("job list").assert_success().parse_json()["jobs"].as_array().unwrap().len();
    assert_eq!(count_jobs(), 7);
    let list = run_client("job list --prefix named").assert_success().parse_json();
    assert_eq!(list["jobs"][0]["outcome"], "interrupted");
    run_client("job source named").assert_error("is not stored");
    assert_eq!(run_client("job results named").code, Some(1));
    run_client("run count.py --inputs named.jsonl").assert_error("--job-id named");
    run_client("run count.py --inputs cancelled.jsonl").assert_error("was cancelled");
    run_client("run edited.py --inputs unnamed.jsonl").assert_error("other code");
    run_client("run edited.py --inputs named.jsonl --job-id named").assert_error("already exists");
    let commands = [
        ("finished/", "--inputs finished.jsonl --job-id finished"),
        ("named/", "--inputs named.jsonl --job-id named"),
        ("unnamed/", "--inputs unnamed.jsonl"),
        ("migration/", "--partitions migration/ --job-id migration"),
        ("pass/", "--partitions pass/"),
        // This job has no launch.
        ("empty/", "--inputs empty.jsonl --job-id empty"),
    ];
    for (prefix, options) in commands {
        let results = run_client(&format!("run count.py {options}")).assert_success().parse_json_lines();
        let records = run_client(&format!("export --partitions {prefix}")).assert_success().parse_json_lines();
        let counts: Vec<_> = records.iter().filter_map(|record| record["value"]["count"].as_u64()).collect();
        assert_eq!((results.len(), counts), (PROGRAM_COUNT, vec![1; PROGRAM_COUNT]), "{options}");
    }
    assert_eq!(count_jobs(), 7);
    for command in ["changes finished", "undo finished", "undo named", "undo named --dry-run"] {
        run_client(&format!("job {command}")).assert_error("has no history");
    }
}

/// In `changed_semantics.tar.zst`, release 0.1.0 has finished one job of `program.py`, and the other waits for a record.
#[test]
fn program_in_flight_continues_under_the_rules_of_the_new_release() {
    let archive_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/changed_semantics.tar.zst");
    let cluster = RestoredCluster::start(&archive_path);
    cluster.sandbox.write_file("gate.jsonl", r#"{"partition": "gate", "key": "open", "value": true}"#);
    cluster.run_client("import gate.jsonl").assert_success();
    let actual = cluster.run_client("job results in-flight").parse_json();
    let expected = cluster.run_client("run program.py --input null --job-id upgraded").parse_json();
    for pointer in ["/status", "/value", "/error/type", "/hop_count"] {
        assert_eq!(actual.pointer(pointer), expected.pointer(pointer), "{pointer}");
    }
    assert_eq!(actual["hop_count"], 3);
}

/// In `indirect_etags_3.tar.zst`, commit 027f131 has suspended two programs of `program.py` with every kind of indirect
/// ETag. The list of the job `large` is also collapsed. The expected values are those that this commit returns.
#[test]
fn programs_with_indirect_etags_continue_and_keep_their_direct_ones() {
    let archive_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/indirect_etags_3.tar.zst");
    let cluster = RestoredCluster::start(&archive_path);
    cluster.sandbox.write_file("gate.jsonl", r#"{"partition": "gate", "key": "open", "value": true}"#);
    cluster.run_client("import gate.jsonl").assert_success();
    for (job_id, row_count) in [("small", 3), ("large", 300_001)] {
        let values = serde_json::json!([
            row_count, [{"w": 1}, 1], [0, 1, 2, 3], [1, 2, 3], {"a": 1, "b": 2, "c": 3}, {"count": 1225, "c": 3},
            {"count": 9, "c": 3}, {"b": 2}, [1, 2, 0, 1, 2], [9, 1, 2, 3], [["a", 1], ["b", 2]]
        ]);
        let result = cluster.run_client(&format!("job results {job_id}")).assert_success().parse_json();
        assert_eq!(result["value"], serde_json::json!([values, [false, false], true, true]), "{job_id}");
    }
}

#[test]
fn detached_job_of_format_version_3_refuses_other_ids_until_it_has_finished() {
    let archive_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/indirect_etags_3.tar.zst");
    let cluster = RestoredCluster::start(&archive_path);
    cluster.sandbox.write_file("rows.csv", "id,count\nconverted,1\n");
    let run_rows = || cluster.run_client("run program.py --inputs rows.csv --detach");
    run_rows().assert_error("An earlier release created it");
    cluster.sandbox.write_file("gate.jsonl", r#"{"partition": "gate", "key": "open", "value": true}"#);
    cluster.run_client("import gate.jsonl").assert_success();
    for job_id in ["small", "large"] {
        cluster.run_client(&format!("job results {job_id}")).assert_success();
    }
    run_rows().assert_success();
}

/// A node of version 4 may parse any split, and gives an empty column no type from another file.
#[test]
fn import_of_a_url_has_the_csv_conversion_of_the_active_version() {
    let cluster = RestoredCluster::start(&crate::get_fixture_path(4));
    let directory = cluster.sandbox.get_path("lake");
    std::fs::create_dir(&directory).unwrap();
    cluster.sandbox.write_file("lake/a.csv", "partition,key,n\nlake,a,5\n");
    cluster.sandbox.write_file("lake/b.csv", "partition,key,n\nlake,b,\n");
    let url = format!("file://{}", directory.display());
    cluster.run_client(&format!("location add csv-lake {url}")).assert_success();
    let import_empty_cell = || {
        cluster.run_client(&format!("import {url}")).assert_success();
        cluster.run_client("scan lake").assert_success().parse_json_lines()[1]["value"]["n"].clone()
    };
    assert_eq!(import_empty_cell(), json!(""));
    cluster.run_client("cluster upgrade").assert_success();
    assert_eq!(import_empty_cell(), json!(null));
}
