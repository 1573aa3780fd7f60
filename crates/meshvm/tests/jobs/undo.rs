//! `job changes` and `job undo`.

use std::collections::BTreeMap;

use meshvm_admin::{ClusterOptions, wait_until};
use serde_json::{Value, json};

use crate::repeats::{get_status, kill_client, run_command, spawn_command};
use crate::support::{TIMEOUT, TestCluster, wait_for_exit};

/// Its input is a list of stops. A stop is a list of `[operation, key, value]`, and a key's first letter is its partition.
const EDIT_SOURCE: &str = "
from meshvm import add, atomic, delete, hop, put

def main(stops):
    for stop in stops:
        hop(stop[0][1][0])
        for operation, key, value in stop:
            if operation == 'put':
                put(key, value)
            elif operation == 'add':
                add(key, 'n', value)
            elif operation == 'delete':
                delete(key)
            elif operation == 'spin':
                for _ in range(value):
                    pass
            elif operation == 'add_range':
                for index in range(value):
                    add(key + str(index), 'n', 1)
            else:
                raise ValueError(operation)
";

pub(crate) fn start_cluster(shard_count: u32) -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions { shard_count: Some(shard_count), ..ClusterOptions::new(3) });
    cluster.sandbox.write_file("plain.py", EDIT_SOURCE);
    cluster.sandbox.write_file("atomic.py", EDIT_SOURCE.replace("def main", "@atomic\ndef main"));
    cluster
}

pub(crate) fn import_records(cluster: &TestCluster, records: &Value) {
    let format_line =
        |(key, value): (&String, _)| json!({"partition": key[..1], "key": key, "value": value}).to_string();
    let lines: Vec<_> = records.as_object().unwrap().iter().map(format_line).collect();
    cluster.sandbox.write_file("records.jsonl", lines.join("\n"));
    run_command(cluster, "import records.jsonl").assert_success();
}

pub(crate) fn export_records(cluster: &TestCluster) -> Value {
    let rows = run_command(cluster, "export").assert_success().parse_json_lines();
    rows.iter().map(|row| (row["key"].as_str().unwrap(), row["value"].clone())).collect()
}

/// Runs the programs `p0`, `p1` and so on, and returns the exit status.
pub(crate) fn run_programs(cluster: &TestCluster, arguments: &str, inputs: &[Value]) -> Option<i32> {
    let lines = inputs.iter().enumerate().map(|(index, input)| json!({"id": format!("p{index}"), "input": input}));
    cluster.sandbox.write_file("inputs.jsonl", lines.map(|line| line.to_string()).collect::<Vec<_>>().join("\n"));
    run_command(cluster, &format!("run {arguments} --inputs inputs.jsonl")).code
}

/// Sorted by key, and in their printed order for each key.
pub(crate) fn list_changes(cluster: &TestCluster, job_id: &str) -> Vec<Value> {
    let mut changes = run_command(cluster, &format!("job changes {job_id}")).assert_success().parse_json_lines();
    changes.sort_by_key(|change| change["key"].to_string());
    changes
}

/// Returns the number of reverted records, and the keys of the conflicts.
pub(crate) fn undo_job(cluster: &TestCluster, arguments: &str) -> (u64, String) {
    let finished = run_command(cluster, &format!("job undo {arguments} --json"));
    let mut keys = Vec::new();
    for line in finished.parse_json_lines() {
        let key = line["key"].as_str().unwrap();
        assert_eq!(line, json!({"partition": key[..1], "key": key, "status": "conflict"}));
        keys.push(key.to_owned());
    }
    keys.sort();
    assert_eq!(finished.code, Some((!keys.is_empty()).into()), "{}", finished.stderr);
    (serde_json::from_str::<Value>(&finished.stderr).unwrap()["reverted_count"].as_u64().unwrap(), keys.join(" "))
}

