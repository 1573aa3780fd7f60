//! `job retry`, and `--retry-failed` from the stored inputs.

use futures_util::FutureExt;
use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, JobRetry};
use meshvm_protocol::{
    CatalogRequest, IdBlock, IdList, IdUpload, JobRequest, JobResponse, Response, RetryClaim, ShardId, ShardRequest,
    Status, SubmissionKey, SubmissionOpening, SubmissionRequest,
};
use serde_json::json;

use crate::lifecycle::connect_client;
use crate::listing::list_fields;
use crate::repeats::{get_status, kill_client, run_command, spawn_command};
use crate::support::{TIMEOUT, TestCluster, send_request, wait_for_exit};
use crate::{COUNTER_SOURCE, ENDLESS_STOP_COUNT, count_stops, run_job, sort_results, start_cluster};

/// Returns a cluster with the job `a`, whose every second program has failed after one of its two stops.
fn start_failed_job(program_count: usize) -> TestCluster {
    let cluster = start_cluster(&[1, 2].repeat(program_count / 2));
    let corrected = COUNTER_SOURCE.replace("request['stop_count']", "2");
    cluster.sandbox.write_file("corrected.py", corrected.replace("return 2", "return request"));
    assert_eq!(run_job(&cluster, "--job-id a --max-hops 4000000000").code, Some(1));
    cluster
}

fn interrupt_retry(cluster: &TestCluster, arguments: &str) {
    let stop_count = count_stops(cluster);
    let client = spawn_command(cluster, &format!("job retry a {arguments} --repeat-writes --rate 2"));
    wait_until("a retried program has written", TIMEOUT, || Ok(count_stops(cluster) > stop_count)).unwrap();
    kill_client(client);
}

#[test]
fn undone_job_counts_the_results_that_its_interrupted_retry_has_not_replaced() {
    for stop_counts in [[1, 2, 1, 2], [1, 2, 1, ENDLESS_STOP_COUNT]] {
        let cluster = start_cluster(&stop_counts.repeat(250));
        cluster.sandbox.write_file("corrected.py", COUNTER_SOURCE.replace("request['stop_count']", "1"));
        assert_eq!(run_job(&cluster, "--job-id a --max-hops 3").code, Some(1));
        interrupt_retry(&cluster, "corrected.py");
        run_command(&cluster, "job results a");
        run_command(&cluster, "job undo a --yes").assert_success();
        let mut expected = json!({});
        for result in sort_results(&run_command(&cluster, "job results a"), 1000) {
            let count = &mut expected[result["status"].as_str().unwrap()];
            *count = json!(count.as_u64().unwrap_or(0) + 1);
        }
        assert_eq!(get_status(&cluster, "a")["status_counts"], expected);
        assert_eq!(list_fields(&cluster, "", "finished_count status_counts"), json!([[1000, expected]]));
    }
}

#[test]
fn interrupted_retry_is_resumed_after_a_restart_and_replaces_the_results() {
    let cluster = start_failed_job(1000);
    run_command(&cluster, "job retry a corrected.py").assert_error("--repeat-writes");
    interrupt_retry(&cluster, "corrected.py");
    cluster.cluster.kill().unwrap();
    cluster.cluster.start(TIMEOUT).unwrap();
    assert_eq!(list_fields(&cluster, "", "id outcome"), json!([["a", "interrupted"]]));
    sort_results(&run_command(&cluster, "job results a"), 1000);
    run_command(&cluster, "job retry a counter.py --repeat-writes").assert_error("has not launched all");
    run_job(&cluster, "--retry-failed a --repeat-writes").assert_error("interrupted");

    let client = spawn_command(&cluster, "job retry a --rate 500");
    cluster.cluster.nodes()[0].kill().unwrap();
    let results = sort_results(&wait_for_exit(client).assert_success(), 1000);
    assert_eq!((&results[0]["value"], &results[1]["value"]), (&json!({"stop_count": 1}), &json!(2)));
    for command in [
        "job retry a corrected.py",
        "job results a",
        "run counter.py --inputs inputs.jsonl --job-id a --max-hops 4000000000",
    ] {
        assert_eq!(sort_results(&run_command(&cluster, command).assert_success(), 1000), results);
    }
    assert_eq!(count_stops(&cluster), 1500 + 1000);
    assert_eq!(list_fields(&cluster, "", "outcome status_counts"), json!([["completed", {"completed": 1000}]]));
    assert_eq!(run_command(&cluster, "program trace a 0000 --json").parse_json()["status"], "completed");

    let retry_id = get_status(&cluster, "a")["retries"][0].as_str().unwrap().to_owned();
    run_command(&cluster, &format!("job delete {retry_id}")).assert_error("is a retry of job");
    run_command(&cluster, "job delete a").assert_success();
    run_command(&cluster, &format!("job results {retry_id}")).assert_error("deleted");
}

