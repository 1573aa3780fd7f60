//! Retries, calls and cached counts of the jobs that a recovery has abandoned.

use meshvm_client::Client;
use meshvm_protocol::JobEvent;

use crate::support::{TIMEOUT, TestCluster, send_request};
use crate::{RECOVER, run_job, start_cluster, start_nodes, wait_for_lost_shards};

const SOURCE: &str = "
from meshvm import get_parameters, hop

def main(is_endless):
    assert is_endless or get_parameters()
    while is_endless or get_parameters() == 2:
        hop('p')
";

fn recover_from_one_disk(test: &TestCluster) {
    // A later job logs the commit index of every shard.
    run_job(test, "later").assert_success();
    test.run_client(&["cluster", "wait"]).assert_success();
    test.cluster.nodes()[1..].iter().for_each(|node| node.wipe().unwrap());
    start_nodes(test);
    wait_for_lost_shards(test, 6);
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
}

#[test]
fn retry_and_repeated_run_fail_if_results_are_missing() {
    let test = &start_cluster(3);
    let run_command = |command: &str| test.run_client(&command.split_whitespace().collect::<Vec<_>>());
    test.sandbox.write_file("program.py", SOURCE);
    let run = "run program.py --max-hops 4000000000 --gas 1000000000000";
    // Job a has a failed and an endless program. Job b has a failed one, whose retry is endless.
    for job_id in ["a", "b"] {
        assert_eq!(run_command(&format!("{run} --job-id {job_id} --input false")).code, Some(1));
    }
    run_command(&format!("{run} --job-id a --id endless --input true --detach")).assert_success();
    run_command("job retry b --parameters 2 --detach").assert_success();
    recover_from_one_disk(test);

    let retry = run_command("job retry a --parameters 1");
    assert_eq!(retry.parse_json()["status"], "completed");
    let repeat = run_command(&format!("{run} --job-id b --input false"));
    for finished in [retry, repeat, run_command("job retry a --detach")] {
        assert!(finished.code == Some(1) && finished.stderr.contains("abandoned 1 "), "{finished:?}");
    }
    assert!(send_request(test, 0, "POST /v1/jobs/a/retry", "").1.contains(r#""unknown_count":1"#));
}

#[test]
fn job_with_calls_is_incomplete_after_a_recovery() {
    let test = &start_cluster(3);
    test.run_client(&["call", "a", "count.py", "--id=0", r#"--input="a/0""#]).assert_success();
    recover_from_one_disk(test);
    assert_eq!(test.run_client(&["job", "results", "a"]).code, Some(1));
    assert_eq!(test.run_client(&["job", "retry", "a", "--detach"]).code, Some(1));
    test.run_client(&["run", "count.py", "--inputs-from=a"]).assert_error("cannot be inputs");
    assert_ne!(test.run_client(&["job", "list", "--json"]).parse_json()["jobs"][0]["outcome"], "completed");
}

#[test]
fn counts_from_before_a_recovery_are_not_listed() {
    let (test, runtime) = (&start_cluster(3), tokio::runtime::Runtime::new().unwrap());
    run_job(test, "a").assert_success();
    let addresses = [test.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    let heartbeat_count = runtime.block_on(client.get_job("a")).unwrap().heartbeat_count;
    let mut counts = runtime.block_on(client.get_job_status("a")).unwrap().counts;
    // As if the recovery lost this result.
    counts.finished_count += 1;
    recover_from_one_disk(test);
    runtime.block_on(async {
        client.update_job("a", JobEvent::CacheCounts { heartbeat_count, counts: counts.into() }).await.unwrap();
        let listing = client.list_jobs(&Default::default()).await.unwrap().jobs.remove(0);
        assert_eq!(listing.counts, Some(client.get_job_status("a").await.unwrap().counts));
    });
}

#[test]
fn separate_retry_fails_if_calls_may_be_lost() {
    let test = &start_cluster(3);
    test.sandbox.write_file("program.py", SOURCE);
    test.run_client(&["call", "a", "program.py", "--id=0", "--input=false"]);
    recover_from_one_disk(test);
    let retry = test.run_client(&["run", "program.py", "--retry-failed=a", "--parameters=1"]);
    assert_eq!(retry.parse_json()["status"], "completed");
    assert!(retry.code == Some(1) && retry.stderr.contains("may have lost calls"), "{retry:?}");
}

#[test]
fn call_whose_retry_is_lost_does_not_return_the_replaced_result() {
    let test = &start_cluster(6);
    test.sandbox.write_file("program.py", SOURCE);
    let call_program = |id| test.run_client(&["call", "a", "program.py", &format!("--id={id}"), "--input=false"]);
    (0..30).for_each(|id| assert_eq!(call_program(id).parse_json()["status"], "failed"));
    test.run_client(&["job", "retry", "a", "--parameters=1"]).assert_success();
    test.run_client(&["cluster", "wait"]).assert_success();
    test.cluster.nodes()[3..].iter().for_each(|node| node.wipe().unwrap());
    start_nodes(test);
    wait_for_lost_shards(test, 3);
    test.run_client(&RECOVER).assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();

    let failures = Vec::from_iter((0..30).map(call_program).filter(|call| call.code != Some(0)));
    assert!(!failures.is_empty() && failures.iter().all(|call| call.stderr.contains("abandoned")), "{failures:?}");
}
