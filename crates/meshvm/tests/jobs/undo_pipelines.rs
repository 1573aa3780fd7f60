//! The undo of jobs that other jobs follow, what it leaves in the catalog, and the changes of a running job.

use meshvm_admin::wait_until;
use serde_json::{Value, json};

use crate::lifecycle::connect_client;
use crate::repeats::{get_status, kill_client, run_command, spawn_command};
use crate::support::{TIMEOUT, TestCluster, send_request};
use crate::undo::{export_records, import_records, list_changes, run_programs, start_cluster, undo_job};

fn get_outcome(cluster: &TestCluster, job_id: &str) -> Value {
    let list = run_command(cluster, "job list --json").assert_success().parse_json();
    list["jobs"].as_array().unwrap().iter().find(|job| job["id"] == job_id).unwrap()["outcome"].clone()
}

#[test]
fn pipeline_is_undone_in_reverse_order_also_after_retries_deletions_and_a_restore() {
    let cluster = start_cluster(2);
    import_records(&cluster, &json!({"a": 0, "b": 0, "c": 0, "d": {"n": 0}}));
    let mut states = Vec::new();
    for (job_id, program, stops) in [
        ("first", "plain.py", json!([[["put", "a", 1]], [["put", "b", 1]], [["delete", "c", 0]], [["add", "e", 1]]])),
        // `b` and `c` stay as they are.
        ("second", "atomic.py", json!([[["put", "a", 2]], [["put", "b", 1]], [["delete", "c", 0]], [["add", "e", 2]]])),
        ("third", "plain.py", json!([[["put", "a", 3]], [["put", "a", 4]], [["add", "e", 4], ["fail", "", 0]]])),
    ] {
        states.push(export_records(&cluster));
        run_programs(&cluster, &format!("{program} --job-id {job_id}"), &[stops]);
    }
    assert_eq!(run_command(&cluster, "job retry third --repeat-writes").code, Some(1));
    assert_eq!((undo_job(&cluster, "third"), export_records(&cluster)), ((2, String::new()), states[2].clone()));
    run_command(&cluster, "job delete third").assert_success();
    assert_eq!(undo_job(&cluster, "first --dry-run"), (1, "a b c".into()));
    assert_eq!((undo_job(&cluster, "second"), export_records(&cluster)), ((2, String::new()), states[1].clone()));

    let (backup_path, restored) = (cluster.sandbox.get_path("backup"), start_cluster(3));
    run_command(&cluster, &format!("backup {}", backup_path.display())).assert_success();
    run_command(&restored, &format!("restore {}", backup_path.display())).assert_success();
    for cluster in [cluster, restored] {
        assert_eq!((undo_job(&cluster, "first"), export_records(&cluster)), ((4, String::new()), states[0].clone()));
    }
}

#[test]
fn status_and_list_show_what_an_undo_has_reverted_and_its_results_are_no_inputs() {
    let cluster = start_cluster(2);
    for (job_id, value) in [("first", 1), ("second", 2)] {
        run_programs(&cluster, &format!("plain.py --job-id {job_id}"), &[json!([[["put", "a", value]]])]);
    }
    cluster.sandbox.write_file("echo.py", "def main(value):\n    return value");
    for (job_id, state, reverted_count) in
        [("first", "undo_conflict", 0), ("second", "undone", 1), ("first", "undone", 1)]
    {
        assert_eq!(undo_job(&cluster, job_id).0, reverted_count);
        let (status, conflict_count) = (get_status(&cluster, job_id), 1 - reverted_count);
        assert_eq!((&status["history"], get_outcome(&cluster, job_id)), (&json!(state), json!(state)));
        assert_eq!(status["undo"], json!({"reverted_count": reverted_count, "conflict_count": conflict_count}));
        let text = run_command(&cluster, &format!("job status {job_id}")).stdout;
        assert!(text.contains(&format!("reverted, {conflict_count} conflict")), "{text}");
        for options in ["", "--dry-run"] {
            run_command(&cluster, &format!("run echo.py --inputs-from {job_id} {options}"))
                .assert_error("cannot be inputs");
        }
    }
    let body = json!({"source": "def main(_): pass", "job_id": "next", "inputs_from": "first"}).to_string();
    assert_eq!(send_request(&cluster, 0, "POST /v1/jobs", &body).0, 410);
}

#[test]
fn run_is_refused_if_its_input_job_is_undone_after_the_results_were_read() {
    let cluster = start_cluster(1);
    run_programs(&cluster, "plain.py --job-id first", &[json!([[["put", "a", 1]]])]);
    let (runtime, client) = connect_client(&cluster);
    let inputs = runtime.block_on(client.read_result_inputs("first", false)).unwrap();
    undo_job(&cluster, "first");
    let options = meshvm_client::RunOptions { input_job: Some("first".to_owned()), ..Default::default() };
    let source = meshvm_protocol::JobSource { source: "def main(_): pass".to_owned(), ..Default::default() };
    let (definition, _) =
        runtime.block_on(meshvm_client::DefinitionArguments::default().compile_job(source, None)).unwrap();
    let run = runtime.block_on(client.start_run(definition, inputs, options));
    assert!(run.is_err_and(|error| error.to_string().contains("cannot be inputs")));
}

