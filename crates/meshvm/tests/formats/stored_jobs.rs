//! Repeats the commands whose jobs are in `stored_jobs.tar.zst`. Release 0.1.0 wrote that archive, which also has the
//! files of the commands. Each job has 40 programs that add 1 to a record, and all but the finished ones were killed
//! while they launched.

use std::path::Path;

use crate::RestoredCluster;

const PROGRAM_COUNT: usize = 40;

#[test]
fn jobs_of_format_version_1_are_resumed_by_their_commands() {
    let cluster =
        RestoredCluster::start(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/stored_jobs.tar.zst"));
    let count_jobs = || cluster.run_client("job list").assert_success().parse_json()["jobs"].as_array().unwrap().len();
    assert_eq!(count_jobs(), 7);
    assert_eq!(cluster.run_client("job results named").code, Some(1));
    cluster.run_client("run count.py --inputs named.jsonl").assert_error("--job-id named");
    cluster.run_client("run count.py --inputs cancelled.jsonl").assert_error("was cancelled");
    cluster.run_client("run edited.py --inputs unnamed.jsonl").assert_error("other code");
    cluster.run_client("run edited.py --inputs named.jsonl --job-id named").assert_error("already exists");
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
        let results = cluster.run_client(&format!("run count.py {options}")).assert_success().parse_json_lines();
        let records = cluster.run_client(&format!("export --partitions {prefix}")).assert_success().parse_json_lines();
        let counts: Vec<_> = records.iter().filter_map(|record| record["value"]["count"].as_u64()).collect();
        assert_eq!((results.len(), counts), (PROGRAM_COUNT, vec![1; PROGRAM_COUNT]), "{options}");
    }
    assert_eq!(count_jobs(), 7);
}