#[test]
fn cancelled_retry_is_followed_by_one_with_other_source() {
    let cluster = start_failed_job(1000);
    interrupt_retry(&cluster, "");
    run_command(&cluster, "job cancel a").assert_success();
    run_command(&cluster, "job results a");
    let stop_count = count_stops(&cluster);
    sort_results(&run_command(&cluster, "job retry a corrected.py --repeat-writes").assert_success(), 1000);
    assert_eq!(count_stops(&cluster), stop_count + 1000);
    assert_eq!(get_status(&cluster, "a")["status_counts"], json!({"completed": 1000}));
}

#[test]
fn simultaneous_retries_run_each_program_once() {
    let cluster = start_failed_job(200);
    let commands = ["job retry a corrected.py --repeat-writes", "run corrected.py --retry-failed a --repeat-writes"];
    let clients: Vec<_> = commands.repeat(4).iter().map(|command| spawn_command(&cluster, command)).collect();
    let codes: Vec<_> = clients.into_iter().map(|client| wait_for_exit(client).code).collect();
    assert!(codes.contains(&Some(0)), "{codes:?}");
    for command in commands {
        run_command(&cluster, command);
        assert_eq!(count_stops(&cluster), 300 + 200);
    }
}

#[test]
fn separate_retry_is_refused_under_a_second_job_id() {
    let cluster = start_failed_job(20);
    let format_command = |job_id: &str| format!("run corrected.py --retry-failed a --repeat-writes --job-id {job_id}");
    for _ in 0..2 {
        assert_eq!(run_command(&cluster, &format_command("first")).assert_success().parse_json_lines().len(), 10);
        run_command(&cluster, &format_command("second")).assert_error("again as job \"first\"");
        assert_eq!(count_stops(&cluster), 30 + 20);
    }
    run_command(&cluster, "job status second").assert_error("second");
}

#[test]
fn numbered_retry_is_idempotent_and_leaves_running_programs_alone() {
    let cluster = start_cluster(&[1, ENDLESS_STOP_COUNT]);
    run_job(&cluster, "--job-id a --detach --max-hops 4000000000").assert_success();
    for (number, new_count) in [(1, 1), (1, 0), (2, 1), (1, 0)] {
        wait_until("a program has failed", TIMEOUT, || Ok(get_status(&cluster, "a")["finished_count"] == 1)).unwrap();
        let body = json!({"repeat_writes": true, "retry_number": number}).to_string();
        let (_, response) = send_request(&cluster, number, "POST /v1/jobs/a/retry", &body);
        let expected = json!({"job_id": "a", "program_count": 1, "new_count": new_count});
        assert_eq!(response.parse::<serde_json::Value>().unwrap(), expected);
    }
    run_command(&cluster, "job retry a --retry-number 4").assert_error("has the number 3");
}