#[test]
fn separate_retry_must_be_undone_before_its_job() {
    let cluster = start_cluster(2);
    cluster.sandbox.write_file("repair.py", "from meshvm import hop, put\ndef main(_):\n hop('a')\n put('a', 2)");
    for job_id in ["kept", "deleted"] {
        run_programs(&cluster, &format!("plain.py --job-id {job_id}"), &[json!([[["put", "a", 1], ["fail", "", 0]]])]);
        run_command(&cluster, &format!("run repair.py --retry-failed {job_id} --repeat-writes")).assert_success();
        for options in ["", "--dry-run"] {
            run_command(&cluster, &format!("job undo {job_id} {options}")).assert_error(&format!("\"{job_id}-retry\""));
        }
        assert_eq!(get_status(&cluster, job_id)["history"], "recorded");
        if job_id == "kept" {
            assert_eq!(["kept-retry", "kept"].map(|job_id| undo_job(&cluster, job_id).0), [1, 1]);
            assert_eq!(export_records(&cluster), json!({}));
        }
    }
    for (job_id, expected) in [("kept", false), ("deleted", true)] {
        let stderr = run_command(&cluster, &format!("job delete {job_id}-retry")).assert_success().stderr;
        assert_eq!(
            stderr.contains(&format!("{job_id} cannot be undone once {job_id}-retry is deleted")),
            expected,
            "{stderr}"
        );
    }
    run_command(&cluster, "job undo deleted").assert_error("that job is deleted");
}

#[test]
fn deleted_separate_retry_without_writes_does_not_block_the_undo() {
    let cluster = start_cluster(2);
    cluster.sandbox.write_file("fail.py", "def main(_):\n raise ValueError");
    cluster.sandbox.write_file("repair.py", "from meshvm import hop, put\ndef main(_):\n hop('b')\n put('b', 2)");
    run_programs(&cluster, "plain.py --job-id job", &[json!([[["put", "a", 1], ["fail", "", 0]]])]);
    assert_eq!(run_command(&cluster, "run fail.py --retry-failed job --repeat-writes").code, Some(1));
    run_command(&cluster, "run repair.py --retry-failed job-retry --job-id repair --repeat-writes").assert_success();
    assert!(!run_command(&cluster, "job delete job-retry").assert_success().stderr.contains("cannot be undone"));
    run_command(&cluster, "job undo job").assert_error("\"repair\"");
    assert_eq!(["repair", "job"].map(|job_id| undo_job(&cluster, job_id).0), [1, 1]);
    assert_eq!(export_records(&cluster), json!({}));
}

#[test]
fn conflicts_of_a_separate_retry_count_for_its_job() {
    let cluster = start_cluster(2);
    let source = "from meshvm import hop, put\ndef main(_):\n for key in 'ab':\n  hop(key)\n  put(key, 2)";
    cluster.sandbox.write_file("repair.py", source);
    let stops = json!([[["put", "a", 1]], [["put", "c", 1], ["fail", "", 0]]]);
    run_programs(&cluster, "plain.py --job-id job", &[stops]);
    run_command(&cluster, "run repair.py --retry-failed job --repeat-writes").assert_success();
    run_programs(&cluster, "plain.py --job-id later", &[json!([[["put", "a", 3]], [["put", "b", 3]]])]);
    assert_eq!(undo_job(&cluster, "job-retry"), (0, "a b".into()));
    for arguments in ["job --dry-run", "job"] {
        assert_eq!(undo_job(&cluster, arguments), (1, "a b".into()));
    }
    assert_eq!(get_status(&cluster, "job")["undo"], json!({"reverted_count": 1, "conflict_count": 2}));
    undo_job(&cluster, "later");
    assert_eq!((undo_job(&cluster, "job"), export_records(&cluster)), ((2, String::new()), json!({})));
    assert_eq!(["job", "job-retry"].map(|job_id| get_outcome(&cluster, job_id)), ["undone"; 2]);
}

#[test]
fn results_of_an_interrupted_job_replace_no_earlier_file() {
    let cluster = start_cluster(1);
    let lines = (0..100).map(|id| json!({"id": id, "input": [[["add", "a", 1]]]}).to_string() + "\n");
    cluster.sandbox.write_file("inputs.jsonl", lines.collect::<String>());
    let client = spawn_command(&cluster, "run plain.py --job-id job --inputs inputs.jsonl --rate 1");
    wait_until("the job has written", TIMEOUT, || Ok(export_records(&cluster) != json!({}))).unwrap();
    kill_client(client);
    cluster.sandbox.write_file("results.jsonl", "earlier\n");
    assert_eq!(run_command(&cluster, "job results job --output results.jsonl").code, Some(1));
    let read_file = |name| std::fs::read_to_string(cluster.sandbox.get_path(name)).unwrap();
    assert_eq!(read_file("results.jsonl"), "earlier\n");
    assert!(read_file("partial-results.jsonl").contains("completed"));
}