#[test]
fn changes_are_listed_and_undone_wherever_their_stops_ran() {
    let cluster = start_cluster(4);
    let original = json!({"a1": {"n": 1, "note": "text"}, "a2": null, "b1": [1], "b2": 2, "c1": {"n": 5}});
    for (job_id, arguments, spin_count) in [
        ("plain", "plain.py", 0),
        ("delegated", "plain.py --placement fetch", 0),
        ("long", "plain.py", 2_000_000),
        ("atomic", "atomic.py", 0),
        ("long-atomic", "atomic.py", 2_000_000),
    ] {
        import_records(&cluster, &original);
        let stops = json!([
            [["add", "a1", 2], ["put", "a2", 1], ["put", "a2", 2], ["spin", "", spin_count], ["add", "a3", 1]],
            [["delete", "b1", 0], ["put", "b2", 2], ["delete", "b3", 0]],
            [["add", "c1", 10], ["spin", "", spin_count], ["add", "c1", 20]],
        ]);
        assert_eq!(run_programs(&cluster, &format!("{arguments} --job-id {job_id}"), &[stops]), Some(0));
        let later_stops = json!([[["add", "c1", 100], ["spin", "", spin_count]]]);
        assert_eq!(run_programs(&cluster, &format!("{arguments} --job-id after-{job_id}"), &[later_stops]), Some(0));
        let expected = [
            json!({"id": "p0", "partition": "a", "key": "a1", "before": original["a1"], "after": {"n": 3, "note": "text"}}),
            json!({"id": "p0", "partition": "a", "key": "a2", "before": null, "after": 2}),
            json!({"id": "p0", "partition": "a", "key": "a3", "after": {"n": 1}}),
            json!({"id": "p0", "partition": "b", "key": "b1", "before": [1]}),
            json!({"id": "p0", "partition": "c", "key": "c1", "before": {"n": 5}, "after": {"n": 35}}),
        ];
        assert_eq!(list_changes(&cluster, job_id), expected, "{job_id}");

        let changed = export_records(&cluster);
        assert_eq!(undo_job(&cluster, &format!("{job_id} --dry-run")), (5, String::new()));
        assert_eq!((export_records(&cluster), &get_status(&cluster, job_id)["history"]), (changed, &json!("recorded")));
        let mut reverted = original.clone();
        reverted["c1"]["n"] = 105.into();
        for _ in 0..2 {
            assert_eq!(undo_job(&cluster, &format!("{job_id} --yes")), (5, String::new()));
            assert_eq!(export_records(&cluster), reverted, "{job_id}");
        }
        assert_eq!(get_status(&cluster, job_id)["history"], "undone");
        assert_eq!(list_changes(&cluster, job_id), expected);
    }
    run_command(&cluster, "run plain.py --job-id plain --inputs inputs.jsonl").assert_error("has closed the job");
    run_command(&cluster, "call plain --id new --input []").assert_error("has closed the job");
}

#[test]
fn any_later_write_is_a_conflict_unless_all_writers_only_added() {
    let cluster = start_cluster(2);
    import_records(&cluster, &json!({"overflow": {"n": 0}}));
    let build_stops =
        |writes: Value| [writes.as_array().unwrap().iter().map(|write| json!([write])).collect::<Value>()];
    let first_writes = json!([
        ["put", "equal", 1], ["put", "imported", 1], ["put", "put-add", {"n": 1}], ["add", "add-put", 1],
        ["add", "overflow", -5], ["put", "deleted", 1], ["add", "sum", 1], ["put", "untouched", 1],
        ["put", "interleaved", 1],
    ]);
    let [first_stops] = build_stops(first_writes);
    run_programs(&cluster, "plain.py --job-id first", std::slice::from_ref(&first_stops));
    assert_eq!(undo_job(&cluster, "first --dry-run"), (9, String::new()));

    let later_writes = json!([
        ["put", "equal", 1], ["add", "put-add", 1], ["put", "add-put", {"n": 2}], ["add", "overflow", i64::MAX],
        ["add", "overflow", 5], ["delete", "deleted", 0], ["add", "sum", 10], ["put", "interleaved", 1],
    ]);
    assert_eq!(run_programs(&cluster, "plain.py --job-id later", &build_stops(later_writes)), Some(0));
    run_programs(&cluster, "plain.py --job-id first", &[first_stops, json!([[["put", "interleaved", 2]]])]);
    import_records(&cluster, &json!({"imported": 1}));
    run_command(&cluster, "job delete later").assert_success();
    cluster.cluster.kill().unwrap();
    cluster.cluster.start(TIMEOUT).unwrap();

    let mut expected = export_records(&cluster);
    expected["sum"]["n"] = 10.into();
    expected.as_object_mut().unwrap().remove("untouched");
    assert_eq!(undo_job(&cluster, "first"), (2, "add-put deleted equal imported interleaved overflow put-add".into()));
    assert_eq!(export_records(&cluster), expected);
}

#[test]
fn undo_covers_retries_and_refuses_an_unfinished_job() {
    let cluster = start_cluster(2);
    let stops = json!([[["add", "a", 1]], [["put", "b", 1], ["fail", "", 0]], [["put", "c", 1]]]);
    assert_eq!(run_programs(&cluster, "plain.py --job-id failed", &[stops]), Some(1));
    undo_job(&cluster, "failed --dry-run");
    cluster.sandbox.write_file("corrected.py", EDIT_SOURCE.replace("raise ValueError(operation)", "pass"));
    run_command(&cluster, "job retry failed corrected.py --repeat-writes").assert_success();
    let retry_id = get_status(&cluster, "failed")["retries"][0].as_str().unwrap().to_owned();
    run_command(&cluster, &format!("job undo {retry_id}")).assert_error("is a retry of job");
    let values: Value = list_changes(&cluster, "failed").iter().map(|change| change["after"].clone()).collect();
    assert_eq!(values, json!([{"n": 1}, {"n": 2}, 1, 1]));
    assert_eq!((undo_job(&cluster, "failed"), export_records(&cluster)), ((3, String::new()), json!({})));

    let stops = json!([[["put", "a", 1]], [["spin", "b", 1u64 << 40]]]);
    run_programs(&cluster, "plain.py --job-id endless --gas 1000000000000000 --detach", &[stops]);
    wait_until("the first stop is listed", TIMEOUT, || Ok(list_changes(&cluster, "endless").len() == 1)).unwrap();
    run_command(&cluster, "job undo endless").assert_error("1 unfinished");
    run_command(&cluster, "job cancel endless").assert_success();
    run_command(&cluster, "job results endless");
    assert_eq!((undo_job(&cluster, "endless"), export_records(&cluster)), ((1, String::new()), json!({})));
}