#[test]
fn retry_without_recorded_ids_is_resumed_with_later_failures() {
    let (cluster, runtime) = (start_failed_job(20), tokio::runtime::Runtime::new().unwrap());
    let addresses = [cluster.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    let job = runtime.block_on(client.get_job("a")).unwrap();
    let query_catalog = |request| runtime.block_on(client.send_request(ShardId::METADATA, request));
    let Ok(Response::Jobs(JobResponse::JobDefinition(Some(definition)))) =
        query_catalog(ShardRequest::Jobs(JobRequest::GetJobDefinition { job: job.number }))
    else {
        panic!("job a has no definition");
    };
    let create_upload = |block_count, is_last| IdUpload {
        list: IdList { run_id: 1, block_count, program_count: block_count },
        block: IdBlock::pack(&[format!("{:04}", 2 * block_count)]),
        is_last,
    };
    // The requests of a run that stops between its two blocks of ids.
    let opening = SubmissionOpening {
        definition,
        program: job.program.unwrap(),
        created_at_ms: job.created_at_ms,
        key: SubmissionKey(1),
        partition_prefix: None,
        single_input_hash: None,
        is_job_empty: false,
        are_ids_launched: false,
        first_upload: Some(create_upload(1, false)),
        claim: None,
        lacks_partitions: false,
        is_colocated: false,
        source: None,
        submitter: None,
        input_job: None,
        retry_claim: Some(RetryClaim {
            job_name: job.name,
            earlier_retry_count: 0,
            has_partial_writes: false,
            incarnation: job.incarnation,
            replaced_counts: Some([(Status::Failed, 10)].into()),
        }),
    };
    let submit_request = |request| {
        query_catalog(ShardRequest::Catalog(CatalogRequest::Submission { job_name: "a-retry-1".to_owned(), request }))
    };
    submit_request(SubmissionRequest::Open(opening.clone().into())).unwrap();
    let command = r#"run counter.py --job-id a --id 0020 --input {"stop_count":1} --max-hops 4000000000"#;
    assert_eq!(run_command(&cluster, &format!("{command} --detach")).code, Some(0));
    wait_until("the new program has failed", TIMEOUT, || Ok(get_status(&cluster, "a")["status_counts"]["failed"] == 1))
        .unwrap();

    run_command(&cluster, "job retry a").assert_error("--repeat-writes");
    sort_results(&run_command(&cluster, "job retry a --repeat-writes"), 21);
    assert_eq!(count_stops(&cluster), 31 + 11);
    assert_eq!(get_status(&cluster, "a")["status_counts"], json!({"completed": 10, "failed": 11}));
    submit_request(SubmissionRequest::RecordIds(opening.key, create_upload(2, true))).unwrap_err();
    submit_request(SubmissionRequest::Open(opening.into())).unwrap_err();
}

#[test]
fn waiting_retry_launches_nothing_after_a_cancellation() {
    let cluster = start_cluster(&[1, ENDLESS_STOP_COUNT]);
    run_job(&cluster, "--job-id a --detach --max-hops 4000000000 --gas 1000000000000").assert_success();
    let (runtime, client) = connect_client(&cluster);
    let request = JobRetry { job_id: "a".to_owned(), may_repeat_writes: true, ..Default::default() };
    runtime.block_on(async {
        client.get_job("a").await.unwrap();
        // The second cancellation changes no phase.
        for _ in 0..2 {
            let mut plan = Box::pin(client.plan_retry(&request));
            // This sends the request for the job's record, which the next one follows on its connection.
            assert!(plan.as_mut().now_or_never().is_none());
            client.get_job("a").await.unwrap();
            client.cancel_job("a").await.unwrap();
            let error = plan.await.err().expect("the retry has selected the cancelled programs").to_string();
            assert!(error.contains("was cancelled while"), "{error}");
        }
        assert!(client.plan_retry(&request).await.unwrap().is_some());
    });
}

#[test]
fn call_after_a_restore_leaves_the_program_of_a_retry() {
    let cluster = start_failed_job(200);
    interrupt_retry(&cluster, "corrected.py");
    let results = run_command(&cluster, "job results a").parse_json_lines();
    let retried = results.iter().find(|result| result["value"] == json!({"stop_count": 1})).unwrap();
    run_command(&cluster, "backup saved").assert_success();

    let restored = TestCluster::start(ClusterOptions::new(3));
    restored.run_client(&["restore", &cluster.sandbox.get_path("saved").display().to_string()]).assert_success();
    let call = ["call", "a", "--id", retried["id"].as_str().unwrap(), "--input", r#"{"stop_count":1}"#];
    assert_eq!(restored.run_client(&call).assert_success().parse_json()["value"], retried["value"]);
    sort_results(&run_command(&restored, "job retry a").assert_success(), 200);
}
