//! Retries, calls and cached counts of the jobs that a recovery has abandoned.

use std::time::Duration;

use meshvm_client::{Client, Inputs, JobRetry, Source};
use meshvm_protocol::{JobEvent, JobRequest, JobResponse, Response, ShardRequest};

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

/// For six nodes.
fn recover_without_one_home(test: &TestCluster) {
    test.run_client(&["cluster", "wait"]).assert_success();
    test.cluster.nodes()[3..].iter().for_each(|node| node.wipe().unwrap());
    start_nodes(test);
    wait_for_lost_shards(test, 3);
    test.run_client(&RECOVER).assert_success();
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

    let retry = run_command("job retry a --parameters 1 --repeat-writes");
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
    let retry = test.run_client(&["run", "program.py", "--retry-failed=a", "--parameters=1", "--repeat-writes"]);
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
    recover_without_one_home(test);

    let failures = Vec::from_iter((0..30).map(call_program).filter(|call| call.code != Some(0)));
    assert!(!failures.is_empty() && failures.iter().all(|call| call.stderr.contains("abandoned")), "{failures:?}");
}

#[test]
fn retries_outlive_the_lost_programs_that_they_have_replaced() {
    const ID_COUNT: usize = 200;
    let test = &start_cluster(6);
    let run_command = |command: &str| test.run_client(&command.split_whitespace().collect::<Vec<_>>());
    let source = "from meshvm import get_parameters\ndef main(number):\n    assert get_parameters()\n    return number";
    test.sandbox.write_file("program.py", source);
    test.sandbox.write_file(
        "write.py",
        "from meshvm import hop, put\ndef main(key):\n    hop('p')\n    put(key, 1)\n    1 / 0",
    );
    let inputs = (0..ID_COUNT).map(|id| format!("{{\"id\": \"{id}\", \"input\": \"{id}\"}}\n"));
    test.sandbox.write_file("numbers.jsonl", String::from_iter(inputs));
    for command in [
        "run program.py --job-id a --inputs numbers.jsonl",
        "job retry a",
        "run program.py --job-id d --inputs numbers.jsonl",
        "job retry d",
        "run write.py --job-id b --inputs numbers.jsonl",
        "run program.py --retry-failed b --repeat-writes",
        "run write.py --job-id c --inputs numbers.jsonl",
        "job retry c program.py --repeat-writes",
    ] {
        assert_eq!(run_command(command).parse_json_lines().len(), ID_COUNT);
    }
    let (runtime, addresses) = (tokio::runtime::Runtime::new().unwrap(), [test.cluster.nodes()[0].address.clone()]);
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    let retry = JobRetry { job_id: "d".to_owned(), ..Default::default() };
    let mut plan = runtime.block_on(client.plan_retry(&retry)).unwrap().unwrap();
    recover_without_one_home(test);

    // This retry has selected its programs before the recovery, so it replaces the lost results too.
    plan.options.is_detached = true;
    let source = Source::open(&test.sandbox.get_path("numbers.jsonl")).unwrap();
    runtime.block_on(async {
        let inputs = Inputs::read(source, &Default::default()).await.unwrap();
        client.start_run(plan.definition, inputs, plan.options).await.unwrap().finish().await.unwrap();
    });
    assert_eq!(run_command("job results d").parse_json_lines().len(), ID_COUNT);
    assert_eq!(run_command("job status d --json").parse_json()["unknown_count"], 0);

    let result_count = run_command("job results a").parse_json_lines().len();
    assert!((1..ID_COUNT).contains(&result_count), "{result_count} results");
    let check_counts = |status: &str| {
        let listing = run_command("job list --prefix a --json").parse_json();
        for counts in [&run_command("job status a --json").parse_json(), &listing["jobs"][0]] {
            assert_eq!(counts["status_counts"], serde_json::json!({status: result_count}));
            assert_eq!(counts["unknown_count"], ID_COUNT - result_count);
        }
        let results = run_command("job results a");
        assert!(results.stderr.contains(&format!(" {} ", ID_COUNT - result_count)), "{}", results.stderr);
    };
    check_counts("failed");
    // Some of the results that showed these writes are lost.
    for (job_id, command) in [("c", "job retry c"), ("b-retry", "run program.py --retry-failed b-retry")] {
        let count = run_command(&format!("job results {job_id}")).parse_json_lines().len();
        run_command(command)
            .assert_error(&format!(" {count} of the programs of job {job_id} ended early after writing"));
    }
    let results = run_command("job retry a --parameters 1").parse_json_lines();
    assert_eq!(results.iter().filter(|result| result["value"] == result["id"]).count(), result_count);
    check_counts("completed");
}

#[test]
fn recovery_reports_although_jobs_are_deleted_meanwhile() {
    const JOB_COUNT: usize = 100;
    let (test, runtime) = (&start_cluster(3), tokio::runtime::Runtime::new().unwrap());
    for index in 0..JOB_COUNT {
        test.run_client(&["run", "count.py", &format!("--job-id={index}"), r#"--input="a""#]).assert_success();
    }
    let addresses = [test.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    // The report begins with the oldest job, and the deletions with the newest, as soon as every shard is recovered.
    let deletions = runtime.spawn(async move {
        let request = ShardRequest::Jobs(JobRequest::GetJobProgress { job: client.get_job("0").await.unwrap().number });
        for shard in client.map().data_shards() {
            while !matches!(
                tokio::time::timeout(Duration::from_millis(20), client.send_request(shard, request.clone())).await,
                Ok(Ok(Response::Jobs(JobResponse::JobProgress(progress)))) if progress.is_abandoned
            ) {}
        }
        for index in (0..JOB_COUNT).rev() {
            client.delete_job(&index.to_string()).await.unwrap();
        }
    });
    recover_from_one_disk(test);
    runtime.block_on(deletions).unwrap();
}
