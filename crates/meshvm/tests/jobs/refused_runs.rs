//! A run that is refused launches nothing, and leaves its job and a running launch as they were.

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, DefinitionArguments, RunOptions};
use meshvm_protocol::JobSource;
use serde_json::{Value, json};

use crate::support::{Finished, TIMEOUT, TestCluster};

const SOURCE: &str = "def main(request):\n    return request\n";
/// At one launch per second, the nodes launch few of them during a test.
const ROW_COUNT: usize = 5000;

fn run_command(cluster: &TestCluster, command: &str) -> Finished {
    cluster.run_client(&Vec::from_iter(command.split_whitespace()))
}

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions { shard_count: Some(2), ..ClusterOptions::new(3) });
    cluster.sandbox.write_file("echo.py", SOURCE);
    for name in ["first", "second"] {
        std::fs::create_dir(cluster.sandbox.get_path(name)).unwrap();
        let command = format!("location add {name} file://{}", cluster.sandbox.get_path(name).display());
        run_command(&cluster, &command).assert_success();
    }
    cluster
}

/// Writes rows with the input 0, or 1 for `changed_index`. Returns the URL of the file.
fn write_rows(
    cluster: &TestCluster,
    path: &str,
    indexes: std::ops::Range<usize>,
    changed_index: Option<usize>,
) -> String {
    let create_row = |index| json!({"id": format!("p/{index:04}"), "input": u8::from(Some(index) == changed_index)});
    cluster.sandbox.write_file(path, String::from_iter(indexes.map(|index| format!("{}\n", create_row(index)))));
    format!("file://{}", cluster.sandbox.get_path(path).display())
}

fn get_job(cluster: &TestCluster) -> Value {
    run_command(cluster, "job list --json").parse_json()["jobs"][0].clone()
}

/// Returns the id and the state of each launch operation.
fn list_launch_operations(cluster: &TestCluster) -> Vec<(Value, Value)> {
    let list = run_command(cluster, "operation list --json").parse_json();
    let launches = list["operations"].as_array().unwrap().iter().filter(|operation| operation["kind"] == "launch");
    launches.map(|operation| (operation["operation_id"].clone(), operation["state"].clone())).collect()
}

/// Returns once the nodes have launched the first row, and the client is killed.
fn start_slow_launch(cluster: &TestCluster, url: &str, options: &str) {
    let command = format!("run echo.py --inputs {url} --rate 1 {options}");
    let mut client = cluster.spawn_client(&Vec::from_iter(command.split_whitespace()));
    let has_first_row = || {
        let job = get_job(cluster);
        let trace = |job_id| run_command(cluster, &format!("program trace {job_id} p/0000")).code == Some(0);
        Ok(job["id"].as_str().is_some_and(trace))
    };
    wait_until("the first row is launched", TIMEOUT, has_first_row).unwrap();
    client.kill().unwrap();
    client.wait().unwrap();
}

#[test]
fn other_inputs_neither_follow_nor_replace_a_running_launch() {
    for options in ["", "--job-id job"] {
        let cluster = start_cluster();
        start_slow_launch(&cluster, &write_rows(&cluster, "first/rows.jsonl", 0..ROW_COUNT, None), options);
        let expected = list_launch_operations(&cluster);
        // The changed row is not launched yet.
        let [same_url, other_url] = ["first/rows.jsonl", "second/rows.jsonl"]
            .map(|path| write_rows(&cluster, path, 0..ROW_COUNT, Some(ROW_COUNT - 1)));
        for inputs in [&same_url, &other_url, "first/rows.jsonl"] {
            run_command(&cluster, &format!("run echo.py --inputs {inputs} --rate 1 {options}"))
                .assert_error("with other inputs for the same ids");
            assert_eq!(list_launch_operations(&cluster), expected);
        }

        run_command(&cluster, &format!("operation cancel {}", expected[0].0.as_str().unwrap())).assert_success();
        let url = write_rows(&cluster, "second/launched.jsonl", 0..ROW_COUNT, Some(0));
        run_command(&cluster, &format!("run echo.py --inputs {url} {options}")).assert_error("another input");
        assert_eq!(list_launch_operations(&cluster).len(), 1);

        let results = run_command(&cluster, &format!("run echo.py --inputs {other_url} {options}")).assert_success();
        let results = results.parse_json_lines();
        assert_eq!((results.len(), results.iter().filter(|result| result["value"] == 1).count()), (ROW_COUNT, 1));
    }
}

