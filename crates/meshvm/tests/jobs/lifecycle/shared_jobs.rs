//! Jobs on which several runs, retries and callers work.

use meshvm_admin::wait_until;
use meshvm_protocol::{JobEvent, JobPhase};
use serde_json::json;

use super::connect_client;
use crate::listing::list_fields;
use crate::repeats::{kill_client, run_command, spawn_command, start_interrupted_job, write_ids};
use crate::support::{TIMEOUT, TestCluster, send_request, wait_for_exit};
use crate::{count_stops, list_job_ids, run_job, sort_results, spawn_run, start_cluster, wait_until_programs_run};

/// With the input `true`, it waits until the record `state` is `"open"`, and fails if that is `"broken"`.
const GATED_SOURCE: &str = "
from meshvm import get, hop

def main(waits):
    hop('gate')
    while waits and get('state') != 'open':
        assert get('state') != 'broken'
        hop('gate')
";
const GATED_RUN: &str = "run gated.py --inputs gated.jsonl --max-hops 4000000000 --gas 1000000000000";
const BUDGETS: &str = "--max-hops 4000000000 --gas 1000000000000";

fn start_gated_cluster() -> TestCluster {
    let cluster = start_cluster(&[]);
    cluster.sandbox.write_file("gated.py", GATED_SOURCE);
    cluster.sandbox.write_file("gated.jsonl", r#"{"id": "x", "input": true}"#);
    cluster
}

fn set_gate(cluster: &TestCluster, state: &str) {
    let record = json!({"partition": "gate", "key": "state", "value": state}).to_string();
    assert_eq!(send_request(cluster, 0, "POST /v1/records", &record).0, 200);
}

fn wait_for_launch(cluster: &TestCluster) {
    wait_until("a program is launched", TIMEOUT, || Ok(list_fields(cluster, "", "program_count") == json!([[1]])))
        .unwrap();
}

/// Checks that `command` is refused exactly as long as the program of job `a` is running.
#[track_caller]
fn check_refusal_while_running(cluster: &TestCluster, command: &str) {
    run_command(cluster, &format!("{command} --detach")).assert_error("is still running");
    set_gate(cluster, "open");
    run_command(cluster, "job results a").assert_success();
    run_command(cluster, command).assert_success();
    assert_eq!(list_job_ids(cluster).len(), 2);
}

#[test]
fn job_refuses_an_overlap_after_another_of_its_runs_has_ended() {
    for other_run in ["run gated.py --job-id a", "call a gated.py"] {
        let cluster = start_gated_cluster();
        run_command(&cluster, &format!("{GATED_RUN} --job-id a --detach")).assert_success();
        run_command(&cluster, &format!("{other_run} --id y --input false {BUDGETS}")).assert_success();
        check_refusal_while_running(&cluster, GATED_RUN);
    }
}

#[test]
fn job_that_was_launched_over_http_refuses_an_overlap() {
    let cluster = start_gated_cluster();
    let inputs = json!([{"id": "x", "input": true}]);
    let body =
        json!({"job_id": "a", "source": GATED_SOURCE, "inputs": inputs, "max_hops": u32::MAX, "gas": 1u64 << 40});
    assert_eq!(send_request(&cluster, 0, "POST /v1/jobs", &body.to_string()).0, 200);
    check_refusal_while_running(&cluster, GATED_RUN);
}

#[test]
fn job_with_a_running_call_refuses_an_overlap() {
    let cluster = start_gated_cluster();
    let caller = spawn_command(&cluster, &format!("call a gated.py --id x --input true {BUDGETS}"));
    wait_for_launch(&cluster);
    check_refusal_while_running(&cluster, GATED_RUN);
    wait_for_exit(caller).assert_success();
}

#[test]
fn job_with_a_running_retry_refuses_an_overlap_of_either_program() {
    let cluster = start_gated_cluster();
    set_gate(&cluster, "broken");
    assert_eq!(run_command(&cluster, &format!("{GATED_RUN} --job-id a")).code, Some(1));
    set_gate(&cluster, "closed");
    cluster.sandbox.write_file("corrected.py", format!("{GATED_SOURCE}    return 1\n"));
    run_command(&cluster, "job retry a corrected.py --detach").assert_success();
    run_command(&cluster, &format!("{GATED_RUN} --detach")).assert_error("is still running");
    check_refusal_while_running(&cluster, "run corrected.py --inputs gated.jsonl");
}

#[test]
fn named_run_completes_an_interrupted_one_only_if_it_has_all_its_ids() {
    let cluster = start_gated_cluster();
    let client = spawn_command(&cluster, GATED_RUN);
    wait_for_launch(&cluster);
    kill_client(client);
    set_gate(&cluster, "open");
    let job_id = list_job_ids(&cluster).remove(0);
    run_command(&cluster, &format!("run gated.py --job-id {job_id} --id y --input false {BUDGETS}")).assert_success();
    run_command(&cluster, &format!("job results {job_id}")).assert_success();
    run_command(&cluster, GATED_RUN).assert_error(&job_id);

    cluster.sandbox.write_file("gated.jsonl", "{\"id\": \"x\", \"input\": true}\n{\"id\": \"z\", \"input\": true}");
    run_command(&cluster, &format!("{GATED_RUN} --job-id {job_id}")).assert_success();
    run_command(&cluster, GATED_RUN).assert_success();
    assert_eq!(list_job_ids(&cluster).len(), 2);
}

#[test]
fn run_of_a_retried_job_ends_beside_an_interrupted_submission() {
    let (cluster, _) = start_interrupted_job("--job-id a");
    run_command(&cluster, r#"run counter.py --job-id a --id failing --input {"stop_count":1}"#);
    assert_eq!(run_command(&cluster, "job retry a --repeat-writes").code, Some(1));
    write_ids(&cluster, "inputs.jsonl", 1000..1003);
    let mut client = spawn_run(&cluster, "--job-id a");
    wait_until("the run has ended", TIMEOUT, || Ok(client.try_wait().unwrap().is_some())).unwrap();
    assert_eq!(wait_for_exit(client).assert_success().parse_json_lines().len(), 3);
}

#[test]
fn cancellation_that_has_reached_only_the_catalog_runs_no_remaining_program() {
    // At this rate, at most 180 programs are launched within `TIMEOUT`.
    let cluster = start_cluster(&[2; 1000]);
    let run = spawn_run(&cluster, "--job-id a --rate 1");
    wait_until_programs_run(&cluster);
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(client.update_job("a", JobEvent::Advance(JobPhase::Cancelled))).unwrap();
    let results = sort_results(&wait_for_exit(run), 1000);
    assert!(results[500..].iter().all(|result| result["status"] == "cancelled" && result["write_count"] == 0));
}

#[test]
fn detached_retry_waits_for_the_launches_of_a_cancelled_run() {
    let cluster = start_cluster(&[2; 1000]);
    let run = spawn_run(&cluster, "--job-id a --rate 1 --detach");
    wait_until_programs_run(&cluster);
    run_command(&cluster, "job cancel a").assert_success();
    let retry = run_command(&cluster, "job retry a --repeat-writes --detach");
    wait_for_exit(run).assert_success();
    retry.assert_success();
    sort_results(&run_command(&cluster, "job results a").assert_success(), 1000);
}

#[test]
fn detached_retry_of_an_interrupted_job_fails_although_no_program_has() {
    let (cluster, _) = start_interrupted_job("--job-id a");
    let retry = run_command(&cluster, "job retry a --detach");
    assert!(retry.code == Some(1) && retry.stderr.contains("interrupted"), "{retry:?}");
    let (status, body) = send_request(&cluster, 0, "POST /v1/jobs/a/retry", "");
    assert!(status == 409 && body.contains("interrupted"), "{status}: {body}");
}

#[test]
fn retry_needs_confirmation_if_a_replaced_program_has_written() {
    let cluster = start_cluster(&[1]);
    for job_id in ["a", "b"] {
        assert_eq!(run_job(&cluster, &format!("--job-id {job_id}")).code, Some(1));
    }
    // These retries end before their first write.
    for command in ["job retry a", "run counter.py --retry-failed b"] {
        assert_eq!(run_command(&cluster, &format!("{command} --repeat-writes --max-hops 0")).code, Some(1));
    }
    let check_refusals = |job_id: &str| {
        for command in ["job retry", "run counter.py --retry-failed"] {
            run_command(&cluster, &format!("{command} {job_id} --max-hops 5")).assert_error("--repeat-writes");
        }
    };
    check_refusals("a");
    check_refusals("b-retry");
    run_command(&cluster, "job delete b").assert_success();
    check_refusals("b-retry");
    assert_eq!(count_stops(&cluster), 2);
}

#[test]
fn repeated_call_returns_the_result_of_its_latest_retry() {
    let cluster = start_cluster(&[]);
    let source =
        "from meshvm import get_parameters\ndef main(x):\n assert x < get_parameters()\n return get_parameters()";
    cluster.sandbox.write_file("limit.py", source);
    let call_program = |id: u32| run_command(&cluster, &format!("call a limit.py --id {id} --input {id}")).parse_json();
    assert_eq!([1, 2, 3].map(|id| call_program(id)["error"]["type"].clone()), ["TypeError"; 3]);
    for limit in [2, 3] {
        run_command(&cluster, &format!("job retry a --parameters {limit}"));
    }
    assert_eq!([1, 2].map(|id| call_program(id)["value"].clone()), [2, 3]);
    assert_eq!(call_program(3)["error"]["type"], "AssertionError");
}