#[test]
fn advice_for_missing_results_names_the_command_that_can_launch_them() {
    let cluster = start_cluster(2);
    run_programs(&cluster, "plain.py --job-id job", &vec![json!([[["add", "a", 1], ["fail", "", 0]]]); 100]);
    let client = spawn_command(&cluster, "job retry job --repeat-writes --rate 1");
    wait_until("the retry has written", TIMEOUT, || Ok(export_records(&cluster)["a"]["n"] != 100)).unwrap();
    kill_client(client);
    let get_advice = || run_command(&cluster, "job results job").stderr;
    assert!(get_advice().contains("resume its retry with `meshvm job retry job`"), "{}", get_advice());
    run_command(&cluster, "run plain.py --inputs-from job").assert_error("`meshvm job retry job`");
    undo_job(&cluster, "job");
    assert!(get_advice().contains("`meshvm job undo` has closed the job"), "{}", get_advice());
}

#[test]
fn concurrent_retries_with_one_number_both_succeed_and_run_each_program_once() {
    check_concurrent_retries(1.try_into().ok());
}

/// The first can be the delayed request of a killed client.
#[test]
fn concurrent_retries_without_a_number_both_succeed_and_run_each_program_once() {
    check_concurrent_retries(None);
}

fn check_concurrent_retries(number: Option<std::num::NonZeroUsize>) {
    let cluster = start_cluster(2);
    run_programs(&cluster, "atomic.py --job-id job", &vec![json!([[["add", "a", 1], ["fail", "", 0]]]); 5]);
    let source = "from meshvm import add, hop\ndef main(_):\n hop('a')\n add('a', 'n', 1)".to_owned();
    let request = meshvm_client::JobRetry {
        job_id: "job".to_owned(),
        source: Some(meshvm_protocol::JobSource { source, ..Default::default() }),
        number,
        ..Default::default()
    };
    let (runtime, client) = connect_client(&cluster);
    for plan in [(); 2].map(|()| runtime.block_on(client.plan_retry(&request)).unwrap().unwrap()) {
        let run = runtime.block_on(client.start_run(plan.definition, plan.inputs, plan.options)).unwrap();
        assert!(runtime.block_on(run.finish()).unwrap().is_success());
    }
    assert_eq!(export_records(&cluster), json!({"a": {"n": 5}}));
}

#[test]
fn changes_of_a_running_job_are_a_prefix_for_each_record() {
    let cluster = start_cluster(2);
    let source = "from meshvm import add, hop\ndef main(count):\n for _ in range(count):\n  hop('a')\n  add('a', 'n', 1)\n 1 / 0";
    cluster.sandbox.write_file("count.py", source);
    let run = |inputs: &[Value]| run_programs(&cluster, "count.py --job-id job --detach --max-hops 4000000000", inputs);
    let mut inputs = vec![json!(1), json!(1_000_000_000)];
    run(&inputs);
    let count_finished = || get_status(&cluster, "job")["finished_count"].as_u64().unwrap();
    wait_until("the short program has failed", TIMEOUT, || Ok(count_finished() == 1)).unwrap();
    for is_retry in [false, true] {
        let earlier_count = list_changes(&cluster, "job").len();
        // This runtime makes no progress between two calls, so the ids are read before the launch and the writes after it.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let addresses = [cluster.cluster.nodes()[0].address.clone()];
        let client = runtime.block_on(meshvm_client::Client::connect(&addresses, Default::default())).unwrap();
        let mut blocks = runtime.block_on(client.read_changes("job")).unwrap();
        if is_retry {
            run_command(&cluster, "job retry job --repeat-writes --detach").assert_success();
        } else {
            inputs.push(json!(1));
            run(&inputs);
        }
        wait_until("the new programs have failed", TIMEOUT, || Ok(count_finished() == 2)).unwrap();
        let count = export_records(&cluster)["a"]["n"].clone();
        wait_until("the endless program has written", TIMEOUT, || Ok(export_records(&cluster)["a"]["n"] != count))
            .unwrap();
        let mut values = Vec::new();
        while let Some(block) = runtime.block_on(blocks.next()).unwrap() {
            let changes = serde_json::Deserializer::from_slice(&block).into_iter::<Value>();
            values.extend(changes.map(|change| change.unwrap()["after"]["n"].as_u64().unwrap()));
        }
        assert!(
            values.len() >= earlier_count && values.iter().copied().eq(1..=values.len() as u64),
            "{is_retry}: {values:?}"
        );
    }
}