#[test]
fn run_with_another_input_for_one_id_adds_no_program() {
    let cluster = start_cluster();
    write_rows(&cluster, "first/rows.jsonl", 0..1, None);
    run_command(&cluster, "run echo.py --inputs first/rows.jsonl --job-id job").assert_success();
    let url = write_rows(&cluster, "first/rows.jsonl", 0..50, Some(0));
    let records =
        (0..50).map(|index| format!("{}\n", json!({"partition": format!("p/{index:04}"), "key": "k", "value": 0})));
    cluster.sandbox.write_file("records.jsonl", String::from_iter(records));
    run_command(&cluster, "import records.jsonl").assert_success();
    for inputs in ["--inputs first/rows.jsonl", &format!("--inputs {url}"), "--partitions p/"] {
        run_command(&cluster, &format!("run echo.py {inputs} --job-id job")).assert_error("with another input");
        assert_eq!(run_command(&cluster, "job results job").assert_success().parse_json_lines().len(), 1, "{inputs}");
    }
}

#[test]
fn repeat_whose_operation_is_refused_leaves_the_running_one() {
    let (cluster, runtime) = (start_cluster(), tokio::runtime::Runtime::new().unwrap());
    let [first_url, second_url] =
        ["first/rows.jsonl", "second/rows.jsonl"].map(|path| write_rows(&cluster, path, 0..ROW_COUNT, None));
    start_slow_launch(&cluster, &first_url, "--job-id job");
    let expected = list_launch_operations(&cluster);
    let error = runtime.block_on(async {
        let client = Client::connect(&[cluster.cluster.nodes()[0].address.clone()], Default::default()).await.unwrap();
        let inputs = client.check_url_inputs(second_url.parse().unwrap(), Default::default()).await.unwrap();
        run_command(&cluster, "location remove second").assert_success();
        let source = JobSource { source: SOURCE.to_owned(), ..Default::default() };
        let (definition, source) = DefinitionArguments::default().compile_job(source, None).await.unwrap();
        let options = RunOptions { job_id: Some("job".to_owned()), source: Some(source), ..Default::default() };
        client.start_run(definition, inputs, options).await.err().unwrap().to_string()
    });
    assert!(error.contains("location"), "{error}");
    assert_eq!(list_launch_operations(&cluster), expected);
    assert_eq!(get_job(&cluster)["outcome"], "running");
}

#[test]
fn unnamed_run_of_a_url_is_refused_only_if_it_shares_an_id() {
    let cluster = start_cluster();
    start_slow_launch(&cluster, &write_rows(&cluster, "first/rows.jsonl", 0..ROW_COUNT, None), "--job-id job");
    let run_rows = |indexes| {
        run_command(
            &cluster,
            &format!("run echo.py --inputs {}", write_rows(&cluster, "second/rows.jsonl", indexes, None)),
        )
    };
    // The first id is launched, and the last one is only recorded.
    for shared_index in [0, ROW_COUNT - 1] {
        run_rows(shared_index..shared_index + 1).assert_error("shares program ids");
    }
    assert_eq!(run_rows(ROW_COUNT..ROW_COUNT + 10).assert_success().parse_json_lines().len(), 10);
}

#[test]
fn job_with_the_csv_conversion_of_version_4_is_continued_by_the_same_files() {
    let cluster = start_cluster();
    let url = format!("file://{}", cluster.sandbox.get_path("first").display());
    cluster.sandbox.write_file("first/a.csv", "id,n\na,\nb,\n");
    cluster.sandbox.write_file("first/b.csv", "id,n\nc,5\n");
    for (index, inputs) in ["first".to_owned(), url].iter().enumerate() {
        cluster.sandbox.write_file("launched.csv", "id,n\na,\n");
        run_command(&cluster, &format!("run echo.py --inputs launched.csv --job-id old-{index}")).assert_success();
        for (job, expected_cell) in [("old", json!("")), ("new", Value::Null)] {
            let command = format!("run echo.py --inputs {inputs} --job-id {job}-{index}");
            let mut results = run_command(&cluster, &command).assert_success().parse_json_lines();
            results.sort_by_key(|result| result["value"]["id"].to_string());
            let cells = Vec::from_iter(results.iter().map(|result| result["value"]["n"].clone()));
            assert_eq!(cells, [expected_cell.clone(), expected_cell, json!(5)], "{command}");
        }
    }
}
