//! When a run counts as interrupted, and what keeps it resumable.

use meshvm_admin::wait_until;
use meshvm_client::{Client, Inputs, RunOptions};
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, IdBlock, IdUpload, JobDefinition, Launch, Response, ShardId, ShardRequest,
    SubmissionRequest,
};
use serde_json::json;

use super::connect_client;
use crate::repeats::{get_status, kill_client, run_command, spawn_command, start_interrupted_job};
use crate::support::TIMEOUT;
use crate::{list_job_ids, run_job, start_cluster};

const ECHO_SOURCE: &str = "def main(request):\n return request";

fn create_echo_definition() -> JobDefinition {
    let (budget, placement, max_attempts) = Default::default();
    JobDefinition {
        module: meshvm_compiler::compile(ECHO_SOURCE).unwrap().into(),
        budget,
        placement,
        max_attempts,
        combiner: None,
    }
}

/// Returns the job id once all results are read. Unless `is_finished`, the run then ends like one that is killed.
async fn run_echo(client: &Client, id_count: u32, job_id: Option<String>, is_finished: bool) -> String {
    let inputs = Inputs::from_json(Vec::from_iter((0..id_count).map(|id| (id.to_string(), "0".to_owned())))).unwrap();
    let options = RunOptions { job_id, ..Default::default() };
    let mut run = client.start_run(create_echo_definition(), inputs, options).await.unwrap();
    if is_finished { run.finish().await } else { run.summarize().await }.unwrap().job_id
}

#[test]
fn recording_ids_counts_as_launching() {
    let (cluster, job_name) = start_interrupted_job("");
    let (runtime, client) = connect_client(&cluster);
    let send_request = |request| {
        let request = ShardRequest::Catalog(CatalogRequest::Submission { job_name: job_name.clone(), request });
        runtime.block_on(client.send_request(ShardId::METADATA, request)).unwrap()
    };
    let response = send_request(SubmissionRequest::List { is_closed: false, start_after: None });
    let Response::Catalog(CatalogResponse::Submissions(submissions)) = response else { panic!("{response:?}") };
    let count_heartbeats = || runtime.block_on(client.get_job(&job_name)).unwrap().launch_heartbeat_count;
    let earlier_count = count_heartbeats();
    // The last heartbeat of the killed client may arrive too.
    for _ in 0..3 {
        let upload = IdUpload { list: submissions[0].ids.unwrap(), block: IdBlock::pack(&["0000"]), is_last: false };
        send_request(SubmissionRequest::RecordIds(submissions[0].key, upload));
    }
    assert!(count_heartbeats() >= earlier_count + 3);
}

#[test]
fn job_is_resumed_beside_one_without_a_program_identity_that_has_other_code() {
    let (cluster, job_id) = start_interrupted_job("");
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(async {
        // Like a job of format version 1, it has launches and no submission.
        let job = client.create_job("other", create_echo_definition()).await.unwrap().number;
        let mut input = Vec::new();
        meshvm_document::encode_json(b"0", &mut input).unwrap();
        let (home, launch) = (client.map().locate_program(job, "0000"), Launch::new("0000".to_owned(), &input));
        client.launch_batch(home, job, create_echo_definition(), vec![launch], None).await.unwrap();
    });
    assert!(run_job(&cluster, "").assert_success().stderr.contains(&format!("resuming job {job_id}")));
    run_job(&cluster, "").assert_error("--job-id other");
}

#[test]
fn named_run_does_not_release_the_ids_that_a_resuming_run_has_added() {
    let cluster = start_cluster(&[]);
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(async {
        let job_id = run_echo(&client, 2, None, false).await;
        assert_eq!(run_echo(&client, 3, None, false).await, job_id);
        run_echo(&client, 2, Some(job_id.clone()), true).await;
        assert_eq!(run_echo(&client, 3, None, true).await, job_id);
        assert_ne!(run_echo(&client, 3, None, true).await, job_id);
    });
}

#[test]
fn job_is_kept_while_an_interrupted_one_needs_the_results_of_its_retry() {
    let cluster = start_cluster(&[1; 500]);
    cluster.sandbox.write_file("echo.py", ECHO_SOURCE);
    run_job(&cluster, "--job-id a");
    run_command(&cluster, "job retry a echo.py --repeat-writes").assert_success();
    let retry_id = get_status(&cluster, "a")["retries"][0].as_str().unwrap().to_owned();
    let command = format!("run echo.py --inputs-from {retry_id} --job-id b");
    let run = spawn_command(&cluster, &format!("{command} --rate 1"));
    wait_until("job b exists", TIMEOUT, || Ok(list_job_ids(&cluster).len() == 2)).unwrap();
    kill_client(run);

    let delete_old_jobs = || run_command(&cluster, "job delete --older-than 0s --json").parse_json()["deleted"].clone();
    assert_eq!(delete_old_jobs(), json!([]));
    assert_eq!(run_command(&cluster, &command).assert_success().parse_json_lines().len(), 500);
    assert_eq!(delete_old_jobs(), json!(["a", "b"]));
}
