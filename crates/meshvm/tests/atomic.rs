//! `@atomic` programs against a real cluster.

mod support;

use std::path::Path;

use meshvm_admin::{ClusterOptions, wait_until};
use serde_json::{Value, json};
use support::{Finished, TIMEOUT, TestCluster, wait_for_exit};

/// Writes at `partition_count` partitions, reads its own writes back, and then ends as `request['ending']` says.
const WRITER_SOURCE: &str = "
from meshvm import add, atomic, delete, get, hop, put, scan

@atomic
def main(request):
    for index in range(request['partition_count']):
        hop('p' + str(index))
        put('a', index)
        put('b', index)
        add('c', 'count', 2)
    hop('p0')
    delete('b')
    add('c', 'count', 3)
    assert get('a') == 0 and scan() == [('a', 0), ('c', {'count': 5})]
    while request['ending'] == 'spin':
        pass
    while request['ending'] == 'hop':
        hop('elsewhere')
    while request['ending'] == 'grow':
        hop('elsewhere')
        put('large', 'x' * 3_000_000)
    if request['ending'] == 'raise':
        raise ValueError('planned')
";

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    cluster.sandbox.write_file("writer.py", WRITER_SOURCE);
    for file_name in ["audit.py", "records.jsonl", "transfer.py", "transfers.jsonl"] {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/bank").join(file_name);
        cluster.sandbox.write_file(file_name, std::fs::read(path).unwrap());
    }
    cluster
}

fn run_command(cluster: &TestCluster, arguments: &str) -> Finished {
    cluster.run_client(&arguments.split_whitespace().collect::<Vec<_>>())
}

fn run_writer(cluster: &TestCluster, ending: &str, options: &str) -> Finished {
    run_command(
        cluster,
        &format!("run writer.py {options} --input {}", json!({"partition_count": 40, "ending": ending})),
    )
}

fn export_records(cluster: &TestCluster) -> Vec<Value> {
    run_command(cluster, "export").assert_success().parse_json_lines()
}

fn write_inputs(cluster: &TestCluster, file_name: &str, inputs: impl Iterator<Item = Value>) {
    let lines =
        inputs.enumerate().map(|(index, input)| format!("{}\n", json!({"id": index.to_string(), "input": input})));
    cluster.sandbox.write_file(file_name, lines.collect::<String>());
}

#[test]
fn program_that_does_not_complete_leaves_no_trace() {
    let cluster = start_cluster();
    let cases = [
        ("raise", "", "ValueError"),
        ("spin", "--gas 1000000", "GasExhausted"),
        ("hop", "--max-hops 50", "HopsExhausted"),
        ("grow", "", "TransactionTooLarge"),
    ];
    for (ending, options, error_type) in cases {
        let finished = run_writer(&cluster, ending, options);
        assert!(finished.code == Some(1) && finished.stderr.contains("1 aborted without writing"), "{finished:?}");
        let result = finished.parse_json();
        assert_eq!(
            json!([result["error"]["type"], result["aborted"], result["attempt_count"]]),
            json!([error_type, true, 1])
        );
        assert_eq!(export_records(&cluster), [] as [Value; 0]);
    }
    let result = run_writer(&cluster, "return", "").assert_success().parse_json();
    assert_eq!((&result["aborted"], &result["total_gas_used"]), (&json!(false), &result["gas_used"]));
    assert_eq!(export_records(&cluster).len(), 40 * 3 - 1);
}

