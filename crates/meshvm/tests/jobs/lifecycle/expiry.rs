//! What the list shows and the deletion of old jobs keeps, if requests are late or concurrent.

use std::time::Duration;

use futures_util::FutureExt;
use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{JobFilter, JobOutcome, Retention};
use meshvm_protocol::{
    CatalogRequest, JobEvent, JobPhase, JobRequest, JobResponse, Launch, Response, RetentionSetting, ShardId,
    ShardRequest,
};
use serde_json::{Value, json};

use super::connect_client;
use crate::listing::list_fields;
use crate::repeats::{get_status, kill_client, run_command, spawn_command, start_interrupted_job};
use crate::support::{TIMEOUT, TestCluster, wait_for_exit};
use crate::{ENDLESS_STOP_COUNT, list_job_ids, run_job, start_cluster};

fn create_filter(outcome: &[JobOutcome]) -> JobFilter {
    JobFilter { older_than: Some(Duration::ZERO), outcome: outcome.to_vec(), ..Default::default() }
}

fn delete_old_jobs(cluster: &TestCluster, options: &str) -> Value {
    let finished = run_command(cluster, &format!("job delete --older-than 0s --json {options}"));
    finished.assert_success().parse_json()["deleted"].clone()
}

#[test]
fn job_is_kept_until_its_undo_has_ended() {
    let cluster = start_cluster(&[2]);
    run_job(&cluster, "--job-id a").assert_success();
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(async {
        let jobs = client.list_expired_jobs(&create_filter(&[])).await.unwrap();
        assert_eq!(jobs.len(), 1);
        client.update_job("a", JobEvent::BeginUndo(Default::default())).await.unwrap();
        assert_eq!(client.delete_expired_jobs(jobs, false).await.unwrap(), [""; 0]);
    });
    for options in ["", "--dry-run", "--outcome completed"] {
        assert_eq!(delete_old_jobs(&cluster, options), json!([]));
    }
    run_command(&cluster, "job undo a").assert_success();
    assert_eq!(delete_old_jobs(&cluster, ""), json!(["a"]));
}

#[test]
fn job_is_kept_while_an_interrupted_one_needs_its_inputs() {
    for (stop_count, option) in [(1, "--repeat-writes --retry-failed"), (2, "--inputs-from")] {
        let cluster = start_cluster(&[stop_count; 500]);
        cluster.sandbox.write_file("echo.py", "def main(request):\n return request");
        run_job(&cluster, "--job-id a");
        let (runtime, client) = connect_client(&cluster);
        let jobs = runtime.block_on(client.list_expired_jobs(&create_filter(&[]))).unwrap();
        assert_eq!(jobs.len(), 1);
        let command = format!("run echo.py {option} a --job-id b");
        let run = spawn_command(&cluster, &format!("{command} --rate 1"));
        wait_until("job b exists", TIMEOUT, || Ok(list_job_ids(&cluster).len() == 2)).unwrap();
        kill_client(run);

        assert_eq!(runtime.block_on(client.delete_expired_jobs(jobs, false)).unwrap(), [""; 0]);
        for options in ["", "--dry-run"] {
            assert_eq!(delete_old_jobs(&cluster, options), json!([]));
        }
        assert_eq!(run_command(&cluster, &command).assert_success().parse_json_lines().len(), 500);
        assert_eq!(delete_old_jobs(&cluster, ""), json!(["a", "b"]));
    }
}

#[test]
fn late_launch_is_listed_and_keeps_its_job() {
    let (cluster, _) = start_interrupted_job("--job-id a --max-hops 4000000000 --gas 1000000000000");
    run_command(&cluster, "job results a");
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(async {
        let jobs = client.list_expired_jobs(&create_filter(&[JobOutcome::Interrupted])).await.unwrap();
        assert_eq!(jobs.len(), 1);
        let (job, mut input) = (client.get_job("a").await.unwrap().number, Vec::new());
        let response =
            client.send_request(ShardId::METADATA, ShardRequest::Jobs(JobRequest::GetJobDefinition { job })).await;
        let Ok(Response::Jobs(JobResponse::JobDefinition(Some(definition)))) = response else { panic!("{response:?}") };
        meshvm_document::encode_json(json!({"stop_count": ENDLESS_STOP_COUNT}).to_string().as_bytes(), &mut input)
            .unwrap();
        let (home, launch) = (client.map().locate_program(job, "0999"), Launch::new("0999".to_owned(), &input));
        client.launch_batch(home, job, definition, vec![launch], None).await.unwrap();

        assert_eq!(list_fields(&cluster, "", "launched_count")[0][0], get_status(&cluster, "a")["launched_count"]);
        assert_eq!(client.delete_expired_jobs(jobs, false).await.unwrap(), [""; 0]);
    });
    assert_eq!(delete_old_jobs(&cluster, "--outcome interrupted --dry-run"), json!([]));
}

/// Runs until it finds the record `request`, and then counts itself.
const WAITING_SOURCE: &str = "
from meshvm import add, get, hop

def main(request):
    hop('flags')
    while request and get(request) is None:
        hop('other')
        hop('flags')
    add('finished', 'count', 1)
";

/// Returns a cluster whose job `a` has one finished call.
fn start_job_with_calls() -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    cluster.sandbox.write_file("wait.py", WAITING_SOURCE);
    run_command(&cluster, "call a wait.py --id first --input 0 --max-hops 4000000000 --gas 1000000000000")
        .assert_success();
    cluster
}

