//! Repeats the commands whose jobs are in `stored_jobs.tar.zst`. Release 0.1.0 wrote that archive, which also has the
//! files of the commands. Each job has 40 programs that add 1 to a record, and all but the finished ones were killed
//! while they launched.

use std::path::Path;

use crate::RestoredCluster;
use crate::support::Finished;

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