#[test]
fn status_shows_who_waits_for_whom_and_cancel_rolls_back() {
    let cluster = start_cluster();
    cluster.sandbox.write_file("reader.py", "from meshvm import get, hop\ndef main(_):\n hop('p39')\n return get('a')");
    run_writer(&cluster, "hop", "--job-id holder --detach --max-hops 4000000000 --gas 1000000000000").assert_success();
    // A reader that arrives before the lock finishes, so each try launches another one.
    let mut reader_count = 0;
    let get_status = |job_id: &str| run_command(&cluster, &format!("job status {job_id} --json")).parse_json();
    wait_until("a reader waits", TIMEOUT, || {
        reader_count += 1;
        run_command(&cluster, &format!("run reader.py --job-id reader --detach --id {reader_count} --input 0"));
        Ok(get_status("reader")["lock_waits"] != json!([]))
    })
    .unwrap();
    let report = run_command(&cluster, "job status reader").stdout;
    assert!(report.contains(r#"for key "a" of partition "p39", locked by job holder"#), "{report}");

    // Reads by clients do not wait for a program that has not committed.
    assert_eq!(run_command(&cluster, "scan p39").assert_success().stdout, "");
    assert_eq!(export_records(&cluster), [] as [Value; 0]);

    run_command(&cluster, "job cancel holder").assert_success();
    let result = run_command(&cluster, "job results holder").parse_json();
    assert_eq!((&result["status"], &result["aborted"]), (&json!("cancelled"), &json!(true)));
    let reads = run_command(&cluster, "job results reader").assert_success().parse_json_lines();
    assert!(reads.len() == reader_count && reads.iter().all(|read| read["value"].is_null()), "{reads:?}");
    assert_eq!(export_records(&cluster), [] as [Value; 0]);
}

#[test]
fn size_of_an_attempt_does_not_depend_on_the_ints_that_it_adds_to() {
    let cluster = start_cluster();
    let source = "from meshvm import add, atomic, hop\n@atomic\ndef main(key):\n for _ in range(120):\n  hop('p')\n  \
                  add(key, '00000', 1)";
    cluster.sandbox.write_file("adder.py", source);
    // The records have 70 KB, 150 KB and 70 KB. An `add` to the last could overflow, so it takes the exclusive lock.
    for (key, count, first_count) in [("narrow", 0, 0), ("wide", 1_i64 << 40, 1_i64 << 40), ("exclusive", 0, i64::MIN)]
    {
        let counts = std::iter::once(first_count).chain(std::iter::repeat(count));
        let value: serde_json::Map<_, _> =
            (0..10_000).zip(counts).map(|(index, count)| (format!("{index:05}"), json!(count))).collect();
        cluster.sandbox.write_file("counter.jsonl", json!({"partition": "p", "key": key, "value": value}).to_string());
        run_command(&cluster, "import counter.jsonl").assert_success();
        write_inputs(&cluster, "adds.jsonl", [json!(key)].into_iter());
        let result = run_command(&cluster, "run adder.py --inputs adds.jsonl --new-job").parse_json();
        assert_eq!(result["error"]["type"], "TransactionTooLarge", "{key}");
    }
}

#[test]
fn adds_share_a_lock_unless_they_could_overflow() {
    let cluster = start_cluster();
    let source = "from meshvm import add, atomic, hop\n@atomic\ndef main(is_endless):\n hop('p')\n add('k', 'n', 1)\n \
                  while is_endless: hop('q')";
    cluster.sandbox.write_file("adder.py", source);
    cluster
        .sandbox
        .write_file("counter.jsonl", json!({"partition": "p", "key": "k", "value": {"n": i64::MAX - 11}}).to_string());
    run_command(&cluster, "import counter.jsonl").assert_success();
    run_command(
        &cluster,
        "run adder.py --input true --job-id holder --detach --max-hops 4000000000 --gas 1000000000000",
    );
    cluster.wait_for_health("the holder has its lock", |health| {
        health.nodes.iter().any(|node| node.gauges.get("stored_footprints") > Some(&0))
    });
    write_inputs(&cluster, "adds.jsonl", (0..10).map(|_| json!(false)));
    run_command(&cluster, "run adder.py --inputs adds.jsonl --new-job").assert_success();

    // Whether the next add overflows depends on the holder's outcome.
    run_command(&cluster, "run adder.py --inputs adds.jsonl --job-id late --detach").assert_success();
    let is_waiting = || Ok(run_command(&cluster, "job status late --json").parse_json()["lock_waits"] != json!([]));
    wait_until("an add waits", TIMEOUT, is_waiting).unwrap();
    run_command(&cluster, "job cancel holder").assert_success();
    let results = run_command(&cluster, "job results late").parse_json_lines();
    assert_eq!(results.iter().filter(|result| result["error"]["type"] == "OverflowError").count(), 9);
    assert_eq!(export_records(&cluster)[0]["value"]["n"], i64::MAX);
}

#[test]
fn example_conserves_the_total_under_contention() {
    let cluster = start_cluster();
    run_command(&cluster, "import records.jsonl").assert_success();
    let finished = run_command(&cluster, "run transfer.py --inputs transfers.jsonl");
    assert!(finished.stderr.contains("2 completed, 2 failed; 2 aborted without writing"), "{finished:?}");

    let accounts = ["ada", "grace", "linus"];
    let create_transfer = |index: usize| json!({"source": accounts[index % 3], "destination": accounts[index / 3 % 3], "cents": 100 * (index % 7)});
    write_inputs(&cluster, "many.jsonl", (0..300).map(create_transfer));
    write_inputs(&cluster, "audits.jsonl", (0..30).map(|_| json!(accounts)));
    let mut completed_count = 2;
    for options in [&[][..], &["--max-attempts", "1"]] {
        let transfers = cluster.spawn_client(&[&["run", "transfer.py", "--inputs", "many.jsonl"], options].concat());
        let audits = run_command(&cluster, "run audit.py --inputs audits.jsonl --rate 100").assert_success();
        assert_eq!(audits.parse_json_lines().iter().filter(|audit| audit["value"] == 15_000).count(), 30);
        let results = wait_for_exit(transfers).parse_json_lines();
        let count_status = |status: &str| results.iter().filter(|result| result["status"] == status).count();
        assert_eq!(count_status("completed") + count_status("failed") + count_status("conflict"), 300);
        assert_eq!(count_status("conflict") > 0, !options.is_empty());
        completed_count += count_status("completed");
    }
    let statistics = export_records(&cluster).into_iter().find(|record| record["partition"] == "bank").unwrap();
    assert_eq!(statistics["value"]["transfer_count"], completed_count);
}