#[test]
fn interrupted_and_concurrent_undos_subtract_once() {
    let cluster = start_cluster(2);
    let inputs = ["a", "b", "c", "d"].map(|prefix| json!([[["add_range", prefix, 10_000]]]));
    for job_id in ["first", "second"] {
        assert_eq!(run_programs(&cluster, &format!("plain.py --job-id {job_id}"), &inputs), Some(0));
    }
    let client = spawn_command(&cluster, "job undo first");
    wait_until("the undo has begun", TIMEOUT, || Ok(get_status(&cluster, "first")["history"] != "recorded")).unwrap();
    kill_client(client);
    let clients = [(); 2].map(|()| spawn_command(&cluster, "job undo first"));
    cluster.cluster.nodes()[0].kill().unwrap();
    for client in clients {
        wait_for_exit(client).assert_success();
    }
    let records = export_records(&cluster);
    assert_eq!(records.as_object().unwrap().values().filter(|value| value["n"] == 1).count(), 40_000);
    assert_eq!(list_changes(&cluster, "second").len(), 40_000);
}

#[test]
fn stop_that_deletes_more_than_the_limit_makes_the_undo_refuse_everything() {
    let cluster = start_cluster(2);
    let keys = || (0..6).map(|index| format!("a{index}"));
    import_records(&cluster, &keys().map(|key| (key, "x".repeat(3 << 20))).collect());
    let deletions: Vec<_> = keys().map(|key| json!(["delete", key, 0])).collect();
    let original = export_records(&cluster);
    run_programs(&cluster, "plain.py --job-id below", &[json!([deletions[..5]])]);
    assert_eq!(undo_job(&cluster, "below"), (5, String::new()));
    assert!(export_records(&cluster) == original);

    run_programs(&cluster, "plain.py --job-id above", &[json!([[["put", "b", 1]], deletions])]);
    run_command(&cluster, "job undo above").assert_error("lacks the old value of key \"a5\"");
    run_command(&cluster, "job changes above").assert_error("lacks 1 writes");
    assert_eq!(export_records(&cluster), json!({"b": 1}));
}

#[test]
fn history_of_running_jobs_survives_two_restores_with_other_shard_counts() {
    let mut cluster = start_cluster(3);
    let keys = || ('a'..='l').map(String::from);
    let mut original: Value = keys().map(|key| (key, json!({"n": 0}))).collect();
    import_records(&cluster, &original);
    run_programs(&cluster, "plain.py --job-id finished", &[json!([[["put", "x", 1]], [["put", "y", 1]]])]);
    import_records(&cluster, &json!({"x": 1}));
    let finished_changes = list_changes(&cluster, "finished");
    let stops: Value = keys().map(|key| json!([["add", key, 1], ["spin", "", 2000]])).collect();
    for (generation, shard_count) in [5, 2].into_iter().enumerate() {
        for kind in ["plain", "atomic"] {
            let arguments = format!("{kind}.py --job-id {kind}{generation} --detach");
            assert_eq!(run_programs(&cluster, &arguments, &vec![stops.clone(); 500]), Some(0));
        }
        let backup_path = cluster.sandbox.get_path("backup");
        run_command(&cluster, &format!("backup {}", backup_path.display())).assert_success();
        let destination = start_cluster(shard_count);
        run_command(&destination, &format!("restore {}", backup_path.display())).assert_success();
        cluster = destination;
    }
    let job_ids = ["plain0", "atomic1", "atomic0", "plain1"];
    let mut change_counts = BTreeMap::<_, u64>::new();
    for job_id in job_ids {
        run_command(&cluster, &format!("job results {job_id}"));
        for change in list_changes(&cluster, job_id) {
            *change_counts.entry(change["key"].as_str().unwrap().to_owned()).or_default() += 1;
        }
    }
    let records = export_records(&cluster);
    keys().for_each(|key| assert_eq!(records[&key]["n"], change_counts[&key], "{key}"));
    job_ids.into_iter().for_each(|job_id| assert_eq!(undo_job(&cluster, job_id).1, ""));
    assert_eq!(list_changes(&cluster, "finished"), finished_changes);
    assert_eq!(undo_job(&cluster, "finished"), (1, "x".into()));
    original["x"] = 1.into();
    assert_eq!(export_records(&cluster), original);
}