#[test]
fn call_after_the_list_keeps_its_job() {
    let cluster = start_job_with_calls();
    let (runtime, client) = connect_client(&cluster);
    let jobs = runtime.block_on(client.list_expired_jobs(&create_filter(&[JobOutcome::Completed]))).unwrap();
    assert_eq!(jobs.len(), 1);
    run_command(&cluster, "call a --id second --input 0").assert_success();
    assert_eq!(runtime.block_on(client.delete_expired_jobs(jobs, false)).unwrap(), [""; 0]);
}

#[test]
fn call_that_overtakes_the_expiry_of_its_job_runs_to_its_end() {
    let cluster = start_job_with_calls();
    let (runtime, client) = connect_client(&cluster);
    let job = runtime.block_on(client.get_job("a")).unwrap();
    let launch_program = |id: &str, input: Value| {
        let mut document = Vec::new();
        meshvm_document::encode_json(input.to_string().as_bytes(), &mut document).unwrap();
        let launches = vec![Launch::new(id.to_owned(), &document)];
        let request = ShardRequest::Jobs(JobRequest::Launch {
            job: job.number,
            definition: None,
            launches,
            run_id: None,
            planned_count: 0,
            confirmed_continuity_id: None,
        });
        runtime.block_on(client.send_request(ShardId(1), request))
    };
    let expiry = JobEvent::Expire { heartbeat_count: job.heartbeat_count, retention_version: None };
    assert_eq!(runtime.block_on(client.update_job("a", expiry)).unwrap().phase, JobPhase::Deleting);
    launch_program("waiting", json!("go")).unwrap();

    let deletion = spawn_command(&cluster, "job delete --older-than 0s --outcome deleting --yes");
    let mut ids = 0..;
    let is_refused = || Ok(launch_program(&ids.next().unwrap().to_string(), json!("go")).is_err());
    wait_until("the job takes no new call", TIMEOUT, is_refused).unwrap();
    cluster.sandbox.write_file("flag.jsonl", r#"{"partition":"flags","key":"go","value":1}"#);
    run_command(&cluster, "import flag.jsonl").assert_success();
    wait_for_exit(deletion).assert_success();
    assert_eq!(run_command(&cluster, "get flags finished").parse_json()["count"], 1 + ids.start);
    run_command(&cluster, "job status a").assert_error("deleted");
}

#[test]
fn late_requests_of_an_earlier_retention_have_no_effect() {
    let cluster = start_cluster(&[2]);
    run_job(&cluster, "--job-id a").assert_success();
    let (runtime, client) = connect_client(&cluster);
    runtime.block_on(async {
        let setting = RetentionSetting { duration: Some(Duration::from_secs(86_400)), version: 1 };
        let send_setting =
            || client.send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::SetRetention(setting)));
        send_setting().await.unwrap();
        assert_eq!(client.get_retention().await.unwrap(), "1d".parse().unwrap());
        run_command(&cluster, "job retention off").assert_success();

        send_setting().await.unwrap();
        let heartbeat_count = client.get_job("a").await.unwrap().heartbeat_count;
        client.update_job("a", JobEvent::Expire { heartbeat_count, retention_version: Some(1) }).await.unwrap();
        let actual = (client.get_retention().await.unwrap(), get_status(&cluster, "a")["phase"].clone());
        assert_eq!(actual, (Retention { retention_seconds: None }, json!("open")));
    });
}

#[test]
fn job_that_is_deleted_during_a_list_is_not_completed() {
    let cluster = start_cluster(&[1]);
    run_job(&cluster, "--job-id a");
    let (runtime, client) = connect_client(&cluster);
    let jobs = runtime.block_on(async {
        client.get_job("a").await.unwrap();
        let query = Default::default();
        let mut list = Box::pin(client.list_jobs(&query));
        // This sends the request for the records. The homes are asked after the deletion.
        assert!(list.as_mut().now_or_never().is_none());
        client.delete_job("a").await.unwrap();
        list.await.unwrap().jobs
    });
    assert!(jobs.iter().all(|job| job.outcome != JobOutcome::Completed), "{jobs:?}");
}

#[test]
fn job_expires_while_the_purge_of_another_is_waiting() {
    let cluster = TestCluster::start(ClusterOptions { shard_count: Some(80), ..ClusterOptions::new(3) });
    cluster.sandbox.write_file("echo.py", "def main(request):\n return request");
    let (runtime, client) = connect_client(&cluster);
    // Purges wait for this backup, which cannot buffer the pages of all shards.
    let mut backup = runtime.block_on(async { client.read_backup() });
    runtime.block_on(backup.next()).unwrap();
    run_command(&cluster, "job retention 1s").assert_success();
    for job_id in ["a", "b"] {
        run_command(&cluster, &format!("run echo.py --input 0 --job-id {job_id}"));
        let is_expired = || Ok(runtime.block_on(client.get_job(job_id))?.phase >= JobPhase::Deleting);
        wait_until(&format!("job {job_id} has expired"), TIMEOUT, is_expired).unwrap();
    }
    assert_eq!(list_fields(&cluster, "", "outcome"), json!([["deleting"], ["deleting"]]));
}
